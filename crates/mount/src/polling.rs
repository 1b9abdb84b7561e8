//! Keeps two threads awake while a program makes call after call: one at the FUSE device, and the runtime's.
//!
//! Waking a thread on an idle processor takes longer than most of the work that it is woken for.

use std::os::fd::OwnedFd;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::sync::Notify;

/// A thread polls for this long, and only after a call that came within this time of the last.
const SOON: Duration = Duration::from_micros(1500);
const COUNT_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
struct State {
    last_call: Option<Instant>,
    /// Whether the machine has processors to spare, and when that was found.
    is_idle: Option<(bool, Instant)>,
    /// How long the runtime stays awake.
    until: Option<Instant>,
}

#[derive(Default)]
pub struct Polling {
    pub device: OnceLock<OwnedFd>,
    state: Mutex<State>,
    is_at_device: AtomicBool,
    awaits_site: Notify,
}

/// Whether at most half of the processors that the mount may use have work.
fn is_idle() -> Option<bool> {
    const LEAST_PROCESSORS: usize = 4;
    let load = std::fs::read_to_string("/proc/loadavg").ok()?;
    let running: usize = load.split([' ', '/']).nth(3)?.parse().ok()?;
    Some(2 * running.max(LEAST_PROCESSORS / 2) <= std::thread::available_parallelism().ok()?.get())
}

impl Polling {
    /// Comes when a thread has dealt with a request, and returns once there is another or none has come soon.
    pub fn after_call(&self, awaits_site: bool) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        if state.last_call.replace(now).is_none_or(|last| now > last + SOON) {
            return;
        }
        state.is_idle.take_if(|(_, at)| now > *at + COUNT_EVERY);
        if !state.is_idle.get_or_insert_with(|| (is_idle() == Some(true), now)).0 {
            return;
        } else if awaits_site {
            state.until = Some(now + SOON);
            self.awaits_site.notify_one();
        }
        drop(state);
        if let Some(device) = self.device.get().filter(|_| !self.is_at_device.swap(true, Relaxed)) {
            let is_empty =
                || poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&Timespec::default())) == Ok(0);
            while is_empty() && now.elapsed() < SOON {}
            self.is_at_device.store(false, Relaxed);
        }
    }

    /// A runtime with one thread looks at its sockets whenever this yields.
    pub async fn keep_awake(&self) {
        loop {
            self.awaits_site.notified().await;
            while self.state.lock().until > Some(Instant::now()) {
                tokio::task::yield_now().await;
            }
        }
    }
}
