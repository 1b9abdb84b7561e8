//! A session's unacknowledged operations. Each stays until it is acknowledged or certainly not stored.

mod own_puts;

use std::collections::VecDeque;

use plait_model::{Deps, Path, Time};

use self::own_puts::OwnPuts;
use super::{Past, Series};
use crate::wire::client::{Op, Seq};
use crate::wire::locks::{Grant, LockKind};
use crate::{Error, Now};

/// A session stops taking writes while this much is unacknowledged.
const WINDOW: usize = 8 << 20;
/// What an operation or an edit counts for, beyond its bytes.
const OVERHEAD: usize = 512;

struct Queued {
    op: Op,
    series: Option<Series>,
    since: Now,
    /// How many logs may have stored it.
    attempts: u32,
    /// It is a rename whose caller no longer waits.
    is_abandoned: bool,
}

#[derive(Default)]
pub struct Outbox {
    queue: VecDeque<Queued>,
    /// How many, from the front, went out on the present connection.
    sent: usize,
    /// The present log has been tied to the session's earlier ones.
    chained: bool,
    bytes: usize,
    /// An operation that changes a file has been acknowledged.
    pub has_edited: bool,
    /// The times of the renames that were dropped although an earlier log may have stored them.
    set_aside: Vec<Time>,
    own_puts: OwnPuts,
}

fn cost(op: &Op) -> usize {
    OVERHEAD * (1 + op.edits.len()) + op.stored_len()
}

/// A delete, a rename or a change of attributes from another caller has no order with the refused write, and
/// must work at a quota.
fn is_refused_alike(op: &Op, error: &Error) -> bool {
    match error {
        Error::Denied(_) => op.payload.is_some() || !op.edits.is_empty(),
        _ => error.is_no_space() && op.adds(),
    }
}

/// Whether it begins a rename that holds locks on names only.
fn is_claimed_rename(op: &Op) -> bool {
    (op.source.is_some() || super::reclaim::ends_of(op).is_some())
        && op.locks.iter().any(|grant| grant.key.kind == LockKind::Name)
        && op.locks.iter().all(|grant| !grant.key.kind.is_on_file())
        && op.edits.iter().any(|edit| edit.change.moved().is_some())
}

/// The operations that a refusal removed, and the dependencies that no later one took over.
pub struct Dropped {
    pub seqs: Vec<Seq>,
    pub deps: Deps,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.bytes < WINDOW
    }

    pub fn first(&self) -> Option<Seq> {
        self.queue.front().map(|queued| queued.op.seq)
    }

    pub fn last(&self) -> Option<Seq> {
        self.queue.back().map(|queued| queued.op.seq)
    }

    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        self.queue.iter().flat_map(|queued| &queued.op.edits).map(|edit| &edit.path)
    }

    pub fn ops_mut(&mut self) -> impl Iterator<Item = &mut Op> {
        self.queue.iter_mut().map(|queued| &mut queued.op)
    }

    pub fn get(&self, seq: Seq) -> Option<&Op> {
        Some(&self.queue[self.queue.binary_search_by_key(&seq, |queued| queued.op.seq).ok()?].op)
    }

    /// The operation that goes out next.
    pub fn unsent(&self) -> Option<&Op> {
        self.queue.get(self.sent).map(|queued| &queued.op)
    }

    /// For the operations under one claim.
    pub fn replace_grants(&mut self, old: &[Grant], new: &[Grant]) {
        self.ops_mut().filter(|op| op.locks == old).for_each(|op| op.locks = new.to_vec());
    }

    pub fn push(&mut self, now: Now, mut op: Op, series: Option<Series>) {
        self.own_puts.fill(&mut op);
        self.bytes += cost(&op);
        self.queue.push_back(Queued { op, series, since: now, attempts: 0, is_abandoned: false });
    }

    /// A new connection is a new log, to which everything goes again.
    pub fn restart(&mut self) {
        (self.sent, self.chained) = (0, false);
    }

    /// The next operation to send. A log's first depends on the last acknowledged position.
    pub fn next(&mut self, past: &Past) -> Option<Op> {
        let queued = self.queue.get_mut(self.sent)?;
        self.sent += 1;
        queued.attempts += 1;
        let mut op = Op {
            follows_unchecked: past.has_unchecked,
            is_early: past.early.is_some(),
            is_resent: queued.attempts > 1,
            ..queued.op.clone()
        };
        if !std::mem::replace(&mut self.chained, true) {
            op.deps.positions.extend(past.last());
        }
        Some(op)
    }

    /// Drops the operations up to `seq`, unless that is the middle of an atomic change, which a new
    /// log would need whole. Gives when the last of them was queued.
    pub fn acknowledge(&mut self, seq: Seq) -> Option<Now> {
        let count = self.queue.partition_point(|queued| queued.op.seq <= seq).min(self.sent);
        let since = self.queue.get(count.checked_sub(1)?).filter(|last| !last.op.more)?.since;
        self.has_edited = self.has_edited || self.queue.range(..count).any(|it| !it.op.edits.is_empty());
        for queued in self.queue.drain(..count) {
            self.bytes -= cost(&queued.op);
            self.own_puts.note(queued);
        }
        self.sent -= count;
        Some(since)
    }

    /// The present log stored nothing from `seq` on, so that goes out again.
    pub fn rewind(&mut self, seq: Seq) {
        let from = self.queue.partition_point(|queued| queued.op.seq < seq).min(self.sent);
        self.queue.range_mut(from..self.sent).for_each(|queued| queued.attempts -= 1);
        self.sent = from;
        self.chained &= from > 0;
    }

    /// After [`Self::rewind`]: whether an earlier log may have stored the refused operation, or this one a part of
    /// its change. Skipping it would then leave a gap.
    pub fn is_in_doubt(&self) -> bool {
        self.is_inside_change() || self.queue.get(self.sent).is_none_or(|refused| refused.attempts > 0)
    }

    fn is_inside_change(&self) -> bool {
        self.sent > 0 && self.queue[self.sent - 1].op.more
    }

    /// After [`Self::rewind`]: whether the refused operation may be dropped, since it begins a rename that holds locks on
    /// names only, and whose caller still waits to find out what became of it. A mere removal can be made again under a
    /// new claim, but not from a view that has expired.
    pub fn set_rename_aside(&mut self, error: &Error) -> bool {
        let can_go_on = |op: &Op| match error {
            Error::LockLost => true,
            Error::Expired(_) => op.more || op.edits.len() > 1,
            _ => false,
        };
        let is_one = |it: &&Queued| !it.is_abandoned && is_claimed_rename(&it.op) && can_go_on(&it.op);
        let time = self
            .queue
            .get(self.sent)
            .filter(is_one)
            .filter(|_| !self.is_inside_change())
            .map(|it| it.op.time);
        self.set_aside.extend(time);
        time.is_some()
    }

    /// After [`Self::rewind`]: whether the refused operation is all of such a rename, and its caller no longer waits.
    pub fn is_at_abandoned_rename(&self) -> bool {
        let is_one = |it: &Queued| it.is_abandoned && !it.op.more && is_claimed_rename(&it.op);
        self.queue.get(self.sent).is_some_and(is_one) && !self.is_inside_change()
    }

    pub fn is_set_aside(&self, time: Time) -> bool {
        self.set_aside.contains(&time)
    }

    /// Its caller no longer waits for the rename with this time. True if that has been set aside.
    pub fn end_rename(&mut self, time: Time) -> bool {
        self.queue.iter_mut().filter(|queued| queued.op.time == time).for_each(|it| it.is_abandoned = true);
        self.set_aside.extract_if(.., |&mut other| other == time).count() > 0
    }

    /// After [`Self::rewind`], gives up on the refused operation, on those behind it that `error` would meet too,
    /// and on all that follow one of these in a series.
    pub fn drop_refused(&mut self, error: &Error) -> Dropped {
        let mut dropped = Dropped { seqs: Vec::new(), deps: Deps::default() };
        let mut refused = true;
        // A staged block changes no file yet, so only the rest of its own series follows it.
        let is_change = self.queue.get(self.sent).is_some_and(|first| !first.op.edits.is_empty());
        for mut queued in self.queue.split_off(self.sent) {
            let follows = queued.series.as_ref().is_some_and(|series| series.refusal().is_some());
            let lacks_put = queued.op.awaited_put().is_some_and(|time| !self.has_put(time));
            if refused || follows || lacks_put || (is_change && is_refused_alike(&queued.op, error)) {
                queued.series.iter().for_each(|series| series.refuse(error));
                refused = queued.op.more;
                self.bytes -= cost(&queued.op);
                dropped.seqs.push(queued.op.seq);
                dropped.deps.merge(queued.op.deps);
            } else {
                queued.op.deps.merge(std::mem::take(&mut dropped.deps));
                self.queue.push_back(queued);
            }
        }
        dropped
    }

    /// Gives up on all operations, and returns what they depend on.
    pub fn clear(&mut self, error: &Error) -> Deps {
        self.queue.iter().flat_map(|queued| &queued.series).for_each(|series| series.refuse(error));
        std::mem::replace(self, Self { has_edited: self.has_edited, ..Self::default() }).deps()
    }

    /// What the unacknowledged operations depend on.
    pub fn deps(&self) -> Deps {
        let mut all = Deps::default();
        self.queue.iter().for_each(|queued| all.merge(queued.op.deps.clone()));
        all
    }
}
