//! Notes the writes through open files that came too late for their file, so that the status can list them.
//!
//! A write and the record that voids it may arrive in either order, and the second of them finds the first. So
//! that no put has to look for earlier writes, the paths that were written through open files lately are kept in memory.

use std::collections::BTreeMap;

use plait_model::change::{Amends, Verb};
use plait_model::codec::Damaged;
use plait_model::ids::DAY;
use plait_model::query::Voided;
use plait_model::{Change, OrderKey, Position, Time};
use rustc_hash::FxHashMap;

use crate::error::Result;
use crate::fold::Mask;
use crate::key;
use crate::record::{self, Arrival, Record};
use crate::table::{Cursor, Rows, Table};

/// Between one and two times this many paths are remembered.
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
    /// By a put or a delete.
    Replaced,
    Rewritten,
    Moved(Mask),
}

impl End {
    fn of(key: OrderKey, position: Position, value: &[u8]) -> Option<Self> {
        let how = match record::verb(value)? {
            Verb::Put | Verb::Delete => Ending::Replaced,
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

    pub fn voids(&self, born: OrderKey, how: Amends, write: OrderKey) -> bool {
        let is_between = born < self.key && self.key < write;
        match &self.how {
            Ending::Replaced => is_between,
            Ending::Rewritten => is_between && how.has_offset(),
            Ending::Moved(mask) => mask.hides(born) && !mask.hides(write),
        }
    }
}

/// A path with an open file: all of its ends above `low`, newest first.
struct Open {
    low: OrderKey,
    ends: Vec<End>,
}

#[derive(Default)]
pub struct OpenFiles {
    recent: FxHashMap<Box<[u8]>, Open>,
    older: FxHashMap<Box<[u8]>, Open>,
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

impl OpenFiles {
    /// Takes records that are in the table now, and gives a row for each write that they show to be void.
    pub fn arrived<'a>(
        &mut self,
        table: &dyn Table,
        arrivals: impl Iterator<Item = Arrival<'a>>,
    ) -> Result<Rows> {
        let mut rows = Rows::default();
        for Arrival { name, key, position, verb } in arrivals {
            let mut note = |key, position| {
                let mut row = key::VOIDED.to_vec();
                key::push_record(&mut row, key, position);
                rows.push(&row, &[&[record::NO_CHANGE], name]);
            };
            match verb {
                Some(Verb::ToFile { born, how }) => {
                    let ends = &self.open(table, name, born)?.ends;
                    if ends.iter().any(|end| end.voids(born, how, key)) {
                        note(key, position);
                    }
                }
                Some(Verb::Put | Verb::Delete | Verb::MovedAway | Verb::Rewrite)
                    if !self.recent.is_empty() =>
                {
                    self.end(table, name, key, note)?;
                }
                _ => {}
            }
        }
        Ok(rows)
    }

    fn open(&mut self, table: &dyn Table, name: &[u8], born: OrderKey) -> Result<&Open> {
        if self.recent.get(name).is_none_or(|open| born < open.low) {
            let mut open = self.older.remove(name).filter(|open| open.low <= born);
            if open.is_none() {
                let ends = &mut open.insert(Open { low: born, ends: Vec::new() }).ends;
                rows_above(table, name, born, |key, at, value| ends.extend(End::of(key, at, value)))?;
            }
            if self.recent.len() >= PATHS {
                self.older = std::mem::take(&mut self.recent);
            }
            self.recent.extend(open.map(|open| (name.into(), open)));
        }
        Ok(&self.recent[name])
    }

    /// Takes in the end with this key, and gives `note` the stored writes that it voids.
    fn end(
        &mut self,
        table: &dyn Table,
        name: &[u8],
        key: OrderKey,
        mut note: impl FnMut(OrderKey, Position),
    ) -> Result<()> {
        let open = self.recent.get_mut(name).or(self.older.get_mut(name));
        let Some(open) = open.filter(|open| open.low < key) else { return Ok(()) };
        let (mut end, mut writes) = (None, Vec::new());
        rows_above(table, name, open.low, |row, position, value| match record::verb(value) {
            _ if row == key => end = End::of(key, position, value),
            Some(Verb::ToFile { born, how }) => writes.push((born, how, row, position)),
            _ => {}
        })?;
        let Some(end) = end else { return Ok(()) };
        for (.., write, position) in
            writes.into_iter().filter(|&(born, how, write, _)| end.voids(born, how, write))
        {
            note(write, position);
        }
        open.ends.insert(open.ends.partition_point(|newer| newer.key > key), end);
        if let Some(dropped) = open.ends.get(ENDS) {
            open.low = dropped.key;
            open.ends.truncate(ENDS);
        }
        Ok(())
    }
}

/// The files of all containers that lost writes lately, the latest first.
pub fn list(table: &dyn Table, now: Time) -> Result<Vec<Voided>> {
    let (mut cursor, mut last) = (Cursor::name(table, key::VOIDED)?, None);
    let (mut files, mut places) = (Vec::new(), BTreeMap::new());
    for _ in 0..LISTED.0 {
        let Some((row, value)) = cursor.row() else { break };
        let (key, name) = (key::parse_record(row)?.0, value.get(1..).ok_or(Damaged("void write"))?);
        if key.time < now.saturating_sub(LISTED.2) {
            break;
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
