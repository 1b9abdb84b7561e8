//! Blocking on the client from Python threads: without the GIL, open to signals, and aware of forks.

use std::mem::ManuallyDrop;
use std::pin::pin;
use std::sync::Mutex;
use std::time::Duration;
use std::{process, thread};

use plait_client::Error;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::errors::Raise;

/// How often a waiting call lets Python run its signal handlers.
const SIGNAL_CHECK: Duration = Duration::from_millis(50);

/// This process's runtime. A forked child has none of its parent's threads, so it makes its own.
pub fn runtime(py: Python<'_>) -> PyResult<&'static Runtime> {
    // Only a holder of the GIL takes this lock, so it is free whenever Python forks.
    static CURRENT: Mutex<Option<(u32, &'static Runtime)>> = Mutex::new(None);
    let current = || {
        let mut current = CURRENT.lock().expect("no holder panics");
        if let Some((_, runtime)) = current.filter(|&(pid, _)| pid == process::id()) {
            return Ok(runtime);
        }
        let runtime =
            Builder::new_multi_thread().worker_threads(1).thread_name("plait").enable_all().build()?;
        Ok(current.insert((process::id(), Box::leak(Box::new(runtime)))).1)
    };
    current().map_err(|error: std::io::Error| error.raise(py))
}

/// Waits for `work`. If a signal handler raises meanwhile, `work` is dropped and that is the error.
pub fn block<T: Send, E: Raise>(
    py: Python<'_>,
    work: impl Future<Output = Result<T, E>> + Send,
) -> PyResult<T> {
    let (runtime, mut work) = (runtime(py)?, pin!(work));
    let outcome = match py.detach(|| runtime.block_on(async { timeout(SIGNAL_CHECK, &mut work).await })) {
        Ok(outcome) => outcome,
        Err(_) => beside_handlers(py, runtime, work)?,
    };
    outcome.map_err(|error| error.raise(py))
}

/// Runs signal handlers on this thread while another finishes `work`. A handler may use the session, and
/// would wait for ever for a lock that `work` holds if that stood still meanwhile.
fn beside_handlers<T: Send>(
    py: Python<'_>,
    runtime: &Runtime,
    work: impl Future<Output = T> + Send,
) -> PyResult<T> {
    thread::scope(|scope| {
        let (mut sender, mut outcome) = oneshot::channel();
        let finish = async move {
            tokio::select! {
                value = work => drop(sender.send(value)),
                () = sender.closed() => {}
            }
        };
        thread::Builder::new().spawn_scoped(scope, || runtime.block_on(finish)).map_err(|it| it.raise(py))?;
        loop {
            py.check_signals()?;
            let wait = async { timeout(SIGNAL_CHECK, &mut outcome).await };
            if let Ok(value) = py.detach(|| runtime.block_on(wait)) {
                return Ok(value.expect("the thread answers unless it panics"));
            }
        }
    })
}

/// A value that only the process that made it may use or drop. In a forked child its locks may be held
/// by threads that are gone, and its sockets are still the parent's.
pub struct Owned<T> {
    pid: u32,
    value: ManuallyDrop<T>,
}

impl<T> Owned<T> {
    pub fn new(value: T) -> Self {
        Self { pid: process::id(), value: ManuallyDrop::new(value) }
    }

    pub fn is_ours(&self) -> bool {
        self.pid == process::id()
    }

    pub fn if_ours(&self) -> Option<&T> {
        self.is_ours().then_some(&self.value)
    }

    pub fn get(&self, py: Python<'_>) -> PyResult<&T> {
        let forked = || Error::Ended("an iterator or a writer cannot cross a fork; make it again".into());
        if self.is_ours() { Ok(&self.value) } else { Err(forked().raise(py)) }
    }
}

impl<T> Drop for Owned<T> {
    fn drop(&mut self) {
        if self.is_ours() {
            // SAFETY: the value is dropped only here, and nothing uses it afterwards.
            unsafe { ManuallyDrop::drop(&mut self.value) }
        }
    }
}

/// `seconds` is not negative; one too large to represent means for ever.
pub fn duration(seconds: f64) -> Duration {
    const FOR_EVER: Duration = Duration::from_secs(u32::MAX as u64);
    Duration::try_from_secs_f64(seconds).map_or(FOR_EVER, |duration| duration.min(FOR_EVER))
}
