//! A path's puts whose condition has [lost](crate::rivals) to another site's.

use plait_model::lost::Group;

use super::Groups;
use super::copy::{Survivors, Write};
use crate::absent::Absent;
use crate::error::Result;
use crate::history::Reader;
use crate::record::Record;
use crate::rivals::{Rivals, Standing};
use crate::table::Cursor;

pub fn groups(now: Reader, name: &[u8]) -> Result<Groups> {
    let (absent, mut rivals, mut survivors) =
        (Absent::declared(now.sight.lost), Rivals::default(), Survivors::default());
    let mut cursor = Cursor::name(now.table, name)?;
    while let Some((row, value)) = cursor.row() {
        if let Some((mut record, position)) = Record::in_row(row, value)? {
            record.look_for(now.table, name, absent)?;
            if let Standing::Loser(_) = rivals.pass(now.table, name, &record, |at| now.sight.has(at))?
                && survivors.last != Some(record.key)
                && let Some(write) = Write::of(now.table, name, (&record, position), absent, |_, _| true)?
            {
                survivors.add(Group::Beaten(record.key), write);
            }
        }
        cursor.advance()?;
    }
    Ok(survivors.into_groups())
}
