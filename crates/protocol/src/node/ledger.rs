//! What the node knows of its own disk: the ranges that are synced there, and how it is coping.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use plait_model::{LaneId, Offset, Ranges};

use super::delays::Delays;
use crate::wire::round::{Space, Standing};
use crate::{Now, ms};

/// The disk counts as full with this much left, or an eighth if that is less. The rest is for writes
/// already under way, deletes, the index and freeing.
const RESERVE: u64 = 1 << 30;
pub const SLOW_AFTER: std::time::Duration = ms(3000);
/// How long a node counts as slow after it has failed to get second copies.
const STALLED_FOR: std::time::Duration = ms(10_000);

pub struct Ledger {
    pub held: BTreeMap<LaneId, Ranges>,
    /// What is on the disk and not held, since it may name freed data.
    pub disowned: BTreeMap<LaneId, Ranges>,
    pub freed: u64,
    /// `None` until the disk has reported.
    space: Option<Space>,
    writing: VecDeque<(LaneId, Range<Offset>, Now)>,
    stalled_until: Now,
    pub delays: Delays,
}

impl Ledger {
    pub fn new(mut held: BTreeMap<LaneId, Ranges>, disowned: BTreeMap<LaneId, Ranges>) -> Self {
        for (&lane, ranges) in &disowned {
            ranges.iter().for_each(|range| _ = remove(&mut held, lane, range));
        }
        let (writing, stalled_until, delays) = Default::default();
        Self { held, disowned, freed: 0, space: None, writing, stalled_until, delays }
    }

    pub fn disown(&mut self, lane: LaneId, range: Range<Offset>) {
        remove(&mut self.held, lane, range.clone());
        self.disowned.entry(lane).or_default().insert(range);
    }

    /// Another node has sent the range, so it counts. Whether it had been disowned.
    pub fn acquit(&mut self, lane: LaneId, range: Range<Offset>) -> bool {
        remove(&mut self.disowned, lane, range)
    }

    pub fn run_from(&self, lane: LaneId, offset: Offset) -> Offset {
        self.held.get(&lane).map_or(offset, |ranges| ranges.run_from(offset))
    }

    pub fn holds(&self, lane: LaneId, range: &Range<Offset>) -> bool {
        self.run_from(lane, range.start) >= range.end
    }

    pub fn space(&self) -> Space {
        Space { freed: self.freed, ..self.space.unwrap_or_default() }
    }

    pub fn set_space(&mut self, free: u64, total: u64) {
        self.space = Some(Space { free, total, ..self.space() });
    }

    pub fn is_full(&self) -> bool {
        self.has_less_than(1)
    }

    /// A full disk still takes other sites' data until this, because their deletes come behind it.
    pub fn is_exhausted(&self) -> bool {
        self.has_less_than(4)
    }

    fn has_less_than(&self, parts_of_reserve: u64) -> bool {
        self.space.is_some_and(|space| space.free < RESERVE.min(space.total / 8) / parts_of_reserve)
    }

    /// The node has stood still until now. Others should not hand its work back before it has run for a while.
    pub fn note_pause(&mut self, now: Now) {
        self.stalled_until = self.stalled_until.max(now + SLOW_AFTER);
    }

    /// No partner takes this node's copies in time, though some are fit. Another keeper may do better.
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
        self.delays.tick(now - due, self.writing.front().map(|&(.., since)| now - since));
    }

    /// Bytes handed to the disk and not yet synced.
    pub fn backlog(&self) -> u64 {
        self.writing.iter().map(|(_, range, _)| range.end - range.start).sum()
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

    pub fn is_writing_any_of(&self, lane: LaneId, range: &Range<Offset>) -> bool {
        self.writing.iter().any(|(other, run, _)| *other == lane && overlap(run, range))
    }

    /// Thinned batches take fewer `bytes` than their range.
    pub fn begin(&mut self, lane: LaneId, range: Range<Offset>, bytes: u64, now: Now) {
        if let Some(space) = &mut self.space {
            space.free = space.free.saturating_sub(bytes);
        }
        self.delays.wrote = true;
        self.writing.push_back((lane, range, now));
    }

    /// What was disowned while the disk was writing it stays so.
    pub fn synced(&mut self, lane: LaneId, range: Range<Offset>) {
        let (held, none) = (self.held.entry(lane).or_default(), Ranges::default());
        let disowned = self.disowned.get(&lane).unwrap_or(&none);
        held.insert(range.clone());
        disowned.within(range).for_each(|range| held.remove(range));
        let is_done = |run: &Range<Offset>| held.gaps(run.clone()).iter().all(|gap| disowned.covers(&gap));
        self.writing.retain(|(other, run, _)| *other != lane || !is_done(run));
    }

    pub fn no_room(&mut self, lane: LaneId) {
        self.set_space(0, self.space().total.max(RESERVE));
        self.writing.retain(|(other, ..)| *other != lane);
    }

    pub fn damaged(&mut self, lane: LaneId, range: Range<Offset>) {
        self.writing.retain(|(other, run, _)| *other != lane || !overlap(run, &range));
        remove(&mut self.held, lane, range);
    }
}

fn overlap(a: &Range<Offset>, b: &Range<Offset>) -> bool {
    a.start < b.end && b.start < a.end
}

/// Whether any of the range was there.
fn remove(lanes: &mut BTreeMap<LaneId, Ranges>, lane: LaneId, range: Range<Offset>) -> bool {
    let Some(ranges) = lanes.get_mut(&lane).filter(|it| it.bytes_within(range.clone()) > 0) else {
        return false;
    };
    ranges.remove(range);
    if ranges.is_empty() {
        lanes.remove(&lane);
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_that_is_disowned_while_it_is_written_is_not_held() {
        let (mut ledger, lane) = (Ledger::new(BTreeMap::new(), BTreeMap::new()), LaneId(1));
        ledger.begin(lane, 0..30, 30, Now::ZERO);
        ledger.disown(lane, 10..30);
        ledger.synced(lane, 0..20);
        ledger.synced(lane, 20..30);
        assert_eq!((ledger.held[&lane].bytes(), ledger.run_from(lane, 0), ledger.backlog()), (10, 10, 0));
    }
}
