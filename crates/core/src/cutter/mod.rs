//! The cutter: whichever node of a site currently runs its rounds. It holds nothing that others lack.
//!
//! A round polls the nodes, joins the cuts that a majority has, extends the join by what primaries offer,
//! and publishes the result once a majority has it on disk.

mod adoption;
mod balance;
mod catch_up;
mod checks;
mod closure;
mod copy_map;
mod cutting;
mod echo;
pub mod election;
mod elsewhere;
mod floor;
mod flushes;
mod gate;
mod inputs;
mod late;
mod polling;
mod quorum;
mod remote_cut;
mod roster;
mod round_limiter;
mod schedule;
mod sightings;
mod sites;
mod split_brain;
mod status;
mod status_calls;
mod storing;
mod stragglers;
mod stranded;
mod superseded;
mod tickets;
mod unchecked;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use plait_model::history::seen::Seen;
use plait_model::status::{FloorStatus, Status};
use plait_model::{Cut, CutName, LaneId, NodeId, Position};
use plait_protocol::Now;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::round::{Precedence, Presence, RemoteCut};

use self::balance::Balancer;
use self::catch_up::CatchUp;
use self::checks::Checks;
use self::elsewhere::Heard;
use self::floor::{Scene, Surveyor};
use self::flushes::Flushes;
use self::gate::Gate;
use self::late::Late;
use self::roster::{Participant, Roster};
use self::round_limiter::RoundLimiter;
use self::schedule::Schedule;
use self::sites::Sites;
use self::status_calls::StatusCalls;
use self::storing::Storing;
use self::stragglers::Stragglers;
use self::superseded::Superseded;
use self::tickets::Tickets;
use crate::round::directory_requests::{self, DirectoryRequests};
use crate::state::context::Context;
use crate::state::pace::Every;

enum Phase {
    Idle,
    Polling,
    Storing(Storing),
}

pub struct Cutter {
    /// It covers `base`.
    seen: Seen,
    pub since: Now,
    pub precedence: Precedence,
    /// The round under way, or the last.
    round: CutName,
    phase: Phase,
    began: Now,
    polled: Now,
    /// Something is waiting for another round.
    wanted: bool,
    progressed: bool,
    quorate: bool,
    catch_up: CatchUp,
    heard: Heard,
    failures: u32,
    schedule: Schedule,
    /// The join of all that this cutter has heard of or made.
    base: Arc<Cut>,
    /// It has only cuts from the disks of nodes that have not caught up.
    is_base_tentative: bool,
    superseded: Superseded,
    /// A majority has reported to one of its rounds.
    has_had_quorum: bool,
    proposed: Option<(CutName, Arc<Cut>)>,
    published: Option<(CutName, Arc<Cut>)>,
    published_at: Now,
    /// When the last round began that it has published.
    published_began: Now,
    tickets: Tickets,
    roster: Roster,
    announced_step: u64,
    directory_requests: DirectoryRequests,
    gate: Gate,
    round_limiter: RoundLimiter,
    sites: Sites,
    stragglers: Stragglers,
    remote_cut: Option<Arc<RemoteCut>>,
    surveyor: Surveyor,
    checks: Checks,
    metadata_only: bool,
    late: Late,
    /// The ends of the needs that the last round held back for their credentials.
    barred: BTreeSet<Position>,
    stranded: stranded::Logs,
    flushes: Flushes,
    status_calls: StatusCalls,
    repairs: Every,
    balancer: Balancer,
    /// The cut of the last copy map: by now every report has caught up with it.
    settled: Arc<Cut>,
}

impl Cutter {
    pub fn new(cx: &mut Context, silent: Option<NodeId>, precedence: Precedence) -> Self {
        cx.wake_now();
        Self {
            since: cx.now(),
            precedence,
            round: CutName { term: cx.random(), round: 0 },
            phase: Phase::Idle,
            began: cx.now(),
            polled: cx.now(),
            wanted: true,
            progressed: false,
            quorate: false,
            catch_up: CatchUp::default(),
            heard: Heard::new(cx),
            failures: 0,
            schedule: Schedule::default(),
            base: cx.cuts().known.clone(),
            is_base_tentative: !cx.cuts().has_any(),
            superseded: Superseded::default(),
            has_had_quorum: false,
            proposed: None,
            published: None,
            published_at: cx.now(),
            published_began: Now::ZERO,
            tickets: Tickets::default(),
            roster: Roster::new(cx, silent),
            announced_step: 0,
            directory_requests: DirectoryRequests::default(),
            gate: Gate::default(),
            round_limiter: RoundLimiter::new(cx.now()),
            sites: Sites::new(cx),
            stragglers: Stragglers::default(),
            remote_cut: None,
            surveyor: Surveyor::new(cx),
            seen: cx.cuts().seen.clone(),
            checks: Checks::new(cx),
            metadata_only: true,
            late: Late::default(),
            barred: BTreeSet::new(),
            stranded: BTreeSet::new(),
            flushes: Flushes::default(),
            status_calls: StatusCalls::default(),
            repairs: Every::default(),
            balancer: Balancer::default(),
            settled: Arc::default(),
        }
    }

    pub fn is_quorate(&self) -> bool {
        self.quorate
    }

    pub fn overslept(&mut self, cx: &Context, by: Duration) {
        self.roster.overslept(cx, by);
    }

    /// A call waits for this much of the lane. The replicas ask for the round, once they have its entries.
    pub fn hasten(&mut self, cx: &mut Context, lane: LaneId, end: plait_model::Offset) {
        self.schedule.hasten(lane, end);
        cx.wake_now();
    }

    pub fn status(&mut self, cx: &Context) -> Status {
        let (cut, publishing) = (self.visible(), self.is_publishing(cx));
        self.sites.note_progress(&cut);
        let status = status::describe(
            cx,
            &self.roster,
            &self.sites,
            (&self.stragglers, &self.late, &self.barred, &self.stranded),
            &self.catch_up,
            &cut,
            publishing,
        );
        let scene = Scene {
            roster: &self.roster,
            sites: &self.sites,
            late: &self.late,
            cut: &cut,
            base: &self.base,
            round: self.round,
        };
        let sure = self.published.is_some() && self.catch_up.waiting.is_none();
        Status { floor: FloorStatus { sure, ..self.surveyor.describe(cx, &scene) }, ..status }
    }

    fn is_publishing(&self, cx: &Context) -> bool {
        self.published.is_some()
            && self.catch_up.waiting.is_none()
            && cx.now() < self.published_at + cx.pace().suspicion * 2
    }

    fn visible(&self) -> Arc<Cut> {
        self.published.as_ref().map_or(&self.base, |(_, cut)| cut).clone()
    }

    pub fn tick(&mut self, cx: &mut Context) {
        let step = self.roster.step;
        self.roster.review(cx);
        // Every site's streams to and from a node that has fallen silent stand still until they hear of that.
        let has_news = self.roster.step > step;
        self.wanted |= has_news;
        self.flushes.expire(cx.now());
        let cut = self.visible();
        self.stragglers.note(cx.now(), &cut);
        let scene = Scene {
            roster: &self.roster,
            sites: &self.sites,
            late: &self.late,
            cut: &cut,
            base: &self.base,
            round: self.round,
        };
        if self.is_publishing(cx) {
            self.surveyor
                .tick(cx, &scene, &mut self.checks)
                .iter()
                .for_each(|message| self.spread(cx, message));
        }
        if self.sites.are_digests_due(cx) || has_news {
            let complete = self.is_publishing(cx) && status::is_complete(cx, &self.roster, &cut);
            let cut = (&cut, self.published.is_some());
            self.sites.send_digests(
                cx,
                &self.roster,
                self.round.term,
                (self.quorate, self.precedence),
                cut,
                complete,
            );
        }
        self.catch_up.ask(cx);
        if self.is_publishing(cx) {
            self.heard.announce(cx, &self.sites, &cut);
        }
        if self.quorate {
            self.balancer.tick(cx, &mut self.roster, &self.sites, &self.base);
        }
        if self.quorate && self.repairs.due(cx.now(), cx.pace().suspicion) {
            let settled = std::mem::replace(&mut self.settled, cut);
            // What a node held is unknown until it has reported to this cutter.
            // A draining node's copies do not count anyway.
            let counted = |(&node, it): (&NodeId, &Participant)| it.report.is_some() || !cx.is_active(node);
            if self.roster.participants.iter().all(counted) || cx.now() > self.since + cx.repair_after() {
                copy_map::order_repairs(cx, &self.roster, &settled, Presence::Down);
            }
            if self.flushes.lack_copies() && cx.now() > self.since + cx.pace().suspicion {
                copy_map::order_repairs(cx, &self.roster, &settled, Presence::Up);
            }
        }
    }

    pub fn advance(&mut self, cx: &mut Context) {
        while let Some((nodes, news)) =
            self.directory_requests.next(cx.now(), |step| self.roster.news(step, None))
        {
            directory_requests::send(cx, self.round.term, news, &nodes);
        }
        if matches!(self.phase, Phase::Polling) {
            self.try_to_cut(cx);
        }
        if let Phase::Storing(storing) = &mut self.phase {
            if storing.is_done() {
                self.failures = 0;
                self.publish(cx);
            } else if storing.has_failed(cx, self.failures) {
                (self.failures, self.phase, self.wanted) = (self.failures + 1, Phase::Idle, true);
            } else {
                storing.remind(cx, self.round, self.metadata_only);
            }
        }
        for (to, id) in self.status_calls.take_due(cx, &self.roster) {
            let status = self.status(cx);
            cx.send(to, Message::Status(id, Box::new(status)));
        }
        let heartbeat_due = cx.now() >= self.polled + cx.pace().heartbeat;
        let due =
            heartbeat_due || self.wanted || (self.tickets.want_round() && self.catch_up.waiting.is_none());
        // A silent node's lanes stand still until a poll tells others to take them over.
        let is_urgent = self.roster.last_silence > self.announced_step;
        match self.phase {
            Phase::Idle if is_urgent || (due && self.schedule.allows(cx, &self.base)) => self.begin(cx),
            Phase::Polling | Phase::Storing(_) if heartbeat_due => self.poll(cx),
            _ => {}
        }
    }
}
