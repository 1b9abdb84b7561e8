//! What the disks really hold.

use std::collections::BTreeSet;
use std::ops::Range;

use plait_model::access::Subject;
use plait_model::{LaneId, NodeId, Offset, Ranges, SiteId};

use super::World;

impl World {
    /// The bytes of lanes on the node's disk.
    pub fn stored_bytes(&self, node: NodeId) -> u64 {
        self.hosts[&node].disk.held().values().map(Ranges::bytes).sum()
    }

    /// Those of the nodes that have a sound copy of the batch.
    pub(super) fn holders(&self, among: &[NodeId], place: (LaneId, Offset)) -> impl Iterator<Item = NodeId> {
        among.iter().copied().filter(move |node| self.hosts[node].disk.has_sound(place))
    }

    /// Tells the oracle of the batches that the node's disk has stored or changed.
    pub(super) fn report_kept(&mut self, node: NodeId) {
        let disk = &mut self.host(node).disk;
        let (batches, cut) = (std::mem::take(&mut disk.unreported), disk.cut());
        batches.iter().for_each(|batch| self.check(|oracle| oracle.kept(node, batch, cut.as_deref())));
    }

    /// The clients that the policy on some node's disk has revoked.
    pub(crate) fn revoked_anywhere(&self) -> BTreeSet<String> {
        let subjects =
            self.nodes().into_iter().flat_map(|node| self.hosts[&node].disk.policy.in_force().revoked_before);
        subjects
            .filter_map(|(subject, _)| if let Subject::Client(name) = subject { Some(name) } else { None })
            .collect()
    }

    /// The parts of `bytes` that no disk has, sound or not.
    pub fn nowhere(&self, lane: LaneId, bytes: Range<Offset>) -> Ranges {
        let disks: Vec<_> = self.nodes().iter().map(|node| self.hosts[node].disk.contents()).collect();
        disks.iter().flat_map(|disk| disk.within(lane, bytes.clone())).collect::<Ranges>().gaps(bytes)
    }

    /// Whether the node's site has two machines without it.
    pub fn can_do_without(&self, node: NodeId) -> bool {
        let others = self.nodes_of(node.site).into_iter().filter(|&other| other != node);
        let machines: BTreeSet<_> =
            others.filter_map(|other| self.topology.member(other)).map(|it| &it.machine).collect();
        machines.len() > 1
    }

    /// A batch that was sealed at the node's site, and of which no other node has a sound copy.
    pub(crate) fn only_on(&self, node: NodeId) -> Option<(LaneId, Offset)> {
        let others: Vec<_> = self.nodes().into_iter().filter(|&other| other != node).collect();
        let mut sealed =
            self.hosts[&node].disk.sound().filter(|it| self.oracle.is_stored(node.site, it.0, it.1));
        sealed.find(|&place| self.holders(&others, place).next().is_none())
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
