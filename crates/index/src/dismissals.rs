//! The lost writes of a path that someone has dismissed. Their rows are apart from the path's records, and never pruned.

use std::collections::BTreeMap;

use plait_model::lost::{Dismissal, Group};
use plait_model::{Change, OrderKey, Position, SessionId, Time, codec};

use crate::error::Result;
use crate::key;
use crate::record::{self, Record};
use crate::table::{Cursor, Rows, Table};

pub fn store(rows: &mut Rows, name: &[u8], (key, position): (OrderKey, Position), dismissal: &Dismissal) {
    let mut row = key::dismissals(name);
    key::push_record(&mut row, key, position);
    rows.push(&row, &[&[record::NO_CHANGE], &codec::encode(dismissal)]);
}

/// The group that the record belongs to if it is void, or partly lost.
pub fn group_of(record: &Record) -> Group {
    let (session, appends) = (record.key.session, matches!(record.change, Change::Append { .. }));
    record.to_file.map_or(Group::Partial(record.key), |born| Group::Void { session, born, appends })
}

/// Whether the session has dismissed something at the path. Its delete there is then a part of that.
pub fn is_dismisser(table: &dyn Table, name: &[u8], session: SessionId) -> Result<bool> {
    let mut cursor = Cursor::name(table, &key::dismissals(name))?;
    while let Some((row, _)) = cursor.row() {
        if key::parse_record(row)?.0.session == session {
            return Ok(true);
        }
        cursor.advance()?;
    }
    Ok(false)
}

/// Up to when each of a path's groups is dismissed.
#[derive(Default)]
pub struct Dismissed(BTreeMap<Group, Time>);

impl Dismissed {
    /// By the dismissals whose position `counts`.
    pub fn at(table: &dyn Table, name: &[u8], counts: impl Fn(Position) -> bool) -> Result<Self> {
        let (mut cursor, mut all) = (Cursor::name(table, &key::dismissals(name))?, BTreeMap::new());
        while let Some((row, value)) = cursor.row() {
            if counts(key::parse_record(row)?.1) {
                let Dismissal { group, through } =
                    codec::decode(value.get(1..).unwrap_or_default(), "dismissal")?;
                all.entry(group).and_modify(|time| *time = through.max(*time)).or_insert(through);
            }
            cursor.advance()?;
        }
        Ok(Self(all))
    }

    pub fn has(&self, group: Group, time: Time) -> bool {
        self.0.get(&group).is_some_and(|&through| time <= through)
    }
}
