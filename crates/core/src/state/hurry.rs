//! When a writer waits for each acknowledgement, every wake-up on its path is lost time. Its home node
//! and that node's partner then expect their next input so soon that they had better not sleep.

use std::collections::BTreeSet;
use std::time::Duration;

use plait_model::{LaneId, Offset};
use plait_protocol::{Now, ms};

use super::context::Context;
use super::pace::Pace;

/// Covers a sync on a fast disk, or the writer's next operation. On a slow disk wake-ups do not matter.
const SOON: Duration = Duration::from_micros(800);
/// The least gap between feeds, and between shipments, beside such a writer.
const BACKGROUND: Duration = ms(20);

#[derive(Default)]
pub struct Hurry {
    own_until: Now,
    until: Now,
    /// What calls have waited for since `forgotten`, and the part of which the primaries have yet to be told.
    awaited: BTreeSet<(LaneId, Offset)>,
    forgotten: Now,
    untold: Vec<(LaneId, Offset)>,
}

impl Context {
    /// A call waits for a cut that takes the lane this far. It may say so each time that it looks.
    pub fn hasten(&mut self, lane: LaneId, end: Offset) {
        let is_wanted = self.pace().hastened.is_some() && self.cuts.known.upto(lane) < end;
        if is_wanted && self.load.hurry.awaited.insert((lane, end)) {
            self.load.hurry.untold.push((lane, end));
            self.wake_now();
        }
    }

    pub fn take_hastened(&mut self) -> Vec<(LaneId, Offset)> {
        let hurry = &mut self.load.hurry;
        if self.io.now > hurry.forgotten + self.load.pace.suspicion {
            (hurry.awaited, hurry.forgotten) = (BTreeSet::new(), self.io.now);
        }
        std::mem::take(&mut hurry.untold)
    }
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
