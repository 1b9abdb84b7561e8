//! What programs and the kernel hold of a file.

use std::sync::Arc;

use plait_model::query::{Lineage, Stat};

use crate::sizes::Sizes;
use crate::version::Version;

#[derive(Default)]
pub struct Open {
    handles: u32,
    writers: u32,
    /// Its bytes have been changed through a handle since it last had no writer.
    pub is_unfinished: bool,
    /// Each handle that is only kept for a second try has a clone.
    pub keepers: Arc<()>,
    /// How often someone else has been seen to start it over.
    takeovers: u64,
    /// The size that the kernel most likely has. Only `sizes` is sure.
    pub kernel_size: u64,
    /// The size that the mount's own calls are bringing it.
    pub due_size: Option<u64>,
    pub sizes: Sizes,
    pub version: Option<Arc<Version>>,
    /// A state of the file, and how many bytes its known holes have.
    holes: Option<((Lineage, u64), u64)>,
}

impl Open {
    pub(super) fn new(kernel_size: u64) -> Self {
        Self { kernel_size, sizes: Sizes::new(kernel_size), ..Self::default() }
    }

    pub fn handles(&self) -> u32 {
        self.handles
    }

    pub fn is_used_by_a_program(&self) -> bool {
        self.handles as usize >= Arc::strong_count(&self.keepers)
    }

    pub fn writers(&self) -> u32 {
        self.writers
    }

    pub fn takeovers(&self) -> u64 {
        self.takeovers
    }

    pub fn holes_of(&self, stat: &Stat) -> Option<u64> {
        self.holes.filter(|(state, _)| *state == (stat.lineage, stat.size)).map(|(_, holes)| holes)
    }

    pub fn note_holes(&mut self, stat: &Stat, holes: u64) {
        self.holes = Some(((stat.lineage, stat.size), holes));
    }

    pub fn add_handle(&mut self, writes: bool) {
        self.handles += 1;
        self.writers += u32::from(writes);
    }

    pub fn drop_handle(&mut self, writes: bool) {
        self.handles -= 1;
        self.writers -= u32::from(writes);
    }

    pub fn note_takeover(&mut self) {
        self.takeovers += 1;
    }
}
