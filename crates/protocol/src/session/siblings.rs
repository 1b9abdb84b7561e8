//! The sessions of one process on one container share their last views and their acknowledged writes, so none is behind
//! another.
//!
//! A session takes only what the others have added since it joined. Its first view has the rest, as far as the site still
//! has that, so a new session can start over after a loss.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use plait_model::access::Allowance;
use plait_model::topology::ZoneId;
use plait_model::{CutName, LaneId, LogId, Position, SiteId, Time};

use super::Session;
use crate::wire::client::{CallId, Response};

/// Each entry is with the count of changes when it was made.
#[derive(Default)]
struct Shared {
    changes: u64,
    marks: BTreeMap<u64, (CutName, u64)>,
    /// Those that the marks may lack.
    writes: BTreeMap<(LaneId, LogId), (Position, u64)>,
    time: (Time, u64),
    allowance: Option<Allowance>,
}

/// The sessions that join it must have the same credentials.
#[derive(Default)]
pub struct Siblings(Mutex<BTreeMap<(ZoneId, Option<SiteId>), Shared>>);

pub(super) struct Membership {
    siblings: Arc<Siblings>,
    taken: u64,
}

impl<W> Session<W> {
    /// Comes after its opening.
    pub fn join(&mut self, siblings: Arc<Siblings>) {
        self.membership = Some(Membership { siblings, taken: 0 });
        self.with_siblings(|_, shared, taken| *taken = shared.changes);
    }

    fn with_siblings(&mut self, act: impl FnOnce(&mut Self, &mut Shared, &mut u64)) {
        let Some(mut membership) = self.membership.take() else { return };
        let mut all = membership.siblings.0.lock().unwrap_or_else(PoisonError::into_inner);
        act(self, all.entry((self.zone(), self.site())).or_default(), &mut membership.taken);
        drop(all);
        self.membership = Some(membership);
    }

    /// Comes before a read at the latest view.
    pub fn follow_siblings(&mut self) {
        self.follow_siblings_in_time();
        self.with_siblings(|session, shared, taken| {
            let since = std::mem::replace(taken, shared.changes);
            if since == shared.changes {
                return;
            }
            for (mark, _) in shared.marks.values().filter(|(_, change)| *change > since) {
                session.cover(&[*mark]);
            }
            for (position, _) in shared.writes.values().filter(|(_, change)| *change > since) {
                session.past.adopt(*position);
            }
        });
    }

    /// Comes before a write. That sorts after the others' writes, but waits for none that the session has not read.
    pub(super) fn follow_siblings_in_time(&mut self) {
        self.with_siblings(|session, shared, taken| {
            if shared.time.1 > *taken {
                shared.allowance.into_iter().for_each(|it| session.past.allow(it));
                session.past.observe(shared.time.0);
            }
        });
    }

    /// An early session's writes may wait for another site, and the other sessions' reads must not.
    pub(super) fn share_write(&mut self, position: Position) {
        self.share(|session, shared| {
            if !session.is_early() {
                shared.writes.insert((position.lane, position.log), (position, shared.changes));
            }
        });
    }

    pub(super) fn share_view(&mut self, id: CallId, response: &Response) {
        let Some(mark) = response.mark.filter(|_| self.calls.contains_key(&id)) else { return };
        self.share(|session, shared| {
            let basis = &session.calls[&id].basis;
            shared.time.0 = shared.time.0.max(response.time);
            // The new entry stands for those that go, so it counts as new even if the cut is not.
            let newest = shared.marks.get(&mark.term).map_or(mark, |&(old, _)| old.max(mark));
            shared.marks.retain(|_, (old, _)| !basis.marks.contains(old));
            shared.marks.insert(mark.term, (newest, shared.changes));
            shared.writes.retain(|_, (old, _)| !basis.own.contains(old) || response.ahead.contains(old));
        });
    }

    fn share(&mut self, change: impl FnOnce(&Self, &mut Shared)) {
        self.with_siblings(|session, shared, taken| {
            *taken += u64::from(*taken == shared.changes);
            shared.changes += 1;
            shared.time = (session.past.time().max(shared.time.0), shared.changes);
            shared.allowance =
                session.past.allowance.into_iter().chain(shared.allowance).max_by_key(|it| it.until);
            change(session, shared);
        });
    }
}
