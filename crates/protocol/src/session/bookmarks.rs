//! The cuts that watches and follows have reached. One that nobody moves on must not keep space from being freed.
//!
//! A node can tell what has changed since any whole cut, however old. Sessions' cuts leave out what the floor has,
//! though, so each is leased until its owner has been idle for a while, and the session has fetched all of it.

use std::sync::{Arc, OnceLock, Weak};

use plait_model::Cut;

use super::{Lease, Session};
use crate::wire::client::{At, Call, CallId, Read, Response};
use crate::{Error, Now, ms};

/// An owner counts as idle after so many renewals of the lease.
const IDLE_AFTER: u32 = 4;

#[derive(Clone)]
pub struct Bookmark {
    cut: Arc<Cut>,
    whole: Arc<OnceLock<Arc<Cut>>>,
}

impl Bookmark {
    pub fn cut(&self) -> &Arc<Cut> {
        self.whole.get().unwrap_or(&self.cut)
    }

    /// Whether files can still be read at the cut.
    pub fn is_leased(&self) -> bool {
        self.whole.get().is_none()
    }
}

struct Leased {
    cut: Arc<Cut>,
    whole: Weak<OnceLock<Arc<Cut>>>,
    _lease: Lease,
    due: Now,
    fetching: Option<CallId>,
}

#[derive(Default)]
pub(super) struct Bookmarks(Vec<Leased>);

impl Bookmarks {
    /// Whether this answer is for a bookmark.
    pub fn took_whole_cut(&mut self, id: CallId, result: &Result<Response, Error>) -> bool {
        let Some(leased) = self.0.iter().find(|it| it.fetching == Some(id)) else { return false };
        // One that has expired all the same has no use for its lease either.
        let view = result.as_ref().ok().and_then(|response| response.view.as_ref());
        leased.whole.upgrade().inspect(|it| _ = it.set(view.map_or(&leased.cut, |view| &view.cut).clone()));
        true
    }
}

/// Whether a watch or follow has asked by this very cut.
fn names(call: &Call, cut: &Arc<Cut>) -> bool {
    let (Call::Read { at, read } | Call::ReadEarly { at, read, .. }) = call else { return false };
    let (Read::Changes { since, .. } | Read::Growth { since, .. }) = read else { return false };
    since.as_ref().is_some_and(|since| Arc::ptr_eq(since, cut))
        || matches!(at, At::Pinned(view) if Arc::ptr_eq(&view.cut, cut))
}

impl<W> Session<W> {
    pub fn bookmark(&mut self, now: Now, cut: Arc<Cut>) -> Bookmark {
        let (whole, _lease) = (Arc::default(), self.lease(now, Some(cut.clone())));
        let due = now + self.leases.renewal * IDLE_AFTER;
        self.bookmarks.0.push(Leased {
            cut: cut.clone(),
            whole: Arc::downgrade(&whole),
            _lease,
            due,
            fetching: None,
        });
        Bookmark { cut, whole }
    }

    pub(super) fn tend_bookmarks(&mut self, now: Now) {
        let mut all = std::mem::take(&mut self.bookmarks.0);
        all.retain_mut(|leased| {
            let is_fetching = leased.fetching.is_some_and(|id| self.calls.contains_key(&id));
            let Some(whole) = leased.whole.upgrade() else { return is_fetching };
            if now < leased.due || is_fetching || self.calls.values().any(|it| names(&it.call, &leased.cut)) {
                return true;
            } else if whole.get().is_some() {
                return false;
            }
            let call = Call::Read { at: At::Pinned(leased.cut.clone().into()), read: Read::View };
            self.start_call(now, call, now + ms(10_000), None);
            (leased.fetching, leased.due) = (Some(self.next_id), now + self.leases.renewal);
            true
        });
        self.bookmarks.0 = all;
    }
}
