//! Special cases for what earlier releases have stored.

use crate::topology::Lost;

impl Lost {
    /// Whether a release before 0.6.0 declared it. Those stored no time.
    pub fn is_undated(&self) -> bool {
        self.time == 0
    }
}

/// Whether this is the one number that directories of version 6 have in the place of a file's identity.
pub(crate) fn is_identity_of_version_6(value: &str) -> bool {
    value.len() == 16 && u64::from_str_radix(value, 16).is_ok()
}
