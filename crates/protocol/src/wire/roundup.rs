//! The messages of a roundup, in which a node learns how far its site's own lanes may be acknowledged.

use plait_model::{Container, LaneId, LogId, Offset, Ranges};
use serde::{Deserialize, Serialize};

use super::peer::RequestId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Roundup {
    Ask {
        id: RequestId,
        container: Option<Container>,
    },
    Answer {
        id: RequestId,
        /// What is on the disk, of the site's lanes that go beyond the node's published cut.
        held: Vec<(LaneId, Ranges)>,
        exempt: Vec<Exempt>,
        /// How far the lanes that the node is writing are sealed. It has acknowledged nothing beyond.
        sealed: Vec<(LaneId, Offset)>,
    },
}

/// Between two offsets of its lane, a log that is held back has no acknowledged write to the container.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Exempt {
    pub lane: LaneId,
    pub log: LogId,
    pub from: Offset,
    pub upto: Offset,
}
