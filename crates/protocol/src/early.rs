//! Early cuts: what a site knows the names of, though some of the data is still on its way.

use std::sync::Arc;

use plait_model::{Cut, Position};
use serde::{Deserialize, Serialize};

/// A causally closed cut whose data may be at other sites only: a join of cuts that sites have published.
///
/// It is not a [`Cut`], and only `assume_arrived` makes one of it. That is called only to
/// filter an early read in the index, and to be named as a dependency, which a cut must cover and never
/// joins. So it cannot be proposed, stored, published, printed as a view or counted for a flush.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlyCut(Arc<Cut>);

impl EarlyCut {
    /// Any closed cut will do as an early one.
    pub fn of(cut: Arc<Cut>) -> Self {
        Self(cut)
    }

    pub fn assume_arrived(&self) -> &Arc<Cut> {
        &self.0
    }

    pub(crate) fn for_wire(&mut self) -> &mut Arc<Cut> {
        &mut self.0
    }

    pub fn join(&mut self, other: &EarlyCut) {
        Arc::make_mut(&mut self.0).join(&other.0);
    }

    pub fn contains(&self, position: Position) -> bool {
        self.0.contains(position)
    }
}

/// What an early read adds to the cuts that its `At` and `Read` name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Early {
    /// A pinned view takes exactly this. Any other takes it, and as much more as the site has indexed.
    pub cut: EarlyCut,
    /// What a watch or follow had reached.
    pub since: Option<EarlyCut>,
}
