//! The shares of [crowded](crate::wire::locks::Ruling::Crowded) trees, which a session keeps between its changes of name.

use plait_model::CutName;

use super::{Holding, Release};
use crate::Now;
use crate::session::Session;
use crate::wire::locks::{LockKey, SHARE_KEPT};

pub(super) struct Kept {
    /// The cuts that have what earlier holders wrote.
    enough: Vec<CutName>,
    /// No caller is using it.
    is_idle: bool,
}

impl Kept {
    pub fn new(enough: Vec<CutName>) -> Self {
        Self { enough, is_idle: false }
    }
}

impl Holding {
    fn is_kept(&self, now: Now) -> bool {
        now < self.asked + SHARE_KEPT && !self.is_lost
    }
}

impl<W> Session<W> {
    fn kept_share(&mut self, now: Now, key: LockKey) -> Option<&mut Kept> {
        self.locks.holdings.get_mut(&key).filter(|holding| holding.is_kept(now))?.kept.as_mut()
    }

    /// Lets a caller use a kept share without asking, and gives the cuts of its grant.
    pub fn join_kept_share(&mut self, now: Now, key: LockKey) -> Option<Vec<CutName>> {
        let kept = self.kept_share(now, key)?;
        kept.is_idle = false;
        Some(kept.enough.clone())
    }

    /// The last caller is done with the share. False if it is not kept, and so must be given up.
    pub fn leave_kept_share(&mut self, now: Now, key: LockKey) -> bool {
        self.kept_share(now, key).map(|kept| kept.is_idle = true).is_some()
    }

    /// Gives it up once the writes so far are settled, or leaves that to its callers.
    pub(super) fn end_kept_share(&mut self, now: Now, key: LockKey) {
        let Some(holding) = self.locks.holdings.get_mut(&key) else { return };
        if holding.kept.take().is_some_and(|kept| kept.is_idle) {
            let (was, after) = (std::mem::take(&mut holding.held), self.outbox.last().unwrap_or(0));
            let (closed, tests, deadline, waiter) = (None, false, Now::MAX, None);
            self.locks.releases.push_back(Release { key, was, after, closed, tests, deadline, waiter });
            self.release_locks(now);
        }
    }

    pub(super) fn end_kept_shares(&mut self, now: Now) {
        let over = self.locks.holdings.iter().filter(|(_, it)| it.kept.is_some() && !it.is_kept(now));
        for key in over.map(|(&key, _)| key).collect::<Vec<_>>() {
            self.end_kept_share(now, key);
        }
    }
}
