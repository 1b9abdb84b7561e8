//! What the mount knows of a directory beyond its record.

use std::sync::Arc;
use std::time::Instant;

use plait_client::Path;
use plait_model::OrderKey;

use crate::cache::Asked;

/// What tells an implicit directory from a later one with its path.
#[derive(Clone)]
pub struct Anchor {
    /// It is the one that was there at this key,
    pub since: OrderKey,
    /// and it still was at this answer.
    pub checked: Option<Asked>,
    /// Something that was in it then, and where that began. While that stays, the directory has never been empty.
    pub tenant: Option<(Path, OrderKey)>,
    /// When it was last known to be there, also by a check that showed no program anything.
    pub seen: Instant,
}

#[derive(Default)]
pub struct Directory {
    /// Each handle has a clone.
    listers: Arc<()>,
    pub anchor: Option<Anchor>,
    /// It was missing at the last look.
    pub was_missing: bool,
    /// It is an implicit directory that the site no longer shows, only because its last file has gone.
    pub is_emptied: bool,
    /// When a look-up last found it.
    found_at: Option<Instant>,
}

impl Directory {
    /// It counts as being listed until the result is dropped.
    pub fn lister(&self) -> Arc<()> {
        self.listers.clone()
    }

    pub fn is_listed(&self) -> bool {
        Arc::strong_count(&self.listers) > 1
    }

    pub fn found_at(&self) -> Option<Instant> {
        self.found_at
    }

    pub fn note_found(&mut self) {
        self.found_at = Some(Instant::now());
    }
}
