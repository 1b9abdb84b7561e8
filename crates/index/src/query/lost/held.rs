//! A path's writes in the logs that a cut holds back.

use std::collections::BTreeMap;

use plait_model::lost::{Form, Group};
use plait_model::ranges::LaneRanges;
use plait_model::unfinished::is_closing;
use plait_model::{Cut, Position, SessionId};

use super::Groups;
use super::copy::Write;
use crate::absent::Absent;
use crate::error::Result;
use crate::history::Reader;
use crate::key;
use crate::record::{self, Record};
use crate::table::Cursor;

/// Whether the cut takes the lane that far, but not the log.
pub fn is_held(cut: &Cut, position: Position) -> bool {
    cut.lanes
        .get(&position.lane)
        .is_some_and(|it| it.reach(position.log) < position.end && position.end <= it.upto)
}

/// One session's writes, newest first, down to one after which its earlier ones do not matter.
#[derive(Default)]
struct Run {
    writes: Vec<Write>,
    has_ended: bool,
}

pub fn groups(now: Reader, gaps: &LaneRanges, name: &[u8]) -> Result<Groups> {
    let mut runs = BTreeMap::<SessionId, Run>::new();
    let absent = Absent { lost: now.sight.lost, lacked: gaps };
    each_held(now, name, |record, position| {
        let run = runs.entry(record.key.session).or_default();
        if !run.has_ended {
            let write = Write::of(now.table, name, (record, position), absent, |_, _| true)?;
            // After a rename, they are in the put at the new path.
            run.has_ended = write.as_ref().is_none_or(Write::starts_afresh);
            run.writes.extend(write);
        }
        Ok(())
    })?;
    let mut groups = Groups::new();
    for (session, Run { writes, .. }) in runs {
        let is_whole = writes.last().is_some_and(Write::starts_afresh);
        for write in writes {
            let appends = !is_whole && write.form == Form::Appends;
            groups.entry(Group::Held { session, appends }).or_default().0.push(write);
        }
    }
    Ok(groups)
}

/// Gives `visit` one copy of each operation that is held back and has none in the view, newest first.
pub fn each_held(
    now: Reader,
    name: &[u8],
    mut visit: impl FnMut(&Record, Position) -> Result<()>,
) -> Result<()> {
    let mut cursor = Cursor::name(now.table, name)?;
    let (mut shown, mut held) = (None, None::<(Record, Position)>);
    while let Some((row, value)) = cursor.row() {
        // A late file's records repeat those of another path.
        if key::is_record(row) && key::partner(row).is_none() {
            let (key, position) = key::parse_record(row)?;
            if let Some((record, position)) = held.take_if(|(record, _)| record.key != key) {
                visit(&record, position)?;
            }
            if now.sight.has(position) {
                (shown, held) = (Some(key), None);
            } else if shown != Some(key)
                && held.is_none()
                && is_held(&now.sight.view.cut, position)
                && !record::is_lost(now.sight.lost, position)
            {
                let record = Record::decode(key, position, value).filter(|it| !is_closing(&it.change));
                held = record.map(|record| (record, position));
            }
        }
        cursor.advance()?;
    }
    held.map_or(Ok(()), |(record, position)| visit(&record, position))
}
