//! Calls for a cut with every write at some names that has returned at the site.
//!
//! Writers tell nobody, so every node is asked, by one [`agent`] for all callers at the time. A call waits for a later cut
//! only if another session has written there, and the published one lacks that. Where the answers leave a doubt, the
//! callers share a lenient read barrier. Nothing is sent again: that barrier also serves a question that is lost.
//!
//! A session's first view waits for the same question, about its whole container.

mod agent;
mod names;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use plait_model::cut::EVERY_LOG;
use plait_model::{Container, CutName, LaneId, NodeId, Offset, Path, SessionId};
use plait_protocol::wire::client::{Basis, CallId, Reply, Value};
use plait_protocol::wire::peer::RequestId;
use plait_protocol::wire::read_barrier;
use plait_protocol::wire::round::Ticket;
use plait_protocol::wire::unpublished::{Found, MOST_PATHS, NameKey, Unpublished};
use plait_protocol::{Error, Now, ms};

use self::agent::Agent;
pub use self::names::Names;
use crate::lane::read_barrier::{GIVE_UP_AFTER, ReadBarrier};
use crate::lane::written::{ANYWHERE, keys_to_ask};
use crate::round::probes;
use crate::round::voter::Voter;
use crate::state::caller::{self, Caller};
use crate::state::context::Context;
use crate::state::io::ConnId;

/// A connection is not read while it has this many calls.
const MOST_EACH: usize = 1024;
/// One question takes no more calls once it has this many keys.
const MOST_KEYS: usize = 1 << 14;

/// What a call has waited for so long may have been lost, or may be no acknowledged write.
const ASK_AGAIN_AFTER: Duration = ms(5000);
/// Stands for a connection's first view. Its reads keep the time themselves.
const FIRST_VIEW: CallId = CallId::MAX;

#[derive(PartialEq)]
enum Stage {
    Queued,
    Asked,
    /// For a cut that covers these, and takes the lanes so far.
    Awaiting(BTreeSet<CutName>, BTreeMap<LaneId, Offset>),
    /// For the next read barrier.
    Doubting,
    InBarrier,
    Met,
}

struct Waiting {
    session: SessionId,
    keys: BTreeSet<NameKey>,
    basis: Basis,
    /// For a session's first view.
    ticket: Option<Ticket>,
    since: Now,
    /// When it was last queued.
    queued: Now,
    stage: Stage,
    has_sent_away: bool,
}

#[derive(Default)]
pub struct Present {
    calls: BTreeMap<Caller, Waiting>,
    /// The question that is under way, and since when.
    asking: Option<(RequestId, Now)>,
    read_barrier: Option<ReadBarrier>,
    agent: Agent,
}

impl Waiting {
    fn hear(&mut self, cx: &mut Context, found: &Found) {
        let mut ends = BTreeMap::<LaneId, Offset>::new();
        for (_, lane, last) in found.hits.iter().filter(|(key, ..)| self.keys.contains(key)) {
            // The session's views have its own writes already.
            let end = ends.entry(*lane).or_default();
            *end = last.end_without(self.session).max(*end);
        }
        ends.iter().for_each(|(&lane, &end)| cx.hasten(lane, end));
        self.stage = Stage::Awaiting(found.floors.clone(), ends);
    }

    fn check_cut(&mut self, cx: &Context) {
        if self.stage != Stage::Met && cx.now() > self.queued + ASK_AGAIN_AFTER {
            (self.stage, self.queued) = (Stage::Queued, cx.now());
        }
        let Stage::Awaiting(floors, ends) = &self.stage else { return };
        let published = cx.cuts().published.as_ref().map(|(_, cut)| cut).filter(|cut| {
            floors.iter().all(|&floor| cut.covers_name(floor))
                && ends.iter().all(|(&lane, &end)| cut.upto(lane) >= end)
        });
        match published {
            Some(cut) if ends.iter().all(|(&lane, &end)| cut.reach(lane, EVERY_LOG) >= end) => {
                self.stage = Stage::Met
            }
            None => {}
            // A log may be held back for its session's last writes in another lane, or for another site. A barrier waits
            // for the first and not for the second.
            Some(_) => self.stage = Stage::Doubting,
        }
    }
}

impl Present {
    pub fn is_congested(&self, conn: ConnId) -> bool {
        self.calls.range(caller::all_on(conn)).nth(MOST_EACH - 1).is_some()
    }

    pub fn begin(
        &mut self,
        cx: &mut Context,
        voter: &mut Voter,
        (caller, session, container): (Caller, SessionId, &Container),
        basis: Basis,
        paths: &[Path],
    ) {
        if paths.len() > MOST_PATHS {
            return cx.finish(caller, Err(Error::Invalid(format!("a call may name {MOST_PATHS} paths"))));
        }
        let whole = basis.fresh.then(Path::default);
        let keys = paths.iter().chain(&whole).flat_map(|path| keys_to_ask(container, path));
        let keys = keys.chain(paths.is_empty().then_some(ANYWHERE)).collect();
        let (ticket, since) = (basis.fresh.then(|| voter.draw_ticket(cx)), cx.now());
        self.calls.insert(
            caller,
            Waiting {
                session,
                keys,
                basis,
                ticket,
                since,
                queued: since,
                stage: Stage::Queued,
                has_sent_away: false,
            },
        );
        cx.wake_now();
    }

    /// [`Self::advance`] gives the connection back once the published cut will do for its first view.
    pub fn prepare_first_view(
        &mut self,
        cx: &mut Context,
        voter: &mut Voter,
        (conn, session, container): (ConnId, SessionId, &Container),
    ) {
        self.begin(cx, voter, ((conn, FIRST_VIEW), session, container), Basis::default(), &[Path::default()]);
    }

    /// Each call's connection and basis, and when it began.
    pub fn waiting(&self) -> impl Iterator<Item = (ConnId, &Basis, Now)> {
        self.calls.iter().map(|(&(conn, _), it)| (conn, &it.basis, it.since))
    }

    pub fn cancel(&mut self, callers: RangeInclusive<Caller>) {
        self.calls.extract_if(callers, |_, _| true).for_each(drop);
    }

    fn at(&mut self, stage: Stage) -> impl Iterator<Item = &mut Waiting> {
        self.calls.values_mut().filter(move |it| it.stage == stage)
    }

    /// `writing` are the lanes that the node has open.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        (names, writing): (&Names, [LaneId; 2]),
        from: NodeId,
        message: Unpublished,
    ) {
        match message {
            _ if from.site != cx.me().site => {}
            Unpublished::AskSite { id, topology, keys } if topology == cx.topology_stamp() => {
                self.agent.asked(cx, from, (id, keys))
            }
            Unpublished::AskSite { id, .. } => agent::send(cx, from, Unpublished::OfSite { id, found: None }),
            Unpublished::AskNode { id, keys } => agent::answer(cx, names, writing, from, (id, keys)),
            answer @ Unpublished::OfNode { .. } => self.agent.answered(cx, from, answer),
            Unpublished::OfSite { id, found } => {
                if self.asking.take_if(|(asked, _)| *asked == id).is_some() {
                    self.hear(cx, found);
                    cx.wake_now();
                }
            }
        }
    }

    fn hear(&mut self, cx: &mut Context, found: Option<Found>) {
        for call in self.at(Stage::Asked) {
            match &found {
                Some(found) => call.hear(cx, found),
                None => call.stage = Stage::Doubting,
            }
        }
    }

    pub fn rounded_up(&mut self, cx: &mut Context, from: NodeId, answer: &read_barrier::ReadBarrier) {
        self.read_barrier.iter_mut().for_each(|it| it.receive(cx, from, answer));
    }

    fn ask(&mut self, cx: &mut Context) {
        let patience = cx.pace().heartbeat / 2;
        if self.asking.take_if(|(_, since)| cx.now() > *since + patience).is_some() {
            self.hear(cx, None);
        } else if self.asking.is_some() {
            return;
        }
        let mut keys = BTreeSet::new();
        for call in self.at(Stage::Queued) {
            if keys.len() < MOST_KEYS {
                keys.extend(&call.keys);
                call.stage = Stage::Asked;
            }
        }
        if self.at(Stage::Asked).next().is_some() {
            let (id, topology) = (cx.next_id(), cx.topology_stamp());
            self.asking = Some((id, cx.now()));
            agent::send(cx, probes::agent(cx, 1), Unpublished::AskSite { id, topology, keys });
        }
    }

    fn advance_barrier(&mut self, cx: &mut Context, voter: &mut Voter) {
        if self.read_barrier.as_mut().is_some_and(|it| it.advance(cx, voter)) {
            self.at(Stage::InBarrier).for_each(|call| call.stage = Stage::Met);
        }
        if self.at(Stage::InBarrier).next().is_none() {
            // It begins after all of these.
            let doubting = self.at(Stage::Doubting).map(|call| call.stage = Stage::InBarrier).count();
            self.read_barrier = (doubting > 0).then(|| ReadBarrier::lenient(cx));
        }
    }

    pub fn advance(&mut self, cx: &mut Context, voter: &mut Voter) -> Vec<ConnId> {
        let mut prepared = Vec::new();
        self.agent.advance(cx);
        self.calls.values_mut().for_each(|call| call.check_cut(cx));
        self.ask(cx);
        self.advance_barrier(cx, voter);
        self.calls.retain(|&caller, call| {
            let is_met = call.stage == Stage::Met && call.ticket.is_none_or(|it| voter.is_served(it));
            let holdup = || {
                let is_late = call.stage == Stage::InBarrier && cx.now() >= call.since + GIVE_UP_AFTER;
                self.read_barrier.as_ref().filter(|_| is_late)?.holdup(cx)
            };
            if caller.1 == FIRST_VIEW {
                // Another node may be better connected. At a stale one the reads fail, and say why.
                if !call.has_sent_away && !voter.is_stale(cx) && holdup().is_some() {
                    call.has_sent_away = true;
                    cx.reply(caller.0, Reply::Leave);
                }
                prepared.extend(is_met.then_some(caller.0));
                return !is_met;
            }
            let result = match is_met.then(|| cx.cuts().respond(&call.basis, Value::Nothing)).flatten() {
                Some(response) => Ok(response),
                None if cx.now() < call.since + GIVE_UP_AFTER => return true,
                None if voter.is_stale(cx) => Err(voter.holdup(cx)),
                None => match holdup() {
                    Some(error) => Err(error),
                    None => return true,
                },
            };
            cx.finish(caller, result);
            false
        });
        prepared
    }
}
