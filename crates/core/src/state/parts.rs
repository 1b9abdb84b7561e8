//! The ways into the parts of [`Context`].
//!
//! Any role reads any part. Only the folder that owns a part may call its `_mut` method, and other folders use
//! [named operations](super::operations). `tests/architecture.rs` has the table of owners, and enforces it.

use std::sync::Arc;
use std::time::Duration;

use plait_model::access::Policy;
use plait_model::topology::ZoneId;
use plait_model::{NodeId, SiteId, Time, Topology};
use plait_protocol::Now;
use plait_protocol::wire::TopologyStamp;
use plait_protocol::wire::read_barrier::DoubtId;

use super::context::{Cluster, Context, Io};
use super::cuts::Cuts;
use super::directory::Directory;
use super::disk_state::DiskState;
use super::early_demand::EarlyDemand;
use super::hurry::Hurry;
use super::io::Cpu;
use super::pace::Pace;
use super::pledges::Floor;
use super::pressure::Pressure;
use super::stages::Stages;
use super::wan::Wan;

/// For every role.
impl Context {
    pub fn me(&self) -> NodeId {
        self.me
    }

    /// Tells this process from the node's others.
    pub fn incarnation(&self) -> u64 {
        self.incarnation
    }

    pub fn repair_after(&self) -> Duration {
        self.repair_after
    }

    pub fn now(&self) -> Now {
        self.io.now
    }

    pub fn wall(&self) -> Time {
        self.io.wall
    }

    /// When some role next has something to do.
    pub fn wake(&self) -> Now {
        self.io.wake
    }

    pub fn zone(&self) -> ZoneId {
        self.cluster.zone
    }

    /// With every site and zone, and with the cluster's ids of the sites.
    pub fn cluster_topology(&self) -> &Arc<Topology> {
        &self.cluster.whole
    }

    /// This site's id there.
    pub fn cluster_site(&self) -> SiteId {
        self.cluster.whole.site_behind(self.cluster.zone, self.me.site).expect("a node's zone lists its site")
    }

    /// The nodes that this one exchanges the policy with, and tells clients of. In the main zone, those are all.
    pub fn policy_topology(&self) -> &Arc<Topology> {
        if self.cluster.zone.is_placed() { &self.cluster.topology } else { &self.cluster.whole }
    }

    /// That of the node's zone. It always lists this node's site.
    pub fn topology(&self) -> &Arc<Topology> {
        &self.cluster.topology
    }

    pub fn topology_stamp(&self) -> TopologyStamp {
        self.cluster.topology_stamp
    }

    /// The last that is synced on its disk.
    pub fn saved_topology(&self) -> TopologyStamp {
        self.cluster.saved_topology
    }

    /// No site up to this one was added after this node's own.
    pub fn last_older_site(&self) -> SiteId {
        self.cluster.last_older_site
    }

    pub fn directory(&self) -> &Directory {
        &self.cluster.directory
    }

    pub fn cuts(&self) -> &Cuts {
        &self.cuts
    }

    pub fn early_demand(&self) -> &EarlyDemand {
        &self.early_demand
    }

    pub fn disk(&self) -> &DiskState {
        &self.disk
    }

    /// While it has one, it may be on an empty or older disk, and is no witness. See [`crate::lane::doubt`].
    pub fn doubt(&self) -> Option<DoubtId> {
        self.doubt
    }

    /// Its site may never learn of this process, so it must help to acknowledge no write. See `lane/newcomers.rs`.
    pub fn is_stranger(&self) -> bool {
        self.is_stranger
    }

    pub fn floor(&self) -> &Floor {
        &self.floor
    }

    pub fn wan(&self) -> &Wan {
        &self.wan
    }

    pub fn pace(&self) -> &Pace {
        &self.load.pace
    }

    pub fn hurry(&self) -> &Hurry {
        &self.load.hurry
    }

    pub fn pressure(&self) -> &Pressure {
        &self.load.pressure
    }

    pub fn cpu(&self) -> Cpu {
        self.load.cpu
    }

    pub fn stages(&self) -> &Stages {
        &self.load.stages
    }

    /// Revocations and quotas.
    pub fn policy(&self) -> &Arc<Policy> {
        &self.policy
    }

    pub fn policy_digest(&self) -> u64 {
        self.policy_digest
    }
}

/// For the owner of each part.
impl Context {
    pub fn io_mut(&mut self) -> &mut Io {
        &mut self.io
    }

    pub fn cluster_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }

    pub fn cuts_mut(&mut self) -> &mut Cuts {
        &mut self.cuts
    }

    pub fn early_demand_mut(&mut self) -> &mut EarlyDemand {
        &mut self.early_demand
    }

    pub fn wan_mut(&mut self) -> &mut Wan {
        &mut self.wan
    }

    pub fn doubt_mut(&mut self) -> &mut Option<DoubtId> {
        &mut self.doubt
    }

    pub fn is_stranger_mut(&mut self) -> &mut bool {
        &mut self.is_stranger
    }

    pub fn stages_mut(&mut self) -> &mut Stages {
        &mut self.load.stages
    }

    pub fn disk_mut(&mut self) -> &mut DiskState {
        &mut self.disk
    }

    pub fn floor_mut(&mut self) -> &mut Floor {
        &mut self.floor
    }

    pub fn set_cpu(&mut self, cpu: Cpu) {
        self.load.cpu = cpu;
    }

    pub fn set_index_wait(&mut self, wait: Option<Duration>) {
        self.load.pressure.own = wait;
    }

    pub fn set_policy(&mut self, policy: Policy) {
        (self.policy_digest, self.policy) = (policy.digest(), Arc::new(policy));
    }
}
