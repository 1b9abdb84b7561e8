//! A node as the home of sessions: it writes their logs, and answers their reads at published cuts.

mod admin;
mod catch_up;
pub mod challenges;
mod clock;
mod gathering;
mod lost_sessions;
mod newcomers;
mod opening;
mod present;
mod read;
mod referrals;
mod write;

use std::collections::BTreeMap;

use plait_model::access::Right;
use plait_model::{Container, LaneId, NodeId, Offset, SessionId};
use plait_protocol::Error;
use plait_protocol::early::EarlyCut;
use plait_protocol::wire::client::{At, Basis, Call, Hello, Op, Read, Reply, Request, Value};
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::round::Ticket;

use self::admin::cutter_calls::CutterCalls;
use self::admin::inventories::{self, Inventories};
use self::admin::proxies::Proxies;
use self::admin::survey::Surveyor;
use self::catch_up::CatchUps;
pub use self::clock::tell_time;
use self::gathering::Gatherings;
use self::lost_sessions::LostSessions;
use self::newcomers::Newcomers;
use self::opening::Openings;
use self::present::Present;
pub use self::read::fast_path::{FastPath, Local, Passed, Taken, Unfinished};
use self::read::reading::Reading;
pub use self::read::reading::cost_of_sending;
use self::read::reads::Reads;
use self::referrals::Referrals;
use self::write::writes::Writes;
use crate::floor::{Holder, Leases};
use crate::lane::doubt::{self, Doubts};
use crate::lane::primary::Primaries;
use crate::lane::read_barrier::ReadBarrier;
use crate::locks::{Locks, Turn};
use crate::round::voter::Voter;
use crate::state::caller::{self, Caller};
use crate::state::context::Context;
use crate::state::cuts::stays_stranded;
use crate::state::io::{ConnId, Principal};
use crate::state::refusal::Refusal;

struct Client {
    principal: Principal,
    session: Option<(SessionId, Container)>,
    /// For its first view.
    ticket: Option<Ticket>,
    /// The site has been asked what that must have.
    has_asked: bool,
    /// How many of its turns wait for votes.
    fenced: usize,
}

pub struct Home {
    clients: BTreeMap<ConnId, Client>,
    openings: Openings,
    newcomers: Newcomers,
    pub leases: Leases,
    pub writes: Writes,
    pub reads: Reads,
    cutter_calls: CutterCalls,
    gatherings: Gatherings,
    present: Present,
    catch_ups: CatchUps,
    pub doubts: Doubts,
    inventories: Inventories,
    pub surveyor: Surveyor,
    proxies: Proxies,
    pub locks: Locks,
    lost_sessions: LostSessions,
    referrals: Referrals,
    /// How many lost ranges the sessions have been told of.
    losses: usize,
}

impl Home {
    pub fn new(cx: &mut Context, primaries: &mut Primaries) -> Self {
        let (clients, openings, reads, cutter_calls, lost_sessions) = Default::default();
        Self {
            clients,
            openings,
            newcomers: Newcomers::new(cx),
            leases: Leases::default(),
            writes: Writes::new(cx, primaries),
            reads,
            cutter_calls,
            gatherings: Gatherings::default(),
            present: Present::default(),
            catch_ups: CatchUps::default(),
            doubts: Doubts::new(cx),
            inventories: Inventories::default(),
            surveyor: Surveyor::default(),
            proxies: Proxies::default(),
            locks: Locks::new(cx),
            lost_sessions,
            referrals: Referrals::default(),
            losses: cx.topology().lost.len(),
        }
    }

    pub fn lanes(&self) -> [LaneId; 2] {
        self.writes.lanes()
    }

    pub fn is_congested(&self, conn: ConnId) -> bool {
        self.writes.is_congested(conn)
            || self.reads.is_congested(conn)
            || self.cutter_calls.is_congested(conn)
            || self.gatherings.is_congested(conn)
            || self.present.is_congested(conn)
            || self.catch_ups.is_congested(conn)
            || self.locks.is_congested(conn)
            || self.lost_sessions.detains(conn)
    }

    pub fn container(&self, conn: ConnId) -> Option<&Container> {
        self.clients.get(&conn)?.session.as_ref().map(|(_, container)| container)
    }

    pub fn take_over(&mut self, cx: &mut Context, voter: &Voter, read: Unfinished) {
        let Unfinished { mut reading, mut step, .. } = read;
        // The fast path's cut may be below the floor, where no replica answers.
        if reading.expiry(cx).is_some() {
            (reading.frame, step) = (None, None);
        }
        match step {
            _ if !self.clients.contains_key(&reading.caller.0) => {}
            Some(step) => self.reads.run(cx, reading, step),
            None => self.reads.begin(cx, voter, reading),
        }
    }

    pub fn connected(&mut self, conn: ConnId, principal: Principal) {
        self.clients
            .insert(conn, Client { principal, session: None, ticket: None, has_asked: false, fenced: 0 });
    }

    pub fn disconnected(&mut self, conn: ConnId) {
        self.clients.remove(&conn);
        self.openings.forget(conn);
        self.referrals.forget(conn);
        self.writes.forget(conn);
        self.locks.forget(conn);
        self.lost_sessions.forget(conn);
        self.leases.orphan(conn);
        self.reads.unprepared.remove(&conn);
        self.cancel(caller::all_on(conn));
    }

    fn cancel(&mut self, callers: std::ops::RangeInclusive<Caller>) {
        self.reads.cancel(callers.clone());
        self.locks.cancel(callers.clone());
        self.gatherings.cancel(callers.clone());
        self.present.cancel(callers.clone());
        self.proxies.cancel(callers.clone());
        self.catch_ups.cancel(callers.clone());
        self.inventories.cancel(callers.clone());
        self.cutter_calls.cancel(callers);
    }

    pub fn request(&mut self, cx: &mut Context, voter: &mut Voter, conn: ConnId, request: Request) {
        let Some(client) = self.clients.get_mut(&conn) else { return };
        match (request, &client.session) {
            (Request::Ping, _) => cx.reply(conn, Reply::Pong),
            // The guard and the challenges take these.
            (Request::Allowance(_) | Request::Present, _) => {}
            (Request::Hello(Hello { key, container, machine, opening, .. }), None) => {
                client.session = Some((key.id(), container));
                client.ticket = opening.then(|| voter.draw_ticket(cx));
                self.referrals.greeted(cx, conn, &machine);
                self.openings.begin(cx, voter, conn, machine, client.ticket);
            }
            (Request::Write(op), Some(_)) => self.submit(cx, conn, Turn::Write(op)),
            (Request::Lease(claim, age), Some((_, container))) => {
                self.leases.renew(cx, conn, Holder::new(&client.principal, container), claim, age)
            }
            (Request::Shown(shown), Some((session, container))) => {
                self.writes.open_log(conn, *session, container, &client.principal);
                self.writes.was_shown(conn, shown)
            }
            (Request::Resume, Some(_)) => self.submit(cx, conn, Turn::Resume),
            (Request::Call { id, basis, call }, Some(_)) => self.call(cx, voter, (conn, id), basis, call),
            (Request::Cancel(id), Some(_)) => self.cancel((conn, id)..=(conn, id)),
            _ => cx
                .reply(conn, Reply::Rejected(Error::Invalid("a connection starts with one greeting".into()))),
        }
    }

    /// Refuses the operation when its turn comes.
    pub fn refuse(&mut self, cx: &mut Context, conn: ConnId, op: Op, refusal: Refusal) {
        self.submit(cx, conn, Turn::Refuse(op, refusal));
    }

    fn submit(&mut self, cx: &mut Context, conn: ConnId, turn: Turn) {
        let Some(Client { principal, session: Some(holder), fenced, .. }) = self.clients.get_mut(&conn)
        else {
            return;
        };
        self.writes.open_log(conn, holder.0, &holder.1, principal);
        let Some(turn) = self.lost_sessions.pass(cx, conn, turn) else { return };
        match self.locks.pass(cx, conn, holder, turn) {
            Some(turn) => self.take_turn(cx, conn, turn),
            None => *fenced += 1,
        }
    }

    /// The sessions whose writes wait for votes or for their causes, or of which `is_held` says that they wait elsewhere.
    pub fn held_up(&self, is_held: impl Fn(ConnId) -> bool) -> Vec<ConnId> {
        let waits = |&(&conn, it): &(&ConnId, &Client)| {
            it.session.is_some() && (it.fenced > 0 || self.lost_sessions.detains(conn) || is_held(conn))
        };
        self.clients.iter().filter(waits).map(|(&conn, _)| conn).collect()
    }

    fn take_turn(&mut self, cx: &mut Context, conn: ConnId, turn: Turn) {
        match turn {
            Turn::Write(op) => self.writes.write(cx, conn, op),
            Turn::Refuse(op, refusal) => self.writes.refuse(cx, conn, op, refusal),
            Turn::Resume => self.writes.resume(conn),
        }
    }

    fn call(&mut self, cx: &mut Context, voter: &mut Voter, caller: Caller, basis: Basis, mut call: Call) {
        if let Err(error) = self.reads.cut_trimmer.restore(cx, &mut call) {
            return match cx.is_caught_up() {
                true => cx.finish(caller, Err(error)),
                false => self.cutter_calls.refuse_later(cx, caller, error),
            };
        }
        let Some(Client { principal, session: Some((session, container)), ticket, has_asked, .. }) =
            self.clients.get_mut(&caller.0)
        else {
            return;
        };
        let early = if let Call::ReadEarly { early, .. } = &call { Some(early.clone()) } else { None };
        match call {
            Call::Read { at, read } | Call::ReadEarly { at, read, .. } => {
                self.catch_ups.caches.note_read(cx, caller.0, container, &read);
                if let (At::Published(deps), Read::Nothing) = (&at, &read) {
                    deps.positions.iter().chain(&basis.own).for_each(|it| cx.hasten(it.lane, it.end));
                }
                let ticket = match (&at, &read) {
                    // A refresh.
                    (At::Latest, Read::Nothing) => Some(voter.draw_ticket(cx)),
                    _ => basis.fresh.then(|| *ticket.get_or_insert_with(|| voter.draw_ticket(cx))),
                };
                if basis.fresh && !matches!(at, At::Pinned(_)) && !std::mem::replace(has_asked, true) {
                    self.present.prepare_first_view(cx, voter, (caller.0, *session, container));
                    self.reads.unprepared.insert(caller.0);
                }
                // The prepared floor may pass a reader's views, and then cannot make them whole again.
                let whole = basis.whole || principal.credential.terms.right(container) == Some(Right::Read);
                let basis = Basis { whole, ..basis };
                let mut reading = Reading::new(caller, container.clone(), basis, ticket, at, read, cx.now());
                if let Some(early) = early {
                    cx.want_remote_cut(caller.0, &early.cut);
                    reading.make_early(early);
                }
                self.reads.begin(cx, voter, reading.into());
            }
            Call::Flush { position, losses } => {
                self.cutter_calls.flush(cx, caller, basis.marks, position, losses)
            }
            Call::Gather | Call::GatherUnheld => {
                let mut read_barrier = ReadBarrier::new(cx, Some(container.clone()));
                read_barrier.awaits_held = matches!(call, Call::Gather);
                self.gatherings.begin(cx, caller, basis, read_barrier)
            }
            Call::Returned(paths) => {
                self.present.begin(cx, voter, (caller, *session, container), basis, &paths)
            }
            Call::Lock(call) => {
                self.locks.call(cx, voter, &(*session, container.clone()), caller, basis, call)
            }
            Call::Time { .. } if self.writes.is_stuck(cx, caller.0) => {
                cx.finish(caller, Err(Error::Unavailable("its node's disk is full or stuck".into())))
            }
            Call::Time { is_first } => self.openings.ask_time(cx, voter, caller, is_first),
            Call::Vouch(_) => {
                doubt::vouch(cx);
                self.cutter_calls.vouch(cx, voter, caller)
            }
            Call::VouchFor(site, _) => self.proxies.begin(cx, caller, site),
            Call::Inventory { site, survey } => self.inventories.begin(cx, caller, site, survey),
            Call::CatchUp(call) => self.catch_ups.begin(cx, caller, container, basis, *call),
            Call::Status => self.cutter_calls.status(cx, voter, caller, cx.me().site),
            Call::StatusOf(site) => self.cutter_calls.status(cx, voter, caller, site),
            Call::Topology => self.cutter_calls.topology(cx, voter, caller),
            // The guard answers these.
            Call::Policy
            | Call::Elsewhere
            | Call::Amend(_)
            | Call::PolicySync { .. }
            | Call::Usage
            | Call::Leftovers(_)
            | Call::OldCopies => {}
            Call::Reconfigure(topology) => self.cutter_calls.reconfigure(cx, caller, principal, topology),
            Call::MoveTo(address) => {
                cx.finish(caller, Ok(Value::Nothing.into()));
                cx.move_to(address);
            }
        }
    }

    /// Tells another node what this one holds.
    pub fn count(
        &mut self,
        cx: &mut Context,
        primaries: &Primaries,
        to: NodeId,
        id: u64,
        with_cut: bool,
        survey: Option<(LaneId, Offset)>,
    ) {
        if let Some(containers) =
            survey.map_or(Some(Default::default()), |start| self.surveyor.ask(cx, start))
        {
            inventories::answer(cx, &self.writes, primaries, to, id, with_cut, containers);
        }
    }

    /// Takes the answer to something that this node asked on a session's behalf.
    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: Message) {
        match message {
            Message::Answered { id, answers } => self.reads.answered(cx, from, id, answers),
            Message::Fetched { id, blocks } => self.reads.fetched(cx, from, id, blocks),
            Message::Flushed(id) => self.cutter_calls.flushed(cx, from.site, id),
            Message::ReadBarrier(answer) => {
                self.doubts.receive(cx, from, &answer);
                self.writes.receive(cx, from, &answer);
                self.proxies.receive(cx, from, &answer);
                self.catch_ups.answers.receive(cx, from, &answer);
                self.inventories.receive(from, &answer);
                self.gatherings.receive(cx, from, &answer);
                self.present.rounded_up(cx, from, &answer);
                self.locks.rounded_up(cx, from, &answer);
            }
            Message::Unpublished(message) => {
                self.present.receive(cx, (&self.writes.unpublished, self.writes.lanes()), from, message)
            }
            Message::Locks(message) => self.locks.receive(cx, from, message),
            Message::CatchUp(message) => self.catch_ups.receive(cx, from, *message),
            Message::Status(id, status) => self.cutter_calls.got_status(cx, id, &status),
            Message::Time { id, time } => self.openings.clock.heard(cx, from, id, time),
            _ => {}
        }
    }

    pub fn advance(&mut self, cx: &mut Context, voter: &mut Voter, primaries: &mut Primaries) {
        self.openings.advance(cx, voter);
        for (conn, turn) in self.locks.advance(cx, voter) {
            self.clients.entry(conn).and_modify(|it| it.fenced -= 1);
            self.take_turn(cx, conn, turn);
        }
        self.writes.advance(cx, primaries, voter);
        self.locks.settle(cx, voter, self.writes.sealed(), |conn| self.writes.appended(conn));
        for (id, container, at, read) in cx.take_own_reads() {
            let reading =
                Reading::new((caller::OWN, id), container, Basis::default(), None, at, read, cx.now());
            self.reads.begin(cx, voter, reading.into());
        }
        self.catch_ups.advance(cx, voter, &mut self.reads);
        self.present.advance(cx, voter).into_iter().for_each(|conn| self.reads.prepared(cx, voter, conn));
        self.reads.advance(cx, voter, primaries);
        self.gatherings.advance(cx, voter);
        self.doubts.advance(cx, voter);
        self.cutter_calls.advance(cx, voter);
    }

    fn welcomed(&self) -> impl Iterator<Item = ConnId> {
        let greeted = self.clients.iter().filter(|(_, client)| client.session.is_some());
        greeted.map(|(&conn, _)| conn).filter(|&conn| !self.openings.has(conn))
    }

    /// Must follow each change of the topology at once, so that no session gets an answer by a loss that it has not
    /// heard of.
    pub fn tell_of_losses(&mut self, cx: &mut Context) {
        if std::mem::replace(&mut self.losses, cx.topology().lost.len()) != self.losses {
            self.welcomed().for_each(|conn| cx.reply(conn, Reply::Lost(cx.topology().lost.clone())));
        }
    }

    fn end_stranded_sessions(&mut self, cx: &mut Context) {
        let is_over = |(conn, seen): &(&ConnId, &EarlyCut)| {
            !self.clients.contains_key(conn) || stays_stranded(cx, seen)
        };
        let over: Vec<_> = cx.early_demand().seen.iter().filter(is_over).map(|(&conn, _)| conn).collect();
        for conn in over {
            cx.forget_early_views(conn);
            if self.clients.contains_key(&conn) {
                let reason =
                    "its early view has writes of a retired site that no other site has; open a new session";
                cx.reply(conn, Reply::Rejected(Error::Ended(reason.into())));
                self.disconnected(conn);
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Context, voter: &mut Voter) {
        for (conn, turns) in self.lost_sessions.release(cx, voter) {
            turns.into_iter().for_each(|turn| self.submit(cx, conn, turn));
        }
        let reads = self.reads.all().filter_map(|read| Some((read.caller.0, read.floor()?, read.since)));
        let calls =
            reads.chain(self.gatherings.waiting()).chain(self.locks.waiting()).chain(self.present.waiting());
        for conn in self.lost_sessions.review(cx, voter, calls) {
            self.disconnected(conn);
        }
        self.end_stranded_sessions(cx);
        self.openings.clock.tick(cx, voter);
        self.writes.tick(cx, voter);
        self.locks.tick(cx, voter);
        self.reads.tick(cx, voter);
        if let Some((conn, cut)) = self.reads.slow_view(cx)
            && let Some(Client { principal, session: Some((_, container)), .. }) = self.clients.get(&conn)
        {
            self.leases.cover_read(cx, Holder::new(principal, container), cut);
        }
        self.cutter_calls.tick(cx, voter);
        let is_vouched = self.proxies.tick(cx, voter);
        voter.is_vouched |= is_vouched;
        self.doubts.tick(cx, voter);
        self.inventories.tick(cx);
        self.catch_ups.tick(cx, voter);
        let joined = self.newcomers.arrived(cx);
        if !joined.is_empty() {
            self.welcomed().for_each(|conn| cx.reply(conn, Reply::Joined(joined.clone())));
        }
        for conn in self.referrals.tick(cx, self.writes.movable_writers(cx.now())) {
            self.disconnected(conn);
        }
        let leaving: Vec<_> = if cx.is_draining() && self.cutter_calls.is_idle() && self.inventories.is_idle()
        {
            // A session that is still opening may know no other node yet.
            self.welcomed().collect()
        } else if voter.is_stale(cx) && !voter.site_is_waiting(cx) {
            // The rest of the site frees data without asking this node.
            self.leases.settled(cx).filter(|conn| self.clients.contains_key(conn)).collect()
        } else {
            Vec::new()
        };
        for conn in leaving {
            cx.reply(conn, Reply::Leave);
            self.disconnected(conn);
        }
    }
}
