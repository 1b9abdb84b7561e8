//! The paths that a cache's watch leaves out.

use serde::{Deserialize, Serialize};

/// A watch heeds no more.
pub const MOST_GAPS: usize = 64;

/// The paths that sort strictly between two strings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Gap {
    pub after: Vec<u8>,
    /// `None` if it has no end.
    pub before: Option<Vec<u8>>,
}

impl Gap {
    /// All that lies below `dir`.
    pub fn below(dir: &[u8]) -> Self {
        match dir {
            [] => Self::default(),
            _ => Self { after: [dir, b"/"].concat(), before: Some([dir, b"0"].concat()) },
        }
    }

    fn ends_after(&self, path: &[u8]) -> bool {
        self.before.as_deref().is_none_or(|before| path < before)
    }

    pub fn contains(&self, path: &[u8]) -> bool {
        *self.after < *path && self.ends_after(path)
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.ends_after(&other.after) && other.ends_after(&self.after)
    }

    /// Leaves `bound` out, and all that lies beyond it as seen from `inside`.
    pub fn stop_at(&mut self, bound: &[u8], inside: &[u8]) {
        match self.contains(bound) {
            true if bound <= inside => self.after = bound.to_vec(),
            true => self.before = Some(bound.to_vec()),
            false => {}
        }
    }
}
