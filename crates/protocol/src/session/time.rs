//! Keeps a session that only writes abreast of its site's time.
//!
//! Other clocks can be ahead of the site's, and its cuts then are too. So a session stamps a write only if it
//! has lately heard the highest time that is published, from an acknowledgement or by asking.

use std::time::Duration;

use plait_model::Time;
use plait_model::ids::later;

use super::Session;
use crate::wire::client::Call;
use crate::{Now, ms};

const RELIED_ON_FOR: Duration = ms(450);
/// No write is acknowledged and announced sooner after its stamp.
const SHORTEST_WRITE: Duration = Duration::from_micros(500);

impl<W> Session<W> {
    /// The call that must be answered before a write that starts now is queued, if any.
    pub fn time_call(&self, now: Now) -> Option<Call> {
        let is_recent = self.timed.is_some_and(|at| now < at + RELIED_ON_FOR);
        (!is_recent && self.ended.is_none()).then_some(Call::Time { is_first: self.timed.is_none() })
    }

    /// No earlier than the site's clock, or than anything that the session has seen or written.
    pub fn site_time(&self, now: Now) -> Time {
        later(self.clock.0, now.saturating_sub(self.clock.1)).max(self.past.time())
    }

    /// How far the highest time that the session has seen or used is ahead of the site's clock.
    pub fn lead(&self, now: Now) -> Duration {
        Duration::from_nanos(self.site_time(now) - later(self.clock.0, now.saturating_sub(self.clock.1)))
    }

    /// A number that neither this session nor, in all likelihood, another has had.
    pub fn unique_number(&mut self) -> u64 {
        self.id ^ self.past.stamp(0, self.id)
    }

    /// A node that reaches no partner, or whose disk is full or stuck, refuses to tell the time, which
    /// tells it from one that is only slow.
    pub(super) fn test_node(&mut self, now: Now) {
        let is_asking = self.calls.values().any(|calling| matches!(calling.call, Call::Time { .. }));
        if !is_asking {
            self.start_call(now, Call::Time { is_first: false }, now + ms(10_000), None);
        }
    }

    /// A node has read the site's `clock` at some moment between `asked` and `now`. The session's estimate moves only if
    /// that rules it out. A slow answer would otherwise set it back, and its next writes would sort before others' earlier ones.
    pub(super) fn heard_clock(&mut self, clock: Time, asked: Now, now: Now) {
        let estimate = later(self.clock.0, now.saturating_sub(self.clock.1));
        let latest = later(clock, now.saturating_sub(asked));
        let bound = Some(estimate.saturating_add(self.clock_lag)).filter(|&bound| bound >= clock);
        self.clock = (estimate.clamp(clock, latest), now);
        self.clock_lag = bound.map_or(latest, |bound| bound.min(latest)) - self.clock.0;
    }

    /// Whether a write that starts now may sort before one that another session has just finished.
    pub fn may_lag(&self) -> bool {
        Duration::from_nanos(self.clock_lag) > SHORTEST_WRITE
    }

    /// An answer may have been on its way for long, so it counts from when it was `asked` for.
    pub(super) fn heard_time(&mut self, asked: Now) {
        self.timed = self.timed.max(Some(asked));
    }
}
