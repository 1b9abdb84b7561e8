//! The checksum of the names in a directory. A large one is read once, and each answer then starts from the last.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

use plait_model::change::Verb;
use plait_model::query::Entries;
use plait_model::{Cut, Position, Time, View};

use super::{Folder, Folders, known_by};
use crate::error::Result;
use crate::history::Reader;
use crate::key;
use crate::record::{self, Sight};
use crate::table::Cursor;

/// Readers whose cuts are this much older than the latest's need no pass over the directory.
const LAG: Time = 1_000_000_000;

/// The end of a child's name, after the directory's part, and one of its records or first writes below it.
pub type Change = (Arc<[u8]>, Position);

#[derive(Clone)]
struct Answered {
    view: View,
    checksum: u16,
    losses: usize,
    /// The view covers the first. The second is soon to take the place of the first.
    cuts: [Arc<Cut>; 2],
}

#[derive(Default)]
pub struct Tally {
    last: Option<Answered>,
    /// All that the first of its cuts lacks.
    pub changes: Vec<Change>,
}

/// A rewrite brings back a file that another has deleted meanwhile.
pub fn decides_name(verb: Verb) -> bool {
    verb.may_change_names() || verb == Verb::Rewrite
}

/// Whether the latest record in the view that can make or remove the name leaves it there; `None` without one.
/// `each` is shown all such records.
fn exists(
    reader: Reader,
    name: &[u8],
    cursor: &mut Cursor,
    mut each: Option<&mut dyn FnMut(Position)>,
) -> Result<Option<bool>> {
    let mut latest = None;
    while let Some((row, value)) = cursor.row().filter(|(row, _)| key::name_of(row) == name) {
        if let Some(verb) = record::verb(value).filter(|verb| key::is_record(row) && decides_name(*verb)) {
            let position = key::parse_record(row)?.1;
            let counts = key::partner(row).into_iter().chain([position]).all(|it| reader.sight.has(it));
            let verb = Verb::as_stored(&value[1..]).filter(|it| *it == Verb::DeleteFile).unwrap_or(verb);
            // Such a put too may have missed what decides.
            let verb = if record::condition(value).is_some() { Verb::MovedAway } else { verb };
            latest = latest.or(counts.then_some(verb));
            each.iter_mut().for_each(|each| each(position));
            if latest.is_some() && each.is_none() {
                break;
            }
        }
        cursor.advance()?;
    }
    Ok(match latest {
        Some(Verb::MovedAway | Verb::DeleteFile) => Some(reader.version(name)?.state.inode.is_some()),
        latest => latest.map(|verb| verb != Verb::Delete),
    })
}

fn weight_of(child: &[u8], exists: bool) -> u16 {
    if exists { Entries::weight(&child[..child.len() - 1]) } else { 0 }
}

/// A child without a record of its own exists from the first write below it.
fn weight(reader: Reader, prefix: &[u8], child: &[u8]) -> Result<u16> {
    let name = [prefix, child].concat();
    if let Some(exists) = exists(reader, &name, &mut Cursor::name(reader.table, &name)?, None)? {
        return Ok(weight_of(child, exists));
    }
    Ok(weight_of(child, super::has_write_below(reader, &name, Time::MAX)?))
}

/// With the changes that the view's cut lacks. `None` rather than read much more than `most_rows`.
fn read(reader: Reader, prefix: &[u8], most_rows: usize) -> Result<Option<(u16, Vec<Change>)>> {
    let (mut checksum, mut changes, rows) = (0u16, Vec::new(), Cell::new(0));
    let (mut name, mut implicit) = (Vec::new(), BTreeSet::<Vec<u8>>::new());
    for (start, is_below) in super::row_starts(prefix) {
        let mut cursor = Cursor::range(reader.table, &start, key::past(&start))?;
        while cursor.copy_name(&mut name) {
            let child = &name[start.len()..];
            let mut note = |position| {
                rows.set(rows.get() + 1);
                if !reader.sight.view.cut.contains(position) && changes.len() <= reader.tuning.folder_marks {
                    changes.push((child.into(), position));
                }
            };
            if rows.replace(rows.get() + 1) > most_rows {
                return Ok(None);
            } else if let Some(slash) = child.iter().position(|&byte| byte == b'/') {
                cursor.skip_prefix(&name[..=start.len() + slash])?;
            } else if is_below {
                while let Some((row, _)) = cursor.row().filter(|(row, _)| key::name_of(row) == name) {
                    let position = key::parse_record(row)?.1;
                    note(position);
                    implicit.extend(reader.sight.has(position).then(|| child.to_vec()));
                    cursor.advance()?;
                }
            } else {
                let exists = exists(reader, &name, &mut cursor, Some(&mut note))?;
                checksum = checksum.wrapping_add(weight_of(child, exists == Some(true)));
            }
        }
    }
    for child in implicit {
        let name = [prefix, &child].concat();
        let exists = exists(reader, &name, &mut Cursor::name(reader.table, &name)?, None)?;
        checksum = checksum.wrapping_add(weight_of(&child, exists.is_none()));
    }
    Ok(Some((checksum, changes)))
}

impl Folders {
    fn with_folder<T>(&self, prefix: &[u8], act: impl FnOnce(&mut Folder) -> Option<T>) -> Option<T> {
        self.0.lock().folders.get_mut(&*known_by(prefix)).and_then(act)
    }

    /// Of the names in this shard that start with `prefix`.
    pub fn checksum(&self, reader: Reader, prefix: &[u8]) -> Result<u16> {
        if self.with_folder(prefix, |_| Some(())).is_none()
            && let Some((checksum, _)) = read(reader, prefix, reader.tuning.folder_rows)?
        {
            return Ok(checksum);
        }
        let reading = self.add(prefix);
        let _alone = reading.lock();
        // A folder that is dropped and added again has another lock.
        let with_tally = |act: &mut dyn FnMut(&mut Option<Tally>)| {
            self.with_folder(prefix, |it| Arc::ptr_eq(&it.reading, &reading).then(|| act(&mut it.tally)));
        };
        let Sight { view, lost } = reader.sight;
        let (mut last, mut differing) = (None, Vec::new());
        with_tally(&mut |tally| {
            let Tally { last: answered, changes } = tally.get_or_insert_default();
            last = answered.clone().filter(|last| last.losses == lost.len());
            if let Some(last) = &last {
                let differs =
                    |(_, position): &&Change| view.contains(*position) != last.view.contains(*position);
                differing.extend(changes.iter().filter(differs).cloned());
            }
        });
        let (checksum, cuts, read_now) = match &last {
            Some(last) if let Some(checksum) = follow(reader, prefix, last, &differing)? => {
                let [old, new] = last.cuts.clone();
                let cuts = match view.cut.covers(&new) {
                    true if view.cut.time > new.time.saturating_add(LAG) => [new, view.cut.clone()],
                    _ => [old, new],
                };
                (checksum, cuts, Vec::new())
            }
            _ => {
                let (checksum, changes) = read(reader, prefix, usize::MAX)?.expect("it has no limit");
                let is_old = last.is_some_and(|last| view.cut.time < last.cuts[0].time);
                if is_old || changes.len() > reader.tuning.folder_marks {
                    return Ok(checksum);
                }
                (checksum, [(); 2].map(|()| view.cut.clone()), changes)
            }
        };
        // It is gone if it has grown too long meanwhile.
        with_tally(&mut |tally| {
            if let Some(Tally { last, changes }) = tally {
                if last.as_ref().is_none_or(|last| !Arc::ptr_eq(&last.cuts[0], &cuts[0])) {
                    changes.retain(|&(_, position)| !cuts[0].contains(position));
                }
                changes.extend_from_slice(&read_now);
                *last =
                    Some(Answered { view: view.clone(), checksum, losses: lost.len(), cuts: cuts.clone() });
            }
        });
        Ok(checksum)
    }
}

/// The checksum at the reader's view, unless the last answer does not lead there.
fn follow(reader: Reader, prefix: &[u8], last: &Answered, differing: &[Change]) -> Result<Option<u16>> {
    if !reader.sight.view.cut.covers(&last.cuts[0]) {
        return Ok(None);
    }
    let before = Reader { sight: Sight { view: &last.view, ..reader.sight }, ..reader };
    let mut checksum = last.checksum;
    for child in differing.iter().map(|(child, _)| child).collect::<BTreeSet<_>>() {
        checksum = checksum
            .wrapping_add(weight(reader, prefix, child)?)
            .wrapping_sub(weight(before, prefix, child)?);
    }
    // Pruning may have taken what the last view had of those names.
    let pruned = reader.pruned.by();
    let is_intact = reader.sight.view.cut.covers(&pruned.floor)
        && !differing.iter().any(|&(_, position)| pruned.floor.contains(position));
    Ok((differing.is_empty() || is_intact).then_some(checksum))
}
