//! Runs the kernel's requests, so that none blocks a thread and none blocks a program for good.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::time::{Duration, Instant};

use fuser::{Errno, Request};
use futures::FutureExt;
use plait_client::Session;
use tokio::runtime::Handle;

use crate::caller;
use crate::errors::{Result, warn};

/// How often a waiting call asks whether its caller is dying. No other signal ends it: the call may yet take
/// effect, and a program repeats one that fails with `EINTR`.
const STUCK_AFTER: Duration = Duration::from_secs(1);

thread_local! {
    /// The call that was just polled is in [`untimed`].
    static IS_UNTIMED: Cell<bool> = const { Cell::new(false) };
}

/// For a wait with limits of its own. The call's time-out starts again after it.
pub async fn untimed<F: Future>(wait: F) -> F::Output {
    let mut wait = pin!(wait);
    poll_fn(|context| {
        let polled = wait.as_mut().poll(context);
        IS_UNTIMED.set(IS_UNTIMED.get() || polled.is_pending());
        polled
    })
    .await
}

pub struct Calls {
    pub runtime: Handle,
    pub timeout: Duration,
    session: Session,
}

/// Comes while the call that has run out of time is still with the session.
pub fn warn_of_silence(session: &Session, timeout: Duration) {
    let excuse = session.excuse().map_or(String::new(), |excuse| format!(" ({excuse})"));
    warn(format!("the site did not answer within {timeout:?}; queued writes are kept{excuse}"));
}

impl Calls {
    pub fn new(session: Session, timeout: Duration) -> Self {
        Self { runtime: Handle::current(), timeout, session }
    }

    /// Answers at once if `work` need not wait. If it is given up, it is dropped where it waits.
    pub fn run<T: Send + 'static>(
        &self,
        request: &Request,
        work: impl Future<Output = Result<T>> + Send + 'static,
        answer: impl FnOnce(Result<T>) + Send + 'static,
    ) {
        let _runtime = self.runtime.enter();
        let mut work = Box::pin(work);
        if let Some(result) = work.as_mut().now_or_never() {
            return answer(result);
        }
        let (thread, timeout, session) = (request.pid(), self.timeout, self.session.clone());
        self.runtime.spawn(async move {
            let mut began = Instant::now();
            let result = loop {
                let step = poll_fn(|context| {
                    IS_UNTIMED.set(false);
                    let polled = work.as_mut().poll(context);
                    began = if IS_UNTIMED.get() { Instant::now() } else { began };
                    polled
                });
                if let Ok(result) = tokio::time::timeout(STUCK_AFTER, step).await {
                    break result;
                } else if caller::is_dying(thread).await {
                    break Err(Errno::EINTR);
                } else if began.elapsed() >= timeout {
                    warn_of_silence(&session, timeout);
                    break Err(Errno::EIO);
                }
            };
            answer(result);
        });
    }
}
