//! Removing names.

use std::ffi::OsStr;
use std::sync::Arc;

use fuser::{AccessFlags, Errno};
use plait_client::{Claim, Path, Stat};

use super::linked_names::Heirs;
use super::pins::Pin;
use crate::aliases;
use crate::backlog::Edit;
use crate::errors::{Result, ensure, errno};
use crate::volume::Volume;

impl Volume {
    /// The inode at `path`, if a program has it open.
    pub(super) fn open_at(&self, path: &Path) -> Option<u64> {
        let inodes = &mut self.state.lock().inodes;
        inodes.at(path).filter(|&ino| inodes.get(ino).is_ok_and(|inode| inode.open.handles() > 0))
    }

    /// Keeps the bytes of an open or linked file that is about to lose its name. Nobody may write meanwhile.
    /// The caller keeps the result until the name has gone.
    pub(super) async fn preserve(&self, path: &Path) -> Result<Heirs> {
        let heirs = self.hand_to_linked_names(path).await?;
        let Some(ino) = self.open_at(path) else { return Ok(heirs) };
        // `ESTALE` means that someone else has taken the name from it already.
        self.version(ino).await.map(drop).or_else(|errno| ensure(errno == Errno::ESTALE, errno))?;
        Ok(heirs)
    }

    /// [`Self::reserve`] for something that must be there, and be a directory or not.
    async fn reserve_existing(self: &Arc<Self>, parent: u64, path: &Path, is_dir: bool) -> Result<Claim> {
        let claim = if is_dir { self.reserve(path, true).await } else { self.reserve_in_sweep(path).await }?;
        let found = self.find_reserved(parent, path, &claim).await?.ok_or(Errno::ENOENT)?;
        aliases::refuse(&found)?;
        let is_same_kind = found.is_dir() == is_dir;
        ensure(is_same_kind, if is_dir { Errno::ENOTDIR } else { Errno::EISDIR }).map(|()| claim)
    }

    pub async fn unlink(self: &Arc<Self>, parent: u64, name: &OsStr) -> Result<()> {
        let pin = self.pin_alone(&[(parent, name)], None).await;
        let (dir, path) = self.child(parent, name, AccessFlags::W_OK).await?;
        let claim = self.reserve_existing(parent, &path, false).await?;
        if self.open_at(&path).is_some() {
            self.drain().await;
        }
        self.admit_removal(parent, &path).await?;
        let heirs = self.preserve(&path).await?;
        self.remove(&dir, &path, Edit::Delete, (claim, heirs), pin)?.await?;
        self.free_lost_names().await;
        Ok(())
    }

    pub async fn rmdir(self: &Arc<Self>, parent: u64, name: &OsStr) -> Result<()> {
        let check_empty = async |path: &Path| {
            self.catch_up_everywhere().await?;
            ensure(self.list(path).await?.0.is_empty(), Errno::ENOTEMPTY)?;
            ensure(self.emptied_in(path, &[]).await?.is_empty(), Errno::ENOTEMPTY)
        };
        {
            // A directory that is in use is refused without holding up the calls below it.
            let _pin = self.pin_name(parent, name).await;
            let (_, path) = self.child(parent, name, AccessFlags::W_OK).await?;
            if !self.list_up_to(&path, 0).await?.0.is_empty() {
                check_empty(&path).await?;
            }
        }
        let pin = self.pin_alone(&[(parent, name)], None).await;
        let (dir, path) = self.child(parent, name, AccessFlags::W_OK).await?;
        let claim = self.reserve_existing(parent, &path, true).await?;
        check_empty(&path).await?;
        // Its success shows that the directory has emptied.
        let locked = [Some(parent), self.known_child(parent, name)];
        ensure(self.drop_older_holding(|dir| locked.contains(&Some(dir))).await, Errno::ESTALE)?;
        self.admit_removal(parent, &path).await?;
        // A file's listing is empty too, and other interfaces put one there without a claim.
        ensure(self.look(&path, |_, found| found).await?.ok_or(Errno::ENOENT)?.is_dir(), Errno::ENOTDIR)?;
        self.drain().await;
        let seen = self.session.latest().dir_as_seen(&path).await.map_err(errno)?;
        let removal = self.remove(&dir, &path, Edit::RemoveDir(seen), (claim, Heirs::default()), pin)?;
        let last = self.state.lock().writes.last();
        let announcing = async {
            self.acknowledged(last).await;
            self.announce_dir(&path).await
        };
        futures::try_join!(removal, announcing).map(drop)
    }

    /// The release of the claim announces it. The inode keeps its name until the site has taken the delete.
    fn remove(
        self: &Arc<Self>,
        dir: &Stat,
        path: &Path,
        edit: Edit,
        (claim, heirs): (Claim, Heirs),
        pin: Pin,
    ) -> Result<impl Future<Output = Result<()>> + use<>> {
        let state = &mut *self.state.lock();
        self.make_explicit(state, dir)?;
        let (deleted, volume, name) = (self.commit(state, path, None, edit), self.clone(), path.clone());
        let removal = async move {
            let _pin = pin;
            deleted.await.map(|()| volume.state.lock().inodes.unlink(&name))?;
            heirs.finish(&volume).await;
            Ok(())
        };
        Ok(self.release_after(removal, claim, path))
    }
}
