//! What a node is given, and all that it does. Its owner, a real process or a simulation, carries these out.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use plait_model::access::{Bearer, Credential, Policy, Right};
use plait_model::disk::{self, Recovered};
use plait_model::history::History;
use plait_model::query::{Answer, Ask};
use plait_model::ranges::LaneRanges;
use plait_model::usage::{Region, Survey};
use plait_model::{Container, Cut, LaneId, NodeId, Offset, Retained, ShardId, Time, Topology, View};
use plait_protocol::Now;
use plait_protocol::wire::client::Reply;
use plait_protocol::wire::peer::{Channel, Message, RequestId};
use serde::Serialize;

/// A client's connection. The owner never uses a number twice.
pub type ConnId = u64;
/// How far a replica has each lane.
pub type Frontier = BTreeMap<LaneId, Offset>;

pub struct Setup {
    pub me: NodeId,
    /// The configured one. The one on disk wins if it is newer.
    pub topology: Topology,
    pub disk: Recovered,
    /// The replicas found on disk, not yet opened.
    pub replicas: Vec<ShardId>,
    /// Must differ from that of every other start of every node.
    pub seed: [u8; 32],
    /// How long a node may be down before its copies and replicas are replaced.
    pub repair_after: Duration,
    /// How long a view stays readable without a lease.
    pub retention: Duration,
    /// How long versions stay beyond that.
    pub history: Duration,
    /// Only a simulation turns it off, since its oracle knows no write that a node makes up.
    pub forwards_late_writes: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    pub now: Now,
    /// This machine's idea of the time of day, which may be wrong and may step.
    pub wall: Time,
}

#[derive(Clone, Debug, Default)]
pub struct Principal {
    pub name: String,
    pub admin: bool,
    pub credential: Credential,
    /// Where it connects from, for the audit log.
    pub address: String,
}

impl Principal {
    pub fn bearer(&self) -> Bearer {
        Bearer { name: self.name.clone(), key: self.credential.key, issued: self.credential.terms.issued }
    }
}

/// Recent shares of the machine's processors, from 0 to 1.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cpu {
    /// What this node uses.
    pub node: f64,
    /// What is not idle, whoever has it; `None` until it has been measured.
    pub machine: Option<f64>,
    /// How many processors the node may use.
    pub cores: usize,
}

#[derive(Debug)]
pub enum Output {
    /// Best effort, and in order within a channel.
    Send(NodeId, Channel, Message),
    /// After [`Reply::Rejected`], the owner closes the connection.
    Reply(ConnId, Reply),
    Disk(disk::Job),
    Index(ShardId, IndexJob),
    /// The topology is now this.
    Topology(Arc<Topology>),
    /// The policy is now this. The owner refuses the nodes whose certificates it revokes.
    Policy(Arc<Policy>),
    Audit(Box<Audit>),
    /// The node must stop, and may start again only at this address. The replies just before this wait until that is on disk.
    MoveTo(String),
    /// The node must stop, for this reason.
    Halt(String),
}

/// For the audit log.
#[derive(Debug)]
pub struct Audit {
    pub who: Arc<Principal>,
    pub container: Option<Container>,
    pub event: AuditEvent,
    /// How many like it, of the same connection, came just before and have no line.
    pub omitted: u64,
}

#[derive(Debug, Serialize)]
#[serde(tag = "event", rename_all = "lowercase")]
pub enum AuditEvent {
    /// A session came to this node, new or from another. `session` is the id in its order keys.
    Open {
        session: String,
        right: Option<Right>,
    },
    /// `writes` counts the operations that were let through.
    Close {
        session: String,
        writes: u64,
    },
    Deny {
        reason: String,
    },
    /// The session asked to create or delete the snapshot with this record.
    Snapshot {
        create: bool,
        record: String,
    },
    /// An administrative act, and why it failed if it did.
    Admin {
        act: String,
        error: Option<String>,
    },
}

/// `Answer` and `Survey` may run at any time. The other jobs of one shard run in order.
#[derive(Debug)]
pub enum IndexJob {
    /// Opens the replica, or makes an empty one.
    Open,
    /// Each run of entries takes its lane to that offset.
    Apply(Vec<(LaneId, Offset, Bytes)>),
    Answer {
        asker: (NodeId, RequestId),
        view: View,
        since: Option<Arc<Cut>>,
        topology: Arc<Topology>,
        asks: Vec<Ask>,
    },
    /// Finds the blocks that are in use by `retained`, if the replica has all of `horizon`.
    Survey {
        id: u64,
        retained: Arc<Retained>,
        horizon: Arc<Cut>,
        unfinished: Arc<plait_model::retained::Unfinished>,
        topology: Arc<Topology>,
        listed: BTreeSet<Region>,
        /// No record that names bytes in these supersedes another.
        lacked: Arc<LaneRanges>,
        /// The blocks are listed by this too, which prunes nothing.
        shown: Option<Arc<Retained>>,
        /// The records that are dead by `retained` may go.
        prunes: bool,
        history: Arc<History>,
    },
    /// Fails the replica if these losses bring back records that it has pruned. Otherwise it has no outcome.
    CheckLosses(Arc<Topology>),
    /// Closes and deletes it.
    Close,
}

#[derive(Debug)]
pub enum IndexOutcome {
    /// Also answers an `Apply` that found no room and stopped short.
    Opened(Frontier),
    /// One for each `Apply`, with the offsets that it reached.
    Applied(Vec<(LaneId, Offset)>),
    /// `None` if the replica is not open or could not answer.
    Answered { asker: (NodeId, RequestId), answers: Option<Vec<Answer>> },
    /// With whether many of its records were dead; `None` if the replica could not tell.
    Surveyed { id: u64, found: Option<(Survey, bool)> },
    /// The replica could not be opened or is damaged. It ignores jobs until it is opened again.
    Failed,
    /// Answers `Close`. No outcome of an earlier `Open` or `Apply` comes after it.
    Closed,
}
