//! The state machine behind one lock. Whoever brings an input also routes the outputs that it causes.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use plait_core::{Clocks, ConnId, Footprint, Input, Node, Output, Principal, Setup, Vitals};
use plait_model::access::Policy;
use plait_model::disk::{Job, Outcome};
use plait_model::topology::ZoneId;
use plait_model::{Container, NodeId, ShardId, SiteId};
use plait_net::tls::Identity;
use plait_protocol::Now;
use plait_protocol::wire::client::Reply;
use plait_protocol::wire::patcher::{Frame, Patcher};
use plait_protocol::wire::wan::Demands;
use plait_store::Store;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, watch};

use crate::audit::AuditLog;
use crate::fast_path::{AtHand, FastPaths};
use crate::gathering::Gathering;
use crate::inbox::{self, Duty, Inbox, Item};
use crate::lookups::Turns;
use crate::new_address::NewAddress;
use crate::outbound::Peers;
use crate::process::Process;
use crate::replicas::{Lookup, Replicas, Slot, Submitted};
use crate::router::Router;
use crate::threads::Threads;
use crate::zones::Zones;

/// A reply, and the bytes of the node's memory for reads that it holds until it is sent.
pub type Outgoing = (Reply, usize);

struct Client {
    replies: mpsc::UnboundedSender<Outgoing>,
    unsent: usize,
}

struct Core {
    node: Node,
    peers: Peers,
    replicas: Replicas,
    clients: FxHashMap<ConnId, Client>,
    last_conn: ConnId,
    /// When the timer task knows the node to be due.
    alarm: Now,
    stopped: bool,
    /// It is the main node, has started from a backup, and is not [informed](Node::is_informed) yet.
    is_restored: bool,
    /// It is the main node, and has been able to [check acts](Node::can_check) since its start.
    has_revocations: bool,
    /// The list that is traded with the inbox.
    items: Vec<Item>,
}

/// Work that is done outside the lock, and may give an input at once.
enum DeferredJob {
    Read(Job),
    Lookup(Lookup),
    /// The main node has a new topology or policy.
    InformZones,
    /// The end of a call, whose order does not matter. Waking its connection may take a system call.
    Reply(mpsc::UnboundedSender<Outgoing>, Outgoing),
}

/// What the timer task goes by, until it next advances the node.
pub struct TimerState {
    pub alarm: Now,
    pub hurried_until: Now,
    pub batch_gap: Duration,
}

pub struct Shared {
    /// Not `parking_lot`'s, whose waiters yield: on one core each then loses a whole time slice.
    core: Mutex<Core>,
    /// The default one for the main node, also at a small site.
    pub zone: ZoneId,
    /// With its site's id in that zone.
    pub me: NodeId,
    pub zones: Zones,
    closed: watch::Sender<bool>,
    pub router: Arc<Router>,
    pub store: Store,
    pub audit: AuditLog,
    identity: Identity,
    fast_paths: FastPaths,
    pub threads: Arc<Threads>,
    /// Runs the index look-ups that are not quick. Its threads give way to all others, so they never take the lock.
    lookups: Handle,
    turns: Turns<Lookup>,
    pub gathering: Gathering,
    pub inbox: Inbox,
    pub epoch: Instant,
    /// The node is due earlier than the timer task thinks.
    pub due: Notify,
    halt: mpsc::UnboundedSender<String>,
    new_address: NewAddress,
}

fn clocks(epoch: Instant) -> Clocks {
    let wall = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Clocks { now: epoch.elapsed(), wall: wall.as_nanos() as u64 }
}

impl Shared {
    /// Without a `placed` zone, it is the node of the main one.
    pub fn new(
        process: &Process,
        placed: Option<ZoneId>,
        setup: Setup,
        store: Store,
        index_dir: PathBuf,
    ) -> Arc<Self> {
        let Process { config, router, threads, lookups: (lookups, lookup_threads), audit, halt, .. } =
            process;
        let (epoch, me, zone) = (Instant::now(), setup.me, placed.unwrap_or_default());
        let has_rebooted = setup.disk.attendance.is_some() && !setup.disk.is_proven;
        let mut node = Node::in_zone(placed, setup, clocks(epoch));
        if process.is_restored {
            node.note_restore();
        } else if has_rebooted {
            node.note_reboot();
        }
        let core = Core {
            node,
            is_restored: (process.is_restored || has_rebooted) && placed.is_none(),
            peers: Peers::new(router.clone(), zone, me.site),
            replicas: Replicas::new(index_dir),
            clients: FxHashMap::default(),
            last_conn: 0,
            alarm: Now::ZERO,
            stopped: false,
            has_revocations: false,
            items: Vec::new(),
        };
        Arc::new(Self {
            core: Mutex::new(core),
            zone,
            me,
            zones: Zones::default(),
            closed: watch::Sender::new(false),
            router: router.clone(),
            store,
            audit: audit.clone(),
            identity: config.identity.clone(),
            fast_paths: FastPaths::default(),
            threads: threads.clone(),
            lookups: lookups.clone(),
            turns: Turns::new(*lookup_threads),
            gathering: Gathering::default(),
            inbox: Inbox::default(),
            epoch,
            due: Notify::new(),
            halt: halt.clone(),
            new_address: NewAddress::in_directory(&config.data),
        })
    }

    fn core(&self) -> MutexGuard<'_, Core> {
        self.core.lock().expect("a panic ends the node")
    }

    pub fn handle(self: &Arc<Self>, inputs: impl IntoIterator<Item = Input>) {
        self.step(|core, clocks| inputs.into_iter().for_each(|input| core.node.handle(clocks, input)));
    }

    /// Leaves items in the [inbox](Inbox::add), for a thread that [should](Threads::should_post).
    pub fn post(self: &Arc<Self>, items: impl IntoIterator<Item = Item>, may_wait: bool) {
        match self.inbox.add(items, may_wait) {
            Duty::None => {}
            Duty::WakeMain => self.due.notify_one(),
            Duty::TakeLock => self.handle([]),
        }
    }

    /// The store counts on the node to have heard of all outcomes but syncs when this returns.
    pub fn take_outcome(self: &Arc<Self>, outcome: Outcome) {
        match outcome {
            Outcome::Synced { .. } if self.threads.should_post() => {
                self.post([Item::Input(Input::Disk(outcome))], false)
            }
            _ => self.handle([Input::Disk(outcome)]),
        }
    }

    /// Takes all `frames`, which are the next of the connection that `patcher` is an end of.
    pub fn take_frames(self: &Arc<Self>, from: NodeId, patcher: &mut Patcher, frames: &mut Vec<Frame>) {
        if frames.is_empty() {
            return;
        } else if self.threads.should_post() && frames.iter().all(Frame::is_plain) {
            let open = |frame| Item::Input(Input::Peer(from, patcher.open_alone(frame)));
            return self.post(frames.drain(..).map(open), false);
        }
        self.step(|Core { node, .. }, clocks| {
            for frame in frames.drain(..) {
                node.handle(clocks, Input::Peer(from, patcher.open(frame, node.known())));
            }
        });
    }

    /// Like [`Self::handle`], and says whether the connection should pause.
    pub fn handle_from(self: &Arc<Self>, conn: ConnId, inputs: impl IntoIterator<Item = Input>) -> bool {
        self.step(|core, clocks| {
            inputs.into_iter().for_each(|input| core.node.handle(clocks, input));
            core.node.is_congested(conn)
        })
    }

    /// The container of the connection's session, once it has one.
    pub fn container(&self, conn: ConnId) -> Option<Container> {
        self.core().node.container(conn).cloned()
    }

    pub fn index_slots(&self) -> Vec<(ShardId, Slot)> {
        self.core().replicas.slots()
    }

    /// The site's newest cut, and the time by which the node had it.
    pub fn published(&self) -> (Arc<plait_model::Cut>, plait_model::Time) {
        (self.core().node.published().cloned().unwrap_or_default(), clocks(self.epoch).wall)
    }

    pub fn vitals(self: &Arc<Self>) -> Vitals {
        self.step(|core, clocks| core.node.vitals(clocks))
    }

    /// That of the main node.
    pub fn policy(&self) -> Arc<Policy> {
        self.identity.policy()
    }

    /// See [`Node::heard_from_former_address`].
    pub fn heard_from_former_address(self: &Arc<Self>, node: NodeId) -> bool {
        self.step(|core, _| core.node.heard_from_former_address(node))
    }

    pub fn has_revocations(&self) -> bool {
        self.core().has_revocations
    }

    pub fn was_away(&self) -> bool {
        self.core().node.was_away(clocks(self.epoch))
    }

    pub fn is_restored(&self) -> bool {
        self.core().is_restored
    }

    pub fn note_stored_zones(&self, stored: BTreeSet<(ZoneId, SiteId)>) {
        self.core().node.note_stored_zones(stored);
    }

    pub fn link_demands(&self) -> Demands {
        self.core().node.link_demands()
    }

    pub fn footprint(&self) -> Footprint {
        self.core().node.footprint()
    }

    pub fn share_disk(&self, others: Vec<Footprint>) {
        self.core().node.share_disk(others);
    }

    pub fn share_links(&self, others: &[&Demands]) {
        self.core().node.share_links(others);
    }

    pub fn at_hand(&self) -> Option<AtHand<'_>> {
        self.fast_paths.at_hand(&self.store)
    }

    pub fn connect(
        self: &Arc<Self>,
        principal: Principal,
        replies: mpsc::UnboundedSender<Outgoing>,
    ) -> ConnId {
        self.step(|core, clocks| {
            core.last_conn += 1;
            core.clients.insert(core.last_conn, Client { replies, unsent: 0 });
            core.node.handle(clocks, Input::Connected(core.last_conn, principal));
            core.last_conn
        })
    }

    pub fn sent(self: &Arc<Self>, conn: ConnId, bytes: usize) {
        self.step(|core, _| {
            core.clients.entry(conn).and_modify(|client| client.unsent -= bytes);
            core.node.sent(conn, bytes);
        });
    }

    pub fn keeps_others_waiting(&self, conn: ConnId) -> bool {
        self.core().node.keeps_others_waiting(conn)
    }

    pub fn disconnect(self: &Arc<Self>, conn: ConnId) {
        self.step(|core, clocks| {
            core.node.sent(conn, core.clients.remove(&conn).map_or(0, |client| client.unsent));
            core.node.handle(clocks, Input::Disconnected(conn));
        });
    }

    pub fn advance(self: &Arc<Self>) -> TimerState {
        self.step(|Core { node, alarm, .. }, clocks| {
            node.advance(clocks);
            *alarm = node.wake_at();
            let batch_gap = node.batch_gap();
            TimerState { alarm: *alarm, hurried_until: node.hurried_until(), batch_gap }
        })
    }

    /// Lets nothing into or out of the node until the result is dropped.
    pub fn stand_still(&self) -> impl Sized {
        self.core()
    }

    /// Sends nothing more, and lets the replicas write a last checkpoint.
    pub fn stop(&self) {
        let mut core = self.core();
        core.stopped = true;
        let threads = core.replicas.close_all();
        drop(core);
        threads.into_iter().for_each(|thread| drop(thread.join()));
    }

    pub fn has_stopped(&self) -> bool {
        self.core().stopped
    }

    /// Stops it, ends its tasks and connections, and lets go of its directory.
    pub fn close(&self) {
        self.stop();
        self.closed.send_replace(true);
        self.store.close();
    }

    /// `None` if the node is closed first.
    pub async fn until_closed<T>(self: Arc<Self>, task: impl Future<Output = T>) -> Option<T> {
        let mut closed = self.closed.subscribe();
        tokio::select! {
            biased;
            outcome = task => Some(outcome),
            _ = closed.wait_for(|&it| it), if self.zone.is_placed() => None,
        }
    }

    fn step<T>(self: &Arc<Self>, act: impl FnOnce(&mut Core, Clocks) -> T) -> T {
        let (result, mut deferred_jobs) = self.locked(act);
        while !deferred_jobs.is_empty() {
            let inputs: Vec<_> =
                deferred_jobs.into_iter().filter_map(|deferred_job| self.run(deferred_job)).collect();
            if inputs.is_empty() {
                break;
            }
            (_, deferred_jobs) = self
                .locked(|core, clocks| inputs.into_iter().for_each(|input| core.node.handle(clocks, input)));
        }
        result
    }

    fn run(self: &Arc<Self>, deferred_job: DeferredJob) -> Option<Input> {
        match deferred_job {
            DeferredJob::Read(job) => self.store.submit(job).map(Input::Disk),
            DeferredJob::Lookup(lookup) => lookup.run_promptly().or_else(|| {
                self.look_up(self.turns.add(lookup.container(), lookup));
                None
            }),
            DeferredJob::InformZones => {
                self.zones.inform(self);
                None
            }
            DeferredJob::Reply(replies, reply) => {
                drop(replies.send(reply));
                None
            }
        }
    }

    fn look_up(self: &Arc<Self>, next: Option<(Option<Container>, Lookup)>) {
        let Some((container, lookup)) = next else { return };
        let (shared, answer) = (self.clone(), self.lookups.spawn_blocking(|| lookup.run()));
        self.threads.spawn(async move {
            let answer = answer.await;
            shared.look_up(shared.turns.end(&container));
            shared.handle(answer);
        });
    }

    /// Outputs are queued while the lock is held, which keeps them in order.
    fn locked<T>(self: &Arc<Self>, act: impl FnOnce(&mut Core, Clocks) -> T) -> (T, Vec<DeferredJob>) {
        let mut guard = self.core();
        let core = &mut *guard;
        let began = clocks(self.epoch);
        self.inbox.take(&mut core.items);
        inbox::deliver(core.items.drain(..), &mut core.node, began);
        let (result, mut deferred_jobs) = (act(core, began), Vec::new());
        while let done = self.route(core, &mut deferred_jobs)
            && !done.is_empty()
        {
            done.into_iter().for_each(|input| core.node.handle(clocks(self.epoch), input));
        }
        // The timer task may sleep past its alarm, until it next gathers writes.
        let early = core.node.wake_at() < core.alarm.max(began.now);
        core.alarm = core.alarm.min(core.node.wake_at());
        drop(guard);
        if early {
            self.due.notify_one();
        }
        (result, deferred_jobs)
    }

    /// Returns the outcomes of the jobs that were done on the spot.
    fn route(self: &Arc<Self>, core: &mut Core, deferred_jobs: &mut Vec<DeferredJob>) -> Vec<Input> {
        let (mut done, mut ends) = (Vec::new(), Vec::new());
        if let Some(greeting) = core.node.new_greeting() {
            core.peers.set_greeting(greeting);
        }
        if core.is_restored && core.node.is_informed() {
            core.is_restored = false;
            deferred_jobs.push(DeferredJob::InformZones);
        }
        if !core.has_revocations && !self.zone.is_placed() && core.node.can_check() {
            core.has_revocations = true;
            deferred_jobs.push(DeferredJob::InformZones);
        }
        for output in core.node.outputs() {
            match output {
                _ if core.stopped => {}
                Output::Send(to, channel, message) => core.peers.send(&self.threads, to, channel, message),
                Output::Reply(conn, reply @ Reply::Done { .. }) => ends.push((conn, reply)),
                Output::Reply(conn, reply) => {
                    if let Some(client) = core.clients.get(&conn) {
                        drop(client.replies.send((reply, 0)));
                    }
                }
                Output::Disk(job @ Job::ReadBlocks { .. }) => deferred_jobs.push(DeferredJob::Read(job)),
                Output::Disk(job) => drop(self.store.submit(job)),
                Output::Index(shard, job) => match core.replicas.submit(self, shard, job) {
                    Submitted::Queued => {}
                    Submitted::Done(input) => done.push(input),
                    Submitted::Returned(lookup) => deferred_jobs.push(DeferredJob::Lookup(lookup)),
                },
                Output::Topology(topology) if self.zone.is_placed() => core.peers.set_topology(topology),
                Output::Policy(_) if self.zone.is_placed() => {}
                Output::Topology(topology) => {
                    self.router.topology.send_replace(topology.clone());
                    core.peers.set_topology(topology);
                    deferred_jobs.push(DeferredJob::InformZones);
                }
                Output::Policy(policy) => {
                    self.identity.enforce(policy);
                    deferred_jobs.push(DeferredJob::InformZones);
                }
                Output::Audit(audit) => self.audit.record(audit),
                Output::MoveTo(address) => {
                    core.stopped = true;
                    if !self.new_address.leave_for(&address, self.halt.clone()) {
                        ends.clear();
                    }
                }
                Output::Halt(reason) => {
                    core.stopped = true;
                    drop(self.halt.send(reason));
                }
            }
        }
        for fast_path in core.node.new_fast_paths().filter(|_| !core.stopped) {
            self.fast_paths.renew(fast_path, core.replicas.slots());
        }
        for (conn, reply) in ends {
            if let Some(client) = core.clients.get_mut(&conn) {
                let bytes = core.node.sending(conn, &reply);
                client.unsent += bytes;
                deferred_jobs.push(DeferredJob::Reply(client.replies.clone(), (reply, bytes)));
            }
        }
        done
    }
}
