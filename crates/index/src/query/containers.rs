//! Which containers a view shows: those with a record in it. Deleted files count, and an unfinished upload does not.

use plait_model::query::Evidence;
use plait_model::{Container, Position};

use crate::error::Result;
use crate::history::Reader;
use crate::key;
use crate::table::{Cursor, END};

/// The best of so many records is given.
const CANDIDATES: usize = 64;

/// Whether the index has anything of the container, in the view or not.
pub fn has_trace(now: Reader, container: &str) -> Result<bool> {
    let prefix = key::below(container, b"");
    Ok(Cursor::range(now.table, &prefix, key::past(&prefix))?.row().is_some())
}

/// A record of the container in the view, if there is one.
pub fn evidence(now: Reader, container: &str, decided_by: &mut Vec<Position>) -> Result<Option<Evidence>> {
    let (prefix, mut found) = (key::below(container, b""), Vec::new());
    // The first writes below its directories are likely to be the oldest.
    for prefix in [key::first_below(&prefix), prefix] {
        let mut cursor = Cursor::range(now.table, &prefix, key::past(&prefix))?;
        while let Some((row, _)) = cursor.row().filter(|_| found.len() < CANDIDATES) {
            if key::is_record(row)
                && let (order, position) = key::parse_record(row)?
                && now.sight.has(position)
            {
                found.push(Evidence { is_bulk: position.lane.is_bulk(), time: order.time, position });
            }
            cursor.advance()?;
        }
    }
    let best = found.into_iter().min();
    decided_by.extend(best.map(|it| it.position));
    Ok(best)
}

/// It jumps from one container's rows to the next. Unless `only_shown`, any [trace](has_trace) counts.
pub fn list(now: Reader, only_shown: bool, decided_by: &mut Vec<Position>) -> Result<Vec<Container>> {
    // Reserved containers, and rows that are no records, sort before the digits.
    let (mut cursor, mut all) = (Cursor::range(now.table, b"0", END.into())?, Vec::new());
    while let Some((row, _)) = cursor.row() {
        if let Some(container) = key::checked_container(row)
            && (!only_shown || evidence(now, container.as_str(), decided_by)?.is_some())
        {
            all.push(container);
        }
        cursor.seek(&[key::container_of(row), &[1]].concat())?;
    }
    Ok(all)
}
