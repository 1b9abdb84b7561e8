//! A path's writes that are in the view and not in its file, or only in part: void ones, and those with lost bytes.
//!
//! They are judged as if the view were the floor. So what is listed is kept at every floor below it.

use std::ops::ControlFlow;

use plait_model::{OrderKey, Retained};

use super::Groups;
use super::copy::{Survivors, Write};
use crate::absent::Absent;
use crate::dismissals::group_of;
use crate::error::Result;
use crate::history::Reader;
use crate::record::Record;
use crate::table::Cursor;
use crate::verdict::Judge;
use crate::version::Wanted;
use crate::void_writes::VoidWrites;
use crate::{key, partial};

pub fn groups(now: Reader, name: &[u8]) -> Result<Groups> {
    let (version, mut applied) = (now.version(name)?, Vec::new());
    now.replay(name, &version, Wanted::KeysFrom(OrderKey::default()), |record, _, _| {
        applied.extend((!record.is_metadata_only).then_some(record.key));
        Ok(ControlFlow::Continue(()))
    })?;
    applied.sort_unstable();
    let retained = Retained { floor: now.sight.view.cut.clone(), ..Retained::default() };
    let absent = Absent::declared(now.sight.lost);
    let (mut judge, mut survivors) = (Judge::new(&retained, absent), Survivors::default());
    let mut void_writes = VoidWrites::new(now.table, now.sight, |position| now.sight.has(position));
    let mut cursor = Cursor::name(now.table, name)?;
    while let Some((row, value)) = cursor.row() {
        if let Some((mut record, position)) = Record::in_row(row, value)?
            && now.sight.has(position)
            && key::partner(row).is_none()
        {
            record.look_for(now.table, name, absent)?;
            let is_archived = void_writes.keeps(name, &record)? && record.is_kept_if_void;
            let is_needed = judge.matters(name, &record, position) && !judge.is_void(now.table, &record)?;
            let is_missed = is_needed
                && (record.to_file.is_some() || record.is_metadata_only)
                && Some(record.key) >= version.floor
                && !version.mask.hides(record.key);
            let shows = applied.binary_search(&record.key).is_ok();
            let left = partial::survivors(now.table, name, &record, &retained, absent)?;
            if (is_archived || is_missed || !left.is_empty())
                && !shows
                && survivors.last != Some(record.key)
                && !void_writes.is_late(&record)?
            {
                let counts = |bytes, block| {
                    is_archived || left.covers(&bytes) || judge.shows(&record.change, bytes, block)
                };
                if let Some(mut write) = Write::of(now.table, name, (&record, position), absent, counts)? {
                    write.is_live = is_missed;
                    record.blocks(now.table, name, |bytes, block| {
                        write.is_live &=
                            !counts(bytes.clone(), block) || judge.shows(&record.change, bytes, block)
                    })?;
                    survivors.add(group_of(&record), write);
                }
            }
        }
        cursor.advance()?;
    }
    Ok(survivors.into_groups())
}
