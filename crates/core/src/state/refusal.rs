//! Why a node does not take an operation.

use plait_protocol::Error;

#[derive(Clone)]
pub struct Refusal {
    pub error: Error,
    /// Another node may take it.
    pub elsewhere: bool,
}

impl Refusal {
    pub fn here(error: Error) -> Self {
        Self { error, elsewhere: true }
    }

    pub fn anywhere(error: Error) -> Self {
        Self { error, elsewhere: false }
    }
}
