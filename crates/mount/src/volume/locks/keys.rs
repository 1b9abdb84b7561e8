//! The keys under which the site locks a file.
//!
//! Its [identities](plait_client::Stat::identities) follow it through renames and links. Its name joins those who have made
//! it side by side, and so each take it for a file of their own.

use fuser::Errno;
use plait_client::{LockKey, Span, Stat};
use plait_model::origin::Descent;
use plait_model::ties::MOST_ROOTS;

use super::{ON_FILES, Target, lock_errno, turn_at};
use crate::errors::{Result, ensure, warn};
use crate::predict::UNSTAMPED;
use crate::volume::Volume;

/// One of the site's locks, as far as it concerns one file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub lock: LockKey,
    pub of: Descent,
}

impl Key {
    pub fn name(lock: LockKey) -> Self {
        Self { lock, of: Descent::ANY }
    }

    pub fn narrow(self, span: Span) -> Span {
        Span { of: self.of, ..span }
    }
}

pub(super) struct Keys {
    /// `None` once a locked file has lost the name under which it was locked.
    pub name: Option<LockKey>,
    /// Sorted.
    pub identities: Vec<Key>,
}

impl Keys {
    /// In the order in which everybody takes them.
    pub fn all(&self) -> impl Iterator<Item = Key> {
        self.name.map(Key::name).into_iter().chain(self.identities.iter().copied())
    }
}

fn identities_of(stat: &Stat, (kind, _): Target) -> Vec<Key> {
    let identities = if stat.lineage.born == UNSTAMPED { Vec::new() } else { stat.identities() };
    let mut keys: Vec<_> = (identities.into_iter())
        .filter(|identity| UNSTAMPED.is_none_or(|key| identity.descent.from != key.time))
        .map(|identity| Key { lock: LockKey { kind, path: identity.root }, of: identity.descent })
        .collect();
    keys.sort_unstable();
    keys.dedup();
    keys
}

impl Volume {
    pub(super) async fn keys_of(&self, target @ (kind, ino): Target) -> Result<Keys> {
        let awaited = self.state.lock().inodes.get(ino).map(|inode| match inode.stat.lineage {
            lineage if lineage.rewritten == UNSTAMPED => inode.writes.written(),
            lineage if lineage.born == UNSTAMPED => inode.writes.begun(),
            _ => 0,
        })?;
        self.stamped(awaited).await;
        let held = self.locks.held.lock().get(&target).map(|held| held.name);
        let stat = self.state.lock().inodes.get(ino)?.stat.clone();
        if stat.ties.lacks_roots && held.is_none() {
            warn(format!(
                "{:?} cannot be locked, since it was written by name at over {MOST_ROOTS} paths. Replace it with a copy",
                stat.path
            ));
            return Err(Errno::ENOLCK);
        }
        let name = held.unwrap_or_else(|| Some(LockKey::new(kind, &stat.path)));
        Ok(Keys { name, identities: identities_of(&stat, target) })
    }

    fn identities(&self, target: Target) -> Result<Vec<Key>> {
        Ok(identities_of(&self.state.lock().inodes.get(target.1)?.stat, target))
    }

    /// Locks the file under all the identities that it has now.
    async fn follow(&self, target: Target) -> Result<()> {
        let keys = self.identities(target)?;
        ensure(!keys.is_empty(), Errno::ESTALE)?;
        for key in keys {
            self.extend_to(target, key).await?;
        }
        Ok(())
    }

    async fn extend_to(&self, target: Target, key: Key) -> Result<()> {
        if self.locks.held.lock().get(&target).is_none_or(|held| held.lacking_at(key).is_empty()) {
            return Ok(());
        }
        let name = turn_at(key.lock);
        let _turn = self.locks.keys.take(&name).await;
        let lacking = self.locks.held.lock().get_mut(&target).map(|held| {
            held.ask(key);
            held.lacking_at(key)
        });
        for span in lacking.unwrap_or_default() {
            if self.session.try_lock(key.lock, key.narrow(span)).await.map_err(lock_errno)?.is_some() {
                return Err(Errno::EAGAIN);
            }
            self.locks.held.lock().entry(target).and_modify(|held| held.note_owned(key, span));
        }
        Ok(())
    }

    /// A put or a delete that arrives late can end a locked file, and a rewrite after that begin another, which the
    /// open file then stands for. Its holder goes on only with the lock of that one.
    pub(in crate::volume) async fn lock_successor(&self, ino: u64) -> Result<()> {
        for target in ON_FILES.map(|kind| (kind, ino)) {
            if !self.locks.is_held(target, |_, _| true) {
                continue;
            }
            let keys = self.identities(target)?;
            let is_other = |held: &super::Held| !keys.is_empty() && !keys.iter().any(|&key| held.meets(key));
            if self.locks.held.lock().get(&target).is_some_and(is_other) {
                self.follow(target).await.map_err(|_| Errno::ENOLCK)?;
            }
        }
        Ok(())
    }

    /// Comes after this mount has moved or removed a name. A locked file that lives on under another leaves it to the next.
    pub(in crate::volume) async fn free_lost_names(&self) {
        let named = |(&target, held): (&Target, &super::Held)| Some((target, held.name?));
        let all: Vec<_> = self.locks.held.lock().iter().filter_map(named).collect();
        let mut unlocked = Vec::new();
        for (target, key) in all {
            let names = self.state.lock().inodes.get(target.1).map(|it| (it.is_named(), it.targets()));
            let Ok((true, names)) = names else { continue };
            if names.iter().all(|(name, _)| LockKey::new(target.0, name) != key)
                && self.follow(target).await.is_ok()
            {
                self.locks.held.lock().entry(target).and_modify(|held| held.lose_name(key));
                unlocked.extend(self.give_back([key]).await);
            }
        }
        futures::future::join_all(unlocked).await;
    }
}
