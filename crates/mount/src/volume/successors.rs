//! A directory that someone else has renamed or removed is not the one that takes its name.
//!
//! Where a directory began does not tell: two sites can make one side by side, and an implicit one has no beginning.

use plait_client::{Path, Stat};
use plait_model::late::Fate;

use super::{State, Volume};
use crate::errors::{Result, errno};
use crate::inodes::{Inode, Link};
use crate::predict::UNSTAMPED;

pub(super) fn is_implicit(inode: &Inode) -> bool {
    inode.stat.is_dir() && inode.stat.last.is_none() && !inode.stat.path.is_root()
}

impl Volume {
    /// Notes from when the inode stands for an implicit directory that has just been found.
    pub(super) fn anchor(&self, inode: &mut Inode) {
        if is_implicit(inode) && inode.anchor.is_none() {
            inode.anchor = Some((self.session.highest_key(), Some(self.now())));
        }
    }

    /// Whether the inode at `path` may have a successor that looks the same.
    pub(super) fn may_have_double(&self, state: &mut State, path: &Path) -> bool {
        let inode = state.inodes.at(path).and_then(|ino| state.inodes.get(ino).ok());
        let anchor = inode.filter(|inode| is_implicit(inode)).and_then(|inode| inode.anchor);
        anchor.is_some_and(|(_, checked)| !state.cache.trust.allows(checked, self.now()))
    }

    /// Takes the name from a directory's inode if `found`, which is there now, is another directory.
    pub(super) async fn yield_to_successor(&self, ino: u64, found: &Stat) -> Result<()> {
        let since = {
            let inodes = &mut self.state.lock().inodes;
            let Ok(inode) = inodes.get(ino) else { return Ok(()) };
            let born = inode.stat.lineage.born;
            match inode.stat.is_dir() && found.is_dir() {
                true if is_implicit(inode) => inode.anchor.map(|(since, _)| since),
                true => born.filter(|_| born != UNSTAMPED && born != found.lineage.born),
                false => None,
            }
        };
        let Some(since) = since else { return Ok(()) };
        let asked = self.now();
        let has_gone = match self.session.fate_of_dir(&found.path, since).await.map_err(errno)? {
            Fate::Renamed | Fate::Carried => true,
            // A removal does not end a directory in which others have made names meanwhile.
            Fate::Deleted => found.last.is_some(),
            Fate::Stays => false,
        };
        let inodes = &mut self.state.lock().inodes;
        if has_gone && inodes.at(&found.path) == Some(ino) {
            inodes.detach(&found.path, |_| Link::Stale);
        } else if let Ok(inode) = inodes.get(ino) {
            let since = if is_implicit(inode) { since } else { self.session.highest_key() };
            inode.anchor = found.last.is_none().then_some((since, Some(asked)));
        }
        Ok(())
    }
}
