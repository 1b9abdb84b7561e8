//! Writes that one caller makes in order, without waiting for each.

use std::sync::{Arc, OnceLock};

use crate::Error;

/// Once one of its writes is refused, so are all its later ones, whenever they are made.
#[derive(Clone, Debug, Default)]
pub struct Series(Arc<OnceLock<Error>>);

impl Series {
    /// Why the first of its writes was refused.
    pub fn refusal(&self) -> Option<&Error> {
        self.0.get()
    }

    pub(super) fn refuse(&self, error: &Error) {
        self.0.get_or_init(|| error.clone());
    }
}
