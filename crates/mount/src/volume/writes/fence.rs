//! Once a write that `write` had accepted is lost, the mount changes nothing that could pass for a sign of success.
//!
//! That lasts until the file is removed or started over, or else until it is closed, a program has had the error, and
//! the site has room. Meanwhile a program that has had the error may still make room.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::time::Instant;

use fuser::Errno;
use plait_client::{Error, Path};
use plait_model::OrderKey;
use plait_model::late::Fate;

use super::WriteState;
use crate::backlog::{Edit, Op, Seq, Witness};
use crate::errors::{Result, errno, warn};
use crate::inodes::{Inode, Link};
use crate::predict::UNSTAMPED;
use crate::volume::{OpenFile, State, Volume};

/// The first write that a file has lost.
#[derive(Clone)]
pub struct Loss {
    pub ino: u64,
    /// `None` if that was to begin the file.
    pub born: Option<OrderKey>,
    pub len: usize,
    pub errno: Errno,
    pub is_told: bool,
    /// When it was lost.
    pub at: Instant,
}

#[derive(Default)]
pub struct Fence {
    losses: BTreeMap<Path, Loss>,
    /// Those of them whose files someone else has renamed. They live on without their writes.
    moved: BTreeSet<Path>,
    /// The losses that no call on their file has reported, by inode and beginning, which differs for each of its names.
    /// They outlast the fence, for its next `fsync`.
    unreported: BTreeMap<u64, BTreeMap<Option<OrderKey>, Loss>>,
    /// The operations after this one may make room.
    clearing_after: Option<Seq>,
}

/// What a call is about to do.
#[derive(Clone, Copy)]
pub enum Intent<'a> {
    Change,
    Create(&'a Path),
    /// Remove or empty it.
    Discard(&'a Path),
    /// Remove it from a directory that a program has open, as `rm -r` has.
    Sweep(&'a Path),
}

impl Fence {
    pub fn raise(&mut self, path: &Path, loss: Loss) {
        if !self.losses.contains_key(path) {
            self.moved.remove(path);
            self.unreported.entry(loss.ino).or_default().insert(loss.born, loss.clone());
            self.losses.insert(path.clone(), loss);
            self.clearing_after = None;
        }
    }

    /// A program has had the error of this file.
    pub fn tell(&mut self, ino: u64) {
        self.losses.values_mut().filter(|loss| loss.ino == ino).for_each(|loss| loss.is_told = true);
        self.drop_unreported(ino);
    }

    /// No later `fsync` of this file fails for what it has lost so far.
    pub fn drop_unreported(&mut self, ino: u64) {
        self.unreported.remove(&ino);
    }

    /// Whether no program has had the error, and the file has another name by now.
    fn is_astray(&self, path: &Path) -> bool {
        self.moved.contains(path) && self.losses.get(path).is_some_and(|loss| !loss.is_told)
    }

    /// The file has been removed or started over.
    fn forget(&mut self, path: &Path) {
        if let Some(loss) = self.losses.remove(path) {
            self.unreported.remove(&loss.ino);
        }
    }

    /// The error of an operation that may not be sent.
    pub fn stops(&self, op: &Op) -> Option<Errno> {
        let makes_room =
            matches!(op.edit, Edit::Delete | Edit::RemoveDir(_) | Edit::Truncate(0) | Edit::Rewrite)
                && self.clearing_after.is_some_and(|seq| op.seq > seq);
        let passes = makes_room || matches!(op.witness, Witness::Nobody);
        self.losses.values().next().filter(|_| !passes).map(|loss| loss.errno)
    }
}

impl Volume {
    /// Comes before each change, and fails if that may not follow a lost write.
    pub(in crate::volume) async fn admit(&self, intent: Intent<'_>) -> Result<()> {
        let lacks_files = self.review_losses().await?;
        if self.state.lock().writes.fence.losses.is_empty() {
            return Ok(());
        }
        let (own, frees) = match intent {
            Intent::Change => (None, false),
            Intent::Create(path) => (Some(path), false),
            Intent::Sweep(path) => (Some(path), true),
            Intent::Discard(path) => {
                (Some(path), lacks_files || self.stat(path).await?.is_some_and(|found| found.size > 0))
            }
        };
        let WriteState { fence, backlog, .. } = &mut self.state.lock().writes;
        let is_there = |path: &&Path| own.is_some_and(|own| *path == own || path.below(own).is_some());
        let ended: BTreeSet<_> =
            fence.losses.keys().filter(is_there).filter(|path| !fence.is_astray(path)).cloned().collect();
        let is_own = |path: &Path| ended.contains(path);
        let mut others = fence.losses.iter().filter(|(path, _)| !is_own(path));
        if let Some((path, loss)) = others.clone().next() {
            // To remove what is empty makes no room, and is how some programs say that they are done.
            let clears = matches!(intent, Intent::Discard(_) | Intent::Sweep(_))
                && (frees || fence.clearing_after.is_some() || fence.losses.keys().any(is_own));
            if !(clears && others.all(|(_, loss)| loss.is_told)) {
                warn(format!(
                    "changes fail until {path:?}, which lacks a write, is removed or there is room"
                ));
                let errno = loss.errno;
                fence.losses.values_mut().for_each(|loss| loss.is_told = true);
                return Err(errno);
            }
            fence.clearing_after.get_or_insert(backlog.last());
        }
        ended.iter().for_each(|path| fence.forget(path));
        Ok(())
    }

    /// Likewise for the removal of `path` from `parent`.
    pub(in crate::volume) async fn admit_removal(&self, parent: u64, path: &Path) -> Result<()> {
        let is_open = self.state.lock().inodes.get(parent).is_ok_and(|dir| dir.dir.is_listed());
        self.admit(if is_open { Intent::Sweep(path) } else { Intent::Discard(path) }).await
    }

    /// Likewise for a change to an inode. One that has lost a write takes no other while it is open.
    pub(in crate::volume) async fn admit_to(
        &self,
        ino: u64,
        intent: impl FnOnce(&Path) -> Intent<'_>,
    ) -> Result<()> {
        let path = {
            let State { inodes, writes: WriteState { fence, .. }, .. } = &mut *self.state.lock();
            let inode = inodes.get(ino)?;
            if let Some(errno) =
                inode.writes.refused().filter(|_| inode.open.writers() > 0 && inode.is_named())
            {
                fence.tell(ino);
                return Err(errno);
            } else if fence.losses.is_empty() || !inode.is_named() {
                return Ok(());
            }
            inode.stat.path.clone()
        };
        self.admit(intent(&path)).await
    }

    /// A file that was refused whole has no name, so the kernel ends its removal at the look-up. That counts too.
    pub fn note_missing(&self, parent: u64, name: &OsStr, unlinks: impl FnOnce() -> bool) {
        if self.state.lock().writes.fence.losses.is_empty() {
            return;
        }
        let path = self.path_in(parent, name);
        // One that had a name may be missing because it was renamed.
        let may_end = |loss: &Loss| loss.born.is_none() || loss.is_told;
        let is_lost = |path: &Path| self.state.lock().writes.fence.losses.get(path).is_some_and(may_end);
        if let Some(path) = path.filter(|path| is_lost(path) && unlinks()) {
            self.state.lock().writes.fence.forget(&path);
        }
    }

    /// Forgets the losses that no longer hold changes back. True if the container has all the files that it may.
    pub(in crate::volume) async fn review_losses(&self) -> Result<bool> {
        if self.state.lock().writes.fence.losses.is_empty() {
            return Ok(false);
        }
        // What was queued behind them is refused first.
        self.drain().await;
        let losses = self.state.lock().writes.fence.losses.clone();
        let found = self.session.latest().stat_many(losses.keys()).await.map_err(errno)?;
        let quota = self.session.quota().await.map_err(errno)?;
        let lacks_files = quota.is_some_and(|(quota, has)| quota.files.is_some_and(|most| has.files >= most));
        let bytes_left = quota.and_then(|(quota, has)| Some(quota.bytes?.saturating_sub(has.bytes)));
        let mut is_hopeless = false;
        for ((path, loss), found) in losses.iter().zip(found) {
            let is_gone =
                match loss.born.filter(|&born| found.is_none_or(|now| !now.lineage.admits(born, true))) {
                    Some(born) => !self.may_have_moved(path, born, loss).await?,
                    None => false,
                };
            let holds_refusal =
                |inode: &mut Inode| inode.open.writers() > 0 && inode.writes.refused().is_some();
            let is_open = self.state.lock().inodes.get(loss.ino).is_ok_and(holds_refusal);
            if !is_gone {
                is_hopeless |= is_open
                    || !loss.is_told
                    || (lacks_files && loss.born.is_none())
                    || bytes_left.is_some_and(|left| left < loss.len as u64)
                    || self.session.try_room(loss.len).await.is_err();
            }
            if is_gone {
                self.state.lock().writes.fence.forget(path);
            } else if !is_hopeless {
                self.state.lock().writes.fence.losses.remove(path);
            }
        }
        Ok(lacks_files)
    }

    /// Whether a rename may have taken the file that began at `born`. The site forgets that after the retention window.
    async fn may_have_moved(&self, path: &Path, born: OrderKey, loss: &Loss) -> Result<bool> {
        let is_unknown = !loss.is_told && !self.is_remembered(loss.at);
        if is_unknown || self.session.fate(path, born, Some(born)).await.map_err(errno)? != Fate::Stays {
            self.state.lock().writes.fence.moved.insert(path.clone());
        }
        Ok(self.state.lock().writes.fence.moved.contains(path))
    }
}

impl OpenFile {
    /// Comes before a `write`.
    pub async fn admit(&self) -> Result<()> {
        self.volume.admit_to(self.ino, |_| Intent::Change).await
    }

    /// Like [`Self::sync`], but also fails for a write that the file lost before it was opened.
    pub async fn fsync(&self) -> Result<()> {
        self.sync().await?;
        if self.volume.state.lock().writes.fence.losses.values().any(|loss| !loss.is_told) {
            self.volume.review_losses().await?;
        }
        let State { inodes, writes: WriteState { fence, .. }, .. } = &mut *self.volume.state.lock();
        let inode = inodes.get(self.ino)?;
        let names = inode.targets();
        let is_its_own =
            |loss: &&Loss| loss.born.is_none() || names.iter().any(|(_, born)| *born == loss.born);
        let own = fence.unreported.get(&self.ino).and_then(|losses| losses.values().find(is_its_own));
        // Any file may be the one that was renamed.
        let astray = fence.losses.iter().find(|(path, _)| fence.is_astray(path)).map(|(_, loss)| loss);
        own.or(astray).map_or(Ok(()), |loss| Err(loss.errno))
    }

    /// A write that fails since someone else has ended the file fails its `close` and the mount's end too.
    pub fn note_if_stale(&self, errno: Errno) {
        let stale_path =
            |inode: &mut Inode| matches!(inode.link, Link::Stale).then(|| inode.stat.path.clone());
        let path = self.volume.state.lock().inodes.get(self.ino).ok().and_then(stale_path);
        if let Some(path) = path.filter(|_| errno == Errno::ESTALE) {
            self.volume.report(&path, Witness::File(self.ino), Error::Stale(path.clone()).to_string(), errno);
        }
    }

    /// An append that the program was told had worked could not be queued.
    pub(in crate::volume) fn lose_append(&self, errno: Errno) {
        let is_known = |inode: &mut Inode| inode.writes.refused().is_some();
        if errno == Errno::ESTALE {
            self.note_if_stale(errno);
        } else if !self.volume.state.lock().inodes.get(self.ino).is_ok_and(is_known) {
            self.lose("an append", errno);
        }
    }

    /// Counts bytes that were never queued as a write that the site has refused.
    fn lose(&self, what: &str, errno: Errno) {
        let (volume, ino) = (&self.volume, self.ino);
        let path = {
            let State { inodes, writes: WriteState { fence, .. }, .. } = &mut *volume.state.lock();
            let Ok(inode) = inodes.get(ino) else { return };
            if matches!(inode.link, Link::Unlinked(_)) {
                // Nobody else would have seen them, so they hold no marker back.
                inode.writes.refuse(errno);
                return;
            }
            let born = inode.stat.lineage.opening().filter(|&born| Some(born) != UNSTAMPED);
            fence.raise(
                &inode.stat.path,
                Loss { ino, born, len: 0, errno, is_told: false, at: Instant::now() },
            );
            inode.stat.path.clone()
        };
        let cause = format!("{what}: {}", std::io::Error::from_raw_os_error(errno.code()));
        volume.report(&path, Witness::File(ino), cause, errno);
    }

    /// Passes on an outcome that the program is going to get.
    pub fn telling(&self, outcome: Result<()>) -> Result<()> {
        outcome.inspect_err(|_| self.volume.state.lock().writes.fence.tell(self.ino))
    }
}

/// Changes of a mapping. Unless they are queued, they are lost: the kernel tells no program, and does not send them again.
pub struct WriteBack<'a> {
    pub file: &'a OpenFile,
    pub outcome: Result<()>,
}

impl Drop for WriteBack<'_> {
    fn drop(&mut self) {
        if let Err(errno) = self.outcome {
            self.file.lose("a mapping's changes", errno);
        }
    }
}
