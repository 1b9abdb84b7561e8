//! Notes the paths where a put that expected a [vacant] path may have replaced a file, so that the
//! status need not search for them. The put and the file's first write arrive in either order.

use plait_model::change::Verb;
use plait_model::lost::vacant;
use plait_model::{OrderKey, Position, stored};

use crate::ends::rows_above;
use crate::error::Result;
use crate::table::{Cursor, Rows, Table};
use crate::{key, record};

/// It follows the name in such a note, which lies among those of [void writes](crate::voided).
pub const NOTE: &[u8] = &[0xff];

pub fn expects_vacancy(stored: &[u8]) -> bool {
    stored::meta_of_marked_put(stored).is_some_and(|meta| vacant::find(&meta).is_some())
}

/// Takes a write by path that is in the table now.
pub fn note(table: &dyn Table, name: &[u8], write: (OrderKey, Position), rows: &mut Rows) -> Result<()> {
    let mut from = name.to_vec();
    key::push_order(&mut from, write.0);
    let (mut cursor, mut put, mut is_first) = (Cursor::name_from(table, name, &from)?, None, true);
    while let Some((row, value)) = cursor.row() {
        if key::parse_record(row)?.0 != write.0 {
            is_first = matches!(record::verb(value), Some(Verb::Delete | Verb::MovedAway));
            break;
        }
        put = value.get(1..).is_some_and(expects_vacancy).then_some(write);
        cursor.advance()?;
    }
    if is_first {
        put = None;
        rows_above(table, name, write.0, |key, position, value| {
            put = value.get(1..).is_some_and(expects_vacancy).then_some((key, position)).or(put);
            Ok(())
        })?;
    }
    if let Some((key, position)) = put {
        let mut row = key::VOIDED.to_vec();
        key::push_late_record(&mut row, key, position, write.1);
        rows.push(&row, &[&[record::NO_CHANGE], name, NOTE]);
    }
    Ok(())
}
