//! The latest time that a client may give an operation. Every later write, in any container, sorts after it.
//!
//! A session stamps from the last clock that it was told, and above all that it has read. So the ceiling
//! does not fall when the site's clock steps back, and it rises with the cuts that early reads use. A node
//! that has restarted knows of neither, so limited sessions carry the ceiling that they were under as an allowance.
//!
//! Stamps raise the cuts, and the cuts raise the ceiling. That goes slower than the clock, so nobody gains on it.

use plait_model::Time;
use plait_model::ids::{DAY, SECOND, later};
use plait_protocol::Now;

use crate::state::context::Context;

/// For limited credentials, and for the others.
const BEYOND_CLOCK: Time = 600 * SECOND;
pub const MOST_AHEAD: Time = 366 * DAY;
/// No stamp comes near the end of the range, where two would be equal.
const LAST: Time = i64::MAX as Time;
/// A session gets a new allowance when the clock has used up this much of its last.
const RENEW_AFTER: Time = 60 * SECOND;
/// Where others' writes have gone further than the clock.
const BEYOND_CUT: Time = SECOND / 10_000;
/// While the cuts stand still, that room grows this many times slower than the clock runs.
const SLOWER: u32 = 4;

#[derive(Default)]
pub struct Ceiling {
    /// The site's clock at a known moment, as if it had never stepped back.
    clock: (Time, Now),
    /// What the cuts allowed at that moment.
    by_cuts: Time,
}

impl Ceiling {
    fn clock(&self, cx: &Context) -> Time {
        later(self.clock.0, cx.now().saturating_sub(self.clock.1))
    }

    pub fn follow(&mut self, cx: &Context, clock: Time) {
        let early = cx
            .early_demand()
            .remote_cut
            .as_ref()
            .map_or(0, |remote_cut| remote_cut.ready.assume_arrived().time);
        self.by_cuts = self.by_cuts(cx).max(early.saturating_add(BEYOND_CUT));
        self.clock = (self.clock(cx).max(clock), cx.now());
    }

    fn by_cuts(&self, cx: &Context) -> Time {
        let grown = later(self.by_cuts, cx.now().saturating_sub(self.clock.1) / SLOWER);
        grown.max(cx.cuts().known.time.saturating_add(BEYOND_CUT))
    }

    /// The ceiling of credentials for all containers.
    pub fn for_anyone(&self, cx: &Context) -> Time {
        self.clock(cx).saturating_add(MOST_AHEAD).max(self.by_cuts(cx)).min(LAST)
    }

    /// That of limited ones.
    pub fn height(&self, cx: &Context) -> Time {
        self.clock(cx).saturating_add(BEYOND_CLOCK).max(self.by_cuts(cx)).min(LAST)
    }

    pub fn has_outgrown(&self, cx: &Context, allowed: Time) -> bool {
        self.clock(cx).saturating_add(BEYOND_CLOCK - RENEW_AFTER).max(self.by_cuts(cx)) > allowed
    }
}
