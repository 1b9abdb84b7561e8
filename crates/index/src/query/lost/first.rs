//! Finds the first record of a lost write, whose log says whose it is.

use plait_model::history::{Step, Steps};
use plait_model::lost::Group;
use plait_model::{OrderKey, Path, Piece, stored};

use super::displaced;
use crate::dismissals::Dismissed;
use crate::error::Result;
use crate::history::Reader;
use crate::key;
use crate::steps::action_of;
use crate::table::Cursor;

/// See [`plait_model::history::HistoryQuery::FirstOf`].
pub fn first_of(now: Reader, container: &str, path: &Path, group: Group) -> Result<Option<Steps>> {
    let container = if group == Group::Unsaved { &key::unsaved(container) } else { container };
    let name = &key::name(container, path.as_bytes());
    let dismissed = Dismissed::at(now.table, name, |position| now.sight.has(position))?;
    let (first, is_dismissed) = match group {
        Group::Unsaved => (oldest(now, name, |_| true)?, false),
        Group::Void { session, .. } | Group::Held { session, .. } => {
            (oldest(now, name, |key| key.session == session)?, false)
        }
        Group::Partial(write) => (oldest(now, name, |key| key == write)?, false),
        Group::Displaced(_) => {
            let writes = displaced::groups(now, name)?.remove(&group);
            let first = writes.and_then(|writes| writes.0.iter().map(|write| write.key).min());
            (oldest(now, name, |key| Some(key) == first)?, first.is_none() && dismissed.has(group, 0))
        }
        Group::Misplaced(most) => {
            let mut last = None;
            let step = oldest(now, name, |key| key <= most && key == *last.get_or_insert(key))?;
            (step, last.is_some_and(|key| dismissed.has(Group::Misplaced(key), key.time)))
        }
    };
    let steps = if is_dismissed { Some(Vec::new()) } else { first.map(|step| vec![step]) };
    Ok(steps.map(|steps| Steps { path: path.clone(), steps, rest: None, is_possible: false }))
}

/// Of the records whose keys fit. It asks about the newest first.
fn oldest(now: Reader, name: &[u8], mut fits: impl FnMut(OrderKey) -> bool) -> Result<Option<Step>> {
    let (mut cursor, mut found) = (Cursor::name(now.table, name)?, None);
    while let Some((row, value)) = cursor.row() {
        if key::is_record(row)
            && let (key, position) = key::parse_record(row)?
            && fits(key)
            && let Ok(change) = stored::decode(value.get(1..).unwrap_or_default())
        {
            let bytes = Piece::total_size(change.pieces());
            found = Some(Step { key, position, action: action_of(change), bytes });
        }
        cursor.advance()?;
    }
    Ok(found)
}
