//! Times a lane's runs on their way to the disks, so that background work can follow the queues that it causes.

use std::collections::VecDeque;
use std::time::Duration;

use plait_model::Offset;
use plait_protocol::{Now, ms};

/// The quickest run is forgotten over this time, in case the disks have become slower.
const QUICKEST_LASTS: Duration = ms(30_000);

/// What to multiply a flow by: three at no wait, one at the limit, and nothing at half as much again.
pub fn gain(wait: Duration, limit: Duration) -> f64 {
    (3.0 - 2.0 * wait.div_duration_f64(limit)).max(0.0)
}

#[derive(Default)]
pub struct Transit {
    /// Where each run ends, and when it began.
    runs: VecDeque<(Offset, Now)>,
    /// How long the last one took, and when it ended.
    last: (Duration, Now),
    quickest: Option<Duration>,
}

impl Transit {
    pub fn began(&mut self, now: Now, end: Offset) {
        self.runs.push_back((end, now));
    }

    pub fn ended(&mut self, now: Now, upto: Offset) {
        while let Some((_, began)) = self.runs.pop_front_if(|(end, _)| *end <= upto) {
            let (took, forgotten) =
                (now - began, (now - began.max(self.last.1)).div_duration_f64(QUICKEST_LASTS));
            let quickest = self.quickest.unwrap_or(took).min(took);
            self.quickest = Some(quickest + (took - quickest).mul_f64(forgotten.min(1.0)));
            self.last = (took, now);
        }
    }

    pub fn quickest(&self) -> Duration {
        self.quickest.unwrap_or_default()
    }

    /// The part of a run's time that is spent in queues. The last one's counts for as long again as it took.
    pub fn wait(&self, now: Now) -> Duration {
        let oldest = self.runs.front().map_or(Duration::ZERO, |&(_, began)| now - began);
        let last = self.last.0.saturating_sub(now - self.last.1);
        oldest.max(last).saturating_sub(self.quickest())
    }
}
