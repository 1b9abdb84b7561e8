//! Sets of lane offsets.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{LaneId, Offset};

/// Sorted ranges that neither overlap nor touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ranges(Vec<Range<Offset>>);

impl From<Range<Offset>> for Ranges {
    fn from(range: Range<Offset>) -> Self {
        std::iter::once(range).collect()
    }
}

impl Ranges {
    /// Quicker than collecting, for many ranges in no order or in a few sorted runs.
    pub fn union(mut ranges: Vec<Range<Offset>>) -> Self {
        ranges.sort_by_key(|range| range.start);
        ranges.into_iter().collect()
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Range<Offset>> + '_ {
        self.0.iter().cloned()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The end of the last range, or zero.
    pub fn end(&self) -> Offset {
        self.0.last().map_or(0, |range| range.end)
    }

    pub fn bytes(&self) -> u64 {
        self.iter().map(|range| range.end - range.start).sum()
    }

    /// How far the set runs unbroken from `offset`: `offset` itself if it is not in the set.
    pub fn run_from(&self, offset: Offset) -> Offset {
        let next = self.0.get(self.0.partition_point(|range| range.end <= offset));
        next.filter(|range| range.start <= offset).map_or(offset, |range| range.end)
    }

    pub fn covers(&self, range: &Range<Offset>) -> bool {
        self.run_from(range.start) >= range.end
    }

    pub fn insert(&mut self, mut new: Range<Offset>) {
        if new.is_empty() {
            return;
        } else if new.start > self.end() {
            return self.0.push(new);
        }
        let first = self.0.partition_point(|range| range.end < new.start);
        let last = self.0.partition_point(|range| range.start <= new.end);
        if first < last {
            new = new.start.min(self.0[first].start)..new.end.max(self.0[last - 1].end);
        }
        self.0.splice(first..last, [new]);
    }

    pub fn remove(&mut self, gone: Range<Offset>) {
        if gone.is_empty() {
            return;
        }
        let sides = |range: Range<Offset>| {
            [range.start..range.end.min(gone.start), range.start.max(gone.end)..range.end]
        };
        let first = self.0.partition_point(|range| range.end <= gone.start);
        let last = self.0.partition_point(|range| range.start < gone.end);
        let left = self.0[first..last].iter().cloned().flat_map(sides).filter(|range| !range.is_empty());
        self.0.splice(first..last, left.collect::<Vec<_>>());
    }

    pub fn without(&self, removed: &Ranges) -> Ranges {
        self.iter().flat_map(|range| removed.gaps(range).0).collect()
    }

    /// The parts of the set that are in `bounds`.
    pub fn within(&self, bounds: Range<Offset>) -> impl Iterator<Item = Range<Offset>> + '_ {
        let from = self.0[self.0.partition_point(|range| range.end <= bounds.start)..].iter();
        let clipped = from.map(move |range| range.start.max(bounds.start)..range.end.min(bounds.end));
        clipped.take_while(|range| !range.is_empty())
    }

    pub fn bytes_within(&self, bounds: Range<Offset>) -> u64 {
        self.within(bounds).map(|range| range.end - range.start).sum()
    }

    /// The parts of `within` that are not in the set.
    pub fn gaps(&self, within: Range<Offset>) -> Ranges {
        let mut start = within.start;
        let ranges = self.within(within.clone()).chain(std::iter::once(within.end..within.end));
        ranges.map(|range| std::mem::replace(&mut start, range.end)..range.start).collect()
    }

    /// How many offsets of the set lie before `range`, if the set covers it.
    pub fn rank(&self, range: &Range<Offset>) -> Option<u64> {
        (range.start <= range.end && self.covers(range)).then(|| self.bytes_within(0..range.start))
    }
}

impl FromIterator<Range<Offset>> for Ranges {
    fn from_iter<I: IntoIterator<Item = Range<Offset>>>(ranges: I) -> Self {
        let mut set = Self::default();
        ranges.into_iter().for_each(|range| set.insert(range));
        set
    }
}

/// Offsets of several lanes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneRanges(BTreeMap<LaneId, Ranges>);

impl LaneRanges {
    pub fn none() -> &'static Self {
        static NONE: LaneRanges = LaneRanges(BTreeMap::new());
        &NONE
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (LaneId, Range<Offset>)> + '_ {
        self.0.iter().flat_map(|(&lane, ranges)| ranges.iter().map(move |range| (lane, range)))
    }

    pub fn of(&self, lane: LaneId) -> &Ranges {
        static NONE: Ranges = Ranges(Vec::new());
        self.0.get(&lane).unwrap_or(&NONE)
    }

    pub fn insert(&mut self, lane: LaneId, range: Range<Offset>) {
        if !range.is_empty() {
            self.0.entry(lane).or_default().insert(range);
        }
    }

    pub fn remove(&mut self, lane: LaneId, range: Range<Offset>) {
        if let Some(ranges) = self.0.get_mut(&lane).filter(|it| it.bytes_within(range.clone()) > 0) {
            ranges.remove(range);
            if ranges.is_empty() {
                self.0.remove(&lane);
            }
        }
    }

    pub fn without(mut self, removed: &LaneRanges) -> LaneRanges {
        removed.iter().for_each(|(lane, range)| self.remove(lane, range));
        self
    }

    /// Fills the gaps of each lane that has more than `most` ranges.
    pub fn coarsen(&mut self, most: usize) {
        for ranges in self.0.values_mut().filter(|ranges| ranges.0.len() > most) {
            ranges.insert(ranges.0[0].start..ranges.end());
        }
    }
}

impl Extend<(LaneId, Range<Offset>)> for LaneRanges {
    fn extend<I: IntoIterator<Item = (LaneId, Range<Offset>)>>(&mut self, ranges: I) {
        ranges.into_iter().for_each(|(lane, range)| self.insert(lane, range));
    }
}

impl FromIterator<(LaneId, Range<Offset>)> for LaneRanges {
    fn from_iter<I: IntoIterator<Item = (LaneId, Range<Offset>)>>(ranges: I) -> Self {
        let mut set = Self::default();
        set.extend(ranges);
        set
    }
}
