//! Notes the writes through open files that came too late for their file, so that their writer and the status can
//! tell, also once the records are pruned.
//!
//! A write and the record that voids it may arrive in either order, and the second of them finds the first.
//! The note names that record, and counts only in views that have it: it may be part of a change that is never finished.

pub mod displaced;

use plait_model::change::{Amends, Verb};
use plait_model::codec::{self, Damaged};
use plait_model::{Cut, OrderKey, Position, Retained};
use rustc_hash::FxHashMap;

use crate::absent::Absent;
use crate::ends::{End, Ends, rows_above};
use crate::error::Result;
use crate::key;
use crate::marks::Marks;
use crate::record::{self, Arrival, Record};
use crate::table::{Cursor, Rows, Table};

/// Between one and two times this many paths have their ends in memory.
const PATHS: usize = 32 << 10;
/// The most ends that one arrival notes for a write.
pub const CAUSES: usize = 4;

/// What a note says after the name, so that a reader can tell whether a rename has saved the write. Those of
/// releases before 0.8.0 lack it.
#[derive(Clone, Copy)]
pub struct Reason {
    pub born: OrderKey,
    /// The file is still there, but someone else has emptied it: by a rewrite, or by the `truncation`.
    pub is_rewrite: bool,
    pub truncation: Option<OrderKey>,
}

/// Adds the note that `end` makes a write void.
pub fn note(rows: &mut Rows, name: &[u8], (key, position): (OrderKey, Position), born: OrderKey, end: &End) {
    let mut row = key::VOIDED.to_vec();
    key::push_late_record(&mut row, key, position, end.position);
    let truncation = end.truncator().map(|_| codec::encode(&end.key)).unwrap_or_default();
    rows.push(&row, &[&[record::NO_CHANGE], name, &codec::encode(&(born, !end.is_final())), &truncation]);
}

/// The name in the value of a row that lists a void write.
pub fn name(value: &[u8]) -> Result<&[u8]> {
    let end = (1..value.len()).filter(|&at| value[at] == 0).nth(1).ok_or(Damaged("void write"))?;
    Ok(&value[1..=end])
}

/// Whether the note tells of a [displaced] file, and not of a void write.
pub fn is_displacement(value: &[u8]) -> Result<bool> {
    Ok(&value[1 + name(value)?.len()..] == displaced::NOTE)
}

pub fn reason(value: &[u8]) -> Result<Option<Reason>> {
    let rest =
        Some(&value[1 + name(value)?.len()..]).filter(|&rest| !rest.is_empty() && rest != displaced::NOTE);
    let Some(rest) = rest else { return Ok(None) };
    let ((born, is_rewrite), truncation) = match codec::decode(rest, "void write") {
        Ok((born, is_rewrite, truncation)) => ((born, is_rewrite), Some(truncation)),
        Err(_) => (codec::decode(rest, "void write")?, None),
    };
    Ok(Some(Reason { born, is_rewrite, truncation }))
}

#[derive(Default)]
pub struct Voids {
    /// `None` until they are read from the table.
    marks: Option<Marks>,
    /// The paths of the puts on their way into the table that expect nothing there. Those get marks too.
    vacant: Vec<Box<[u8]>>,
    recent: FxHashMap<Box<[u8]>, Ends>,
    older: FxHashMap<Box<[u8]>, Ends>,
}

/// A path's puts, deletes and renames that need nothing `absent`. What one of them voids stays void, whatever else arrives.
pub fn final_ends(table: &dyn Table, name: &[u8], absent: Absent) -> Result<Vec<(End, Position)>> {
    let mut ends = Vec::new();
    rows_above(table, name, OrderKey::default(), |key, position, value| {
        let end = End::of(key, position, value).filter(End::is_final);
        if let Some(end) = end.filter(|_| !record::is_lost(absent.lost, position))
            && let Some(mut record) = Record::decode(key, position, value)
        {
            record.look_for(table, name, absent)?;
            ends.extend((!record.is_metadata_only).then_some((end, position)));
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
            } else if End::of(key, position, value).is_some_and(|end| end.voids(born, write))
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
    Ok(!ends.iter().any(|(end, at)| floor.contains(*at) && end.voids(born, write)))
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
    pub fn mark(&mut self, rows: &mut Rows, name: &[u8], verb: Option<Verb>, stored: &[u8]) {
        let Some(marks) = &mut self.marks else { return };
        if matches!(verb, Some(Verb::ToFile { .. })) {
            marks.store(rows, name);
        } else if displaced::expects_vacancy(stored) {
            marks.store(rows, name);
            self.vacant.push(name.into());
        }
    }

    /// Takes records that are in the table now, and gives a row for each write that they show to be void.
    pub fn arrived<'a>(
        &mut self,
        table: &dyn Table,
        arrivals: impl Iterator<Item = Arrival<'a>>,
    ) -> Result<Rows> {
        let mut rows = Rows::default();
        for name in self.vacant.drain(..) {
            self.marks.iter_mut().for_each(|marks| marks.add(&name));
        }
        for Arrival { name, key, position, verb } in arrivals {
            let (Some(verb), Some(marks)) = (verb, &mut self.marks) else { continue };
            let may_begin =
                matches!(verb, Verb::Put | Verb::Append | Verb::WriteAt | Verb::Truncate | Verb::Rewrite);
            if may_begin && marks.has(name) {
                displaced::note(table, name, (key, position), &mut rows)?;
            }
            match verb {
                Verb::ToFile { born, how } => {
                    marks.add(name);
                    if matches!(how, Amends::TruncateToZero | Amends::Rewrite) {
                        self.end(table, name, (key, position), &mut rows)?;
                    }
                    let ends = self.ends(table, name, born)?;
                    for end in ends.causes(born, how.has_offset(), key).take(CAUSES) {
                        note(&mut rows, name, (key, position), born, end);
                    }
                }
                Verb::Put | Verb::Delete | Verb::MovedAway | Verb::Rewrite if marks.has(name) => {
                    self.end(table, name, (key, position), &mut rows)?;
                }
                _ => {}
            }
        }
        Ok(rows)
    }

    /// Enough of the path's ends to judge a write that names `born`.
    fn ends(&mut self, table: &dyn Table, name: &[u8], born: OrderKey) -> Result<&Ends> {
        if self.recent.get(name).is_none_or(|known| !known.can_judge(born)) {
            let known = match self.older.remove(name).filter(|known| known.can_judge(born)) {
                Some(known) => known,
                None => Ends::read(table, name, born, |_| true)?,
            };
            if self.recent.len() >= PATHS {
                self.older = std::mem::take(&mut self.recent);
            }
            self.recent.insert(name.into(), known);
        }
        Ok(&self.recent[name])
    }

    /// Takes in the end with this key, and notes the stored writes that it voids.
    fn end(
        &mut self,
        table: &dyn Table,
        name: &[u8],
        (key, position): (OrderKey, Position),
        rows: &mut Rows,
    ) -> Result<()> {
        let mut row = name.to_vec();
        key::push_record(&mut row, key, position);
        let cursor = Cursor::name_from(table, name, &row)?;
        let Some(end) = cursor.row().and_then(|(_, value)| End::of(key, position, value)) else {
            return Ok(());
        };
        for known in [&mut self.recent, &mut self.older] {
            if known.get_mut(name).is_some_and(|ends| !ends.add(&end)) {
                known.remove(name);
            }
        }
        let mut writes = Vec::new();
        rows_above(table, name, end.reach(), |key, position, value| {
            if let Some(Verb::ToFile { born, how }) = record::verb(value) {
                writes.push(((key, position), born, how.has_offset()));
            }
            Ok(())
        })?;
        // The earliest beginning first, so that the ends are read once.
        writes.sort_by_key(|&(_, born, _)| born);
        for (write, born, has_offset) in writes {
            let own = end.voids(born, write.0).then_some(&end);
            let all = self.ends(table, name, born)?.causes(born, has_offset, write.0);
            own.into_iter().chain(all).take(CAUSES).for_each(|end| note(rows, name, write, born, end));
        }
        Ok(())
    }
}
