//! What a site's disks hold, as each of its nodes has just said. The commands that destroy go by this, since a status
//! has only what a cutter last heard.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::WitnessState;
use crate::ranges::LaneRanges;
use crate::topology::Lost;
use crate::{Container, Cut, LaneId, NodeId, Offset, Ranges, SiteId, Topology};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holdings {
    pub is_in_doubt: bool,
    /// The topology on its disk has closed its site.
    pub is_closed: bool,
    /// The version of that topology.
    pub topology_version: u64,
    /// The containers that are being placed, and for which its sessions have sent bytes.
    pub uploading: BTreeSet<Container>,
    /// It has read what its batches beyond a gap say of the seal, and this is the furthest for each lane.
    pub sealed: BTreeMap<LaneId, Offset>,
    /// How far it has sealed the lanes that it is the author of. While it is closed it seals no more.
    pub authored: BTreeMap<LaneId, Offset>,
    /// What the part of a lane that it was asked about writes to.
    pub containers: BTreeSet<Container>,
    /// All that is on its disk.
    pub batches: LaneRanges,
    /// The batches that may lack bytes which records name and another node has.
    pub metadata_only: LaneRanges,
    /// Those of them at which it has yet to look.
    pub unchecked: LaneRanges,
    /// Bytes for history or for `plait lost` that it lacks, and still seeks.
    pub archived_sought: LaneRanges,
    /// The batches that it has in memory, on their way to its disk.
    pub arriving: LaneRanges,
    /// Named bytes that it lacks, and has sought everywhere.
    pub gone: LaneRanges,
    /// What a damaged file of its may still serve: batches that it does not hold, and bytes that it has saved from such.
    pub scraps: LaneRanges,
}

impl Holdings {
    /// Where it has anything at all.
    pub fn traces(&self) -> impl Iterator<Item = (LaneId, std::ops::Range<Offset>)> {
        self.batches.iter().chain(self.scraps.iter())
    }

    /// The parts of `lost` of which it cannot say yet that it lacks them.
    pub fn may_have(&self, lost: &LaneRanges) -> LaneRanges {
        // A batch is in doubt from when it is handed to the disk, which may then have no room for it.
        let within = |ranges: LaneRanges, other| ranges.clone().without(&ranges.without(other));
        let mut unsure = within(within(lost.clone(), &self.unchecked), &self.batches).without(&self.gone);
        unsure.extend(within(lost.clone(), &self.arriving).iter());
        unsure
    }

    /// What it is sure to have with its bytes.
    pub fn copies(&self) -> LaneRanges {
        self.batches.clone().without(&self.metadata_only).without(&self.gone).without(&self.archived_sought)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inventory {
    pub site: SiteId,
    /// The nodes that answered.
    pub nodes: BTreeMap<NodeId, Holdings>,
    /// The join of the cuts that a few of them have stored.
    pub cut: Arc<Cut>,
}

impl Inventory {
    pub fn silent(&self, topology: &Topology) -> Vec<NodeId> {
        let members = topology.site(self.site).into_iter().flat_map(|site| site.member_ids());
        members.filter(|node| !self.nodes.contains_key(node)).collect()
    }

    /// See [`crate::topology::Site::hiding`].
    pub fn hiding(&self, topology: &Topology) -> Vec<NodeId> {
        let witness_state = |node| match self.nodes.get(&node) {
            Some(holdings) => WitnessState::of_one_that_answers(holdings.is_in_doubt),
            None => WitnessState::Silent,
        };
        topology.site(self.site).map_or(Vec::new(), |site| site.hiding(witness_state))
    }

    /// What the nodes have with its bytes, but for `leaving`.
    pub fn copies(&self, leaving: Option<NodeId>) -> LaneRanges {
        let mut all = LaneRanges::default();
        let staying = self.nodes.iter().filter(|(node, _)| Some(**node) != leaving);
        staying.for_each(|(_, holdings)| all.extend(holdings.copies().iter()));
        all
    }

    /// All that the site has or, on a silent node, may have of what was acknowledged and is not declared lost. What a
    /// crash has left beyond a gap is no part of that.
    pub fn kept(&self, topology: &Topology) -> LaneRanges {
        let lost: LaneRanges = topology.lost.iter().map(|lost| (lost.lane, lost.range.clone())).collect();
        let held: LaneRanges = self.nodes.values().flat_map(Holdings::traces).collect();
        let is_acknowledged = |(lane, range): &(LaneId, std::ops::Range<Offset>)| {
            let passable: Ranges = held.of(*lane).iter().chain(lost.of(*lane).iter()).collect();
            let run = passable.run_from(self.cut.upto(*lane));
            let mut seals = self.nodes.values().filter_map(|holdings| holdings.sealed.get(lane));
            // Nothing leaves its site before it is sealed.
            range.start < run || lane.author().site != self.site || seals.any(|&sealed| sealed > run)
        };
        let mut kept: LaneRanges = held.iter().filter(is_acknowledged).collect();
        if self.silent(topology).is_empty() {
            let gone: LaneRanges = self.nodes.values().flat_map(|holdings| holdings.gone.iter()).collect();
            let scraps: LaneRanges =
                self.nodes.values().flat_map(|holdings| holdings.scraps.iter()).collect();
            kept = kept.without(&gone.without(&self.copies(None)).without(&scraps));
        } else {
            kept.extend(self.cut.lanes.iter().map(|(&lane, it)| (lane, 0..it.upto)));
        }
        for (&lane, &sealed) in self.nodes.values().filter(|it| it.is_closed).flat_map(|it| &it.authored) {
            kept.remove(lane, sealed..Offset::MAX);
        }
        kept.without(&lost)
    }
}

/// The parts of `wanted` that fewer than `count` of the sites have with their bytes.
pub fn short_of_sites(wanted: &LaneRanges, sites: &[Inventory], count: usize) -> LaneRanges {
    // What at most 0, 1, ... of the sites so far have.
    let mut at_most = vec![wanted.clone(); count];
    for site in sites {
        let copies = site.copies(None);
        for fewer in (0..count).rev() {
            let mut still = at_most[fewer].clone().without(&copies);
            at_most[..fewer].iter().for_each(|rarer| still.extend(rarer.iter()));
            at_most[fewer] = still;
        }
    }
    at_most.pop().unwrap_or_default()
}

/// What declares `ranges` lost, just after the sites have given these.
pub fn declaration(ranges: &LaneRanges, sites: &[Inventory]) -> Vec<Lost> {
    let now = sites.iter().map(|site| site.cut.time).max().unwrap_or(0);
    let lose = |(lane, range): (LaneId, std::ops::Range<Offset>)| {
        let was_shown = sites.iter().any(|site| site.cut.upto(lane) > range.start);
        Lost { lane, range, time: if was_shown { now } else { Lost::NEVER_SHOWN } }
    };
    ranges.iter().map(lose).collect()
}

/// The parts of `listed` that no node of the sites is known to have. Bytes inside a held batch count as absent only at a
/// node that has sought them everywhere, or whose copy is metadata-only.
pub fn held_nowhere(listed: LaneRanges, sites: &[Inventory]) -> LaneRanges {
    let nodes = || sites.iter().flat_map(|site| site.nodes.values());
    let gone: LaneRanges = nodes().flat_map(|holdings| holdings.gone.iter()).collect();
    nodes().fold(listed, |left, holdings| {
        // A metadata-only batch still has its records.
        let records = holdings.batches.clone().without(&gone);
        left.without(&holdings.copies()).without(&records)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_is_unchecked_may_have_what_others_call_gone() {
        let of = |range| LaneRanges::from_iter([(LaneId(7), range)]);
        let sought = Holdings { batches: of(0..100), metadata_only: of(0..100), ..Holdings::default() };
        let unchecked = Holdings { unchecked: of(0..100), ..sought.clone() };
        assert!(sought.may_have(&of(40..60)).is_empty());
        assert_eq!(unchecked.may_have(&of(40..60)), of(40..60));
        assert_eq!(Holdings { gone: of(40..50), ..unchecked }.may_have(&of(40..60)), of(50..60));
    }
}
