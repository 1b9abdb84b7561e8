//! Read leases: while a session has one, no other that [recalls](Session::recall) has finished a change in its scope unheard.
//!
//! That assumes that this machine's clock keeps running, at about the rate of the nodes'.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::try_join_all;
use plait_model::{CutName, Path, path};
use plait_protocol::Now;
use plait_protocol::wire::client::{Call, Value};
use plait_protocol::wire::locks::{LockCall, LockResult};
use plait_protocol::wire::read_leases::{LeaseCall, MOST_AT_ONCE, Notice, PollId, Scope, TERM};

use crate::port::{Calling, Machine, unexpected};
use crate::{Result, Session};

/// How long a holder counts on a lease, from when it asked. The rest allows for clocks that run at different rates.
const TRUSTED: Duration = TERM.saturating_sub(Duration::from_millis(100));
/// How soon a lease that is in use is asked for again, whether or not it was granted.
const ASK_EVERY: Duration = Duration::from_millis(700);

#[derive(Default)]
struct Held {
    until: Now,
    due: Now,
    recalled: Option<Now>,
}

#[derive(Clone, Copy, Default)]
pub struct Recalled {
    pub is_dir: bool,
    /// The name has come or gone.
    pub is_moved: bool,
}

pub struct ReadLeases {
    session: Session,
    /// `None` once all are given back.
    held: Mutex<Option<BTreeMap<Scope, Held>>>,
}

impl Session {
    fn about_leases(&self, call: LeaseCall) -> Calling {
        self.call(Call::Lock(LockCall::ReadLease(call)))
    }

    /// Follows an acknowledged change of `path`, or its rename `to` another. Waits until no other session counts on a lease
    /// that hides it. No look-up waits for an early session, so that recalls nothing.
    pub fn recall(
        &self,
        path: &Path,
        to: Option<&Path>,
        changed: Recalled,
    ) -> impl Future<Output = Result<()>> + use<> {
        let Recalled { is_dir, is_moved } = changed;
        let around =
            |path: &Path| Scope::entries(path::ancestors(path.as_bytes()).next().unwrap_or_default());
        let mut notices = Vec::<Notice>::new();
        for path in [path].into_iter().chain(to).filter(|_| !self.is_early()) {
            for scope in [around(path)].into_iter().chain(is_dir.then(|| Scope::place(path.as_bytes()))) {
                match notices.iter_mut().find(|notice| notice.scope == scope) {
                    Some(notice) => notice.other = Some(path.clone()),
                    None => notices.push(Notice { scope, path: path.clone(), other: None, is_moved }),
                }
            }
        }
        let calls: Vec<_> = notices.into_iter().map(|it| self.send_recall(it)).collect();
        async { try_join_all(calls).await.map(drop) }
    }

    pub(crate) fn send_recall(&self, notice: Notice) -> impl Future<Output = Result<()>> + use<> {
        let wrote = self.port().inspect(Machine::token).position;
        self.about_leases(LeaseCall::Recall(notice, wrote)).map_ok(drop)
    }
}

impl ReadLeases {
    pub fn new(session: Session) -> Self {
        Self { session, held: Some(BTreeMap::new()).into() }
    }

    fn held(&self) -> MutexGuard<'_, Option<BTreeMap<Scope, Held>>> {
        self.held.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Zero without a lease.
    pub fn remaining(&self, scope: Scope) -> Duration {
        let until = self.held().as_ref().and_then(|all| Some(all.get(&scope)?.until));
        until.map_or(Duration::ZERO, |until| until.saturating_sub(self.session.port().now()))
    }

    /// True if it is time to [take](Self::take) the lease, which the caller then does.
    pub fn is_due(&self, scope: Scope) -> bool {
        let (now, mut all) = (self.session.port().now(), self.held());
        let held = all.as_mut().map(|all| all.entry(scope).or_default()).filter(|held| held.due <= now);
        held.map(|held| held.due = now + ASK_EVERY).is_some()
    }

    /// Asks for a lease. It counts once `catch_up` has brought the holder's cache to the cuts that it is given.
    pub async fn take<F: Future<Output = ()>>(
        &self,
        scope: Scope,
        catch_up: impl FnOnce(Vec<CutName>) -> F,
    ) -> Result<()> {
        let asked = self.session.port().now();
        if self.held().is_some()
            && let Value::Lock(LockResult::Yes { enough }) =
                self.session.about_leases(LeaseCall::Take(scope)).await?.value
        {
            catch_up(enough).await;
            let mut all = self.held();
            let held = all.as_mut().map(|all| all.entry(scope).or_default());
            // A recall may have overtaken the grant.
            if let Some(held) = held.filter(|held| held.recalled < Some(asked)) {
                held.until = held.until.max(asked + TRUSTED);
            }
        }
        Ok(())
    }

    /// Waits for recalls, and ends their leases. Each is to be [confirmed](Self::confirm).
    pub async fn next_recalls(&self) -> Result<Vec<(PollId, Notice)>> {
        let Value::Lock(LockResult::Recalled(recalls)) =
            self.session.about_leases(LeaseCall::Listen).await?.value
        else {
            return Err(unexpected());
        };
        let now = self.session.port().now();
        if let Some(all) = &mut *self.held() {
            for (_, notice) in &recalls {
                all.insert(notice.scope, Held { until: Now::ZERO, due: now + TERM, recalled: Some(now) });
            }
        }
        Ok(recalls)
    }

    /// Nothing that these recalls have outdated will be shown any more.
    pub async fn confirm(&self, recalls: Vec<PollId>) -> Result<()> {
        self.session.about_leases(LeaseCall::Confirm(recalls)).await.map(drop)
    }

    /// Forgets the leases that no voter keeps any more. True if none is left.
    pub fn sweep(&self) -> bool {
        let (now, mut all) = (self.session.port().now(), self.held());
        all.iter_mut().for_each(|all| all.retain(|_, held| now < held.due.max(held.until) + TERM));
        all.as_ref().is_none_or(BTreeMap::is_empty)
    }

    /// Ends all leases for good. Once `dropped` resolves it tells the voters, so that no writer waits for them.
    pub async fn give_back(&self, dropped: impl Future<Output = ()>) -> Result<()> {
        let scopes: Vec<_> = self.held().take().unwrap_or_default().into_keys().collect();
        dropped.await;
        for scopes in scopes.chunks(MOST_AT_ONCE) {
            self.session.about_leases(LeaseCall::GiveBack(scopes.to_vec())).await?;
        }
        Ok(())
    }
}
