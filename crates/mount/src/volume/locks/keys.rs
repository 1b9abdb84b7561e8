//! The two keys under which the site locks a file.
//!
//! Its [identity](plait_client::Stat::identity) follows it through renames and links. Its name joins those who have made it
//! side by side, and so each take it for a file of their own.

use std::sync::Arc;
use std::time::Duration;

use fuser::Errno;
use plait_client::{LockKey, Span, Stat};
use plait_model::origin::Descent;

use super::{Target, lock_errno, turn_at};
use crate::errors::Result;
use crate::predict::UNSTAMPED;
use crate::volume::Volume;

/// When a holder looks whether a late rename, put or delete has changed where its file began.
/// The last pause is repeated.
const LOOK_AFTER: [Duration; 3] =
    [Duration::from_millis(50), Duration::from_millis(250), Duration::from_millis(2000)];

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

#[derive(Clone, Copy)]
pub(super) struct Keys {
    /// `None` once a locked file has lost the name under which it was locked.
    pub name: Option<LockKey>,
    pub identity: Option<Key>,
}

impl Keys {
    /// In the order in which everybody takes them.
    pub fn all(self) -> impl Iterator<Item = Key> {
        self.name.map(Key::name).into_iter().chain(self.identity)
    }
}

fn identity_of(stat: &Stat, (kind, _): Target) -> Option<Key> {
    let identity = stat.identity().filter(|_| stat.lineage.born != UNSTAMPED)?;
    Some(Key { lock: LockKey { kind, path: identity.root }, of: identity.descent })
}

impl Volume {
    pub(super) async fn keys_of(&self, target @ (kind, ino): Target) -> Result<Keys> {
        let begun = self
            .state
            .lock()
            .inodes
            .get(ino)
            .map(|it| (it.stat.lineage.born == UNSTAMPED).then_some(it.writes.begun()))?;
        self.stamped(begun.unwrap_or(0)).await;
        let held = self.locks.held.lock().get(&target).map(|held| held.name);
        let stat = self.state.lock().inodes.get(ino)?.stat.clone();
        let name = held.unwrap_or_else(|| Some(LockKey::new(kind, &stat.path)));
        Ok(Keys { name, identity: identity_of(&stat, target) })
    }

    /// Locks the file under its identity, if that has turned out to be another.
    async fn follow(&self, target: Target) -> Result<()> {
        let key = identity_of(&self.state.lock().inodes.get(target.1)?.stat, target).ok_or(Errno::ESTALE)?;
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

    /// Comes after a grant. A record that arrives later can give the file another identity.
    pub(super) fn check_identity(self: &Arc<Self>, target: Target) {
        let life = self.locks.held.lock().get_mut(&target).map(|held| {
            held.watcher = Arc::default();
            Arc::downgrade(&held.watcher)
        });
        let volume = self.clone();
        if let Some(life) = life {
            tokio::spawn(async move {
                for pause in LOOK_AFTER.into_iter().chain(std::iter::repeat(LOOK_AFTER[2])) {
                    tokio::time::sleep(pause).await;
                    if life.strong_count() == 0 {
                        break;
                    }
                    let pin = volume.pin(target.1).await;
                    _ = volume.node_or_last(target.1).await;
                    drop(pin);
                    _ = volume.follow(target).await;
                }
            });
        }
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
