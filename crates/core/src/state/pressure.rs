//! Holds back new records while a site's index cannot keep up, so that its backlog stays near a second.
//!
//! The cutter tells all nodes how long entries wait at the median node, so a minority of slow replicas
//! slows nobody. Bulk lanes stop first. Primaries slow other sites' lanes well before these limits.

use std::time::Duration;

use plait_model::LaneId;
use plait_protocol::{Now, ms};

const BULK: Duration = ms(300);
const SHARED: Duration = ms(900);
/// A replica that takes this much longer than expected is stuck, and fewer records would not help it.
const STUCK: Duration = ms(3000);
/// Acknowledgements need no cutter, so its word lapses.
const LAPSE: Duration = ms(1000);

/// Smaller jobs mostly show the cost of a hand-over.
const TELLING: usize = 64 << 10;

/// A replica's job under way, and how fast such jobs have been.
pub struct Applying {
    job: Option<(Now, usize)>,
    seconds_per_byte: f64,
}

impl Default for Applying {
    fn default() -> Self {
        Self { job: None, seconds_per_byte: 20e-9 }
    }
}

impl Applying {
    pub fn is_idle(&self) -> bool {
        self.job.is_none()
    }

    pub fn begin(&mut self, now: Now, bytes: usize) {
        self.job = Some((now, bytes));
    }

    pub fn end(&mut self, now: Now) {
        if let Some((began, bytes @ TELLING..)) = self.job.take() {
            let weight = bytes as f64 / (bytes + 16 * TELLING) as f64;
            self.seconds_per_byte +=
                weight * ((now - began).as_secs_f64() / bytes as f64 - self.seconds_per_byte);
        }
    }

    /// The time to finish the job and then `queued` bytes. A job that is late will take as long again.
    pub fn wait(&self, now: Now, queued: usize) -> Option<Duration> {
        let time = |bytes| Duration::from_secs_f64(self.seconds_per_byte * bytes as f64);
        let (began, bytes) = self.job.unwrap_or((now, 0));
        let due = began + time(bytes);
        (now < due + STUCK).then(|| due.abs_diff(now) + time(queued))
    }
}

#[derive(Default)]
pub struct Pressure {
    /// The longest that a new entry would wait at this node's ready replicas, if it has any.
    pub own: Option<Duration>,
    site: Duration,
    heard: Now,
}

impl Pressure {
    /// The site's wait, from those of its nodes. Of two it is the shorter.
    pub fn of_site(waits: impl Iterator<Item = Duration>) -> Duration {
        let mut waits: Vec<_> = waits.collect();
        waits.sort_unstable();
        waits.get(waits.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    pub fn hear(&mut self, now: Now, site: Duration) {
        (self.heard, self.site) = (now, site);
    }

    pub fn site(&self, now: Now) -> Duration {
        if now < self.heard + LAPSE { self.site } else { Duration::ZERO }
    }

    /// Whether the writers of one of this node's own lanes must wait.
    pub fn holds_back(&self, now: Now, lane: LaneId) -> bool {
        self.site(now) > if lane.is_bulk() { BULK } else { SHARED }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a bulk and a shared lane are held back, this long after nodes reported these waits.
    fn held(waits: &[u64], after: u64) -> [bool; 2] {
        let mut pressure = Pressure::default();
        pressure.hear(Now::ZERO, Pressure::of_site(waits.iter().map(|&wait| ms(wait))));
        [true, false].map(|bulk| pressure.holds_back(ms(after), LaneId(1).with_bulk(bulk)))
    }

    #[test]
    fn the_wait_follows_the_replicas_speed_until_it_is_stuck() {
        let mut applying = Applying::default();
        applying.begin(ms(0), 100 << 20);
        applying.end(ms(100_000));
        applying.begin(ms(100_000), 1 << 20);
        let wait = |at| applying.wait(ms(at), 2 << 20).map(|wait| wait.as_secs_f64().round());
        assert_eq!([100_000, 101_000, 103_000, 105_000].map(wait), [Some(3.0), Some(2.0), Some(4.0), None]);
    }

    #[test]
    fn a_busy_majority_holds_back_bulk_lanes_first() {
        assert_eq!(held(&[0, 400, 500], 0), [true, false]);
        assert_eq!(held(&[0, 1000, 2000], 0), [true, true]);
    }

    #[test]
    fn slow_minorities_and_silent_cutters_hold_back_nothing() {
        for (waits, after) in [(&[][..], 0), (&[0, 2000], 0), (&[0, 10, 2000], 0), (&[2000; 3], 1000)] {
            assert_eq!(held(waits, after), [false; 2], "{waits:?}");
        }
    }
}
