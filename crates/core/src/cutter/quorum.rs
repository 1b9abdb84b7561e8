//! Whose word counts in a round. A node that has started may be on an old disk, so it knows nothing of what
//! the site has published until it has caught up.

use std::collections::BTreeMap;

use plait_model::{CutName, NodeId};
use plait_protocol::wire::round::{DiskOrigin, Presence, Report, Witness};

use super::roster::Roster;
use crate::state::context::Context;
use crate::state::placement::meet_every_majority;

pub type Voters = BTreeMap<NodeId, Witness>;

pub struct Quorum {
    /// A majority of the site must store the cut, out of these. One that has not caught up does so by storing it.
    pub voters: Voters,
    /// Those that have caught up meet every majority, so one of them has each cut that was ever published.
    pub is_current: bool,
    /// How many have a disk that has ever caught up.
    pub with_data: usize,
    /// How many of those disks are known to be current, and how many others are not known to be copies.
    originals: usize,
    unproven: usize,
    /// The site has grown, and has published nothing since. Those that have caught up are a majority of the
    /// members that it had before.
    pub is_current_but_for_growth: bool,
    /// No member is absent, but for added ones that have never taken part.
    pub is_whole: bool,
    /// A voter has only a backup's word for the topology.
    pub is_restored: bool,
}

impl Quorum {
    /// `None` while the round should wait for more reports.
    pub fn of(cx: &Context, roster: &Roster, round: CutName) -> Option<Self> {
        let counting: Vec<_> = roster.reports_to(round).map(|(_, it)| it).filter(|it| it.counts).collect();
        let is_unheard = |node, by: &Report| by.novices.contains(&(node, None));
        // An added node has no vote until the others could tell it from a later process on an emptied disk.
        let reports = roster
            .reports_to(round)
            .filter(|&(node, it)| it.has_data || !counting.iter().any(|by| is_unheard(node, by)));
        let (all, current) = (reports.clone().count(), reports.clone().filter(|(_, it)| it.counts).count());
        let is_current = meet_every_majority(cx, current);
        // A node that is only slow may spare the site from asking another.
        let up = || roster.participants.keys().filter(|&&node| roster.presence(node) == Presence::Up).count();
        if all < cx.majority() || (!is_current && all < up()) {
            return None;
        }
        let voters: Voters = reports.clone().map(|(node, it)| (node, it.witness)).collect();
        let is_stranger = |node| current > 0 && counting.iter().all(|by| is_unheard(node, by));
        let is_whole = cx.members().all(|node| voters.contains_key(&node) || is_stranger(node));
        let is_novice = |node: &NodeId| {
            let process = voters.get(node).map(|it| it.incarnation);
            let is_first =
                |&(it, first): &(NodeId, _)| it == *node && (process.is_none() || first == process);
            let knows_no_better = |(from, it): (NodeId, &Report)| match it.counts {
                true => it.novices.iter().any(is_first),
                false => from != *node || !it.has_data,
            };
            reports.clone().all(knows_no_better)
        };
        let elders = cx.members().filter(|node| !is_novice(node)).count();
        // The other half may have published with a new node whose disk has since been emptied. Another site is asked that.
        let certified = reports.clone().filter(|(node, it)| it.is_certified && !it.counts && is_novice(node));
        let is_half = 2 * current == elders && current > 0 && current + certified.count() >= cx.majority();
        let is_current_but_for_growth = 2 * current > elders || is_half;
        let is_restored = reports.clone().any(|(_, it)| it.disk == DiskOrigin::Restored);
        let [originals, unproven] = [DiskOrigin::Original, DiskOrigin::Unproven]
            .map(|origin| reports.clone().filter(|(_, it)| it.has_data && it.disk == origin).count());
        let with_data = reports.filter(|(_, it)| it.has_data).count();
        Some(Self {
            voters,
            is_current,
            with_data,
            originals,
            unproven,
            is_current_but_for_growth,
            is_whole,
            is_restored,
        })
    }

    /// Whether a cut that was published cannot be only on absent disks, unless some are older than they seem.
    /// An empty disk may have had any. So may a copy, unless the whole site has gone back. Any one that is
    /// unproven may be a snapshot, unless the whole site has rebooted.
    pub fn has_every_cut(&self, cx: &Context) -> bool {
        let trusted = match (self.originals, self.unproven) {
            (0, 0) => self.with_data,
            (0, unproven) => unproven,
            (originals, unproven) => originals + unproven.saturating_sub(1),
        };
        self.is_whole || self.is_current_but_for_growth || meet_every_majority(cx, trusted)
    }
}
