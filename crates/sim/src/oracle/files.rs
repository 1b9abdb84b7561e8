//! What files hold at a view, worked out the slow and obvious way from the calls that were made.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use plait_model::late::{self, Writes};
use plait_model::query::Stat;
use plait_model::{Attrs, Kind, Meta, OrderKey, Path, Ranges, Time};

use super::history::{OpId, OpSet};

/// What a call does to one path.
#[derive(Clone, Debug)]
pub enum Effect {
    Put(Bytes),
    Append(Bytes),
    WriteAt(usize, Bytes),
    Truncate(usize),
    /// Opening with `O_TRUNC`.
    Rewrite,
    /// The truncation that beats a rewrite. It goes only through an open file.
    TruncateToZero,
    Delete,
    /// A mode, a time, and a value or none for one key of the metadata.
    SetAttrs(Option<u16>, Option<i64>, (String, Option<String>)),
    /// The same through an open file, which began with this key.
    ToFile(OrderKey, Box<Effect>),
}

impl Effect {
    /// What it names, if it goes through an open file and counts on the bytes before some offset.
    fn places_in(&self) -> Option<OrderKey> {
        let Effect::ToFile(born, effect) = self else { return None };
        matches!(**effect, Effect::WriteAt(..) | Effect::Truncate(1..)).then_some(*born)
    }
}

enum Entry {
    /// Only a put and a late write have attributes.
    Effect(Effect, Attrs),
    /// A rename took everything up to its view's last put or delete, and these operations.
    MovedAway(Option<OrderKey>, Vec<OrderKey>),
    /// What a view has in the place of a rename whose bytes are lost.
    Undone,
}

/// What the checkers compare of a file, beside its bytes.
#[derive(Clone, Debug, PartialEq)]
pub struct Summary {
    size: u64,
    last: OrderKey,
    born: Option<OrderKey>,
    mode: u16,
    mtime: i64,
    meta: Meta,
}

impl Summary {
    /// `None` for a directory.
    pub fn of(stat: &Stat) -> Option<Self> {
        let Stat { size, mode, mtime, ref meta, last, lineage, .. } = *stat;
        Some(Self { size, last: last?, born: lineage.born, mode, mtime, meta: meta.clone() })
    }
}

/// A path at one view.
#[derive(Default)]
pub struct State<'a> {
    /// What makes up the file, in order. Empty if there is none.
    writes: Vec<(OrderKey, OpId, &'a Effect)>,
    /// Those that it began with.
    attrs: Option<&'a Attrs>,
    /// The last delete, if it hides something.
    delete: Option<OpId>,
    /// Changes of attributes since then that found no file, and renames that were undone.
    idle: Vec<OrderKey>,
    /// The file's last rewrite, and what the last writer names who has emptied the file since then, or by that.
    rewritten: Option<(OrderKey, OrderKey)>,
}

impl State<'_> {
    /// What is left of an effect whose bytes are lost. It takes the place of no bytes that the file has.
    fn without_lost_bytes<'a>(
        &self,
        effect: &'a Effect,
        is_sparse: impl Fn(OpId) -> bool,
    ) -> Option<&'a Effect> {
        static NOTHING: Effect = Effect::Append(Bytes::new());
        let size_before = |at| State { writes: self.writes[..at].to_vec(), ..State::default() }.bytes().len();
        let leaves_hole = |(at, &(_, op, effect)): (usize, &(_, _, &Effect))| match effect {
            Effect::WriteAt(end, _) | Effect::Truncate(end) => *end > size_before(at),
            _ => is_sparse(op),
        };
        let inner = if let Effect::ToFile(_, inner) = effect { inner } else { effect };
        match inner {
            Effect::Append(_) => Some(&NOTHING),
            Effect::Put(_) if !self.writes.is_empty() => None,
            Effect::WriteAt(offset, data) if offset + data.len() <= self.bytes().len() => {
                self.writes.iter().enumerate().any(leaves_hole).then_some(effect)
            }
            _ => Some(effect),
        }
    }

    /// `None` unless the file exists.
    pub fn summary(&self) -> Option<Summary> {
        let (born, last) = (Some(self.writes.first()?.0), self.writes.last()?.0);
        let Attrs { mode, mtime: given, meta, .. } = self.attrs.cloned().unwrap_or_default();
        let mode = mode.unwrap_or(Kind::File.default_mode());
        let mut file = Summary { size: 0, last, born, mode, mtime: 0, meta };
        for &(key, _, effect) in &self.writes {
            let (size, time) = (file.size as usize, key.time as i64);
            let (size, mtime) = match effect {
                Effect::Put(data) => (data.len(), given.unwrap_or(time)),
                Effect::Append(data) => (size + data.len(), time),
                Effect::WriteAt(offset, data) => (size.max(offset + data.len()), time),
                Effect::Truncate(size) => (*size, time),
                Effect::SetAttrs(mode, mtime, (name, value)) => {
                    file.mode = mode.unwrap_or(file.mode);
                    file.meta.remove(name);
                    file.meta.extend(value.clone().map(|value| (name.clone(), value)));
                    (size, mtime.unwrap_or(file.mtime))
                }
                Effect::Delete | Effect::ToFile(..) | Effect::Rewrite | Effect::TruncateToZero => {
                    unreachable!("the fold keeps none of these")
                }
            };
            (file.size, file.mtime) = (size as u64, mtime);
        }
        Some(file)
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
                _ => {}
            }
        }
        bytes
    }

    /// The parts of the data of `op` that later writes have neither covered nor cut off.
    pub fn left_of(&self, op: OpId) -> Ranges {
        let (mut left, mut start, mut size) = (Ranges::default(), 0, 0);
        for &(_, writer, effect) in &self.writes {
            let (at, len) = match effect {
                Effect::Put(data) | Effect::Append(data) => (size, data.len() as u64),
                Effect::WriteAt(offset, data) => (*offset as u64, data.len() as u64),
                Effect::Truncate(to) => {
                    size = *to as u64;
                    left.remove(size..u64::MAX);
                    continue;
                }
                _ => continue,
            };
            size = size.max(at + len);
            left.remove(at..at + len);
            if writer == op {
                start = at;
                left.insert(at..at + len);
            }
        }
        left.iter().map(|range| range.start - start..range.end - start).collect()
    }

    pub fn writers(&self) -> impl Iterator<Item = OpId> {
        self.writes.iter().map(|&(_, op, _)| op)
    }
}

impl Entry {
    fn moves(&self, key: OrderKey) -> bool {
        matches!(self, Entry::MovedAway(through, above) if Some(key) <= *through || above.contains(&key))
    }

    /// Likewise for a write that the rename may not have been shown, though it has a later one of that session.
    fn passes(&self, key: OrderKey) -> bool {
        self.moves(key)
            || matches!(self, Entry::MovedAway(_, above) if above.iter().any(|it| it.session == key.session && key < *it))
    }
}

/// A rename from a path.
#[derive(Clone)]
struct Departure {
    renamed: OrderKey,
    /// Where its file began.
    began: OrderKey,
    /// Writes at offsets that name something earlier had lost to a rewrite.
    opening: OrderKey,
    /// The renames from there that its view had.
    earlier: Vec<OrderKey>,
    /// It stays in its container, so late truncations wait to be forwarded too.
    has_target: bool,
}

/// A write through an open file at `old`, which a rename of that file did not see.
struct Late {
    old: Path,
    key: OrderKey,
    write: OpId,
    rename: OpId,
    entry: Entry,
}

#[derive(Default)]
pub struct Files {
    entries: BTreeMap<Path, BTreeMap<OrderKey, (OpId, Entry)>>,
    departures: BTreeMap<Path, Vec<Departure>>,
    /// The renames whose file had each operation.
    carriers: BTreeMap<OpId, Vec<OpId>>,
    /// By the late file that keeps them.
    late: BTreeMap<Path, Vec<Late>>,
    /// The paths at which each operation names bytes that are declared lost, and those where it has holes.
    pub metadata_only: BTreeMap<OpId, Vec<Path>>,
    pub sparse: BTreeMap<OpId, Vec<Path>>,
    /// The paths from which each rename took bytes that were declared lost afterwards, and when.
    pub lost_moved_data: BTreeMap<(OpId, Path), Time>,
    /// The keys of what is declared lost, and of its causal past. Only those may be absent under their effects.
    pub orphans: BTreeSet<OrderKey>,
}

/// A rename or a copy, of a file or a directory.
#[derive(Clone)]
pub struct Relocation {
    pub from: Path,
    /// `None` for another container.
    pub to: Option<Path>,
    pub keeps_source: bool,
}

impl Files {
    pub fn add(&mut self, path: Path, key: OrderKey, op: OpId, effect: Effect, attrs: Attrs) {
        self.entries.entry(path.clone()).or_default().insert(key, (op, Entry::Effect(effect, attrs)));
        for departure in self.departures.get(&path).cloned().unwrap_or_default() {
            self.keep_if_late(&path, key, &departure);
        }
    }

    fn keep_if_late(&mut self, old: &Path, key: OrderKey, departure: &Departure) {
        let Departure { renamed, began, opening, ref earlier, has_target } = *departure;
        let (&(write, ref entry), &(rename, ref moved)) =
            (&self.entries[old][&key], &self.entries[old][&renamed]);
        let Entry::Effect(Effect::ToFile(born, effect), _) = entry else { return };
        let (writes, effect) = match &**effect {
            Effect::TruncateToZero | Effect::Truncate(_) if !has_target => return,
            Effect::TruncateToZero | Effect::Truncate(0) => (Writes::Appended, &Effect::Truncate(0)),
            effect @ Effect::Append(_) => (Writes::Appended, effect),
            effect @ (Effect::WriteAt(..) | Effect::Truncate(_)) if *born >= opening => {
                (Writes::Placed, effect)
            }
            _ => return,
        };
        let had_left = earlier.iter().any(|rename| self.entries[old][rename].1.passes(*born));
        if began <= *born && !had_left && moved.passes(*born) && !moved.passes(key) {
            let entry =
                Entry::Effect(Effect::clone(effect), Attrs { mode: Some(late::MODE), ..Attrs::default() });
            let path =
                writes.path(crate::users::container().as_str().as_bytes(), old.as_bytes(), renamed.time);
            self.entries.entry(path.clone()).or_default();
            self.late.entry(path).or_default().push(Late { old: old.clone(), key, write, rename, entry });
        }
    }

    /// The path of a record of `op`, and the late files that may have it too.
    pub fn places<'a>(&'a self, path: &'a Path, op: OpId) -> impl Iterator<Item = &'a Path> {
        let late = self.late.iter().filter(move |(_, late)| late.iter().any(|it| it.write == op));
        late.map(|(path, _)| path).chain([path])
    }

    /// All that was done to the path, in order. A rename from there has no effect of its own.
    pub fn writes(&self, path: &Path) -> Vec<(OrderKey, OpId, Option<&Effect>)> {
        let writes = self.entries(path).map(|(key, op, entry)| match entry {
            Entry::Effect(effect, _) => (key, op, Some(effect)),
            Entry::MovedAway(..) | Entry::Undone => (key, op, None),
        });
        writes.collect()
    }

    /// The operations on the path that `view` has in its file or in a late one, or that a rename has taken.
    pub fn placed(&self, path: &Path, view: &OpSet) -> OpSet {
        let (mut placed, shown) = (OpSet::default(), self.shown(path, |op, at| view.has_at(op, at)));
        placed.extend(self.state_at(path, view).writers());
        let is_taken = |key| shown.iter().any(|(.., entry)| entry.passes(key));
        let is_late = |op| self.renames_that_missed(op).any(|rename| view.has_at(rename, path));
        // A rename takes no write along that had lost to a rewrite.
        let is_rewritten = shown.iter().any(|(.., entry)| matches!(entry, Entry::Effect(Effect::Rewrite, _)));
        let may_have_lost =
            |entry: &Entry| is_rewritten && matches!(entry, Entry::Effect(it, _) if it.places_in().is_some());
        let is_placed =
            |&&(key, op, entry): &&(_, _, &Entry)| (is_taken(key) && !may_have_lost(entry)) || is_late(op);
        placed.extend(shown.iter().filter(is_placed).map(|&(_, op, _)| op));
        placed
    }

    /// Whether the write with this key found its file gone or rewritten, in what `view` has up to that key, and no
    /// rename has put it in another file.
    pub fn is_void(&self, path: &Path, view: &OpSet, key: OrderKey, op: OpId) -> bool {
        let mut before = self.shown(path, |op, at| view.has_at(op, at));
        before.retain(|&(other, ..)| other <= key);
        let took = self.carriers.get(&op).into_iter().flatten().copied();
        !self.fold(path, before).writers().any(|it| it == op)
            && !took.chain(self.renames_that_missed(op)).any(|rename| view.has_at(rename, path))
    }

    /// The renames that have put `op` in a late file.
    pub fn renames_that_missed(&self, op: OpId) -> impl Iterator<Item = OpId> {
        self.late.values().flatten().filter(move |it| it.write == op).map(|it| it.rename)
    }

    /// The operations at, below and above a path.
    pub fn ops_near(&self, path: &Path) -> impl Iterator<Item = OpId> {
        let near = self
            .entries
            .iter()
            .filter(move |(it, _)| *it == path || it.below(path).or(path.below(it)).is_some());
        near.flat_map(|(_, entries)| entries.values().map(|&(op, _)| op))
    }

    /// Adds a relocation of what `view` shows.
    pub fn relocate(&mut self, relocation: &Relocation, view: &OpSet, key: OrderKey, op: OpId) {
        let Relocation { from, to, keeps_source } = relocation;
        for path in self.at_or_below(from).cloned().collect::<Vec<_>>() {
            let state = self.state_at(&path, view);
            let Some(Summary { mode, mtime, meta, born, .. }) = state.summary() else { continue };
            let opening = state.rewritten.map(|(_, last)| last).or(born).expect("it exists");
            // The last put counts even if an earlier rename took it, which shows if that one is declared lost.
            let shown: Vec<_> = self.shown(&path, |op, at| view.has_at(op, at));
            let through = shown.iter().filter_map(|&(key, _, entry)| match entry {
                Entry::Effect(Effect::Put(_) | Effect::Delete, _) => Some(key),
                Entry::Effect(..) | Entry::Undone => None,
                Entry::MovedAway(through, _) => *through,
            });
            let is_seen = |key: &OrderKey| {
                let mut applied = state.writes.iter().map(|(key, ..)| key).chain(&state.idle);
                applied.any(|last| last.session == key.session && key <= last)
            };
            let moved =
                Entry::MovedAway(through.max(), shown.iter().map(|&(key, ..)| key).filter(is_seen).collect());
            let earlier = shown.iter().filter(|(.., entry)| matches!(entry, Entry::MovedAway(..)));
            let earlier = earlier.map(|&(key, ..)| key).collect();
            let carried: Vec<_> = state.writers().collect();
            if let Some(to) = to {
                let target = path.below(from).map_or(Ok(to.clone()), |rest| to.join(rest));
                let attrs = Attrs { kind: Kind::File, mode: Some(mode), mtime: Some(mtime), meta };
                self.add(
                    target.expect("the path is short"),
                    key,
                    op,
                    Effect::Put(state.bytes().into()),
                    attrs,
                );
            }
            if !keeps_source {
                carried.into_iter().for_each(|write| self.carriers.entry(write).or_default().push(op));
                let departure = Departure {
                    renamed: key,
                    began: born.expect("it exists"),
                    opening,
                    earlier,
                    has_target: to.is_some(),
                };
                let entries = self.entries.entry(path.clone()).or_default();
                entries.insert(key, (op, moved));
                for write in entries.keys().copied().collect::<Vec<_>>() {
                    self.keep_if_late(&path, write, &departure);
                }
                self.departures.entry(path).or_default().push(departure);
            }
        }
    }

    /// The paths there that anyone has ever written.
    pub fn at_or_below<'a>(&'a self, dir: &'a Path) -> impl Iterator<Item = &'a Path> {
        self.entries.keys().filter(move |path| *path == dir || path.below(dir).is_some())
    }

    fn entries(&self, path: &Path) -> impl Iterator<Item = (OrderKey, OpId, &Entry)> {
        self.entries.get(path).into_iter().flatten().map(|(&key, (op, entry))| (key, *op, entry))
    }

    /// In order. `shows` tells whether a view has what an operation does to a path.
    fn shown(&self, path: &Path, shows: impl Fn(OpId, &Path) -> bool) -> Vec<(OrderKey, OpId, &Entry)> {
        let mut shown: Vec<_> = self.entries(path).filter(|&(_, op, _)| shows(op, path)).collect();
        for Late { old, key, write, rename, entry } in self.late.get(path).into_iter().flatten() {
            if shows(*write, old) && shows(*rename, old) && !shown.iter().any(|(.., it)| it.passes(*key)) {
                shown.push((*key, *write, entry));
            }
        }
        shown.sort_by_key(|&(key, ..)| key);
        // Renames with one stamp share their late file.
        shown.dedup_by_key(|&mut (key, ..)| key);
        for at in (0..shown.len()).rev().filter(|_| !self.lost_moved_data.is_empty()) {
            if self.is_undone(path, shown[at].1, &shown[at + 1..]) {
                shown[at].2 = &Entry::Undone;
            }
        }
        shown
    }

    /// Whether `op` took lost bytes from the path, and none of what came `later` made use of the room.
    fn is_undone(&self, path: &Path, op: OpId, later: &[(OrderKey, OpId, &Entry)]) -> bool {
        let Some(&declared) = self.lost_moved_data.get(&(op, path.clone())) else { return false };
        !later.iter().any(|&(key, op, entry)| match entry {
            Entry::MovedAway(..) => true,
            Entry::Effect(
                Effect::Append(_) | Effect::WriteAt(..) | Effect::Truncate(_) | Effect::Rewrite,
                _,
            ) => key.time <= declared && !self.metadata_only.contains_key(&op),
            _ => false,
        })
    }

    pub fn state_at(&self, path: &Path, view: &OpSet) -> State<'_> {
        self.fold(path, self.shown(path, |op, at| view.has_at(op, at)))
    }

    pub fn state(&self, path: &Path, shows: impl Fn(OpId) -> bool) -> State<'_> {
        self.fold(path, self.shown(path, |op, _| shows(op)))
    }

    fn fold<'a>(&self, path: &Path, entries: Vec<(OrderKey, OpId, &'a Entry)>) -> State<'a> {
        let is_moved = |key| entries.iter().any(|(.., entry)| entry.moves(key));
        let is_lost = |born| {
            let is_metadata_only = |op| self.metadata_only.get(&op).is_some_and(|paths| paths.contains(path));
            match entries.iter().find(|&&(key, ..)| key == born) {
                Some(&(_, op, it)) => matches!(it, Entry::Effect(Effect::Put(_), _)) && is_metadata_only(op),
                None => self.orphans.contains(&born),
            }
        };
        let mut state = State::default();
        for &(key, op, entry) in entries.iter().filter(|&&(key, ..)| !is_moved(key)) {
            state.idle.extend(matches!(entry, Entry::Undone).then_some(key));
            let Entry::Effect(effect, attrs) = entry else { continue };
            let began = state.writes.first().map(|&(key, ..)| key);
            if let Effect::ToFile(born, _) = effect
                && (began.is_none_or(|began| began > *born)
                    || is_moved(*born)
                    || (began != Some(*born) && is_lost(*born)))
            {
                continue;
            }
            if let Some((born, (rewritten, last))) = effect.places_in().zip(state.rewritten)
                && born <= rewritten
                && born != last
            {
                continue;
            }
            let effect = match self.metadata_only.get(&op) {
                Some(paths) if paths.contains(path) || !matches!(effect, Effect::Put(_)) => {
                    let is_sparse = |op| self.sparse.get(&op).is_some_and(|paths| paths.contains(path));
                    let Some(effect) = state.without_lost_bytes(effect, is_sparse) else { continue };
                    effect
                }
                _ => effect,
            };
            match effect {
                Effect::Delete => {
                    let hides = state.delete.is_some() || began.is_some();
                    state = State { delete: hides.then_some(op), ..State::default() };
                }
                Effect::Put(_) => {
                    state = State { writes: vec![(key, op, effect)], attrs: Some(attrs), ..State::default() };
                }
                Effect::Rewrite => {
                    state.attrs = state.attrs.or(began.is_none().then_some(attrs));
                    state.rewritten = Some((key, key));
                    state.writes.push((key, op, &Effect::Truncate(0)));
                }
                Effect::ToFile(born, effect) if matches!(**effect, Effect::TruncateToZero) => {
                    state.rewritten = state.rewritten.map(|(rewritten, _)| (rewritten, rewritten.min(*born)));
                    state.writes.push((key, op, &Effect::Truncate(0)));
                }
                Effect::ToFile(_, effect) => state.writes.push((key, op, effect)),
                Effect::SetAttrs(..) if began.is_none() => state.idle.push(key),
                _ => {
                    state.attrs = state.attrs.or(began.is_none().then_some(attrs));
                    state.writes.push((key, op, effect));
                }
            }
        }
        state
    }

    /// The operations that a reader of the path can tell from what it gets.
    pub fn evident(&self, path: &Path, view: &OpSet) -> Vec<OpId> {
        let state = self.state_at(path, view);
        let matters = |&(_, rename, entry): &(_, OpId, &Entry)| {
            let without = || self.fold(path, self.shown(path, |op, at| view.has_at(op, at) && op != rename));
            matches!(entry, Entry::MovedAway(..))
                && view.has(rename)
                && !without().writers().eq(state.writers())
        };
        let renames = self.entries(path).filter(matters).map(|(_, op, _)| op);
        renames.chain(state.writers()).chain(state.delete).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_loss_of_its_own_beginning_voids_a_write_to_an_open_file() {
        let (mut files, path) = (Files::default(), Path::file("f").unwrap());
        let key = |time| OrderKey { time, session: 1 };
        let append = Effect::ToFile(key(2), Effect::Append("c".into()).into());
        for (op, effect) in [Effect::Put("a".into()), Effect::Put("b".into()), append].into_iter().enumerate()
        {
            files.add(path.clone(), key(op as Time + 1), op, effect, Attrs::default());
        }
        for (orphan, bytes) in [(9, "ac"), (2, "a")] {
            files.orphans = [key(orphan)].into();
            assert_eq!(files.state(&path, |op| op != 1).bytes(), bytes.as_bytes());
        }
    }
}
