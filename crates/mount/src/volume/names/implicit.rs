//! An implicit directory goes with its last file. One that `mkdir` relies on must stay, as on a local disk.

use std::ffi::OsStr;

use fuser::{AccessFlags, Errno};
use plait_client::{Path, Stat};
use plait_model::late::Fate;

use super::successors::is_implicit;
use crate::errors::{Result, errno};
use crate::volume::Volume;

impl Volume {
    /// Whether `name` is an implicit directory, or was one a moment ago.
    pub fn was_implicit(&self, parent: u64, name: &OsStr) -> bool {
        self.path_in(parent, name).is_some_and(|path| self.just_found(&path).is_some())
    }

    fn just_found(&self, path: &Path) -> Option<(u64, Stat)> {
        let inodes = &mut self.state.lock().inodes;
        let ino = inodes.at(path)?;
        let inode = inodes.get(ino).ok()?;
        (is_implicit(inode) && inode.dir.is_just_found()).then(|| (ino, inode.stat.clone()))
    }

    /// Makes it explicit for a `mkdir` of it or, with `is_above`, below it. For that it may have emptied just now.
    pub async fn keep_dir(&self, parent: u64, name: &OsStr, is_above: bool) -> Result<()> {
        let _pin = self.pin_name(parent, name).await;
        let (_, path) = self.child(parent, name, AccessFlags::X_OK).await?;
        let Some((ino, last)) = self.just_found(&path) else { return Ok(()) };
        let (claim, found) = self.reserve(parent, &path, false).await?;
        let mut dir = match found {
            Some(found) if found.is_dir() => found,
            None if is_above && self.fate_of(ino).await? == Some(Fate::Stays) => last,
            _ => return Ok(()),
        };
        self.follow_entries(&mut dir).await?;
        self.make_explicit(&mut self.state.lock(), &dir)?;
        self.drain().await;
        claim.release().await.map_err(errno)
    }

    /// What became of a directory that is missing, unless something else has its name.
    async fn fate_of(&self, ino: u64) -> Result<Option<Fate>> {
        let (path, since) = {
            let inodes = &mut self.state.lock().inodes;
            let inode = inodes.get(ino)?;
            let since = inode.stat.lineage.born.or(inode.dir.anchor.as_ref().map(|anchor| anchor.since));
            let Some(since) = since.filter(|_| inode.is_named()) else { return Ok(None) };
            (inode.stat.path.clone(), since)
        };
        self.session.fate_of_dir(&path, since).await.map(Some).map_err(errno)
    }

    /// Whether it is an implicit directory that has ended with its last file, just after a look-up had found it.
    pub(in crate::volume) async fn has_just_emptied(&self, ino: u64) -> Result<bool> {
        if !self.state.lock().inodes.get(ino).map(|it| is_implicit(it) && it.dir.is_just_found())? {
            return Ok(false);
        }
        let stays = self.fate_of(ino).await? == Some(Fate::Stays);
        self.state.lock().inodes.get(ino).map(|it| if it.is_named() { stays } else { it.dir.was_emptied })
    }

    /// The error for a name in a directory that is missing. If that has only moved, the name may well exist.
    pub(in crate::volume) async fn missing_from(&self, ino: u64) -> Errno {
        match self.fate_of(ino).await {
            Ok(Some(Fate::Stays | Fate::Deleted)) => Errno::ENOENT,
            _ => Errno::ESTALE,
        }
    }
}
