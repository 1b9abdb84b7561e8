//! Makes the kernel drop what a change has outdated.
//!
//! Dropping a name takes its directory's lock, and a request that holds that may be waiting for the dropping. So another
//! thread does it, and nobody waits for that longer than the kernel may keep the name.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::time::Instant;

use fuser::{INodeNo, Notifier};
use plait_client::Path;

use crate::cache::{parent_of, split};
use crate::lease::NO_PAGES;
use crate::volume::{State, Volume};

/// How much of an answer is outdated.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Outdated {
    Attributes,
    /// Those of a directory, which may no longer let its user in.
    Access,
    /// The name may stand for something else.
    Name,
    /// It surely does.
    Gone,
}

#[derive(Default)]
pub struct Drops {
    /// Each with its directory. True if it is taken away: that also beats an answer that is on its way, but a program
    /// which has it open no longer finds its path. Otherwise the kernel asks again at the next use.
    names: Vec<(u64, Path, bool)>,
    inodes: Vec<u64>,
    until: Option<Instant>,
}

impl Drops {
    pub fn add(&mut self, state: &mut State, path: &Path, outdated: Outdated) {
        self.add_one(state, path, outdated);
        if outdated > Outdated::Attributes {
            let below = state.kept.at_or_below(path).map(|(below, _)| below).filter(|&below| below != path);
            for below in below.cloned().collect::<Vec<_>>() {
                self.add_one(state, &below, Outdated::Name);
            }
        }
    }

    /// For the mtime of the directory that has `path`.
    pub fn add_time_above(&mut self, state: &mut State, path: &Path) {
        self.add_one(state, &parent_of(path), Outdated::Attributes);
    }

    fn add_one(&mut self, State { kept, inodes, .. }: &mut State, path: &Path, outdated: Outdated) {
        let Some(name) = kept.get(path) else { return };
        let (shown, present) = (name.found.as_ref().map(|&(ino, _)| ino), inodes.at(path));
        self.inodes.extend(shown.into_iter().chain(present));
        let inode = present.or(shown).and_then(|ino| inodes.get(ino).ok());
        let may_be_open = inode.is_some_and(|inode| inode.stat.is_dir() || inode.open.handles() > 0);
        let takes = outdated == Outdated::Gone || (outdated == Outdated::Name && !may_be_open);
        // The directory's lock is free only once the kernel has made the inode.
        if outdated >= Outdated::Name || name.made_by > Some(Instant::now()) {
            self.names.push((name.parent, path.clone(), takes));
            self.until = self.until.max(Some(name.until));
        }
    }

    fn drop_attributes(&self, kernel: &Notifier) {
        self.inodes.iter().for_each(|&ino| _ = kernel.inval_inode(INodeNo(ino), NO_PAGES, 0));
    }

    /// It starts at once. The future waits until the kernel has none of them.
    pub fn start(mut self, volume: &Volume) -> impl Future<Output = ()> + use<> {
        self.inodes.sort_unstable();
        self.inodes.dedup();
        let kernel = volume.kernel.get().inspect(|kernel| self.drop_attributes(kernel)).cloned();
        let dropping = kernel.zip(self.until).map(|(kernel, until)| {
            let drop_names = move || {
                for (parent, path, takes) in &self.names {
                    let (parent, name) = (INodeNo(*parent), OsStr::from_bytes(split(path).1));
                    _ = if *takes {
                        kernel.inval_entry(parent, name)
                    } else {
                        kernel.expire_entry(parent, name)
                    };
                }
                self.drop_attributes(&kernel);
            };
            tokio::time::timeout_at(until.into(), tokio::task::spawn_blocking(drop_names))
        });
        let (stalled_at, began) = (volume.state.lock().kept.stalled_at.clone(), Instant::now());
        async move {
            if let Some(dropping) = dropping
                && dropping.await.is_err()
                && began.elapsed() > super::kept::MARGIN / 2
            {
                *stalled_at.lock() = Some(Instant::now());
            }
        }
    }
}
