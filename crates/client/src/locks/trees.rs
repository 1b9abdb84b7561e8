//! The locks that a session's callers can share: that on all names below a directory, and that on one name.
//!
//! The site knows one hold for each session, so the session's callers settle among themselves who has it. Those who
//! share it also share the questions to its voter group.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use plait_model::CutName;
use plait_protocol::Now;
use plait_protocol::session::Notice;
use plait_protocol::wire::locks::{LEASE, LockKey, LockKind, MOST_LOCKS, Span};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use super::claims::{Granted, granted};
use crate::{Result, Session};

/// For this long after a grant, further callers join the hold without asking. It bounds how long a stream of them can
/// keep a directory's rename waiting.
const JOIN_FOR: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Trees {
    uses: Mutex<BTreeMap<LockKey, Use>>,
    answered: Notify,
    moves: AtomicU64,
    pub bulk: BulkLocks,
}

/// The locks that a session's claims of many names may have together. That leaves as many for its other calls.
pub(crate) struct BulkLocks(Arc<Semaphore>);

impl BulkLocks {
    pub const MOST: usize = MOST_LOCKS / 2;

    pub async fn take(&self, locks: usize) -> OwnedSemaphorePermit {
        self.0.clone().acquire_many_owned(locks as u32).await.expect("nothing closes it")
    }
}

impl Default for BulkLocks {
    fn default() -> Self {
        Self(Semaphore::new(Self::MOST).into())
    }
}

#[derive(Default)]
struct Use {
    /// The callers that share the lock, and the one that is asking to.
    sharers: u32,
    is_asking: bool,
    /// When the voter group last granted it to them, with the cuts that have what earlier holders wrote.
    granted: Option<(Now, Vec<CutName>)>,
    /// A sharer has left whose writes may still be on their way.
    has_open_writes: bool,
    /// A caller has it alone, or waits to.
    is_wanted_whole: bool,
    /// The callers who have a name alone, or wait to. They take turns by themselves.
    claimers: u32,
}

impl Trees {
    /// How often a caller has had a tree alone.
    pub fn moves(&self) -> u64 {
        self.moves.load(SeqCst)
    }

    /// Keeps new sharers from a name, until as many calls of [`Self::remove_claimer`] have followed.
    pub(super) fn add_claimer(&self, key: LockKey) {
        self.change(key, |shared| shared.claimers += 1);
    }

    pub(super) fn remove_claimer(&self, key: LockKey) {
        self.change(key, |shared| shared.claimers -= 1);
    }

    fn uses(&self) -> MutexGuard<'_, BTreeMap<LockKey, Use>> {
        self.uses.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn change<T>(&self, key: LockKey, change: impl FnOnce(&mut Use) -> T) -> T {
        let mut uses = self.uses();
        let entry = uses.entry(key).or_default();
        let result = change(entry);
        if entry.sharers == 0 && entry.claimers == 0 && !entry.is_wanted_whole {
            uses.remove(&key);
        }
        result
    }
}

/// A caller's part in the shared lock.
pub(super) struct Share {
    session: Session,
    key: LockKey,
    /// From when it counts among the sharers.
    since: Option<Now>,
    is_asking: bool,
}

enum Step {
    Done(Granted),
    Ask,
    AwaitAnswer,
}

impl Share {
    pub fn new(session: Session, key: LockKey) -> Self {
        Self { session, key, since: None, is_asking: false }
    }

    pub fn is_of_name(&self) -> bool {
        self.key.kind == LockKind::Name
    }

    fn span(&self) -> Span {
        if self.is_of_name() { Span::SHARED_NAME } else { Span::whole(false) }
    }

    /// Another part in the hold that this one has been granted.
    pub fn duplicate(&self) -> Self {
        self.session.0.trees.change(self.key, |shared| shared.sharers += u32::from(self.since.is_some()));
        Self { session: self.session.clone(), key: self.key, since: self.since, is_asking: false }
    }

    pub async fn attempt(&mut self, deadline: Now) -> Result<Granted> {
        let (session, key) = (self.session.clone(), self.key);
        let (trees, mut may_ask) = (&session.0.trees, true);
        loop {
            let answered = trees.answered.notified();
            match trees.change(key, |shared| self.step(shared, may_ask)) {
                Step::Done(granted) => return Ok(granted),
                Step::Ask => break,
                Step::AwaitAnswer => answered.await,
            }
            // Another caller may have had the name meanwhile, and a look beside this attempt would lack its write.
            may_ask = !self.is_of_name();
        }
        let answer = granted(session.attempt(key, self.span(), deadline).0.await);
        if let Ok(Some(enough)) = &answer {
            trees.change(key, |shared| {
                shared.granted = Some((session.port().now(), enough.clone()));
                self.end_question(shared);
            });
        } else {
            drop(self.leave(Notice::AfterWrites));
        }
        answer
    }

    fn step(&mut self, shared: &mut Use, may_ask: bool) -> Step {
        let now = self.session.port().now();
        let step = match &shared.granted {
            _ if shared.is_wanted_whole || shared.claimers > 0 => return Step::Done(None),
            Some((at, enough)) if now < *at + JOIN_FOR && self.session.check_lock(self.key).is_ok() => {
                Step::Done(Some(enough.clone()))
            }
            _ if shared.is_asking => return Step::AwaitAnswer,
            _ if !may_ask => return Step::Done(None),
            _ => {
                (shared.is_asking, self.is_asking) = (true, true);
                Step::Ask
            }
        };
        shared.sharers += 1;
        self.since = Some(now);
        step
    }

    fn end_question(&mut self, shared: &mut Use) {
        if std::mem::take(&mut self.is_asking) {
            shared.is_asking = false;
            self.session.0.trees.answered.notify_waiters();
        }
    }

    /// The last sharer gives the lock up.
    fn leave(&mut self, notice: Notice) -> Option<impl Future<Output = Result<()>> + use<>> {
        self.since.take()?;
        let (session, key) = (self.session.clone(), self.key);
        session.0.trees.change(key, |shared| {
            self.end_question(shared);
            shared.sharers -= 1;
            shared.granted.take_if(|_| shared.sharers == 0);
            shared.has_open_writes |= notice != Notice::Now;
            let notice = if shared.has_open_writes { Notice::AfterWrites } else { Notice::Now };
            (shared.sharers == 0).then(|| session.release(key, Vec::new(), notice))
        })
    }

    /// Fails if the lock has been lost.
    pub fn release(mut self, notice: Notice) -> BoxFuture<'static, Result<()>> {
        let (session, key, since) = (self.session.clone(), self.key, self.since.unwrap_or_default());
        if self.is_of_name() {
            // Like any claim of a name, it ends only once the voter group knows where its writes are.
            if let Some(unlocking) = self.leave(notice) {
                return unlocking.boxed();
            }
            let checked = session.check_lock(key);
            return session.tell(key, notice).map(|told| told.and(checked)).boxed();
        }
        // Nobody can have ended a younger one.
        let young_until = since + LEASE / 10;
        if notice == Notice::Now && session.port().now() < young_until {
            let checked = session.check_lock(key);
            drop(self.leave(notice));
            return std::future::ready(checked).boxed();
        } else if let Some(unlocking) = self.leave(notice) {
            return unlocking.boxed();
        }
        let confirming = async move {
            session.port().drain(session.1.timeout).await?;
            let is_young = session.port().now() < young_until;
            if is_young { session.check_lock(key) } else { session.confirm_lock(key).await }
        };
        confirming.boxed()
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        drop(self.leave(Notice::AfterWrites));
    }
}

/// The exclusive lock. From its first attempt on, it keeps new sharers away.
pub(super) struct Whole {
    session: Session,
    key: LockKey,
    /// It is the caller for which [`Use::is_wanted_whole`] stands.
    has_turn: bool,
    has_asked: bool,
    has_intent: bool,
}

impl Whole {
    pub fn new(session: Session, key: LockKey) -> Self {
        Self { session, key, has_turn: false, has_asked: false, has_intent: false }
    }

    pub async fn attempt(&mut self, deadline: Now) -> Result<Granted> {
        if self.has_intent && self.session.check_lock(self.key).is_err() {
            drop(self.leave());
        }
        let is_alone = self.session.0.trees.change(self.key, |shared| {
            self.has_turn |= !std::mem::replace(&mut shared.is_wanted_whole, true);
            self.has_turn && shared.sharers == 0
        });
        if !is_alone {
            return Ok(None);
        }
        self.has_asked = true;
        let ask = |want| self.session.attempt(self.key, want, deadline).0.map(granted);
        let answer = ask(Span::whole(true)).await?;
        if answer.is_none() && !self.has_intent {
            self.has_intent = ask(Span::INTENT).await?.is_some();
        }
        Ok(answer)
    }

    fn leave(&mut self) -> Option<impl Future<Output = Result<()>> + use<>> {
        let unlocking =
            std::mem::take(&mut self.has_asked).then(|| self.session.unlock(self.key, Vec::new()));
        if std::mem::take(&mut self.has_turn) {
            self.session.0.trees.moves.fetch_add(1, SeqCst);
            self.session.0.trees.change(self.key, |shared| shared.is_wanted_whole = false);
        }
        self.has_intent = false;
        unlocking
    }

    /// Fails if the lock has been lost.
    pub fn release(mut self) -> impl Future<Output = Result<()>> + use<> {
        futures::future::OptionFuture::from(self.leave()).map(|outcome| outcome.unwrap_or(Ok(())))
    }
}

impl Drop for Whole {
    fn drop(&mut self) {
        drop(self.leave());
    }
}
