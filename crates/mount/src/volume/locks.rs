//! Locks and exclusive creation. The mount decides among its own programs, and the site among mounts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use fuser::Errno;
use parking_lot::Mutex;
use plait_client::{Claim, LockKey, LockKind, Path, Span};
use tokio::sync::{Notify, watch};

use super::Volume;
use crate::errors::{Result, ensure, errno};
use crate::inodes::{Inode, Link};
use crate::owners::{Owner, Owners};
use crate::turns::Turns;

/// The kernel reports the close that ends a `flock` only after `close` has returned, so one that does not
/// wait still tries for this long.
const CLOSING: Duration = Duration::from_millis(30);

/// How long a look-up's claim waits for its create.
const UNUSED: Duration = Duration::from_millis(50);

/// A kind of lock, and an inode.
pub type Target = (LockKind, u64);

#[derive(Default)]
pub struct Locks {
    /// With the path under which the site knows each, which stays while any of it is held.
    held: Mutex<BTreeMap<Target, (Path, Owners)>>,
    /// Which owner each waits for.
    waits: Mutex<BTreeMap<u64, u64>>,
    /// By inode, a channel for each new file that closes when the claim of its name has ended.
    claims: Mutex<BTreeMap<u64, watch::Receiver<()>>>,
    /// The names that look-ups have claimed for the creates that they expect.
    pub(super) ahead: Mutex<BTreeMap<Path, (Instant, Claim)>>,
    turns: Turns,
    released: Notify,
}

/// What is in the way of a lock. Another mount's has no owner.
pub type Obstacle = (Option<Owner>, Span);

/// Notes that an owner waits for another, until it is dropped.
struct Waiting<'a>(&'a Locks, u64);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waits.lock().remove(&self.1);
    }
}

impl Locks {
    pub(super) fn has_any(&self, ino: u64) -> bool {
        [LockKind::File, LockKind::Bytes].into_iter().any(|kind| self.owners((kind, ino), |_| ()).is_some())
    }

    fn owners<T>(&self, target: Target, look: impl FnOnce(&Owners) -> T) -> Option<T> {
        self.held.lock().get(&target).map(|(_, owners)| look(owners))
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
    fn locked_path(&self, target: Target) -> Result<Path> {
        let held = self.locks.held.lock().get(&target).map(|(path, _)| path.clone());
        held.map_or_else(|| Ok(self.state.lock().inodes.get(target.1)?.stat.path.clone()), Ok)
    }

    /// What is in the way within this mount. A path has several inodes here once another mount has replaced its
    /// file, as the later of two creators does. They share one lock, as they do at the site.
    fn obstacle(&self, path: &Path, (kind, ino): Target, owner: Owner, want: Span) -> Option<Obstacle> {
        let conflicts: Vec<_> = {
            let held = self.locks.held.lock();
            let same =
                held.iter().filter(|(other, (at, _))| other.0 == kind && (other.1 == ino || at == path));
            same.filter_map(|(other, (_, owners))| Some((other.1, owners.conflict(owner, want)?))).collect()
        };
        let inodes = &mut self.state.lock().inodes;
        let mut is_replaced = |ino| inodes.get(ino).is_ok_and(|inode| matches!(inode.link, Link::Stale));
        let (_, (holder, span)) = conflicts
            .into_iter()
            .find(|&(other, _)| other == ino || is_replaced(other) || is_replaced(ino))?;
        Some((Some(holder), span))
    }

    pub async fn test_lock(&self, target: Target, owner: Owner, want: Span) -> Result<Option<Obstacle>> {
        let path = self.locked_path(target)?;
        if let Some(obstacle) = self.obstacle(&path, target, owner, want) {
            return Ok(Some(obstacle));
        }
        let key = LockKey::new(target.0, &path);
        Ok(self.session.test_lock(key, want).await.map_err(lock_errno)?.map(|span| (None, span)))
    }

    async fn try_lock(
        &self,
        path: &Path,
        target: Target,
        owner: Owner,
        want: Span,
    ) -> Result<Option<Obstacle>> {
        let _turn = self.locks.turns.take(path).await;
        if let Some(obstacle) = self.obstacle(path, target, owner, want) {
            return Ok(Some(obstacle));
        }
        let busy = self.session.try_lock(LockKey::new(target.0, path), want).await.map_err(lock_errno)?;
        if busy.is_none() {
            let mut held = self.locks.held.lock();
            held.entry(target).or_insert_with(|| (path.clone(), Owners::default())).1.set(owner, want);
        }
        Ok(busy.map(|span| (None, span)))
    }

    /// Fails if the site gives no ruling within `timeout`, or once `interrupted` resolves.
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
            self.locks.owners(target, |owners| owners.any(is_it)) == Some(true)
        };
        let lowers = !want.exclusive && had(true);
        if target.0 == LockKind::File && want.exclusive && had(false) {
            // As in Linux, or two that convert at once would wait for each other.
            self.unlock(target, move |other| other.id == owner.id, want).await?;
        }
        let (path, began) = (self.locked_path(target)?, Instant::now());
        let acquire = async {
            for attempts in 0.. {
                let released = self.locks.released.notified();
                let attempt = tokio::time::timeout(timeout, self.try_lock(&path, target, owner, want));
                let Some((holder, _)) = attempt.await.map_err(|_| Errno::ENOLCK)?? else { break };
                ensure(waits || (target.0 == LockKind::File && began.elapsed() < CLOSING), Errno::EAGAIN)?;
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
            Ok(()) if lowers => self.give_up(path, target, |_| ()).await,
            // The site may have granted it at the last moment.
            Err(Errno::EINTR | Errno::ENOLCK) => {
                drop(self.give_up(path, target, |_| ()));
                result
            }
            result => result,
        }
    }

    /// Takes `span` from the owners that `whose` picks. That happens even if the result is dropped.
    pub fn unlock<F: Fn(Owner) -> bool + Send + 'static>(
        self: &Arc<Self>,
        target: Target,
        whose: F,
        span: Span,
    ) -> impl Future<Output = Result<()>> + use<F> {
        let is_affected =
            |(_, owners): &&(Path, Owners)| owners.any(|owner, held| whose(owner) && held.overlaps(&span));
        let path = self.locks.held.lock().get(&target).filter(is_affected).map(|(path, _)| path.clone());
        let unlocking = path.map(|path| self.give_up(path, target, move |owners| owners.remove(whose, span)));
        async { futures::future::OptionFuture::from(unlocking).await.unwrap_or(Ok(())) }
    }

    /// Saves what has been written, makes the change, and gives back to the site what no owner has any more.
    fn give_up<F: FnOnce(&mut Owners) + Send + 'static>(
        self: &Arc<Self>,
        path: Path,
        target: Target,
        change: F,
    ) -> impl Future<Output = Result<()>> + use<F> {
        let volume = self.clone();
        let task = tokio::spawn(async move {
            let turn = volume.locks.turns.take(&path).await;
            volume.write_back_all().await;
            volume.drain().await;
            let keep = {
                let mut held = volume.locks.held.lock();
                held.entry(target).and_modify(|(_, owners)| change(owners));
                held.retain(|_, (_, owners)| !owners.is_empty());
                let same = held.iter().filter(|(other, (at, _))| other.0 == target.0 && *at == path);
                let mut spans: Vec<_> = same.flat_map(|(_, (_, owners))| owners.spans()).collect();
                spans.sort_unstable();
                spans.dedup();
                spans
            };
            let unlocked = volume.session.unlock(LockKey::new(target.0, &path), keep);
            drop(turn);
            volume.locks.released.notify_waiters();
            unlocked.await.map_err(errno)
        });
        async { task.await.unwrap_or(Err(Errno::EIO)) }
    }

    /// The sole right at the site to create `path`, or `EEXIST`.
    pub(super) async fn claim(&self, path: &Path) -> Result<Claim> {
        if let Some((_, claim)) = self.locks.ahead.lock().remove(path) {
            return Ok(claim);
        }
        self.session.claim(path).await.map_err(|error| {
            self.state.lock().cache.doubt_name(path);
            errno(error)
        })
    }

    /// Whether it has claimed `path` for the next call of [`Self::claim`].
    pub(super) async fn claim_ahead(self: &Arc<Self>, path: &Path) -> bool {
        let Ok(claim) = self.session.claim(path).await else {
            self.state.lock().cache.doubt_name(path);
            return false;
        };
        self.locks.ahead.lock().insert(path.clone(), (Instant::now(), claim));
        let volume = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(UNUSED).await;
            volume.locks.ahead.lock().retain(|_, (since, _)| since.elapsed() < UNUSED);
        });
        true
    }

    /// Keeps the claim until the operations so far are in the session, without hurrying them.
    pub(super) fn keep_claim(self: &Arc<Self>, claim: Claim, path: Path, ino: u64, seq: u64) {
        let (volume, (end, ended)) = (self.clone(), watch::channel(()));
        self.locks.claims.lock().insert(ino, ended);
        tokio::spawn(async move {
            volume.sent_in_time(seq).await;
            let sent = volume.progress.borrow().sent;
            match claim.release().await {
                Ok(()) => {
                    let inodes = &mut volume.state.lock().inodes;
                    let is_only_name = |inode: &&mut Inode| inode.stat.path == path && inode.twins.is_empty();
                    inodes.get(ino).into_iter().filter(is_only_name).for_each(|it| it.announce(sent));
                }
                Err(error) => volume.refuse(&path, crate::backlog::Witness::File(ino), error),
            }
            volume.locks.claims.lock().remove(&ino);
            drop(end);
        });
    }

    /// Waits to hear whether the claim of a new file has held.
    pub(super) async fn settle_claim(&self, ino: u64) {
        let claim = self.locks.claims.lock().get(&ino).cloned();
        if let Some(mut ended) = claim {
            let _ = ended.changed().await;
        }
    }
}
