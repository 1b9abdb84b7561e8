//! How the programs that read or save a file hear that the site has ended their lock.

use std::sync::atomic::Ordering::Relaxed;

use futures::future::try_join_all;
use plait_client::{LockKey, Stat};

use super::{ON_FILES, lock_errno};
use crate::errors::{Result, errno};
use crate::volume::Volume;

impl Volume {
    /// Fails unless the file's locks still stood when it was as `stat` describes. That takes no clock, and one
    /// question for each state in which the file is read.
    pub(in crate::volume) async fn confirm_read(&self, ino: u64, stat: &Stat) -> Result<()> {
        self.check_committed(ino, stat)?;
        self.lock_successor(ino).await?;
        let state = Some((stat.lineage, stat.size));
        for kind in ON_FILES {
            let found = self.locks.held.lock().get(&(kind, ino)).map(|held| (held.keys(), held.read));
            let Some((keys, read)) = found else { continue };
            // SQLite takes `EIO` from a read for damage to the database.
            if read == state {
                keys.into_iter().try_for_each(|key| self.session.check_lock(key)).map_err(lock_errno)?;
            } else {
                self.confirm_keys(keys).await.map_err(lock_errno)?;
                self.locks.held.lock().entry((kind, ino)).and_modify(|held| held.read = state);
            }
        }
        Ok(())
    }

    /// Fails unless the file's own locks stand, and all of the mount's have stood since its writes up to `written`.
    pub(in crate::volume) async fn confirm_saved(&self, ino: u64, written: u64) -> Result<()> {
        self.lock_successor(ino).await?;
        if written > self.locks.confirmed.load(Relaxed) {
            let acknowledged = self.writes.progress().acknowledged;
            self.session.confirm_locks().await.map_err(errno)?;
            self.locks.confirmed.fetch_max(acknowledged, Relaxed);
            return Ok(());
        }
        let keys = |kind| self.locks.held.lock().get(&(kind, ino)).map(|held| held.keys());
        self.confirm_keys(ON_FILES.into_iter().filter_map(keys).flatten().collect()).await.map_err(errno)
    }

    async fn confirm_keys(&self, keys: Vec<LockKey>) -> plait_client::Result<()> {
        try_join_all(keys.into_iter().map(|key| self.session.confirm_lock(key))).await.map(drop)
    }
}
