//! Gives each write through an open file that a rename left behind a record in a [late file](plait_model::late).
//!
//! The write and the rename may arrive in either order, and the second of them finds the first. The new record has a
//! row at the position of each, and counts only in views that have both. So all replicas agree at every view.
//! One that may have pruned the write before the rename comes notes that, and is rebuilt if the rename ever counts.

use std::ops::Range;

use plait_model::change::Verb;
use plait_model::incarnation::{Incarnation, Write};
use plait_model::late::{Departure, Fate, Target, Writes};
use plait_model::lifespan::NEVER;
use plait_model::resend::Resent;
use plait_model::ties::Relisting;
use plait_model::{Change, Moved, OrderKey, Piece, Position, Time, codec, stored};
use rustc_hash::FxHashMap;

use crate::absent::Absent;
use crate::error::Result;
use crate::fold;
use crate::history::Reader;
use crate::key;
use crate::mask::Mask;
use crate::reclaim::Pruned;
use crate::record::{self, Record, Records, Sight};
use crate::table::{Cursor, Rows, Table};
use crate::unforwarded;
use crate::walk::{self, Walk};

/// A record that is not in the table yet.
pub struct Incoming<'a> {
    pub name: Vec<u8>,
    pub key: OrderKey,
    pub position: Position,
    pub verb: Verb,
    pub change: &'a [u8],
}

/// A record of a late file.
pub struct Kept {
    pub name: Vec<u8>,
    pub key: OrderKey,
    /// Of the write or the rename, whichever has just arrived, and of the other.
    pub positions: [Position; 2],
    /// If it may be forwarded: the name of the old path, and where its file began.
    pub file: Option<(Vec<u8>, OrderKey)>,
}

/// One whole departure.
pub struct Rename {
    time: Time,
    mask: Mask,
    /// What its mask has only because earlier renames took it.
    earlier: Mask,
    began: OrderKey,
    opening: OrderKey,
    pub position: Position,
    pub target: Option<Target>,
}

/// One record of a departure, and its target.
type Part = (OrderKey, Position, Option<Target>, Departure);

fn part(key: OrderKey, position: Position, change: &[u8]) -> Option<Part> {
    let change = stored::decode(change).ok()?;
    Some((key, position, change.target(key), change.departure()?.clone()))
}

impl Rename {
    /// Those that `parts` end, each with the number of its last part.
    fn all(parts: &[Part]) -> impl Iterator<Item = (usize, Self)> {
        let earlier: Vec<_> = parts.iter().filter(|(.., part)| !part.is_last).collect();
        let lasts = parts.iter().enumerate().filter(|(_, (.., part))| part.is_last);
        lasts.map(move |(number, last)| (number, Self::ended_by(last, &earlier)))
    }

    fn ended_by(whole @ (key, position, target, last): &Part, earlier: &[&Part]) -> Self {
        let (began, opening, mut mask) = (last.began, last.opening, Mask::default());
        let is_own =
            |(other, at, _, part): &&Part| other <= key && at.same_log(position) && part.began == began;
        let mut seen = Vec::new();
        for (key, .., part) in earlier.iter().copied().filter(is_own).chain([whole]) {
            mask.add(*key, &part.moved);
            seen.extend(&part.moved.seen);
        }
        seen.sort_unstable_by_key(|key: &OrderKey| (key.session, key.time));
        // A part that was sent again comes twice.
        seen.dedup();
        let lower = seen.windows(2).filter(|pair| pair[0].session == pair[1].session).map(|pair| pair[0]);
        let earlier = Mask::of(*key, &Moved { through: None, seen: lower.collect() });
        Self { time: key.time, mask, earlier, began, opening, position: *position, target: target.clone() }
    }

    /// Whether it took the file that began at `born`.
    pub fn took(&self, born: OrderKey) -> bool {
        born >= self.began && self.mask.takes_file(born) && !self.earlier.takes_file(born)
    }

    /// Whether the file that it took is the one for such a write. One at an offset has already lost to a rewrite.
    pub fn admits(&self, born: OrderKey, has_offset: bool) -> bool {
        let file = Incarnation::begun_at(self.began).rewritten_at(self.opening);
        self.took(born) && file.admits(Write { born, has_offset, is_renamed: false })
    }

    /// Whether it took this operation.
    pub fn has_seen(&self, key: OrderKey) -> bool {
        self.mask.hides(key)
    }

    /// Whether it took that file with this write.
    pub fn carries(&self, born: OrderKey, has_offset: bool, write: OrderKey) -> bool {
        self.admits(born, has_offset) && self.mask.hides(write)
    }

    /// Whether it took that file without this write.
    pub fn leaves(&self, born: OrderKey, has_offset: bool, write: OrderKey) -> bool {
        self.admits(born, has_offset) && !self.mask.hides(write)
    }

    /// The names of its late files, if it took the file from `old`.
    pub fn late_files(&self, old: &[u8]) -> [Vec<u8>; 2] {
        Writes::ALL.map(|writes| late_name(old, writes, self.time))
    }

    /// Whether a write that it left at `old` has been forwarded since.
    pub fn has_forwarded(
        &self,
        reader: Reader,
        old: &[u8],
        write: OrderKey,
        decided_by: &mut Vec<Position>,
    ) -> Result<bool> {
        let mut is_taken = false;
        for name in self.late_files(old).iter().filter(|_| self.target.is_some()) {
            let version = reader.version(name)?;
            if version.mask.hides(write) {
                decided_by.extend(&version.positions);
                is_taken = true;
            } else if record::has_beginning(reader.table, name, write, Absent::declared(&[]), |_| true)?.0 {
                // It is in this file, and only the other has moved on.
                return Ok(false);
            }
        }
        Ok(is_taken)
    }

    /// Whether the record, which came after its file began, ends some of that file without its knowledge.
    fn is_overtaken_by(&self, Record { key, change, .. }: &Record) -> bool {
        let took_too = |&seen: &OrderKey| {
            self.mask.last_of(seen.session).is_some_and(|own| self.took(own.min(seen)))
                || (seen.session == self.began.session && seen >= self.began)
        };
        !self.mask.hides(*key)
            && match change {
                Change::MovedAway(other) => {
                    other.through >= Some(self.began) || other.seen.iter().any(took_too)
                }
                change => fold::resets(change),
            }
    }

    /// Whether writes that it leaves may have been pruned. What supersedes them is pruned only under another such record.
    /// A record that is lost, or a rename that is undone, has superseded nothing.
    fn is_overtaken(&self, table: &dyn Table, name: &[u8], pruned: &Pruned) -> Result<bool> {
        if self.mask.highest().is_none() {
            return Ok(false);
        }
        let (view, lost) = (&pruned.by().floor.clone().into(), &pruned.lost());
        let (mut cursor, mut walk) = (Cursor::name(table, name)?, Walk::default());
        let mut records = Records::new(&mut cursor, name, Sight { view, lost })?;
        while let Some(row) = records.peek()?.filter(|(key, _)| *key > self.began) {
            if let Some(record) = records.take(row)?
                && !matches!(walk.pass_in_its_time(&record), walk::Fate::Undone(_))
                && self.is_overtaken_by(&record)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// The stored records of the path's departures above `low`. They are never pruned, for a file can stay open for any time.
fn stored_parts(table: &dyn Table, name: &[u8], low: OrderKey) -> Result<Vec<Part>> {
    let (mut cursor, mut parts) = (Cursor::name(table, &key::departures(name))?, Vec::new());
    while let Some((row, value)) = cursor.row() {
        let (key, position) = key::parse_record(row)?;
        if key < low {
            break;
        }
        parts.extend(value.get(1..).and_then(|change| part(key, position, change)));
        cursor.advance()?;
    }
    Ok(parts)
}

fn late_name(old: &[u8], writes: Writes, time: Time) -> Vec<u8> {
    let container = key::container_of(old);
    [container, &[0], writes.path(container, key::path_of(old), time).as_bytes(), &[0]].concat()
}

/// The path's departures above `low` that the view has.
pub fn renames(reader: Reader, name: &[u8], low: OrderKey) -> Result<Vec<Rename>> {
    renames_in(reader.table, reader.sight, name, low)
}

pub fn renames_in(table: &dyn Table, sight: Sight, name: &[u8], low: OrderKey) -> Result<Vec<Rename>> {
    let mut parts = stored_parts(table, name, low)?;
    parts.retain(|&(_, position, ..)| sight.has(position));
    Ok(Rename::all(&parts).map(|(_, rename)| rename).collect())
}

/// In any view or none.
pub fn stored_renames(table: &dyn Table, name: &[u8], low: OrderKey) -> Result<Vec<Rename>> {
    Ok(Rename::all(&stored_parts(table, name, low)?).map(|(_, rename)| rename).collect())
}

pub fn fate(
    reader: Reader,
    name: &[u8],
    born: OrderKey,
    write: Option<OrderKey>,
    decided_by: &mut Vec<Position>,
) -> Result<Fate> {
    let all = renames(reader, name, born)?;
    decided_by.extend(all.iter().map(|rename| rename.position));
    let Some(write) = write else {
        if !all.is_empty() {
            return Ok(Fate::Renamed);
        }
        let is_deleted = has_record_that(reader, name, is_removal, born..NEVER, decided_by)?;
        return Ok(if is_deleted { Fate::Deleted } else { Fate::Stays });
    };
    for rename in all.iter().filter(|rename| rename.took(born)) {
        if rename.mask.hides(write) || rename.has_forwarded(reader, name, write, decided_by)? {
            return Ok(Fate::Carried);
        }
    }
    // The others have moved later files.
    Ok(if all.iter().any(|rename| rename.began <= born) { Fate::Renamed } else { Fate::Stays })
}

/// A delete, or a removal of only what its writer had seen, as `rmdir` makes. One that names no key is a directory's arrival.
fn is_removal(value: &[u8]) -> bool {
    let change = || value.get(1..).and_then(|change| stored::decode(change).ok());
    match record::verb(value) {
        Some(Verb::MovedAway) => matches!(change(), Some(Change::MovedAway(it)) if it != Default::default()),
        verb => verb == Some(Verb::Delete),
    }
}

/// Whether the view has such a record between these two keys.
pub fn has_record(
    reader: Reader,
    name: &[u8],
    verbs: &[Verb],
    keys: Range<OrderKey>,
    decided_by: &mut Vec<Position>,
) -> Result<bool> {
    let counts = |value: &[u8]| record::verb(value).is_some_and(|it| verbs.contains(&it));
    has_record_that(reader, name, counts, keys, decided_by)
}

/// Whether the view has a put with a condition at or above this key.
pub fn has_condition(reader: Reader, name: &[u8], from: OrderKey) -> Result<bool> {
    let keys = crate::resent::before(from)..NEVER;
    has_record_that(reader, name, |value| record::condition(value).is_some(), keys, &mut Vec::new())
}

fn has_record_that(
    reader: Reader,
    name: &[u8],
    counts: impl Fn(&[u8]) -> bool,
    keys: Range<OrderKey>,
    decided_by: &mut Vec<Position>,
) -> Result<bool> {
    let mut cursor = Cursor::name(reader.table, name)?;
    while let Some((row, value)) = cursor.row() {
        if key::is_record(row) {
            let (key, position) = key::parse_record(row)?;
            if key <= keys.start {
                break;
            } else if key < keys.end && counts(value) && reader.sight.has(position) {
                decided_by.push(position);
                return Ok(true);
            }
        }
        cursor.advance()?;
    }
    Ok(false)
}

/// What a late file gets of a change. One that may be forwarded stays whole, and so do its bytes.
fn late_record(rename: &Rename, key: OrderKey, change: Change) -> Option<(Writes, Change)> {
    let file = |has_offset| if has_offset { Writes::Placed } else { Writes::Appended };
    let writes = match change.resend() {
        Some(writes) => writes.clone(),
        None if rename.target.is_some() => {
            let is_relisting = Relisting::of(&change.clone().split_file().0).is_some();
            Resent::of(key, change).filter(|_| !is_relisting).map(|write| [write].into_iter().collect())?
        }
        None => {
            let change = change.split_file().0;
            return (Piece::total_size(change.pieces()) > 0).then(|| (file(change.has_offset()), change));
        }
    };
    Some((file(writes.has_offset()), Change::Resend(writes)))
}

/// Finds the late writes that one feed brings about.
pub struct Finder<'a> {
    pub table: &'a dyn Table,
    pub rows: &'a mut Rows,
    pub pruned: &'a Pruned,
    pub kept: Vec<Kept>,
}

impl Finder<'_> {
    /// Adds rows for the feed's renames, and for the writes that turn out late. `was_written` tells whether the table
    /// may have writes through open files at a name.
    pub fn take(&mut self, feed: &[Incoming], was_written: impl Fn(&[u8]) -> bool) -> Result<()> {
        let mut by_name = FxHashMap::<_, Vec<_>>::default();
        feed.iter().for_each(|record| by_name.entry(&record.name[..]).or_default().push(record));
        for (name, records) in by_name {
            self.take_path(name, &records, was_written(name))?;
        }
        Ok(())
    }

    fn take_path(&mut self, name: &[u8], records: &[&Incoming], was_written: bool) -> Result<()> {
        let (mut parts, mut writes) = (Vec::new(), Vec::new());
        for &record @ &Incoming { key, position, verb, change, .. } in records {
            if let Verb::ToFile { born, how } = verb {
                writes.push((born, how.has_offset(), record));
            } else if let Some(part) = part(key, position, change) {
                let mut row = key::departures(name);
                key::push_record(&mut row, key, position);
                let mut plain = Change::Departed(part.3.clone().into());
                if let Some(target) = part.2.clone() {
                    plain = plain.leading_to(target);
                }
                self.rows.push(&row, &[&[record::NO_CHANGE], &codec::encode(&plain)]);
                parts.push(part);
            }
        }
        let began = parts.iter().map(|(.., part)| part.began).filter(|_| was_written);
        let Some(low) = writes.iter().map(|(born, ..)| *born).chain(began).min() else { return Ok(()) };
        let new = parts.len();
        parts.extend(stored_parts(self.table, name, low)?);
        for (number, rename) in Rename::all(&parts) {
            for &(born, has_offset, write) in &writes {
                if rename.leaves(born, has_offset, write.key)
                    && let Ok(change) = stored::decode(write.change)
                {
                    self.keep(name, &rename, write.key, [write.position, rename.position], change);
                }
            }
            if number < new && was_written {
                self.keep_stored(name, &rename)?;
                if rename.is_overtaken(self.table, name, self.pruned)? {
                    self.pruned.note_unmet(self.rows, rename.position);
                }
            }
        }
        Ok(())
    }

    fn keep_stored(&mut self, name: &[u8], rename: &Rename) -> Result<()> {
        let mut cursor = Cursor::name(self.table, name)?;
        while let Some((row, value)) = cursor.row() {
            if key::is_record(row) {
                let (key, position) = key::parse_record(row)?;
                if key <= rename.began {
                    break;
                }
                if let Some(Verb::ToFile { born, how }) = record::verb(value)
                    && rename.leaves(born, how.has_offset(), key)
                    && let Some(write) = Record::decode(key, position, value)
                    && let Ok(mut change) = stored::decode(&value[1..])
                {
                    let mut all = Vec::new();
                    write.pieces(self.table, name, 0..write.size(), |_, piece| {
                        all.push(piece);
                        true
                    })?;
                    change.pieces_mut().into_iter().for_each(|pieces| pieces.clone_from(&all));
                    self.keep(name, rename, key, [rename.position, position], change);
                }
            }
            cursor.advance()?;
        }
        Ok(())
    }

    fn keep(&mut self, old: &[u8], rename: &Rename, key: OrderKey, positions: [Position; 2], change: Change) {
        let Some((writes, change)) = late_record(rename, key, change) else { return };
        let (name, change) = (late_name(old, writes, rename.time), codec::encode(&change));
        for [position, partner] in [positions, [positions[1], positions[0]]] {
            let mut row = name.clone();
            key::push_late_record(&mut row, key, position, partner);
            self.rows.push(&row, &[&[record::INLINE], &change]);
        }
        let file = rename.target.as_ref().map(|_| (old.to_vec(), rename.began));
        if file.is_some() && self.kept.last().is_none_or(|last| last.file != file) {
            unforwarded::store(self.rows, old, rename.began, rename.position);
        }
        self.kept.push(Kept { name, key, positions, file });
    }
}
