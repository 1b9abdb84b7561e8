//! The latest time that limited credentials may give an operation. Every later write, in any container,
//! sorts after it.
//!
//! A session stamps from the last clock that it was told, and above all that it has read. So the ceiling
//! does not fall when the site's clock steps back, and it rises with the cuts that early reads use. A node
//! that has restarted knows of neither, so sessions carry the ceiling that they were under as an allowance.

use plait_model::Time;
use plait_model::ids::{SECOND, later};

use crate::Now;
use crate::node::context::Context;

const BEYOND_CLOCK: Time = 600 * SECOND;
/// A session gets a new allowance when the clock has used up this much of its last.
const RENEW_AFTER: Time = 60 * SECOND;
/// Where others' writes have gone further than the clock.
const BEYOND_CUT: Time = SECOND / 100;

#[derive(Default)]
pub struct Ceiling {
    /// The site's clock at a known moment, as if it had never stepped back.
    clock: (Time, Now),
    early: Time,
}

impl Ceiling {
    fn clock(&self, cx: &Context) -> Time {
        later(self.clock.0, cx.now.saturating_sub(self.clock.1))
    }

    pub fn follow(&mut self, cx: &Context, clock: Time) {
        self.clock = (self.clock(cx).max(clock), cx.now);
        let early = cx.lookout.outlook.as_ref().map(|outlook| outlook.ready.assume_arrived().time);
        self.early = self.early.max(early.unwrap_or(0));
    }

    fn by_cuts(&self, cx: &Context) -> Time {
        cx.cuts.known.time.max(self.early).saturating_add(BEYOND_CUT)
    }

    pub fn height(&self, cx: &Context) -> Time {
        self.clock(cx).saturating_add(BEYOND_CLOCK).max(self.by_cuts(cx))
    }

    pub fn has_outgrown(&self, cx: &Context, allowed: Time) -> bool {
        self.clock(cx).saturating_add(BEYOND_CLOCK - RENEW_AFTER).max(self.by_cuts(cx)) > allowed
    }
}
