//! Looking up, making, removing and moving names. Each change returns once it is acknowledged.

mod claims;
mod closes;
mod implicit;
mod link;
mod listing;
mod lookup;
mod make;
mod pins;
mod remove;
mod rename;
mod successors;
mod twins;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use plait_client::{Claim, Path};
use tokio::sync::{RwLock, watch};

pub use self::closes::Closes;
pub use self::listing::OpenDir;

#[derive(Default)]
pub struct Names {
    /// Held shared while an inode's path is in use, and alone while paths change under open files.
    paths: Arc<RwLock<()>>,
    /// `None` without close-to-open.
    closes: Option<Closes>,
    /// By inode, a channel for each new file that closes when the claim of its name has ended.
    claims: Mutex<BTreeMap<u64, watch::Receiver<()>>>,
    /// The names that look-ups have claimed for the creates that they expect.
    ahead: Mutex<BTreeMap<Path, (Instant, Claim)>>,
}

impl Names {
    pub fn new(closes: Option<Closes>) -> Self {
        Self { closes, ..Self::default() }
    }

    pub fn is_close_to_open(&self) -> bool {
        self.closes.is_some()
    }
}
