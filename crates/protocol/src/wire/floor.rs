//! The messages that move the floor: a cutter surveys its site, and the sites exchange accounts.

use std::{sync::Arc, time::Duration};

use plait_model::retained::{Pledge, Roll};
use plait_model::status::FloorHold;
use plait_model::{Cut, LaneId, Offset};
use serde::{Deserialize, Serialize};

use super::TopologyStamp;

/// Gives every node the pledge to make, and asks how much further the bar could go.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Survey {
    pub id: u64,
    /// The site's cut as it was `retention` ago.
    pub goal: Arc<Cut>,
    pub retention: Duration,
    pub pledge: Pledge,
    /// The checksum of the pledge's kept cuts. They are left out if every node had them last time.
    pub kept: u32,
    pub roll: Roll,
}

/// The node has the survey's bar and roll call on its disk, and refuses what it does not allow.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Consent {
    pub id: u64,
    pub incarnation: u64,
    pub topology: TopologyStamp,
    /// The node's own lanes. Every record there that the bar does not allow is sealed, and lies below these.
    pub ends: [(LaneId, Offset); 2],
    /// How far the node would have the bar go and why, if that is short of the goal.
    pub short: Option<(Arc<Cut>, FloorHold)>,
    /// The checksum of its kept cuts.
    pub kept: u32,
    /// Its pledge, if that goes beyond the survey's.
    pub pledge: Option<Pledge>,
    pub roll: Roll,
    /// It has yet to find out whether its disk is an old one, so no promise may rest on this.
    pub in_doubt: bool,
}

/// No node of a site will take a record that `bar` does not allow, and those taken lie below `ends`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Promise {
    pub bar: Arc<Cut>,
    pub ends: Arc<Cut>,
}

/// What one site's cutter tells another's. The wish and the promise are of all nodes in that topology.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Account {
    pub topology: TopologyStamp,
    /// All of the site's nodes have stored it.
    pub bar: Arc<Cut>,
    /// The site has no use for what is superseded in this cut.
    pub wish: Option<Arc<Cut>>,
    pub promise: Option<Promise>,
    pub holds: Vec<FloorHold>,
}

/// How much a node knows of what it may have pledged in an earlier life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Certainty {
    /// It has only its own disk's word.
    None,
    /// It knows what the site's running nodes do.
    OfSite,
    /// And it has stopped waiting for the other nodes and sites.
    Alone,
    Sure,
}

/// How far a node can rule out that an inquest will give up what its disk holds. A flush counts the copies
/// of nodes that can say as much as the one that asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Assurance {
    None,
    /// Its site is unsure, and a floor of this height speaks against nothing on the disk.
    ByFloor(u64),
    Full,
}

/// A node that has just started asks what it may have pledged in an earlier life.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Recall {
    Ask {
        incarnation: u64,
        checksum: u32,
    },
    /// The pledge is left out if its checksum is the asker's.
    Tell {
        incarnation: u64,
        certainty: Certainty,
        /// The teller has heard every node of its site.
        is_whole: bool,
        roll: Roll,
        pledge: Option<Pledge>,
    },
}
