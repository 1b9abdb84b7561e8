//! Counts lane data and the index against the space limit.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{io, path::Path};

use crate::error::Fault;

/// Free bytes that a fast disk takes in about a second.
pub const NEARLY_FULL: u64 = 1 << 30;

pub struct Space {
    limit: u64,
    used: AtomicU64,
    index: AtomicU64,
}

impl Space {
    pub fn new(limit: Option<u64>, used: u64) -> Self {
        Self { limit: limit.unwrap_or(u64::MAX), used: used.into(), index: 0.into() }
    }

    pub fn take(&self, bytes: u64) -> Result<(), Fault> {
        let fits = |used: u64| (bytes <= self.limit.saturating_sub(used)).then_some(used + bytes);
        self.used.fetch_update(Relaxed, Relaxed, fits).map(drop).map_err(|_| Fault::NoRoom)
    }

    pub fn used(&self) -> u64 {
        self.used.load(Relaxed)
    }

    pub fn count_index(&self, bytes: u64) {
        self.index.store(bytes, Relaxed);
    }

    /// What is left of the limit. The index can grow without a write, so it never takes the last sixth of a node's
    /// reserve, which is enough for deletes.
    pub fn left(&self) -> u64 {
        let beside_lanes = self.limit.saturating_sub(self.used());
        let for_deletes = beside_lanes.min(NEARLY_FULL.min(self.limit / 8) / 6);
        beside_lanes.saturating_sub(self.index.load(Relaxed)).max(for_deletes)
    }

    /// Counts bytes whether or not they fit.
    pub fn count(&self, bytes: u64) {
        self.used.fetch_add(bytes, Relaxed);
    }

    pub fn give_back(&self, bytes: u64) {
        self.used.fetch_sub(bytes, Relaxed);
    }

    /// A file system's free and total bytes, or those of the limit if less.
    pub fn within_limit(&self, (free, total): (u64, u64)) -> (u64, u64) {
        (free.min(self.left()), total.min(self.limit))
    }
}

/// The free and the total bytes that the file system under `dir` shows.
pub fn shown(dir: &Path) -> io::Result<(u64, u64)> {
    let stats = rustix::fs::statvfs(dir)?;
    Ok((stats.f_bavail * stats.f_frsize, stats.f_blocks * stats.f_frsize))
}
