//! One kind of lock on one inode: who has it in this mount, and under which paths the site knows it.

use std::collections::BTreeMap;

use plait_client::{LockKey, LockKind, Path, Span};
use plait_model::query::Lineage;

use crate::owners::Owners;

pub struct Held {
    /// Here the site has granted all that the owners have. It stays while any of that is held.
    pub path: Path,
    pub owners: Owners,
    /// What it has granted under the file's other names.
    pub elsewhere: BTreeMap<Path, Vec<Span>>,
    /// Numbers a close that may be about to end it.
    pub closing: Option<u64>,
    /// The file had this lineage and size while the lock still stood.
    pub read: Option<(Lineage, u64)>,
}

fn common(a: Span, b: Span) -> Option<Span> {
    let (first, last, exclusive) = (a.first.max(b.first), a.last.min(b.last), a.exclusive && b.exclusive);
    (first <= last).then_some(Span { first, last, exclusive })
}

impl Held {
    pub fn new(path: Path) -> Self {
        Self { path, owners: Owners::default(), elsewhere: BTreeMap::new(), closing: None, read: None }
    }

    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        [&self.path].into_iter().chain(self.elsewhere.keys())
    }

    pub fn keys(&self, kind: LockKind) -> Vec<LockKey> {
        self.paths().map(|path| LockKey::new(kind, path)).collect()
    }

    /// What it needs of the site's lock on `path`.
    pub fn spans_at(&self, path: &Path) -> Vec<Span> {
        match self.path == *path {
            true => self.owners.spans().collect(),
            false => self.elsewhere.get(path).cloned().unwrap_or_default(),
        }
    }

    /// What the owners have, and the site has not granted under `path`.
    pub fn lacking_at(&self, path: &Path) -> Vec<Span> {
        let granted = self.spans_at(path);
        self.owners.spans().filter(|&span| granted.iter().all(|&it| common(it, span) != Some(span))).collect()
    }

    /// Keeps under the other names only what an owner has.
    pub fn trim(&mut self) {
        self.elsewhere.retain(|_, granted| {
            let parts =
                self.owners.spans().flat_map(|span| granted.iter().filter_map(move |&it| common(it, span)));
            *granted = parts.collect();
            granted.sort_unstable();
            granted.dedup();
            !granted.is_empty()
        });
    }
}
