//! Which of a disk's compacted copies are known to have the blocks that records name.
//!
//! A copy may have been compacted elsewhere, or before a record came that names its bytes again. So it counts for
//! a flush only once a sweep has checked it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use plait_model::disk::{Lack, Stock};
use plait_model::ranges::LaneRanges;
use plait_model::retained::Intact;
use plait_model::{Cut, LaneId, Offset, Ranges, Time};

use super::archive::Archive;

#[derive(Default)]
pub struct Compaction {
    /// False only if nothing has been freed from any copy.
    pub is_compacted: bool,
    /// The checked copies have what the records up to here name.
    pub horizon: Arc<Cut>,
    /// In doubt since the last sweep began, and since before that.
    pub unchecked: LaneRanges,
    pub checking: LaneRanges,
    /// The stretches without data in which it lacks bytes that another holder may have.
    pub sought: LaneRanges,
    /// Bytes that no holder has.
    pub gone: LaneRanges,
    /// See [`plait_protocol::wire::round::NodeReport::excused`].
    pub excused: LaneRanges,
    /// The batches in which the last sweep found those, each whole, so that a repair can begin and end at them.
    pub metadata_only: LaneRanges,
    /// The archived bytes that it lacks and that another holder may have.
    pub archived_sought: LaneRanges,
    /// Those for which it has asked in vain: within the site for history, and everywhere for `plait lost`.
    history_gone: LaneRanges,
    archived_gone: LaneRanges,
    /// What sweeps leave for the sake of history.
    pub archive: Archive,
}

impl Compaction {
    pub fn new(
        compacted: LaneRanges,
        Intact { horizon, checked, gone }: Intact,
        filled: Option<Time>,
    ) -> Self {
        Self {
            is_compacted: !compacted.is_empty(),
            horizon,
            unchecked: compacted.without(&checked),
            gone,
            archive: Archive::new(filled),
            ..Self::default()
        }
    }

    /// The range may lack bytes that records name.
    pub fn doubt(&mut self, lane: LaneId, range: Range<Offset>) {
        self.is_compacted = true;
        self.excused.remove(lane, range.clone());
        self.unchecked.insert(lane, range);
    }

    /// A sweep begins. Whether it has anything to check that no earlier one has.
    pub fn begin_check(&mut self) -> bool {
        self.checking.extend(std::mem::take(&mut self.unchecked).iter());
        !self.checking.is_empty()
    }

    /// The disk no longer holds the range.
    pub fn forget(&mut self, lane: LaneId, range: Range<Offset>) {
        for ranges in [
            &mut self.unchecked,
            &mut self.checking,
            &mut self.sought,
            &mut self.gone,
            &mut self.excused,
            &mut self.metadata_only,
            &mut self.archived_sought,
            &mut self.history_gone,
            &mut self.archived_gone,
        ] {
            ranges.remove(lane, range.clone());
        }
    }

    /// Takes what a sweep has found, and gives the archived bytes to seek. A disk without room gives up history, but
    /// goes on lacking what `plait lost` keeps.
    pub fn review_archived(&mut self, stock: &Stock, has_room: bool) -> Vec<Lack> {
        let mut lacks = stock.lacking.clone();
        lacks.iter_mut().for_each(|it| it.bytes = it.bytes.without(self.sought_in_vain(it).of(it.lane)));
        lacks.retain(|it| (has_room || !it.is_history) && !it.bytes.is_empty());
        stock.amounts.keys().for_each(|region| self.archived_sought.remove(region.lane, region.range()));
        self.archived_sought
            .extend(lacks.iter().flat_map(|it| it.bytes.iter().map(|range| (it.lane, range))));
        if has_room { lacks } else { Vec::new() }
    }

    fn sought_in_vain(&mut self, like: &Lack) -> &mut LaneRanges {
        if like.is_history { &mut self.history_gone } else { &mut self.archived_gone }
    }

    /// No holder that may be asked has these archived bytes.
    pub fn give_up_archived(&mut self, lack: &Lack) {
        for range in lack.bytes.iter() {
            self.archived_sought.remove(lack.lane, range.clone());
            self.sought_in_vain(lack).insert(lack.lane, range);
        }
    }

    /// The ranges that count for no flush.
    pub fn in_doubt(&self) -> LaneRanges {
        self.unchecked.iter().chain(self.checking.iter()).chain(self.sought.iter()).collect()
    }

    /// Those, and the bytes that are gone.
    pub fn lacks(&self) -> LaneRanges {
        self.in_doubt().iter().chain(self.gone.iter()).collect()
    }

    /// Whether any of those lies in the range.
    pub fn may_lack(&self, lane: LaneId, range: &Range<Offset>) -> bool {
        let all = [&self.unchecked, &self.checking, &self.sought, &self.gone];
        all.iter().any(|ranges| ranges.of(lane).bytes_within(range.clone()) > 0)
    }

    /// What to store. It names the copies that it speaks for, since others may reach the disk before the next does.
    pub fn intact(&self, held: &BTreeMap<LaneId, Ranges>) -> Intact {
        let all = held.iter().flat_map(|(&lane, ranges)| ranges.iter().map(move |range| (lane, range)));
        let checked = all.collect::<LaneRanges>().without(&self.in_doubt()).without(&self.archived_sought);
        Intact { horizon: self.horizon.clone(), checked, gone: self.gone.clone() }
    }
}
