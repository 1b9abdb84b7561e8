//! Writes through open files that arrive under a later put, delete or rename, after the records below that were pruned.
//!
//! Those records would tell whether such a write was void or was overwritten, so it is kept as if it were void. Its row
//! here says so for good, since the floor will pass the write too.

use std::collections::BTreeSet;

use plait_model::OrderKey;
use plait_model::change::Verb;

use crate::absent::Absent;
use crate::ends::{End, rows_above};
use crate::error::Result;
use crate::key;
use crate::late::Incoming;
use crate::reclaim::Pruned;
use crate::record;
use crate::table::{Cursor, Rows, Table};
use crate::voided;

/// Adds the rows for those of a feed's records. The table has been pruned by `floors`, or is about to be.
pub fn note(table: &dyn Table, floors: [&Pruned; 2], feed: &[Incoming], rows: &mut Rows) -> Result<()> {
    for &Incoming { ref name, key, position, verb, .. } in feed {
        if let Verb::ToFile { born, .. } = verb
            && let Some(end) = pruning_end(table, floors, name, key)?
            // An earlier copy of the write has kept those records.
            && !record::has_beginning(table, name, key, Absent::declared(&[]), |_| true)?.0
        {
            let mut row = key::doubtful(name);
            key::push_record(&mut row, key, position);
            rows.push(&row, &[&[record::NO_CHANGE]]);
            voided::note(rows, name, (key, position), born, &end);
        }
    }
    Ok(())
}

/// A record above `write` under which others may have been pruned.
fn pruning_end(table: &dyn Table, floors: [&Pruned; 2], name: &[u8], write: OrderKey) -> Result<Option<End>> {
    let mut found = None;
    if floors.iter().any(|it| write.time <= it.by().floor.time) {
        rows_above(table, name, write, |key, position, value| {
            if found.is_none() && floors.iter().any(|it| it.may_have_gone_by(name, key.time, position)) {
                found = End::of(key, position, value).filter(End::is_final);
            }
            Ok(())
        })?;
    }
    Ok(found)
}

/// The keys of a path's doubtful writes.
pub fn at(table: &dyn Table, name: &[u8]) -> Result<BTreeSet<OrderKey>> {
    let (mut cursor, mut keys) = (Cursor::name(table, &key::doubtful(name))?, BTreeSet::new());
    while let Some((row, _)) = cursor.row() {
        keys.insert(key::parse_record(row)?.0);
        cursor.advance()?;
    }
    Ok(keys)
}
