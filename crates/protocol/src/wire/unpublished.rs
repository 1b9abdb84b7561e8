//! The messages by which a node learns whether its site has acknowledged a write at some names that no cut shows yet.

use std::collections::BTreeSet;

use plait_model::{CutName, LaneId, Offset, Ranges, SessionId};
use serde::{Deserialize, Serialize};

use super::TopologyStamp;
use super::peer::RequestId;

/// The most paths in one [`Call::Returned`](super::client::Call::Returned).
pub const MOST_PATHS: usize = 1024;

/// A hash of a container and a path. It stands for the writes at that path, or else for those at and below it.
pub type NameKey = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Unpublished {
    /// From a home node to the one that asks the whole site.
    AskSite {
        id: RequestId,
        topology: TopologyStamp,
        keys: BTreeSet<NameKey>,
    },
    /// `None` if only a read barrier can tell.
    OfSite {
        id: RequestId,
        found: Option<Found>,
    },
    AskNode {
        id: RequestId,
        keys: BTreeSet<NameKey>,
    },
    OfNode {
        id: RequestId,
        found: Found,
        /// The lanes that `found` speaks for.
        own: Vec<LaneId>,
        /// What its disk has of the site's other lanes, where they go beyond its published cut.
        held: Vec<(LaneId, Ranges)>,
        /// The newest cut that it has stored, unless that has no name.
        known: Option<CutName>,
        is_witness: bool,
        /// It has just started, perhaps without a copy that it had confirmed.
        is_new: bool,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Found {
    /// Published cuts, which have all that the site has shown, and so the writes that the nodes have forgotten.
    pub floors: BTreeSet<CutName>,
    pub hits: Vec<(NameKey, LaneId, LastWrites)>,
}

/// Where the acknowledged writes under one key end in one lane.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LastWrites {
    pub end: Offset,
    /// The last one's writer.
    pub session: SessionId,
    /// Where all other sessions' end, or zero.
    pub others_end: Offset,
}

impl LastWrites {
    pub fn end_without(self, session: SessionId) -> Offset {
        if session == self.session { self.others_end } else { self.end }
    }
}
