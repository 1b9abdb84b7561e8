//! Keeps the [lists](plait_model::ties) in which the names of a hard link find each other.

use std::collections::BTreeMap;

use plait_model::query::Stat;
use plait_model::ties::{Relisting, Ties};
use plait_model::{Change, Path};

/// What one rename or link does to the names of its files.
#[derive(Default)]
pub struct Links {
    from: Path,
    to: Path,
    /// For the names that stay where they are.
    relistings: BTreeMap<Path, Relisting>,
}

fn is_within(path: &Path, top: &Path) -> bool {
    path == top || path.below(top).is_some()
}

impl Links {
    pub fn new(from: Path, to: Path) -> Self {
        Self { from, to, relistings: BTreeMap::new() }
    }

    /// The ties of `source` once it is renamed to `to`.
    pub fn rename(&mut self, source: &Stat, to: &Path) -> Ties {
        let mut ties = source.ties.clone();
        ties.history = (!ties.names().is_empty()).then(|| source.history());
        // Whatever had those names is replaced.
        let (replaced, others): (Vec<_>, Vec<_>) =
            source.ties.names().iter().partition(|name| is_within(name, &self.to));
        let (moved, staying): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|name| is_within(name, &self.from));
        replaced.iter().chain(&moved).for_each(|name| ties.remove_name(name));
        for name in moved.into_iter().filter_map(|name| self.to.join(name.below(&self.from)?).ok()) {
            ties.add_name(name);
        }
        for name in staying {
            let relisting = self.relistings.entry(name.clone()).or_default();
            relisting.gone.add_name(source.path.clone());
            relisting.new.add_name(to.clone());
        }
        ties
    }

    /// The ties of a new name of `source`.
    pub fn link(&mut self, source: &Stat, to: &Path) -> Ties {
        let mut ties = source.ties.clone();
        ties.history = Some(source.history());
        ties.remove_name(to);
        ties.add_name(source.path.clone());
        for name in source.ties.names().iter().chain([&source.path]).filter(|name| !is_within(name, &self.to))
        {
            self.relistings.entry(name.clone()).or_default().new.add_name(to.clone());
        }
        ties
    }

    /// What tells the other names. None of them has another edit in the same change.
    pub fn into_changes(self) -> impl Iterator<Item = (Path, Change)> {
        self.relistings.into_iter().map(|(path, relisting)| (path, relisting.to_change()))
    }
}
