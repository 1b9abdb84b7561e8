//! The messages by which a node learns which of a lane's last batches were never sealed.

use plait_model::terms::{Term, TermId};
use plait_model::{LaneId, NodeId, Offset};
use serde::{Deserialize, Serialize};

/// `asker` is the asking process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Tails {
    /// Each lane comes with the term of `partner` whose copies counted, if any did. Another node may answer for that one.
    AskCopied { asker: u64, partner: NodeId, is_restored: bool, lanes: Vec<(LaneId, Option<TermId>)> },
    /// For each lane, an offset beyond which `partner` has confirmed nothing in that term, or `Offset::MAX`.
    Copied { asker: u64, partner: NodeId, lanes: Vec<(LaneId, Offset)> },
    /// The sender's account of a term that it has ended, for the receiver to give if the sender is silent.
    Ended(Term),
    /// To the lane's author, from a partner whose sync has ended late.
    AskDiscarded(LaneId),
    /// The author has acknowledged nothing of the lane from there on, and never will.
    Discarded { lane: LaneId, from: Option<Offset> },
}
