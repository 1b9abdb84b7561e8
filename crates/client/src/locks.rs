//! Locks and claims of names, which hold across all sessions of a site.
//!
//! While a session holds a lock on a file, each of its writes first asks whether it still does, and fails with
//! [`Error::LockLost`] if not. Callers within one session do not exclude each other from such a lock.

mod claims;
mod looking;
mod trees;

use futures::TryFutureExt;
use futures::future::try_join_all;
use plait_model::{CutName, Path};
use plait_protocol::session::{Notice, Outcome};
use plait_protocol::wire::client::{Call, Response, Value};
use plait_protocol::wire::locks::{
    Busy, Grant, LockCall, LockKey, LockKind, LockResult, Span, Tellers, Version,
};
use plait_protocol::{Error, Now};
use tokio::sync::oneshot;

pub use self::claims::Claim;
pub(crate) use self::claims::Wants;
pub use self::looking::Hold;
pub(crate) use self::trees::{BulkLocks, Trees};
use crate::port::{self, Calling, Machine, unexpected};
use crate::{Result, Session};

fn lock_result(response: Response) -> Result<LockResult> {
    if let Value::Lock(lock_result) = response.value { Ok(lock_result) } else { Err(unexpected()) }
}

fn contended() -> Error {
    Error::Unavailable("time ran out while another session contended for the lock".into())
}

fn are_covered(cuts: &[CutName], marks: &[CutName]) -> bool {
    cuts.iter().all(|cut| marks.iter().any(|at| at.term == cut.term && at.round >= cut.round))
}

/// How far a session had seen. Every read that begins afterwards has at least that.
pub struct Marks(Vec<CutName>);

impl Marks {
    pub fn cover(&self, cuts: &[CutName]) -> bool {
        are_covered(cuts, &self.0)
    }
}

impl Session {
    pub fn marks(&self) -> Marks {
        Marks(self.port().inspect(Machine::marks))
    }

    fn deadline(&self) -> Now {
        self.port().now().saturating_add(self.1.timeout)
    }

    fn attempt(&self, key: LockKey, want: Span, deadline: Now) -> (Calling, Version) {
        let (waiter, awaited) = oneshot::channel();
        let (id, version) =
            self.port().act(|machine, now| machine.lock(now, key, want, deadline, waiter)).unzip();
        (Calling::new(self.port(), id, awaited), version.unwrap_or(0))
    }

    /// Why a call is still waiting, if a node has said. It is for an owner that keeps the time itself.
    pub fn excuse(&self) -> Option<String> {
        self.port().inspect(Machine::excuse)
    }

    /// Waits for a random while before another attempt at a lock, and longer after more of them.
    pub async fn back_off(&self, attempts: u32) -> Result<()> {
        self.call(Call::Lock(LockCall::Pause(attempts))).await.map(drop)
    }

    /// Repeats `attempt` until it has an outcome.
    async fn persist<T, F: Future<Output = Result<Option<T>>>>(&self, attempt: impl Fn() -> F) -> Result<T> {
        let (deadline, mut attempts) = (self.deadline(), 0);
        while self.port().now() < deadline {
            if let Some(outcome) = attempt().await? {
                return Ok(outcome);
            }
            self.back_off(attempts).await?;
            attempts += 1;
        }
        Err(contended())
    }

    async fn conflict(&self, ask: impl Fn() -> Calling) -> Result<Option<Busy>> {
        self.persist(|| async {
            Ok(match lock_result(ask().await?)? {
                LockResult::Yes { .. } => Some(None),
                LockResult::Busy(busy) => Some(Some(busy)),
                LockResult::Again | LockResult::Lost | LockResult::Recalled(_) => None,
            })
        })
        .await
    }

    /// Adds `span` to what the session holds of a lock, or returns what another session has in the way. Later
    /// views have all that earlier holders wrote.
    pub async fn try_lock(&self, key: LockKey, span: Span) -> Result<Option<Busy>> {
        self.conflict(|| self.attempt(key, span, self.deadline()).0).await
    }

    /// What [`Self::try_lock`] would return. It takes nothing.
    pub async fn test_lock(&self, key: LockKey, span: Span) -> Result<Option<Busy>> {
        self.conflict(|| self.call(Call::Lock(LockCall::Test(key, span)))).await
    }

    /// Gives up all of a lock but `keep`, which it must hold, once the writes so far are acknowledged. That happens
    /// even if the result is dropped.
    pub fn unlock(&self, key: LockKey, keep: Vec<Span>) -> impl Future<Output = Result<()>> + use<> {
        self.release(key, keep, Notice::AfterWrites)
    }

    fn release(
        &self,
        key: LockKey,
        keep: Vec<Span>,
        notice: Notice,
    ) -> impl Future<Output = Result<()>> + use<> {
        let (session, (waiter, awaited)) = (self.clone(), oneshot::channel());
        let deadline = self.deadline();
        self.port().act(|machine, now| machine.release(now, (key, keep), notice, deadline, waiter));
        async move { port::outcome(awaited.await).map(|_| drop(session)) }
    }

    /// Has those who find the lock busy told that a close may be about to end it. Gives a number for
    /// [`Self::end_closing`], and a future for when the voter group knows.
    pub fn begin_closing(&self, key: LockKey) -> (Version, impl Future<Output = Result<()>> + use<>) {
        let (waiter, awaited) = oneshot::channel();
        let deadline = self.deadline();
        let version = self.port().act(|machine, now| machine.begin_closing(now, key, deadline, waiter));
        (version, async move { port::outcome(awaited.await).map(drop) })
    }

    /// The close has given up all that it is going to.
    pub fn end_closing(&self, key: LockKey, version: Version) {
        let deadline = self.deadline();
        self.port()
            .act(|machine, now| machine.end_closing(now, key, version, deadline, oneshot::channel().0));
    }

    /// Lets [`Self::await_announced`] find the writes so far under this path. Releasing a [`Claim`] does that too.
    pub fn announce(&self, path: &Path) -> impl Future<Output = Result<()>> + use<> {
        self.tell(LockKey::new(LockKind::Name, path), Notice::AfterWrites).map_ok(drop)
    }

    /// Likewise for the writes that are acknowledged. It waits for no others.
    pub fn announce_acknowledged(&self, path: &Path) -> impl Future<Output = Result<()>> + use<> {
        self.tell(LockKey::new(LockKind::Name, path), Notice::Now).map_ok(drop)
    }

    fn tell(&self, key: LockKey, notice: Notice) -> impl Future<Output = Result<Outcome>> + use<> {
        let (session, (waiter, awaited)) = (self.clone(), oneshot::channel());
        let deadline = self.deadline();
        self.port().act(|machine, now| machine.announce(now, key, notice, deadline, waiter));
        async move { port::outcome(awaited.await).inspect(|_| drop(session)) }
    }

    /// Waits until no other session may be moving `name`, and makes later views have the moves so far. Gives the cuts
    /// that have those. If it `announces`, each voter first takes that in.
    pub(crate) async fn outwait_moves(&self, name: &Path, mut announces: bool) -> Result<Vec<CutName>> {
        let key = LockKey::new(LockKind::Name, name);
        let (deadline, mut attempts) = (self.deadline(), 0);
        loop {
            let response = if !announces {
                self.call(Call::Lock(LockCall::Test(key, Span::IN_PLACE))).await?
            } else if let Outcome::Response(response) = self.tell(key, Notice::Testing).await? {
                *response
            } else {
                return Err(unexpected());
            };
            let result = lock_result(response)?;
            // Only that ends a claim whose holder is silent.
            announces |= result == LockResult::Again;
            if let LockResult::Yes { enough } = result {
                return Ok(enough);
            } else if self.port().now() >= deadline {
                return Err(Error::Unavailable(format!("another session is still moving {name:?}")));
            }
            self.back_off(attempts).await?;
            attempts += 1;
        }
    }

    /// Makes later views have all that the site's other sessions have announced under this path. True if a read that
    /// began with this call may lack some of it.
    pub fn await_announced(&self, path: &Path) -> impl Future<Output = Result<bool>> + use<> {
        self.ask_announced(path, Tellers::All)
    }

    /// Like [`Self::await_announced`], but passes over early sessions, and so never waits for another site.
    pub fn await_closed(&self, path: &Path) -> impl Future<Output = Result<bool>> + use<> {
        self.ask_announced(path, Tellers::NotEarly)
    }

    /// Like [`Self::await_closed`], but does not wait for machines that have been absent since a restart either.
    pub(crate) fn await_announced_promptly(&self, path: &Path) -> impl Future<Output = Result<bool>> + use<> {
        self.ask_announced(path, Tellers::InReach)
    }

    /// Like [`Self::await_announced`], but also waits for the absent nodes that [`Self::claim`] would.
    pub fn await_creators(&self, path: &Path) -> impl Future<Output = Result<bool>> + use<> {
        self.ask_announced(path, Tellers::Proven)
    }

    fn ask_announced(&self, path: &Path, tellers: Tellers) -> impl Future<Output = Result<bool>> + use<> {
        let (session, marks) = (self.clone(), self.marks());
        let key = LockKey::new(LockKind::Name, path);
        async move {
            let look = || async {
                let LockResult::Yes { enough } =
                    lock_result(session.call(Call::Lock(LockCall::Look(key, tellers))).await?)?
                else {
                    return Ok(None);
                };
                Ok(Some(!marks.cover(&enough)))
            };
            session.persist(look).await
        }
    }

    /// Makes later views have the writes at and below `top`. Unlike [`Self::await_site`] it does without a minority of
    /// nodes that is down, so they may lack a write from before those went.
    pub async fn await_tree(&self, top: &Path) -> Result<()> {
        self.port().drain(self.1.timeout).await?;
        let key = LockKey::new(LockKind::Tree, top);
        self.call(Call::Lock(LockCall::Look(key, Tellers::NotEarly))).await.map(drop)
    }

    /// Gives up all locks and claims, so that nobody has to wait for their leases.
    pub async fn unlock_all(&self) {
        let keys = self.port().inspect(Machine::lock_keys);
        futures::future::join_all(keys.into_iter().map(|key| self.unlock(key, Vec::new()))).await;
    }

    /// Succeeds only if the next holders of the session's locks will see all that it has had acknowledged.
    pub async fn confirm_locks(&self) -> Result<()> {
        let grants = self.port().inspect(Machine::grants)?;
        try_join_all(grants.into_iter().map(|grant| self.confirm_lock(grant.key))).await.map(drop)
    }

    /// Fails unless the lock's voter group says that what the session holds of it still stands.
    pub async fn confirm_lock(&self, key: LockKey) -> Result<()> {
        let grant = || self.port().inspect(|machine| machine.grant(key));
        let Some(asked) = grant()? else { return Ok(()) };
        let checked = self.conflict(|| self.call(Call::Lock(LockCall::Check(asked)))).await;
        // Another caller may just have unlocked it, and may have locked it anew.
        let is_same = |now: Grant| now == asked || checked != Err(Error::LockLost);
        if grant()?.is_some_and(is_same) { checked.map(drop) } else { Ok(()) }
    }

    /// Fails if the session has heard that it has lost the lock. It asks nobody.
    pub fn check_lock(&self, key: LockKey) -> Result<()> {
        self.port().inspect(|machine| machine.grant(key)).map(drop)
    }
}
