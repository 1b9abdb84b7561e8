//! Early views. They obey the rules of all views, but need not be sealed at the site, and only early
//! sessions may have them.

use std::sync::Arc;

use plait_model::{Cut, Position, SiteId, View};
use plait_protocol::early::EarlyCut;

use super::history::OpId;
use super::sessions::Session;
use super::{Oracle, SessionNumber};

/// A view, and for an early read the cut that goes beyond it.
#[derive(Clone, Debug, Default)]
pub struct Sight {
    pub view: View,
    pub early: Option<EarlyCut>,
}

impl Sight {
    pub fn contains(&self, position: Position) -> bool {
        self.view.contains(position) || self.early.as_ref().is_some_and(|cut| cut.contains(position))
    }
}

impl Oracle {
    /// The session asked for early views, or is a fork of one that did.
    pub fn reads_early(&mut self, session: SessionNumber) {
        self.checks.count("early sessions");
        self.sessions[session].early = true;
    }

    pub(super) fn check_early_answer(&mut self, session: SessionNumber, sight: &Sight) {
        if let Some(cut) = &sight.early {
            self.sessions[session].early_cut.join(cut);
            require!(self.sessions[session].early, "early: session {session} did not ask for {sight:?}");
            let ordinary = |position| sight.view.contains(position);
            let mut places = self.history.ops.iter().flat_map(|op| &op.attempts).map(|attempt| attempt.last);
            if places.any(|place| sight.contains(place) && !ordinary(place)) {
                self.checks.count("reads ahead of data");
            }
        }
    }

    /// What an early session has flushed must survive the loss of the site that confirmed it, too.
    pub(super) fn check_early_flush(&self, session: SessionNumber, ops: &[OpId]) {
        let session = &self.sessions[session];
        if session.early {
            let here = self.shown(&self.newest_cut(session.site).into());
            let lacking = ops.iter().find(|&&op| !here.has(op) && !self.history.ops[op].is_lost());
            let lacking = lacking.map(|&op| self.history.ops[op].key);
            require!(lacking.is_none(), "flush: {lacking:?} has not reached the early session's site");
        }
    }

    /// Whether the session's acknowledged writes, or with `reads` also what it has seen since, may follow from
    /// another site's write that `cut` does not show. `causes` is only the least that a write must wait for: it may
    /// wait for anything that was in its session's views.
    pub fn lacks_a_cause(&self, session: SessionNumber, reads: bool, cut: &Arc<Cut>) -> bool {
        let (session, shown) = (&self.sessions[session], self.within(&cut.clone().into()));
        let is_foreign = |op: OpId| self.sessions[self.history.ops[op].session].site != session.site;
        let seen = session.causes.iter().copied().filter(|_| reads);
        let is_waiting =
            session.own.iter().any(|op| !shown.has(op)) || session.end.is_some_and(|end| !cut.contains(end));
        let viewed = session.viewed.iter().filter(|_| is_waiting);
        let past = self.history.causal_past(session.own.iter().chain(seen));
        past.into_iter().chain(viewed).any(|op| is_foreign(op) && !shown.has(op))
    }

    /// Whether any early session of the site has a write that the site cannot publish on its own.
    pub fn has_written_ahead(&self, site: SiteId) -> bool {
        let is_ahead = |(number, session): (_, &Session)| {
            session.site == site
                && session.early
                && (self.lacks_a_cause(number, false, &self.newest_cut(site))
                    || self.has_stored_ahead(number))
        };
        self.sessions.iter().enumerate().any(is_ahead)
    }

    /// The same for a write that is on two machines, and whose session has not heard so. Its site cannot know that.
    fn has_stored_ahead(&self, number: SessionNumber) -> bool {
        let Session { site, own, viewed, .. } = &self.sessions[number];
        let (shown, ops) = (self.within(&self.newest_cut(*site).into()), &self.history.ops);
        let is_stored = |op: OpId| {
            let mut records = ops[op].attempts.iter().flat_map(|it| &it.records);
            records.any(|it| !it.lost && self.is_stored(*site, it.at.lane, it.at.end - 1))
        };
        let is_awaited =
            |op: OpId| self.sessions[ops[op].session].site != *site && !shown.has(op) && !ops[op].is_lost();
        (0..ops.len()).any(|op| ops[op].session == number && !own.has(op) && !shown.has(op) && is_stored(op))
            && viewed.iter().any(is_awaited)
    }

    /// Whether an early session wrote it, and a site that it may have read from is gone. It is due again
    /// once the operator has declared that site's data lost.
    pub(super) fn may_be_stranded(&self, op: OpId) -> bool {
        let session = &self.sessions[self.history.ops[op].session];
        match session.early {
            true => {
                !self.destroyed.is_empty()
                    && (self.lost.is_empty()
                        || self.has_ended_lanes
                        || self.has_viewed_the_undeclared(session))
            }
            false => self.has_ended_lanes && self.has_viewed_the_forgotten(session),
        }
    }

    /// Whether one of its early views had a destroyed site's chunk that no disk has, and that is not yet declared lost.
    fn has_viewed_the_undeclared(&self, session: &Session) -> bool {
        self.history.chunks().any(|at @ Position { lane, end, .. }| {
            self.destroyed.contains(&lane.author().site)
                && session.early_cut.contains(at)
                && !self.exists(lane, &(end - 1..end))
                && !self.is_declared(lane, end - 1)
        })
    }

    /// Whether one of its views had a retired site's write that its own site has lost since, and no disk has.
    fn has_viewed_the_forgotten(&self, session: &Session) -> bool {
        let mut places =
            session.viewed.iter().flat_map(|op| &self.history.ops[op].attempts).map(|it| it.last);
        self.disks.has_lost_one(session.site)
            && places.any(|Position { lane, end, .. }| {
                self.retired.contains(&lane.author().site) && !self.exists(lane, &(end - 1..end))
            })
    }

    /// Whether the session has had an early view with more of a retired site's lanes than any other site shows.
    pub(super) fn has_outrun_a_retired_site(&self, session: SessionNumber) -> bool {
        let early_cut = &self.sessions[session].early_cut;
        let survivors =
            self.sites.iter().filter(|it| !self.retired.contains(it) && !self.destroyed.contains(it));
        let shown: Vec<_> = survivors.map(|&site| self.newest_cut(site)).collect();
        self.history.chunks().any(|at| {
            self.retired.contains(&at.lane.author().site)
                && early_cut.contains(at)
                && !shown.iter().any(|cut| cut.contains(at))
        })
    }

    /// Whether a destroyed site has shown such a write, and its own site has not but may since have forgotten that.
    /// That site must wait for the write's causes, which it may have had and flushed.
    pub fn awaits_a_stranded_write(&self) -> bool {
        let shows = |site, op| self.passed(&self.newest_cut(site)).has(op);
        (0..self.history.ops.len()).filter(|&op| self.may_be_stranded(op)).any(|op| {
            let session = &self.sessions[self.history.ops[op].session];
            let (home, since) = (session.site, self.history.ops[op].returned.unwrap_or(session.opened));
            self.sites.contains(&home)
                && self.may_have_forgotten(home, since)
                && !shows(home, op)
                && self.destroyed.iter().any(|&site| shows(site, op))
        })
    }
}
