//! Looking up, making, removing and moving names. Each change returns once it is acknowledged.

mod bursts;
mod changes;
mod claims;
mod closes;
mod follow;
mod implicit;
mod link;
mod link_counts;
mod linked_names;
mod listing;
mod lookup;
mod make;
mod pins;
mod remove;
mod rename;
pub(super) mod sources;
mod successors;
mod sweep;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use plait_client::{Claim, Hold, ManyNames, Path};

pub use self::changes::ChangeClaim;
pub use self::closes::Closes;
pub use self::link_counts::SAFE_COUNT;
pub use self::listing::OpenDir;
pub use self::pins::Pin;
use self::pins::Pins;
use crate::caller::Creation;

#[derive(Default)]
pub struct Names {
    pins: Arc<Pins>,
    /// `None` without close-to-open.
    closes: Option<Closes>,
    /// By the inodes of new files.
    claims: Mutex<BTreeMap<u64, claims::Kept>>,
    /// The names that look-ups have claimed for the creates that they expect.
    ahead: Mutex<BTreeMap<Path, (Instant, Creation, Claim)>>,
    /// Those of changes that have found another file at their path.
    second_tries: Mutex<BTreeMap<Path, (Instant, Hold, Claim)>>,
    bursts: bursts::Bursts,
    sweeps: sweep::Sweeps,
    many: tokio::sync::Mutex<ManyNames>,
}

impl Names {
    pub fn new(closes: Option<Closes>) -> Self {
        Self { closes, ..Self::default() }
    }

    pub fn is_close_to_open(&self) -> bool {
        self.closes.is_some()
    }
}
