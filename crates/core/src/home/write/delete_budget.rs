//! Keeps the last of a disk's reserve for the deletes that make room.
//!
//! Every delete takes some room for good, and one of an empty file frees none. The node cannot tell which is which. So
//! near the end of the reserve it cuts each run of deletes short, and one that a user has chosen still fits.

use std::time::Duration;

use plait_protocol::wire::client::Op;
use plait_protocol::{Error, Now, ms};

use crate::state::context::Context;
use crate::state::refusal::Refusal;

/// A run may delete one path for so many free bytes, of which it takes a few hundred.
const FREE_PER_PATH: u64 = 8 << 10;
/// A run ends with such a pause.
const PAUSE: Duration = ms(1000);

/// One connection's run of deletes.
#[derive(Default)]
pub struct DeleteBudget {
    paths: u64,
    last: Now,
}

impl DeleteBudget {
    /// For an operation that a full disk takes. `mid_change` if it is the rest of one that has begun.
    pub fn admit(&mut self, cx: &Context, op: &Op, mid_change: bool) -> Result<(), Refusal> {
        if cx.now() > std::mem::replace(&mut self.last, cx.now()) + PAUSE || !cx.disk().is_near_its_last() {
            self.paths = 0;
        }
        self.paths += op.edits.len() as u64;
        let is_long = self.paths > 1 + cx.disk().space().free / FREE_PER_PATH;
        if is_long && cx.disk().is_near_its_last() && !mid_change && !op.snapshot {
            let site = &cx.site().name;
            let reason =
                format!("site {site} has room for only a few deletes at a time: delete large files first");
            return Err(Refusal { error: Error::NoSpace(reason), elsewhere: !cx.site_is_full() });
        }
        Ok(())
    }
}
