//! The messages by which a starting node learns which of its last batches were never sealed.

use plait_model::terms::TermId;
use plait_model::{LaneId, Offset};
use serde::{Deserialize, Serialize};

/// `asker` is the asking process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Tails {
    /// Each lane comes with the receiver's term whose copies counted, if any did.
    AskCopied { asker: u64, is_restored: bool, lanes: Vec<(LaneId, Option<TermId>)> },
    /// For each lane, an offset beyond which the sender has confirmed nothing in that term, or `Offset::MAX`.
    Copied { asker: u64, lanes: Vec<(LaneId, Offset)> },
}
