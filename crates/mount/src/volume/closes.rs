//! Close-to-open: a file that one mount has closed or renamed opens whole in every other at the site.
//!
//! The closer tells the panel of the file's name where its writes end. An opener, and a look-up that finds
//! nothing, ask that panel, and wait for a cut only if it names writes that are not published yet.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use plait_client::Path;

use super::Volume;
use crate::errors::{Result, errno, warn};

pub struct Closes {
    /// How long a panel may be silent. Without a majority the site publishes nothing, and files must still close.
    patience: Duration,
    /// The calls that have outlasted that. No others are made meanwhile.
    overdue: Arc<AtomicUsize>,
}

impl Closes {
    pub fn new(patience: Duration) -> Self {
        Self { patience, overdue: Arc::default() }
    }
}

impl Volume {
    async fn ask_panel<T: Default + Send, F>(&self, call: impl FnOnce() -> F) -> Result<T>
    where
        F: Future<Output = plait_client::Result<T>> + Send + 'static,
    {
        let is_answering = |closes: &&Closes| closes.overdue.load(Relaxed) == 0;
        let Some(Closes { patience, overdue }) = self.closes.as_ref().filter(is_answering) else {
            return Ok(T::default());
        };
        let mut call = Box::pin(call());
        if let Ok(answer) = tokio::time::timeout(*patience, &mut call).await {
            return answer.map_err(errno);
        }
        warn(
            "most nodes do not answer; until they do, a file that another mount has closed may open late"
                .into(),
        );
        let overdue = overdue.clone();
        overdue.fetch_add(1, Relaxed);
        tokio::spawn(async move {
            _ = call.await;
            overdue.fetch_sub(1, Relaxed);
        });
        Ok(T::default())
    }

    /// Makes later answers about `path` show what other mounts have announced. `meanwhile` can fetch them in advance.
    pub(super) async fn catch_up(&self, path: &Path, meanwhile: impl Future) -> Result<()> {
        if self.closes.is_none() {
            return Ok(());
        }
        let asking = self.ask_panel(|| self.session.await_announced(path));
        if futures::future::join(asking, meanwhile).await.0? {
            self.state.lock().cache.doubt(path);
        }
        Ok(())
    }

    /// Covers the writes that the session has taken so far.
    pub(super) async fn announce(&self, path: &Path) -> Result<()> {
        self.ask_panel(|| self.session.announce(path)).await
    }

    /// Announces the file's names, if it has been written since that was last done.
    pub(super) async fn announce_file(&self, ino: u64) -> Result<()> {
        let (written, names) = {
            let inodes = &mut self.state.lock().inodes;
            let inode = inodes.get(ino)?;
            if inode.written <= inode.announced || !inode.is_named() {
                return Ok(());
            }
            (inode.written, inode.targets())
        };
        self.stamped(written).await;
        futures::future::try_join_all(names.iter().map(|(path, _)| self.announce(path))).await?;
        self.state.lock().inodes.get(ino)?.announce(written);
        Ok(())
    }
}
