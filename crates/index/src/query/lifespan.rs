//! When names have existed, by which a mount tells a directory from one that came after it had gone.
//!
//! It errs only towards a break: pruned records show nothing, and a rename counts as taking all that came before it.

use plait_model::change::Verb;
use plait_model::cut::keep_highest;
use plait_model::lifespan::{self, Lifespan, NEVER};
use plait_model::{OrderKey, Position, limits};

use crate::error::Result;
use crate::history::Reader;
use crate::table::Cursor;
use crate::{key, record};

/// The earliest lifespans of the cursor's names that end at `since` or later.
pub fn lifespans(
    now: Reader,
    mut cursor: Cursor,
    since: OrderKey,
    decided_by: &mut Vec<Position>,
) -> Result<Vec<Lifespan>> {
    let (mut lifespans, mut name, mut end) = (Vec::new(), Vec::new(), NEVER);
    while let Some((row, value)) = cursor.row() {
        if key::name_of(row) != name {
            key::name_of(row).clone_into(&mut name);
            end = NEVER;
        }
        let verb = key::is_record(row).then(|| record::verb(value)).flatten();
        if let Some(verb) = verb.filter(|&verb| verb.may_change_names() || verb == Verb::Rewrite)
            && let (key, position) = key::parse_record(row)?
            && now.sight.has(position)
        {
            if matches!(verb, Verb::Delete | Verb::MovedAway) {
                end = key;
                decided_by.extend((since <= key).then_some(position));
            } else if key <= since && end == NEVER {
                return Ok(vec![key..end]);
            } else {
                lifespans.push(key..end);
            }
            if lifespans.len() > 4 * limits::PAGE {
                lifespan::join(&mut lifespans);
                keep_highest(decided_by);
            }
            // A name's newer records come first.
            if key < since {
                cursor.skip_prefix(&name)?;
                continue;
            }
        }
        cursor.advance()?;
    }
    lifespan::join(&mut lifespans);
    Ok(lifespans)
}
