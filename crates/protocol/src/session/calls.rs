//! A session's calls. Each is kept until it is answered, so that it can be put to the next node.

use std::time::Duration;

use plait_model::access::Shown;

use super::{Event, Link, Outcome, Session};
use crate::wire::client::{At, Basis, Call, CallId, GUESS_AFTER, Read, Request, Response, Value};
use crate::wire::locks::LockCall;
use crate::wire::read_leases::LeaseCall;
use crate::{Error, Now, ms};

pub(super) struct Calling<W> {
    pub basis: Basis,
    pub call: Call,
    pub since: Now,
    pub deadline: Now,
    /// Until when a watch or follow waits for a change.
    quiet_until: Now,
    /// `None` for the session's own fetch of a whole cut.
    pub waiter: Option<W>,
    /// Why the last node gave it up. Other calls may go well meanwhile.
    pub excuse: Option<String>,
}

fn wait_of(call: &mut Call) -> Option<&mut Duration> {
    let (Call::Read { read, .. } | Call::ReadEarly { read, .. }) = call else { return None };
    if let Read::Changes { wait, .. } | Read::Growth { wait, .. } = read { Some(wait) } else { None }
}

impl<W> Calling<W> {
    /// The next node is to hold the call only for the rest of its wait, also for a majority's time.
    pub fn count_down(&mut self, now: Now) {
        if let Some(wait) = wait_of(&mut self.call) {
            *wait = self.quiet_until.saturating_sub(now);
        } else if let Call::Time { is_first } = &mut self.call {
            *is_first &= now < self.since + GUESS_AFTER;
        }
    }

    pub fn request(&self, id: CallId) -> Request {
        Request::Call { id, basis: self.basis.clone(), call: self.call.clone() }
    }

    /// Whether a working node answers it at once, rather than when something has happened.
    pub fn is_prompt(&self) -> bool {
        match &self.call {
            Call::Read { at, .. } | Call::ReadEarly { at, .. } => matches!(at, At::Latest | At::Pinned(_)),
            Call::Lock(call) => !matches!(call, LockCall::ReadLease(LeaseCall::Listen)),
            Call::Time { .. } | Call::Returned(_) => true,
            _ => false,
        }
    }
}

impl<W> Session<W> {
    pub fn call(&mut self, now: Now, call: Call, deadline: Now, waiter: W) -> CallId {
        match &self.ended {
            Some(error) => self.events.push_back(Event::Done(waiter, Err(error.clone()))),
            None if matches!(call, Call::ReadEarly { .. }) && !self.is_early() => {
                let error = Error::Invalid("only an early session can read at an early view".into());
                self.events.push_back(Event::Done(waiter, Err(error)))
            }
            None => self.start_call(now, call, deadline, Some(waiter)),
        }
        self.next_id
    }

    /// Asks for the latest view. Once that has come, the next write depends on its whole cut.
    pub fn depend_on_view(&mut self, now: Now, deadline: Now, waiter: W) -> CallId {
        let call = Call::Read { at: At::Latest, read: Read::View };
        if self.ended.is_some() {
            return self.call(now, call, deadline, waiter);
        }
        self.send_call(now, (call, Basis { whole: true, ..self.past.basis() }), deadline, Some(waiter));
        self.next_id
    }

    pub(super) fn start_call(&mut self, now: Now, call: Call, deadline: Now, waiter: Option<W>) {
        self.send_call(now, (call, Basis { whole: waiter.is_none(), ..self.past.basis() }), deadline, waiter);
    }

    fn send_call(&mut self, now: Now, (call, mut basis): (Call, Basis), deadline: Now, waiter: Option<W>) {
        // A wait for the session's own writes is no view, so a plain writer waits for nobody else's.
        basis.fresh &=
            !matches!(&call, Call::Read { at: At::Published(deps), read: Read::Nothing } if deps.is_empty());
        self.begin_waiting(now);
        self.next_id += 1;
        let (id, mut call) = (self.next_id, self.past.adapt(call));
        let quiet_until = wait_of(&mut call).map_or(now, |wait| now.saturating_add(*wait));
        let calling = Calling { basis, call, since: now, deadline, quiet_until, waiter, excuse: None };
        if self.link == Link::Up {
            self.requests.push_back(calling.request(id));
        }
        self.calls.insert(id, calling);
    }

    /// Forgets a call whose caller has gone, and gives back its waiter.
    pub fn cancel(&mut self, id: CallId) -> Option<W> {
        let calling = self.calls.remove(&id)?;
        self.locks.withdraw(&calling.call);
        if self.link == Link::Up {
            self.requests.push_back(Request::Cancel(id));
        }
        calling.waiter
    }

    pub(super) fn answered(&mut self, now: Now, id: CallId, mut result: Result<Response, Error>) {
        let Some(calling) = self.calls.remove(&id) else { return };
        if let Err(Error::NeedsOperator(reason)) = result {
            result = Err(Error::Unavailable(reason));
        }
        if self.bookmarks.took_whole_cut(id, &result) {
            return;
        }
        if self.outbox.is_empty() {
            (self.trouble, self.excuse) = (None, None);
        }
        if let Ok(response) = &result {
            self.past.read(&calling.basis, response);
            if let Value::Time { site_is_waiting: false, clock } = response.value {
                self.heard_clock(clock, calling.since, now);
                self.heard_time(calling.since);
            }
            let is_dependency = matches!(calling.call, Call::Gather | Call::GatherUnheld)
                || (calling.basis.whole && calling.waiter.is_some());
            if let Some(view) = response.view.as_ref().filter(|_| is_dependency) {
                self.past.collapse(view.cut.clone());
            }
        }
        let shown = result
            .as_ref()
            .ok()
            .and_then(|it| Some(Shown { proof: it.proof?, deps: it.beyond_its_container() }));
        if self.reclaim_answered(now, id, &result) {
            return shown.into_iter().for_each(|shown| self.past.keep_shown(self.next_id, shown));
        }
        self.lock_answered(now, &calling.call, &mut result);
        match (calling.waiter, result) {
            (Some(waiter), result) => {
                self.events.push_back(Event::Done(
                    waiter,
                    result.map(|response| Outcome::Response(response.into())),
                ));
            }
            (None, Ok(Response { early: Some(cut), .. })) => self.past.collapse(cut.assume_arrived().clone()),
            (None, Ok(Response { view: Some(view), .. })) => self.past.collapse(view.cut),
            (None, _) => {}
        }
        if let Some(shown) = shown {
            self.past.keep_shown(self.next_id, shown);
        }
        if self.past.wants_collapse() && self.calls.values().all(|calling| calling.waiter.is_some()) {
            self.start_call(now, Call::Read { at: At::Latest, read: Read::View }, now + ms(10_000), None);
        }
    }
}
