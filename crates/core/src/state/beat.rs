//! All of a node's lanes close their batches at the same moments, so that one wake-up serves them.

use std::time::Duration;

use plait_protocol::{Now, ms};

use super::io::Cpu;

/// A longer gap between batches saves processor time, which is worth a writer's wait only where that is scarce.
pub fn longest_gap(cpu: Cpu) -> Duration {
    let idle_cores = cpu.cores as f64 * (1.0 - cpu.machine.unwrap_or(0.0));
    ms(1).mul_f64((9.5 / idle_cores.max(1.0).sqrt()).clamp(2.0, 8.0))
}

/// When the next batch may close. Only whole milliseconds of `gap` count, so the beat is steady while it drifts.
pub fn next_batch(now: Now, gap: Duration) -> Now {
    let (beats, gap) = (now.as_millis().checked_div(gap.as_millis()), gap.as_millis());
    beats.map_or(now, |beats| Duration::from_millis(((beats + 1) * gap) as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_gap_follows_the_idle_cores_and_not_the_nodes_share() {
        let gap = |cores, busy| longest_gap(Cpu { node: 0.15, machine: Some(busy), cores }).as_millis();
        assert_eq!([gap(2, 0.5), gap(4, 0.45), gap(32, 0.4), gap(32, 1.0)], [8, 6, 2, 8]);
    }
}
