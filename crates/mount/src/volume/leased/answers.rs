//! Look-ups from memory, and how long the kernel may keep an answer.

use std::ffi::OsStr;
use std::time::{Duration, Instant};

use fuser::AccessFlags;
use futures::FutureExt;
use plait_client::{Horizon, Path, Stat};

use super::Subject;
use super::kept::{LONGEST, MARGIN, Name};
use crate::aliases;
use crate::cache::{Asked, parent_in, parent_of};
use crate::inodes::ROOT;
use crate::volume::{NAME, Node, State, Volume};

/// How long the kernel may keep a name or a miss, and the attributes.
#[derive(Clone, Copy, Default)]
pub struct Keep {
    pub name: Duration,
    pub attributes: Duration,
}

const FOR_EVER: Duration = Duration::from_secs(1 << 24);

impl State {
    /// The last moment by which all that the session had seen was checked. What it knew then can be shown at once.
    pub(super) fn last_checked(&mut self, now: Asked) -> Asked {
        if now.horizon.unchecked <= self.cache.watched.checked {
            self.kept.checked_at = self.kept.checked_at.max(Some(now.at));
        }
        self.kept.checked_at.map_or(now, |at| Asked {
            at,
            horizon: Horizon { unchecked: 0, ..now.horizon },
            ..now
        })
    }
}

impl Volume {
    /// What is at `path` and how long that is leased, if the inodes agree with it.
    fn leased(&self, state: &mut State, path: &Path, now: Asked) -> Option<(Option<Stat>, Duration)> {
        state.last_used = now.at;
        let now = state.last_checked(now);
        let lease = self.lease_in_place(state, Subject::name(state, path), now)?;
        let (found, _) = state.cache.covered(path, now)?;
        let is_plain =
            |stat: &Stat| stat.ties.names().is_empty() && stat.ties.unlisted == 0 && !stat.hides_file();
        let agrees = match state.inodes.at(path).and_then(|ino| state.inodes.get(ino).ok()) {
            Some(inode) => Some(&inode.stat) == found && inode.twins.is_empty(),
            // An implicit directory's inode needs an anchor.
            None => found.is_none_or(|stat| stat.last.is_some()),
        };
        let is_settled = state.cache.written(path) <= now.acknowledged && aliases::original(path).is_none();
        (agrees && is_settled && found.is_none_or(is_plain)).then(|| (found.cloned(), lease))
    }

    /// Notes that the kernel is about to get this answer, which is leased for so long.
    fn keep(state: &mut State, parent: u64, path: &Path, node: Option<&Node>, lease: Duration) -> Keep {
        let time = lease.saturating_sub(MARGIN).min(state.cache.watched.remaining()).min(LONGEST);
        let is_dir = node.is_some_and(|node| node.stat.is_dir());
        let is_worth_it = (is_dir || state.cache.watched.is_calm(parent_in(path.as_bytes())))
            && (node.is_some() || state.kept.is_missed_often(path));
        if time.is_zero() || !is_worth_it || !state.kept.admits(path) {
            return Keep::default();
        }
        let inode = node.and_then(|node| state.inodes.get(node.ino).ok());
        // A directory's mtime takes another question.
        let has_attributes = !is_dir && inode.as_ref().is_some_and(|inode| inode.open.writers() == 0);
        let was_kept =
            state.kept.get(path).and_then(|it| Some(it.found.as_ref()?.0)) == node.map(|it| it.ino);
        let is_made = was_kept || inode.is_some_and(|inode| inode.writes.written() > 0);
        let (now, found) = (Instant::now(), node.map(|node| (node.ino, node.stat.clone())));
        let made_by = (has_attributes && !is_made).then_some(now + MARGIN);
        state.kept.add(path, Name { parent, found, until: now + time + MARGIN, made_by });
        Keep { name: time, attributes: if has_attributes { time } else { Duration::ZERO } }
    }

    /// A look-up that waits for nothing, if a lease allows that. The kernel may hold the directory's lock, which
    /// dropping a name needs. So while names are being dropped, this gives the state from before.
    pub fn lookup_leased(&self, parent: u64, name: &OsStr) -> Option<(Option<Node>, Keep)> {
        let is_snapshot = self.session.is_snapshot();
        if (self.leases.is_none() && !is_snapshot) || name.len() > NAME {
            return None;
        }
        let _pin = self.pin_name(parent, name).now_or_never()?;
        let (path, now) = (self.path_in(parent, name)?, self.now());
        let state = &mut *self.state.lock();
        self.permit(&state.inodes.get(parent).ok()?.stat, AccessFlags::X_OK).ok()?;
        let (found, lease) = match is_snapshot {
            true => (
                state.cache.stat(&path, now).filter(|it| it.iter().all(|it| it.ties.names().is_empty()))?,
                None,
            ),
            false => self.leased(state, &path, now).map(|(found, lease)| (found, Some(lease)))?,
        };
        let node = found.map(|stat| {
            let (ino, inode) = state.inodes.remember(&stat);
            inode.open.kernel_size = stat.size;
            inode.dir.note_found();
            Node::of(ino, inode)
        });
        let keep = match lease {
            Some(lease) => Self::keep(state, parent, &path, node.as_ref(), lease),
            None => of_snapshot(node.as_ref()),
        };
        Some((node, keep))
    }

    /// For what any other look-up has found.
    pub fn keep_found(&self, parent: u64, name: &OsStr, node: Option<&Node>) -> Keep {
        if self.session.is_snapshot() {
            return of_snapshot(node);
        }
        let Some(path) = self.leases.as_ref().and_then(|_| self.path_in(parent, name)) else {
            return Keep::default();
        };
        let (now, state) = (self.now(), &mut *self.state.lock());
        match self.leased(state, &path, now) {
            Some((found, lease))
                if found.as_ref() == node.map(|it| &it.stat)
                    && state.inodes.at(&path) == node.map(|it| it.ino) =>
            {
                Self::keep(state, parent, &path, node, lease)
            }
            _ => Keep::default(),
        }
    }

    /// For the answer to a `stat`.
    pub fn keep_attributes(&self, node: &Node) -> Option<Duration> {
        if self.session.is_snapshot() {
            return Some(FOR_EVER);
        }
        let (path, now, state) = (&node.stat.path, self.now(), &mut *self.state.lock());
        let (found, mut lease) = match node.ino {
            ROOT => (Some(state.inodes.get(ROOT).ok()?.stat.clone()), Duration::MAX),
            _ => self.leased(state, path, now).filter(|_| state.inodes.at(path) == Some(node.ino))?,
        };
        let found = Node { stat: found?, ..*node };
        if found.stat.is_dir() {
            lease = lease.min(self.lease(state, Subject::Entries(path.as_bytes())));
            let mut dated = found.stat.clone();
            state.cache.follow_entries(&mut dated);
            let is_same =
                (dated.mtime, dated.mode, &dated.meta) == (node.stat.mtime, node.stat.mode, &node.stat.meta);
            (is_same && state.cache.covers_entry_time(path, now)).then_some(())?;
        } else if found.stat != node.stat {
            return None;
        }
        let parent = state.inodes.at(&parent_of(path))?;
        let keep = Self::keep(state, parent, path, Some(&found), lease);
        state.kept.note_made(path);
        Some(if found.stat.is_dir() { keep.name } else { keep.attributes })
    }

    /// Comes first in a request that opens or changes the inode. True if the kernel may go on with its attributes.
    pub fn note_used(&self, ino: u64) -> bool {
        let State { inodes, kept, .. } = &mut *self.state.lock();
        let Ok(inode) = inodes.get(ino) else { return false };
        kept.note_made(&inode.stat.path);
        (self.session.is_snapshot() || kept.get(&inode.stat.path).is_some())
            && inode.stat.size < crate::volume::files::SPARSE
    }
}

fn of_snapshot(node: Option<&Node>) -> Keep {
    let is_dir = node.is_some_and(|node| node.stat.is_dir());
    Keep { name: FOR_EVER, attributes: if is_dir { Duration::ZERO } else { FOR_EVER } }
}
