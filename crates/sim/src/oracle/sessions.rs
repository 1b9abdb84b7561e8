//! What each session has written and seen, and the promises about its writes, flushes and order keys.

use std::collections::BTreeMap;

use plait_model::status::{NodeStatus, Status};
use plait_model::{Attrs, Change, NodeId, OrderKey, Path, Piece, Position, SessionId, SiteId, Time, View};
use plait_protocol::early::EarlyCut;
use plait_protocol::wire::client::{self as wire, Call, CallId, Reply, Request};
use plait_protocol::{Error, Now};

use super::durable::LATELY;
use super::history::{Op, OpId, OpSet};
use super::{Effect, Excuse, Oracle, Relocation, Sight};

pub type SessionNumber = usize;

/// What a token names, or a flush covers.
#[derive(Clone)]
pub struct Past {
    ops: Vec<OpId>,
    taken: Now,
}

pub struct Session {
    pub id: SessionId,
    pub user: String,
    pub site: SiteId,
    pub opened: Now,
    pub early: bool,
    /// The join of its early views, and its ancestors'.
    pub early_cut: EarlyCut,
    /// When its site last could not know its own past, under it or an ancestor, unless it has had a view since.
    pub restored_at: Option<Now>,
    /// A fault has left its site without a second copy of something in its past, and it has had no view since.
    pub has_lost_its_past: bool,
    /// Its last operation, and what it has seen since.
    pub causes: Vec<OpId>,
    /// What was published when it opened.
    pub fresh: OpSet,
    /// Its keys must lie above this.
    above: Time,
    /// What its earlier views showed, and what its tokens named.
    pub viewed: OpSet,
    /// Its operations that have been acknowledged.
    pub own: OpSet,
    /// Each with the views and writes that it must cover.
    pub calls: BTreeMap<CallId, (Call, OpSet, OpSet)>,
    /// Writes that are queued and not yet sent, by their time.
    intents: BTreeMap<Time, (Path, Effect, Attrs)>,
    /// What each of its answers showed.
    pub answers: Vec<OpSet>,
    /// A rename or copy that has yet to read its view, and one that has.
    pub renaming: Option<Relocation>,
    pub planned: Option<(Relocation, OpSet)>,
    pub planned_for_own_put: Option<(Relocation, OpSet)>,
    /// Its last removal. If that is refused, it may be made again from the same view.
    removal: Option<(OpId, Relocation)>,
    last_time: Time,
    acknowledged: wire::Seq,
    /// Where its acknowledged chunks end. One that only names its reads has no operation.
    pub end: Option<Position>,
    /// The same for its ancestors, when it was forked.
    inherited_end: Option<Position>,
    /// When a site that gives no views last refused a rename or the like of it.
    refused_a_rename: Option<Now>,
    /// The view of the last answer to a follower.
    pub followed: Option<Sight>,
}

impl Session {
    fn last_chunk(&self) -> Option<Position> {
        self.end.or(self.inherited_end)
    }
}

fn blocks_of(op: &wire::Op) -> impl Iterator<Item = plait_model::Block> {
    op.edits.iter().flat_map(|edit| edit.change.pieces()).filter_map(Piece::block)
}

impl Oracle {
    pub fn open(
        &mut self,
        id: SessionId,
        user: &str,
        site: SiteId,
        parent: Option<SessionNumber>,
    ) -> SessionNumber {
        self.checks.count("sessions");
        let mut fresh = OpSet::default();
        fresh.extend(self.freshness.published(site, self.now));
        let (causes, viewed) = parent.map(|parent| self.bequest(parent)).unwrap_or_default();
        let (own, calls, intents, renaming, planned, followed) = Default::default();
        self.sessions.push(Session {
            id,
            site,
            opened: self.now,
            user: user.into(),
            answers: Vec::new(),
            early: false,
            early_cut: parent.map(|parent| self.sessions[parent].early_cut.clone()).unwrap_or_default(),
            restored_at: parent.and_then(|parent| self.sessions[parent].restored_at),
            has_lost_its_past: parent.is_some_and(|parent| self.sessions[parent].has_lost_its_past),
            causes,
            fresh,
            above: 0,
            viewed,
            own,
            calls,
            intents,
            renaming,
            planned,
            planned_for_own_put: None,
            removal: None,
            last_time: 0,
            acknowledged: 0,
            end: None,
            inherited_end: parent.and_then(|it| self.sessions[it].last_chunk()),
            refused_a_rename: None,
            followed,
        });
        self.sessions.len() - 1
    }

    /// What a forked process has seen: all that its parent had, but for pending operations.
    fn bequest(&self, parent: SessionNumber) -> (Vec<OpId>, OpSet) {
        let Session { causes, viewed, own, .. } = &self.sessions[parent];
        let is_pending =
            |&op: &OpId| self.history.ops[op].session == parent && !own.has(op) && !viewed.has(op);
        let past = self.history.causal_past(causes.iter().copied()).into_iter().filter(|op| !is_pending(op));
        let mut viewed = viewed.clone();
        viewed.extend(own.iter());
        (past.collect(), viewed)
    }

    /// Whether the session's writes are queued behind a rename or the like, which may yet take effect.
    pub fn is_behind_a_rename(&self, session: SessionNumber) -> bool {
        let mut own = self.history.ops.iter().filter(|op| op.session == session && op.returned.is_none());
        own.any(|op| op.leans && op.seq > self.sessions[session].acknowledged && !op.is_dropped())
    }

    pub fn was_refused_a_rename(&self, session: SessionNumber, since: Now) -> bool {
        self.sessions[session].refused_a_rename >= Some(since)
    }

    pub fn predates_a_restore(&self, session: SessionNumber) -> bool {
        self.sessions[session].restored_at.is_some()
    }

    /// Whether its site has lately lacked a second copy of a write of its own that the session has made or seen.
    pub fn follows_a_loss(&self, session: SessionNumber) -> bool {
        let session @ Session { site, own, viewed, .. } = &self.sessions[session];
        let attempts = own.iter().chain(viewed.iter()).flat_map(|op| &self.history.ops[op].attempts);
        let since = self.now.saturating_sub(LATELY);
        session.has_lost_its_past
            || attempts
                .map(|it| it.last)
                .chain(session.last_chunk())
                .filter(|at| at.lane.author().site == *site)
                .any(|at| {
                    let last = at.end - 1..at.end;
                    self.disks.holders_since(at.lane, &last, since).filter(|it| it.site == *site).count() < 2
                })
    }

    pub fn opened(&mut self, session: SessionNumber) {
        let Session { site, opened, .. } = self.sessions[session];
        if !self.has_held(Excuse::Reads(site), opened) {
            let session = &mut self.sessions[session];
            session.above =
                session.fresh.iter().filter_map(|op| self.history.ops[op].time_to_beat()).max().unwrap_or(0);
        }
    }

    pub fn intends(&mut self, session: SessionNumber, time: Time, path: Path, effect: Effect, attrs: Attrs) {
        self.sessions[session].intents.insert(time, (path, effect, attrs));
    }

    pub fn renames(&mut self, session: SessionNumber, relocation: Option<Relocation>) {
        let session = &mut self.sessions[session];
        session.renaming = relocation;
    }

    /// The time of the last operation that the session has sent.
    pub fn last_time(&self, session: SessionNumber) -> Time {
        self.sessions[session].last_time
    }

    /// A request leaves the session, before it takes in any further reply.
    pub fn requested(&mut self, number: SessionNumber, request: &Request) {
        let session = &mut self.sessions[number];
        match request {
            Request::Write(op) if !op.edits.is_empty() && op.time > session.last_time => {
                self.first_sent(number, op)
            }
            Request::Write(op)
                if let Some(&id) =
                    self.history.by_key.get(&OrderKey { time: op.time, session: session.id }) =>
            {
                let known = &mut self.history.ops[id];
                (known.is_resent, known.has_vanished) = (true, false);
                known.borrowed.iter_mut().for_each(|blocks| blocks.extend(blocks_of(op)));
            }
            Request::Call { id, call, basis } if basis.as_of.is_none() => {
                let new = || (call.clone(), session.viewed.clone(), session.own.clone());
                session.calls.entry(*id).or_insert_with(new);
            }
            Request::Cancel(id) => drop(session.calls.remove(id)),
            _ => {}
        }
    }

    fn first_sent(&mut self, number: SessionNumber, op: &wire::Op) {
        for id in 0..self.history.ops.len() {
            let it = &self.history.ops[id];
            if it.session == number && it.refused && !it.is_resent && it.returned.is_none() {
                self.history.ops[id].has_vanished = !self.is_on_a_disk(id);
            }
        }
        let (session, id) = (&mut self.sessions[number], self.history.ops.len());
        let key = OrderKey { time: op.time, session: session.id };
        let (mut borrowed, mut own_put, mut planned_at) = (None, None, OpSet::default());
        if op.snapshot {
            self.snapshot_sent(op, id);
        } else if let [wire::Edit { path, change: Change::Dismiss(dismissal) }] = &op.edits[..] {
            self.dismissals.entry(path.clone()).or_default().push(**dismissal);
        } else if let Some((path, effect, attrs)) = session.intents.remove(&op.time) {
            self.files.add(path, key, id, effect, attrs);
        } else if !self.ignores_files {
            if op.source.is_none() {
                // It moves the session's own put, which its last answer may lack.
                own_put = op.edits[1].change.departure().map(|it| self.history.by_key[&it.began]);
                session.planned = session.planned_for_own_put.take();
                session.planned.iter_mut().for_each(|(_, view)| view.extend(own_put));
            }
            let refused = session.removal.take().filter(|&(op, _)| self.history.ops[op].refused);
            let again = refused.map(|(op, relocation)| (relocation, self.history.ops[op].planned_at.clone()));
            let (relocation, view) = session.planned.take().or(again).expect("a rename reads a view first");
            session.removal = relocation.to.is_none().then(|| (id, relocation.clone()));
            borrowed = Some(blocks_of(op).collect());
            let is_left = |id: OpId| {
                let op = &self.history.ops[id];
                op.session == number && !view.has(id) && !op.is_dropped()
            };
            let mut near =
                [&relocation.from].into_iter().chain(&relocation.to).flat_map(|end| self.files.ops_near(end));
            require!(!near.any(is_left), "own writes: the rename {key:?} read too early");
            drop(near);
            self.files.relocate(&relocation, &view, key, id);
            planned_at = view;
        }
        let session = &mut self.sessions[number];
        let causes = std::mem::replace(&mut session.causes, vec![id]);
        for cause in causes.iter().map(|&cause| self.history.ops[cause].key) {
            require!(cause < key, "order: {key:?} sorts before its cause {cause:?}");
        }
        require!(session.above < key.time, "order: {key:?} sorts before what was published when it opened");
        session.last_time = op.time;
        self.history.by_key.insert(key, id);
        let (seq, attempts, leans) =
            (op.seq, Vec::new(), op.source.is_some() || own_put.is_some() || blocks_of(op).next().is_some());
        let op = Op {
            session: number,
            key,
            seq,
            causes,
            attempts,
            leans,
            borrowed,
            own_put,
            planned_at,
            refused: false,
            is_resent: false,
            has_vanished: false,
            void: false,
            returned: None,
        };
        self.history.ops.push(op);
        self.tell(|| format!("session {number} sends op {id}: {}", self.effects_of(id)));
    }

    pub fn received(&mut self, session: SessionNumber, reply: &Reply) {
        if matches!(reply, Reply::Refused { .. } | Reply::Rejected(_)) {
            self.tell(|| format!("session {session} is told {reply:?}"));
        }
        match reply {
            Reply::Refused { seq, elsewhere: false, error } => {
                let later = self.history.ops.iter_mut().filter(|op| op.session == session && op.seq >= *seq);
                for op in later {
                    (op.refused, op.is_resent) = (true, false);
                    if op.leans && op.seq == *seq && matches!(error, Error::Unavailable(_)) {
                        self.sessions[session].refused_a_rename = Some(self.now);
                    }
                }
            }
            Reply::Acked { seq, position, .. } => {
                (self.sessions[session].acknowledged, self.sessions[session].end) = (*seq, Some(*position))
            }
            Reply::Done { id, result: Ok(response) } => self.answered(session, *id, response),
            Reply::Rejected(error @ Error::Ended(_)) => {
                self.checks.count("sessions ended by a loss");
                let lost = self.disks.has_lost_one(self.sessions[session].site);
                require!(
                    lost || self.has_outrun_a_retired_site(session),
                    "available: its site has all its disks, yet {error}"
                );
            }
            _ => {}
        }
    }

    /// The write with this time, which started at `began`, has returned to its caller.
    pub fn returned(&mut self, session: SessionNumber, began: Now, time: Time, result: &Result<(), Error>) {
        let (key, site) =
            (OrderKey { time, session: self.sessions[session].id }, self.sessions[session].site);
        let id = self.history.by_key.get(&key).copied();
        id.inspect(|id| self.tell(|| format!("op {id} returns {result:?}")));
        if result.is_ok() {
            self.checks.count("writes");
            let attempts = id.iter().flat_map(|&id| &self.history.ops[id].attempts).filter(|it| it.complete);
            let places: Vec<_> = attempts.map(|attempt| attempt.last).collect();
            let safe = places.into_iter().any(|place| self.is_sealed(site, place.lane, place.end));
            require!(safe, "two machines: the write {key:?} returned before it was synced on two");
            self.sessions[session].own.extend(id);
            let beaten = self.time_to_beat(site, began);
            require!(
                beaten < Some(time),
                "order: {key:?} loses to {beaten:?}, published a second before it started"
            );
            if let Some(id) = id {
                self.history.ops[id].returned = Some(self.now);
                self.note_acknowledged(id);
                if self.has_held(Excuse::Unsound(site), began) {
                    self.credentials.unchecked.insert(id);
                }
            }
        } else if let (Err(Error::NoSpace(_) | Error::OverQuota(_)), Some(op)) =
            (result, id.map(|id| &mut self.history.ops[id]))
        {
            require!(op.attempts.is_empty(), "refusal: {key:?} is stored, and its caller was told otherwise");
            op.void = true;
        }
    }

    /// All that the session has written and seen so far.
    pub fn past(&self, session: SessionNumber) -> Past {
        Past { ops: self.sessions[session].causes.clone(), taken: self.now }
    }

    /// Adds to `past` all that the session's site had acknowledged by then, unless it may have lost track.
    pub fn with_site(&self, session: SessionNumber, mut past: Past) -> Past {
        let site = self.sessions[session].site;
        // A write of which its site has lost every copy may be at another, that it has yet to hear.
        let is_here = |&op: &OpId| {
            let is_held =
                |at: Position| self.disks.holders(at.lane, &(at.end - 1..at.end)).any(|it| it.site == site);
            let op = &self.history.ops[op];
            self.sessions[op.session].site == site
                && (!self.disks.has_lost_one(site)
                    || (!self.was_vouched_over(op) && op.attempts.iter().all(|it| is_held(it.last))))
        };
        past.ops.extend(self.accountable(past.taken, |node| node.site == site).into_iter().filter(is_here));
        past
    }

    /// What a view that the session takes now has to show.
    pub fn due(&self, session: SessionNumber) -> Vec<OpId> {
        let Session { fresh, viewed, own, .. } = &self.sessions[session];
        fresh.iter().chain(viewed.iter()).chain(own.iter()).collect()
    }

    pub fn shows_all(&self, view: &View, ops: &[OpId]) -> bool {
        let shown = self.shown(view);
        ops.iter().all(|&op| shown.has(op) || self.history.ops[op].is_lost())
    }

    /// The session has waited for a token.
    pub fn learned(&mut self, session: SessionNumber, past: &Past) {
        self.checks.count("tokens");
        let is_kept = |&op: &OpId| !self.history.ops[op].is_dropped();
        self.sessions[session].causes.extend(past.ops.iter().copied().filter(is_kept));
        self.sessions[session].viewed.extend(past.ops.iter().copied().filter(is_kept));
    }

    /// A flush that began with `past` has succeeded.
    pub fn flushed(&mut self, session: SessionNumber, past: &Past) {
        self.checks.count("flushes");
        let ops = self.history.causal_past(past.ops.iter().copied());
        self.tell(|| format!("session {session} has flushed ops {:?} and their causes", past.ops));
        self.note_flushed(self.sessions[session].site, &ops, past.taken);
        self.check_early_flush(session, &ops);
    }

    /// The writes that returned before `time`, at sites that still exist, and that no fault has harmed.
    pub(super) fn acknowledged_before(&self, time: Now) -> impl Iterator<Item = OpId> {
        let withheld = self.may_be_withheld();
        self.confirmed.acknowledged.iter().filter(move |&id| {
            let op = &self.history.ops[id];
            op.returned.is_some_and(|at| at < time)
                && !withheld.has(id)
                && !self.may_be_stranded(id)
                && !self.is_destroyed(self.sessions[op.session].site)
        })
    }

    /// Those, and the ones that faults have left a single copy of since then, at a node that `counts`, unless an operator
    /// has vouched for their own site.
    fn accountable(&self, time: Now, counts: impl Fn(NodeId) -> bool) -> Vec<OpId> {
        let (survives, withheld) = (self.survivors(), self.may_be_withheld());
        let is_left = |&id: &OpId| {
            let (op, session) = (&self.history.ops[id], &self.sessions[self.history.ops[id].session]);
            let is_there = |at: Position| {
                let last = at.end - 1..at.end;
                self.disks.holders_since(at.lane, &last, time).any(&counts)
            };
            session.own.has(id)
                && op.returned.is_some_and(|at| at < time)
                && !op.is_lost()
                && op.attempts.iter().all(|attempt| attempt.complete && is_there(attempt.last))
                && !(withheld.has(id) || self.may_be_stranded(id))
                && !(self.is_destroyed(session.site) || self.was_vouched_over(op))
                && survives(id)
        };
        let harmed = (0..self.history.ops.len()).filter(|&id| !self.confirmed.acknowledged.has(id));
        self.acknowledged_before(time).chain(harmed.filter(is_left)).collect()
    }

    /// A status that was asked for at `asked` has come.
    pub fn got_status(&mut self, site: SiteId, asked: Now, status: &Status) {
        self.checks.count("statuses");
        if status.caught_up {
            let shown = self.shown(&self.newest_cut(site).into());
            // No site can know that a disk has come back before it has heard that node.
            let is_heard = |node: NodeId| {
                let is_listed =
                    |it: &NodeStatus| it.up && it.name == format!("{}-{}", status.site, node.number);
                (node.site == site && status.nodes.iter().any(is_listed))
                    || !self.has_ailed_lately(node)
                    || !self.disks.former.iter().any(|&(other, ..)| other == node)
            };
            let lacking = self.accountable(asked, is_heard).into_iter().find(|&op| !shown.has(op));
            let lacking = lacking.map(|op| self.history.ops[op].key);
            require!(lacking.is_none(), "status: {lacking:?} is not visible, yet {status:?}");
        }
    }
}
