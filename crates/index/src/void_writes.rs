//! Finds the void writes among a path's records, whatever has happened at the path since.
//!
//! Whoever replaces, deletes or renames a file has not seen such a write, so only a dismissal ends it. The records that
//! made it void stay with it, or it would pass for one that had shown.

pub mod doubtful;

use std::collections::BTreeSet;

use plait_model::change::Verb;
use plait_model::incarnation::{are_aliases, around};
use plait_model::topology::Lost;
use plait_model::{OrderKey, Position};

use crate::absent::Absent;
use crate::dismissals::{Dismissed, group_of};
use crate::ends::{Ends, supersedes};
use crate::error::Result;
use crate::key;
use crate::late::{self, Rename};
use crate::record::{self, Record, Sight};
use crate::table::{Cursor, Table};
use crate::walk::{Fate, Walk};

/// What is known of one path, on the way down its records. Each part is read when a write first needs it.
#[derive(Default)]
struct Known {
    name: Vec<u8>,
    /// A record above may have taken the place of those that follow.
    is_covered: bool,
    /// With the keys of the puts and deletes among them, newest first.
    ends: Option<(Ends, Vec<OrderKey>)>,
    dismissed: Option<Dismissed>,
    doubtful: Option<BTreeSet<OrderKey>>,
    renames: Option<Vec<Rename>>,
    /// The lowest key of an end that a void write above rests on.
    lowest_cause: Option<OrderKey>,
    /// What the writes above name that stay. Without it, one would pass for a write to a file that was declared lost.
    beginnings: BTreeSet<OrderKey>,
}

pub struct VoidWrites<'a> {
    table: &'a dyn Table,
    /// Has the dismissals and renames that count.
    sight: Sight<'a>,
    /// Whether the record at a position may make a write void.
    may_void: Box<dyn Fn(Position) -> bool + 'a>,
    path: Known,
}

/// All of a path's ends that `count` and that no declared loss has undone, and the keys of its puts and deletes.
pub fn sound_ends(
    table: &dyn Table,
    name: &[u8],
    lost: &[Lost],
    counts: impl Fn(Position) -> bool,
) -> Result<(Ends, Vec<OrderKey>)> {
    let (mut cursor, mut ends, mut resets) = (Cursor::name(table, name)?, Ends::default(), Vec::new());
    let mut walk = Walk::default();
    while let Some((row, value)) = cursor.row() {
        if key::is_record(row)
            && let (key, position) = key::parse_record(row)?
            && counts(position)
            && !record::is_lost(lost, position)
        {
            let mut record = (!lost.is_empty()).then(|| Record::decode(key, position, value)).flatten();
            record.as_mut().map(|it| it.look_for(table, name, Absent::declared(lost))).transpose()?;
            if record.is_none_or(|it| walk.pass_in_its_time(&it) == Fate::Takes || !it.is_metadata_only) {
                ends.push_older(key, position, value);
                if matches!(record::verb(value), Some(Verb::Put | Verb::Delete))
                    && record::condition(value).is_none()
                {
                    resets.push(key);
                    walk = Walk::default();
                }
            }
        }
        cursor.advance()?;
    }
    Ok((ends, resets))
}

impl<'a> VoidWrites<'a> {
    pub fn new(table: &'a dyn Table, sight: Sight<'a>, may_void: impl Fn(Position) -> bool + 'a) -> Self {
        Self { table, sight, may_void: Box::new(may_void), path: Known::default() }
    }

    /// Takes the next record in the order of the table. True if it is a void write under a later record, that is
    /// neither dismissed nor in another file.
    pub fn keeps(&mut self, name: &[u8], record: &Record) -> Result<bool> {
        if self.path.name != name {
            let mut buffer = std::mem::take(&mut self.path.name);
            name.clone_into(&mut buffer);
            self.path = Known { name: buffer, ..Known::default() };
        }
        let is_covered = self.path.is_covered;
        self.path.is_covered |= supersedes(&record.change);
        let Some(born) = record.to_file.filter(|_| is_covered) else {
            return Ok(false);
        };
        let Some(cause) = self.cause(record, born)? else { return Ok(false) };
        if self.is_late(record)? || self.is_dismissed(record)? {
            return Ok(false);
        }
        self.path.lowest_cause = Some(self.path.lowest_cause.map_or(cause, |lowest| lowest.min(cause)));
        Ok(true)
    }

    pub fn keep_beginning_of(&mut self, record: &Record) {
        self.path.beginnings.extend(record.to_file);
    }

    /// Whether it takes this record to judge a write that stays.
    pub fn rests_on(&self, record: &Record) -> bool {
        let may_end = supersedes(&record.change) && !record.change.has_offset();
        (may_end && self.path.lowest_cause.is_some_and(|lowest| record.key >= lowest))
            || self.path.beginnings.range(around(record.key)).any(|&born| are_aliases(born, record.key))
    }

    /// Whether the last record is in a late file.
    pub fn is_late(&mut self, record: &Record) -> Result<bool> {
        let Some(born) = record.to_file else { return Ok(false) };
        Ok(self.renames()?.iter().any(|it| it.leaves(born, record.change.has_offset(), record.key)))
    }

    /// The lowest key that it takes to find the write void, unless a rename has taken it along all the same.
    fn cause(&mut self, record: &Record, born: OrderKey) -> Result<Option<OrderKey>> {
        let (table, Known { name, ends, doubtful, .. }, write) = (self.table, &mut self.path, record.key);
        let (ends, resets) = match ends {
            Some(ends) => ends,
            None => ends.insert(sound_ends(table, name, self.sight.lost, &self.may_void)?),
        };
        let reset = resets.get(resets.partition_point(|&key| key >= write)).filter(|&&key| key > born);
        let absent = Absent::declared(self.sight.lost);
        // A rename may have seen this, and not the put that makes the write void as well.
        let emptyings = record.change.has_offset().then(|| ends.emptyings_at_any_time(born, write));
        let emptyings: Vec<_> = emptyings.into_iter().flatten().map(|end| end.key).collect();
        let cause = if !emptyings.is_empty() {
            born
        } else if let Some(&reset) = reset {
            reset
        } else if (!absent.is_empty() && !record::has_beginning(table, name, born, absent, |_| true)?.0)
            || ends.causes(born, false, write).any(|end| end.has_condition)
        {
            born
        } else if let Some(rename) = ends.causes(born, false, write).find(|end| end.key < write) {
            // The put or the rewrite that it took along may be pruned.
            rename.key
        } else {
            let doubtful = match doubtful {
                Some(keys) => keys,
                None => doubtful.insert(doubtful::at(table, name)?),
            };
            if !doubtful.contains(&write) {
                return Ok(None);
            }
            write
        };
        let carries = |rename: &Rename| {
            rename.carries(born, !emptyings.is_empty(), write)
                && !emptyings.iter().any(|&end| rename.has_seen(end))
        };
        Ok((!self.renames()?.iter().any(carries)).then_some(cause))
    }

    fn is_dismissed(&mut self, record: &Record) -> Result<bool> {
        let dismissed = match &mut self.path.dismissed {
            Some(dismissed) => dismissed,
            none => none.insert(Dismissed::at(self.table, &self.path.name, |at| self.sight.has(at))?),
        };
        Ok(dismissed.has(group_of(record), record.key.time))
    }

    fn renames(&mut self) -> Result<&[Rename]> {
        Ok(match &mut self.path.renames {
            Some(renames) => renames,
            none => {
                none.insert(late::renames_in(self.table, self.sight, &self.path.name, OrderKey::default())?)
            }
        })
    }
}
