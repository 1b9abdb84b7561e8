//! What the mount knows of a directory beyond its record.

use std::sync::Arc;
use std::time::{Duration, Instant};

use plait_client::Path;
use plait_model::OrderKey;

use crate::cache::Asked;

/// A program that has found a directory may take this long to list it, or to make another in it.
const RELIED_ON_FOR: Duration = Duration::from_secs(5);

/// What tells an implicit directory from a later one with its path.
#[derive(Clone)]
pub struct Anchor {
    /// It is the one that was there at this key,
    pub since: OrderKey,
    /// and it still was at this answer.
    pub checked: Option<Asked>,
    /// Something that was in it then, and where that began. While that stays, the directory has never been empty.
    pub tenant: Option<(Path, OrderKey)>,
    /// Where the youngest thing began that a program has found in it. Deletes below that which arrive late end nothing.
    pub shown: Option<OrderKey>,
}

#[derive(Default)]
pub struct Directory {
    /// Each handle has a clone.
    listers: Arc<()>,
    pub anchor: Option<Anchor>,
    /// It was missing at the last look.
    pub was_missing: bool,
    /// It is an implicit directory that has ended with its last file.
    pub was_emptied: bool,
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

    /// Whether a program that came by its path may be listing it, and it has been emptied since. The kernel tries no
    /// listing again, so that goes on by the path.
    pub fn is_listed_by_path(&self) -> bool {
        self.was_emptied && self.is_just_found() && self.is_listed()
    }

    pub fn note_found(&mut self) {
        self.found_at = Some(Instant::now());
    }

    pub fn is_just_found(&self) -> bool {
        self.found_at.is_some_and(|at| Instant::now() < at + RELIED_ON_FOR)
    }
}
