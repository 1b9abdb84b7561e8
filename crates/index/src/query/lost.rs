//! Lists and reads the writes that are stored and do not show. It goes by the records alone, so a write that is held
//! back is never applied to a file.

mod beaten;
mod copy;
mod displaced;
mod first;
mod held;
mod unsaved;
mod void;

use std::collections::BTreeMap;

use plait_model::change::Verb;
use plait_model::cut::keep_highest;
use plait_model::lost::{Group, Hidden, LostQuery};
use plait_model::page::Page;
use plait_model::query::Found;
use plait_model::ranges::LaneRanges;
use plait_model::{Path, Position, limits};

use self::copy::Writes;
pub use self::displaced::is_listed as has_displaced;
pub use self::first::first_of;
pub use self::unsaved::{latest as latest_unsaved, usage as unsaved_usage};
use super::page::Pager;
use crate::dismissals::Dismissed;
use crate::error::Result;
use crate::history::Reader;
use crate::table::Cursor;
use crate::voided::displaced::expects_vacancy;
use crate::{authors, key, record};

/// About what a group adds to a reply, besides its paths and its reason.
const GROUP_BYTES: usize = 96;

type Groups = BTreeMap<Group, Writes>;

/// Only records in the view decide the answer: whoever copies a held write out must not come to wait for what that waits for.
pub fn answer(
    now: Reader,
    container: &str,
    query: &LostQuery,
    decided_by: &mut Vec<Position>,
) -> Result<Found> {
    let (root, unused) = (Path::default(), &mut Vec::new());
    let unsaved_container = key::unsaved(container);
    let mut note = |record: &Path, group| {
        let container = if group == Group::Unsaved { &unsaved_container } else { container };
        shown_records(now, &key::name(container, record.as_bytes()), decided_by)
    };
    let mut listed = |page: Page<Hidden>| {
        page.items.iter().try_for_each(|it| note(&it.record, it.group)).map(|()| Found::Lost(page.pack()))
    };
    Ok(match query {
        LostQuery::Unsaved { after } => listed(unsaved::list(now, container, after.as_ref())?)?,
        LostQuery::Hidden { after, gaps } => {
            let gaps = gaps.iter().cloned().collect();
            let pager = Pager::new(container, &root, after.as_ref(), u32::MAX, now.tuning, unused);
            listed(pager.walk(now.table, |pager, name, cursor| add(now, &gaps, pager, name, cursor))?)?
        }
        &LostQuery::Bytes { ref record, group, offset, len, ref gaps, pieces } => {
            let (len, name) = (len.min(limits::REPLY as u64), key::name(container, record.as_bytes()));
            let mut file = match group {
                Group::Unsaved => unsaved::file(now, container, record, offset, len)?,
                _ => {
                    let mut groups = match group {
                        Group::Held { .. } => held::groups(now, &gaps.iter().cloned().collect(), &name)?,
                        Group::Beaten(_) => beaten::groups(now, &name)?,
                        Group::Displaced(_) => displaced::groups(now, &name)?,
                        _ => void::groups(now, &name)?,
                    };
                    groups
                        .remove(&group)
                        .map(|writes| writes.file(now, &name, offset..offset.saturating_add(len)))
                        .transpose()?
                }
            };
            file.iter_mut().for_each(|file| pieces.select(&mut file.pieces));
            note(record, group)?;
            Found::File { file, hinted: false }
        }
        &LostQuery::Layout { ref record, group, offset } => {
            let name = key::name(container, record.as_bytes());
            let writes = void::groups(now, &name)?.remove(&group);
            let writes = writes.filter(|writes| writes.0.iter().all(|write| write.is_live));
            let file = writes.map(|writes| writes.file(now, &name, offset..u64::MAX)).transpose()?;
            note(record, group)?;
            Found::File { file, hinted: false }
        }
        LostQuery::Authors(logs) => {
            let users = logs.iter().take(LostQuery::LOGS).map(|&log| authors::of(now.table, container, log));
            Found::Authors(users.collect::<Result<_>>()?)
        }
    })
}

fn shown_records(now: Reader, name: &[u8], positions: &mut Vec<Position>) -> Result<()> {
    let mut cursor = Cursor::name(now.table, name)?;
    while let Some((row, _)) = cursor.row() {
        if key::is_record(row) {
            positions.extend(Some(key::parse_record(row)?.1).filter(|&position| now.sight.has(position)));
        }
        cursor.advance()?;
    }
    keep_highest(positions);
    Ok(())
}

/// Adds the groups of the path whose rows `cursor` is at. One look at those rules most paths out.
fn add(
    now: Reader,
    gaps: &LaneRanges,
    pager: &mut Pager<Hidden>,
    name: &[u8],
    cursor: &mut Cursor,
) -> Result<()> {
    let (mut may_be_held, mut may_be_void) = (false, !now.sight.lost.is_empty());
    let (mut is_under_vacant, mut may_be_displaced, mut conditions) = (false, false, 0);
    while let Some((row, value)) = cursor.row().filter(|(row, _)| key::name_of(row) == name) {
        if key::is_record(row) {
            may_be_held |= held::is_held(&now.sight.view.cut, key::parse_record(row)?.1);
            may_be_void |= matches!(record::verb(value), Some(Verb::ToFile { .. }));
            conditions += usize::from(record::condition(value).is_some());
            may_be_displaced |= is_under_vacant;
            is_under_vacant |= value.get(1..).is_some_and(expects_vacancy);
            pager.looked(&[]);
        }
        cursor.advance()?;
    }
    let mut groups = if may_be_held { held::groups(now, gaps, name)? } else { Groups::new() };
    if may_be_void {
        groups.append(&mut void::groups(now, name)?);
    }
    if may_be_displaced {
        groups.append(&mut displaced::groups(now, name)?);
    }
    if conditions > 1 {
        groups.append(&mut beaten::groups(now, name)?);
    }
    if groups.is_empty() {
        return Ok(());
    }
    let dismissed = Dismissed::at(now.table, name, |position| now.sight.has(position))?;
    for (group, writes) in groups {
        if let Some(hidden) = writes.describe(key::checked_path(name)?, group)
            && !dismissed.has(group, hidden.time)
        {
            pager.push(hidden, name.len() + GROUP_BYTES);
        }
    }
    Ok(())
}
