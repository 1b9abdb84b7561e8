//! The names that the kernel may keep for longer than their directory is watched, since no receipt has come.

use std::time::Duration;

use fuser::INodeNo;
use plait_client::{Path, Session};
use plait_model::path::ancestors;

use super::drops::{Drops, Outdated};
use super::kept::{MOST_LINGERING, NAME_TIME};
use super::receipts::kernel_time;
use crate::volume::{State, Volume};

/// If the site does not say within this time whether a name still holds, it is dropped.
const ANSWERS_WITHIN: Duration = Duration::from_secs(3);

impl Volume {
    /// Keeps such names watched, and drops their attributes.
    pub(super) fn sweep_kept(&self) {
        self.leases.iter().for_each(|leases| leases.receipts.sweep());
        let mut files = Vec::new();
        {
            let State { cache, kept, .. } = &mut *self.state.lock();
            let lingering = kept.sweep();
            let are_many = lingering.len() > MOST_LINGERING / 2;
            for (path, name) in lingering {
                cache.watched.add_name(path.as_bytes());
                if !name.attributes.are_taken() && self.drop_attributes(name.ino) {
                    name.attributes = Default::default();
                }
                files.extend((are_many && !name.shown.is_dir()).then_some(INodeNo(name.ino)));
            }
        }
        self.prune(&files);
    }

    /// For a time without a watch, in which the kernel gets nothing to keep. Waits until it has nothing older than
    /// what `session` has seen.
    pub(super) async fn drop_unwatched(&self, session: &Session) {
        self.sweep_kept();
        let (all, mut drops) = (self.kept_from(&Path::default()), Drops::default());
        let mut lingering = Vec::new();
        for (path, name) in &all {
            drops.add(&mut self.state.lock(), path, Outdated::Attributes);
            if !name.name.are_taken() {
                // An implicit directory can be the same while one above it is not.
                let (inodes, above) = (&self.state.lock().inodes, ancestors(path.as_bytes()));
                let above = above.filter_map(|dir| inodes.stat_at(&Path::file(dir).ok()?));
                lingering.extend(above.map(|dir| (dir.path.clone(), dir.clone())));
                lingering.push((path.clone(), name.shown.clone()));
                continue;
            }
            while !name.name.have_expired(NAME_TIME, kernel_time()) {
                tokio::time::sleep(NAME_TIME / 8).await;
            }
        }
        if !lingering.is_empty() {
            let (view, paths) =
                (session.latest(), lingering.iter().map(|(path, _)| path).collect::<Vec<_>>());
            let found = tokio::time::timeout(ANSWERS_WITHIN, view.stat_many(paths)).await;
            let mut found = found.into_iter().flatten().flatten();
            for (path, old) in &lingering {
                let outdated =
                    found.next().map_or(Some(Outdated::Name), |new| self.outdated(old, new.as_ref()));
                outdated.into_iter().for_each(|outdated| drops.add(&mut self.state.lock(), path, outdated));
            }
        }
        drops.run(self).await;
    }
}
