//! The mount's own changes to names that the kernel keeps. A rename takes those along to paths with other leases.

use std::ffi::OsStr;
use std::time::Instant;

use fuser::AccessFlags;
use plait_client::{Kind, Path, Stat};

use super::Subject;
use super::drops::{Drops, Outdated};
use super::kept::Name;
use crate::cache::parent_in;
use crate::errors::Result;
use crate::volume::{State, Volume};

struct Moving<'a>(&'a Volume, Path);

impl Drop for Moving<'_> {
    fn drop(&mut self) {
        let moving = &mut self.0.state.lock().kept.moving;
        _ = moving.iter().position(|path| *path == self.1).map(|at| moving.swap_remove(at));
    }
}

impl Volume {
    /// Follows a call that has made or removed the name.
    pub fn note_replaced(&self, parent: u64, name: &OsStr) {
        if let Some(path) = self.path_in(parent, name) {
            self.state.lock().kept.forget(&path);
        }
    }

    /// Follows a `chmod`. The kernel checks no mode on the way to a name that it keeps.
    pub async fn outwait_access(&self, stat: &Stat) {
        if stat.is_dir() && self.permit(stat, AccessFlags::X_OK).is_err() {
            self.outwait_kept(&stat.path).await;
        }
    }

    pub(super) async fn outwait_kept(&self, top: &Path) {
        let end = self.state.lock().kept.end(top);
        if let Some(end) = end {
            tokio::time::sleep_until(end.into()).await;
        }
    }

    /// Whether `path` is leased for as long as the kernel would keep `name` there.
    fn can_take(&self, state: &mut State, path: &Path, name: &Name) -> bool {
        let is_dir = name.found.as_ref().is_some_and(|(_, stat)| stat.is_dir());
        let dir = if is_dir { path.as_bytes() } else { parent_in(path.as_bytes()) };
        let needed = name.until.saturating_duration_since(Instant::now());
        needed.is_zero()
            || (self.lease(state, Subject::Entries(dir)) >= needed && state.cache.watched.has_entries(dir))
    }

    /// Makes `rename`, once the names that the kernel keeps at and below its source are covered at its target too.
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
        self.state.lock().kept.moving.push(source.clone());
        let _moving = Moving(self, source.clone());
        let at_target = |(path, name): (&Path, &Name)| match path.below(&source) {
            Some(rest) => Some((target.join(rest).ok()?, name.clone())),
            None => Some((target.clone(), Name { parent: to.0, ..name.clone() })),
        };
        let moved: Vec<_> = self.state.lock().kept.at_or_below(&source).filter_map(at_target).collect();
        let is_file = matches!(&moved[..], [(path, Name { found: Some((_, stat)), .. })] if *path == target && stat.kind == Kind::File);
        let is_leased = loop {
            let asked = leases.has_asked.notified();
            let until = {
                let state = &mut *self.state.lock();
                let lacking = moved.iter().filter(|(path, name)| !self.can_take(state, path, name));
                let Some(until) = lacking.map(|(_, name)| name.until).min() else { break true };
                // Every use of a file reaches the mount once its attributes are dropped, so the watch is enough.
                if is_file && state.cache.watched.has_entries(parent_in(target.as_bytes())) {
                    break false;
                }
                until
            };
            _ = tokio::time::timeout_at(until.into(), asked).await;
        };
        for (path, name) in moved {
            let made_by = name.made_by.filter(|_| path != target);
            self.state.lock().kept.add(&path, Name { made_by, ..name });
        }
        rename.await?;
        let mut drops = Drops::default();
        {
            let state = &mut *self.state.lock();
            state.kept.forget(&source);
            state.kept.note_made(&target);
            drops.add(state, &target, if is_leased { Outdated::Attributes } else { Outdated::Name });
        }
        drop(drops.start(self));
        Ok(())
    }
}
