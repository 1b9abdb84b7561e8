//! The bytes that each disk really has, whatever its node believes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use plait_model::batch::Batch;
use plait_model::ranges::LaneRanges;
use plait_model::{Block, Cut, LaneId, NodeId, Offset, Ranges, SiteId};
use plait_protocol::Now;

use super::Oracle;
use super::durable::LATELY;

/// What one disk has synced.
#[derive(Clone, Default)]
pub struct Contents {
    bytes: BTreeMap<LaneId, Ranges>,
    /// Those whose bits have flipped, and that have not been written since.
    rotten: BTreeMap<LaneId, Ranges>,
    ever_rotten: LaneRanges,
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

    /// Takes whole batches away, and gives the sound bytes that it had of them.
    fn release(&mut self, lane: LaneId, ranges: &Ranges) -> Ranges {
        let (bytes, rotten) = (self.bytes.entry(lane).or_default(), self.rotten.entry(lane).or_default());
        let had: Ranges = ranges.iter().flat_map(|range| bytes.within(range)).collect();
        let sound = had.without(rotten);
        for range in ranges.iter() {
            bytes.remove(range.clone());
            rotten.remove(range);
        }
        sound
    }

    pub fn rot(&mut self, lane: LaneId, range: Range<Offset>) {
        self.ever_rotten.insert(lane, range.clone());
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
    /// A starting node has discarded batches, which are no copies any more.
    pub fn truncated(&mut self, node: NodeId, lane: LaneId, ranges: &Ranges) {
        let before = self.safe_writes();
        if let Some(disk) = self.disks.present.get_mut(&node) {
            disk.release(lane, ranges);
        }
        let endangered = self.endangered(&before, lane);
        require_eq!(endangered, None, "kept: {node} discarded an acknowledged write in lane {lane}");
    }

    /// The node, whose disk has `cut`, has given up these batches. Enough other machines must have them, with the live
    /// bytes that it had, unless injected faults took those.
    pub fn released(&mut self, node: NodeId, lane: LaneId, ranges: &Ranges, cut: Option<&Cut>) {
        let Some(disk) = self.disks.present.get_mut(&node) else { return };
        let dropped = disk.release(lane, ranges);
        let since = self.now.saturating_sub(LATELY);
        let is_kept = |range: Range<Offset>| {
            let holders = self.disks.seeming_holders(node.site, lane, &range, since).filter(|&it| it != node);
            let machines: BTreeSet<_> = holders.map(|it| self.copies.machine(it)).collect();
            let is_kept = machines.len() >= self.copies_due(node.site, lane);
            require!(is_kept, "kept: {node} gave up {range:?} of lane {lane}, which only {machines:?} have");
        };
        for range in ranges.iter() {
            let ends = self.copies.ends_before(lane, range.end).filter(|&end| end > range.start);
            ends.for_each(|end| is_kept(end - 1..end));
        }
        let was_here = |block: &Block| block.lane == lane && dropped.covers(&block.range());
        let shown = self.reached(|site| site == node.site);
        for (op, record) in self.history.records().filter(|(_, it)| it.blocks().any(|it| was_here(&it))) {
            if shown.has(op) && !record.lost {
                self.live_blocks(op, record, &shown)
                    .into_iter()
                    .filter(was_here)
                    .for_each(|it| is_kept(it.range()));
            }
        }
        self.checks.count("surplus copies");
        self.check_freeing(node, lane, &dropped, cut);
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

    /// Those that have had it from `since` on, whichever disks they were given.
    pub fn holders_since(
        &self,
        lane: LaneId,
        range: &Range<Offset>,
        since: Now,
    ) -> impl Iterator<Item = NodeId> {
        self.holders(lane, range).filter(move |&node| {
            let mut former = self.former.iter().filter(|it| it.0 == node && it.2 >= since);
            former.all(|(_, disk, _)| disk.has(lane, range))
        })
    }

    /// Whether a copy of the bytes has ever had flipped bits, or was on a disk that was taken away.
    pub fn was_struck(&self, lane: LaneId, range: &Range<Offset>) -> bool {
        let mut former = self.former.iter().map(|(_, disk, _)| disk);
        former
            .clone()
            .chain(self.present.values())
            .any(|disk| disk.ever_rotten.of(lane).bytes_within(range.clone()) > 0)
            || former.any(|disk| disk.seems_to_have(lane, range))
    }

    pub fn has_lost_one(&self, site: SiteId) -> bool {
        self.former.iter().any(|(node, ..)| node.site == site)
    }

    /// The site's nodes that have the bytes, or had them on a disk that was taken away or found damaged from `since` on.
    fn seeming_holders(
        &self,
        site: SiteId,
        lane: LaneId,
        range: &Range<Offset>,
        since: Now,
    ) -> impl Iterator<Item = NodeId> {
        let former = self.former.iter().filter(move |it| it.2 >= since).map(|(node, disk, _)| (node, disk));
        let disks = self.present.iter().chain(former).filter(move |(node, _)| node.site == site);
        disks
            .filter(move |(_, disk)| {
                disk.seems_to_have(lane, range) && !disk.knew_of_damage(lane, range, since)
            })
            .map(|(&node, _)| node)
    }

    pub fn seemed_to_have(&self, site: SiteId, lane: LaneId, range: &Range<Offset>, since: Now) -> bool {
        self.seeming_holders(site, lane, range, since).next().is_some()
    }
}
