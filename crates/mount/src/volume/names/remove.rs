//! Removing names.

use std::ffi::OsStr;
use std::sync::Arc;

use fuser::{AccessFlags, Errno};
use plait_client::{Claim, Path, Stat};
use tokio::sync::OwnedRwLockWriteGuard;

use super::claims::release_after;
use crate::backlog::Edit;
use crate::errors::{Result, ensure};
use crate::inodes::Link;
use crate::volume::Volume;

impl Volume {
    /// The inode at `path`, if a program has it open.
    fn open_at(&self, path: &Path) -> Option<u64> {
        let inodes = &mut self.state.lock().inodes;
        inodes.at(path).filter(|&ino| inodes.get(ino).is_ok_and(|inode| inode.open.handles() > 0))
    }

    /// Keeps the bytes of an open file that is about to lose its name. Nobody may write meanwhile.
    pub(super) async fn preserve(&self, path: &Path) -> Result<()> {
        let Some(ino) = self.open_at(path) else { return Ok(()) };
        // `ESTALE` means that someone else has taken the name from it already.
        self.version(ino).await.map(drop).or_else(|errno| ensure(errno == Errno::ESTALE, errno))
    }

    /// Likewise for something that must be there, and be a directory or not.
    async fn reserve_existing(&self, path: &Path, is_dir: bool) -> Result<Claim> {
        let (claim, found) = self.reserve(path).await?;
        let is_same_kind = found.ok_or(Errno::ENOENT)?.is_dir() == is_dir;
        ensure(is_same_kind, if is_dir { Errno::ENOTDIR } else { Errno::EISDIR }).map(|()| claim)
    }

    pub async fn unlink(self: &Arc<Self>, parent: u64, name: &OsStr) -> Result<()> {
        self.outwait_early(parent, name).await?;
        let shared = self.pin_name(parent, name).await;
        let (dir, path) = self.child(parent, name, AccessFlags::W_OK).await?;
        let claim = self.reserve_existing(&path, false).await?;
        self.admit_removal(parent, &path).await?;
        let (removed, path) = if self.open_at(&path).is_none() {
            let removed = self.remove(&dir, &path, claim, None);
            drop(shared);
            (removed, path)
        } else {
            // Whoever has the paths may be waiting for the claim.
            drop((claim, shared));
            let alone = self.names.paths.clone().write_owned().await;
            let (dir, path) = self.child(parent, name, AccessFlags::W_OK).await?;
            let claim = self.reserve_existing(&path, false).await?;
            self.drain().await;
            self.admit_removal(parent, &path).await?;
            self.preserve(&path).await?;
            (self.remove(&dir, &path, claim, Some(alone)), path)
        };
        removed?.await?;
        self.free_lost_names().await;
        self.announce_entry(&path).await
    }

    pub async fn rmdir(self: &Arc<Self>, parent: u64, name: &OsStr) -> Result<()> {
        self.outwait_early(parent, name).await?;
        let _pin = self.pin_name(parent, name).await;
        let (dir, path) = self.child(parent, name, AccessFlags::W_OK).await?;
        let claim = self.reserve_existing(&path, true).await?;
        self.catch_up_everywhere().await?;
        ensure(self.list(&path).await?.0.is_empty(), Errno::ENOTEMPTY)?;
        self.admit_removal(parent, &path).await?;
        // A file's listing is empty too, and other interfaces put one there without a claim.
        ensure(self.stat(&path).await?.ok_or(Errno::ENOENT)?.is_dir(), Errno::ENOTDIR)?;
        self.remove(&dir, &path, claim, None)?.await?;
        futures::try_join!(self.announce_dir(&path), self.announce_entry(&path)).map(drop)
    }

    /// The release of the claim announces it. With the paths held `alone`, the inode keeps its name until the site has
    /// taken the delete.
    pub(in crate::volume) fn remove(
        self: &Arc<Self>,
        dir: &Stat,
        path: &Path,
        claim: Claim,
        alone: Option<OwnedRwLockWriteGuard<()>>,
    ) -> Result<impl Future<Output = Result<()>> + use<>> {
        let state = &mut *self.state.lock();
        self.make_explicit(state, dir)?;
        let ino = state.inodes.at(path);
        if alone.is_none() {
            state.inodes.unlink(path);
        }
        let (deleted, volume, path) =
            (self.commit(state, path, None, Edit::Delete), self.clone(), path.clone());
        let removal = async move {
            let outcome = deleted.await;
            let inodes = &mut volume.state.lock().inodes;
            if outcome.is_ok() && alone.is_some() {
                inodes.unlink(&path);
            } else if let Err(errno) = outcome
                && let Some(inode) = ino.and_then(|ino| inodes.get(ino).ok())
                && matches!(inode.link, Link::Unlinked(_))
            {
                // The file lives on, and a program may have opened it meanwhile.
                inode.link = Link::Stale;
                inode.writes.refuse(errno);
            }
            outcome
        };
        Ok(release_after(removal, claim))
    }
}
