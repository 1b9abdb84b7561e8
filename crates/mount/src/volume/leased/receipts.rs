//! Evidence that the kernel has taken in an answer.
//!
//! The calling thread starts an answer's time-out when it next runs, which may be any time later. Its next request, or its
//! end, shows that it has.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::process::{Pid, test_kill_process};
use rustix::time::{ClockId, clock_getres, clock_gettime};

/// Who gets an answer.
#[derive(Clone, Copy)]
pub struct Asker {
    pub thread: u32,
    pub is_listing: bool,
}

impl From<u32> for Asker {
    fn from(thread: u32) -> Self {
        Self { thread, is_listing: false }
    }
}

pub struct Receipt {
    /// `None` unless this process knows the thread by that number too.
    thread: Option<Pid>,
    pub is_for_listing: bool,
    at: OnceLock<Instant>,
}

impl Receipt {
    /// A time by which the answer had been taken in.
    pub fn time(&self) -> Option<Instant> {
        self.at.get().copied()
    }

    pub fn check_thread(&self) {
        let has_ended = |thread| test_kill_process(thread) == Err(rustix::io::Errno::SRCH);
        if self.time().is_none() && self.thread.is_some_and(has_ended) {
            self.at.get_or_init(Instant::now);
        }
    }
}

/// For each thread's last answer.
#[derive(Default)]
pub struct Receipts(Mutex<FxHashMap<u32, Arc<Receipt>>>);

impl Receipts {
    /// `is_ours` if the number is from this process's PID namespace. Threads outside the mount's all have zero.
    pub fn expect(&self, Asker { thread, is_listing }: Asker, is_ours: bool) -> Arc<Receipt> {
        let pid = Pid::from_raw(thread as i32).filter(|_| is_ours);
        let new = || Arc::new(Receipt { thread: pid, is_for_listing: is_listing, at: OnceLock::new() });
        self.0.lock().entry(thread).or_insert_with(new).clone()
    }

    /// Not for a request that the kernel sends in the background, which may be older than the answer.
    pub fn note_request(&self, thread: u32) {
        if let Some(receipt) = (thread != 0).then(|| self.0.lock().remove(&thread)).flatten() {
            receipt.at.get_or_init(Instant::now);
        }
    }

    pub fn sweep(&self) {
        self.0.lock().retain(|_, receipt| {
            receipt.check_thread();
            receipt.time().is_none() && Arc::strong_count(receipt) > 1
        });
    }
}

/// The kernel counts all time-outs as over that have ended by this time. It goes by ticks, which can be late.
pub fn kernel_time() -> Instant {
    let now = Instant::now();
    let [coarse, fine] = [ClockId::MonotonicCoarse, ClockId::Monotonic].map(clock_gettime);
    let [lag, tick] = [fine - coarse, clock_getres(ClockId::MonotonicCoarse)]
        .map(|time| Duration::try_from(time).unwrap_or_default());
    // It rounds a time-out up, and keeps the answer through the last tick.
    now - lag - 2 * tick
}
