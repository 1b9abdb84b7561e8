//! What the reader of a watch knows, where the cut that the watch has reached does not say.

use std::collections::{BTreeMap, HashSet};

use plait_model::query::{Event, Stat};
use plait_model::{Path, Position};
use xxhash_rust::xxh3::xxh3_128;

pub(crate) enum Shown {
    /// The watch began with what exists. These are the hashes of the paths that its reader takes to exist, since
    /// the index forgets when a deleted file was made.
    All(HashSet<u128>),
    /// It began at a view with these writes beyond its cut, and has yet to ask what they did.
    Unpublished(Vec<Position>),
    /// The paths that such writes changed, as the view has them, until the watch has passed them.
    BeyondCut(BTreeMap<Path, Option<Stat>>),
}

impl Shown {
    pub fn differs_from_cut(&self) -> bool {
        match self {
            Self::All(_) => false,
            Self::Unpublished(_) => true,
            Self::BeyondCut(paths) => !paths.is_empty(),
        }
    }

    /// The paths up to `until` that may have changed though the difference from the cut, `events`, leaves them out.
    pub fn missing_from(&self, events: &[Event], until: Option<&Path>) -> Vec<Path> {
        let Self::BeyondCut(paths) = self else { return Vec::new() };
        let passed = paths.keys().take_while(|&path| until.is_none_or(|until| path <= until));
        passed.filter(|&path| events.binary_search_by(|it| it.path.cmp(path)).is_err()).cloned().collect()
    }

    /// Takes in an event. False if it deletes a path that the reader is known not to have.
    pub fn note(&mut self, Event { path, stat }: &Event) -> bool {
        let had = match self {
            Self::All(hashes) if stat.is_some() => !hashes.insert(xxh3_128(path.as_bytes())),
            Self::All(hashes) => hashes.remove(&xxh3_128(path.as_bytes())),
            Self::Unpublished(_) => true,
            Self::BeyondCut(paths) => paths.remove(path).is_none_or(|stat| stat.is_some()),
        };
        had || stat.is_some()
    }
}
