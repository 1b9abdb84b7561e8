//! The user who opened each log. Its row is in one shard, and is never pruned.

use plait_model::{LaneId, LogId};

use crate::error::Result;
use crate::key;
use crate::table::{Cursor, Rows, Table};

pub fn store(rows: &mut Rows, container: &str, log: (LaneId, LogId), user: &[u8]) {
    let mut row = key::author(container, log);
    key::push_hint(&mut row);
    rows.push(&row, &[user]);
}

pub fn of(table: &dyn Table, container: &str, log: (LaneId, LogId)) -> Result<Option<String>> {
    let cursor = Cursor::name(table, &key::author(container, log))?;
    Ok(cursor.row().map(|(_, user)| String::from_utf8_lossy(user).into()))
}
