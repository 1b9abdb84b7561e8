//! A large file that is open for reading.
//!
//! A kept exception can keep such a file open for ever, and a lease holds back freeing in every container. So an idle
//! one moves on to newer views while it has the same bytes there, and gives up its lease once it has not.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use plait_client::{Bytes, Error, Reader, Result, Session, Stat, View};
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::blocking::{Owned, block, runtime};

/// A file is idle when its lease has been renewed this often since the last read: after a minute, by default.
const IDLE_RENEWALS: u32 = 12;
/// An idle version up to this long is copied to a temporary file when the cluster has a newer one.
const COPIED: u64 = 1 << 30;

#[derive(Clone)]
enum Source {
    Leased(Reader),
    Copied(Arc<File>),
    /// It lasts as long as the retention window has the view.
    Unleased(View),
}

struct Kept {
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

impl Kept {
    fn idle_time(&self) -> Duration {
        self.session.lease_renewal() * IDLE_RENEWALS
    }

    async fn read(&self, offset: u64, len: u64) -> Result<Bytes> {
        let source = {
            let (source, read) = &mut *self.source.lock().await;
            if let Source::Unleased(view) = source {
                *source = Source::Leased(self.session.view_at(view.clone(), self.idle_time()).await?);
            }
            *read = Instant::now();
            source.clone()
        };
        match source {
            Source::Leased(view) => Ok(view.read(&self.stat.path, offset, Some(len)).await?.data),
            Source::Copied(file) => {
                let mut data = vec![0; len.min(self.stat.size.saturating_sub(offset)) as usize];
                file.read_exact_at(&mut data, offset).map_err(local).map(|()| data.into())
            }
            Source::Unleased(_) => unreachable!("it has just been leased"),
        }
    }

    async fn copy(&self, view: &Reader) -> Result<File> {
        let mut file = tempfile::tempfile().map_err(local)?;
        let mut chunks = view.download(&self.stat.path, 0, None).await?.chunks;
        while let Some(chunk) = chunks.try_next().await? {
            let write = tokio::task::spawn_blocking(move || file.write_all(&chunk).map(|()| file));
            file = write.await.expect("a write does not panic").map_err(local)?;
        }
        Ok(file)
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
                self.source.lock().await.0 = next;
            }
        }
    }
}

#[pyclass(frozen, module = "plait._native")]
pub struct Version(Owned<(Arc<Kept>, JoinSet<()>)>);

impl Version {
    /// `stat` is of the fixed `view`.
    pub fn new(py: Python<'_>, view: Reader, stat: Stat) -> PyResult<Self> {
        let session = view.session().clone();
        let kept =
            Arc::new(Kept { session, stat, source: Mutex::new((Source::Leased(view), Instant::now())) });
        let mut tending = JoinSet::new();
        tending.spawn_on(kept.clone().tend(), runtime(py)?.handle());
        Ok(Self(Owned::new((kept, tending))))
    }
}

#[pymethods]
impl Version {
    /// False in a forked child.
    fn is_ours(&self) -> bool {
        self.0.is_ours()
    }

    fn read<'py>(&self, py: Python<'py>, offset: u64, length: u64) -> PyResult<Bound<'py, PyBytes>> {
        Ok(PyBytes::new(py, &block(py, self.0.get(py)?.0.read(offset, length))?))
    }
}
