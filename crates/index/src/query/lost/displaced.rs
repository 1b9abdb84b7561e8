//! A path's files that a directory's rename or copy has replaced unseen. They are judged as if the view were the floor.

use plait_model::lost::Group;
use plait_model::{OrderKey, Retained};

use super::Groups;
use super::copy::{Survivors, Write};
use crate::absent::Absent;
use crate::error::Result;
use crate::history::Reader;
use crate::record::Record;
use crate::table::Cursor;
use crate::verdict::Judge;

/// Without the writes that are dismissed.
pub fn groups(now: Reader, name: &[u8]) -> Result<Groups> {
    let retained = Retained { floor: now.sight.view.cut.clone(), ..Retained::default() };
    let absent = Absent::declared(now.sight.lost);
    let (mut judge, mut survivors) = (Judge::new(&retained, absent), Survivors::default());
    let mut cursor = Cursor::name(now.table, name)?;
    while let Some((row, value)) = cursor.row() {
        if let Some((mut record, position)) = Record::in_row(row, value)?
            && now.sight.has(position)
        {
            record.look_for(now.table, name, absent)?;
            if judge.matters(name, &record, position)
                && !judge.is_void(now.table, &record)?
                && let Some(group) = judge.displaced_group().filter(|_| survivors.last != Some(record.key))
            {
                let counts = |bytes, block| judge.shows(&record.change, bytes, block);
                if let Some(write) = Write::of(now.table, name, (&record, position), absent, counts)? {
                    survivors.add(group, write);
                }
            }
        }
        cursor.advance()?;
    }
    Ok(survivors.into_groups())
}

/// Whether the put with this key has replaced such a file.
pub fn is_listed(now: Reader, name: &[u8], put: OrderKey) -> Result<bool> {
    Ok(groups(now, name)?.contains_key(&Group::Displaced(put)))
}
