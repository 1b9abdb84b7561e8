//! What the owner needs to run a node for each zone of its site, side by side.
//!
//! Only the node of the [main zone](plait_model::Topology::main_zone) judges topologies. The owner gives it all that come,
//! and passes its topology and policy on to the others as messages from themselves.

use std::collections::BTreeSet;

use plait_model::topology::{Placement, ZoneId};
use plait_model::{NodeId, SiteId};
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::wan::Demands;

use crate::state::archive::Footprint;
use crate::{Clocks, Node};

impl Node {
    /// What the owner must send on every connection before any of the next outputs, if that has changed.
    /// No node can then be asked for data, or told of a flush, by one that knows of more placements.
    pub fn new_greeting(&mut self) -> Option<Message> {
        let present = (self.cx.topology_stamp(), self.cx.has_current_topology());
        let is_new = std::mem::replace(&mut self.greeted, present) != present;
        (is_new && self.cx.cluster_topology().placement != Placement::default())
            .then(|| self.cx.topology_message())
    }

    /// The owner has refused a node whose topology gives it a former address. Whether the move is confirmed, so that the node
    /// may be told: a file from a stale deployment directory must not silence anyone.
    pub fn heard_from_former_address(&mut self, node: NodeId) -> bool {
        let cx = &mut self.cx;
        // It may be the new machine, with an old file.
        cx.send_topology(node);
        cx.is_caught_up() && (node.site == cx.me().site || cx.zone() != ZoneId::EMPTY)
    }

    /// The owner has found that the disk comes from a backup. It says so before the first input.
    pub fn note_restore(&mut self) {
        self.cx.note_restore(true);
        self.voter.is_on_a_copy = true;
        self.voter.absences.note_restore(&mut self.cx);
    }

    /// Or that it may have gone back to a snapshot. The only site of a cluster has nobody to ask, and goes by its disks.
    pub fn note_reboot(&mut self) {
        if self.cx.cluster_topology().live_sites().count() > 1 {
            self.cx.note_restore(false);
        }
    }

    /// Whether the main zone's node has more than a backup's word for the topology and for the revocations.
    pub fn is_informed(&self) -> bool {
        let is_alone = self.cx.cluster_topology().live_sites().count() == 1;
        self.cx.is_caught_up() || (!self.cx.is_restored() && (is_alone || self.guard.has_heard_abroad()))
    }

    /// Whether the main zone's node knows enough revocations to tell whose acts may stand. It decides that for all zones.
    pub fn can_check(&self) -> bool {
        self.guard.can_check(&self.cx)
    }

    /// Whether it has been paused, and has yet to compare revocations.
    pub fn was_away(&self, clocks: Clocks) -> bool {
        !self.guard.is_informed(clocks.now)
    }

    /// Tells the main zone's node which other zones the process has on its disk, with the site's ids there.
    pub fn note_stored_zones(&mut self, stored: BTreeSet<(ZoneId, SiteId)>) {
        self.guard.note_stored_zones(stored);
    }

    /// What it last asked of the links, by the cluster's ids of the sites.
    pub fn link_demands(&self) -> Demands {
        let site = |id| self.cx.cluster_topology().site_behind(self.cx.zone(), id);
        let links =
            self.cx.other_sites().filter_map(|it| Some((site(it.id)?, self.cx.wan().links.get(&it.id)?)));
        links.map(|(site, link)| (site, link.own_demands())).collect()
    }

    /// Takes the [`Self::link_demands`] of the process's other nodes. A link's cap holds for them together.
    pub fn share_links(&mut self, others: &[&Demands]) {
        self.cx.share_links(others);
    }

    pub fn footprint(&self) -> Footprint {
        self.cx.disk().compaction.archive.footprint(self.cx.now())
    }

    /// Takes the footprints of the process's other nodes. History's room on the disk is for them together.
    pub fn share_disk(&mut self, others: Vec<Footprint>) {
        self.cx.share_disk(others);
    }
}
