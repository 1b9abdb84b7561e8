//! Close-to-open: a file that one mount has closed or renamed opens whole in every other at the site.
//!
//! The closer tells the voter group of the file's name where its writes end. Every look-up and open
//! asks that voter group, and waits for a cut only if it names writes that are not published yet.
//!
//! A name that comes or goes is also told under a key of its directory, where listings ask.
//!
//! Every other change by name does both: it asks first, and tells afterwards. A directory that moves or goes takes all
//! names below it along, so that is told under the first component of its path, where everybody below asks too.
//!
//! A reader with a [lease](crate::volume::leased) asks nobody, so whoever tells a voter group also recalls the leases.

use std::time::Duration;

use fuser::Errno;
use plait_client::{Path, Recalled, Stat, entries_of, key_above};
use plait_model::CutName;
use plait_model::path::ancestors;

use crate::cache::parent_of;
use crate::errors::{Result, errno, warn};
use crate::volume::Volume;

pub struct Closes {
    /// How long a voter group may be silent before the call fails.
    patience: Duration,
}

impl Closes {
    pub fn new(patience: Duration) -> Self {
        Self { patience }
    }
}

fn dirs_above(path: &Path) -> impl Iterator<Item = Path> {
    ancestors(path.as_bytes()).filter_map(|dir| Path::file(dir).ok())
}

/// The outermost directory above `path`, other than the root.
fn top_above(path: &Path) -> Option<Path> {
    dirs_above(path).last()
}

impl Volume {
    async fn ask_voter_group<T: Default + Send, F>(&self, call: impl FnOnce() -> F) -> Result<T>
    where
        F: Future<Output = plait_client::Result<T>> + Send + 'static,
    {
        let Some(Closes { patience }) = self.names.closes else { return Ok(T::default()) };
        let mut call = std::pin::pin!(call());
        let Ok(answer) = tokio::time::timeout(patience, &mut call).await else {
            let excuse = self.session.excuse().map_or(String::new(), |excuse| format!(" ({excuse})"));
            warn(format!("a call fails, since the site's nodes do not answer about closed files{excuse}"));
            return Err(Errno::EIO);
        };
        answer.map_err(errno)
    }

    /// Makes later answers about `path` show what other mounts have announced. `meanwhile` can fetch them in advance.
    pub(in crate::volume) async fn catch_up(&self, path: &Path, meanwhile: impl Future) -> Result<()> {
        if !self.names.is_close_to_open() {
            return Ok(());
        }
        let asking = self.ask_voter_group(|| self.session.await_closed(path));
        let (is_behind, above, _) = futures::join!(asking, self.catch_up_above(path), meanwhile);
        if is_behind? | above? {
            self.state.lock().cache.doubt(path);
        }
        Ok(())
    }

    /// Like [`Self::catch_up`], but under a lease nothing that another mount has finished can be missing.
    pub(in crate::volume) async fn catch_up_unless_leased(
        &self,
        path: &Path,
        meanwhile: impl Future,
    ) -> Result<()> {
        if self.has_leased(path) {
            meanwhile.await;
            return Ok(());
        }
        futures::join!(self.catch_up(path, meanwhile), self.check_above(path)).0
    }

    /// Comes before a change to the file at `path`. That would be void if a put had replaced the file, and no put
    /// recalls a lease or tells a voter group. So this also finds every write there that has returned.
    pub(in crate::volume) async fn catch_up_to_change(&self, path: &Path) -> Result<()> {
        if !self.names.is_close_to_open() || path.is_root() {
            return Ok(());
        }
        let look = || {
            self.state.lock().cache.doubt(path);
            self.look(path, |_, _| ())
        };
        let looking = async { self.session.at_present(path, look).await.map_err(errno)? };
        futures::try_join!(self.catch_up_unless_leased(path, async {}), Box::pin(looking)).map(drop)
    }

    /// Ends other mounts' leases on the name, after an acknowledged change.
    async fn recall(&self, path: &Path, is_dir: bool, is_moved: bool) -> Result<()> {
        self.ask_voter_group(|| self.session.recall(path, None, Recalled { is_dir, is_moved })).await
    }

    /// Likewise for the bytes and attributes that have been queued for `path`.
    async fn recall_queued(&self, path: &Path) -> Result<()> {
        if !self.names.is_close_to_open() {
            return Ok(());
        }
        let (written, is_dir) = {
            let state = self.state.lock();
            (state.cache.written(path), state.inodes.stat_at(path).is_some_and(Stat::is_dir))
        };
        self.acknowledged(written).await;
        self.recall(path, is_dir, false).await
    }

    /// Like [`Self::catch_up`], for the directories above `path`. True if earlier answers may lack a change to them.
    pub(super) async fn catch_up_above(&self, path: &Path) -> Result<bool> {
        let top = key_above(path);
        let is_behind = self.ask_voter_group(|| self.session.await_closed(&top)).await?;
        if is_behind {
            self.doubt_above(path);
        }
        Ok(is_behind)
    }

    pub(in crate::volume) fn doubt_above(&self, path: &Path) {
        let cache = &mut self.state.lock().cache;
        dirs_above(path).for_each(|dir| cache.doubt(&dir));
    }

    /// Likewise for the names in `dir`. True if what `meanwhile` has listed may lack one.
    pub(in crate::volume) async fn catch_up_entries(
        &self,
        dir: &Path,
        meanwhile: impl Future,
    ) -> Result<bool> {
        if self.has_leased_entries(dir) {
            meanwhile.await;
            return Ok(false);
        }
        let key = entries_of(dir);
        let is_behind =
            futures::join!(self.ask_voter_group(|| self.session.await_closed(&key)), meanwhile).0?;
        if is_behind {
            self.state.lock().cache.doubt_listing(dir);
        }
        Ok(is_behind)
    }

    /// Likewise for the name that an inode has.
    pub(super) async fn catch_up_inode(&self, ino: u64) -> Result<()> {
        let Some(path) = self.path_of(ino)?.filter(|path| !path.is_root()) else { return Ok(()) };
        self.catch_up_unless_leased(&path, async {}).await
    }

    /// Makes later answers show all that the site has acknowledged, since no voter group knows the names in a directory.
    pub(super) async fn catch_up_everywhere(&self) -> Result<()> {
        if self.names.is_close_to_open() {
            let last = self.drain().await;
            self.session.await_site().await.map_err(errno)?;
            if self.leases.is_some() {
                self.drop_older_holding(|_| true).await;
            } else {
                self.state.lock().cache.clear(last);
            }
        }
        Ok(())
    }

    /// Comes before a file's rename. Without the voter group's word only the whole site can tell
    /// what others have closed.
    pub(super) async fn catch_up_unless_told(&self) -> Result<()> {
        if !self.names.is_close_to_open() {
            self.session.await_site().await.map_err(errno)?;
        }
        Ok(())
    }

    /// Announces the writes so far, and waits for the renames at or above `path` that may have missed them. Gives
    /// the cuts that have those.
    pub(in crate::volume) async fn meet_renames_at(&self, path: &Path) -> Result<Vec<CutName>> {
        let (session, name) = (self.session.clone(), path.clone());
        let meeting = self.ask_voter_group(|| async move { session.meet_renames(&name).await });
        Ok(futures::try_join!(meeting, self.recall_queued(path))?.0)
    }

    /// Covers the writes that the session has taken so far.
    pub(in crate::volume) async fn announce(&self, path: &Path) -> Result<()> {
        futures::try_join!(self.ask_voter_group(|| self.session.announce(path)), self.recall_queued(path))
            .map(drop)
    }

    /// Announces that the name has come or gone, by a write that is acknowledged.
    pub(super) async fn announce_entry(&self, path: &Path) -> Result<()> {
        futures::try_join!(self.announce_to_listings(path), self.recall(path, false, true)).map(drop)
    }

    /// Likewise, for a change that has recalled the leases itself.
    pub(super) async fn announce_to_listings(&self, path: &Path) -> Result<()> {
        self.ask_voter_group(|| self.session.announce_acknowledged(&entries_of(&parent_of(path)))).await
    }

    /// Announces a directory that has come or gone with all below it.
    pub(super) async fn announce_dir(&self, path: &Path) -> Result<()> {
        let telling =
            self.ask_voter_group(|| self.session.announce(top_above(path).as_ref().unwrap_or(path)));
        futures::try_join!(telling, self.recall(path, true, true)).map(drop)
    }

    /// Announces the file's names, if it has been written since that was last done.
    pub(in crate::volume) async fn announce_file(&self, ino: u64) -> Result<()> {
        futures::try_join!(self.announce_bytes(ino), self.announce_new(ino)).map(drop)
    }

    pub(in crate::volume) async fn announce_new(&self, ino: u64) -> Result<()> {
        let new = self
            .state
            .lock()
            .inodes
            .get(ino)
            .map(|it| it.is_new.then(|| (it.stat.path.clone(), it.writes.begun())))?;
        let Some((path, begun)) = new else { return Ok(()) };
        self.acknowledged(begun).await;
        self.announce_entry(&path).await?;
        self.state.lock().inodes.get(ino)?.is_new = false;
        Ok(())
    }

    async fn announce_bytes(&self, ino: u64) -> Result<()> {
        let (written, names) = {
            let inodes = &mut self.state.lock().inodes;
            let inode = inodes.get(ino)?;
            if inode.writes.written() <= inode.writes.announced() || !inode.is_named() {
                return Ok(());
            }
            (inode.writes.written(), inode.targets())
        };
        self.stamped(written).await;
        futures::future::try_join_all(names.iter().map(|(path, _)| self.announce(path))).await?;
        self.state.lock().inodes.get(ino)?.writes.announce(written);
        Ok(())
    }
}
