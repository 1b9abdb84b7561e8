//! The messages by which a starting node learns which of its last batches were never sealed.

use plait_model::{LaneId, Offset};
use serde::{Deserialize, Serialize};

use super::TopologyStamp;

/// `asker` is the asking process, and `topology` the sender's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Tails {
    AskWritten {
        asker: u64,
    },
    /// No later batch of the sender's lanes has left it yet.
    Written {
        asker: u64,
        topology: TopologyStamp,
        lanes: Vec<(LaneId, Offset)>,
    },
    AskCopied {
        asker: u64,
        topology: TopologyStamp,
        lanes: Vec<LaneId>,
    },
    /// For each lane, an offset beyond which the sender's node has never had a copy, or `Offset::MAX`.
    Copied {
        asker: u64,
        lanes: Vec<(LaneId, Offset)>,
    },
}
