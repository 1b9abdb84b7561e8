//! Turns a version into what a reader is told of a file: its attributes, pieces and rename mask.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use plait_model::condition::Condition;
use plait_model::query::{Detail, File, Stat};
use plait_model::writers::Writers;
use plait_model::{
    Change, Moved, OrderKey, Path, Piece, Position, Ranges, SessionId, SiteId, limits, origin,
};

use crate::error::{Error, Result};
use crate::fold::{Edit, Inode, State, Window};
use crate::history::Reader;
use crate::key;
use crate::record::{Record, Records};
use crate::table::Cursor;
use crate::version::{Version, Wanted};

/// The version's inode, without a copy if the version is not shared.
fn into_inode(version: Arc<Version>) -> Option<Inode> {
    Arc::try_unwrap(version).map_or_else(|shared| shared.state.inode.clone(), |own| own.state.inode)
}

/// The [home](Writers::home) of a file that the record begins or rewrites.
pub fn home_given_by(record: &Record) -> Option<SiteId> {
    let brought =
        if let Change::Put { attrs, .. } = &record.change { origin::home(&attrs.meta) } else { None };
    brought.or(record.positions().next().map(|it| it.lane.author().site))
}

impl Reader<'_> {
    /// `None` if the version has no file.
    pub fn stat_of(&self, version: Arc<Version>, path: Path) -> Option<Stat> {
        let writers = version.tally.writers(self.arrivals.of(version.positions.iter().copied()));
        into_inode(version).map(|inode| Stat { writers, ..inode.into_stat(path) })
    }

    /// The file whose rows `cursor` is at, if it exists. The cursor may stop at any of them.
    pub fn file(
        &self,
        name: &[u8],
        cursor: &mut Cursor,
        detail: Detail,
        decided_by: &mut Vec<Position>,
    ) -> Result<Option<File>> {
        let file = self.find_file(name, cursor, detail, decided_by)?;
        match &file {
            Some(file) if self.hurries(detail) && file.pieces.len() >= self.tuning.hot_rows => {
                Err(Error::Slow)
            }
            _ => Ok(file),
        }
    }

    /// Whether it is a layout for a caller that cannot wait, who gets only a short one.
    fn hurries(&self, detail: Detail) -> bool {
        detail == Detail::Layout && self.allowance.is_some()
    }

    fn find_file(
        &self,
        name: &[u8],
        cursor: &mut Cursor,
        detail: Detail,
        decided_by: &mut Vec<Position>,
    ) -> Result<Option<File>> {
        if let Some(put) = Records::new(cursor, name, self.sight)?.peek_put()? {
            decided_by.extend(put.positions());
            return self.file_of_put(name, put, detail);
        }
        let version = self.version_at(name, cursor)?;
        decided_by.extend(&version.positions);
        let Some(size) = version.state.inode.as_ref().map(|inode| inode.size) else { return Ok(None) };
        if self.hurries(detail) && version.segment(0).is_some() {
            return Err(Error::Slow);
        }
        let (range, most) = self.wanted(detail, size);
        let pieces = self.pieces(name, &version, range, most)?;
        let moved = match detail {
            Detail::Layout => self.moved(name, &version, None, limits::LAYOUT)?,
            Detail::MoreLayout { after: after @ Some(_), .. } => {
                self.moved(name, &version, after, limits::MORE_LAYOUT)?
            }
            _ => Moved::default(),
        };
        let stat = self.stat_of(version, key::checked_path(name)?);
        Ok(stat.map(|stat| File { stat, pieces, moved, vouchers: Vec::new() }))
    }

    /// Most files are a put and nothing since, and need no version.
    fn file_of_put(&self, name: &[u8], mut put: Record, detail: Detail) -> Result<Option<File>> {
        let (home, foreign) = (home_given_by(&put), self.arrivals.of(put.positions()));
        let (mut state, writers) = (State::default(), Writers { unordered_until: None, home, foreign });
        state.apply(&mut put);
        let Some(inode) = state.inode else { return Ok(None) };
        let ((range, most), mut pieces) = (self.wanted(detail, inode.size), Vec::new());
        put.pieces(self.table, name, range, |_, piece| {
            pieces.push(piece);
            pieces.len() < most
        })?;
        let moved = Moved { through: (detail == Detail::Layout).then_some(put.key), seen: Vec::new() };
        Ok(Some(File {
            stat: Stat { writers, ..inode.into_stat(key::checked_path(name)?) },
            pieces,
            moved,
            vouchers: Vec::new(),
        }))
    }

    /// The bytes whose pieces are asked for, and how many pieces may be given.
    fn wanted(&self, detail: Detail, size: u64) -> (Range<u64>, usize) {
        match detail {
            Detail::Stat => (0..0, 0),
            Detail::Range { offset, len } => {
                (offset..offset.saturating_add(len).min(size), self.tuning.answer_pieces)
            }
            Detail::Layout if self.hurries(detail) => (0..size, self.tuning.hot_rows),
            Detail::Layout => (0..size, limits::LAYOUT),
            Detail::MoreLayout { offset, .. } => (offset..size, limits::MORE_LAYOUT),
        }
    }

    /// The first `most` pieces of `range`.
    pub fn pieces(
        &self,
        name: &[u8],
        version: &Version,
        mut range: Range<u64>,
        most: usize,
    ) -> Result<Vec<Piece>> {
        let mut pieces = Vec::new();
        while !range.is_empty() && pieces.len() < most {
            let mut window = Window::new(range.clone(), most);
            if version.overwrites > self.tuning.segment_records {
                window = self.scattered(name, version, range.clone(), most)?;
            } else {
                self.fill(name, version, &mut window, |from, wanted| version.wanted(from, wanted).next())?;
            }
            range.start = window.finish(&mut pieces);
        }
        pieces.truncate(most);
        Ok(pieces)
    }

    /// Lays the segments that `next` picks over the window, and then the version's tail.
    pub fn fill(
        &self,
        name: &[u8],
        version: &Version,
        window: &mut Window,
        next: impl Fn(usize, &Wanted) -> Option<usize>,
    ) -> Result<()> {
        self.replay_some(name, version, Wanted::Bytes(window.range.clone()), next, |record, edit, wanted| {
            if let Some(edit) = edit {
                self.lay(name, record, edit, window)?;
                *wanted = Wanted::Bytes(window.range.clone());
            }
            Ok(ControlFlow::Continue(()))
        })
    }

    pub fn lay(&self, name: &[u8], record: &Record, edit: Edit, window: &mut Window) -> Result<()> {
        window.erase(edit.erased);
        let (written, base) = (window.clip(&edit.written), edit.written.start);
        let patched = record.byte_mask.as_ref().map(|it| window.patched(written.clone(), base, it));
        for part in patched.iter().flat_map(Ranges::iter).chain(patched.is_none().then_some(written)) {
            let written = window.clip(&part);
            if written.is_empty() {
                break;
            }
            window.erase(written.clone());
            let within = written.start - base..written.end - base;
            record.pieces(self.table, name, within, |at, piece| window.fill(base + at, piece))?;
        }
        Ok(())
    }

    /// What earlier renames took stays hidden: they are never masked, and they are among the positions that the
    /// new one depends on. It is named only where it would pass for a part of this file.
    fn moved(&self, name: &[u8], version: &Version, after: Option<SessionId>, most: usize) -> Result<Moved> {
        let mut seen = BTreeMap::new();
        let mut see = |key: OrderKey| {
            if Some(key) > version.floor && Some(key.session) > after {
                let last = seen.entry(key.session).or_insert(key);
                *last = key.max(*last);
                if seen.len() > most {
                    seen.pop_last();
                }
            }
        };
        version.undone.into_iter().for_each(|(key, _)| see(key));
        self.replay(name, version, Wanted::KeysFrom(OrderKey::default()), |record, _, _| {
            see(record.key);
            Ok(ControlFlow::Continue(()))
        })?;
        let born = version.state.inode.as_ref().map(|inode| inode.born);
        let earlier = |session| version.mask.last_of(session).filter(|&key| Some(key) > born);
        let seen = seen.into_values().flat_map(|key| earlier(key.session).into_iter().chain([key]));
        // The puts that a condition has beaten would show again.
        let through =
            version.floor.max(version.metadata_only_put).max(version.base.as_ref().map(|base| base.key));
        Ok(Moved { through, seen: seen.collect() })
    }

    /// The condition of a put that is to replace the version and nothing else.
    pub fn condition(&self, name: &[u8], version: &Version) -> Result<Condition> {
        if version.state.inode.is_none() {
            return Ok(Condition::default());
        }
        let (mut through, mut seen) = (version.floor.max(version.metadata_only_put), BTreeMap::new());
        let mut see = |key: OrderKey| {
            let last = seen.entry(key.session).or_insert(key);
            *last = key.max(*last);
            if seen.len() > Condition::SESSIONS {
                through = through.max(seen.pop_last().map(|(_, key)| key));
            }
        };
        version.base.iter().flat_map(|base| &base.condition.seen.seen).for_each(|&key| see(key));
        self.replay(name, version, Wanted::KeysFrom(OrderKey::default()), |record, _, _| {
            if record.binding().is_none() {
                see(record.key);
            }
            Ok(ControlFlow::Continue(()))
        })?;
        let seen = Moved { through, seen: seen.into_values().filter(|&key| Some(key) > through).collect() };
        Ok(Condition { seen, follows: version.base.as_ref().map(|base| base.key) })
    }
}
