//! Everything outside the product's code: time, machines, disks and the network.

mod agenda;
mod caps;
mod disk;
mod fast_paths;
mod faults;
mod history;
mod holdings;
mod host;
mod index;
mod injected;
mod net;
mod stranded;
mod trace;
pub mod traffic;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::channel::oneshot;
use plait_model::{NodeId, SiteId, Topology};
use plait_protocol::Now;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

use self::agenda::{Agenda, Event};
pub use self::disk::{Disk, Fullness};
pub use self::faults::Crash;
pub use self::host::Conditions;
use self::host::Host;
use self::net::Net;
pub use self::net::Scope;
use self::stranded::Isolation;
use self::trace::Tracer;
pub use self::trace::{Trace, print_line};
use self::traffic::Traffic;
use crate::Shape;
use crate::Tally;
use crate::oracle::{Oracle, REVIEW_EVERY};

pub struct World {
    agenda: Agenda,
    /// The time, for sessions' clocks.
    nanos: Arc<AtomicU64>,
    /// A timer or a reply has woken a task.
    task_woken: bool,
    pub(crate) rng: Xoshiro256PlusPlus,
    /// The last one that the operator wrote, with which nodes start.
    pub topology: Topology,
    /// The retention window with which nodes start.
    pub retention: Duration,
    pub history: Duration,
    /// The sites that the cluster began with.
    first_sites: Vec<SiteId>,
    /// When the oracle was last told of the faults in force.
    reviewed: Now,
    hosts: BTreeMap<NodeId, Host>,
    net: Net,
    isolation: Isolation,
    pub(crate) oracle: Oracle,
    /// False in a measurement that is too large for the oracle to follow.
    pub is_checked: bool,
    pub(crate) faults: Tally,
    /// Passing faults may last until then.
    pub(crate) faults_until: Now,
    /// How long the sites took to converge after the last fault had healed.
    pub(crate) recovery: Duration,
    pub(crate) traffic: Option<Traffic>,
    tracer: Tracer,
}

/// How many 256ths of its usual time something takes.
struct Luck(u64);

impl Luck {
    fn about(self, mean: Duration) -> Duration {
        Duration::from_nanos(mean.as_nanos() as u64 / 256 * self.0)
    }
}

impl World {
    pub(crate) fn new(
        seed: u64,
        topology: Topology,
        Shape { retention, history, .. }: Shape,
        trace: Trace,
    ) -> Self {
        let mut world = Self {
            agenda: Agenda::default(),
            nanos: Arc::default(),
            task_woken: false,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            topology: topology.clone(),
            retention,
            history,
            first_sites: topology.sites.iter().map(|site| site.id).collect(),
            reviewed: Now::ZERO,
            hosts: BTreeMap::new(),
            net: Net::default(),
            isolation: Isolation::default(),
            oracle: Oracle::default(),
            is_checked: true,
            faults: Tally::default(),
            faults_until: Now::ZERO,
            recovery: Duration::ZERO,
            traffic: None,
            tracer: Tracer::new(trace),
        };
        (world.oracle.space.window, world.oracle.space.history) = (retention, history);
        world.oracle.tells_its_story = trace.prints();
        world.configure(topology);
        world
    }

    /// Writes the topology into the nodes' configuration, and starts the nodes that it adds.
    pub fn configure(&mut self, topology: Topology) {
        for node in self.nodes().into_iter().filter(|&node| topology.is_removed(node)) {
            let staying = self.nodes_of(node.site).into_iter().filter(|&it| !topology.is_removed(it));
            let left: Vec<_> = staying.filter_map(|it| self.hosts[&it].disk.cut()).collect();
            self.oracle.cut_removed(node.site, self.hosts[&node].disk.cut(), &left);
        }
        self.oracle.configured(&topology);
        self.topology = topology;
        let nodes = self.nodes();
        nodes.iter().for_each(|&node| _ = self.hosts.entry(node).or_default());
        self.review_isolation();
        self.review_policies();
        for node in nodes {
            if self.hosts[&node].life == 0 {
                self.start(node);
            }
        }
    }

    pub fn now(&self) -> Now {
        self.agenda.now()
    }

    pub(crate) fn clock(&self) -> impl Fn() -> Now + Send + Sync + use<> {
        let nanos = self.nanos.clone();
        move || Duration::from_nanos(nanos.load(Relaxed))
    }

    pub(crate) fn timer(&mut self, after: Duration) -> oneshot::Receiver<()> {
        let (alarm, timer) = oneshot::channel();
        self.agenda.after(after, Event::Timer(alarm));
        timer
    }

    /// Whether all sites that the cluster began with are gone.
    pub(crate) fn has_only_added_sites(&self) -> bool {
        self.sites().iter().all(|site| !self.first_sites.contains(site))
    }

    /// The sites that are neither retired nor destroyed.
    pub fn sites(&self) -> Vec<SiteId> {
        let sites = self.topology.live_sites().filter(|site| !self.oracle.is_destroyed(site.id));
        sites.map(|site| site.id).collect()
    }

    pub fn nodes_of(&self, site: SiteId) -> Vec<NodeId> {
        self.topology.site(site).iter().flat_map(|site| site.members()).map(|(node, _)| node).collect()
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.sites().into_iter().flat_map(|site| self.nodes_of(site)).collect()
    }

    /// Tells the oracle something, if it follows this run.
    pub(crate) fn check(&mut self, tell: impl FnOnce(&mut Oracle)) {
        if self.is_checked {
            tell(&mut self.oracle);
        }
    }

    fn host(&mut self, node: NodeId) -> &mut Host {
        self.hosts.get_mut(&node).expect("the topology lists the node")
    }

    /// Between half of `mean` and one and a half times it.
    fn about(&mut self, mean: Duration) -> Duration {
        self.luck().about(mean)
    }

    fn luck(&mut self) -> Luck {
        Luck(self.rng.random_range(128..384))
    }

    /// Adds a line to the trace.
    pub fn note(&mut self, what: std::fmt::Arguments<'_>) {
        self.tracer.line(self.agenda.now(), what);
    }

    /// The same for one that the story leaves out.
    pub(crate) fn detail(&mut self, what: std::fmt::Arguments<'_>) {
        self.tracer.detail(self.agenda.now(), what);
    }

    pub(crate) fn digest(&self) -> u64 {
        self.tracer.digest()
    }

    /// `false` if that does not happen before `limit`.
    pub(crate) fn run_until_a_task_wakes(&mut self, limit: Now) -> bool {
        while !std::mem::take(&mut self.task_woken) {
            let Some(event) = self.agenda.next().filter(|_| self.now() < limit) else { return false };
            self.oracle.now = self.now();
            if self.now() >= self.reviewed + REVIEW_EVERY / 2 {
                self.review_faults();
            }
            match event {
                Event::Timer(alarm) => self.task_woken = alarm.send(()).is_ok(),
                Event::Arrival(pipe, packet) => self.arrive(pipe, packet),
                Event::Passed(node) => self.passed(node),
                Event::Host { node, life, chore } => self.do_chore(node, life, chore),
            }
        }
        self.nanos.store(self.now().as_nanos() as u64, Relaxed);
        true
    }
}
