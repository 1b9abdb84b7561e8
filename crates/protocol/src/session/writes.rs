//! A session's writes: it numbers and stamps them, and wakes their callers when they are acknowledged.

use plait_model::access::Voucher;
use plait_model::change::Payload;
use plait_model::history::seen::Outlook;
use plait_model::ids::later;
use plait_model::{Change, OrderKey, Piece};

use super::{Event, Lease, Outcome, Series, Session};
use crate::wire::client::{Edit, Op, Seq};
use crate::{Error, Now};

/// An operation before the session numbers and stamps it.
#[derive(Default)]
pub struct Draft {
    pub edits: Vec<Edit>,
    pub payload: Option<Payload>,
    /// Of the view that it read, or of the write for which it stages or commits data.
    pub lease: Option<Lease>,
    /// See [`Op::part`].
    pub part: u8,
    /// See [`Op::snapshot`].
    pub snapshot: bool,
    /// See [`Op::vouchers`].
    pub vouchers: Vec<Voucher>,
    /// See [`Op::staged_before`].
    pub staged_before: u64,
    /// See [`Op::is_awaited`].
    pub is_awaited: bool,
    /// See [`Op::is_unfinished`].
    pub is_unfinished: bool,
    pub series: Option<Series>,
    /// A name that the session has claimed, however loosely. The change is refused if that claim is lost.
    pub claimed: Option<plait_model::Path>,
}

impl Draft {
    /// See [`Op::awaited_put`].
    pub(super) fn own_put(&self) -> Option<plait_model::Time> {
        crate::own_put::awaited_by(&self.edits)
    }

    /// It changes no file, so no lock guards it.
    fn only_closes(&self) -> bool {
        self.edits.iter().all(|edit| plait_model::unfinished::is_closing(&edit.change))
    }

    pub(super) fn is_rename(&self) -> bool {
        matches!(&self.edits[..], [put, from, ..] if put.change.is_put() && from.change.moved().is_some())
    }
}

/// Waits for the operations up to `seq`.
pub(super) struct Waiting<W> {
    pub seq: Seq,
    /// It made that operation. Otherwise it hears of no refusal, since each belongs to its own caller.
    pub own: bool,
    pub deadline: Now,
    pub waiter: W,
}

impl<W> Session<W> {
    /// Whether to take another write now. An error if the window is full and not moving.
    pub fn has_room(&self) -> Result<bool, Error> {
        match &self.ended {
            Some(error) => Err(error.clone()),
            None if self.overdue && !self.outbox.has_room() => {
                Err(Error::Unavailable(format!("earlier writes are still waiting: {}", self.holdup())))
            }
            None => Ok(self.outbox.has_room()),
        }
    }

    /// Queues one atomic change. One of several drafts may only start when nothing is unacknowledged:
    /// a chunk that held its start would hold back the operations before it.
    pub fn write(&mut self, now: Now, drafts: impl IntoIterator<Item = Draft>, deadline: Now, waiter: W) {
        let mut drafts = drafts.into_iter().peekable();
        let series =
            drafts.peek().and_then(|draft| draft.series.clone().or_else(|| draft.lease.as_ref()?.series()));
        if let Some(error) = self.ended.as_ref().or(series.as_ref().and_then(Series::refusal)) {
            return self.events.push_back(Event::Done(waiter, Err(error.clone())));
        }
        if drafts.peek().and_then(Draft::own_put).is_some_and(|time| !self.outbox.has_put(time)) {
            let error = Error::Expired("the put that the rename follows".into());
            return self.events.push_back(Event::Done(waiter, Err(error)));
        }
        self.follow_siblings_in_time();
        let clock = later(self.clock.0, now.saturating_sub(self.clock.1));
        let time = self.past.stamp(clock, self.id);
        let lead = Some(time - clock).filter(|&lead| lead >= Outlook::LEAST_LEAD).unwrap_or(0);
        let locks = match self.locks.guarding(drafts.peek().filter(|it| !it.only_closes()), time) {
            Ok(locks) => locks,
            Err(error) => {
                series.iter().for_each(|series| series.refuse(&error));
                return self.events.push_back(Event::Done(waiter, Err(error)));
            }
        };
        if drafts.peek().is_some_and(Draft::is_rename) {
            self.locks.spend(&locks);
        }
        self.keep_apart(&locks);
        self.begin_waiting(now);
        let idle = self.outbox.is_empty();
        if idle {
            self.patience.progress(now);
        }
        while let Some(draft) = drafts.next() {
            let Draft { vouchers, lease, snapshot, edits, payload, part, staged_before, .. } = draft;
            let is_awaited = draft.is_awaited && !edits.is_empty() && drafts.peek().is_none();
            // A loss can take the put that a later part belongs to.
            let tie = |Edit { path, change }| match change {
                Change::WriteAt { .. } | Change::SetAttrs { .. } => {
                    Edit { path, change: change.to_file(OrderKey { time, session: self.id }) }
                }
                change => Edit { path, change },
            };
            let edits = if part > 0 { edits.into_iter().map(tie).collect() } else { edits };
            let more = drafts.peek().is_some();
            assert!(idle || !more, "a change in several parts must wait for earlier operations");
            self.next_id += 1;
            self.outbox.push(
                now,
                Op {
                    seq: self.next_id,
                    time,
                    lead,
                    is_early: false,
                    is_resent: false,
                    deps: self.past.take_deps(),
                    edits,
                    payload,
                    more,
                    part,
                    vouchers,
                    source: lease.as_ref().and_then(Lease::cut),
                    snapshot,
                    follows_unchecked: false,
                    locks: locks.clone(),
                    staged_before,
                    is_awaited,
                    is_unfinished: draft.is_unfinished,
                },
                series.clone(),
            );
            self.leases.hold_for(self.next_id, lease);
        }
        self.waiting.push_back(Waiting { seq: self.next_id, own: true, deadline, waiter });
    }

    /// The paths that its unacknowledged operations change.
    pub fn paths_under_way(&self) -> impl Iterator<Item = &plait_model::Path> {
        self.outbox.paths()
    }

    /// Wakes `waiter` when all operations so far are acknowledged or refused.
    pub fn drain(&mut self, deadline: Now, waiter: W) {
        match (&self.ended, self.outbox.last()) {
            (Some(error), _) => self.events.push_back(Event::Done(waiter, Err(error.clone()))),
            (None, None) => self.events.push_back(Event::Done(waiter, Ok(Outcome::Acknowledged(None)))),
            (None, Some(seq)) => self.waiting.push_back(Waiting { seq, own: false, deadline, waiter }),
        }
    }

    /// Whether a write may still take effect whose caller has timed out or `is_gone`.
    pub fn has_abandoned_writes(&self, is_gone: impl Fn(&W) -> bool) -> bool {
        self.outbox.first().is_some_and(|first| first <= self.timed_out)
            || self.waiting.iter().any(|waiting| waiting.own && is_gone(&waiting.waiter))
    }

    pub(super) fn wake_acknowledged(&mut self, staged: &[(Seq, Piece)], vouchers: &[Voucher]) {
        let first_open = self.outbox.first().unwrap_or(Seq::MAX);
        self.leases.settle(first_open, staged);
        self.outbox.place_puts(staged, vouchers);
        while let Some(waiting) = self.waiting.pop_front_if(|waiting| waiting.seq < first_open) {
            let at = staged.binary_search_by_key(&waiting.seq, |&(seq, _)| seq).ok();
            let piece = at.map(|at| (staged[at].1, vouchers.get(at).copied()));
            self.events.push_back(Event::Done(waiting.waiter, Ok(Outcome::Acknowledged(piece))));
        }
    }

    pub(super) fn fail_waiting(&mut self, failed: impl Fn(&Waiting<W>) -> bool, error: &Error) {
        for waiting in std::mem::take(&mut self.waiting) {
            if failed(&waiting) {
                self.events.push_back(Event::Done(waiting.waiter, Err(error.clone())));
            } else {
                self.waiting.push_back(waiting);
            }
        }
    }
}
