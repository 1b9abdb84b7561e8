//! What the reader of a watch knows, where the cut that the watch has reached does not say.

use std::collections::{BTreeSet, HashSet};

use plait_model::Path;
use plait_model::query::Event;
use xxhash_rust::xxh3::xxh3_128;

pub(crate) struct Shown {
    /// The hashes of the paths that the reader takes to exist, since the index forgets when a deleted file was made.
    /// `None` if it does not mind deletes of others.
    hashes: Option<HashSet<u128>>,
    /// The paths that the first view changed beyond its cut, until the watch has passed them.
    pub beyond_cut: BTreeSet<Path>,
}

impl Shown {
    pub fn nothing() -> Self {
        Self { hashes: Some(HashSet::new()), beyond_cut: BTreeSet::new() }
    }

    pub fn unknown() -> Self {
        Self { hashes: None, beyond_cut: BTreeSet::new() }
    }

    pub fn is_known(&self) -> bool {
        self.hashes.is_some()
    }

    /// The paths up to `until` that may have changed though the difference from the cut, `events`, leaves them out.
    pub fn missing_from(&self, events: &[Event], until: Option<&Path>) -> Vec<Path> {
        let passed = self.beyond_cut.iter().take_while(|&path| until.is_none_or(|until| path <= until));
        passed.filter(|&path| events.binary_search_by(|it| it.path.cmp(path)).is_err()).cloned().collect()
    }

    /// Takes in an event. False if it deletes a path that the reader is known not to have.
    pub fn note(&mut self, Event { path, stat }: &Event) -> bool {
        self.beyond_cut.remove(path);
        let Some(hashes) = &mut self.hashes else { return true };
        let hash = xxh3_128(path.as_bytes());
        if stat.is_some() {
            hashes.insert(hash);
        }
        stat.is_some() || hashes.remove(&hash)
    }
}
