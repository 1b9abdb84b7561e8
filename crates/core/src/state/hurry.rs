//! When a writer waits for each acknowledgement, every wake-up on its path is lost time. Its home node
//! and that node's partner then expect their next input so soon that they had better not sleep.

use std::time::Duration;

use plait_protocol::{Now, ms};

use super::pace::Pace;

/// Covers a sync on a fast disk, or the writer's next operation. On a slow disk wake-ups do not matter.
const SOON: Duration = Duration::from_micros(800);
/// The least gap between feeds, and between shipments, beside such a writer.
const BACKGROUND: Duration = ms(20);

#[derive(Default)]
pub struct Hurry {
    own_until: Now,
    until: Now,
}

impl Hurry {
    pub fn for_own_writer(&mut self, now: Now) {
        (self.own_until, self.until) = (now + SOON, now + SOON);
    }

    /// This is never passed on, or nodes could keep each other awake for ever.
    pub fn for_partner(&mut self, now: Now) {
        self.until = now + SOON;
    }

    pub fn is_own(&self, now: Now) -> bool {
        now < self.own_until
    }

    /// Each feed and shipment causes syncs, and the writer's own would queue behind them.
    pub fn make_way(&self, now: Now, pace: Pace) -> Pace {
        let least = if self.is_own(now.saturating_sub(BACKGROUND)) { BACKGROUND } else { Duration::ZERO };
        Pace { round: pace.round.max(least), ship: pace.ship.max(least), ..pace }
    }

    pub fn until(&self) -> Now {
        self.until
    }
}
