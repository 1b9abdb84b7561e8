//! A thread that small reads keep waking polls for the next one instead of sleeping.
//!
//! A wake-up costs it and the sender more than a read's whole work. So at such a rate, polling takes little more
//! of its core than sleeping would, and spares the sender's.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// How much polling a read pays for. Reads come in bursts, so a thread saves up for the gaps between them.
const WATCH: Duration = Duration::from_micros(150);
/// It starts once it has had more reads than one in each [`WATCH`] by this many, and saves at most twice that.
const SURPLUS: u32 = 32;
/// Nobody polls on a machine that is busier.
const FULL: f64 = 0.92;

/// One thread's reads.
#[derive(Clone, Copy)]
struct Reads {
    last: Instant,
    /// Each moves this on by [`WATCH`], so it runs ahead of the clock while they come faster.
    booked: Instant,
    is_polling: bool,
}

impl Reads {
    /// Whether they are worth polling for.
    fn note(&mut self, now: Instant) -> bool {
        (self.last, self.booked) = (now, (now.max(self.booked) + WATCH).min(now + 2 * SURPLUS * WATCH));
        self.booked > now + SURPLUS * WATCH
    }
}

thread_local! {
    static READS: Cell<Reads> = Cell::new(Reads { last: Instant::now(), booked: Instant::now(), is_polling: false });
}

pub struct BusyPoll {
    /// The bits of the share of the machine's processors that is not idle.
    machine: AtomicU64,
    polled_ns: AtomicU64,
}

impl Default for BusyPoll {
    /// The machine counts as full until it has been measured.
    fn default() -> Self {
        Self { machine: 1f64.to_bits().into(), polled_ns: 0.into() }
    }
}

impl BusyPoll {
    pub fn note_machine(&self, busy: f64) {
        self.machine.store(busy.to_bits(), Relaxed);
    }

    pub fn machine(&self) -> f64 {
        f64::from_bits(self.machine.load(Relaxed))
    }

    /// For a thread that has just done a step of a small read.
    pub fn note_read(self: &Arc<Self>) {
        let mut reads = READS.get();
        if reads.note(Instant::now()) && !reads.is_polling && self.machine() < FULL {
            reads.is_polling = true;
            tokio::spawn(self.clone().poll());
        }
        READS.set(reads);
    }

    /// A runtime with a task that yields polls its sockets without sleeping.
    async fn poll(self: Arc<Self>) {
        let mut began = Instant::now();
        while began < READS.get().booked && self.machine() < FULL {
            tokio::task::yield_now().await;
            let now = Instant::now();
            if READS.get().last < began {
                self.polled_ns.fetch_add((now - began).as_nanos() as u64, Relaxed);
            }
            began = now;
        }
        READS.set(Reads { is_polling: false, ..READS.get() });
    }

    /// How long all threads have polled in vain.
    pub fn total(&self) -> Duration {
        Duration::from_nanos(self.polled_ns.load(Relaxed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sustained_rate_of_reads_is_polled_for() {
        let mut now = Instant::now();
        let mut reads = Reads { last: now, booked: now, is_polling: false };
        let mut worthwhile = |count, gap_us| {
            let mut note = || {
                now += Duration::from_micros(gap_us);
                reads.note(now)
            };
            (0..count).filter(|_| note()).count()
        };
        assert_eq!(worthwhile(1000, 200), 0);
        assert_eq!(worthwhile(10, 1), 0);
        assert!(worthwhile(1000, 100) > 900);
        assert!(worthwhile(1000, 300) < 40);
    }

    #[test]
    fn reads_pay_for_the_gaps_between_their_bursts_and_for_little_more() {
        let start = Instant::now();
        let mut reads = Reads { last: start, booked: start, is_polling: false };
        for burst in 0..100 {
            let now = start + Duration::from_millis(2) * burst;
            assert!(now <= reads.booked);
            (0..20).for_each(|_| _ = reads.note(now));
        }
        assert!(reads.booked < reads.last + Duration::from_millis(10));
    }
}
