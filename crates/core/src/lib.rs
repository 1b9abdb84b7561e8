//! A node: every role that a Plait process can play, behind one state machine.
//!
//! The owner feeds it [`Input`]s, calls [`Node::advance`] after each burst of them and again at
//! [`Node::wake_at`], and carries out its [`Output`]s.

mod access;
mod copies;
mod cut_demand;
mod cutter;
mod disk_outcomes;
mod dispatch;
mod floor;
mod home;
mod index;
mod input;
mod lane;
mod locks;
mod report;
mod round;
mod round_messages;
mod ship;
mod stale_writes;
mod state;
mod vitals;
mod zones;

use std::sync::Arc;
use std::time::Duration;

use plait_model::topology::ZoneId;
use plait_model::{Container, Cut, Retained};
use plait_protocol::Now;
use plait_protocol::wire::TopologyStamp;
use plait_protocol::wire::client::Reply;

use self::access::Guard;
use self::copies::Reclaimer;
use self::copies::repair::Repairer;
use self::cut_demand::CutDemand;
use self::cutter::Cutter;
use self::cutter::election::Election;
use self::floor::Member;
use self::home::Home;
use self::home::challenges::Challenges;
pub use self::home::{FastPath, Local, Passed, Taken, Unfinished};
use self::index::shards::Shards;
pub use self::input::Input;
use self::lane::abandoned::Abandoned;
use self::lane::holder::Holder;
use self::lane::overdue::Overdue;
use self::lane::primary::Primaries;
use self::lane::tails::TailRecovery;
use self::lane::terms::TermKeeper;
use self::lane::unheard::Unheard;
use self::round::absences::{self, AbsenceKeeper};
use self::round::relay::Relay;
use self::round::topologies::Topologies;
use self::round::voter::Voter;
use self::ship::shipper::Shipper;
use self::ship::standby::Standby;
use self::stale_writes::Contact;
pub use self::state::archive::Footprint;
pub use self::state::beat::next_batch;
use self::state::context::Context;
pub use self::state::io::*;
use self::state::pace::TICK;
pub use self::state::stages::{Stages, Timing};
pub use self::vitals::Vitals;

pub struct Node {
    cx: Context,
    challenges: Challenges,
    contact: Contact,
    abandoned: Abandoned,
    overdue: Overdue,
    guard: Guard,
    home: Home,
    primaries: Primaries,
    shipper: Shipper,
    standby: Standby,
    holder: Holder,
    terms: TermKeeper,
    tail_recovery: Option<TailRecovery>,
    /// What has come during the tail recovery.
    deferred: Vec<Input>,
    repairer: Repairer,
    shards: Shards,
    reclaimer: Reclaimer,
    voter: Voter,
    member: Member,
    relay: Relay,
    cut_demand: CutDemand,
    election: Election,
    cutter: Option<Cutter>,
    next_tick: Now,
    topologies: Topologies,
    /// The topology in the last greeting, and whether that called it current.
    greeted: (TopologyStamp, bool),
    unheard: Unheard,
}

impl Node {
    /// The node of its site's main zone.
    pub fn new(setup: Setup, clocks: Clocks) -> Self {
        Self::in_zone(None, setup, clocks)
    }

    /// In a `placed` zone, every [`plait_model::NodeId`] has its site's id within that.
    pub fn in_zone(placed: Option<ZoneId>, mut setup: Setup, clocks: Clocks) -> Self {
        let (replicas, had_data) = (std::mem::take(&mut setup.replicas), setup.disk.cut.is_some());
        let (counts, terms) = (std::mem::take(&mut setup.disk.counts), std::mem::take(&mut setup.disk.terms));
        let (attendance, is_proven) = (absences::recover(&mut setup.disk), setup.disk.is_proven);
        let mut cx = Context::new(setup, placed, clocks);
        let absences = AbsenceKeeper::new(&mut cx, attendance, is_proven);
        let (mut primaries, mut shards) = (Primaries::default(), Shards::default());
        replicas.into_iter().for_each(|shard| shards.open(&mut cx, shard));
        let (guard, home) = (Guard::new(&mut cx, counts), Home::new(&mut cx, &mut primaries));
        let tail_recovery = TailRecovery::new(&cx, &terms.counted);
        let mut terms = TermKeeper::new(terms, home.lanes());
        if tail_recovery.is_none() {
            terms.save(&mut cx);
        }
        let mut node = Self {
            challenges: Challenges::default(),
            contact: Contact(clocks.now),
            abandoned: Abandoned::default(),
            overdue: Overdue::default(),
            guard,
            home,
            primaries,
            shipper: Shipper::default(),
            standby: Standby::default(),
            holder: Holder::default(),
            terms,
            tail_recovery,
            deferred: Vec::new(),
            repairer: Repairer::default(),
            shards,
            reclaimer: Reclaimer::new(&cx),
            voter: Voter::new(&mut cx, had_data, absences),
            member: Member::new(&cx),
            relay: Relay::default(),
            cut_demand: CutDemand::default(),
            election: Election::new(clocks.now),
            cutter: None,
            next_tick: clocks.now,
            topologies: Topologies::default(),
            greeted: Default::default(),
            unheard: Unheard::new(&cx),
            cx,
        };
        node.topologies = Topologies::new(&mut node.cx, node.voter.has_data());
        node
    }

    /// When [`Self::advance`] is next due, if nothing arrives first.
    pub fn wake_at(&self) -> Now {
        self.cx.wake()
    }

    /// Until then an input is so likely that an owner with a core to spare should poll for it.
    pub fn hurried_until(&self) -> Now {
        if self.cx.cpu().machine.is_some_and(|busy| busy > 0.5) { Now::ZERO } else { self.cx.hurry().until() }
    }

    /// A write that comes before [`next_batch`] is acknowledged no sooner, unless its writer waits for each.
    pub fn batch_gap(&self) -> Duration {
        self.cx.pace().batch
    }

    pub fn outputs(&mut self) -> impl Iterator<Item = Output> {
        self.guard.outgoing(&mut self.cx);
        self.home.reads.hand_over(&mut self.cx);
        self.cx.io_mut().outputs.drain(..)
    }

    /// The owner takes these with the outputs. It may offer a request to any of them before it gives that to the node.
    pub fn new_fast_paths(&mut self) -> impl Iterator<Item = Arc<FastPath>> {
        self.home.reads.new_fast_paths.drain(..)
    }

    /// While it is, the owner should read no more requests from this connection.
    pub fn is_congested(&self, conn: ConnId) -> bool {
        self.guard.is_congested(conn) || self.home.is_congested(conn)
    }

    /// An owner that queues a reply says so, and gets the bytes to give to [`Self::sent`]. Reads wait for them.
    pub fn sending(&mut self, conn: ConnId, reply: &Reply) -> usize {
        let bytes @ 1.. = home::cost_of_sending(reply) else { return 0 };
        let Some(container) = self.home.container(conn).cloned() else { return 0 };
        self.home.reads.sending(conn, &container, bytes);
        bytes
    }

    /// The owner has sent or dropped replies.
    pub fn sent(&mut self, conn: ConnId, bytes: usize) {
        self.home.reads.sent(&mut self.cx, conn, bytes);
    }

    /// Whether others' reads wait for memory. The owner should then close the connection if it takes no replies.
    pub fn keeps_others_waiting(&self, conn: ConnId) -> bool {
        self.home.reads.keeps_others_waiting(conn)
    }

    /// The container of the connection's session, once it has one and if it may read that.
    pub fn container(&self, conn: ConnId) -> Option<&Container> {
        self.home.container(conn).filter(|_| self.guard.may_read(conn))
    }

    /// False from a start on an empty disk until a round has served the node. Until then it helps no majority.
    pub fn has_a_say(&self) -> bool {
        self.voter.has_data()
    }

    pub fn is_cutter(&self) -> bool {
        self.cutter.is_some()
    }

    /// The cut that new reads use.
    pub fn published(&self) -> Option<&Arc<Cut>> {
        self.cx.cuts().published.as_ref().map(|(_, cut)| cut)
    }

    /// The join of all cuts that the node has.
    pub fn known(&self) -> &Cut {
        &self.cx.cuts().known
    }

    /// What the node's site keeps, as far as it knows.
    pub fn retained(&self) -> &Arc<Retained> {
        &self.cx.floor().pledge.retained
    }

    /// What the site's cut must cover for the node to serve reads.
    pub fn prepared_floor(&self) -> &Arc<Cut> {
        &self.cx.floor().pledge.prepared_floor
    }

    fn set_clocks(&mut self, clocks: Clocks) {
        let gap = clocks.now.saturating_sub(self.cx.now());
        if gap > 4 * TICK {
            self.election.overslept(gap - TICK);
            self.home.leases.overslept(gap - TICK);
            if let Some(cutter) = &mut self.cutter {
                cutter.overslept(&self.cx, gap - TICK);
            }
        }
        if gap > self.cx.pace().suspicion {
            self.cx.note_pause(clocks.now);
        }
        // Only the wall clock counts the time for which a machine was suspended.
        let standstill = gap.max(Duration::from_nanos(clocks.wall.saturating_sub(self.cx.wall())));
        let io = self.cx.io_mut();
        (io.now, io.wall) = (io.now + gap, clocks.wall);
        self.note_standstill(standstill);
    }

    pub fn handle(&mut self, clocks: Clocks, input: Input) {
        let input = if self.tail_recovery.is_some() {
            self.screen(input)
        } else {
            self.set_clocks(clocks);
            Some(input)
        };
        let Some(input) = input else { return };
        self.dispatch(input);
        self.home.tell_of_losses(&mut self.cx);
        self.loop_back();
    }

    fn loop_back(&mut self) {
        while let Some(message) = self.cx.io_mut().loopback.pop_front() {
            self.receive(self.cx.me(), message);
        }
    }

    /// Does all that is due.
    pub fn advance(&mut self, clocks: Clocks) {
        if self
            .tail_recovery
            .take_if(|tail_recovery| tail_recovery.advance(&mut self.cx, &mut self.terms, clocks.now))
            .is_some()
        {
            self.cx.wake_now();
            std::mem::take(&mut self.deferred).into_iter().for_each(|input| self.handle(clocks, input));
        } else if self.tail_recovery.is_some() {
            return;
        }
        self.set_clocks(clocks);
        while self.cx.wake() <= self.cx.now() {
            if self.cx.now() >= self.next_tick {
                self.cx.note_tick(self.next_tick);
                self.next_tick = self.cx.now() + TICK;
                self.tick();
            }
            self.review_overdue_copies();
            let cx = &mut self.cx;
            cx.io_mut().wake = self.next_tick;
            self.primaries.advance(cx);
            self.guard.advance(cx, &mut self.voter, &mut self.home);
            self.home.advance(cx, &mut self.voter, &mut self.primaries);
            self.shipper.advance(cx, |lane| self.primaries.get(lane));
            self.cut_demand.advance(cx, &self.voter, &mut self.primaries);
            self.repairer.advance(cx);
            self.shards.advance(cx);
            self.voter.advance(cx, self.shards.has_news);
            self.relay.advance(cx);
            if let Some(cutter) = &mut self.cutter {
                cutter.advance(cx);
            }
            self.loop_back();
        }
    }

    fn tick(&mut self) {
        self.review_stale_writes();
        let cx = &mut self.cx;
        cx.adjust_pace();
        cx.tend_links();
        cx.read_seals();
        let quorate = self.voter.is_quorate(cx);
        self.election.tick(cx, &mut self.cutter);
        if let Some(cutter) = &mut self.cutter {
            cutter.tick(cx);
        }
        self.primaries.tick(cx);
        self.standby.tick(cx);
        self.terms.tick(cx);
        self.shards.tick(cx, quorate);
        self.reclaimer.tick(cx, &self.shards.advertised());
        self.guard.tick(cx, &self.voter);
        self.unheard.tick(cx);
        self.home.tick(cx, &mut self.voter);
        self.voter.tick(cx);
        let (leases, writes) = (&mut self.home.leases, &mut self.home.writes);
        self.member.tick(cx, leases, |prepared_floor| writes.borrowed(prepared_floor));
        self.topologies.tick(cx, quorate, self.cutter.is_some());
    }
}
