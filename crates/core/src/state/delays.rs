//! How promptly this node's machine serves it: how long writes wait for the disk, and timers for the processor.

use std::time::Duration;

use plait_protocol::ms;

use super::pace::TICK;

/// Waits are averaged over this many ticks. An idle disk shows nothing, so what it last showed fades slowly.
const TICKS: f64 = 75.0;
const IDLE_TICKS: f64 = 1000.0;
/// No wait counts for more, so that one stall is soon forgotten.
const LONGEST: Duration = ms(150);
/// A node is swamped once something has waited this long for half of about this time.
const SWAMPED: (Duration, Duration) = (ms(10), ms(750));
/// Seals are averaged over this time, if it has had so many. None counts for more than the last.
const SEALS: (Duration, f64, Duration) = (ms(500), 12.0, ms(50));
/// Or if they took this long together.
const SLOW_SEALS: Duration = ms(150);

/// Mean squares, in seconds, because the longer waits are the ones that set a site's percentiles.
#[derive(Default)]
pub struct Delays {
    disk: f64,
    processor: f64,
    /// The share of the time in which a wait was long.
    waiting: f64,
    /// The recent seals of the shared lane: their seconds, and their number.
    seals: (f64, f64),
    /// A write has begun since the last tick.
    pub wrote: bool,
}

fn average(mean: &mut f64, wait: Duration, ticks: f64) {
    *mean += (wait.min(LONGEST).as_secs_f64().powi(2) - *mean) / ticks;
}

impl Delays {
    /// Takes in how `late` a tick is, and how long the oldest write under way has waited.
    pub fn tick(&mut self, late: Duration, oldest: Option<Duration>) {
        let is_idle = !std::mem::take(&mut self.wrote) && oldest.is_none();
        average(&mut self.disk, oldest.unwrap_or_default(), if is_idle { IDLE_TICKS } else { TICKS });
        // A late tick stands for those that it displaced.
        average(&mut self.processor, late, TICKS / (1.0 + late.min(LONGEST).div_duration_f64(TICK)));
        let is_long = late.max(oldest.unwrap_or_default()) > SWAMPED.0;
        let weight = (TICK + late.min(LONGEST)).div_duration_f64(SWAMPED.1);
        self.waiting += (f64::from(is_long) - self.waiting) * weight;
        let kept = 1.0 - (TICK + late.min(LONGEST)).div_duration_f64(SEALS.0);
        self.seals = (self.seals.0 * kept, self.seals.1 * kept);
    }

    pub fn note_seal(&mut self, took: Duration) {
        self.seals = (self.seals.0 + took.min(SEALS.2).as_secs_f64(), self.seals.1 + 1.0);
    }

    /// The mean seal, while the node has steady writers. It shows a slow network too.
    pub fn seal(&self) -> Option<Duration> {
        (self.seals.1 >= SEALS.1 || self.seals.0 >= SLOW_SEALS.as_secs_f64())
            .then(|| Duration::from_secs_f64(self.seals.0 / self.seals.1))
    }

    /// Unlike [`Self::typical`], this tells lasting trouble from one long stall.
    pub fn is_swamped(&self) -> bool {
        self.waiting > 0.5
    }

    pub fn typical(&self) -> Duration {
        Duration::from_secs_f64(self.disk.max(self.processor).sqrt())
    }
}
