//! The bytes that are not to be had. A record that names them takes the place of no other.

use std::ops::Range;

use plait_model::change::MovedData;
use plait_model::ranges::LaneRanges;
use plait_model::topology::Lost;
use plait_model::{Block, LaneId, Offset, Time};

#[derive(Clone, Copy)]
pub struct Absent<'a> {
    pub lost: &'a [Lost],
    /// What the site lacks, and so may yet be declared lost. Only freeing goes by that.
    pub lacked: &'a LaneRanges,
}

impl<'a> Absent<'a> {
    /// As a reader sees it.
    pub fn declared(lost: &'a [Lost]) -> Self {
        Self { lost, lacked: LaneRanges::none() }
    }

    pub fn is_empty(&self) -> bool {
        self.lost.is_empty() && self.lacked.is_empty()
    }

    pub fn has_some_of(&self, block: Block) -> bool {
        self.lacked.of(block.lane).bytes_within(block.range()) > 0
            || self.lost.iter().any(|lost| overlaps(lost, block.lane, &block.range()))
    }

    /// When some of it was first declared lost.
    pub fn declaration_of(&self, block: Block) -> Option<Time> {
        self.lost.iter().find(|lost| overlaps(lost, block.lane, &block.range())).map(|lost| lost.time)
    }

    /// Whether a release before 0.6.0 declared some of it lost.
    pub fn has_undated_loss_of(&self, block: Block) -> bool {
        self.lost.iter().any(|lost| lost.time == 0 && overlaps(lost, block.lane, &block.range()))
    }

    /// When some of it was first declared lost, since its rename.
    pub fn loss_of(&self, moved_data: &MovedData) -> Option<Time> {
        let is_hit =
            |lost: &&Lost| moved_data.ranges.iter().any(|(lane, range)| overlaps(lost, *lane, range));
        self.lost.iter().skip(moved_data.losses as usize).find(is_hit).map(|lost| lost.time)
    }

    pub fn lacked_of(&self, moved_data: &MovedData) -> LaneRanges {
        let lacked = |&(lane, ref range): &(_, Range<_>)| {
            self.lacked.of(lane).within(range.clone()).map(move |range| (lane, range))
        };
        moved_data.ranges.iter().flat_map(lacked).collect()
    }
}

fn overlaps(lost: &Lost, lane: LaneId, &Range { start, end }: &Range<Offset>) -> bool {
    lost.lane == lane && lost.range.start < end && start < lost.range.end
}
