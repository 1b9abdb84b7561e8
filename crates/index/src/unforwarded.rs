//! The files whose late writes may wait to be forwarded, so that nobody has to search for them.
//!
//! Each has a row, which stays. A replica reads those at its first answer, and forgets each file that has no such writes left.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use plait_model::resend::Unforwarded;
use plait_model::{OrderKey, Position};

use crate::error::Result;
use crate::history::Reader;
use crate::query::oldest_late_writes;
use crate::table::{Cursor, Rows};
use crate::{key, late, record};

/// One answer looks at so many files.
const FILES: usize = 256;
/// A file whose writes stay is named less and less often, down to once in so many answers.
const RAREST: u64 = 1024;
/// Likewise if it has writes that the view lacks so far.
const SOON: u64 = 8;

/// The name of the old path, and what the writes name.
type File = (Vec<u8>, OrderKey);

#[derive(Clone, Default, PartialEq)]
struct Waiting {
    /// The number of the answer that is to look at it next, and how many lay between the last two.
    due: u64,
    pause: u64,
    /// The keys of its oldest late writes then.
    oldest: Vec<OrderKey>,
    /// How many have arrived.
    arrivals: u64,
}

#[derive(Default)]
struct Known {
    has_read_rows: bool,
    answers: u64,
    files: BTreeMap<File, Waiting>,
}

#[derive(Default)]
pub struct Backlog(Mutex<Known>);

pub fn store(rows: &mut Rows, old: &[u8], born: OrderKey, rename: Position) {
    let mut row = key::unforwarded(old);
    key::push_record(&mut row, born, rename);
    rows.push(&row, &[&[record::NO_CHANGE]]);
}

impl Backlog {
    /// Takes a late write that is in the table now.
    pub fn arrived(&self, old: &[u8], born: OrderKey) {
        let files = &mut self.0.lock().files;
        let waiting = files.entry((old.into(), born)).or_default();
        (waiting.due, waiting.pause, waiting.arrivals) = (0, 0, waiting.arrivals + 1);
    }

    pub fn list(&self, now: Reader) -> Result<Vec<Unforwarded>> {
        if !self.0.lock().has_read_rows {
            let prefix = key::unforwarded(&[]);
            let mut cursor = Cursor::range(now.table, &prefix, key::past(&prefix))?;
            while let Some((row, _)) = cursor.row() {
                self.arrived(&key::name_of(row)[prefix.len()..], key::parse_record(row)?.0);
                cursor.advance()?;
            }
            self.0.lock().has_read_rows = true;
        }
        let (answer, due) = {
            let Known { answers, files, .. } = &mut *self.0.lock();
            *answers += 1;
            let due = files.iter().filter(|(_, waiting)| waiting.due <= *answers).take(FILES);
            (*answers, Vec::from_iter(due.map(|(file, waiting)| (file.clone(), waiting.clone()))))
        };
        let mut listed = Vec::new();
        for (file @ (old, born), before) in due.iter().map(|(file, before)| (file, before)) {
            let (oldest, has_more_to_come) = look(now, old, *born)?;
            if let Some(container) = key::checked_container(old).filter(|_| !oldest.is_empty()) {
                listed.push(Unforwarded { container, path: key::checked_path(old)?, born: *born });
            }
            let files = &mut self.0.lock().files;
            if files.get(file) != Some(before) {
                // Another write has arrived meanwhile.
            } else if oldest.is_empty() && !has_more_to_come {
                files.remove(file);
            } else {
                let most = if has_more_to_come { SOON } else { RAREST };
                let pause = if oldest == before.oldest { (2 * before.pause).clamp(1, most) } else { 1 };
                files.insert(file.clone(), Waiting { due: answer + pause, pause, oldest, ..*before });
            }
        }
        Ok(listed)
    }
}

/// The key of the oldest write in each late file of the view, and whether one that is stored has yet to show.
fn look(now: Reader, old: &[u8], born: OrderKey) -> Result<(Vec<OrderKey>, bool)> {
    let (mut oldest, mut has_more_to_come) = (Vec::new(), false);
    for rename in late::stored_renames(now.table, old, born)?.iter().filter(|it| it.took(born)) {
        for name in rename.late_files(old) {
            let late = oldest_late_writes(now, &name, &mut Vec::new())?;
            oldest.extend(late.and_then(|late| late.writes.keys().next()));
            let mut cursor = Cursor::name(now.table, &name)?;
            while let Some((row, _)) = cursor.row().filter(|_| !has_more_to_come) {
                let position =
                    key::is_record(row).then(|| key::parse_record(row)).transpose()?.map(|(_, it)| it);
                has_more_to_come = position.is_some_and(|it| !now.sight.view.contains(it));
                cursor.advance()?;
            }
        }
    }
    Ok((oldest, has_more_to_come))
}
