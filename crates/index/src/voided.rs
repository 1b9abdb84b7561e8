//! Notes the writes through open files that came too late for their file, so that their writer and the status can
//! tell, also once the records are pruned.
//!
//! A write and the record that voids it may arrive in either order, and the second of them finds the first.
//! The note names that record, and counts only in views that have it: it may be part of a change that is never finished.

use plait_model::change::Verb;
use plait_model::codec::{self, Damaged};
use plait_model::{Change, Cut, OrderKey, Position, Retained};
use rustc_hash::FxHashMap;

use crate::absent::Absent;
use crate::error::Result;
use crate::fold::Mask;
use crate::key;
use crate::marks::Marks;
use crate::record::{self, Arrival, Record};
use crate::table::{Cursor, Rows, Table};

/// Between one and two times this many paths have their ends in memory.
const PATHS: usize = 32 << 10;
/// The most rows of one path that an arrival reads.
const ROWS: usize = 64 << 10;
/// The ends that are remembered of a path, besides those that its open files need.
const ENDS: usize = 8;
/// The most ends that one arrival notes for a write.
pub const CAUSES: usize = 4;

/// A record that voids the writes through files that were open before it.
pub struct End {
    key: OrderKey,
    position: Position,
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
        Some(Self { key, position, how })
    }

    pub fn voids(&self, born: OrderKey, has_offset: bool, write: OrderKey) -> bool {
        let is_between = born < self.key && self.key < write;
        match &self.how {
            Ending::Replaced => is_between,
            Ending::Rewritten => is_between && has_offset,
            Ending::Moved(mask) => mask.hides(born) && !mask.hides(write),
        }
    }
}

/// What a note says after the name, so that a reader can tell whether a rename has saved the write. Those of
/// releases before 0.8.0 lack it.
#[derive(Clone, Copy)]
pub struct Reason {
    pub born: OrderKey,
    pub is_rewrite: bool,
}

/// Where the first few of a path's `ends` are that make a write void.
fn causes<'a>(
    verb: Verb,
    write: OrderKey,
    ends: impl Iterator<Item = &'a End>,
) -> impl Iterator<Item = (Position, Reason)> {
    let cause = move |end: &End| {
        let Verb::ToFile { born, how } = verb else { return None };
        let reason = Reason { born, is_rewrite: matches!(end.how, Ending::Rewritten) };
        end.voids(born, how.has_offset(), write).then_some((end.position, reason))
    };
    ends.filter_map(cause).take(CAUSES)
}

/// The name in the value of a row that lists a void write.
pub fn name(value: &[u8]) -> Result<&[u8]> {
    let end = (1..value.len()).filter(|&at| value[at] == 0).nth(1).ok_or(Damaged("void write"))?;
    Ok(&value[1..=end])
}

pub fn reason(value: &[u8]) -> Result<Option<Reason>> {
    let rest = Some(&value[1 + name(value)?.len()..]).filter(|rest| !rest.is_empty());
    let reason = rest.map(|rest| codec::decode(rest, "void write")).transpose()?;
    Ok(reason.map(|(born, is_rewrite)| Reason { born, is_rewrite }))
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

/// Gives `visit` the rows of a path above `low`, newest first.
fn rows_above(
    table: &dyn Table,
    name: &[u8],
    low: OrderKey,
    mut visit: impl FnMut(OrderKey, Position, &[u8]) -> Result<()>,
) -> Result<()> {
    let mut cursor = Cursor::name(table, name)?;
    for _ in 0..ROWS {
        let Some((row, value)) = cursor.row() else { break };
        if key::is_record(row) {
            match key::parse_record(row)? {
                (key, position) if key > low => visit(key, position, value)?,
                _ => break,
            }
        }
        cursor.advance()?;
    }
    Ok(())
}

/// A path's puts, deletes and renames that need nothing `absent`. What one of them voids stays void, whatever else arrives.
pub fn final_ends(table: &dyn Table, name: &[u8], absent: Absent) -> Result<Vec<(End, Position)>> {
    let mut ends = Vec::new();
    rows_above(table, name, OrderKey::default(), |key, position, value| {
        let end = End::of(key, position, value).filter(|end| !matches!(end.how, Ending::Rewritten));
        if let Some(end) = end.filter(|_| !record::is_lost(absent.lost, position))
            && let Some(mut record) = Record::decode(key, position, value)
        {
            record.look_for(table, name, absent)?;
            ends.extend((!record.is_hollow).then_some((end, position)));
        }
        Ok(())
    })?;
    Ok(ends)
}

/// Whether the change at `write` has the file that began at `born` in every view, unless more records arrive.
pub fn keeps_its_file(
    table: &dyn Table,
    name: &[u8],
    (absent, retained): (Absent, &Retained),
    born: OrderKey,
    write: OrderKey,
) -> Result<bool> {
    let mut cursor = Cursor::name(table, name)?;
    while let Some((row, value)) = cursor.row() {
        if key::is_record(row) {
            let (key, position) = key::parse_record(row)?;
            if key < born {
                break;
            } else if End::of(key, position, value).is_some_and(|end| end.voids(born, false, write))
                && !retained.is_abandoned(position)
            {
                return Ok(false);
            }
        }
        cursor.advance()?;
    }
    Ok(record::has_beginning(table, name, born, absent, |_| true)?.0)
}

/// Whether the change at `write` may be void only because what began its file is `absent`. It then takes nothing from
/// the file before that one.
pub fn may_be_astray(
    table: &dyn Table,
    name: &[u8],
    (absent, floor): (Absent, &Cut),
    born: OrderKey,
    write: OrderKey,
) -> Result<bool> {
    if absent.is_empty() || record::has_beginning(table, name, born, absent, |_| true)?.0 {
        return Ok(false);
    }
    let ends = final_ends(table, name, absent)?;
    Ok(!ends.iter().any(|(end, at)| floor.contains(*at) && end.voids(born, false, write)))
}

impl Voids {
    /// Comes before the other calls.
    pub fn resume(&mut self, table: &dyn Table) -> Result<()> {
        if self.marks.is_none() {
            self.marks = Some(Marks::of(table)?);
        }
        Ok(())
    }

    /// Whether the table may have writes through open files at `name`.
    pub fn may_be_at(&self, name: &[u8]) -> bool {
        self.marks.as_ref().is_none_or(|marks| marks.has(name))
    }

    /// Adds what must be stored along with a record.
    pub fn mark(&self, rows: &mut Rows, name: &[u8], verb: Option<Verb>) {
        if let (Some(Verb::ToFile { .. }), Some(marks)) = (verb, &self.marks) {
            marks.store(rows, name);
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
            let mut note = |key, position, (cause, Reason { born, is_rewrite })| {
                let mut row = key::VOIDED.to_vec();
                key::push_late_record(&mut row, key, position, cause);
                rows.push(&row, &[&[record::NO_CHANGE], name, &codec::encode(&(born, is_rewrite))]);
            };
            match verb {
                Verb::ToFile { born, .. } => {
                    marks.add(name);
                    for cause in causes(verb, key, self.ends(table, name, born)?.ends.iter()) {
                        note(key, position, cause);
                    }
                }
                Verb::Put | Verb::Delete | Verb::MovedAway | Verb::Rewrite if marks.has(name) => {
                    self.end(table, name, (key, position), note)?;
                }
                _ => {}
            }
        }
        Ok(rows)
    }

    fn ends(&mut self, table: &dyn Table, name: &[u8], low: OrderKey) -> Result<&Ends> {
        if self.recent.get(name).is_none_or(|known| low < known.low) {
            let mut known = self.older.remove(name).filter(|known| known.low <= low);
            if known.is_none() {
                let ends = &mut known.insert(Ends { low, ends: Vec::new() }).ends;
                rows_above(table, name, low, |key, at, value| {
                    ends.extend(End::of(key, at, value));
                    Ok(())
                })?;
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
        mut note: impl FnMut(OrderKey, Position, (Position, Reason)),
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
            Ok(())
        })?;
        for (verb, write, position) in writes {
            causes(verb, write, [&end].into_iter().chain(&ends))
                .for_each(|cause| note(write, position, cause));
        }
        let known = self.recent.get_mut(name).or(self.older.get_mut(name));
        if let Some(Ends { low, ends: known }) = known.filter(|known| known.low < key) {
            let place = known.partition_point(|newer| newer.key > key);
            known.insert(place, end);
            if let Some(dropped) = known.get(ENDS) {
                *low = dropped.key;
                known.truncate(ENDS);
            }
        }
        Ok(())
    }
}
