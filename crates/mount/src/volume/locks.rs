//! File locks. The mount decides among its own programs, and the site among mounts.

mod closing;
mod databases;
mod held;
mod keys;
mod losses;
mod shared_memory;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use fuser::Errno;
use parking_lot::Mutex;
use plait_client::{Busy, LockKey, LockKind, MOST_SPANS, Path, Span};
use tokio::sync::Notify;

use self::closing::Patience;
use self::held::Held;
use self::keys::Keys;
use super::Volume;
use crate::calls::warn_of_silence;
use crate::errors::{Result, ensure, errno};
use crate::inodes::Link;
use crate::owners::{Owner, Owners};
use crate::turns::Turns;

/// A kind of lock, and an inode.
pub type Target = (LockKind, u64);

#[derive(Default)]
pub struct Locks {
    held: Mutex<BTreeMap<Target, Held>>,
    /// All locks are known to have stood after the operations up to here.
    confirmed: AtomicU64,
    /// Which owner each waits for.
    waits: Mutex<BTreeMap<u64, u64>>,
    /// For each change to a file's locks. A release keeps it while it saves what has been written.
    files: Turns,
    /// For each call to the site about a key. Whoever has it waits for nothing else, so a rename can take it.
    keys: Turns,
    /// Makes one step of the last look for an obstacle and the grant.
    granting: Mutex<()>,
    released: Notify,
}

/// What is in the way of a lock. Another mount's has no owner.
pub type Obstacle<T = Span> = (Option<Owner>, T);

const ON_FILES: [LockKind; 2] = [LockKind::File, LockKind::Bytes];

/// Stands for the inode in [`Locks::files`].
fn turn_of((_, ino): Target) -> Path {
    Path::file(ino.to_string()).expect("a number is a name")
}

/// Stands for the key in [`Locks::keys`].
fn turn_at(key: LockKey) -> Path {
    Path::file(key.path.to_string()).expect("a number is a name")
}

/// Notes that an owner waits for another, until it is dropped.
struct Waiting<'a>(&'a Locks, u64);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waits.lock().remove(&self.1);
    }
}

impl Locks {
    pub(super) fn has_any(&self, ino: u64) -> bool {
        ON_FILES.into_iter().any(|kind| self.is_held((kind, ino), |_, _| true))
    }

    fn is_held(&self, target: Target, test: impl Fn(Owner, Span) -> bool) -> bool {
        self.held.lock().get(&target).is_some_and(|held| held.owners.any(test))
    }

    /// Whether the site can be told of both halves of each range that an unlock splits, beside the ranges so far.
    fn has_room_to_split(&self, target: Target, whose: impl Fn(Owner) -> bool, gone: Span) -> bool {
        let all = self.held.lock();
        let splits = |owner, span: Span| whose(owner) && span.first < gone.first && gone.last < span.last;
        let Some(held) = all.get(&target).filter(|held| held.owners.any(splits)) else { return true };
        let count = |key| all.values().flat_map(|held| held.spans_at(key)).collect::<BTreeSet<_>>().len();
        held.keys().into_iter().all(|key| count(key) + 2 <= MOST_SPANS)
    }

    /// Gives the keys under which the site may now have more of the lock than its owners.
    fn change(&self, target: Target, change: impl FnOnce(&mut Owners)) -> Vec<LockKey> {
        let mut all = self.held.lock();
        let Some(held) = all.get_mut(&target) else { return Vec::new() };
        let keys = held.keys();
        change(&mut held.owners);
        held.trim();
        if held.owners.is_empty() {
            all.remove(&target);
        }
        keys
    }

    fn wait(&self, waiter: Owner, holder: Owner) -> Result<Waiting<'_>> {
        let mut waits = self.waits.lock();
        let chain = std::iter::successors(Some(holder.id), |id| waits.get(id).copied());
        ensure(chain.take(waits.len() + 1).all(|id| id != waiter.id), Errno::EDEADLK)?;
        waits.insert(waiter.id, holder.id);
        Ok(Waiting(self, waiter.id))
    }
}

fn lock_errno(error: plait_client::Error) -> Errno {
    Some(errno(error)).filter(|&code| code == Errno::EACCES).map_or(Errno::ENOLCK, |_| Errno::EPERM)
}

impl Volume {
    /// What is in the way within this mount. A file has several inodes here once another mount has moved or linked it. So
    /// has a name once another has replaced its file, as the later of two creators does. They share one lock, as at the site.
    fn obstacle(&self, keys: &Keys, (kind, ino): Target, owner: Owner, want: Span) -> Option<Obstacle<Busy>> {
        let conflicts: Vec<_> = {
            let conflict = |(&(other_kind, other), held): (&Target, &Held)| {
                let is_same = other == ino || keys.identities.iter().any(|&key| held.meets(key));
                let is_near =
                    other_kind == kind && (is_same || (keys.name.is_some() && held.name == keys.name));
                Some((other, is_same, is_near.then(|| held.owners.conflict(owner, want))??, held.closing))
            };
            self.locks.held.lock().iter().filter_map(conflict).collect()
        };
        let inodes = &mut self.state.lock().inodes;
        let mut is_replaced = |ino| inodes.get(ino).is_ok_and(|inode| matches!(inode.link, Link::Stale));
        let (.., (holder, span), closing) = conflicts
            .into_iter()
            .find(|&(other, is_same, ..)| is_same || is_replaced(other) || is_replaced(ino))?;
        Some((Some(holder), Busy { span, closing: closing.map(|number| (0, number)) }))
    }

    pub async fn test_lock(&self, target: Target, owner: Owner, want: Span) -> Result<Option<Obstacle>> {
        let keys = self.keys_of(target).await?;
        if let Some((holder, busy)) = self.obstacle(&keys, target, owner, want) {
            return Ok(Some((holder, busy.span)));
        }
        for key in keys.all() {
            if let Some(busy) =
                self.session.test_lock(key.lock, key.narrow(want)).await.map_err(lock_errno)?
            {
                return Ok(Some((None, busy.span)));
            }
        }
        Ok(None)
    }

    /// Another mount's obstacle comes with its key. If it fails or is dropped, the site may have granted something that
    /// [`Self::give_up`] must give back.
    async fn try_lock(
        &self,
        target: Target,
        owner: Owner,
        want: Span,
    ) -> Result<Option<(Obstacle<Busy>, Option<LockKey>)>> {
        let file = turn_of(target);
        let _turn = self.locks.files.take(&file).await;
        let keys = self.keys_of(target).await?;
        if let Some(obstacle) = self.obstacle(&keys, target, owner, want) {
            return Ok(Some((obstacle, None)));
        }
        let before = self.locks.held.lock().entry(target).or_insert_with(|| Held::new(keys.name)).keys();
        let mut added = Vec::new();
        let obstacle = async {
            for key in keys.all() {
                let name = turn_at(key.lock);
                let _turn = self.locks.keys.take(&name).await;
                self.locks.held.lock().entry(target).and_modify(|held| held.ask(key));
                if let Some(busy) =
                    self.session.try_lock(key.lock, key.narrow(want)).await.map_err(lock_errno)?
                {
                    return Ok(Some(((None, busy), Some(key.lock))));
                }
                self.locks
                    .held
                    .lock()
                    .entry(target)
                    .and_modify(|held| added.extend(held.note(key, want).then_some(key)));
            }
            let _granting = self.locks.granting.lock();
            let obstacle = self.obstacle(&keys, target, owner, want);
            if obstacle.is_none() {
                self.locks.held.lock().entry(target).and_modify(|held| held.owners.set(owner, want));
            }
            Ok::<_, Errno>(obstacle.map(|obstacle| (obstacle, None)))
        };
        let obstacle = obstacle.await?;
        if obstacle.is_some() {
            // Anything else goes only with a release, which first saves what has been written.
            self.locks.held.lock().entry(target).and_modify(|held| held.take_back(&added, want));
            drop(self.give_back(added.into_iter().map(|key| key.lock).collect::<Vec<_>>()).await);
            let mut all = self.locks.held.lock();
            if all.get_mut(&target).is_some_and(|held| held.forget_unused(&before)) {
                all.remove(&target);
            }
        }
        Ok(obstacle)
    }

    /// Fails if the site gives no lock result within `timeout`, or once `interrupted` resolves.
    pub async fn lock(
        self: &Arc<Self>,
        (target, owner, want): (Target, Owner, Span),
        waits: bool,
        timeout: Duration,
        interrupted: impl Future<Output = ()>,
    ) -> Result<()> {
        let had = |exclusive| {
            let is_it = |other: Owner, span: Span| {
                other.id == owner.id && span.exclusive == exclusive && span.overlaps(&want)
            };
            self.locks.is_held(target, is_it)
        };
        let lowers = !want.exclusive && had(true);
        if target.0 == LockKind::File && want.exclusive && had(false) {
            // As in Linux, or two that convert at once would wait for each other.
            self.unlock(target, move |other| other.id == owner.id, want).await?;
        }
        if lowers {
            self.end_commit(target, |other| other.id == owner.id, want);
        }
        let mut patience = Patience::new(target.0, timeout);
        let acquire = async {
            for attempts in 0.. {
                let released = self.locks.released.notified();
                let attempt = {
                    let mut attempt = std::pin::pin!(self.try_lock(target, owner, want));
                    let outcome = tokio::time::timeout(timeout, &mut attempt).await;
                    outcome.inspect_err(|_| warn_of_silence(&self.session, timeout))
                };
                let Some(((holder, busy), key)) = attempt.map_err(|_| Errno::ENOLCK)?? else { break };
                ensure(waits || patience.lasts(key, busy), Errno::EAGAIN)?;
                match holder.filter(|_| waits) {
                    Some(holder) => {
                        let _waiting = (target.0 == LockKind::Bytes)
                            .then(|| self.locks.wait(owner, holder))
                            .transpose()?;
                        released.await
                    }
                    None => drop(tokio::time::timeout(timeout, self.session.back_off(attempts)).await),
                }
            }
            Ok(())
        };
        let result = tokio::select! {
            biased;
            result = acquire => result,
            () = interrupted => Err(Errno::EINTR),
        };
        match result {
            Ok(()) if lowers => self.give_up(target, |_| ()).await,
            Ok(()) => {
                let refusing = tokio::time::timeout(timeout, async {
                    self.admit_to_database(target, want).await?;
                    self.refuse_second_mapping(target, want).await
                });
                let Err(errno) = refusing.await.unwrap_or(Err(Errno::ENOLCK)) else { return Ok(()) };
                let unlocking = self.unlock(target, move |other| other.id == owner.id, want);
                _ = tokio::time::timeout(timeout, unlocking).await;
                Err(errno)
            }
            Err(Errno::EAGAIN | Errno::EDEADLK) => result,
            // The site may have granted it at the last moment.
            Err(_) => {
                drop(self.give_up(target, |_| ()));
                result
            }
        }
    }

    /// Takes `span` from the owners that `whose` picks. That happens even if the result is dropped.
    pub fn unlock<F: Fn(Owner) -> bool + Send + 'static>(
        self: &Arc<Self>,
        target: Target,
        whose: F,
        span: Span,
    ) -> impl Future<Output = Result<()>> + use<F> {
        let is_affected = self.locks.is_held(target, |owner, held| whose(owner) && held.overlaps(&span));
        let has_room = self.locks.has_room_to_split(target, &whose, span);
        if has_room {
            self.end_commit(target, &whose, span);
        }
        let unlocking =
            (is_affected && has_room).then(|| self.give_up(target, move |owners| owners.remove(whose, span)));
        async move {
            futures::future::OptionFuture::from(unlocking).await.unwrap_or(ensure(has_room, Errno::ENOLCK))
        }
    }

    /// Saves what has been written, makes the change, and gives back to the site what no owner has any more.
    fn give_up<F: FnOnce(&mut Owners) + Send + 'static>(
        self: &Arc<Self>,
        target: Target,
        change: F,
    ) -> impl Future<Output = Result<()>> + use<F> {
        let volume = self.clone();
        let task = tokio::spawn(async move {
            let file = turn_of(target);
            let turn = volume.locks.files.take(&file).await;
            volume.write_back_all().await;
            futures::join!(volume.drain(), volume.sync_written_files());
            let keys = volume.locks.change(target, change);
            let unlocked = volume.give_back(keys).await;
            drop(turn);
            volume.locks.released.notify_waiters();
            futures::future::try_join_all(unlocked).await.map(drop).map_err(errno)
        });
        async { task.await.unwrap_or(Err(Errno::EIO)) }
    }

    /// Begins to unlock what no inode needs under these keys.
    async fn give_back<K: IntoIterator<Item = LockKey>>(
        &self,
        keys: K,
    ) -> Vec<impl Future<Output = plait_client::Result<()>> + use<K>> {
        let mut unlocked = Vec::new();
        for key in keys {
            let name = turn_at(key);
            let _turn = self.locks.keys.take(&name).await;
            let mut keep: Vec<_> =
                self.locks.held.lock().values().flat_map(|held| held.spans_at(key)).collect();
            keep.sort_unstable();
            keep.dedup();
            unlocked.push(self.session.unlock(key, keep));
        }
        unlocked
    }
}

#[cfg(test)]
mod tests {
    use super::keys::Key;
    use super::*;

    #[test]
    fn an_unlock_splits_no_range_at_the_limit() {
        let (target, owner) = ((LockKind::Bytes, 2), Owner { id: 1, pid: 0, handle: 0 });
        let key = Key::name(LockKey::new(target.0, &Path::file("f").unwrap()));
        for ranges in [MOST_SPANS - 2, MOST_SPANS] {
            let (locks, mut held) = (Locks::default(), Held::default());
            held.owners.set(owner, Span::new(0, 7, true));
            (0..ranges as u64).for_each(|at| _ = held.note(key, Span::new(10 * at, 10 * at + 7, true)));
            locks.held.lock().insert(target, held);
            let fits =
                |(first, last)| locks.has_room_to_split(target, |_| true, Span::new(first, last, false));
            assert_eq!([(3, 4), (0, 4), (0, 7)].map(fits), [ranges < MOST_SPANS, true, true]);
        }
    }
}
