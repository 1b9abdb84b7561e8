//! What the disks really hold, and so which faults the promises still cover.

use std::collections::BTreeSet;

use plait_model::access::Subject;
use plait_model::{LaneId, NodeId, Offset, Ranges, SiteId};

use super::{Disk, World};

impl World {
    /// The bytes of lanes on the node's disk.
    pub fn stored_bytes(&self, node: NodeId) -> u64 {
        self.hosts[&node].disk.held().values().map(Ranges::bytes).sum()
    }

    fn holders(&self, among: &[NodeId], place: (LaneId, Offset)) -> impl Iterator<Item = NodeId> {
        among.iter().copied().filter(move |node| self.hosts[node].disk.has_sound(place))
    }

    /// Whether one of `nodes` has a sound copy that it will not give up as part of an old disk.
    pub(super) fn is_kept_by(&self, nodes: &[NodeId], place: (LaneId, Offset)) -> bool {
        self.holders(nodes, place).any(|node| !self.hosts[&node].disk.on_trial)
    }

    /// Whether `disk` has a batch that is gone from all present disks.
    pub(crate) fn would_revive(&self, disk: &Disk) -> bool {
        let nodes = self.nodes();
        disk.sound().any(|place| !self.is_kept_by(&nodes, place))
    }

    /// Whether the node can have this older disk: it revives nothing, or its site has a disk to judge it by.
    pub(crate) fn can_put_back(&self, node: NodeId, older: &Disk) -> bool {
        let others = self.nodes_of(node.site).into_iter().filter(|&other| other != node);
        let mut disks = others.map(|other| &self.hosts[&other].disk);
        disks.any(|disk| !disk.on_trial && disk.cut().is_some()) || !self.would_revive(older)
    }

    /// Notes which batches of a disk that its whole site is about to get back were never sealed there.
    pub(crate) fn note_backup(&mut self, site: SiteId, disk: &Disk) {
        let unsealed = disk.sound().filter(|&(lane, start)| !self.oracle.is_stored(site, lane, start));
        self.only_backed_up.extend(unsealed);
    }

    /// Whether such a batch is on a disk that is yet to be judged.
    pub(crate) fn has_a_backup_on_trial(&self) -> bool {
        let mut on_trial =
            self.nodes().into_iter().map(|node| &self.hosts[&node].disk).filter(|it| it.on_trial);
        on_trial.any(|disk| self.only_backed_up.iter().any(|&place| disk.has_sound(place)))
    }

    /// Those of them that the site has published, and every disk has then given up.
    pub(crate) fn backups_given_up(&self, site: SiteId) -> Vec<(LaneId, Offset)> {
        let nodes = self.nodes();
        let cuts = self.nodes_of(site).into_iter().filter_map(|node| self.node(node)?.published());
        let published = cuts.flat_map(|cut| self.oracle.batches_of(cut));
        published
            .filter(|&it| self.only_backed_up.contains(&it) && self.holders(&nodes, it).count() == 0)
            .collect()
    }

    /// The clients that the policy on some node's disk has revoked.
    pub(crate) fn revoked_anywhere(&self) -> BTreeSet<String> {
        let subjects =
            self.nodes().into_iter().flat_map(|node| self.hosts[&node].disk.policy.revoked_before.clone());
        subjects
            .filter_map(|(subject, _)| if let Subject::Client(name) = subject { Some(name) } else { None })
            .collect()
    }

    pub(crate) fn held_anywhere(&self, lane: LaneId) -> Ranges {
        let disks = self.nodes().into_iter().map(|node| &self.hosts[&node].disk);
        let held = disks.filter_map(|disk| Some(disk.held().get(&lane)?.without(&disk.disowned(lane))));
        held.flat_map(|ranges| ranges.iter().collect::<Vec<_>>()).collect()
    }

    /// Whether only added sites are left, and some node's bar has bytes that none of them ever had, and that
    /// are not declared lost.
    pub(crate) fn has_lost_part_of_a_bar(&self) -> bool {
        let sites = self.sites();
        let mut bars = self.nodes().into_iter().filter_map(|node| Some(self.node(node)?.bar().clone()));
        let is_gone = |(lane, start)| {
            sites.iter().all(|&site| !self.oracle.is_stored(site, lane, start))
                && self.held_anywhere(lane).run_from(start) == start
        };
        sites.iter().all(|site| !self.first_sites.contains(site))
            && bars.any(|bar| self.oracle.batches_of(&bar).any(is_gone))
    }

    /// Whether other nodes have a sound copy of each batch that `nodes` hold and that was ever sealed at
    /// a site where some of the others are.
    pub fn can_spare(&self, nodes: &[NodeId]) -> bool {
        let others: Vec<_> = self.nodes().into_iter().filter(|other| !nodes.contains(other)).collect();
        let sites: BTreeSet<_> = others.iter().map(|node| node.site).collect();
        let needed = |&(lane, start): &_| sites.iter().any(|&site| self.oracle.is_stored(site, lane, start));
        let mut batches = nodes.iter().flat_map(|node| self.hosts[node].disk.sound()).filter(needed);
        batches.all(|place| self.is_kept_by(&others, place))
    }

    /// Whether there are other sites, and they have a sound copy of every sealed batch that this one holds.
    pub(crate) fn has_shipped_all(&self, site: SiteId) -> bool {
        let (here, elsewhere): (Vec<_>, Vec<_>) =
            self.nodes().into_iter().partition(|node| node.site == site);
        let held = here.iter().flat_map(|node| self.hosts[node].disk.sound());
        let mut sealed = held.filter(|&(lane, start)| self.oracle.is_stored(site, lane, start));
        !elsewhere.is_empty()
            && self.can_spare(&here)
            && sealed.all(|place| self.is_kept_by(&elsewhere, place))
    }

    /// Whether the node's site has two machines without it, and others have all its data.
    pub fn can_do_without(&self, node: NodeId) -> bool {
        let others = self.nodes_of(node.site).into_iter().filter(|&other| other != node);
        let machines: BTreeSet<_> =
            others.filter_map(|other| self.topology.member(other)).map(|it| &it.machine).collect();
        machines.len() > 1 && self.can_spare(&[node])
    }

    /// Whether the node's disk holds no last copy, and all others of its site have stored a cut again
    /// since theirs were replaced.
    pub fn can_lose_disk(&self, node: NodeId) -> bool {
        let has_cut = |other| other == node || self.hosts[&other].disk.cut().is_some();
        self.nodes_of(node.site).into_iter().all(has_cut) && self.can_spare(&[node])
    }

    pub fn has_admitted_every_disk(&self, site: SiteId) -> bool {
        let has_a_say = |node| self.node(node).is_some_and(|it| it.has_a_say());
        self.nodes_of(site).into_iter().all(|node| self.hosts[&node].disk.cut().is_some() && has_a_say(node))
    }

    /// A batch of the site's published cut that has too few sound copies on the site's machines.
    pub fn short_of_copies(&self, site: SiteId) -> Option<(LaneId, Offset)> {
        let nodes = self.nodes_of(site);
        let cut = nodes.iter().find_map(|&node| self.node(node)?.published())?;
        let machine = |node| self.topology.member(node).map(|member| &member.machine);
        self.oracle.batches_of(cut).find(|&(lane, start)| {
            let machines: BTreeSet<_> = self.holders(&nodes, (lane, start)).map(machine).collect();
            machines.len() < self.oracle.copies_due(site, lane)
        })
    }
}
