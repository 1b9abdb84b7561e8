//! Which replicas report which lanes in a round.

use plait_model::{LaneId, NodeId};

use super::context::Context;

/// About so many replicas, and up to twice as many, report each lane.
const REPORTERS: usize = 8;

/// Deals lanes and nodes into sets, so that each node reports the lanes of its own.
#[derive(Clone, Copy)]
pub struct Sets(usize);

impl Sets {
    pub fn at(cx: &Context) -> Self {
        let replicas = cx.site().nodes.len().min(2 * usize::from(cx.site().shards));
        Self((replicas / REPORTERS).max(1))
    }

    pub fn count(self) -> usize {
        self.0
    }

    pub fn of_node(self, node: NodeId) -> usize {
        usize::from(node.number) % self.0
    }

    pub fn of_lane(self, lane: LaneId) -> usize {
        self.of_node(lane.author())
    }
}
