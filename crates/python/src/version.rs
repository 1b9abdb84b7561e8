//! A large file that is open for reading.
//!
//! A kept exception can keep such a file open for ever, and a lease holds back freeing in every container. So an idle
//! one moves on to newer views while it has the same bytes there, and gives up its lease once it has not.

use std::io::Write;
use std::process;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::TryStreamExt;
use plait_client::{Error, Reader, Result, Session, Stat, View};
use plait_model::limits;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::blocking::{Owned, block, runtime};
use crate::errors::Raise;
use crate::mapped::Mapped;

/// A file is idle when its lease has been renewed this often since the last read: after a minute, by default.
const IDLE_RENEWALS: u32 = 12;
/// An idle version up to this long is copied to a temporary file when the cluster has a newer one.
const COPIED: u64 = 1 << 30;

#[derive(Clone)]
enum Source {
    Leased(Reader),
    Copied(Arc<Mapped>),
    /// It lasts as long as the retention window has the view.
    Unleased(View),
}

/// Where the version is, as plain data that a forked child may use.
#[derive(Clone)]
enum Whereabouts {
    Cut(String),
    Copied(Arc<Mapped>),
}

impl Whereabouts {
    fn of(source: &Source, session: &Session) -> Self {
        match source {
            Source::Leased(view) => {
                Self::Cut(view.view().map(|view| session.cut_text(view)).unwrap_or_default())
            }
            Source::Unleased(view) => Self::Cut(session.cut_text(view)),
            Source::Copied(file) => Self::Copied(file.clone()),
        }
    }
}

struct Kept {
    whereabouts: Arc<std::sync::Mutex<Whereabouts>>,
    session: Session,
    stat: Stat,
    /// With the time of the last read.
    source: Mutex<(Source, Instant)>,
}

/// The same for two stats only if their files have the same bytes.
pub fn identity(stat: &Stat) -> String {
    format!("{:?} {}", stat.lineage, stat.size)
}

fn local(error: std::io::Error) -> Error {
    Error::Local(format!("the temporary copy of an open file failed: {error}"))
}

/// Lets a forked child tend the version that it has inherited.
#[derive(Clone)]
pub struct Heir {
    whereabouts: Arc<std::sync::Mutex<Whereabouts>>,
    stat: Stat,
}

impl Heir {
    /// It never ends.
    pub async fn tend(self, view: Reader) {
        Arc::new(Kept::new(self.whereabouts, self.stat, view)).tend().await;
    }
}

impl Kept {
    fn new(whereabouts: Arc<std::sync::Mutex<Whereabouts>>, stat: Stat, view: Reader) -> Self {
        let session = view.session().clone();
        Self { whereabouts, session, stat, source: Mutex::new((Source::Leased(view), Instant::now())) }
    }

    fn idle_time(&self) -> Duration {
        self.session.lease_renewal() * IDLE_RENEWALS
    }

    /// The file must have enough bytes from `offset` to fill `into`.
    async fn read(&self, offset: u64, mut into: &mut [u8]) -> Result<()> {
        let len = into.len() as u64;
        let source = {
            let (source, read) = &mut *self.source.lock().await;
            if let Source::Unleased(view) = source {
                *source = Source::Leased(self.session.view_at(view.clone(), self.idle_time()).await?);
            }
            *read = Instant::now();
            source.clone()
        };
        match source {
            Source::Leased(view) => {
                let mut chunks = view.download(&self.stat.path, offset, Some(len)).await?.chunks;
                while let Some(chunk) = chunks.try_next().await? {
                    into.write_all(&chunk).map_err(local)?;
                }
                Ok(())
            }
            Source::Copied(file) => into.write_all(file.read(offset, len)).map_err(local),
            Source::Unleased(_) => unreachable!("it has just been leased"),
        }
    }

    async fn copy(&self, view: &Reader) -> Result<Mapped> {
        let mut file = tempfile::tempfile().map_err(local)?;
        let mut chunks = view.download(&self.stat.path, 0, None).await?.chunks;
        while let Some(chunk) = chunks.try_next().await? {
            let write = tokio::task::spawn_blocking(move || file.write_all(&chunk).map(|()| file));
            file = write.await.expect("a write does not panic").map_err(local)?;
        }
        Mapped::new(file).map_err(local)
    }

    /// What takes the place of `view` while nobody reads.
    async fn successor(&self, view: &Reader, is_idle: bool) -> Result<Option<Source>> {
        let present = self.session.view().await?;
        let stat = present.stat_many([&self.stat.path]).await?.pop().flatten();
        if stat.is_some_and(|stat| identity(&stat) == identity(&self.stat)) {
            return Ok(Some(Source::Leased(present)));
        } else if !is_idle {
            return Ok(None);
        }
        if self.stat.size <= COPIED {
            match self.copy(view).await {
                Err(Error::Local(_)) => {}
                copy => return Ok(Some(Source::Copied(copy?.into()))),
            }
        }
        Ok(view.view().cloned().map(Source::Unleased))
    }

    async fn tend(self: Arc<Self>) {
        loop {
            tokio::time::sleep(self.idle_time()).await;
            let (Source::Leased(view), read) = self.source.lock().await.clone() else { continue };
            // After an error it stays as it is until the next time.
            if let Ok(Some(next)) = self.successor(&view, read.elapsed() >= self.idle_time()).await {
                let whereabouts = Whereabouts::of(&next, &self.session);
                *self.whereabouts.lock().expect("no holder panics") = whereabouts;
                self.source.lock().await.0 = next;
            }
        }
    }
}

#[pyclass(frozen, module = "plait._native")]
pub struct Version {
    kept: Owned<(Arc<Kept>, JoinSet<()>)>,
    whereabouts: Arc<std::sync::Mutex<Whereabouts>>,
    /// The process whose threads may lock `whereabouts`.
    tender: AtomicU32,
    stat: Stat,
}

impl Version {
    /// `stat` is of the fixed `view`.
    pub fn new(py: Python<'_>, view: Reader, stat: Stat) -> PyResult<Self> {
        let whereabouts =
            Arc::new(std::sync::Mutex::new(Whereabouts::of(&Source::Leased(view.clone()), view.session())));
        let kept = Arc::new(Kept::new(whereabouts.clone(), stat.clone(), view));
        let mut tending = JoinSet::new();
        tending.spawn_on(kept.clone().tend(), runtime(py)?.handle());
        Ok(Self { kept: Owned::new((kept, tending)), whereabouts, tender: process::id().into(), stat })
    }

    /// For a child that has just been forked. `None` if a thread that it lacks holds the lock.
    pub fn heir(&self) -> Option<Heir> {
        drop(self.whereabouts.try_lock().ok()?);
        self.tender.store(process::id(), Relaxed);
        Some(Heir { whereabouts: self.whereabouts.clone(), stat: self.stat.clone() })
    }

    fn whereabouts(&self, py: Python<'_>) -> PyResult<Whereabouts> {
        match self.whereabouts.try_lock() {
            Ok(whereabouts) => Ok(whereabouts.clone()),
            Err(_) => {
                if self.tender.load(Relaxed) != process::id() {
                    // Its holder is gone, so this raises.
                    self.kept.get(py)?;
                }
                Ok(self.whereabouts.lock().expect("no holder panics").clone())
            }
        }
    }
}

#[pymethods]
impl Version {
    /// False in a forked child.
    fn is_ours(&self) -> bool {
        self.kept.is_ours()
    }

    /// The newest cut that is known to show it. `None` once it is in a temporary file, which a child may read too.
    fn cut(&self, py: Python<'_>) -> PyResult<Option<String>> {
        Ok(if let Whereabouts::Cut(cut) = self.whereabouts(py)? { Some(cut) } else { None })
    }

    fn read<'py>(&self, py: Python<'py>, offset: u64, length: u64) -> PyResult<Bound<'py, PyBytes>> {
        let (length, most) = (length.min(self.stat.size.saturating_sub(offset)), limits::IN_MEMORY);
        if length > most {
            return Err(Error::Invalid(format!("one read may return {most} bytes; read parts")).raise(py));
        }
        PyBytes::new_with(py, length as usize, |mut into| match self.whereabouts(py)? {
            Whereabouts::Copied(file) => {
                py.detach(|| into.write_all(file.read(offset, length))).map_err(|it| it.raise(py))
            }
            Whereabouts::Cut(_) => block(py, self.kept.get(py)?.0.read(offset, into)),
        })
    }
}
