//! All of a node's lanes close their batches at the same moments, so that one wake-up serves them.

use std::time::Duration;

use plait_protocol::Now;

/// When the next batch may close. Only whole milliseconds of `gap` count, so the beat is steady while it drifts.
pub fn next_batch(now: Now, gap: Duration) -> Now {
    let (beats, gap) = (now.as_millis().checked_div(gap.as_millis()), gap.as_millis());
    beats.map_or(now, |beats| Duration::from_millis(((beats + 1) * gap) as u64))
}
