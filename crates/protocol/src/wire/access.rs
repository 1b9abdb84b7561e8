//! Messages between nodes about the access policy, and about what containers with a quota hold.

use std::collections::BTreeSet;
use std::sync::Arc;

use plait_model::access::{Counts, KeyId, Policy, Usage};
use plait_model::cut::LaneCut;
use plait_model::topology::Departure;
use plait_model::{Container, LaneId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    /// Asks for the receiver's policy, if that has another digest. `start` changes whenever the sender
    /// has been away, so that an old answer does not reassure it.
    Compare {
        start: u64,
        digest: u64,
    },
    /// `informed` if the sender has caught up since it was last away.
    Compared {
        start: u64,
        informed: bool,
        /// It has had another site's revocations too.
        can_check: bool,
        differing: Option<Arc<Policy>>,
    },
    Policy(Arc<Policy>),
    /// From a cutter to its own node: another site has answered its question with this. Or from the main zone's node to
    /// the others of its process, once it can check acts.
    Told(Arc<Policy>),
    /// Like [`Self::Compare`], for an operator. It is answered only while the policy is on disk.
    PolicySync {
        id: u64,
        digest: u64,
    },
    Canvassed {
        id: u64,
        key: KeyId,
        differing: Option<Arc<Policy>>,
    },
    /// Asks for the receiver's part of its site's [`plait_model::status::Leftovers`].
    AskLeftovers {
        id: u64,
        /// A second answer has those, once the index has told.
        with_misplaced: bool,
    },
    Leftovers {
        id: u64,
        old_copies: BTreeSet<Departure>,
        misplaced: Option<BTreeSet<Container>>,
    },
    /// Asks the cutter for a count that begins after this arrives. A node's tickets rise.
    Count {
        container: Container,
        ticket: u64,
    },
    /// Without a ticket, it is the last count of a container that takes long to count.
    Counted {
        container: Container,
        ticket: Option<u64>,
        count: Count,
    },
    /// All that a cutter can say while it has no views: what the container holds by its stored cut, with the writes that
    /// wait to show.
    Stored {
        container: Container,
        count: Count,
    },
    /// For the nodes that have not asked. They go by it when they can get no other.
    LastCount {
        container: Container,
        usage: Usage,
    },
    /// The last counts of a node that has no majority. The receiver's disk may have older ones, or none.
    LastCounts(Counts),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Count {
    pub usage: Usage,
    /// How far it takes the receiver's lanes.
    pub lanes: Vec<(LaneId, LaneCut)>,
    /// It took too long for writes to wait for the next.
    pub slow: bool,
}
