//! The files that a dropped rename or copy would have made. `plait lost` lists each, so only a dismissal frees its bytes.

use plait_model::change::Verb;
use plait_model::lost::Group;
use plait_model::{Change, Position};

use super::Inquiry;
use crate::dismissals::Dismissed;
use crate::error::Result;
use crate::key;
use crate::record::{self, Record};
use crate::table::Cursor;

/// For a record that is abandoned at `position`.
pub fn is_listed(inquiry: &Inquiry, name: &[u8], record: &Record, position: Position) -> Result<bool> {
    let Inquiry { table, retained, lost, unfinished, .. } = *inquiry;
    if !matches!(record.change, Change::Put { .. })
        || unfinished.contains(&(position.lane, position.log))
        || record::is_lost(lost, position)
    {
        return Ok(false);
    }
    let counts = |at| retained.floor.contains(at) && !record::is_lost(lost, at);
    let mut cursor = Cursor::name(table, name)?;
    while let Some((row, value)) = cursor.row() {
        if key::is_record(row) {
            let (key, at) = key::parse_record(row)?;
            let has_moved_on =
                key > record.key && at.same_log(&position) && record::verb(value) == Some(Verb::MovedAway);
            if has_moved_on || (key == record.key && counts(at)) {
                return Ok(false);
            }
        }
        cursor.advance()?;
    }
    let group = Group::Held { session: record.key.session, appends: false };
    Ok(!Dismissed::at(table, name, counts)?.has(group, record.key.time))
}
