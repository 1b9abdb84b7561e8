//! Making names.

use std::ffi::OsStr;
use std::sync::Arc;

use fuser::{AccessFlags, Errno};
use plait_client::{Attrs, Kind, Path, Stat};

use crate::backlog::{Edit, Witness};
use crate::errors::{Result, ensure};
use crate::inodes::Link;
use crate::volume::writes::Intent;
use crate::volume::{NAME, Node, State, Volume};

impl Volume {
    /// The path for a new name, which the kernel has just found to be free.
    pub(in crate::volume) async fn vacancy(&self, parent: u64, name: &OsStr) -> Result<Path> {
        ensure(name.len() <= NAME, Errno::ENAMETOOLONG)?;
        let (_, path) = self.child(parent, name, AccessFlags::W_OK).await?;
        self.admit(Intent::Create(&path)).await?;
        self.room().await;
        Ok(path)
    }

    /// Gives the kernel the inode of something that it has just made.
    pub(in crate::volume) fn adopt(state: &mut State, stat: Stat) -> Node {
        state.inodes.detach(&stat.path, |_| Link::Stale);
        Node { ino: state.inodes.remember(&stat).0, stat, links: 1, linked_at: None }
    }

    /// Makes anything but an open file. A symlink's `data` is its target.
    pub async fn make(
        self: &Arc<Self>,
        parent: u64,
        name: &OsStr,
        kind: Kind,
        mode: u16,
        data: Vec<u8>,
    ) -> Result<Node> {
        let _pin = self.pin_name(parent, name).await;
        let path = self.vacancy(parent, name).await?;
        let claim = self.claim(parent, &path).await?;
        let edit = Edit::Put(Attrs { kind, mode: Some(mode), ..Attrs::default() }, data);
        let (stat, made) = {
            let state = &mut *self.state.lock();
            (state.cache.predict(&path, &edit).stat, self.commit(state, &path, None, edit))
        };
        self.release_after(made, claim, &path).await?;
        Ok(Self::adopt(&mut self.state.lock(), stat.ok_or(Errno::EIO)?))
    }

    /// A directory that exists only through its children must outlast them, as in POSIX.
    pub(in crate::volume) fn make_explicit(&self, state: &mut State, dir: &Stat) -> Result<()> {
        if dir.hides_file() {
            // The file has its name again, and no alias, once the directory is empty.
            state.cache.clear(self.writes.progress().acknowledged);
        } else if dir.last.is_none() && !dir.path.is_root() {
            let attrs = Attrs { kind: Kind::Directory, mtime: Some(dir.mtime), ..Attrs::default() };
            self.queue(state, &dir.path, None, Witness::Nobody, Edit::Put(attrs, Vec::new()))?;
        }
        Ok(())
    }
}
