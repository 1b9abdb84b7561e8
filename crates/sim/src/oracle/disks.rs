//! The bytes that each disk really has, whatever its node believes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use plait_model::batch::Batch;
use plait_model::ranges::LaneRanges;
use plait_model::{LaneId, NodeId, Offset, Ranges, SiteId};
use plait_protocol::Now;

use super::Oracle;

/// What one disk has synced.
#[derive(Clone, Default)]
pub struct Contents {
    bytes: BTreeMap<LaneId, Ranges>,
    /// Those whose bits have flipped, and that have not been written since.
    rotten: BTreeMap<LaneId, Ranges>,
    /// The batches among them that the node knows of, and since when.
    found: Vec<(LaneId, Range<Offset>, Now)>,
}

impl Contents {
    /// Puts the batch in place of any earlier copy, and gives the sound bytes that only that copy had.
    pub fn keep(&mut self, batch: &Batch) -> Ranges {
        let Batch { header, .. } = batch;
        let (bytes, whole) = (self.bytes.entry(header.lane).or_default(), header.start..header.end());
        let freed = batch.remains().ranges.gaps(header.data());
        let mut dropped: Ranges = freed.iter().flat_map(|range| bytes.within(range)).collect();
        bytes.insert(whole.clone());
        freed.iter().for_each(|range| bytes.remove(range));
        if let Some(rotten) = self.rotten.get_mut(&header.lane) {
            dropped = dropped.without(rotten);
            self.found.retain(|(lane, range, _)| (*lane, range) != (header.lane, &whole));
            rotten.remove(whole);
        }
        dropped
    }

    pub fn rot(&mut self, lane: LaneId, range: Range<Offset>) {
        self.rotten.entry(lane).or_default().insert(range);
    }

    fn find_damage(&mut self, lane: LaneId, range: Range<Offset>, now: Now) {
        if !self.has(lane, &range) {
            self.found.push((lane, range, now));
        }
    }

    fn knew_of_damage(&self, lane: LaneId, range: &Range<Offset>, before: Now) -> bool {
        self.found.iter().any(|it| it.0 == lane && it.1.contains(&range.start) && it.2 < before)
    }

    /// Whether it has the bytes as far as its node can tell without reading them.
    pub fn seems_to_have(&self, lane: LaneId, range: &Range<Offset>) -> bool {
        self.bytes.get(&lane).is_some_and(|bytes| bytes.covers(range))
    }

    /// The parts of `range` that take room.
    pub fn within(&self, lane: LaneId, range: Range<Offset>) -> impl Iterator<Item = Range<Offset>> {
        self.bytes.get(&lane).map(|bytes| bytes.within(range)).into_iter().flatten()
    }

    pub fn has(&self, lane: LaneId, range: &Range<Offset>) -> bool {
        self.seems_to_have(lane, range)
            && self.rotten.get(&lane).is_none_or(|rotten| rotten.bytes_within(range.clone()) == 0)
    }
}

#[derive(Default)]
pub struct Disks {
    pub present: BTreeMap<NodeId, Contents>,
    /// Those that were taken away, and when.
    pub former: Vec<(NodeId, Contents, Now)>,
    /// The bytes that any node has ever freed.
    pub freed: LaneRanges,
    /// When bits last flipped or a disk was taken away.
    pub damaged: Option<Now>,
}

impl Oracle {
    /// The node has given up these batches. Enough other machines must have them, unless injected faults took those.
    pub fn released(&mut self, node: NodeId, lane: LaneId, ranges: &Ranges) {
        let Some(disk) = self.disks.present.get_mut(&node) else { return };
        for range in ranges.iter() {
            disk.bytes.entry(lane).or_default().remove(range.clone());
            disk.rotten.entry(lane).or_default().remove(range);
        }
        for range in ranges.iter() {
            self.checks.count("surplus copies");
            for end in self.copies.ends_before(lane, range.end).filter(|&end| end > range.start) {
                let (since, last) = (self.now.saturating_sub(super::durable::LATELY), end - 1..end);
                let former = self.disks.former.iter().filter(|it| it.0 != node && it.2 >= since);
                let disks = self.disks.present.iter().chain(former.map(|(node, disk, _)| (node, disk)));
                let holders = disks.filter(|(it, disk)| {
                    it.site == node.site
                        && disk.seems_to_have(lane, &last)
                        && !disk.knew_of_damage(lane, &last, since)
                });
                let machines: BTreeSet<_> = holders.map(|(&it, _)| self.copies.machine(it)).collect();
                assert!(
                    machines.len() >= self.copies_due(node.site, lane),
                    "kept: {node} gave up lane {lane} at {end}, which only {machines:?} have"
                );
            }
        }
    }

    /// The node is being told that this batch is damaged.
    pub fn found_damage(&mut self, node: NodeId, lane: LaneId, range: Range<Offset>, now: Now) {
        self.disks.present.get_mut(&node).into_iter().for_each(|it| it.find_damage(lane, range.clone(), now));
    }
}

impl Disks {
    /// The nodes that have a sound copy of the bytes.
    pub fn holders(&self, lane: LaneId, range: &Range<Offset>) -> impl Iterator<Item = NodeId> {
        self.present.iter().filter(move |(_, disk)| disk.has(lane, range)).map(|(&node, _)| node)
    }

    pub fn has_lost_one(&self, site: SiteId) -> bool {
        self.former.iter().any(|(node, ..)| node.site == site)
    }

    /// Whether the site has had the bytes, or on a disk that was taken away or found damaged from `since` on.
    pub fn seemed_to_have(&self, site: SiteId, lane: LaneId, range: &Range<Offset>, since: Now) -> bool {
        let former = self.former.iter().filter(|it| it.2 >= since).map(|(node, disk, _)| (node, disk));
        self.present
            .iter()
            .chain(former)
            .filter(|(node, disk)| node.site == site && disk.seems_to_have(lane, range))
            .any(|(_, disk)| !disk.knew_of_damage(lane, range, since))
    }
}
