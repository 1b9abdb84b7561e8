//! One kind of lock on one inode: who has it in this mount, and what the site has granted for it.

use std::collections::BTreeMap;

use plait_client::{LockKey, Span};
use plait_model::query::Lineage;

use super::keys::Key;
use crate::owners::Owners;

#[derive(Default)]
pub struct Held {
    /// See [`Keys::name`](super::keys::Keys::name).
    pub name: Option<LockKey>,
    pub owners: Owners,
    /// It has each key under which the site may have granted something.
    granted: BTreeMap<Key, Vec<Span>>,
    /// Numbers a close that may be about to end it.
    pub closing: Option<u64>,
    /// The file had this lineage and size while the lock still stood.
    pub read: Option<(Lineage, u64)>,
    /// The lineage and size in which another site's [database](super::databases) was locked for reading.
    pub committed: Option<(Lineage, u64)>,
    /// A database's [mark of use](super::shared_memory), held here without a break since no other mount had it.
    pub first_use: Option<Span>,
}

fn common(a: Span, b: Span) -> Option<Span> {
    let (first, last, exclusive) = (a.first.max(b.first), a.last.min(b.last), a.exclusive && b.exclusive);
    (first <= last).then_some(Span::new(first, last, exclusive))
}

impl Held {
    pub fn new(name: Option<LockKey>) -> Self {
        Self { name, ..Self::default() }
    }

    pub fn keys(&self) -> Vec<LockKey> {
        let mut keys: Vec<_> = self.granted.keys().map(|key| key.lock).collect();
        keys.dedup();
        keys
    }

    /// What it needs of the site's lock under `key`.
    pub fn spans_at(&self, key: LockKey) -> impl Iterator<Item = Span> {
        let granted = self.granted.iter().filter(move |(it, _)| it.lock == key);
        granted.flat_map(|(key, spans)| spans.iter().map(|&span| key.narrow(span)))
    }

    /// Whether the site has granted something that a lock under `key` would meet.
    pub fn meets(&self, key: Key) -> bool {
        self.spans_at(key.lock).any(|span| span.of.meets(&key.of))
    }

    /// What the owners have, and the site has not granted under `key`.
    pub fn lacking_at(&self, key: Key) -> Vec<Span> {
        let granted: Vec<_> = self.spans_at(key.lock).filter(|span| span.of.covers(&key.of)).collect();
        self.owners.spans().filter(|&span| granted.iter().all(|&it| common(it, span) != Some(span))).collect()
    }

    /// Comes before a call, which may be dropped just as the site grants it.
    pub fn ask(&mut self, key: Key) {
        self.granted.entry(key).or_default();
    }

    /// Whether the grant is new.
    pub fn note(&mut self, key: Key, span: Span) -> bool {
        let granted = self.granted.entry(key).or_default();
        let is_new = !granted.contains(&span);
        granted.extend(is_new.then_some(span));
        is_new
    }

    /// Notes as much of a grant as the owners still have.
    pub fn note_owned(&mut self, key: Key, span: Span) {
        let owned: Vec<_> = self.owners.spans().filter_map(|it| common(it, span)).collect();
        owned.into_iter().for_each(|span| _ = self.note(key, span));
    }

    pub fn take_back(&mut self, keys: &[Key], span: Span) {
        let noted = self.granted.iter_mut().filter(|(key, _)| keys.contains(key));
        noted.for_each(|(_, granted)| granted.retain(|it| *it != span));
    }

    /// Drops the keys that a failed attempt has added to those `before` it. Whether nothing at all is left.
    pub fn forget_unused(&mut self, before: &[LockKey]) -> bool {
        self.granted.retain(|key, granted| !granted.is_empty() || before.contains(&key.lock));
        self.granted.is_empty() && self.owners.is_empty()
    }

    pub fn lose_name(&mut self, key: LockKey) {
        self.name.take_if(|name| *name == key);
        self.granted.entry(Key::name(key)).and_modify(Vec::clear);
    }

    /// Keeps only what an owner has. Spans that the owners have joined become one.
    pub fn trim(&mut self) {
        self.first_use.take_if(|mark| !self.owners.any(|_, span| span.overlaps(mark)));
        self.committed.take_if(|_| !self.owners.spans().any(super::databases::is_read));
        self.granted.retain(|_, granted| {
            granted.sort_unstable();
            let mut kept = Vec::new();
            for owned in self.owners.spans() {
                let mut parts = Vec::<Span>::new();
                for part in granted
                    .iter()
                    .filter_map(|&it| common(it, owned))
                    .filter(|it| it.exclusive == owned.exclusive)
                {
                    match parts.last_mut().filter(|last| part.first <= last.last.saturating_add(1)) {
                        Some(last) => last.last = last.last.max(part.last),
                        None => parts.push(part),
                    }
                }
                kept.extend(parts);
            }
            kept.sort_unstable();
            kept.dedup();
            *granted = kept;
            !granted.is_empty()
        });
    }
}
