//! Tells a replica that is stuck from one that only has much to catch up on.

use std::time::Duration;

use plait_protocol::Now;

#[derive(Default)]
pub struct Lag {
    /// The least that it has lacked since it was last ready.
    least: Option<u64>,
    /// When it last gained ground, or began or ceased to be ready.
    since: Now,
    /// Its shard needs a stand-in.
    pub stuck: bool,
}

impl Lag {
    /// `lacking` is how many bytes of the site's cut it has yet to apply, unless it is ready.
    ///
    /// It is stuck after `patience` without gaining ground, and until it has been ready for as long: a slow
    /// replica is ready in every lull, and its stand-in would be built anew each time.
    pub fn observe(&mut self, now: Now, lacking: Option<u64>, patience: Duration) {
        match (self.least, lacking) {
            (None, None) => self.stuck &= now < self.since + patience,
            (Some(least), Some(lacking)) if lacking >= least => self.stuck |= now > self.since + patience,
            _ => (self.least, self.since) = (lacking, now),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it is stuck after each of these seconds.
    fn stuck<const N: usize>(lacking: [Option<u64>; N]) -> [bool; N] {
        let (mut lag, mut now) = (Lag::default(), Now::ZERO);
        lacking.map(|lacking| {
            now += Duration::from_secs(1);
            lag.observe(now, lacking, Duration::from_millis(1500));
            lag.stuck
        })
    }

    #[test]
    fn a_long_rebuild_that_gains_ground_is_not_stuck() {
        assert_eq!(stuck([90, 70, 75, 50, 55, 10].map(Some)), [false; 6]);
    }

    #[test]
    fn a_replica_stays_stuck_through_a_lull() {
        let lacking = [Some(5), Some(9), Some(7), None, Some(1), None, None, None];
        assert_eq!(stuck(lacking), [false, false, true, true, true, true, true, false]);
    }
}
