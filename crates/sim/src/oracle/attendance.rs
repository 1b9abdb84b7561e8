//! What a site may make of its nodes' absences and reboots, worked out from the injected faults.

use std::collections::BTreeSet;

use plait_model::NodeId;
use plait_protocol::Now;

use super::health::{ADAPTS_IN, Faults};

type Nodes = BTreeSet<NodeId>;

#[derive(Default)]
pub struct Attendance {
    /// The nodes that need not help to acknowledge: they have ailed or rebooted, and have had no majority since.
    pub barred: Nodes,
    /// Those that have rebooted, and need not have caught up.
    rebooted: Nodes,
    /// Those that have rebooted, and need not have learned who has returned.
    forgetful: Nodes,
    stopped: Nodes,
    /// All nodes were stopped at once, and none has stopped since.
    is_power_cut: bool,
    /// The nodes of the only machine that is in question, while they are stopped, and since when that is so.
    lone: Option<(Nodes, Now)>,
    /// They have stayed so for long enough, and have not run since.
    excluded: Nodes,
}

impl Attendance {
    /// `ailing` are the nodes whose faults the site need not have got over.
    pub fn review(&mut self, members: &Nodes, faults: &Faults, ailing: &Nodes) {
        let (stopped, off) = (members & &faults.stopped, members & &faults.off);
        self.is_power_cut = stopped == *members || (self.is_power_cut && stopped.is_subset(&self.stopped));
        self.rebooted.extend(&off);
        self.forgetful.extend(&off);
        if self.is_upheld(members, ailing) || ailing.is_empty() {
            self.forgetful.retain(|node| ailing.contains(node));
        }
        self.excluded.retain(|node| stopped.contains(node));
        let is_majority = |absent: &Nodes| 2 * (members - absent).len() > members.len();
        if is_majority(ailing) {
            self.barred.clear();
        } else if is_majority(&stopped) && !(&(&self.barred & &self.forgetful) - &stopped).is_empty() {
            // It has the others renew their steps, and the majority may be gone before they have.
            self.barred.extend(members);
        }
        self.barred.extend(ailing);
        self.stopped = stopped;
    }

    fn is_upheld(&self, members: &Nodes, ailing: &Nodes) -> bool {
        2 * (&(members - ailing) - &self.forgetful).len() >= members.len()
    }

    /// How many of these disks speak for what the site has published.
    pub fn count_speakers(&self, nodes: &Nodes) -> usize {
        let is_trusted =
            nodes.is_disjoint(&self.rebooted) || (self.is_power_cut && nodes.is_subset(&self.rebooted));
        nodes.len() - usize::from(!is_trusted)
    }

    pub fn caught_up(&mut self, absent: &Nodes) {
        self.rebooted.retain(|node| absent.contains(node));
    }

    pub fn note_lone_absence(&mut self, now: Now, nodes: Option<Nodes>) {
        let earlier = self.lone.take().filter(|(earlier, _)| Some(earlier) == nodes.as_ref());
        self.lone = earlier.or(nodes.map(|nodes| (nodes, now)));
        if let Some((nodes, _)) = self.lone.take_if(|(_, since)| now > *since + ADAPTS_IN) {
            self.excluded.extend(nodes);
        }
    }

    /// The nodes that the site has to do without.
    pub fn excluded(&self, members: &Nodes, ailing: &Nodes) -> Nodes {
        if self.is_upheld(members, ailing) { self.excluded.clone() } else { Nodes::new() }
    }
}
