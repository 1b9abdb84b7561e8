//! Special cases for what earlier releases have stored.

use plait_model::Topology;
use plait_model::batch::BatchIndex;
use plait_model::topology::Lost;

/// Whether a release before 0.6.0 declared a loss. It may have hidden more then, and the bytes of that may be freed.
pub fn has_undated_loss(topology: &Topology) -> bool {
    topology.lost.first().is_some_and(Lost::is_undated)
}

/// Whether the batch's author cleared a chunk that borrows before it acknowledged it. Those before 0.5.0 cleared none.
pub fn author_clears(index: &BatchIndex<'_>) -> bool {
    index.sealed.is_some()
}
