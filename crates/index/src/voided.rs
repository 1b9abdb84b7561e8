//! Notes the writes that are void, so that the status can list them: those through open files that came too late
//! for their file, and those by path that met a link or a directory.
//!
//! A write and the record that voids it may arrive in either order, and the second of them finds the first.

use std::collections::BTreeMap;

use plait_model::change::Verb;
use plait_model::codec::Damaged;
use plait_model::ids::DAY;
use plait_model::query::Voided;
use plait_model::{Change, Kind, OrderKey, Position, Time};
use rustc_hash::FxHashMap;

use crate::error::Result;
use crate::fold::Mask;
use crate::key;
use crate::marks::{Mark, Marks};
use crate::record::{self, Arrival, Record};
use crate::table::{Cursor, Rows, Table};

/// Between one and two times this many paths have their ends in memory.
const PATHS: usize = 32 << 10;
/// The most rows of one path that an arrival reads.
const ROWS: usize = 64 << 10;
/// The ends that are remembered of a path, besides those that its open files need.
const ENDS: usize = 8;
/// An answer tells of the last so many writes, in so many files, for so long.
const LISTED: (usize, usize, Time) = (16 << 10, 64, 7 * DAY);

/// A record that voids the writes through files that were open before it.
pub struct End {
    key: OrderKey,
    how: Ending,
}

enum Ending {
    Replaced,
    /// By a delete, or by a file that no directory withstands.
    Cleared,
    Special(Kind),
    Rewritten,
    Moved(Mask),
}

impl End {
    fn of(key: OrderKey, position: Position, value: &[u8]) -> Option<Self> {
        let how = match record::verb(value)? {
            Verb::Put => Ending::Replaced,
            Verb::Delete | Verb::PutSpecial(Kind::File) => Ending::Cleared,
            Verb::PutSpecial(kind) => Ending::Special(kind),
            Verb::Rewrite => Ending::Rewritten,
            Verb::MovedAway => {
                let (mut mask, record) = (Mask::default(), Record::decode(key, position, value)?);
                let Change::MovedAway(moved) = &record.change else { return None };
                mask.add(key, moved);
                Ending::Moved(mask)
            }
            _ => return None,
        };
        Some(Self { key, how })
    }

    pub fn voids(&self, born: OrderKey, has_offset: bool, write: OrderKey) -> bool {
        let is_between = born < self.key && self.key < write;
        match &self.how {
            Ending::Replaced | Ending::Cleared | Ending::Special(_) => is_between,
            Ending::Rewritten => is_between && has_offset,
            Ending::Moved(mask) => mask.hides(born) && !mask.hides(write),
        }
    }
}

/// What makes a write void.
#[derive(Clone, Copy, PartialEq)]
pub enum Cause {
    /// It came through an open file, which is gone.
    Gone,
    /// It writes bytes by path, where there is no regular file.
    Special,
    /// It is a put, where there is a directory.
    Directory,
}

impl Cause {
    const ALL: [Self; 3] = [Self::Gone, Self::Special, Self::Directory];

    fn of(verb: Verb) -> Option<Self> {
        match verb {
            Verb::ToFile { .. } => Some(Self::Gone),
            Verb::Append | Verb::WriteAt | Verb::Truncate | Verb::Rewrite => Some(Self::Special),
            Verb::Delete | Verb::SetAttrs | Verb::MovedAway | Verb::PutSpecial(_) => None,
            Verb::Put => Some(Self::Directory),
        }
    }

    /// Whether it holds for a write by path, going by the path's `ends`, newest first.
    fn holds(self, write: OrderKey, ends: &[End]) -> bool {
        let takes =
            |end: &End, key| matches!(&end.how, Ending::Moved(mask) if mask.hides(key) && !mask.hides(write));
        let mut is_put = self == Self::Directory;
        for end in ends.iter().filter(|end| end.key < write) {
            match end.how {
                Ending::Special(kind) if kind == Kind::Directory || !is_put => {
                    return !ends.iter().any(|other| takes(other, end.key));
                }
                Ending::Cleared | Ending::Special(_) => break,
                Ending::Replaced => is_put = true,
                _ => {}
            }
        }
        false
    }
}

/// Whether a path's `ends`, newest first, make a write void.
fn is_void(verb: Verb, write: OrderKey, ends: &[End]) -> bool {
    match verb {
        Verb::ToFile { born, how } => ends.iter().any(|end| end.voids(born, how.has_offset(), write)),
        _ => Cause::of(verb).is_some_and(|cause| cause.holds(write, ends)),
    }
}

/// The cause and the name in the value of a row that lists a void write.
pub fn parse(value: &[u8]) -> Result<(Cause, &[u8])> {
    let parse = || Some((*Cause::ALL.get(usize::from(*value.get(1)?))?, value.get(2..)?));
    Ok(parse().ok_or(Damaged("void write"))?)
}

/// All of a path's ends above `low`, newest first.
struct Ends {
    low: OrderKey,
    ends: Vec<End>,
}

#[derive(Default)]
pub struct Voids {
    /// `None` until they are read from the table.
    marks: Option<Marks>,
    recent: FxHashMap<Box<[u8]>, Ends>,
    older: FxHashMap<Box<[u8]>, Ends>,
}

fn mark_of(verb: Verb) -> Option<Mark> {
    match verb {
        Verb::ToFile { .. } => Some(Mark::WrittenWhileOpen),
        Verb::PutSpecial(kind) if kind != Kind::File => Some(Mark::Special),
        _ => None,
    }
}

/// Gives `visit` the rows of a path above `low`, newest first.
fn rows_above(
    table: &dyn Table,
    name: &[u8],
    low: OrderKey,
    mut visit: impl FnMut(OrderKey, Position, &[u8]),
) -> Result<()> {
    let mut cursor = Cursor::name(table, name)?;
    for _ in 0..ROWS {
        let Some((row, value)) = cursor.row() else { break };
        if key::is_record(row) {
            match key::parse_record(row)? {
                (key, position) if key > low => visit(key, position, value),
                _ => break,
            }
        }
        cursor.advance()?;
    }
    Ok(())
}

/// A path's puts, deletes and renames. What one of them voids stays void, whatever else arrives.
pub fn final_ends(table: &dyn Table, name: &[u8]) -> Result<Vec<(End, Position)>> {
    let mut ends = Vec::new();
    rows_above(table, name, OrderKey::default(), |key, position, value| {
        let end = End::of(key, position, value).filter(|end| !matches!(end.how, Ending::Rewritten));
        ends.extend(end.map(|end| (end, position)));
    })?;
    Ok(ends)
}

impl Voids {
    /// Comes before the other calls.
    pub fn resume(&mut self, table: &dyn Table) -> Result<()> {
        if self.marks.is_none() {
            self.marks = Some(Marks::of(table)?);
        }
        Ok(())
    }

    /// Adds what must be stored along with a record.
    pub fn mark(&self, rows: &mut Rows, name: &[u8], verb: Option<Verb>) {
        if let Some((mark, marks)) = verb.and_then(mark_of).zip(self.marks.as_ref()) {
            marks.store(rows, name, mark);
        }
    }

    /// Takes records that are in the table now, and gives a row for each write that they show to be void.
    pub fn arrived<'a>(
        &mut self,
        table: &dyn Table,
        arrivals: impl Iterator<Item = Arrival<'a>>,
    ) -> Result<Rows> {
        let mut rows = Rows::default();
        for Arrival { name, key, position, verb } in arrivals {
            let (Some(verb), Some(marks)) = (verb, &mut self.marks) else { continue };
            let [was_open, was_special] =
                [Mark::WrittenWhileOpen, Mark::Special].map(|it| marks.has(name, it));
            mark_of(verb).into_iter().for_each(|mark| marks.add(name, mark));
            let mut note = |verb, key, position| {
                let mut row = key::VOIDED.to_vec();
                key::push_record(&mut row, key, position);
                Cause::of(verb).inspect(|&cause| rows.push(&row, &[&[record::NO_CHANGE, cause as u8], name]));
            };
            let is_end = matches!(
                verb,
                Verb::Put | Verb::PutSpecial(_) | Verb::Delete | Verb::MovedAway | Verb::Rewrite
            );
            if (is_end && (was_open || was_special)) || matches!(mark_of(verb), Some(Mark::Special)) {
                self.end(table, name, (key, position), &mut note)?;
            }
            let low = match verb {
                Verb::ToFile { born, .. } => born,
                _ if was_special && Cause::of(verb).is_some() => self.low(name),
                _ => continue,
            };
            if is_void(verb, key, &self.ends(table, name, low)?.ends) {
                note(verb, key, position);
            }
        }
        Ok(rows)
    }

    /// A write by path is judged by the latest ends alone, once there are many.
    fn low(&self, name: &[u8]) -> OrderKey {
        let known = self.recent.get(name).or(self.older.get(name));
        known.filter(|known| known.ends.len() >= ENDS).map_or_else(OrderKey::default, |known| known.low)
    }

    fn ends(&mut self, table: &dyn Table, name: &[u8], low: OrderKey) -> Result<&Ends> {
        if self.recent.get(name).is_none_or(|known| low < known.low) {
            let mut known = self.older.remove(name).filter(|known| known.low <= low);
            if known.is_none() {
                let ends = &mut known.insert(Ends { low, ends: Vec::new() }).ends;
                rows_above(table, name, low, |key, at, value| ends.extend(End::of(key, at, value)))?;
            }
            if self.recent.len() >= PATHS {
                self.older = std::mem::take(&mut self.recent);
            }
            self.recent.extend(known.map(|known| (name.into(), known)));
        }
        Ok(&self.recent[name])
    }

    /// Takes in the end with this key, and gives `note` the stored writes that it voids.
    fn end(
        &mut self,
        table: &dyn Table,
        name: &[u8],
        (key, position): (OrderKey, Position),
        mut note: impl FnMut(Verb, OrderKey, Position),
    ) -> Result<()> {
        let mut row = name.to_vec();
        key::push_record(&mut row, key, position);
        let cursor = Cursor::name_from(table, name, &row)?;
        let Some(end) = cursor.row().and_then(|(_, value)| End::of(key, position, value)) else {
            return Ok(());
        };
        let low = if let Ending::Moved(mask) = &end.how { mask.through.unwrap_or_default() } else { key };
        let (mut ends, mut writes) = (Vec::new(), Vec::new());
        rows_above(table, name, low, |key, position, value| {
            ends.extend(End::of(key, position, value).filter(|other| other.key > end.key));
            writes.extend(record::verb(value).map(|verb| (verb, key, position)));
        })?;
        ends.push(end);
        for (verb, write, position) in
            writes.into_iter().filter(|&(verb, write, _)| is_void(verb, write, &ends))
        {
            note(verb, write, position);
        }
        let known = self.recent.get_mut(name).or(self.older.get_mut(name));
        if let Some(Ends { low, ends: known }) = known.filter(|known| known.low < key) {
            let place = known.partition_point(|newer| newer.key > key);
            known.splice(place..place, ends.pop());
            if let Some(dropped) = known.get(ENDS) {
                *low = dropped.key;
                known.truncate(ENDS);
            }
        }
        Ok(())
    }
}

/// The files of all containers that lost writes lately, the latest first.
pub fn list(table: &dyn Table, now: Time) -> Result<Vec<Voided>> {
    let (mut cursor, mut last) = (Cursor::name(table, key::VOIDED)?, None);
    let (mut files, mut places, mut ends) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
    for _ in 0..LISTED.0 {
        let Some((row, value)) = cursor.row() else { break };
        let (key, (cause, name)) = (key::parse_record(row)?.0, parse(value)?);
        if key.time < now.saturating_sub(LISTED.2) {
            break;
        }
        // The delete or the rename that made room for it may have arrived since.
        if cause != Cause::Gone && !ends.contains_key(name) {
            ends.insert(
                name.to_vec(),
                final_ends(table, name)?.into_iter().map(|(end, _)| end).collect::<Vec<_>>(),
            );
        }
        if cause != Cause::Gone && !cause.holds(key, &ends[name]) {
            cursor.advance()?;
            continue;
        }
        let place = *places.entry(name.to_vec()).or_insert(files.len());
        if place == files.len() {
            let [container, path] =
                [key::container_of(name), key::path_of(name)].map(|it| String::from_utf8_lossy(it).into());
            files.push(Voided { container, path, writes: 0, time: key.time });
        }
        files[place].writes += u64::from(last.replace(key) != Some(key));
        cursor.advance()?;
    }
    files.truncate(LISTED.1);
    Ok(files)
}
