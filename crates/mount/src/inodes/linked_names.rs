//! Takes in what one view shows of all the names of a hard link.

use std::sync::Arc;

use plait_client::{Path, Stat};
use tokio::sync::{OwnedRwLockWriteGuard, RwLock};

use super::table::{is_still_linked, is_taken_over, update};
use super::{Inode, Inodes};

impl Inode {
    /// Whether each of its names, as they are `now`, may lack a write that another has. Until then its first had all.
    pub fn may_have_forked(&self, now: &[Stat]) -> bool {
        let has_changed =
            |now: &&Stat| self.names().any(|old| old.path == now.path && old.history() != now.history());
        let changed: Vec<_> = now.iter().filter(has_changed).collect();
        let had_all = |name: &&Stat| {
            self.names().any(|old| old.path == name.path && old.history() == self.stat.history())
        };
        changed.iter().any(|name| name.history() != changed[0].history())
            || !(changed.is_empty() || changed.iter().any(had_all))
    }

    /// Holds its writes up until the result is dropped, if it lists a name that it did not list the last time.
    pub fn pause_for_new_names(&mut self) -> Option<OwnedRwLockWriteGuard<()>> {
        let is_new = |name: &Path| !self.listed.contains(name) && self.names().all(|own| own.path != *name);
        if self.open.writers() == 0 || !self.stat.ties.names().iter().any(is_new) {
            return None;
        }
        let pause = Arc::new(RwLock::new(()));
        (self.listed, self.pause) = (self.stat.ties.names().to_vec(), Arc::downgrade(&pause));
        pause.try_write_owned().ok()
    }
}

impl Inodes {
    /// `found` has what is at each of the inode's names. It is read by one that has the most changes.
    pub fn observe_all(&mut self, ino: u64, found: &[(Path, Option<Stat>)]) {
        let Ok(inode) = self.get(ino) else { return };
        let (is_being_written, mut is_taken) = (inode.open.writers() > 0, false);
        let (mut linked, mut others) = (Vec::new(), Vec::new());
        for (path, now) in found {
            match inode.name_mut(path).zip(now.as_ref()).filter(|(old, now)| is_still_linked(old, now)) {
                Some((old, now)) => {
                    // A rewrite of the mount's own may be newer than the view.
                    is_taken |= now.lineage.rewritten >= old.lineage.rewritten && is_taken_over(old, now);
                    update(old, now, is_being_written);
                    linked.push(now);
                }
                None => others.push((path, now.as_ref())),
            }
        }
        if is_taken {
            inode.open.note_takeover();
        }
        let rank = |name: &&Stat| (name.history().writes, name.path == inode.stat.path);
        if let Some(fullest) = linked.into_iter().max_by_key(rank)
            && let Some(linked_name) =
                inode.linked_names.iter_mut().find(|linked_name| linked_name.path == fullest.path)
        {
            std::mem::swap(&mut inode.stat, linked_name);
        }
        others.into_iter().for_each(|(path, now)| self.observe(ino, path, now));
    }
}
