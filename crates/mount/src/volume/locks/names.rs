//! The site locks paths, so a file is locked under each name that it has, or gets from this mount while it is locked.
//! Its earlier names stay locked too, since a program in another mount may have opened it by one of those.

use std::sync::Arc;

use plait_client::{Busy, LockKey, Path, Span};

use super::{Target, lock_errno};
use crate::errors::Result;
use crate::volume::Volume;

impl Volume {
    /// The first is its last one, if it has none left.
    pub(super) fn names_of(&self, ino: u64) -> Vec<Path> {
        let names = self.state.lock().inodes.get(ino).map(|inode| inode.targets()).unwrap_or_default();
        names.into_iter().map(|(path, _)| path).collect()
    }

    /// Locks `name` for a file that is locked under another path.
    pub(super) async fn lock_name(&self, target: Target, name: &Path, want: Span) -> Result<Option<Busy>> {
        let _turn = self.locks.paths.take(name).await;
        let note = |granted: Option<Span>| {
            let mut all = self.locks.held.lock();
            if let Some(held) = all.get_mut(&target).filter(|held| held.path != *name) {
                let spans = held.elsewhere.entry(name.clone()).or_default();
                spans.extend(granted.filter(|span| !spans.contains(span)));
            }
        };
        // The call may be dropped just as the site grants it.
        note(None);
        let busy = self.session.try_lock(LockKey::new(target.0, name), want).await.map_err(lock_errno)?;
        note(busy.is_none().then_some(want));
        Ok(busy)
    }

    /// Locks `name` as the file is locked, but for what another mount has there: that is a lock on the file before.
    async fn follow(self: &Arc<Self>, target: Target, name: &Path) -> Result<()> {
        let (volume, name) = (self.clone(), name.clone());
        let lacking = self.locks.held.lock().get(&target).map(|held| held.lacking_at(&name));
        let Some(lacking) = lacking.filter(|spans| !spans.is_empty()) else { return Ok(()) };
        // It runs to its end, even if the caller gives up.
        let task = tokio::spawn(async move {
            let locking = async {
                for &span in &lacking {
                    volume.lock_name(target, &name, span).await?;
                }
                Ok(())
            };
            let locked = locking.await;
            // A program may have unlocked it meanwhile.
            if !lacking.iter().all(|&span| volume.locks.is_held(target, |_, held| held == span)) {
                drop(volume.give_up(target, |_| ()));
                drop(volume.give_back(target.0, [name]).await);
            }
            locked
        });
        task.await.unwrap_or(Err(fuser::Errno::EIO))
    }

    /// Comes before `from`, and all below it, gets the name `to`. The caller has the paths to itself.
    pub(in crate::volume) async fn extend_locks(self: &Arc<Self>, from: &Path, to: &Path) -> Result<()> {
        let targets: Vec<_> = self.locks.held.lock().keys().copied().collect();
        let renamed = |name: Path| match name.below(from) {
            Some(rest) => to.join(rest).ok(),
            None => (name == *from).then(|| to.clone()),
        };
        for target in targets {
            for name in self.names_of(target.1).into_iter().filter_map(renamed) {
                self.follow(target, &name).await?;
            }
        }
        Ok(())
    }

    /// Comes after a grant, which a rename or a link may have overtaken.
    pub(super) async fn follow_missed_names(self: &Arc<Self>, target: Target) -> Result<()> {
        let names = {
            let _paths = self.paths.read().await;
            self.locked_paths(target)?.1
        };
        for name in names {
            self.follow(target, &name).await?;
        }
        Ok(())
    }
}
