//! Every message that crosses a connection. The side that dials first sends [`VERSION`] on its own,
//! and a node follows that with an [`Opening`].

pub mod absences;
pub mod access;
pub mod catch_up;
pub mod client;
pub mod floor;
pub mod lasting;
pub mod locks;
pub mod patcher;
pub mod peer;
pub mod read_barrier;
pub mod read_leases;
pub mod round;
pub mod side;
pub mod sweep;
pub mod tails;
pub mod unpublished;
pub mod wan;

use plait_model::topology::ZoneId;
use plait_model::{NodeId, SiteId};
use serde::{Deserialize, Serialize};

/// The version of the wire format.
pub const VERSION: u32 = 14;

/// A topology's version, and a checksum that orders different ones of one version.
pub type TopologyStamp = (u64, u32);

/// What a connection between two nodes is for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Opening {
    /// Messages from the node that dialled to the one that answered.
    Direct,
    /// Messages that pass through gateways. Their receiver sends a byte back now and then.
    Routed(Route),
    /// For the node that answered to use when it needs one, because it cannot dial.
    Spare,
    /// The messages of [`side`], both ways.
    Side,
    /// Comes before one of those, on a connection between the nodes of a placed zone.
    Zone(ZoneRoute),
    /// Comes before all others, between nodes of one release. A gateway sends its own.
    Origin(Origin),
}

/// Where the node that dials is, by its own topology.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Origin {
    pub topology_version: u64,
    /// Its checksum.
    pub address: u32,
}

/// Where a later topology has the nodes of a dialler's site.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Moves {
    pub topology_version: u64,
    /// Their checksums.
    pub addresses: Vec<(NodeId, u32)>,
}

/// A zone, and the ids that the two ends' sites have there.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ZoneRoute {
    pub zone: ZoneId,
    pub from: SiteId,
    pub to: SiteId,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Route {
    pub from: NodeId,
    pub to: NodeId,
    /// How many more gateways it may pass.
    pub hops_left: u8,
}
