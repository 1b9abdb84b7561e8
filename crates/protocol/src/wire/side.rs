//! Messages on a side link, which joins two nodes' fast paths. Each [`SideRequest`] gets one [`Help`], in order.
//! The node that was dialled first sends an empty one, to say that it is ready.

use bytes::Bytes;
use plait_model::query::{Answer, Ask};
use plait_model::{Block, CutName, ShardId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SideRequest {
    /// Also brings the blocks that the answer names, unless the asker holds them.
    LookUp {
        shard: ShardId,
        cut: CutName,
        ask: Ask,
    },
    Blocks(Vec<Block>),
}

/// As much as the node had at hand.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Help {
    pub answer: Option<Answer>,
    /// Unchecked.
    pub stored: Vec<(Block, Bytes)>,
}
