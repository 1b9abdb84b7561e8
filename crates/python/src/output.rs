//! A file that is open for writing. It ends in one of three ways: it is saved, it is discarded, or its bytes are
//! kept for `plait lost`. The last is what happens if nobody says otherwise. Threads that share one take turns.

pub mod deferred;

use std::collections::BTreeMap;
use std::io::Write;
use std::process;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Once, Weak};
use std::time::Duration;

use futures::FutureExt;
use plait_client::{Claim, Error, Session};
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use tokio::runtime::Runtime;
use tokio::sync::{Mutex, MutexGuard, Notify};

use self::deferred::Deferred;
use crate::blocking::{Owned, block, duration, runtime};
use crate::connection::Connection;
use crate::contents::Contents;
use crate::errors::Raise;
use crate::streams::{Occupant, Target, Upload};

/// How long a program waits for bytes to be kept. The work then goes on beside it, and its exit waits.
const PATIENCE: Duration = Duration::from_secs(2);

/// Each file's process, and the file. Only a holder of the GIL waits for this lock, so it is free at a fork.
static OPEN: std::sync::Mutex<BTreeMap<u64, (u32, Weak<File>)>> = std::sync::Mutex::new(BTreeMap::new());

pub struct File {
    target: Target,
    runtime: &'static Runtime,
    /// `None` once it has ended.
    contents: Arc<Mutex<Option<Contents>>>,
    /// The process can wait no longer for the site to keep the bytes.
    out_of_time: Notify,
}

impl File {
    /// Ends the file. The answer says whether there was anything to keep.
    fn keep(self: Arc<Self>, why: String) -> Receiver<Result<bool, Error>> {
        let (answer, answered) = mpsc::channel();
        self.runtime.spawn(async move {
            // Holding the lock makes a second caller wait for the first.
            let mut slot = self.contents.lock().await;
            let kept = self.keep_contents(slot.take(), &why).await;
            if let Err(mpsc::SendError(Err(error))) = answer.send(kept) {
                self.report(&error);
            }
        });
        answered
    }

    async fn keep_contents(&self, contents: Option<Contents>, why: &str) -> Result<bool, Error> {
        let Some(mut contents) = contents.filter(|it| it.is_changed && it.len > 0) else { return Ok(false) };
        let kept = tokio::select! {
            kept = self.keep_at_site(&mut contents, why) => kept.map_err(|error| error.to_string()),
            () = self.out_of_time.notified() => Err("the site did not answer in time".into()),
        };
        let Err(error) = kept else { return Ok(true) };
        let copy = self.runtime.spawn_blocking(move || contents.keep_locally()).await;
        Err(Error::Local(format!("{error}. {}", copy.unwrap_or_else(|error| error.to_string()))))
    }

    async fn keep_at_site(&self, contents: &mut Contents, why: &str) -> Result<(), Error> {
        let assembled = contents.assemble().await;
        let why = match assembled {
            Ok(()) => why,
            Err(_) => {
                &format!("only the bytes that reached the site are kept, in the order of sending: {why}")
            }
        };
        let upload = contents.upload.take().ok_or(Error::Ended("the site did not take them".into()))?;
        upload.keep(&self.target.path, why).await?.await?;
        // The bytes are safe by now. This only lets a `plait lost` that starts at once find them.
        _ = tokio::time::timeout(PATIENCE, self.target.session.publish()).await;
        assembled
    }

    fn report(&self, error: &Error) {
        let path = &self.target.path;
        let _ = writeln!(
            std::io::stderr(),
            "plait: not all unsaved bytes of {path:?} could be kept at the site: {error}"
        );
    }
}

fn open_files() -> Vec<Arc<File>> {
    let open = OPEN.lock().expect("no holder panics");
    open.values().filter(|(pid, _)| *pid == process::id()).filter_map(|(_, file)| file.upgrade()).collect()
}

/// Keeps the bytes of `files`, and gives the wait for that.
fn keep_each(files: Vec<Arc<File>>, why: &str) -> impl FnOnce(Duration) + Send + 'static {
    let work: Vec<_> = files.into_iter().map(|it| (it.clone().keep(why.into()), it)).collect();
    move |patience| {
        let began = std::time::Instant::now();
        for (answered, file) in work {
            if let Ok(Err(error)) = answered.recv_timeout(patience.saturating_sub(began.elapsed())) {
                file.report(&error);
            }
        }
    }
}

/// For a session that is about to end, and to take along what its files have sent.
pub fn keep_files_of(py: Python<'_>, session: &Session, may_wait: bool) {
    let mut files = open_files();
    files.retain(|file| file.target.session.id() == session.id());
    let wait = keep_each(files, "its session was closed first");
    py.detach(|| wait(if may_wait { Duration::MAX } else { PATIENCE }));
}

/// For a process that is about to end. Not every file that is left open is finalised.
///
/// Unless it `may_wait`, the site has [`PATIENCE`] to take the bytes, and then the local disk has as long.
#[pyfunction]
pub fn keep_open_files(may_wait: bool) {
    let files = open_files();
    for file in files.iter().filter(|_| !may_wait).cloned() {
        file.runtime.spawn(async move {
            tokio::time::sleep(PATIENCE).await;
            file.out_of_time.notify_one();
        });
    }
    let wait = keep_each(files, "the process ended before the file was closed");
    wait(if may_wait { Duration::MAX } else { 2 * PATIENCE });
}

extern "C" fn at_exit() {
    keep_open_files(true);
}

fn ended() -> Error {
    Error::Ended("the file, or its session, is closed".into())
}

#[pyclass(frozen, module = "plait._native")]
pub struct Output {
    file: Owned<Arc<File>>,
    number: u64,
}

impl Output {
    fn lock(&self, py: Python<'_>) -> PyResult<MutexGuard<'_, Option<Contents>>> {
        let contents = &self.file.get(py)?.contents;
        contents.try_lock().or_else(|_| block(py, contents.lock().map(Ok::<_, Error>)))
    }

    fn with<T>(&self, py: Python<'_>, act: impl FnOnce(&mut Contents) -> Result<T, Error>) -> PyResult<T> {
        let outcome = self.lock(py)?.as_mut().ok_or_else(ended).and_then(act);
        outcome.map_err(|error| error.raise(py))
    }
}

#[pymethods]
impl Output {
    /// Takes the place of `upload`. Up to `buffer` bytes stay in memory.
    #[new]
    fn new(py: Python<'_>, upload: &Upload, is_readable: bool, buffer: usize) -> PyResult<Self> {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        static AT_EXIT: Once = Once::new();
        // SAFETY: the handler calls nothing of Python's, and Python never unloads a module.
        AT_EXIT.call_once(|| _ = unsafe { pyo3::ffi::Py_AtExit(Some(at_exit)) });
        let target = upload.target(py)?.clone();
        let contents = Arc::new(Mutex::new(Some(Contents::new(target.session.clone(), is_readable, buffer))));
        let file = Arc::new(File { target, runtime: runtime(py)?, contents, out_of_time: Notify::new() });
        let number = NEXT.fetch_add(1, Relaxed);
        OPEN.lock().expect("no holder panics").insert(number, (process::id(), Arc::downgrade(&file)));
        Ok(Self { file: Owned::new(file), number })
    }

    fn write(&self, py: Python<'_>, data: &[u8]) -> PyResult<()> {
        let slot = &self.file.get(py)?.contents;
        let quick = slot.try_lock().ok().and_then(|mut slot| {
            slot.as_mut().filter(|it| it.is_quick(data.len())).and_then(|it| it.write(data).now_or_never())
        });
        match quick {
            Some(outcome) => outcome.map_err(|error| error.raise(py)),
            None => block(py, async { slot.lock().await.as_mut().ok_or_else(ended)?.write(data).await }),
        }
    }

    fn read<'py>(&self, py: Python<'py>, most: u64) -> PyResult<Bound<'py, PyBytes>> {
        let mut len = self.with(py, |contents| Ok(contents.available(most)))?;
        loop {
            let wanted = len;
            // Unlike Rust, Python raises an error if it has no room.
            let data = PyBytes::new_with(py, wanted, |data| {
                self.with(py, |contents| {
                    len = contents.available(most);
                    if len == wanted { contents.read(data) } else { Ok(()) }
                })
            })?;
            // Another thread may have used the file in between.
            if len == wanted {
                return Ok(data);
            }
        }
    }

    fn truncate(&self, py: Python<'_>, size: u64) -> PyResult<()> {
        self.with(py, |contents| contents.truncate(size))
    }

    fn seek(&self, py: Python<'_>, position: u64) -> PyResult<u64> {
        self.with(py, |contents| Ok(std::mem::replace(&mut contents.position, position))).map(|_| position)
    }

    fn tell(&self, py: Python<'_>) -> PyResult<u64> {
        self.with(py, |contents| Ok(contents.position))
    }

    fn size(&self, py: Python<'_>) -> PyResult<u64> {
        self.with(py, |contents| Ok(contents.len))
    }

    /// Goes to the start, and takes the bytes so far for those that the file had.
    fn begin(&self, py: Python<'_>) -> PyResult<()> {
        self.with(py, |contents| {
            (contents.position, contents.is_changed) = (0, false);
            Ok(())
        })
    }

    fn is_changed(&self, py: Python<'_>) -> PyResult<bool> {
        Ok(self.lock(py)?.as_ref().is_none_or(|contents| contents.is_changed))
    }

    /// With `is_new`, it fails if the path is taken. After a failure, the bytes can still be kept. It `is_claimed` while
    /// its transaction has [`Claims`].
    fn commit(&self, py: Python<'_>, is_new: bool, is_claimed: bool) -> PyResult<()> {
        let file = self.file.get(py)?;
        let occupant = if is_new { Occupant::Refuse } else { file.target.occupant };
        block(py, async {
            let mut slot = file.contents.clone().lock_owned().await;
            // An interrupt ends only the wait, so what is kept then is the whole file.
            let mut assembling =
                Box::pin(async move { slot.as_mut().ok_or_else(ended)?.assemble().await.map(|()| slot) });
            let mut slot = match assembling.as_mut().now_or_never() {
                Some(assembled) => assembled?,
                None => file
                    .runtime
                    .spawn(assembling)
                    .await
                    .map_err(|error| Error::Local(error.to_string()))??,
            };
            let upload = slot.as_mut().and_then(|it| it.upload.as_mut()).ok_or_else(ended)?;
            let outcome = match is_claimed {
                true => file.target.commit_claimed(upload).await,
                false => file.target.commit(upload, occupant).await,
            };
            outcome.map(|()| *slot = None)
        })
    }

    /// Sends the bytes, and leaves the commit to the process's end.
    fn defer(&self, py: Python<'_>, flush: Option<f64>) -> PyResult<()> {
        let File { target, runtime, contents, .. } = &**self.file.get(py)?;
        let contents = block(py, async {
            let mut slot = contents.lock().await;
            slot.as_mut().ok_or_else(ended)?.assemble().await.map(|()| slot.take())
        })?;
        let contents = Arc::new(Mutex::new(contents));
        let file = Arc::new(File { target: target.clone(), runtime, contents, out_of_time: Notify::new() });
        Deferred { file, occupant: target.occupant, flush: flush.map(duration) }.queue();
        Ok(())
    }

    fn discard(&self, py: Python<'_>) -> PyResult<()> {
        if self.file.is_ours() {
            *self.lock(py)? = None;
        }
        Ok(())
    }

    /// Whether there was anything to keep, or `None` if the work goes on.
    fn keep(&self, py: Python<'_>, why: String) -> PyResult<Option<bool>> {
        let answered = self.file.get(py)?.clone().keep(why);
        py.detach(move || answered.recv_timeout(PATIENCE).ok()).transpose().map_err(|error| error.raise(py))
    }
}

/// Keeps the conditions of a transaction's files true while it saves them.
#[pyclass(frozen, module = "plait._native")]
pub struct Claims(Owned<Mutex<Option<Claim>>>);

#[pymethods]
impl Claims {
    /// For the files of one connection that have conditions. It raises unless all of those hold.
    #[new]
    fn new(py: Python<'_>, connection: &Connection, outputs: Vec<Py<Output>>) -> PyResult<Self> {
        let targets = outputs.iter().map(|output| Ok(&output.get().file.get(py)?.target));
        let targets = targets.collect::<PyResult<Vec<_>>>()?;
        let claim = block(py, Target::claim_all(connection.session(py)?, &targets))?;
        Ok(Self(Owned::new(claim.into())))
    }

    /// False if the files are too many. Each must then claim its own path.
    fn are_held(&self, py: Python<'_>) -> PyResult<bool> {
        Ok(self.0.get(py)?.try_lock().is_ok_and(|claim| claim.is_some()))
    }

    /// If the files `are_saved`, it fails unless the conditions have held meanwhile.
    fn release(&self, py: Python<'_>, are_saved: bool) -> PyResult<()> {
        let slot = self.0.get(py)?;
        block(py, async {
            match slot.lock().await.take() {
                Some(claim) if are_saved => claim.finish().await,
                Some(claim) => tokio::time::timeout(PATIENCE, claim.release()).map(|_| Ok(())).await,
                None => Ok(()),
            }
        })
    }
}

impl Drop for Output {
    fn drop(&mut self) {
        let Some(file) = self.file.if_ours() else { return };
        if file.contents.try_lock().is_ok_and(|contents| contents.is_some())
            && let Ok(Err(error)) =
                file.clone().keep("the file was dropped without close()".into()).recv_timeout(PATIENCE)
        {
            file.report(&error);
        }
        // The exit must find a file that is still being kept.
        if Arc::strong_count(file) == 1 {
            OPEN.lock().expect("no holder panics").remove(&self.number);
        }
    }
}
