//! The mount's writes, from when a program makes them until the site has confirmed or refused them.

mod append_order;
mod confirm;
mod fence;
mod pump;

use fuser::Errno;
use tokio::sync::{Notify, watch};

use self::append_order::AppendOrder;
use self::fence::Fence;
pub use self::fence::{Intent, WriteBack};
use crate::backlog::{Backlog, Seq};
use crate::errors::{Result, ensure};

#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// The session has stamped the operations up to here.
    pub sent: Seq,
    /// And these are acknowledged or refused.
    pub acknowledged: Seq,
}

/// Joins the pump to those who queue operations and wait for them.
#[derive(Default)]
pub struct Writes {
    queued: Notify,
    progress: watch::Sender<Progress>,
}

impl Writes {
    pub fn progress(&self) -> Progress {
        *self.progress.borrow()
    }
}

/// Their part of the [`State`](super::State).
#[derive(Default)]
pub struct WriteState {
    backlog: Backlog,
    /// The first write that the site refused.
    refusal: Option<String>,
    refusals: u64,
    order: AppendOrder,
    fence: Fence,
    closed: bool,
}

impl WriteState {
    /// The last operation that was queued.
    pub fn last(&self) -> Seq {
        self.backlog.last()
    }

    pub fn refusals(&self) -> u64 {
        self.refusals
    }

    /// Fails once the mount takes no more changes.
    pub fn check_open(&self) -> Result<()> {
        ensure(!self.closed, Errno::EIO)
    }
}
