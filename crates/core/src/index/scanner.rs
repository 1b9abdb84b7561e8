//! Asks one holder after another for the index records of a sealed range, one request at a time.

use std::ops::Range;
use std::time::Duration;

use plait_model::{LaneId, NodeId, Offset, ShardId};
use plait_protocol::wire::peer::Message;
use plait_protocol::{Now, ms};

use crate::state::context::Context;
use crate::state::pace::backoff;

/// Whose turn it is among some holders, and when.
#[derive(Default)]
pub struct RoundRobin {
    /// Before this, the last request may still be answered.
    busy_until: Now,
    /// Requests since the last that helped.
    attempts: u32,
    /// Which of the holders to ask. It stays with one that helps.
    choice: usize,
}

impl RoundRobin {
    pub fn is_busy(&self, now: Now) -> bool {
        now < self.busy_until
    }

    /// Whom to ask now, if anyone. `patience` is given the number of requests that have not helped.
    pub fn next(&mut self, now: Now, holders: &[NodeId], patience: fn(u32) -> Duration) -> Option<NodeId> {
        if self.is_busy(now) || holders.is_empty() {
            return None;
        }
        self.choice += usize::from(self.attempts > 0);
        self.busy_until = now + patience(self.attempts);
        self.attempts += 1;
        Some(holders[self.choice % holders.len()])
    }

    pub fn helped(&mut self, now: Now) {
        (self.attempts, self.busy_until) = (0, now);
    }

    /// The holder had nothing, so the next is asked after a pause that grows from `least`.
    pub fn failed(&mut self, now: Now, least: Duration) {
        self.busy_until = self.busy_until.min(now + backoff(least, self.attempts));
    }
}

#[derive(Default)]
pub struct Scanner(RoundRobin);

impl Scanner {
    pub fn is_busy(&self, now: Now) -> bool {
        self.0.is_busy(now)
    }

    pub fn ask(&mut self, cx: &mut Context, lane: LaneId, range: Range<Offset>, shard: Option<ShardId>) {
        let patience = |attempts: u32| backoff(ms(150), (attempts / 2).min(3));
        if let Some(holder) = self.0.next(cx.now(), &cx.sources(lane, range.start), patience) {
            cx.send(holder, Message::Scan { lane, range, shard });
        }
    }

    pub fn answered(&mut self, now: Now, helped: bool) {
        if helped { self.0.helped(now) } else { self.0.failed(now, ms(5)) }
    }
}
