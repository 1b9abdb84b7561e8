//! Fails the callers whose time is up, and tells them what was waited for.

use super::{Calling, Event, Link, Session};
use crate::wire::client::{At, Call};
use crate::{Error, Now};

impl<W> Calling<W> {
    fn awaited(&self) -> &'static str {
        match self.call {
            Call::Read { at: At::Published(_), .. } => "the site to publish the writes that a read needs",
            Call::Read { .. } if !self.basis.own.is_empty() => {
                "a read that includes the session's own writes"
            }
            Call::Read { .. } => "a read",
            Call::Time { .. } => "a node that can take a write",
            Call::Flush { .. } => "another site to confirm the writes",
            Call::Lock(_) => "a majority's word on a lock",
            Call::Gather | Call::GatherUnheld => "the site to publish all that it has acknowledged",
            Call::Returned(_) => "the site to show the writes that had returned",
            _ => "an answer from the site",
        }
    }
}

impl<W> Session<W> {
    /// What is known of why things take long.
    pub(super) fn holdup(&self) -> String {
        match (self.excuse.as_ref().or(self.trouble.as_ref()), self.link == Link::Up) {
            (Some(trouble), _) => trouble.clone(),
            (None, true) => "the session's node is connected, but has not finished it".into(),
            (None, false) => "no node of the site answered".into(),
        }
    }

    /// Why a node has given up the oldest call that one has, and that still waits.
    pub fn excuse(&self) -> Option<String> {
        self.calls.values().find_map(|calling| calling.excuse.clone())
    }

    /// The callers' operations stay queued, and may yet take effect.
    pub(super) fn expire(&mut self, now: Now) {
        if self.opening.as_ref().is_some_and(|&(_, deadline)| deadline <= now) {
            // The last trouble is often a dead node, which hides that a live one is waiting for its site.
            let cause = match self.holdup() {
                last if self.reached => format!(
                    "a node runs but did not open it, as when most of its site is down; see `plait status` ({last})"
                ),
                last => last,
            };
            return self.end(Error::Unavailable(format!("could not open a session: {cause}")));
        }
        if self.waiting.iter().any(|waiting| waiting.deadline <= now) {
            if let Some(late) = self.waiting.iter().rfind(|waiting| waiting.own && waiting.deadline <= now) {
                (self.overdue, self.timed_out) = (true, self.timed_out.max(late.seq));
            }
            let error =
                Error::Unavailable(format!("a write was not acknowledged in time: {}", self.holdup()));
            self.fail_waiting(|waiting| waiting.deadline <= now, &error);
        }
        for waiter in self.locks.overdue(now) {
            let reason =
                format!("time ran out waiting for the writes before a lock's release: {}", self.holdup());
            self.events.push_back(Event::Done(waiter, Err(Error::Unavailable(reason))));
        }
        self.calls.values_mut().for_each(|calling| calling.count_down(now));
        let late = self.calls.iter().filter(|(_, calling)| calling.deadline <= now);
        let late: Vec<_> =
            late.map(|(&id, calling)| (id, calling.awaited(), calling.excuse.clone())).collect();
        for (id, awaited, excuse) in late {
            if let Some(waiter) = self.cancel(id) {
                let holdup = excuse.unwrap_or_else(|| self.holdup());
                let error = Error::Unavailable(format!("time ran out waiting for {awaited}: {holdup}"));
                self.events.push_back(Event::Done(waiter, Err(error)));
            }
        }
    }
}
