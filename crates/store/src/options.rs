//! A store's settings.

use std::{io, path::Path, path::PathBuf, sync::Arc, time::Duration};

use crate::space::{self, SpaceUsed};

/// Freeing data takes room for a copy of one segment, which even a full disk must have in reserve.
const LEAST_SEGMENTS: u64 = 64;
const SMALLEST_SEGMENT: u64 = 256 << 10;

#[derive(Clone, Debug)]
pub struct Options {
    /// Acts as the disk's size, for lane data and the index.
    pub space_limit: Option<u64>,
    /// Stores that have the same keep within the limit together.
    pub space_used: Arc<SpaceUsed>,
    /// How fast the background scrub reads. Zero turns it off.
    pub scrub_bytes_per_s: u64,
    /// The rest between two passes of the scrub.
    pub scrub_pause: Duration,
    /// A segment file takes the batches that start within this many bytes of its first.
    pub segment_bytes: u64,
    /// How many segment files stay open between uses.
    pub open_files: usize,
    /// How much of the newest data stays in the page cache without being read.
    pub cached_bytes: u64,
    /// A file in the machine's memory, by which the next start can prove that the directory is current.
    pub proof: Option<PathBuf>,
}

impl Options {
    /// With smaller segments, if the disk under `dir` is small.
    pub(crate) fn fitted_to(self, dir: &Path) -> io::Result<Self> {
        let total = space::shown(dir)?.1.min(self.space_limit.unwrap_or(u64::MAX));
        Ok(Self {
            segment_bytes: self.segment_bytes.min(SMALLEST_SEGMENT.max(total / LEAST_SEGMENTS)),
            ..self
        })
    }
}

impl Default for Options {
    fn default() -> Self {
        let memory = rustix::system::sysinfo();
        Self {
            space_limit: None,
            space_used: Arc::default(),
            scrub_bytes_per_s: 4 << 20,
            scrub_pause: Duration::from_secs(30),
            segment_bytes: 64 << 20,
            open_files: 256,
            proof: None,
            cached_bytes: memory.totalram * u64::from(memory.mem_unit) / 32,
        }
    }
}
