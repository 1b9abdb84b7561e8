//! A file that was closed at another site is read whole, and other sites can tell when this mount has closed one.
//!
//! See [`plait_model::unfinished`].

use std::sync::Arc;

use fuser::Errno;
use parking_lot::Mutex;
use plait_client::{Path, Session, Stat};
use plait_model::unfinished::Sites;
use plait_model::{OrderKey, Time};

use super::OpenFile;
use crate::calls::untimed;
use crate::dir_times::clock;
use crate::errors::{Result, ensure, errno, warn};
use crate::inodes::Inodes;
use crate::version::Version;
use crate::volume::Volume;

/// What a handle knows of other sites' writers.
pub struct Elsewhere {
    opened: Time,
    /// The sites that it has asked for the rest of the file. It asks each once, so a follower does not wait.
    asked: tokio::sync::Mutex<Sites>,
    /// The last rewrite of the contents that it has read from, once it has read.
    contents: Mutex<Option<Option<OrderKey>>>,
}

impl Default for Elsewhere {
    fn default() -> Self {
        Self { opened: clock(), asked: Default::default(), contents: Mutex::default() }
    }
}

fn is_unfinished(inodes: &mut Inodes, ino: u64) -> bool {
    inodes.get(ino).is_ok_and(|inode| inode.open.is_unfinished)
}

impl Volume {
    /// Follows the end of one of the inode's handles.
    pub(super) fn note_closed(self: &Arc<Self>, inodes: &mut Inodes, ino: u64) {
        let Some(inode) = inodes.get(ino).ok().filter(|inode| inode.open.writers() == 0) else { return };
        if !std::mem::take(&mut inode.open.is_unfinished) || !inode.is_named() {
            return;
        }
        let (names, written) = (inode.targets().into_iter().map(|(path, _)| path), inode.writes.written());
        if written <= self.writes.progress().sent {
            self.tell_closed(inodes, names);
        } else if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            let volume = self.clone();
            runtime.spawn(async move {
                volume.stamped(written).await;
                volume.tell_closed(&mut volume.state.lock().inodes, names);
            });
        }
    }

    /// Passes over the names that are being written.
    pub(in crate::volume) fn tell_closed(&self, inodes: &mut Inodes, names: impl IntoIterator<Item = Path>) {
        for path in names {
            if !inodes.at(&path).is_some_and(|ino| is_unfinished(inodes, ino)) {
                self.session.note_closed(path);
            }
        }
    }

    /// Whether a file at or below `top` is being written.
    pub(in crate::volume) fn has_unfinished(&self, top: &Path) -> bool {
        let inodes = &mut self.state.lock().inodes;
        inodes.files_from(top).into_values().any(|ino| is_unfinished(inodes, ino))
    }

    /// For giving files new names.
    pub(in crate::volume) fn session_for(&self, is_unfinished: bool) -> Session {
        if is_unfinished { self.session.unfinished() } else { self.session.clone() }
    }

    async fn stat_anew(&self, ino: u64, path: &Path) -> Result<Option<Stat>> {
        let _pin = self.pin(ino).await;
        self.state.lock().cache.doubt(path);
        self.stat(path).await
    }
}

impl OpenFile {
    /// Comes before the kernel hears of an `open`, so that the program's `fstat` has the whole size. One that appends
    /// waits only if it reads. `ESTALE` has the kernel look the name up again.
    pub async fn await_rest_to_open(&self, reads: bool) -> Result<()> {
        let seen = {
            let inodes = &mut self.volume.state.lock().inodes;
            let version = inodes.get(self.ino)?.open.version.as_ref();
            version.filter(|it| reads && !self.appends && !it.stat.open_at.now.is_empty()).cloned()
        };
        match seen {
            Some(version) if self.await_rest(&version.stat).await? => {
                self.volume.version_now(self.ino).await?;
                ensure(self.volume.path_of(self.ino)?.is_some(), Errno::ESTALE)
            }
            _ => Ok(()),
        }
    }

    /// The version for a `read` from `start`. The one that was opened may have been a whole, earlier one.
    pub(super) async fn whole_version(&self, start: u64) -> Result<Arc<Version>> {
        let mut version = self.volume.version_now(self.ino).await?;
        if !version.stat.open_at.now.is_empty() && self.await_rest(&version.stat).await? {
            version = self.volume.version_now(self.ino).await?;
        }
        self.check_contents(&version.stat, start).map(|()| version)
    }

    /// Whether it has asked a site, after which the cache has nothing older of the file.
    async fn await_rest(&self, seen: &Stat) -> Result<bool> {
        let (volume, mut asked) = (&self.volume, untimed(self.elsewhere.asked.lock()).await);
        let unasked = |stat: &Stat| volume.session.unfinished_at(stat).without(*asked);
        let Some(path) = volume.path_of(self.ino)?.filter(|_| !unasked(seen).is_empty()) else {
            return Ok(false);
        };
        // A closing outdates nothing in the cache, so it may have come already.
        let sites = volume.stat_anew(self.ino, &path).await?.as_ref().map(unasked).unwrap_or_default();
        if !sites.is_empty() {
            let session = volume.session.with_timeout(volume.files.streams.timeout);
            let silent = untimed(session.await_rest(vec![path.clone()], sites)).await.map_err(errno)?;
            if !silent.is_empty() {
                let names = silent.join(", ");
                warn(format!(
                    "{path:?} may lack its end: it was being written at {names}, which does not answer"
                ));
            }
            volume.stat_anew(self.ino, &path).await?;
        }
        *asked = asked.union(sites).union(unasked(seen));
        Ok(true)
    }

    /// Another site may have started the file over, and finished it, before this was opened. Its reader must not go
    /// from the old contents to the new ones, unless it starts over too.
    fn check_contents(&self, now: &Stat, start: u64) -> Result<()> {
        let (rewritten, mut contents) = (now.lineage.rewritten, self.elsewhere.contents.lock());
        let is_mixed = start > 0
            && contents.is_some_and(|read| read != rewritten)
            && rewritten.is_some_and(|key| key.time < self.elsewhere.opened)
            && !self.volume.session.elsewhere(now.open_at.ever).is_empty();
        if is_mixed {
            warn(format!(
                "another site's rewrite of {:?} has arrived while a program read the old contents",
                now.path
            ));
            return Err(Errno::ESTALE);
        }
        *contents = Some(rewritten);
        Ok(())
    }
}
