//! Hands recalls to the sessions that have this node for their home.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use plait_model::SessionId;
use plait_protocol::Now;
use plait_protocol::wire::locks::LockResult;
use plait_protocol::wire::read_leases::{MOST_AT_ONCE, Notice, PollId, TERM};

use crate::locks::rule;
use crate::state::caller::Caller;
use crate::state::context::Context;

#[derive(Default)]
pub struct Listeners {
    calls: BTreeMap<SessionId, Caller>,
    sessions: BTreeMap<Caller, SessionId>,
    /// What has come between a session's calls, and since when. A recall that is dropped here is sent again.
    inboxes: BTreeMap<SessionId, (Now, BTreeMap<PollId, Notice>)>,
}

impl Listeners {
    pub fn listen(&mut self, cx: &mut Context, session: SessionId, caller: Caller) {
        self.sessions.insert(caller, session);
        if let Some(earlier) = self.calls.insert(session, caller).filter(|&it| it != caller) {
            self.sessions.remove(&earlier);
            rule(cx, earlier, LockResult::Recalled(Vec::new()));
        }
        self.deliver(cx, session);
    }

    pub fn post(&mut self, cx: &mut Context, session: SessionId, poll: PollId, notice: Notice) {
        let (_, inbox) = self.inboxes.entry(session).or_insert((cx.now(), BTreeMap::new()));
        if inbox.len() < MOST_AT_ONCE {
            inbox.insert(poll, notice);
        }
        self.deliver(cx, session);
    }

    fn deliver(&mut self, cx: &mut Context, session: SessionId) {
        if let Some(&caller) = self.calls.get(&session)
            && let Some((_, inbox)) = self.inboxes.remove(&session)
        {
            self.cancel(caller..=caller);
            rule(cx, caller, LockResult::Recalled(inbox.into_iter().collect()));
        }
    }

    pub fn cancel(&mut self, callers: RangeInclusive<Caller>) {
        for (_, session) in self.sessions.extract_if(callers, |_, _| true) {
            self.calls.remove(&session);
        }
    }

    pub fn sweep(&mut self, now: Now) {
        self.inboxes.retain(|_, (since, _)| now < *since + TERM);
    }
}
