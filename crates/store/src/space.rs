//! Counts lane data and the index against the space limit.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{io, path::Path, sync::Arc};

use crate::{Options, error::Fault};

/// Free bytes that a fast disk takes in about a second.
pub const NEARLY_FULL: u64 = 1 << 30;

#[derive(Debug, Default)]
pub struct SpaceUsed {
    lanes: AtomicU64,
    index: AtomicU64,
}

pub struct Space {
    limit: u64,
    own: SpaceUsed,
    /// By all the stores that share the limit.
    all: Arc<SpaceUsed>,
}

impl Drop for Space {
    fn drop(&mut self) {
        self.give_back(self.used());
        self.count_index(0);
    }
}

impl Space {
    pub fn new(options: &Options, used: u64) -> Self {
        let (limit, all) = (options.space_limit.unwrap_or(u64::MAX), options.space_used.clone());
        let space = Self { limit, own: SpaceUsed::default(), all };
        space.count(used);
        space
    }

    pub fn take(&self, bytes: u64) -> Result<(), Fault> {
        let fits = |used: u64| (bytes <= self.limit.saturating_sub(used)).then_some(used + bytes);
        self.all.lanes.fetch_update(Relaxed, Relaxed, fits).map_err(|_| Fault::NoRoom)?;
        self.own.lanes.fetch_add(bytes, Relaxed);
        Ok(())
    }

    pub fn used(&self) -> u64 {
        self.own.lanes.load(Relaxed)
    }

    pub fn count_index(&self, bytes: u64) {
        self.all.index.fetch_add(bytes.wrapping_sub(self.own.index.swap(bytes, Relaxed)), Relaxed);
    }

    /// What is left of the limit. The index can grow without a write, so it never takes the last sixth of a node's
    /// reserve, which is enough for deletes.
    pub fn left(&self) -> u64 {
        let beside_lanes = self.limit.saturating_sub(self.all.lanes.load(Relaxed));
        let for_deletes = beside_lanes.min(NEARLY_FULL.min(self.limit / 8) / 6);
        beside_lanes.saturating_sub(self.all.index.load(Relaxed)).max(for_deletes)
    }

    /// Counts bytes whether or not they fit.
    pub fn count(&self, bytes: u64) {
        self.own.lanes.fetch_add(bytes, Relaxed);
        self.all.lanes.fetch_add(bytes, Relaxed);
    }

    pub fn give_back(&self, bytes: u64) {
        self.own.lanes.fetch_sub(bytes, Relaxed);
        self.all.lanes.fetch_sub(bytes, Relaxed);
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
