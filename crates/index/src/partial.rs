//! Writes of which some bytes were declared lost. What is left of one may be the only copy of flushed data, so only a
//! dismissal ends it, whatever happens at its path after the declaration.

use plait_model::{Offset, Position, Ranges, Retained};

use crate::absent::Absent;
use crate::dismissals::{Dismissed, group_of};
use crate::error::Result;
use crate::record::{self, Record};
use crate::table::{Cursor, Table};
use crate::verdict::Judge;

/// The bytes of `record` that stay for that reason. `retained` has no snapshots.
pub fn survivors(
    table: &dyn Table,
    name: &[u8],
    record: &Record,
    retained: &Retained,
    absent: Absent,
) -> Result<Ranges> {
    let (mut declared, mut left) = (None, Vec::new());
    if record.is_metadata_only && record.partners.is_empty() && !absent.is_empty() {
        record.blocks(table, name, |bytes, block| match absent.declaration_of(block) {
            Some(time) => declared = Some(declared.map_or(time, |first| time.min(first))),
            None => left.push((bytes, block)),
        })?;
    }
    let Some(declared) = declared.filter(|&time| time > 0 && !left.is_empty()) else {
        return Ok(Ranges::default());
    };
    let counts = |at| retained.floor.contains(at) && !record::is_lost(absent.lost, at);
    if Dismissed::at(table, name, counts)?.has(group_of(record), record.key.time) {
        return Ok(Ranges::default());
    }
    let (mut cursor, mut judge, mut survivors) =
        (Cursor::name(table, name)?, Judge::new(retained, absent), Ranges::default());
    while let Some((row, value)) = cursor.row() {
        if let Some((mut other, position)) = Record::in_row(row, value)? {
            if other.key < record.key {
                break;
            }
            other.look_for(table, name, absent)?;
            let is_later = other.key.time > declared.max(record.key.time);
            let judged = if is_later { Position { end: Offset::MAX, ..position } } else { position };
            let is_copy = other.key == record.key && !record::is_lost(absent.lost, position);
            let matters = judge.matters(name, &other, judged);
            if is_copy && !other.is_metadata_only && counts(position) {
                // It was sent again, with bytes of its own.
                return Ok(Ranges::default());
            } else if is_copy && matters && record.positions().any(|own| own == position) {
                let shown =
                    left.iter().filter(|(bytes, block)| judge.shows(&record.change, bytes.clone(), *block));
                survivors = shown.map(|(bytes, _)| bytes.clone()).collect();
            }
        }
        cursor.advance()?;
    }
    Ok(survivors)
}
