//! The messages of a read barrier, in which a node learns how far its site's own lanes may be acknowledged.

use std::collections::BTreeMap;
use std::sync::Arc;

use plait_model::access::Policy;
use plait_model::disk::absences::Absences;
use plait_model::status::Holdings;
use plait_model::{Container, Cut, LaneId, LogId, Offset, Ranges};
use serde::{Deserialize, Serialize};

use super::peer::RequestId;

/// Tells one of a node's doubts from its others.
pub type DoubtId = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReadBarrier {
    Ask {
        id: RequestId,
        container: Option<Container>,
        /// From its answer on, the node must count no copy that was confirmed before.
        ends_doubts: bool,
        /// The nodes that it would do without.
        exclusions: Absences,
    },
    Answer {
        id: RequestId,
        /// What is on the disk, of the site's lanes that go beyond the node's published cut.
        held: Vec<(LaneId, Ranges)>,
        exempt: Vec<Exempt>,
        /// How far the lanes that the node is writing are sealed. It has acknowledged nothing beyond.
        sealed: Vec<(LaneId, Offset)>,
        /// Whether a write under a file's lock may be among what it has not sealed.
        has_pending_writes: bool,
        /// How far other lanes were sealed at least, by its batches beyond a gap.
        seals: BTreeMap<LaneId, Offset>,
        /// It may be on an empty or older disk.
        doubt: Option<DoubtId>,
        /// It has helped none of the excluded nodes to return.
        upholds: bool,
    },
    /// This doubt is over or, on an operator's word, any.
    Cleared(Option<DoubtId>),
    /// It would be over but for silent nodes, which are excluded.
    Excused(DoubtId),
    /// From a node that has not caught up. Processes are named by their incarnations.
    AskSealed {
        asker: u64,
    },
    Sealed {
        asker: u64,
        author: u64,
        lanes: [(LaneId, Offset); 2],
    },
    /// From an added node to another site: is this the only process of mine that has asked?
    Certify {
        process: u64,
    },
    Certified {
        process: u64,
    },
    /// An operator vouches for the receiver's site through the sender. That counts only with the receiver's `token`.
    Vouch {
        id: RequestId,
        token: Option<u64>,
        policy: Arc<Policy>,
    },
    /// Without a token, the site gives views.
    Vouching {
        id: RequestId,
        token: Option<u64>,
    },
    /// For an inventory, from any site. See [`super::client::Call::Inventory`].
    Count {
        id: RequestId,
        with_cut: bool,
        survey: Option<(LaneId, Offset)>,
    },
    Counted {
        id: RequestId,
        holdings: Box<Holdings>,
        cut: Option<Arc<Cut>>,
    },
    /// From a process that has started on an empty disk.
    Greet {
        process: u64,
    },
    Welcome(Welcome),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Welcome {
    pub process: u64,
    pub predecessor: Predecessor,
    /// The sender's disk has caught up at some time.
    pub has_data: bool,
}

/// What a node knows of other processes of the node that greets it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Predecessor {
    /// It has run since before that node was added, and has heard of none.
    None,
    Unknown,
    Heard,
    CaughtUp,
}

/// Between two offsets of its lane, a log that is held back has no acknowledged write to the container.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Exempt {
    pub lane: LaneId,
    pub log: LogId,
    pub from: Offset,
    pub upto: Offset,
}
