//! Leases for the views and large files that a forked worker has inherited, until it first reads them.
//!
//! The worker has not asked for a connection, and may close every descriptor and reuse the numbers. So the leases are
//! held by a thread with a table of descriptors of its own. No other thread may wake it or use what it has opened.

use std::fs::File;
use std::mem::MaybeUninit;
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, ptr, thread};

use futures::future::join_all;
use plait_client::{ClientConfig, Options, Result, Session};
use pyo3::prelude::*;

use crate::blocking::duration;
use crate::connection::Config;
use crate::version::{Heir, Version};

/// How often the thread looks whether a [`Hold`] is still there.
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Its lease ends when it is dropped.
#[pyclass(frozen, module = "plait._native")]
pub struct Hold {
    cut: String,
    file: Option<Heir>,
    life: Arc<()>,
}

#[pymethods]
impl Hold {
    #[new]
    fn new(cut: String, version: Option<&Version>) -> Self {
        Self { cut, file: version.and_then(Version::heir), life: Arc::default() }
    }
}

struct Wanted {
    cut: String,
    file: Option<Heir>,
    life: Weak<()>,
}

impl Wanted {
    async fn hold(self, session: &Session, timeout: Duration) -> Result<()> {
        let view = session.view_at(self.cut.parse()?, timeout).await?;
        let dropped = async {
            while self.life.strong_count() > 0 {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        };
        match self.file {
            Some(file) => tokio::select! {
                () = file.tend(view) => {}
                () = dropped => {}
            },
            None => dropped.await,
        }
        Ok(())
    }
}

/// Gives the calling thread, and those that it starts, a table in which only the standard streams are taken.
fn leave_descriptors() -> io::Result<[File; 3]> {
    // SAFETY: it closes nothing that another thread has, and this thread owns no descriptor yet.
    if unsafe { libc::syscall(libc::SYS_close_range, 0, u32::MAX, libc::CLOSE_RANGE_UNSHARE) } != 0 {
        return Err(io::Error::last_os_error());
    }
    let null = || File::options().read(true).write(true).open("/dev/null");
    Ok([null()?, null()?, null()?])
}

/// A new thread inherits the mask. Python's handlers write to a descriptor by its number.
fn without_signals<T>(spawn: impl FnOnce() -> T) -> T {
    let (mut all, mut before) = (MaybeUninit::uninit(), MaybeUninit::uninit());
    // SAFETY: each set is filled before it is read.
    unsafe {
        libc::sigfillset(all.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, all.as_ptr(), before.as_mut_ptr());
        let spawned = spawn();
        libc::pthread_sigmask(libc::SIG_SETMASK, before.as_ptr(), ptr::null_mut());
        spawned
    }
}

async fn hold_all(config: ClientConfig, container: String, timeout: Duration, wanted: Vec<Wanted>) {
    let options = Options { timeout, ..Options::default() };
    if let Ok(session) = Session::connect_with(&config, &container, options).await {
        join_all(wanted.into_iter().map(|it| it.hold(&session, timeout))).await;
        _ = session.close().await;
    }
}

/// Returns at once. If anything fails, the first read takes a lease, and has somebody to raise to.
#[pyfunction]
pub fn hold(config: &Config, container: String, timeout: f64, holds: Vec<PyRef<'_, Hold>>) {
    let want = |it: &PyRef<'_, Hold>| Wanted {
        cut: it.cut.clone(),
        file: it.file.clone(),
        life: Arc::downgrade(&it.life),
    };
    let work = hold_all(config.0.clone(), container, duration(timeout), holds.iter().map(want).collect());
    let run = move || -> io::Result<()> {
        let _streams = leave_descriptors()?;
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work);
        Ok(())
    };
    _ = without_signals(|| thread::Builder::new().name("plait-hold".into()).spawn(run));
}
