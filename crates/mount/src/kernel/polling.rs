//! While requests follow each other closely, one thread polls for the next, and the others keep away from the device.
//!
//! Waking a thread costs more than an answer from memory. The kernel wakes one for each request if any waits there.

use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags, Timespec};

/// The longest gap between requests that is polled through.
static LONGEST: std::sync::LazyLock<Duration> = std::sync::LazyLock::new(|| {
    Duration::from_micros(std::env::var("SPIN").map_or(200, |it| it.parse().unwrap()))
});
/// The others return once no request has been taken for this long.
const STUCK_AFTER: Duration = Duration::from_millis(2);
/// A thread that loses its processor while it polls shows that none is free. Nobody polls for this long then.
const WHEN_BUSY: Duration = Duration::from_millis(100);

#[derive(Default)]
struct State {
    requests: u64,
    last: Option<Instant>,
    away: usize,
    /// How many requests in a row were there before anyone looked.
    backlog: u32,
    /// How many of the recent polls were preempted, in thousandths.
    preempted: u32,
    off_until: Option<Instant>,
}

#[derive(Default)]
pub struct Polling {
    state: Mutex<State>,
    is_needed: Condvar,
}

fn has_request(device: &OwnedFd) -> bool {
    rustix::event::poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&Timespec::default())) != Ok(0)
}

fn preemptions() -> libc::c_long {
    // SAFETY: zeros are a valid `rusage`, which the call only fills in.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage.ru_nivcsw
    }
}

impl Polling {
    /// Comes last in a request, before its thread reads the next.
    pub fn await_request(&self, device: &OwnedFd) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        state.requests += 1;
        let is_close = state.last.replace(now).is_some_and(|last| now < last + *LONGEST);
        if Some(now) < state.off_until || !(is_close || state.away > 0) {
            return;
        }
        drop(state);
        let (has_next, mut state) = (has_request(device), self.state.lock());
        state.backlog = if has_next { state.backlog + 1 } else { 0 };
        if state.backlog > 2 {
            self.is_needed.notify_one();
        } else if !has_next && state.away + 1 < crate::KERNEL_THREADS {
            state.away += 1;
            let mut seen = None;
            while seen.replace(state.requests) != Some(state.requests)
                && self.is_needed.wait_for(&mut state, STUCK_AFTER).timed_out()
            {}
            state.away -= 1;
        } else if !has_next && is_close {
            drop(state);
            self.poll(device, now + *LONGEST);
        }
    }

    fn poll(&self, device: &OwnedFd, end: Instant) {
        let before = preemptions();
        while !has_request(device) && Instant::now() < end {}
        let (was_preempted, state) = (preemptions() != before, &mut *self.state.lock());
        state.preempted = (state.preempted * 63 + 1000 * u32::from(was_preempted)) / 64;
        if state.preempted > 25 {
            (state.preempted, state.off_until) = (0, Some(end + WHEN_BUSY));
            self.is_needed.notify_all();
        }
    }
}
