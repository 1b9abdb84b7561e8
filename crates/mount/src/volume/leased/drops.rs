//! Makes the kernel drop what a change has outdated, and waits for proof that it has.
//!
//! A notice drops attributes at once. A name has gone when the first of these has happened:
//! - The kernel has given its inode up, as it does on request unless that is in use.
//! - Its time-out has passed, counted from the [receipts](super::receipts) of all answers that gave it.
//! - It has been [unhashed](super::unhash), which needs its directory's lock.

use std::pin::pin;
use std::time::{Duration, Instant};

use fuser::INodeNo;
use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use plait_client::Path;

use super::kept::{NAME_TIME, Name};
use super::receipts::kernel_time;
use crate::cache::parent_of;
use crate::volume::{State, Volume};

const CHECK_EVERY: Duration = Duration::from_millis(2);

/// How much of an answer is outdated.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outdated {
    Attributes,
    /// Those of a directory, which no longer lets its user in.
    Access,
    /// The name may stand for something else.
    Name,
    /// It surely does.
    Gone,
}

struct Pending {
    path: Path,
    name: Name,
    has_name: bool,
    has_attributes: bool,
    /// No program would miss its path.
    may_unhash: bool,
}

#[derive(Default)]
pub struct Drops(Vec<Pending>);

impl Drops {
    pub fn add(&mut self, State { kept, inodes, .. }: &mut State, top: &Path, outdated: Outdated) {
        let all =
            kept.at_or_below(top).take_while(|&(path, _)| path == top || outdated > Outdated::Attributes);
        for (path, name) in all {
            let outdated = if path == top { outdated } else { Outdated::Name };
            let may_be_open = inodes.get(name.ino).is_ok_and(|it| it.stat.is_dir() || it.open.handles() > 0);
            self.0.push(Pending {
                path: path.clone(),
                name: name.clone(),
                has_name: outdated >= Outdated::Name,
                has_attributes: true,
                may_unhash: outdated == Outdated::Gone || (outdated == Outdated::Name && !may_be_open),
            });
        }
    }

    /// For the mtime of the directory that has `path`.
    pub fn add_time_above(&mut self, state: &mut State, path: &Path) {
        self.add(state, &parent_of(path), Outdated::Attributes);
    }

    /// Does what takes no lock, and forgets what has gone. True if that was all.
    fn advance(&mut self, volume: &Volume) -> bool {
        let now = kernel_time();
        self.0.retain_mut(|Pending { path, name, has_name, has_attributes, .. }| {
            if *has_attributes {
                // An inode that the kernel has yet to make misses the notice.
                let are_taken = name.is_gone() || name.attributes.are_taken();
                *has_attributes = !volume.drop_attributes(name.ino) && !are_taken;
            }
            if *has_name || *has_attributes {
                name.name.check_threads();
                name.attributes.check_threads();
            }
            if *has_name && !*has_attributes && (name.is_gone() || name.name.have_expired(NAME_TIME, now)) {
                volume.state.lock().kept.remove(path, name);
                *has_name = false;
            }
            *has_name || *has_attributes
        });
        let names = self.0.iter().filter(|it| it.has_name);
        volume.prune(&names.map(|it| INodeNo(it.name.ino)).collect::<Vec<_>>());
        self.0.is_empty()
    }

    /// Ends when the kernel has none of them.
    pub async fn run(mut self, volume: &Volume) {
        let (Some(leases), began) = (&volume.leases, Instant::now()) else { return };
        // A name keeps its directory in use, and is reached through that.
        self.0.sort_unstable_by(|a, b| b.path.cmp(&a.path));
        let (mut unhashing, mut is_required) = (pin!(Fuse::terminated()), false);
        loop {
            let has_forgotten = leases.has_forgotten.notified();
            if self.advance(volume) {
                return;
            }
            let is_overdue = |it: &Pending| {
                began.elapsed() > NAME_TIME && (it.has_attributes || !it.name.name.are_taken())
            };
            let is_worth_it = |it: &Pending| began.elapsed() >= CHECK_EVERY && it.may_unhash;
            let overdue = self.0.iter().position(is_overdue).filter(|_| !is_required);
            if let Some(at) =
                overdue.or(self.0.iter().position(is_worth_it).filter(|_| unhashing.is_terminated()))
            {
                (self.0[at].may_unhash, is_required) = (false, overdue.is_some());
                let (path, name) = (self.0[at].path.clone(), self.0[at].name.clone());
                let unhash =
                    async move { volume.unhash(&path, &name, is_required).await.then_some((path, name)) };
                unhashing.set(unhash.fuse());
            }
            tokio::select! {
                unhashed = &mut unhashing => {
                    is_required = false;
                    if let Some((path, name)) = unhashed {
                        // The directory's lock was free only once the kernel had made the inode.
                        volume.drop_attributes(name.ino);
                        volume.state.lock().kept.remove(&path, &name);
                        self.0.retain(|it| (&it.path, it.name.ino) != (&path, name.ino));
                    }
                }
                _ = tokio::time::timeout(CHECK_EVERY, has_forgotten) => {}
            }
        }
    }
}

impl Volume {
    /// False if the kernel does not have the inode. `fuser` does not tell that.
    pub(super) fn drop_attributes(&self, ino: u64) -> bool {
        const INVAL_INODE: u32 = 2;
        let (header, rest) = ([40, INVAL_INODE], [0, ino, crate::lease::NO_PAGES as u64, 0]);
        let notice =
            [header.map(u32::to_ne_bytes).as_flattened(), rest.map(u64::to_ne_bytes).as_flattened()].concat();
        self.device
            .get()
            .is_none_or(|device| rustix::io::write(device, &notice) != Err(rustix::io::Errno::NOENT))
    }

    /// Asks the kernel to give up those of the inodes that nothing uses. Before 6.18 it cannot.
    pub(super) fn prune(&self, inodes: &[INodeNo]) {
        if let Some(kernel) = self.kernel.get().filter(|_| !inodes.is_empty()) {
            _ = kernel.prune(inodes);
        }
    }

    /// The kernel has given up so many look-ups of the inode.
    pub fn forget(&self, ino: u64, lookups: u64) {
        let State { inodes, kept, .. } = &mut *self.state.lock();
        let path = inodes.get(ino).map(|inode| inode.stat.path.clone());
        inodes.forget(ino, lookups);
        if let (Some(leases), Ok(path), Err(_)) = (&self.leases, path, inodes.get(ino))
            && kept.note_gone(path, ino)
        {
            leases.has_forgotten.notify_waiters();
        }
    }
}
