//! The messages of a sweep, in which a holder asks every shard which of its bytes are still in use.

use std::collections::BTreeSet;
use std::sync::Arc;

use plait_model::usage::{Listed, Region, Survey, Usage};
use plait_model::{Cut, LaneId, Retained, ShardId};
use serde::{Deserialize, Serialize};

/// The same for every shard, and repeated until each has answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    /// Never used for another question, even after a restart.
    pub id: u64,
    /// Those of what the holder retains. The snapshots' cuts can be many, and the replica has them too.
    pub floor: Arc<Cut>,
    pub horizon: Arc<Cut>,
    pub lanes: BTreeSet<LaneId>,
    /// The regions whose blocks should be listed, and not only counted.
    pub listed: BTreeSet<Region>,
    /// The holder is running out of room.
    pub urgent: bool,
}

impl Question {
    /// Whether a pass by `retained` finds every block that the holder needs to hear of.
    pub fn follows(&self, retained: &Retained) -> bool {
        self.floor.covers(&retained.floor) && self.horizon.covers(&retained.horizon)
    }

    /// Whether it finds no others. The horizon decides which snapshots there are.
    pub fn goes_by(&self, retained: &Retained) -> bool {
        self.floor.lanes == retained.floor.lanes && self.horizon.lanes == retained.horizon.lanes
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Sweep {
    Ask(ShardId, Arc<Question>),
    Answer { id: u64, shard: ShardId, finding: Finding },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Finding {
    /// The question waits for a pass over the replica.
    Pending,
    /// The replica is behind the question's horizon, or has moved on from its floor.
    Unable,
    /// Has every block of the question's lanes that a record of the shard names, unless that is dead.
    /// Unless `exact`, the pass went by a lower floor, and some of them may be dead too.
    Found { survey: Survey, exact: bool },
}

impl Sweep {
    /// About how many bytes it holds in a queue.
    pub fn weight(&self) -> usize {
        let bytes = |usage: &Usage| 16 + usage.ranges.as_ref().map_or(0, Listed::bytes);
        match self {
            Sweep::Ask(_, question) => 16 * (2 * question.floor.entries() + question.lanes.len()),
            Sweep::Answer { finding: Finding::Found { survey, .. }, .. } => survey.values().map(bytes).sum(),
            Sweep::Answer { .. } => 0,
        }
    }
}
