//! What a node stores so that an author can prove, after a crash, which of its last batches were never sealed.
//!
//! A partner confirms the copies of a lane in *terms*. A term has a random id, and ends for good with the partner's
//! process or when the author falls silent. So what is stored about an ended term stays true on any later disk.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{LaneId, NodeId, Offset};

pub type TermId = u64;

/// A partner's account of a term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    pub id: TermId,
    /// It has confirmed nothing beyond this.
    pub end: Offset,
}

/// The author seals nothing beyond `from` but by a copy from one of these terms.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counted {
    pub from: Offset,
    pub terms: BTreeMap<NodeId, TermId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// For the lanes of the node's last process.
    pub counted: BTreeMap<LaneId, Counted>,
    /// The last that it has ended as a partner, oldest first.
    pub ended: VecDeque<Term>,
}
