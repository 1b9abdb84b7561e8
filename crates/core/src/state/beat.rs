//! All of a node's lanes close their batches at the same moments, so that one wake-up serves them.

use std::ops::Range;
use std::time::Duration;

use plait_protocol::{Now, ms};

/// The longest gap between batches on a machine with processors to spare, and on one without.
const LONGEST: (Duration, Duration) = (ms(4), ms(8));
/// Between these shares of the processors in use, the first becomes the second.
const CROWDED: Range<f64> = 0.7..0.9;

/// A longer gap saves processor time, which is worth a writer's wait only where that is scarce.
pub fn longest_gap(machine: Option<f64>) -> Duration {
    let crowding = ((machine.unwrap_or(0.0) - CROWDED.start) / (CROWDED.end - CROWDED.start)).clamp(0.0, 1.0);
    LONGEST.0 + (LONGEST.1 - LONGEST.0).mul_f64(crowding)
}

/// When the next batch may close. Only whole milliseconds of `gap` count, so the beat is steady while it drifts.
pub fn next_batch(now: Now, gap: Duration) -> Now {
    let (beats, gap) = (now.as_millis().checked_div(gap.as_millis()), gap.as_millis());
    beats.map_or(now, |beats| Duration::from_millis(((beats + 1) * gap) as u64))
}
