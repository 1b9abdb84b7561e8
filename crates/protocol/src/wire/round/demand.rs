//! The messages by which a node gets a fresh cut between paced rounds.

use std::collections::BTreeSet;

use plait_model::{CutName, LaneId, NodeId, Offset};
use serde::{Deserialize, Serialize};

use crate::wire::TopologyStamp;
use crate::wire::peer::RequestId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Demand {
    /// Asks for the newest cuts. Only a node that has caught up, and has this topology, answers.
    Probe {
        id: RequestId,
        topology: TopologyStamp,
        of: Probed,
    },
    Newest {
        id: RequestId,
        newest: Newest,
    },
    /// To a lane's primary: a call waits for a cut that takes the lane this far.
    Awaited(LaneId, Offset),
    /// To the cutter: the primary has sealed that much, and has sent its index entries.
    Fed(LaneId, Offset),
}

/// For whom the receiver of a probe answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Probed {
    Itself,
    /// Most of these, which it asks in turn.
    Group(Vec<NodeId>),
    /// A majority of the site, which it asks in turn.
    Site,
}

/// When they answered, so many `nodes` had no cuts but these and their ancestors.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Newest {
    pub nodes: usize,
    pub cuts: BTreeSet<CutName>,
}
