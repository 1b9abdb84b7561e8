//! Writes wait for the next batch anyway. So the connection of a steady writer does not wake the node: it is read
//! once for each batch, just before that closes.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use plait_net::tls::{Duplex, Reading};
use plait_protocol::wire::client::{Reply, Request, Seq};
use tokio::sync::watch;

/// Batches that follow each other more closely leave too little to gather.
pub const LEAST_GAP: Duration = Duration::from_millis(4);
/// A writer is steady once it has written this often, and once for every two batches.
const STEADY: u32 = 8;
/// One that waits for each acknowledgement for this long may be waiting for nothing else.
const OVERLAP_LASTS: Duration = Duration::from_millis(200);
/// More than this for one batch may be all that its socket holds.
const MOST_BYTES: usize = 256 << 10;
/// How long a connection is read at once after such a flood, or after a call or an awaited write, which wait for no batch.
const PROMPT_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Gathering {
    gap_us: AtomicU64,
    /// Each connection that is gathered from has a receiver.
    looks: watch::Sender<()>,
}

impl Gathering {
    pub fn set_gap(&self, gap: Duration) {
        self.gap_us.store(gap.as_micros() as u64, Relaxed);
    }

    /// The time between batches, if they are worth gathering for.
    pub fn gap(&self) -> Option<Duration> {
        Some(Duration::from_micros(self.gap_us.load(Relaxed))).filter(|&gap| gap >= LEAST_GAP)
    }

    /// Whether batches are far enough apart for a thread's [naps](crate::naps). An acknowledgement passes the main thread
    /// more often than another.
    pub fn allows_naps(&self, is_on_main: bool) -> bool {
        Duration::from_micros(self.gap_us.load(Relaxed)) >= if is_on_main { LEAST_GAP } else { LEAST_GAP / 2 }
    }

    pub fn has_writers(&self) -> bool {
        self.looks.receiver_count() > 0
    }

    /// Wakes their tasks, which read what has come.
    pub fn look(&self) {
        self.looks.send_replace(());
    }
}

/// What a connection has been sending.
struct TrafficPattern {
    /// Each write moves this on by two gaps, so it runs ahead of the clock while they come faster.
    booked: Instant,
    unacknowledged: Option<Seq>,
    overlaps_until: Instant,
    prompt_until: Instant,
    /// Since the last acknowledgement or look.
    bytes: usize,
}

impl TrafficPattern {
    fn new(now: Instant) -> Self {
        Self { booked: now, unacknowledged: None, overlaps_until: now, prompt_until: now, bytes: 0 }
    }

    fn wrote(&mut self, now: Instant, gap: Duration, seq: Seq, bytes: usize) {
        self.booked = (now.max(self.booked) + 2 * gap).min(now + 4 * STEADY * gap);
        if self.unacknowledged.replace(seq).is_some() {
            self.overlaps_until = now + OVERLAP_LASTS;
        }
        self.bytes += bytes;
        if self.bytes > MOST_BYTES {
            self.hurry(now);
        }
    }

    fn acknowledged(&mut self, seq: Seq) {
        self.unacknowledged.take_if(|last| *last <= seq);
        self.bytes = 0;
    }

    fn hurry(&mut self, now: Instant) {
        self.prompt_until = now + PROMPT_FOR;
    }

    fn is_steady(&self, now: Instant, gap: Duration) -> bool {
        self.booked > now + STEADY * gap && (self.prompt_until..self.overlaps_until).contains(&now)
    }
}

/// Decides when one client's connection is read.
pub struct Source<'a> {
    gathering: &'a Gathering,
    stream: Duplex,
    traffic_pattern: TrafficPattern,
    looks: Option<watch::Receiver<()>>,
}

impl<'a> Source<'a> {
    pub fn new(gathering: &'a Gathering, stream: Duplex) -> Self {
        Self { gathering, stream, traffic_pattern: TrafficPattern::new(Instant::now()), looks: None }
    }

    pub fn is_gathered(&self) -> bool {
        self.looks.is_some()
    }

    pub fn request(&mut self, now: Instant, request: &Request) {
        match (request, self.gathering.gap()) {
            (Request::Write(op), _) if op.is_awaited => self.traffic_pattern.hurry(now),
            (Request::Write(op), Some(gap)) => self.traffic_pattern.wrote(now, gap, op.seq, op.stored_len()),
            (Request::Call { .. }, _) => self.traffic_pattern.hurry(now),
            _ => {}
        }
    }

    pub fn reply(&mut self, reply: &Reply) {
        if let Reply::Acked { seq, .. } | Reply::Refused { seq, .. } = reply {
            self.traffic_pattern.acknowledged(*seq);
        }
    }

    /// A batch waits only for tasks on the thread that closes it, so others are not gathered from.
    pub fn review(&mut self, now: Instant, is_on_main: bool) {
        let gathers =
            is_on_main && self.gathering.gap().is_some_and(|gap| self.traffic_pattern.is_steady(now, gap));
        if gathers != self.is_gathered() {
            self.looks = gathers.then(|| self.gathering.looks.subscribe());
            self.stream.set_reading(if gathers { Reading::Once } else { Reading::OnArrival });
        }
    }

    /// Resolves when a batch is about to close, and lets the connection be read.
    pub async fn look(&mut self) {
        let Some(looks) = &mut self.looks else { return std::future::pending().await };
        looks.changed().await.expect("the node outlives its connections");
        self.traffic_pattern.bytes = 0;
        self.stream.set_reading(Reading::Once);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GAP: Duration = Duration::from_millis(8);

    /// Whether a connection is steady after `ms` milliseconds, in each of which `act` happens.
    fn is_steady_after(ms: u64, act: impl Fn(&mut TrafficPattern, u64, Instant)) -> bool {
        let start = Instant::now();
        let (mut traffic_pattern, at) = (TrafficPattern::new(start), |ms| start + Duration::from_millis(ms));
        (0..ms).for_each(|ms| act(&mut traffic_pattern, ms, at(ms)));
        traffic_pattern.is_steady(at(ms), GAP)
    }

    fn write(every: u64, bytes: usize) -> impl Fn(&mut TrafficPattern, u64, Instant) {
        move |traffic_pattern, ms, now| {
            if ms % every == 0 {
                traffic_pattern.wrote(now, GAP, ms, bytes);
            }
            if ms % 8 == 7 {
                traffic_pattern.acknowledged(ms);
            }
        }
    }

    #[test]
    fn only_frequent_small_writes_that_overlap_are_gathered() {
        assert!(is_steady_after(500, write(4, 4096)));
        assert!(!is_steady_after(500, write(40, 4096)));
        assert!(!is_steady_after(500, write(1, 64 << 10)));
        assert!(!is_steady_after(500, |traffic_pattern, ms, now| {
            traffic_pattern.wrote(now, GAP, ms, 4096);
            traffic_pattern.acknowledged(ms);
        }));
    }

    #[test]
    fn a_call_or_a_rest_ends_it() {
        let with_call = |traffic_pattern: &mut TrafficPattern, ms, now| match ms {
            400 => traffic_pattern.hurry(now),
            _ => write(4, 4096)(traffic_pattern, ms, now),
        };
        assert!(!is_steady_after(1300, with_call) && is_steady_after(1500, with_call));
        assert!(!is_steady_after(700, |traffic_pattern, ms, now| (ms..400).take(1).for_each(|ms| write(
            4, 1
        )(
            traffic_pattern,
            ms,
            now
        ))));
    }
}
