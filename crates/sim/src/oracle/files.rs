//! What files hold at a view, worked out the slow and obvious way from the calls that were made.

use std::collections::BTreeMap;

use bytes::Bytes;
use plait_model::{OrderKey, Path};

use super::history::{OpId, OpSet};

/// What a call does to one path.
#[derive(Clone, Debug)]
pub enum Effect {
    Put(Bytes),
    Append(Bytes),
    WriteAt(usize, Bytes),
    Truncate(usize),
    Delete,
}

enum Entry {
    Effect(Effect),
    /// A rename took everything up to its view's last put or delete, and these operations.
    MovedAway(Option<OrderKey>, Vec<OrderKey>),
}

/// A path at one view.
#[derive(Default)]
pub struct State<'a> {
    /// What makes up the file, in order. Empty if there is none.
    writes: Vec<(OrderKey, OpId, &'a Effect)>,
    /// The last delete, if it hides something.
    delete: Option<OpId>,
}

impl State<'_> {
    /// The size and the last operation, if the file exists.
    pub fn stat(&self) -> Option<(u64, OrderKey)> {
        let size = self.writes.iter().fold(0, |size, (.., effect)| match effect {
            Effect::Put(data) | Effect::Append(data) => size + data.len(),
            Effect::WriteAt(offset, data) => size.max(offset + data.len()),
            Effect::Truncate(size) => *size,
            Effect::Delete => 0,
        });
        self.writes.last().map(|&(key, ..)| (size as u64, key))
    }

    pub fn bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (.., effect) in &self.writes {
            match effect {
                Effect::Put(data) | Effect::Append(data) => bytes.extend_from_slice(data),
                Effect::WriteAt(offset, data) => {
                    bytes.resize(bytes.len().max(offset + data.len()), 0);
                    bytes[*offset..][..data.len()].copy_from_slice(data);
                }
                Effect::Truncate(size) => bytes.resize(*size, 0),
                Effect::Delete => bytes.clear(),
            }
        }
        bytes
    }

    pub fn writers(&self) -> impl Iterator<Item = OpId> {
        self.writes.iter().map(|&(_, op, _)| op)
    }
}

#[derive(Default)]
pub struct Files(BTreeMap<Path, BTreeMap<OrderKey, (OpId, Entry)>>);

impl Files {
    pub fn add(&mut self, path: Path, key: OrderKey, op: OpId, effect: Effect) {
        self.0.entry(path).or_default().insert(key, (op, Entry::Effect(effect)));
    }

    /// Adds a rename of a file or a directory, as `view` shows it.
    pub fn add_rename(&mut self, from: &Path, to: &Path, view: &OpSet, key: OrderKey, op: OpId) {
        for path in self.at_or_below(from).cloned().collect::<Vec<_>>() {
            let state = self.state_at(&path, view);
            if state.stat().is_some() {
                // The last put counts even if an earlier rename took it, which shows if that one is declared lost.
                let shown: Vec<_> =
                    self.entries(&path).filter(|&(_, op, _)| view.has_at(op, &path)).collect();
                let through = shown.iter().filter_map(|&(key, _, entry)| match entry {
                    Entry::Effect(Effect::Put(_) | Effect::Delete) => Some(key),
                    Entry::Effect(_) => None,
                    Entry::MovedAway(through, _) => *through,
                });
                let is_seen = |key: &OrderKey| {
                    state.writes.iter().any(|(last, ..)| last.session == key.session && key <= last)
                };
                let moved = Entry::MovedAway(
                    through.max(),
                    shown.iter().map(|&(key, ..)| key).filter(is_seen).collect(),
                );
                let target = path.below(from).map_or(Ok(to.clone()), |rest| to.join(rest));
                self.add(target.expect("the path is short"), key, op, Effect::Put(state.bytes().into()));
                self.0.entry(path).or_default().insert(key, (op, moved));
            }
        }
    }

    /// The paths there that anyone has ever written.
    pub fn at_or_below<'a>(&'a self, dir: &'a Path) -> impl Iterator<Item = &'a Path> {
        self.0.keys().filter(move |path| *path == dir || path.below(dir).is_some())
    }

    fn entries(&self, path: &Path) -> impl Iterator<Item = (OrderKey, OpId, &Entry)> {
        self.0.get(path).into_iter().flatten().map(|(&key, (op, entry))| (key, *op, entry))
    }

    pub fn state_at(&self, path: &Path, view: &OpSet) -> State<'_> {
        self.state(path, |op| view.has_at(op, path))
    }

    pub fn state(&self, path: &Path, shows: impl Fn(OpId) -> bool) -> State<'_> {
        let entries: Vec<_> = self.entries(path).filter(|&(_, op, _)| shows(op)).collect();
        let is_moved = |key| {
            entries.iter().any(|(.., entry)| {
                matches!(entry, Entry::MovedAway(through, above) if Some(key) <= *through || above.contains(&key))
            })
        };
        let mut state = State::default();
        for &(key, op, entry) in entries.iter().filter(|&&(key, ..)| !is_moved(key)) {
            match entry {
                Entry::MovedAway(..) => {}
                Entry::Effect(Effect::Delete) => {
                    let hides = state.delete.is_some() || !state.writes.is_empty();
                    state = State { writes: Vec::new(), delete: hides.then_some(op) };
                }
                Entry::Effect(put @ Effect::Put(_)) => {
                    state = State { writes: vec![(key, op, put)], delete: None };
                }
                Entry::Effect(effect) => state.writes.push((key, op, effect)),
            }
        }
        state
    }

    /// The operations that a reader of the path can tell from what it gets.
    pub fn evident(&self, path: &Path, view: &OpSet) -> Vec<OpId> {
        let state = self.state_at(path, view);
        let matters = |&(_, rename, entry): &(_, OpId, &Entry)| {
            let without = || self.state(path, |op| view.has_at(op, path) && op != rename);
            matches!(entry, Entry::MovedAway(..))
                && view.has(rename)
                && !without().writers().eq(state.writers())
        };
        let renames = self.entries(path).filter(matters).map(|(_, op, _)| op);
        renames.chain(state.writers()).chain(state.delete).collect()
    }
}
