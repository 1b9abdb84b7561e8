//! Keeps rounds short while very many logs are held back.
//!
//! In a *brief* round, primaries leave out the logs that have long waited for the same thing, and the cut keeps those
//! where they are. A primary offers one again when the cut has what it waits for. Logs that wait for one another
//! move together in a *thorough* round, and those come less often the more they cost.

use std::time::Duration;

use plait_model::Cut;
use plait_protocol::Now;

/// Every round is thorough while the cut holds back no more logs than this.
const FEW: usize = 1024;
/// For each that it holds back: the time between thorough rounds, and how much longer one waits for its reports.
const GAP: Duration = Duration::from_micros(100);
const PATIENCE: Duration = Duration::from_micros(10);

pub struct RoundLimiter {
    /// Of the round under way.
    pub is_brief: bool,
    pub patience: Duration,
    last_thorough: Now,
}

impl RoundLimiter {
    pub fn new(now: Now) -> Self {
        Self { is_brief: false, patience: Duration::ZERO, last_thorough: now }
    }

    /// Begins a round from `cut`. A status says what every log waits for.
    pub fn begin(&mut self, now: Now, cut: &Cut, is_for_status: bool) {
        let held: usize = cut.lanes.values().map(|lane| lane.held.len()).sum();
        let many = if held > FEW { u32::try_from(held).unwrap_or(u32::MAX) } else { 0 };
        self.is_brief = !is_for_status && now < self.last_thorough + GAP * many;
        (self.patience, self.last_thorough) =
            if self.is_brief { (Duration::ZERO, self.last_thorough) } else { (PATIENCE * many, now) };
    }
}
