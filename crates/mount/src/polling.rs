//! While a program makes one call to the site after another, the worker thread polls instead of sleeping.
//!
//! Such a call wakes it about four times, and on an idle processor each wake-up takes longer than the work.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// How long it polls after a call has begun or ended. It starts once two of those come this close.
const WINDOW: Duration = Duration::from_millis(2);
/// A thread that loses its processor shows that none is free. It does not poll for this long then.
const WHEN_BUSY: Duration = Duration::from_millis(50);

#[derive(Default)]
struct State {
    until: Option<Instant>,
    off_until: Option<Instant>,
    is_polling: bool,
}

#[derive(Clone, Default)]
pub struct Polling(Arc<Mutex<State>>);

fn preemptions() -> libc::c_long {
    // SAFETY: zeros are a valid `rusage`, which the call only fills in.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage.ru_nivcsw
    }
}

impl Polling {
    pub fn note_call(&self) {
        let (now, mut state) = (Instant::now(), self.0.lock());
        let is_close = state.until.replace(now + WINDOW) > Some(now);
        if is_close && state.off_until < Some(now) && !std::mem::replace(&mut state.is_polling, true) {
            tokio::spawn(self.clone().poll());
        }
    }

    /// A runtime with a task that yields polls its sockets without sleeping.
    async fn poll(self) {
        let before = preemptions();
        loop {
            tokio::task::yield_now().await;
            let (now, is_busy, mut state) = (Instant::now(), preemptions() != before, self.0.lock());
            if is_busy || state.until < Some(now) {
                (state.is_polling, state.off_until) = (false, is_busy.then(|| now + WHEN_BUSY));
                return;
            }
        }
    }
}
