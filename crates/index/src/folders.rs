//! When a directory's entries last changed. No row says so: it is the latest of the records of its children that
//! can make or remove a name, and of the first writes below the children that are directories only implicitly.
//!
//! A small directory is read for it. A large one is read once, and its latest changes are then kept in memory.

mod checksum;

use std::borrow::Cow;
use std::cmp::Reverse;
use std::sync::Arc;

use parking_lot::Mutex;
use plait_model::change::Verb;
use plait_model::{Kind, Position, Time};
use rustc_hash::FxHashMap;

use self::checksum::Tally;
use crate::error::Result;
use crate::history::Reader;
use crate::key;
use crate::record::{self, Arrival};
use crate::table::Cursor;

/// The large directories that are kept. Beyond this, the smaller half goes.
const FOLDERS: usize = 4096;

/// A record that may be a directory's last change.
#[derive(Clone)]
struct Mark {
    time: Time,
    position: Position,
    /// For a lane's first write below a child, the end of that child's name, after the directory's part.
    below: Option<Arc<[u8]>>,
}

/// All of a directory's marks from the time `from` on, and perhaps others.
#[derive(Default)]
struct Marks {
    marks: Vec<Mark>,
    from: Time,
}

impl Marks {
    fn keep_latest(&mut self, most: usize) {
        if self.marks.len() > most {
            let (_, dropped, _) = self.marks.select_nth_unstable_by_key(most, |mark| Reverse(mark.time));
            self.from = self.from.max(dropped.time.saturating_add(1));
            self.marks.truncate(most);
            self.marks.shrink_to(2 * most);
        }
    }

    /// The latest direct change in the view, and the writes below children that are later still, latest first.
    fn in_view(&self, reader: Reader) -> Vec<Mark> {
        let seen = || self.marks.iter().filter(|it| it.time >= self.from && reader.sight.has(it.position));
        let direct = seen().filter(|mark| mark.below.is_none()).max_by_key(|mark| mark.time);
        let later = seen().filter(|mark| direct.is_none_or(|direct| mark.time > direct.time));
        let mut marks: Vec<_> = later.chain(direct).cloned().collect();
        marks.sort_by_key(|mark| Reverse(mark.time));
        marks
    }
}

#[derive(Default)]
struct Folder {
    latest: Marks,
    tally: Option<Tally>,
    /// How many rows were read for it. Until then it has only the marks that have arrived since it was added.
    rows: Option<usize>,
    /// Held while it is read, so that readers share the work.
    reading: Arc<Mutex<()>>,
}

#[derive(Default)]
struct Known {
    /// By what the names of their children start with, or stands for that.
    folders: FxHashMap<Box<[u8]>, Folder>,
    /// The marks that have arrived since all folders were last cut short.
    added: usize,
}

#[derive(Default)]
pub struct Folders(Mutex<Known>);

/// What a directory is known by: deep hints come without the names that would lead to it.
fn known_by(prefix: &[u8]) -> Cow<'_, [u8]> {
    key::short_prefix(prefix).map_or(prefix.into(), Cow::Owned)
}

impl Folders {
    /// Takes records that are in the table now and in no view yet, and the first writes below directories.
    pub fn arrived<'a>(
        &self,
        records: impl Iterator<Item = Arrival<'a>>,
        below: impl Iterator<Item = Arrival<'a>>,
        budget: usize,
    ) {
        let Known { folders, added } = &mut *self.0.lock();
        if folders.is_empty() {
            return;
        }
        let records = records.filter(|record| record.verb.is_some_and(checksum::decides_name));
        for Arrival { name, key, position, verb } in records.chain(below) {
            let prefix = key::siblings(name);
            if let Some(folder) = folders.get_mut(&*known_by(prefix)) {
                let below = verb.is_none().then(|| name[prefix.len()..].into());
                if verb.is_none_or(Verb::may_change_names) {
                    folder.latest.marks.push(Mark { time: key.time, position, below });
                }
                if let Some(tally) = &mut folder.tally {
                    tally.changes.push((name[prefix.len()..].into(), position));
                }
                *added += 1;
            }
        }
        if *added > budget {
            let each = budget / folders.values().filter(|it| it.latest.marks.len() > FEW).count().max(1);
            folders.values_mut().for_each(|folder| folder.latest.keep_latest(each.max(FEW)));
            let long = |folder: &Folder| folder.tally.as_ref().map_or(0, |tally| tally.changes.len());
            let each = budget / folders.values().filter(|it| long(it) > FEW).count().max(1);
            folders.values_mut().filter(|it| long(it) > each.max(FEW)).for_each(|folder| folder.tally = None);
            *added = 0;
        }
    }

    /// The time of the last change in this shard to the entries whose names start with `prefix`, or zero.
    pub fn last_change(&self, reader: Reader, prefix: &[u8], decided_by: &mut Vec<Position>) -> Result<Time> {
        let mark = self.last_mark(reader, prefix)?;
        decided_by.extend(mark.as_ref().map(|mark| mark.position));
        Ok(mark.map_or(0, |mark| mark.time))
    }

    fn last_mark(&self, reader: Reader, prefix: &[u8]) -> Result<Option<Mark>> {
        if let Some(mark) = self.recall(reader, prefix)? {
            return Ok(mark);
        } else if let Some(read) = Reading::of(reader, prefix, reader.tuning.folder_rows)? {
            return Ok(read.last);
        }
        let reading = self.add(prefix);
        let _alone = reading.lock();
        if let Some(mark) = self.recall(reader, prefix)? {
            return Ok(mark);
        }
        let Some(read) = Reading::of(reader, prefix, usize::MAX)? else { unreachable!("it has no limit") };
        let folders = &mut self.0.lock().folders;
        let is_unread = |it: &&mut Folder| it.rows.is_none() && Arc::ptr_eq(&it.reading, &reading);
        if let Some(folder) = folders.get_mut(&*known_by(prefix)).filter(is_unread) {
            folder.latest.marks.extend(read.latest.marks);
            (folder.latest.from, folder.rows) = (folder.latest.from.max(read.latest.from), Some(read.rows));
        }
        Ok(read.last)
    }

    /// The caller must read the table only after this, so that each record is either read or reported.
    fn add(&self, prefix: &[u8]) -> Arc<Mutex<()>> {
        let folders = &mut self.0.lock().folders;
        if folders.len() >= FOLDERS {
            let mut sizes: Vec<_> = folders.values().map(|folder| folder.rows).collect();
            let median = *sizes.select_nth_unstable(FOLDERS / 2).1;
            folders.retain(|_, folder| folder.rows > median);
        }
        folders.entry(known_by(prefix).into()).or_default().reading.clone()
    }

    /// The outer `None` if memory does not tell.
    fn recall(&self, reader: Reader, prefix: &[u8]) -> Result<Option<Option<Mark>>> {
        let (marks, is_whole) =
            match self.0.lock().folders.get(&*known_by(prefix)).filter(|it| it.rows.is_some()) {
                Some(folder) => (folder.latest.in_view(reader), folder.latest.from == 0),
                None => return Ok(None),
            };
        for mark in marks {
            if counts(reader, prefix, &mark)? {
                // Other readers may be at slightly older cuts.
                if let Some(Folder { latest, .. }) = self.0.lock().folders.get_mut(&*known_by(prefix)) {
                    let later = latest.marks.iter().filter(|other| other.time > mark.time).count();
                    latest.keep_latest(later + reader.tuning.older_marks);
                }
                return Ok(Some(Some(mark)));
            }
        }
        Ok(is_whole.then_some(None))
    }
}

/// So many marks of a directory are kept, however many others there are.
const FEW: usize = 4;

/// A write below a child counts if it is the first in the view, and the child was not made explicitly.
fn counts(reader: Reader, prefix: &[u8], mark: &Mark) -> Result<bool> {
    let Some(child) = &mark.below else { return Ok(true) };
    let name = [prefix, child].concat();
    if reader.version(&name)?.state.inode.as_ref().is_some_and(|inode| inode.kind == Kind::Directory) {
        return Ok(false);
    }
    Ok(!has_write_below(reader, &name, mark.time)?)
}

fn has_write_below(reader: Reader, name: &[u8], before: Time) -> Result<bool> {
    for name in key::short_name(name).as_deref().into_iter().chain([name]) {
        let mut cursor = Cursor::name(reader.table, &key::first_below(name))?;
        while let Some((row, _)) = cursor.row() {
            let (key, position) = key::parse_record(row)?;
            if key.time < before && reader.sight.has(position) {
                return Ok(true);
            }
            cursor.advance()?;
        }
    }
    Ok(false)
}

/// What the rows of a directory's children start with, and whether they are those of first writes below them.
fn row_starts(prefix: &[u8]) -> impl Iterator<Item = (Vec<u8>, bool)> {
    let deep = key::short_prefix(prefix).map(|short| (key::first_below(&short), true));
    [(prefix.to_vec(), false), (key::first_below(prefix), true)].into_iter().chain(deep)
}

/// One pass over the rows of a directory's children.
#[derive(Default)]
struct Reading {
    /// In the reader's view.
    last: Option<Mark>,
    latest: Marks,
    rows: usize,
}

impl Reading {
    /// `None` rather than read more than `most_rows`.
    fn of(reader: Reader, prefix: &[u8], most_rows: usize) -> Result<Option<Self>> {
        let (mut reading, kept) = (Self::default(), reader.tuning.older_marks);
        for (start, is_below) in row_starts(prefix) {
            let mut cursor = Cursor::range(reader.table, &start, key::past(&start))?;
            while let Some((row, value)) = cursor.row() {
                reading.rows += 1;
                if reading.rows > most_rows {
                    return Ok(None);
                }
                let name = key::name_of(row);
                if let Some(slash) = name[start.len()..].iter().position(|&byte| byte == b'/') {
                    let deeper = name[..=start.len() + slash].to_vec();
                    cursor.skip_prefix(&deeper)?;
                    continue;
                }
                if key::is_record(row)
                    && key::partner(row).is_none()
                    && (is_below || record::verb(value).is_some_and(Verb::may_change_names))
                {
                    let (key, position) = key::parse_record(row)?;
                    let below = is_below.then(|| name[start.len()..].into());
                    reading.take(reader, prefix, Mark { time: key.time, position, below }, kept)?;
                }
                cursor.advance()?;
            }
        }
        reading.latest.keep_latest(kept);
        Ok(Some(reading))
    }

    fn take(&mut self, reader: Reader, prefix: &[u8], mark: Mark, kept: usize) -> Result<()> {
        let is_later = self.last.as_ref().is_none_or(|last| mark.time > last.time);
        if is_later && reader.sight.has(mark.position) && counts(reader, prefix, &mark)? {
            self.last = Some(mark.clone());
        }
        if mark.time >= self.latest.from {
            self.latest.marks.push(mark);
        }
        if self.latest.marks.len() > 2 * kept {
            self.latest.keep_latest(kept);
        }
        Ok(())
    }
}
