//! Unsaved files. Each container's are the files of a [second one](UNSAVED), which no session can open.

use plait_model::access::Usage;
use plait_model::lost::{Form, Group, Hidden, UNSAVED, Unsaved};
use plait_model::page::Page;
use plait_model::query::{Detail, File, Voided};
use plait_model::{Change, Path, Position};

use super::copy::{Write, Writes};
use super::{GROUP_BYTES, held};
use crate::absent::Absent;
use crate::error::Result;
use crate::history::Reader;
use crate::key;
use crate::query::page::Pager;
use crate::table::Cursor;

/// The status tells of so many of a container's files in each shard, among so many of its latest names.
const LATEST: (usize, usize) = (64, 16 << 10);

/// The file whose rows `cursor` is at.
fn describe(now: Reader, name: &[u8], cursor: &mut Cursor) -> Result<Option<Hidden>> {
    let mut positions = Vec::<Position>::new();
    let file = now.file(name, cursor, Detail::Stat, &mut positions)?;
    let describe = |File { stat, .. }| {
        Some(Hidden {
            group: Group::Unsaved,
            form: Form::File,
            size: stat.size,
            is_held: false,
            has_gaps: false,
            position: *positions.first()?,
            time: stat.last?.time,
            unsaved: Some(Unsaved::parse(stat.meta)?),
            record: stat.path,
        })
    };
    Ok(file.and_then(describe))
}

/// The file, if its log is held back and no dismissal shows.
fn held_back(now: Reader, name: &[u8]) -> Result<Option<(Hidden, Writes)>> {
    let mut cursor = Cursor::name(now.table, name)?;
    while let Some((row, _)) = cursor.row() {
        if key::is_record(row) && now.sight.has(key::parse_record(row)?.1) {
            return Ok(None);
        }
        cursor.advance()?;
    }
    let (absent, mut found) = (Absent::declared(now.sight.lost), None);
    held::each_held(now, name, |record, position| {
        if let Change::Put { attrs, .. } = &record.change {
            let put = Write::of(now.table, name, (record, position), absent, |_, _| true)?;
            let (writes, unsaved) = (Writes(put.into_iter().collect()), Unsaved::parse(attrs.meta.clone()));
            let hidden = writes.describe(key::checked_path(name)?, Group::Unsaved);
            found = hidden.map(|hidden| (Hidden { unsaved, is_held: true, ..hidden }, writes));
        }
        Ok(())
    })?;
    Ok(found)
}

/// Those in the view, and those in the logs that it holds back.
pub fn list(now: Reader, container: &str, after: Option<&Path>) -> Result<Page<Hidden>> {
    let holds_back = now.sight.view.cut.lanes.values().any(|lane| !lane.held.is_empty());
    page(now, container, after, |name, cursor| match describe(now, name, cursor)? {
        None if holds_back => Ok(held_back(now, name)?.map(|(hidden, _)| hidden)),
        shown => Ok(shown),
    })
}

fn page(
    now: Reader,
    container: &str,
    after: Option<&Path>,
    describe: impl Fn(&[u8], &mut Cursor) -> Result<Option<Hidden>>,
) -> Result<Page<Hidden>> {
    let (container, root, unused) = (key::unsaved(container), Path::default(), &mut Vec::new());
    Pager::new(&container, &root, after, u32::MAX, now.tuning, unused).walk(
        now.table,
        |pager, name, cursor| {
            pager.looked(&[]);
            if let Some(hidden) = describe(name, cursor)? {
                let said = hidden.unsaved.as_ref().map_or(0, |(path, why)| path.as_bytes().len() + why.len());
                pager.push(hidden, name.len() + said + GROUP_BYTES);
            }
            Ok(())
        },
    )
}

pub fn file(now: Reader, container: &str, record: &Path, offset: u64, len: u64) -> Result<Option<File>> {
    let name = key::name(&key::unsaved(container), record.as_bytes());
    if let Some((_, writes)) = held_back(now, &name)? {
        return writes.file(now, &name, offset..offset.saturating_add(len)).map(Some);
    }
    now.file(&name, &mut Cursor::name(now.table, &name)?, Detail::Range { offset, len }, &mut Vec::new())
}

/// What a container's in the view add up to.
pub fn usage(now: Reader, container: &str) -> Result<Usage> {
    let (mut sum, mut after) = (Usage::default(), None);
    loop {
        let Page { items, until } =
            page(now, container, after.as_ref(), |name, cursor| describe(now, name, cursor))?;
        sum = items.iter().fold(sum, |sum, file| sum + Usage { bytes: file.size, files: 1 });
        after = until;
        if after.is_none() {
            return Ok(sum);
        }
    }
}

/// The latest of every container, under the name of its second one.
pub fn latest(now: Reader) -> Result<Vec<Voided>> {
    let mut cursor = Cursor::range(now.table, UNSAVED.as_bytes(), key::past(UNSAVED.as_bytes()))?;
    let (mut files, mut name) = (Vec::new(), Vec::new());
    while cursor.copy_name(&mut name) {
        let container = String::from_utf8_lossy(key::container_of(&name)).into_owned();
        let (prefix, most) = (key::below(&container, b""), files.len() + LATEST.0);
        for _ in 0..LATEST.1 {
            if files.len() == most || !(cursor.copy_name(&mut name) && name.starts_with(&prefix)) {
                break;
            } else if let Some(Hidden { unsaved: Some((path, _)), time, .. }) =
                describe(now, &name, &mut cursor)?
            {
                let path = String::from_utf8_lossy(path.as_bytes()).into();
                files.push(Voided {
                    container: container.clone(),
                    path,
                    writes: 1,
                    time,
                    is_displaced: false,
                });
            }
            cursor.skip_prefix(&name)?;
        }
        cursor.skip_prefix(&prefix)?;
    }
    Ok(files)
}
