//! How often things happen. Intervals grow with the site and the load, which bounds messages and syncs.

use std::ops::Range;
use std::time::Duration;

use plait_protocol::{Now, ms};

use super::beat;
use super::io::Cpu;

/// Timeouts are checked this often.
pub const TICK: Duration = ms(20);

/// Below this many bytes a second to its disk a node is at ease.
const EASE: f64 = 10e6;
/// At this multiple of that it batches the most. Beyond, shorter gaps gather as much, down to those of the second.
const EFFORT: (f64, f64) = (5.0, 2.0);
/// Between these shares of its machine's processors, a node goes over to the longest gaps that leave
/// acknowledgements within 25 ms, and other sites within a second.
const CRAMPED: Range<f64> = 0.05..0.08;
const CRAMPED_ROUND: Duration = ms(120);
/// Many bytes space batches this far whatever processors are idle, since syncs queue at the disk too.
const SPARES_THE_DISK: Duration = ms(4);

/// What a hastened round sets aside for each node at ease. That grows with the square of the load.
const HASTENED_EACH: Duration = Duration::from_micros(100);

#[derive(Clone, Copy)]
pub struct Pace {
    /// Between a lane's batches, unless a writer is waiting for each acknowledgement.
    pub batch: Duration,
    /// Between rounds, and between a primary's feeds, under steady load.
    pub round: Duration,
    /// Between those that a call waits for. `None` where the site is too busy or too large for that to pay.
    pub hastened: Option<Duration>,
    /// Between the messages of a stream of batches.
    pub ship: Duration,
    /// Between polls at a quiet site.
    pub heartbeat: Duration,
    /// The silence after which a node or a cutter counts as down.
    pub suspicion: Duration,
}

impl Pace {
    /// A sync or a message costs as much CPU as tens of kilobytes, so a busy node sends fewer and larger.
    pub fn new(nodes: usize, bytes_per_s: f64, cpu: Cpu) -> Self {
        let effort = (bytes_per_s / EASE).max(1.0);
        let effort = effort.min((EFFORT.0 * EFFORT.0 / effort).max(EFFORT.1));
        let cramp = ((cpu.node - CRAMPED.start) / (CRAMPED.end - CRAMPED.start)).clamp(0.0, 1.0);
        let longest = beat::longest_gap(cpu);
        let by_size = Duration::from_micros(750) * nodes as u32;
        let hastened = HASTENED_EACH.mul_f64(nodes as f64 * (bytes_per_s / EASE).clamp(1.0, 8.0).powi(2));
        let heartbeat = by_size.max(ms(80));
        Self {
            batch: ms(2).mul_f64(effort - 1.0).min(longest.max(SPARES_THE_DISK)).max(longest.mul_f64(cramp)),
            round: by_size
                .max(ms(8).mul_f64(effort.powf(1.4)))
                .clamp(CRAMPED_ROUND.mul_f64(cramp), CRAMPED_ROUND),
            ship: (by_size / 4).min(ms(40)).max(ms(5).mul_f64(effort.powf(1.4))).max(ms(100).mul_f64(cramp)),
            hastened: (hastened <= CRAMPED_ROUND / 3).then_some(hastened),
            heartbeat,
            suspicion: heartbeat * 5,
        }
    }

    /// How long a feed may take before it counts as lost. Its primary may have the slowest pace.
    pub fn feed_patience(&self) -> Duration {
        (self.round * 4).max(CRAMPED_ROUND * 2)
    }
}

/// A rate, averaged over about the last half second.
#[derive(Default)]
pub struct Meter {
    counted: u64,
    since: Now,
    rate: f64,
}

impl Meter {
    pub fn starting_at(rate: f64, now: Now) -> Self {
        Self { counted: 0, since: now, rate }
    }

    pub fn count(&mut self, amount: u64) {
        self.counted += amount;
    }

    pub fn per_second(&mut self, now: Now) -> f64 {
        const WINDOW: f64 = 0.5;
        let elapsed = (now - std::mem::replace(&mut self.since, now)).as_secs_f64();
        self.rate = (self.rate * WINDOW + std::mem::take(&mut self.counted) as f64) / (WINDOW + elapsed);
        self.rate
    }
}

/// Spaces events by a gap, but lets a few through at once after a quiet time, so that batching costs
/// a lone request nothing.
#[derive(Default)]
pub struct Pacer {
    /// When the events so far would have ended at the steady rate.
    booked: Now,
}

impl Pacer {
    const BURST: Duration = ms(24);

    pub fn next(&self) -> Now {
        self.booked.saturating_sub(Self::BURST)
    }

    pub fn book(&mut self, now: Now, gap: Duration) {
        self.booked = self.booked.max(now) + gap;
    }
}

/// Fires at most once in each period.
#[derive(Default)]
pub struct Every {
    next: Now,
}

impl Every {
    pub fn due(&mut self, now: Now, period: Duration) -> bool {
        let due = now >= self.next;
        if due {
            self.next = now + period;
        }
        due
    }
}

/// `base`, doubled for each of the first few attempts.
pub fn backoff(base: Duration, attempt: u32) -> Duration {
    base * (1 << attempt.min(5))
}
