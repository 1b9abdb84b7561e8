//! Which of a lane's bytes are still in use, as far as one index shard knows.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::archived::Archived;
use crate::{LaneId, Offset, Ranges, codec};

/// A fixed stretch of a lane, for which use is counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Region {
    pub lane: LaneId,
    pub number: u64,
}

impl Region {
    pub const BYTES: u64 = 64 << 20;

    pub fn range(self) -> Range<Offset> {
        self.number.saturating_mul(Self::BYTES)..self.number.saturating_add(1).saturating_mul(Self::BYTES)
    }

    /// The regions that `range` touches, each with its part of it.
    pub fn split(lane: LaneId, range: Range<Offset>) -> impl Iterator<Item = (Region, Range<Offset>)> {
        let regions = (range.start / Self::BYTES..range.end.div_ceil(Self::BYTES))
            .map(move |number| Region { lane, number });
        let part = move |within: Range<Offset>| within.start.max(range.start)..within.end.min(range.end);
        regions.map(move |region| (region, part(region.range()))).filter(|(_, part)| !part.is_empty())
    }
}

/// The blocks in a region that records name, apart from the records that are dead.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// A block counts once for each record that names it.
    pub bytes: u64,
    /// The part of those that is [archived](crate::archived).
    pub archived_bytes: u64,
    /// Where those are that the site must have, if that was asked and there was room to list them.
    pub ranges: Option<Listed>,
    /// Likewise the others. No flush waits for those.
    pub archived: Vec<Archived>,
    /// Those that the site's cut shows, if that was asked.
    pub shown: Option<Listed>,
    /// The end of the last record in each lane that has named a block there.
    pub named_by: BTreeMap<LaneId, Offset>,
}

/// A region that is absent has no such blocks.
pub type Survey = BTreeMap<Region, Usage>;

/// Ranges, encoded. They can be millions, so only the index's and the disk's threads look inside.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed(Bytes);

impl Listed {
    /// Each range is the gap before it, and its length.
    pub fn new(ranges: &Ranges) -> Self {
        let mut end = 0;
        let step =
            |range: Range<Offset>| (range.start - std::mem::replace(&mut end, range.end), end - range.start);
        Self(codec::encode(&ranges.iter().map(step).collect::<Vec<_>>()).into())
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// `None` if it is damaged.
    pub fn ranges(&self) -> Option<Vec<Range<Offset>>> {
        let mut end: Offset = 0;
        let range = |(gap, len)| {
            let start = end.checked_add(gap)?;
            end = start.checked_add(len)?;
            Some(start..end)
        };
        codec::decode::<Vec<(u64, u64)>>(&self.0, "list of blocks").ok()?.into_iter().map(range).collect()
    }
}

/// Stretches of a lane, each with every shard's list of the blocks in use there.
#[derive(Debug, Default)]
pub struct Judged(pub Vec<(Range<Offset>, Vec<Listed>)>);

impl Judged {
    /// A stretch with a damaged list is all in use.
    pub fn unused(&self) -> Ranges {
        let gaps = |(stretch, lists): &(Range<Offset>, Vec<Listed>)| {
            let used = lists.iter().map(Listed::ranges).collect::<Option<Vec<_>>>()?.concat();
            Some(Ranges::union(used).gaps(stretch.clone()).iter().collect::<Vec<_>>())
        };
        self.0.iter().filter_map(gaps).flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_no_list_names_is_unused() {
        let lists =
            [[10..20, 40..45], [15..30, 90..120]].map(|used| Listed::new(&used.into_iter().collect()));
        let damaged = vec![Listed(Bytes::from_static(&[9]))];
        let judged = Judged(vec![(0..100, lists.into()), (100..200, damaged), (200..300, Vec::new())]);
        assert_eq!(Vec::from_iter(judged.unused().iter()), [0..10, 30..40, 45..90, 200..300]);
    }
}
