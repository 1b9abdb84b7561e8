//! Look-ups from memory, and how long the kernel may keep an answer.

use std::ffi::OsStr;
use std::time::Duration;

use fuser::AccessFlags;
use futures::FutureExt;
use plait_client::{Horizon, Path, Stat};

use super::kept::{LONGEST, MARGIN, NAME_TIME};
use super::{Asker, Subject};
use crate::aliases;
use crate::cache::{Asked, parent_in, parent_of};
use crate::inodes::ROOT;
use crate::volume::{NAME, Node, State, Volume};

/// How long the kernel may keep a name, and the attributes.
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
            Some(inode) if inode.linked_names.is_empty() => {
                // The inode of a file that the mount has written has only what that could predict.
                let is_predicted = inode.stat.lineage.digest == 0 && inode.open.handles() == 0;
                if let Some(found) =
                    found.filter(|found| is_predicted && crate::cache::agrees(&inode.stat, found))
                {
                    inode.stat.clone_from(found);
                }
                Some(&inode.stat) == found
            }
            Some(_) => false,
            // An implicit directory's inode needs an anchor.
            None => found.is_none_or(|stat| stat.last.is_some()),
        };
        let is_settled = state.cache.written(path) <= now.acknowledged && aliases::original(path).is_none();
        (agrees && is_settled && found.is_none_or(is_plain)).then(|| (found.cloned(), lease))
    }

    /// Comes first in each request that its thread waits for.
    pub fn note_request(&self, thread: u32) {
        self.leases.iter().for_each(|leases| leases.receipts.note_request(thread));
    }

    /// Notes that `thread` is about to get this answer, and says how much of `wanted` its lease allows.
    fn keep(
        &self,
        state: &mut State,
        (asker, parent): (Asker, u64),
        node: &Node,
        lease: Duration,
        wanted: Keep,
    ) -> Keep {
        let time = lease.saturating_sub(MARGIN).min(state.cache.watched.remaining());
        let keep = Keep { name: wanted.name.min(time), attributes: wanted.attributes.min(time) };
        let is_worth_it = !keep.name.max(keep.attributes).is_zero()
            && (node.stat.is_dir() || state.cache.watched.is_calm(parent_in(node.stat.path.as_bytes())));
        let Some(leases) = self.leases.as_ref().filter(|_| is_worth_it && state.kept.admits(&node.stat))
        else {
            return Keep::default();
        };
        let receipt = leases.receipts.expect(asker, self.root.get().is_some());
        state.kept.entry(parent, node.ino, &node.stat).add_answer(&receipt, keep);
        keep
    }

    fn keep_name(&self, state: &mut State, asker: (Asker, u64), node: &Node, lease: Duration) -> Keep {
        let Ok(inode) = state.inodes.get(node.ino) else { return Keep::default() };
        let wanted = match node.stat.is_dir() {
            // Its mtime takes another question.
            true => Keep { name: NAME_TIME, attributes: Duration::ZERO },
            false if inode.open.writers() > 0 => Keep::default(),
            // A file that has just been written is likely to be renamed.
            false if inode.is_just_made() => Keep { name: Duration::ZERO, attributes: LONGEST },
            false => Keep { name: NAME_TIME, attributes: LONGEST },
        };
        self.keep(state, asker, node, lease, wanted)
    }

    /// A look-up that waits for nothing, if a lease allows that. The kernel may hold the directory's lock, which
    /// dropping a name can need. So while names are being dropped, this gives the state from before.
    pub fn lookup_leased(&self, asker: Asker, parent: u64, name: &OsStr) -> Option<(Option<Node>, Keep)> {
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
            Some(lease) => {
                node.as_ref().map(|it| self.keep_name(state, (asker, parent), it, lease)).unwrap_or_default()
            }
            None => of_snapshot(node.as_ref()),
        };
        Some((node, keep))
    }

    /// For what any other look-up has found.
    pub fn keep_found(&self, thread: u32, parent: u64, name: &OsStr, node: Option<&Node>) -> Keep {
        if self.session.is_snapshot() {
            return of_snapshot(node);
        }
        let Some((path, node)) = self.leases.as_ref().and_then(|_| self.path_in(parent, name)).zip(node)
        else {
            return Keep::default();
        };
        let (now, state) = (self.now(), &mut *self.state.lock());
        match self.leased(state, &path, now) {
            Some((Some(found), lease)) if found == node.stat && state.inodes.at(&path) == Some(node.ino) => {
                self.keep_name(state, (thread.into(), parent), node, lease)
            }
            _ => Keep::default(),
        }
    }

    /// For the answer to a `stat`.
    pub fn keep_attributes(&self, thread: u32, node: &Node) -> Option<Duration> {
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
        let is_written = state.inodes.get(node.ino).ok()?.open.writers() > 0;
        let wanted = Keep { name: Duration::ZERO, attributes: LONGEST };
        (!is_written).then(|| self.keep(state, (thread.into(), parent), &found, lease, wanted).attributes)
    }

    /// Whether the kernel may go on with the inode's attributes once it has opened it for reading.
    pub fn keeps_attributes(&self, ino: u64) -> bool {
        let State { inodes, kept, .. } = &mut *self.state.lock();
        let Ok(inode) = inodes.get(ino) else { return false };
        (self.session.is_snapshot() || kept.has(&inode.stat.path))
            && inode.stat.size < crate::volume::files::SPARSE
    }
}

fn of_snapshot(node: Option<&Node>) -> Keep {
    // A directory's mtime and a count of links each take another question.
    let is_partial = node.is_some_and(|node| node.stat.is_dir() || !node.stat.ties.names().is_empty());
    Keep { name: FOR_EVER, attributes: if is_partial { Duration::ZERO } else { FOR_EVER } }
}
