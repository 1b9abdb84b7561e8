//! What the node knows of its own disk: the ranges that are synced there, and how it is coping.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use plait_model::ranges::LaneRanges;
use plait_model::{LaneId, Offset, Ranges};
use plait_protocol::wire::round::{Room, Space, Standing};
use plait_protocol::{Now, ms};

use super::compaction::Compaction;
use super::delays::Delays;
use super::spares::Spares;

/// The disk counts as full with this much left, or an eighth if that is less. The rest is for writes
/// already under way, deletes, the index and freeing.
const RESERVE: u64 = 1 << 30;
pub const SLOW_AFTER: std::time::Duration = ms(3000);
/// How long a node counts as slow after it has failed to get second copies.
const STALLED_FOR: std::time::Duration = ms(10_000);

pub struct DiskState {
    pub held: BTreeMap<LaneId, Ranges>,
    pub compaction: Compaction,
    pub scraps: LaneRanges,
    /// The surplus copy that the disk has been told to delete.
    pub giving_up: Option<(LaneId, Range<Offset>)>,
    pub spares: Spares,
    pub freed: u64,
    /// `None` until the disk has reported.
    space: Option<Space>,
    /// Bytes that were on their way to the disk when it last reported, which it may not have counted.
    unreported: u64,
    writing: VecDeque<(LaneId, Range<Offset>, Now)>,
    stalled_until: Now,
    pub delays: Delays,
}

impl DiskState {
    pub fn new(held: BTreeMap<LaneId, Ranges>, compaction: Compaction) -> Self {
        let (scraps, writing, stalled_until, delays) = Default::default();
        Self {
            held,
            compaction,
            scraps,
            giving_up: None,
            spares: Spares::default(),
            freed: 0,
            space: None,
            unreported: 0,
            writing,
            stalled_until,
            delays,
        }
    }

    pub fn run_from(&self, lane: LaneId, offset: Offset) -> Offset {
        self.held.get(&lane).map_or(offset, |ranges| ranges.run_from(offset))
    }

    pub fn holds(&self, lane: LaneId, range: &Range<Offset>) -> bool {
        self.run_from(lane, range.start) >= range.end
    }

    /// The batches that are held, but that nobody may count on as a copy.
    pub fn uncounted(&self) -> LaneRanges {
        self.compaction.in_doubt().iter().chain(self.giving_up.clone()).collect()
    }

    pub fn space(&self) -> Space {
        Space { freed: self.freed, ..self.space.unwrap_or_default() }
    }

    pub fn set_space(&mut self, free: u64, total: u64) {
        self.space = Some(Space { free, total, ..self.space() });
        self.unreported = self.backlog();
    }

    pub fn room(&self) -> Room {
        match self.space() {
            Space { free, total, .. } if free < total / 3 => Room::Scarce,
            Space { free, total, .. } if free > total / 2 => Room::Ample,
            _ => Room::Enough,
        }
    }

    pub fn is_full(&self) -> bool {
        self.has_less_than(1)
    }

    /// A full disk still takes other sites' data until this, because their deletes come behind it.
    pub fn takes_foreign(&self, bytes: u64) -> bool {
        // Their size alone never stops a disk that is not full, or it would wait for ever.
        let bytes = if self.is_full() { bytes } else { bytes.min(self.reserve() / 4 * 3) };
        !self.would_have_less_than(4, bytes + self.unreported)
    }

    fn reserve(&self) -> u64 {
        RESERVE.min(self.space().total / 8)
    }

    /// From here on it takes only the records that may make room.
    pub fn is_near_its_last(&self) -> bool {
        self.has_less_than(8)
    }

    /// What is left then is for the site's own deletes.
    pub fn is_at_its_last(&self) -> bool {
        self.has_less_than(32)
    }

    fn has_less_than(&self, parts_of_reserve: u64) -> bool {
        self.would_have_less_than(parts_of_reserve, 0)
    }

    fn would_have_less_than(&self, parts_of_reserve: u64, after: u64) -> bool {
        self.space.is_some_and(|space| space.free < after + self.reserve() / parts_of_reserve)
    }

    /// The node has stood still until now. Others should not hand its work back before it has run for a while.
    pub fn note_pause(&mut self, now: Now) {
        self.stalled_until = self.stalled_until.max(now + SLOW_AFTER);
    }

    /// No partner takes this node's copies in time, though some are fit. Another primary may do better.
    pub fn note_stall(&mut self, now: Now) {
        self.stalled_until = now + STALLED_FOR;
    }

    pub fn standing(&self, now: Now) -> Standing {
        match self.writing.front() {
            _ if self.is_full() => Standing::Full,
            Some(&(_, _, since)) if now > since + SLOW_AFTER => Standing::Slow,
            _ if now < self.stalled_until => Standing::Slow,
            _ => Standing::Fit,
        }
    }

    /// For a tick that was due at `due`.
    pub fn tick(&mut self, now: Now, due: Now) {
        self.spares.tick(now);
        self.delays.tick(now - due, self.writing.front().map(|&(.., since)| now - since));
    }

    /// Bytes handed to the disk and not yet synced.
    pub fn backlog(&self) -> u64 {
        self.writing.iter().map(|(_, range, _)| range.end - range.start).sum()
    }

    pub fn writing(&self) -> impl Iterator<Item = (LaneId, Range<Offset>)> {
        self.writing.iter().map(|(lane, range, _)| (*lane, range.clone()))
    }

    /// Whether a write that began no later than `time` is still under way.
    pub fn has_writes_from(&self, time: Now) -> bool {
        self.writing.front().is_some_and(|&(.., since)| since <= time)
    }

    pub fn is_writing(&self, lane: LaneId, range: &Range<Offset>) -> bool {
        self.writing
            .iter()
            .any(|(other, run, _)| *other == lane && run.start <= range.start && range.end <= run.end)
    }

    /// Compacted batches take fewer `bytes` than their range.
    pub fn begin(&mut self, lane: LaneId, range: Range<Offset>, bytes: u64, now: Now) {
        if let Some(space) = &mut self.space {
            space.free = space.free.saturating_sub(bytes);
        }
        self.delays.wrote = true;
        self.writing.push_back((lane, range, now));
    }

    pub fn synced(&mut self, lane: LaneId, range: Range<Offset>) {
        let held = self.held.entry(lane).or_default();
        held.insert(range);
        self.writing.retain(|(other, run, _)| *other != lane || !held.covers(run));
    }

    pub fn no_room(&mut self, lane: LaneId) {
        self.set_space(0, self.space().total.max(RESERVE));
        self.writing.retain(|(other, ..)| *other != lane);
    }

    /// The disk no longer holds the range.
    pub fn forget(&mut self, lane: LaneId, range: Range<Offset>) {
        self.writing.retain(|(other, run, _)| *other != lane || !overlap(run, &range));
        self.spares.forget(lane, range.clone());
        self.compaction.forget(lane, range.clone());
        self.held.entry(lane).or_default().remove(range);
        self.held.retain(|_, ranges| !ranges.is_empty());
    }
}

fn overlap(a: &Range<Offset>, b: &Range<Offset>) -> bool {
    a.start < b.end && b.start < a.end
}

#[cfg(test)]
mod tests {
    use plait_model::{NodeId, SiteId};

    use super::*;

    #[test]
    fn a_report_that_lacks_queued_writes_does_not_offer_their_room_again() {
        const MIB: u64 = 1 << 20;
        let mut disk = DiskState::new(BTreeMap::new(), Compaction::default());
        let lane = LaneId::new(NodeId { site: SiteId(0), number: 0 }, 1);
        disk.set_space(4 * MIB, 64 * MIB);
        assert!(disk.takes_foreign(2 * MIB));
        disk.begin(lane, 0..2 * MIB, 2 * MIB, Now::default());
        disk.set_space(4 * MIB, 64 * MIB);
        assert!(!disk.takes_foreign(MIB));
        disk.synced(lane, 0..2 * MIB);
        disk.set_space(3 * MIB, 64 * MIB);
        assert!(disk.takes_foreign(MIB));
        // Nor while it seems not to be full.
        disk.begin(lane, 2 * MIB..8 * MIB, 6 * MIB, Now::default());
        disk.set_space(9 * MIB, 64 * MIB);
        assert!(!disk.is_full() && !disk.takes_foreign(2 * MIB));
    }
}
