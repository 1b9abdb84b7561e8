//! Paces what a primary takes in, so that catching up on a lane uses only what the site's writers leave.
//!
//! Batches that have come wait in memory, within the puller's credit. Those near the lane's head pass at
//! once. A backlog passes at a rate that follows the queues it causes, for the disks and for the index.

use std::collections::VecDeque;
use std::time::Duration;

use plait_model::batch::Batch;
use plait_model::{LaneId, Offset};
use plait_protocol::wire::peer::{RequestId, range_of};
use plait_protocol::{Now, ms};

use super::transit::{Transit, gain};
use crate::state::pace::Meter;

/// A lane is behind once it lags by this many bytes plus this many seconds of its growth, and until it
/// lags by those seconds alone.
const FRESH: (f64, f64) = (2e6, 0.5);
/// While batches wait, the puller runs ahead by this many bytes, plus this many seconds of the rate.
const AHEAD: (f64, f64) = (1e6, 1.0);

/// The waits at which a rate holds steady.
struct Limits {
    /// Beyond the quickest seal.
    seal: Duration,
    index: Duration,
}

/// For a rate that seeks what is spare.
const SPARE: Limits = Limits { seal: ms(25), index: ms(150) };
/// For the author's own rate, which the site would have had to bear anyway. The index holds back no
/// local writer of the same class until these allow nothing.
const DUE: Limits = Limits { seal: ms(150), index: ms(500) };
const DUE_IN_BULK: Limits = Limits { index: ms(170), ..DUE };
/// At this multiple of the author's rate, a backlog drains in a little less time than it took to grow.
const CATCHING_UP: f64 = 2.2;
/// While a fresh lane would pass, one that is behind gets at least this multiple. With less it would never catch up.
const GAINING: f64 = 1.25;

/// The search for what is spare multiplies the recent rate, plus a seed in bytes a second, by the gain.
struct Search {
    seed: f64,
    most_gain: f64,
}

const BOLD: Search = Search { seed: 16e6, most_gain: 3.0 };
/// For a while after a shared lane's stream has begun, or the waits have met their limits.
const WARY: Search = Search { seed: 1e6, most_gain: 1.2 };
/// While readers wait for the lane. It goes by the limits for the author's own rate.
const EAGER: Search = Search { most_gain: BOLD.most_gain, ..WARY };
const WARY_FOR: Duration = ms(5000);
/// By then a new primary has measured the lane itself.
const EXPECTED_FOR: Duration = ms(3000);
/// The bytes a second that pass whatever the waits.
const TRICKLE: f64 = 100e3;
/// A node that is late to its tick is busy. It makes up only for what the author has written meanwhile, up to the second.
const LONGEST_STEP: (Duration, Duration) = (ms(30), ms(250));

/// What each byte of such a batch counts for against a fixed allowance. Records weigh far more than data,
/// because the queue that they cause shows only a round later.
fn cost(batch: &Batch) -> f64 {
    1.0 + 100.0 * f64::from(batch.header.index_len) / batch.bytes.len() as f64
}

impl Limits {
    fn gain(&self, seal: Duration, index: Duration) -> f64 {
        gain(seal, self.seal).min(gain(index, self.index))
    }
}

#[derive(Default)]
pub struct Intake {
    is_bulk: bool,
    is_behind: bool,
    waiting: VecDeque<Batch>,
    /// How far the lane goes at the source of that stream.
    head: (RequestId, Offset),
    growing: Meter,
    /// In bytes a second.
    growth: f64,
    /// The least that it and `taken` count as, and until when.
    expected: (f64, Now),
    taking: Meter,
    /// In bytes a second.
    taken: f64,
    /// Bytes that were let through ahead of the rate.
    debt: f64,
    /// The [`cost`] of those bytes.
    debt_cost: f64,
    ticked: Now,
    wary_until: Now,
    /// From when batches are let through until they are sealed.
    sealing: Transit,
}

impl Intake {
    pub fn new(lane: LaneId) -> Self {
        Self { is_bulk: lane.is_bulk(), ..Self::default() }
    }

    /// The site has been taking in so many bytes a second of the lane, through another primary.
    pub fn expect(&mut self, now: Now, growth: f64) {
        self.expected = (growth, now + EXPECTED_FOR);
    }

    fn expected(&self, now: Now) -> f64 {
        if now < self.expected.1 { self.expected.0 } else { 0.0 }
    }

    fn due_gain(&self, now: Now, index: Duration) -> f64 {
        if self.is_bulk { DUE_IN_BULK } else { DUE }.gain(self.sealing.wait(now), index)
    }

    /// The end of what waits.
    pub fn end(&self) -> Option<Offset> {
        self.waiting.back().map(|batch| batch.header.end())
    }

    /// How far to pull. Sending and receiving a backlog have a cost too, so little of it comes early.
    pub fn limit(&self) -> Offset {
        let ahead = (AHEAD.0 + AHEAD.1 * self.taken) as u64;
        self.waiting.front().map_or(Offset::MAX, |first| first.header.start + ahead)
    }

    /// `batches` carry on from those before, and their source has the lane as far as `head`.
    pub fn arrived(&mut self, now: Now, batches: Vec<Batch>, stream: RequestId, head: Offset) {
        self.waiting.extend(batches);
        // What lies between the heads of two streams was written at some other time.
        if self.head.0 != stream {
            self.head = (stream, head);
            // A bold step is one batch of a bulk lane, but very many writes of a shared one.
            self.wary_until = if self.is_bulk { self.wary_until } else { now + WARY_FOR };
        }
        self.growing.count(head.saturating_sub(self.head.1));
        (self.head.1, self.growth) =
            (head.max(self.head.1), self.growing.per_second(now).max(self.expected(now)));
    }

    /// Another primary may have sealed some of what waits.
    pub fn sealed(&mut self, now: Now, upto: Offset) {
        self.sealing.ended(now, upto);
        while self.waiting.pop_front_if(|batch| batch.header.end() <= upto).is_some() {}
    }

    /// All that waits, if the lane is fresh and the site can bear it. `index` is the wait for the index.
    pub fn take_fresh(&mut self, now: Now, index: Duration) -> Vec<Batch> {
        let Some(first) = self.waiting.front() else { return Vec::new() };
        let lag = self.head.1.saturating_sub(first.header.start) as f64;
        self.is_behind =
            lag > FRESH.1 * self.growth + if self.is_behind { 0.0 } else { FRESH.0 / cost(first) };
        let passes = !self.is_behind && self.due_gain(now, index) > 0.0;
        self.take(now, if passes { self.waiting.len() } else { 0 })
    }

    /// All that waits, if `is_on_offer` says that nobody could send it again. Memory is no place for a last copy,
    /// and the floor waits only for what disks hold.
    pub fn take_last_copies(&mut self, now: Now, is_on_offer: impl Fn(Offset) -> bool) -> Vec<Batch> {
        let is_last = self.waiting.front().is_some_and(|first| !is_on_offer(first.header.start));
        self.take(now, if is_last { self.waiting.len() } else { 0 })
    }

    /// What the rate allows since the last tick. `is_urgent` if the site's own sessions wait for the lane.
    pub fn tick(&mut self, now: Now, index: Duration, is_urgent: bool) -> Vec<Batch> {
        let step = now - std::mem::replace(&mut self.ticked, now);
        self.growth = self.growing.per_second(now).max(self.expected(now));
        self.taken = self.taking.per_second(now).max(self.expected(now));
        let (gain, due_gain) = (SPARE.gain(self.sealing.wait(now), index), self.due_gain(now, index));
        if gain < 1.0 {
            self.wary_until = now + WARY_FOR;
        }
        let owed = (self.debt > 0.0).then_some(self.debt_cost);
        let Some(weight) = owed.or_else(|| self.waiting.front().map(cost)) else { return Vec::new() };
        let found =
            |search: Search, gain: f64| gain.min(search.most_gain) * (self.taken + search.seed / weight);
        let spare = found(if now < self.wary_until { WARY } else { BOLD }, gain);
        let urgent = if is_urgent { found(EAGER, due_gain) } else { 0.0 };
        let due = due_gain.min(CATCHING_UP) * self.growth;
        let paced = spare.max(urgent).max(due).max(TRICKLE / weight) * step.min(LONGEST_STEP.0).as_secs_f64();
        let least = if due_gain > 0.0 { GAINING * self.growth } else { 0.0 };
        self.debt -= paced.max(least * step.min(LONGEST_STEP.1).as_secs_f64());
        let affordable = |batch: &&Batch| {
            let affordable = self.debt < 0.0;
            if affordable {
                (self.debt, self.debt_cost) = (self.debt + batch.bytes.len() as f64, cost(batch));
            }
            affordable
        };
        let count = self.waiting.iter().take_while(affordable).count();
        self.debt = self.debt.max(0.0);
        self.take(now, count)
    }

    fn take(&mut self, now: Now, count: usize) -> Vec<Batch> {
        let batches: Vec<_> = self.waiting.drain(..count).collect();
        if count > 0 {
            self.is_behind &= range_of(&batches).end < self.head.1;
            self.taking.count(batches.iter().map(|batch| batch.bytes.len() as u64).sum());
            self.sealing.began(now, range_of(&batches).end);
        }
        batches
    }
}
