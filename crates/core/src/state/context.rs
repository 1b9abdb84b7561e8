//! What all of a node's roles share: the time, what it knows of the cluster, and its outputs.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use plait_model::access::Policy;
use plait_model::batch::Batch;
use plait_model::disk::Job;
use plait_model::disk::absences::Attendance;
use plait_model::topology::{MemberState, Placement, Site, ZoneId};
use plait_model::{NodeId, SiteId, Time, Topology, codec};
use plait_protocol::wire::TopologyStamp;
use plait_protocol::wire::client::{Reply, Response};
use plait_protocol::wire::peer::{Channel, CutterCall, Message, TopologyUpdate};
use plait_protocol::wire::read_barrier::DoubtId;
use plait_protocol::wire::wan::Class;
use plait_protocol::{Error, Now};
use rand::{Rng, SeedableRng, rngs::StdRng};

use super::caller::{self, Caller, OwnReads, Purpose};
use super::compaction::Compaction;
use super::cuts::Cuts;
use super::directory::Directory;
use super::disk_state::DiskState;
use super::early_demand::EarlyDemand;
use super::hurry::Hurry;
use super::io::{Clocks, ConnId, Cpu, Output, Setup};
use super::pace::{Meter, Pace, Pacer};
use super::pledges::Floor;
use super::pressure::Pressure;
use super::restored::Provenance;
use super::seals::Seals;
use super::stages::Stages;
use super::wan::Wan;

/// Roles read it through the methods in [`super::parts`], which also says who changes each part.
pub struct Context {
    pub(super) me: NodeId,
    pub(super) incarnation: u64,
    pub(super) repair_after: Duration,
    forwards_late_writes: bool,
    pub(super) io: Io,
    pub(super) cluster: Cluster,
    pub(super) cuts: Cuts,
    pub(super) early_demand: EarlyDemand,
    pub(super) disk: DiskState,
    pub(super) seals: Seals,
    pub(super) doubt: Option<DoubtId>,
    pub(super) is_stranger: bool,
    pub(super) floor: Floor,
    pub(super) wan: Wan,
    pub(super) load: Load,
    pub(super) policy: Arc<Policy>,
    pub(super) policy_digest: u64,
}

/// The clocks, and what the node has yet to hand to its owner or to itself.
pub struct Io {
    pub now: Now,
    pub wall: Time,
    pub outputs: Vec<Output>,
    /// Messages from this node to itself.
    pub loopback: VecDeque<Message>,
    pub wake: Now,
    /// One for each [`Purpose`].
    pub(super) own_reads: [OwnReads; 5],
    /// The answers to its own reads that have no [`Purpose`].
    pub(super) other_answers: Vec<(u64, Result<Response, Error>)>,
    rng: StdRng,
    last_id: u64,
}

/// What the node knows of the other nodes.
pub struct Cluster {
    pub(super) zone: ZoneId,
    /// As the zone sees it.
    pub topology: Arc<Topology>,
    /// As it is stored, stamped and passed on.
    pub(super) whole: Arc<Topology>,
    pub(super) topology_stamp: TopologyStamp,
    pub saved_topology: TopologyStamp,
    /// It has heard of a topology that ends it, and is about to take that.
    pub is_parting: bool,
    /// The nodes that it has heard, while its disk has never caught up and no operator has confirmed its topology.
    pub heard_as_newcomer: Option<BTreeSet<NodeId>>,
    pub(super) provenance: Provenance,
    /// The last version that a member has offered, and that undoes something which is for good.
    pub forked_version: u64,
    pub(super) last_older_site: SiteId,
    pub directory: Directory,
    pub attendance: Attendance,
}

/// How busy the node is, and the intervals that follow from that.
pub(super) struct Load {
    pub pace: Pace,
    pub hurry: Hurry,
    pub pressure: Pressure,
    pub cpu: Cpu,
    pub stages: Stages,
    written: Meter,
}

pub fn stamp(topology: &Topology) -> TopologyStamp {
    (topology.version, codec::checksum(&codec::encode(topology)))
}

fn of_zone(whole: &Arc<Topology>, zone: ZoneId, here: SiteId) -> Arc<Topology> {
    if whole.placement == Placement::default() { whole.clone() } else { whole.of_zone(zone, here).into() }
}

impl Context {
    pub fn new(setup: Setup, placed: Option<ZoneId>, clocks: Clocks) -> Self {
        let prevails = |stored: &Topology| {
            let kept = stored.check_kept_by(&setup.topology);
            let is_newer = stamp(stored) > stamp(&setup.topology);
            if let (false, Err(reason)) = (is_newer, &kept) {
                tracing::warn!("the node goes by its stored topology and not by its file, because {reason}");
            }
            is_newer || kept.is_err()
        };
        let known_losses = setup.disk.topology.as_ref().map_or(0, |stored| stored.lost.len());
        let stored = setup.disk.topology.filter(prevails);
        let (here, zone_in) =
            (setup.me.site, |whole: &Topology| placed.unwrap_or(whole.main_zone(setup.me.site)));
        let lists_site = |stored: &Topology| stored.of_zone(zone_in(stored), here).site(here).is_some();
        let whole = Arc::new(stored.filter(lists_site).unwrap_or(setup.topology));
        let zone = zone_in(&whole);
        let topology = of_zone(&whole, zone, here);
        let founders = topology.sites.iter().map(|site| site.id).filter(|_| topology.version == 1);
        let mut rng = StdRng::from_seed(setup.seed);
        let mut pledged = setup.disk.pledge.unwrap_or_default();
        let cuts = Cuts::new(setup.disk.cut, setup.disk.seen, setup.disk.elsewhere);
        // A site that left while it was filling will never reach the others' floor, and has freed nothing by it.
        let has_left =
            whole.site_behind(zone, here).is_some_and(|site| whole.id_in(zone, site) != Some(here));
        if zone.is_placed() && has_left && !cuts.known.covers(&pledged.pledge.prepared_floor) {
            pledged.pledge = Default::default();
        }
        let disk = DiskState::new(
            setup.disk.held,
            Compaction::new(setup.disk.compacted, pledged.intact, pledged.filled),
        );
        let incarnation = rng.next_u64();
        let io = Io {
            now: clocks.now,
            wall: clocks.wall,
            outputs: Vec::new(),
            loopback: VecDeque::new(),
            wake: clocks.now,
            own_reads: Default::default(),
            other_answers: Vec::new(),
            // Replies to an earlier process's requests may still arrive, and must match nothing.
            last_id: rng.next_u64() >> 8,
            rng,
        };
        let cluster = Cluster {
            zone,
            topology: topology.clone(),
            whole: whole.clone(),
            topology_stamp: (0, 0),
            saved_topology: (0, 0),
            is_parting: false,
            heard_as_newcomer: None,
            provenance: Provenance::File,
            forked_version: 0,
            last_older_site: founders.fold(setup.me.site, SiteId::max),
            directory: Directory::new(setup.me.site),
            attendance: Attendance::default(),
        };
        let (hurry, pressure, cpu, stages, written) = Default::default();
        let mut context = Self {
            me: setup.me,
            incarnation,
            repair_after: setup.repair_after,
            forwards_late_writes: setup.forwards_late_writes,
            io,
            cluster,
            cuts,
            early_demand: EarlyDemand::default(),
            disk,
            seals: Seals::default(),
            doubt: Some(incarnation),
            is_stranger: topology.version > 1,
            floor: Floor::new(setup.retention, setup.history, pledged.pledge),
            wan: Wan::default(),
            load: Load { pace: Pace::new(0, 0.0, cpu), hurry, pressure, cpu, stages, written },
            policy_digest: setup.disk.policy.digest(),
            policy: Arc::new(setup.disk.policy),
        };
        context.doubt_copies_after_losses(known_losses, &topology);
        context.set_topology(whole);
        context
    }

    pub fn set_topology(&mut self, whole: Arc<Topology>) {
        let topology = of_zone(&whole, self.cluster.zone, self.me.site);
        self.doubt_after_removals(&topology);
        self.doubt_copies_after_losses(self.cluster.topology.lost.len(), &topology);
        (self.cluster.topology_stamp, self.cluster.topology) = (stamp(&whole), topology.clone());
        self.cluster.whole = whole.clone();
        self.adjust_pace();
        self.cluster.directory.reconfigure(&topology);
        self.io.outputs.push(Output::Disk(Job::SaveTopology(whole.clone())));
        self.io.outputs.push(Output::Topology(whole));
        if self.cluster.topology.member(self.me).is_none() {
            self.io.outputs.push(Output::Halt("this node has been removed from the cluster".into()));
        }
    }

    pub fn move_to(&mut self, address: String) {
        self.io.outputs.push(Output::MoveTo(address));
    }

    pub fn adjust_pace(&mut self) {
        let pace =
            Pace::new(self.members().count(), self.load.written.per_second(self.io.now), self.load.cpu);
        self.load.pace = self.load.hurry.make_way(self.io.now, pace);
    }

    /// Sends the topology to a node that has shown an older one.
    pub fn share_topology(&mut self, to: NodeId, theirs: TopologyStamp) {
        if theirs < self.cluster.topology_stamp {
            self.send_topology(to);
        }
    }

    /// Whether the node has seen that version of the topology or a later one, even if it can never take it.
    pub fn has_seen_topology(&self, version: u64) -> bool {
        self.topology().version.max(self.cluster.forked_version) >= version
    }

    pub fn send_topology(&mut self, to: NodeId) {
        self.send(to, self.topology_message());
    }

    pub fn topology_message(&self) -> Message {
        let topology_update = Box::new(TopologyUpdate {
            topology: self.cluster.whole.clone(),
            setter: self.policy.setters.of(self.cluster.topology_stamp).cloned(),
            heard: self.cluster.heard_as_newcomer.clone(),
            disk_bytes: self.disk.space().total,
            is_current: self.has_current_topology(),
            is_restored: !self.cluster.zone.is_placed() && self.is_restored(),
        });
        // A small site catches up with itself, whether or not the cluster knows of it.
        let is_confirmed = self.is_caught_up() && self.cluster.zone != ZoneId::EMPTY;
        if is_confirmed { Message::Topology(topology_update) } else { Message::Introduction(topology_update) }
    }

    pub fn forwards_late_writes(&self) -> bool {
        self.forwards_late_writes
    }

    pub fn site(&self) -> &Site {
        self.cluster.topology.site(self.me.site).expect("a node's topology lists its site")
    }

    pub fn members(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.site().member_ids()
    }

    pub fn other_sites(&self) -> impl Iterator<Item = &Site> {
        self.cluster.topology.live_sites().filter(|site| site.id != self.me.site)
    }

    pub fn majority(&self) -> usize {
        self.members().count() / 2 + 1
    }

    /// Whether the node has all that its site had published when it started, and the revocations. Until then
    /// it stores and acknowledges, but does not vote, answer or free.
    pub fn is_caught_up(&self) -> bool {
        self.cuts.published.is_some()
    }

    /// Whether it must confirm no write, copy or flush.
    pub fn is_closed(&self) -> bool {
        self.cluster.is_parting || self.cluster.topology.closed.contains(&self.me.site)
    }

    pub fn is_active(&self, node: NodeId) -> bool {
        self.cluster.topology.member(node).is_some_and(|member| member.state == MemberState::Active)
    }

    pub fn is_draining(&self) -> bool {
        !self.is_active(self.me)
    }

    pub fn random(&mut self) -> u64 {
        self.io.rng.next_u64()
    }

    pub fn pick<T: Copy>(&mut self, from: &[T]) -> Option<T> {
        from.get((self.random() as usize).checked_rem(from.len())?).copied()
    }

    pub fn next_id(&mut self) -> u64 {
        self.io.last_id += 1;
        self.io.last_id
    }

    pub fn wake_at(&mut self, at: Now) {
        self.io.wake = self.io.wake.min(at);
    }

    pub fn wake_now(&mut self) {
        self.wake_at(self.io.now);
    }

    /// Whether `pacer` lets an event happen now. If not, the node wakes when it does.
    pub fn paced(&mut self, pacer: &mut Pacer, gap: Duration) -> bool {
        let allowed = pacer.next() <= self.io.now;
        if allowed {
            pacer.book(self.io.now, gap)
        } else {
            self.wake_at(pacer.next())
        }
        allowed
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        self.send_on(to, Channel::Control, message);
    }

    pub fn send_on(&mut self, to: NodeId, channel: Channel, message: Message) {
        let confirms =
            matches!(message, Message::Copied { .. } | Message::Flushed(..) | Message::PassOnFlushed(..));
        if confirms && self.is_closed() {
            return;
        }
        if to == self.me {
            self.io.loopback.push_back(message)
        } else if to.site != self.me.site {
            self.send_far(to, channel, Class::Urgent, message)
        } else {
            self.io.outputs.push(Output::Send(to, channel, message))
        }
    }

    /// For the cutter of `to`'s site, which `to` need not be.
    pub fn send_cutter_call(&mut self, to: NodeId, cutter_call: CutterCall) {
        self.send(to, Message::CutterCall { from: self.me, forwarded: false, cutter_call });
    }

    pub fn emit(&mut self, output: Output) {
        self.io.outputs.push(output);
    }

    pub fn reply(&mut self, conn: ConnId, reply: Reply) {
        self.io.outputs.push(Output::Reply(conn, reply));
    }

    pub fn finish(&mut self, (conn, id): Caller, result: Result<Response, Error>) {
        match conn {
            caller::OWN => {
                if [Purpose::Truncation, Purpose::Owner, Purpose::Forwarding]
                    .iter()
                    .any(|&it| self.io.own_reads[it as usize].awaits(id))
                {
                    self.wake_now();
                }
                if let Some(reads) = self.io.own_reads.iter_mut().find(|reads| reads.awaits(id)) {
                    reads.answered = Some((id, result));
                } else {
                    self.io.other_answers.push((id, result));
                    self.wake_now();
                }
            }
            _ => {
                if let Ok(Response { early: Some(cut), .. }) = &result {
                    self.early_demand.note_seen(conn, cut);
                }
                self.reply(conn, Reply::Done { id, result })
            }
        }
    }

    pub fn submit(&mut self, job: Job) {
        self.io.outputs.push(Output::Disk(job));
    }

    /// Writes consecutive batches, unless the disk has them or is writing them.
    pub fn store(&mut self, batches: &[Batch]) {
        let (Some(first), Some(last)) = (batches.first(), batches.last()) else { return };
        let (lane, range) = (first.header.lane, first.header.start..last.header.end());
        if !self.disk.holds(lane, &range) && !self.disk.is_writing(lane, &range) {
            let bytes = batches.iter().map(|batch| batch.bytes.len() as u64).sum();
            self.load.written.count(bytes);
            for Batch { header, .. } in batches.iter().filter(|batch| batch.is_compacted()) {
                self.disk.compaction.doubt(lane, header.start..header.end());
            }
            self.disk.begin(lane, range, bytes, self.io.now);
            self.submit(Job::Write { batches: batches.to_vec() });
        }
    }
}
