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
mod echo;
pub mod election;
mod elsewhere;
mod floor;
mod flushes;
mod gate;
mod late;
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

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use plait_model::status::{FloorStatus, Status};
use plait_model::{Cut, CutName, LaneId, NodeId, Position};
use plait_protocol::wire::access::Notice;
use plait_protocol::wire::lasting::Lasting;
use plait_protocol::wire::peer::{CutterCall, Message};
use plait_protocol::wire::round::*;
use plait_protocol::{Now, ms};

use self::balance::Balancer;
use self::catch_up::CatchUp;
use self::checks::Checks;
use self::echo::echo;
use self::elsewhere::Heard;
use self::floor::{Scene, Surveyor};
use self::flushes::Flushes;
use self::gate::Gate;
use self::late::Late;
use self::quorum::Quorum;
use self::roster::{Participant, Roster};
use self::round_limiter::RoundLimiter;
use self::schedule::Schedule;
use self::sightings::Sightings;
use self::sites::Sites;
use self::status_calls::StatusCalls;
use self::storing::Storing;
use self::stragglers::Stragglers;
use self::superseded::Superseded;
use self::tickets::Tickets;
use crate::access::MOST_AHEAD;
use crate::round::directory_requests::{self, DirectoryRequests};
use crate::round::relay;
use crate::state::context::Context;
use crate::state::cuts::descends;
use crate::state::link_sharing;
use crate::state::pace::Every;
use crate::state::pressure::Pressure;
use crate::state::sets::Sets;

/// How long the prepared floor may take to follow another site's answer. One of another release never sends it.
const PREPARED_FLOOR_COMES_IN: Duration = ms(2000);

enum Phase {
    Idle,
    Polling,
    Storing(Storing),
}

pub struct Cutter {
    sightings: Sightings,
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
            sightings: Sightings::new(cx),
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

    pub fn overslept(&mut self, by: Duration) {
        self.roster.overslept(by);
    }

    /// A call waits for this much of the lane. The replicas ask for the round, once they have its entries.
    pub fn hasten(&mut self, cx: &mut Context, lane: LaneId, end: plait_model::Offset) {
        self.schedule.hasten(lane, end);
        cx.wake_now();
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: ToCutter) {
        if !self.roster.participants.contains_key(&from) {
            return;
        }
        let tell = |cx: &mut Context, message| cx.send(from, Message::ToVoter(message));
        match message {
            ToCutter::Report(report) if report.round.term == self.round.term => {
                self.reported(cx, from, report)
            }
            ToCutter::Report(_) => {}
            ToCutter::Consent(consent) => self.surveyor.consented(cx, from, *consent),
            ToCutter::Stored { name, witness } => {
                if let Phase::Storing(storing) = &mut self.phase
                    && name == self.round
                {
                    storing.stored(from, witness);
                }
            }
            ToCutter::Nudge(want) => {
                self.wanted = true;
                self.tickets.note(from, want);
            }
            ToCutter::LacksCut => {
                for (name, cut) in self
                    .published
                    .iter()
                    .chain(self.proposed.iter().filter(|_| self.proposed != self.published))
                {
                    let prepared_floor = Some(cx.floor().pledge.prepared_floor.clone());
                    let (change, elsewhere) = (cut.clone(), Some(self.heard.proposed.clone()));
                    let (name, superseded, metadata_only) =
                        (*name, self.superseded.cut(), self.metadata_only);
                    let seen = Some(self.sightings.seen(&self.catch_up.goal));
                    tell(
                        cx,
                        ToVoter::Propose {
                            name,
                            base: None,
                            change,
                            elsewhere,
                            prepared_floor,
                            superseded,
                            seen,
                            metadata_only,
                        },
                    );
                }
                if let Some((name, _)) = self.published {
                    tell(cx, ToVoter::Publish { name, tickets: Arc::default(), policy: None });
                }
            }
            ToCutter::LacksRevision { floor } => {
                self.surveyor.note_floor(&floor);
                let revision = self.surveyor.revision().filter(|it| it.retained.floor.covers(&floor));
                revision.inspect(|&it| tell(cx, ToVoter::Revise { revision: it.clone(), kept: None }));
            }
            ToCutter::LacksDirectory { term, step } if term == self.round.term => {
                self.directory_requests.ask(from, step)
            }
            ToCutter::LacksDirectory { .. } => {}
        }
        cx.wake_now();
    }

    fn reported(&mut self, cx: &mut Context, from: NodeId, mut report: Box<Report>) {
        cx.share_topology(from, report.topology);
        if let Some((prepared_floor, floor)) = report.pledged.take() {
            cx.raise_prepared_floor(Some(prepared_floor));
            self.surveyor.note_floor(&floor);
        }
        self.join_known(cx, &mut report);
        if report.node_report.as_ref().is_some_and(|node_report| !node_report.in_doubt.is_empty()) {
            self.checks.want_a_revision();
        }
        report.elsewhere.take().inspect(|elsewhere| self.heard.join(elsewhere));
        if let Some(policy) = report.policy.take() {
            // The node takes this in before the round is judged.
            cx.send(cx.me(), Message::Access(Box::new(Notice::Policy(policy))));
        }
        self.tickets.note(from, report.want);
        let last = self.roster.participants.get(&from).and_then(|participant| participant.report.as_ref());
        if last.is_none_or(|last| last.round.round <= report.round.round) {
            self.roster.reported(cx.now(), from, report);
        }
    }

    /// A node's offers leave out what its cut satisfies, so they are used only with that. A superseded cut is left out.
    fn join_known(&mut self, cx: &mut Context, report: &mut Report) {
        let Some(known) = report.known.take() else { return };
        // Its node has yet to hear so.
        let was_left_out = self.superseded.covers(&known)
            && !self.base.covers(&known)
            && !known.terms.contains_key(&self.round.term);
        if !report.counts && (was_left_out || self.superseded.judge(cx, &known, &self.base)) {
            return report.offers.clear();
        }
        if self.is_base_tentative && self.superseded.judge(cx, &self.base, &known) {
            self.start_over();
        }
        if !self.base.covers(&known) {
            self.checks.doubt(cx.next_id());
        }
        Arc::make_mut(&mut self.base).join(&known);
        self.is_base_tentative &= !report.counts;
    }

    fn start_over(&mut self) {
        self.base = Arc::default();
        self.roster.drop_offers();
    }

    /// Has the disks' cuts judged by what the site is known to have published, if they may be superseded. Whether that
    /// waits for another site.
    fn awaits_judgement(&mut self, cx: &Context, quorum: &Quorum) -> bool {
        let is_open = self.is_base_tentative && self.catch_up.waiting.is_some();
        if !is_open || !superseded::is_suspect(cx, &self.roster, quorum, &self.base) {
            return false;
        }
        let is_told = self
            .catch_up
            .told_at
            .is_some_and(|at| self.sites.has_told_prepared_floor || cx.now() > at + PREPARED_FLOOR_COMES_IN);
        if is_told && self.superseded.judge(cx, &self.base, &self.catch_up.published) {
            self.start_over();
        }
        !is_told
    }

    pub fn cutter_call(&mut self, cx: &mut Context, from: NodeId, cutter_call: CutterCall) {
        match cutter_call {
            CutterCall::Digest(digest) => {
                if digest.is_published {
                    self.heard.published(from.site, &digest.cut);
                }
                self.sites.digest(cx, &mut self.roster, self.round.term, from, *digest)
            }
            CutterCall::Lasting(message) if from.site != cx.me().site => self.lasting(cx, from, message),
            CutterCall::Tell(id, past, policy) if from.site != cx.me().site => {
                self.catch_up.told(cx, from.site, id, *past, &policy);
                self.wanted = true;
            }
            CutterCall::Lasting(_) | CutterCall::Tell(..) => {}
            CutterCall::Flush { id, position, losses, via } => {
                self.flushes.ask(cx, self.round.round, (from, position, id), losses, via);
                self.wanted |= self.base.contains(position);
                cx.hasten(position.lane, position.end);
                self.hasten(cx, position.lane, position.end);
            }
            CutterCall::Floor(account) => self.surveyor.account(cx, from.site, *account),
            CutterCall::Status(id) => {
                self.status_calls.add(cx.now(), self.round.round, from, id);
                self.wanted = true;
            }
        }
        self.wanted |= self.roster.step > self.announced_step;
        cx.wake_now();
    }

    fn lasting(&mut self, cx: &mut Context, from: NodeId, message: Lasting) {
        match message {
            // Only a majority is sure to have all that the site has stored.
            Lasting::Ask(id) if self.quorate && self.has_had_quorum => {
                let past = self.heard.past_of(cx, from.site, &self.base);
                if let Some(to) =
                    cx.way_to(from.site, self.sites.contacts(cx.now(), &self.roster).get(&from.site).copied())
                {
                    self.heard.tell(cx, to, id, past);
                }
            }
            Lasting::Ask(_) => {}
            Lasting::Tell(id, past) => {
                self.cutter_call(cx, from, CutterCall::Tell(id, past, Default::default()))
            }
            Lasting::Published(cut) => self.heard.published(from.site, &cut),
        }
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
            self.balancer.tick(cx, &mut self.roster);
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

    fn begin(&mut self, cx: &mut Context) {
        self.round.round += 1;
        self.tickets.begin_round();
        self.round_limiter.begin(cx.now(), &self.base, self.status_calls.are_waiting());
        (self.phase, self.began, self.wanted) = (Phase::Polling, cx.now(), false);
        self.poll(cx);
    }

    fn spread(&self, cx: &mut Context, message: &ToVoter) {
        let members: Vec<_> =
            self.roster.participants.iter().map(|(&node, participant)| (node, participant.prompt)).collect();
        relay::spread(cx, &members, message);
    }

    fn poll(&mut self, cx: &mut Context) {
        let echo = echo(&self.roster, self.polled, cx.now());
        (self.polled, self.quorate) = (cx.now(), self.roster.reports().count() >= cx.majority());
        if self.polled > self.began && matches!(self.phase, Phase::Polling) {
            // The heads of groups may be what is failing.
            self.roster.participants.values_mut().for_each(|participant| participant.prompt = false);
        }
        let announced = std::mem::replace(&mut self.announced_step, self.roster.step);
        let (waiting, admitting) = (self.catch_up.waiting.is_some(), self.tickets.are_admitting());
        let is_unheard = |&node: &NodeId| self.roster.presence(node) != Presence::Up;
        let poll = Poll {
            seen: self.sightings.seen(&self.catch_up.goal),
            round: self.round,
            quorate: self.quorate,
            precedence: self.precedence,
            waiting,
            unheard: cx.members().filter(is_unheard).collect(),
            echo,
            policy: (admitting || !cx.is_caught_up()).then_some(cx.policy_digest()),
            admitting,
            busy: self.progressed && self.roster.participants.len() > relay::DIRECT_UP_TO,
            published: self.published.as_ref().map(|&(name, _)| name),
            recalled_all: self.has_recalled_all(cx),
            clock: self.roster.clock(cx),
            topology: cx.topology_stamp(),
            news: directory_requests::for_all(self.roster.news(announced, None)),
            contacts: self.sites.contacts(cx.now(), &self.roster),
            bandwidth_shares: link_sharing::bandwidth_shares(
                cx,
                self.roster.reports().map(|(_, report)| &report.demands),
            ),
            index_wait: Pressure::of_site(self.roster.reports().filter_map(|(_, report)| report.index_wait)),
            unindexed: self.gate.overdue(cx.now(), cx.pace().feed_patience()),
            stranded: self.stranded.iter().copied().filter(|it| it.0.author().site == cx.me().site).collect(),
            is_brief: self.round_limiter.is_brief,
            remote_cut: self.remote_cut.clone(),
            revision: self.surveyor.revision().map_or(0, |revision| revision.id),
            awaits_sweeps: self.checks.are_awaited(cx.now()),
            metadata_only: self.metadata_only,
        };
        self.wanted |= poll.busy;
        self.spread(cx, &ToVoter::Poll(Arc::new(poll)));
    }

    fn has_recalled_all(&self, cx: &Context) -> bool {
        let recent = self.roster.reports().filter(|(_, report)| report.round.round + 2 >= self.round.round);
        recent.count() == self.roster.participants.len()
            && self
                .published
                .as_ref()
                .is_some_and(|(_, cut)| descends(cut, &self.base) && self.sites.has_recalled_all(cx, cut))
    }

    fn try_to_cut(&mut self, cx: &mut Context) {
        let round = self.round;
        let has_reported =
            |participant: &Participant| participant.report.as_ref().is_some_and(|it| it.round == round);
        let prompt = self.roster.participants.values().filter(|participant| participant.prompt);
        let missing = prompt.clone().filter(|participant| !has_reported(participant)).count();
        // At a large site some node is always late, and its lanes can go in the next round.
        let patience = if missing <= prompt.count() / 8 { cx.pace().round / 4 } else { cx.pace().round };
        let latest =
            self.began + patience.min(ms(100)) + self.round_limiter.patience.min(cx.pace().suspicion / 2);
        if missing > 0 && cx.now() < latest {
            return cx.wake_at(latest);
        }
        let Some(quorum) = Quorum::of(cx, &self.roster, round) else { return };
        let is_vouched = self.roster.reports_to(round).any(|(_, report)| report.is_vouched);
        let unrecovered = self.superseded.unrecovered(&self.roster, &self.base);
        // A retired site may have shown this one's stranded logs, which are no reason to wait for ever.
        let reached = self.catch_up.waiting.map(|_| stranded::released(&self.base, &self.stranded));
        let reached = reached.as_ref().unwrap_or(&self.base);
        let is_sure = self.catch_up.is_sure(cx, &quorum, is_vouched, reached, unrecovered);
        (self.quorate, self.has_had_quorum) = (true, true);
        for participant in self.roster.participants.values_mut() {
            let late = participant.report.as_ref().is_some_and(|it| it.round.round + 1 == round.round);
            // A node that only just missed the last round is waited for again now and then.
            participant.prompt =
                has_reported(participant) || (late && !participant.prompt && round.round.is_multiple_of(8));
        }
        if self.awaits_judgement(cx, &quorum) {
            self.phase = Phase::Idle;
            return;
        }
        self.is_base_tentative = false;
        self.extend(cx);
        if !self.round_limiter.is_brief {
            self.stranded = stranded::find(cx, &self.roster, &self.sites, &self.base);
        }
        self.sites.recall(&mut self.base);
        self.metadata_only = self.checks.has_metadata_only_copies(cx, &self.roster);
        self.wanted |=
            is_sure && self.flushes.judge(cx, &self.roster, &mut self.checks, round.round, &self.base);
        self.progressed = self.proposed.as_ref().is_none_or(|(_, cut)| *cut != self.base);
        // The cut that reaches the goal is judged in the next round.
        self.wanted |= self.progressed && !is_sure;
        self.heard.flushed(cx, self.flushes.done());
        let elsewhere = self.heard.take_change(cx);
        let is_settled = !self.progressed && self.proposed == self.published;
        if is_settled && elsewhere.is_none() && !self.tickets.are_admitting() {
            return self.publish(cx);
        }
        assert!(quorum.voters.len() >= cx.majority(), "a cut is proposed to a majority");
        assert!(self.proposed.as_ref().is_none_or(|(_, last)| self.base.covers(last)), "a cut went back");
        Arc::make_mut(&mut self.base).terms.insert(round.term, round.round);
        let (base, change) = match self.proposed.replace((round, self.base.clone())) {
            Some((name, cut)) => (Some(name), Arc::new(self.base.change_from(&cut))),
            None => (None, self.base.clone()),
        };
        let prepared_floor = Some(&cx.floor().pledge.prepared_floor)
            .filter(|prepared_floor| {
                base.is_none() || self.tickets.are_admitting() || !self.base.covers(prepared_floor)
            })
            .cloned();
        let (superseded, metadata_only) =
            (self.superseded.cut().filter(|_| base.is_none()), self.metadata_only);
        let seen =
            self.progressed.then(|| self.sightings.seen(&self.catch_up.goal)).filter(|it| !it.is_empty());
        self.spread(
            cx,
            &ToVoter::Propose {
                name: round,
                base,
                change,
                elsewhere,
                prepared_floor,
                superseded,
                seen,
                metadata_only,
            },
        );
        self.phase = Phase::Storing(Storing::new(cx, quorum.voters));
    }

    /// Takes every lane as far as it is sealed and indexed, and holds back what lacks a dependency.
    fn extend(&mut self, cx: &mut Context) {
        let replicas = self.roster.reports().filter_map(|(node, it)| Some((node, it.indexed.as_deref()?)));
        let limits = self.gate.limits(Sets::at(cx), replicas);
        let indexed = |lane| limits.of(lane).max(self.base.upto(lane));
        self.remote_cut = remote_cut::survey(cx, &self.roster, &self.sites, indexed);
        let mut by_lane = BTreeMap::<LaneId, &Offer>::new();
        for offer in self.roster.reports().flat_map(|(_, report)| &report.offers) {
            let best = by_lane.entry(offer.lane).or_insert(offer);
            *best = if offer.upto > best.upto { offer } else { best };
        }
        let allowed = |offer: &Offer| offer.upto.min(indexed(offer.lane));
        let ready = |lane| by_lane.get(&lane).map_or(0, |offer| allowed(offer)).max(self.base.upto(lane));
        let offers: Vec<_> = by_lane.values().map(|&offer| (offer, allowed(offer))).collect();
        self.gate.note_held(cx.now(), &offers);
        self.wanted |= limits.will_rise && self.gate.is_holding();
        let mut base = Cut::clone(&self.base);
        base.share_with(&cx.cuts().known);
        let (prepared_floor, goal, is_waiting) =
            (cx.floor().pledge.prepared_floor.clone(), &self.catch_up.goal, self.catch_up.waiting.is_some());
        let had_shown = |position| prepared_floor.contains(position) || goal.contains(position);
        self.late.review(
            cx,
            (&self.roster, &self.sites, &mut self.checks),
            (&base, self.surveyor.floor(), self.surveyor.promised()),
            &offers,
            had_shown,
        );
        // A site that waits cannot sweep.
        let has_late = |theirs: &Cut| !is_waiting && self.late.waiting.iter().any(|&it| theirs.contains(it));
        adoption::adopt(cx, &self.sites, &mut base, ready, has_late);
        if late::takes_unseen(&self.base, &base, &by_lane) {
            self.checks.doubt(cx.next_id());
        }
        self.barred = unchecked::barred(&offers, |position, bearer| {
            let is_shown_elsewhere = || cx.cuts().elsewhere.0.values().any(|cut| cut.contains(position));
            self.catch_up.lets_pass(cx, bearer, position)
                || had_shown(position)
                || self.superseded.contains(position)
                || is_shown_elsewhere()
        });
        let is_barred = |position| self.late.waiting.contains(&position) || self.barred.contains(&position);
        let mut cut = closure::extend(&base, &offers, &cx.topology().lost, &prepared_floor, is_barred);
        // What follows a declaration sorts after it, also if its time is another site's. No typo uses up the clock.
        let declared = cx.topology().lost.iter().map(|lost| lost.time).max().unwrap_or(0);
        cut.time = cut.time.max(declared.min(cx.wall().saturating_add(MOST_AHEAD)));
        self.late.note_taken(cx, &mut self.checks, &cut);
        self.base = Arc::new(cut);
        self.sightings.note(cx, &base, &offers, &self.base);
    }

    /// Ends a round whose cut a majority has stored. While the site waits, the tickets stay for a later one.
    fn publish(&mut self, cx: &mut Context) {
        if self.catch_up.waiting.is_some() {
            self.phase = Phase::Idle;
            return;
        }
        self.published = self.proposed.clone();
        self.flushes.confirm(cx);
        let policy = self.tickets.are_admitting().then(|| cx.policy().clone());
        let tickets = self.tickets.take_served();
        if let Some((name, cut)) =
            self.published.as_ref().filter(|(name, _)| *name == self.round || !tickets.is_empty())
        {
            assert!(cut.covers_name(*name), "a published cut has its own name");
            self.spread(cx, &ToVoter::Publish { name: *name, tickets: Arc::new(tickets), policy });
        }
        (self.phase, self.published_at) = (Phase::Idle, cx.now());
        self.wanted |= self.roster.step > self.announced_step;
    }
}
