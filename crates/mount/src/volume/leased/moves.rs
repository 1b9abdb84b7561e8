//! The mount's own changes to names that the kernel keeps. A rename takes those along to paths with other leases.

use std::ffi::OsStr;

use fuser::AccessFlags;
use plait_client::{Path, Stat};
use rustc_hash::FxHashSet;

use super::Subject;
use super::kept::{NAME_TIME, Name, moved};
use super::receipts::kernel_time;
use crate::cache::parent_in;
use crate::errors::Result;
use crate::volume::{State, Volume};

/// A rename, with the kept names at its target.
struct Moving<'a>(&'a Volume, (Path, Path), Vec<(Path, Name)>);

impl Drop for Moving<'_> {
    fn drop(&mut self) {
        let moving = &mut self.0.state.lock().kept.moving;
        _ = moving.iter().position(|rename| *rename == self.1).map(|at| moving.swap_remove(at));
    }
}

impl Volume {
    /// Follows a call that has made or removed the name.
    pub fn note_replaced(&self, parent: u64, name: &OsStr) {
        if let Some(path) = self.path_in(parent, name) {
            self.state.lock().kept.note_all_gone(&path, |_| false);
        }
    }

    /// Follows a `chmod`. The kernel checks no mode on the way to a name that it keeps.
    pub async fn outwait_access(&self, stat: &Stat) {
        if stat.is_dir() && self.permit(stat, AccessFlags::X_OK).is_err() {
            self.outwait_kept(&stat.path).await;
        }
    }

    pub(super) fn kept_from(&self, top: &Path) -> Vec<(Path, Name)> {
        self.state.lock().kept.at_or_below(top).map(|(path, name)| (path.clone(), name.clone())).collect()
    }

    /// Waits until what the kernel now keeps at and below `top` needs no lease.
    pub(super) async fn outwait_kept(&self, top: &Path) {
        for (_, name) in self.kept_from(top) {
            while !name.lease_needed().is_zero() {
                name.name.check_threads();
                tokio::time::sleep(NAME_TIME / 8).await;
            }
            self.drop_attributes(name.ino);
        }
    }

    /// Whether `path` is leased for as long as the kernel would keep `name` there.
    fn can_take(&self, state: &mut State, path: &Path, name: &Name) -> bool {
        let path = path.as_bytes();
        let subject =
            if name.shown.is_dir() { Subject::Place(path) } else { Subject::Entries(parent_in(path)) };
        name.name.check_threads();
        let needed = name.lease_needed();
        needed.is_zero() || self.lease(state, subject) >= needed
    }

    /// Makes `rename`. It returns once the names that the kernel keeps at and below its source are covered at its target.
    pub async fn moving(
        &self,
        from: (u64, &OsStr),
        to: (u64, &OsStr),
        rename: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (Some(leases), Some(source), Some(target)) =
            (&self.leases, self.path_in(from.0, from.1), self.path_in(to.0, to.1))
        else {
            return rename.await;
        };
        let mut moving = Moving(self, (source.clone(), target.clone()), Vec::new());
        self.state.lock().kept.moving.push(moving.1.clone());
        let names = self.kept_from(&source);
        for (path, name) in &names {
            let Some(path) = moved(path, &moving.1) else { continue };
            let mut name = name.clone();
            if path == target {
                name.parent = to.0;
            }
            if self.drop_attributes(name.ino) && name.name.have_expired(NAME_TIME, kernel_time()) {
                continue;
            }
            let state = &mut *self.state.lock();
            state.cache.watched.add_name(path.as_bytes());
            state.kept.insert(path.clone(), name.clone());
            // The leases are asked for meanwhile.
            self.can_take(state, &path, &name);
            moving.2.push((path, name));
        }
        let replaces_dir = self.state.lock().inodes.stat_at(&target).is_some_and(Stat::is_dir);
        let outcome = rename.await;
        for (path, name) in moving.2.iter().filter(|_| outcome.is_ok()) {
            loop {
                let asked = leases.has_asked.notified();
                if self.can_take(&mut self.state.lock(), path, name) {
                    break;
                }
                _ = tokio::time::timeout(NAME_TIME / 8, asked).await;
            }
        }
        let left = if outcome.is_ok() { &names } else { &moving.2 };
        left.iter().for_each(|(path, name)| self.state.lock().kept.remove(path, name));
        outcome?;
        let inodes: FxHashSet<_> = names.iter().map(|(_, name)| name.ino).collect();
        self.state.lock().kept.note_all_gone(&target, |ino| inodes.contains(&ino));
        if replaces_dir {
            // Its success shows that this had emptied.
            self.drop_older().await;
        }
        Ok(())
    }
}
