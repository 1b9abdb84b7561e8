//! What a path's operations make of it. Pure: operations come in the order of their keys, each once.

use std::collections::BTreeMap;
use std::ops::Range;

use plait_model::byte_mask::ByteMask;
use plait_model::change::meta_bytes;
use plait_model::incarnation::{Incarnation, Write};
use plait_model::origin::{Identity, rename_tag};
use plait_model::query::{Lineage, Stat};
use plait_model::ties::{History, Relisting, Ties, digest};
use plait_model::unfinished::{OpenWriters, is_closing};
use plait_model::{Block, Change, Kind, Meta, OrderKey, Path, Piece, Ranges, Time, limits};

use crate::mask::Mask;
use crate::record::Record;

/// Metadata that a file can gather through attribute changes. Keys that would pass it are not set.
const META_BYTES: usize = 16 * limits::META;

/// Where sizes stop. No write may name an offset beyond [`limits::FILE`], but appends can pass it, and are kept whole.
const LONGEST: u64 = 4 * limits::FILE;

/// Whether nothing older than this change matters, apart from a directory that it [spares](Record::spares_directory).
pub fn resets(change: &Change) -> bool {
    matches!(change, Change::Put { .. } | Change::Delete)
}

/// Whether the record has the key of a later part of the operation that began its file.
fn is_part(record: &Record, began: OrderKey) -> bool {
    record.key.time == began.time && record.key.session.wrapping_sub(began.session) <= u8::MAX.into()
}

/// Whether the file's [`History`] does not tell of its writes up to this record, so that no other may sort among them.
pub fn sets_history(record: &Record, began: Option<OrderKey>) -> bool {
    let is_put = matches!(record.change, Change::Put { .. });
    let is_later_part = began.is_some_and(|began| record.key != began && is_part(record, began));
    is_put
        || (is_later_part && !record.is_resent && matches!(record.change, Change::WriteAt { .. }))
        || Relisting::of(&record.change).is_some_and(|it| it.new.history.is_some())
}

/// All of a path's state that decides where an operation's bytes go.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shape {
    size: u64,
    /// False for a missing file and for the other kinds, where a write starts afresh.
    regular: bool,
    pub file: Incarnation,
}

/// What one operation did to the bytes: erase some, write its own, and end at `size`.
#[derive(Clone, Debug)]
pub struct Edit {
    /// Where the regular file ended before it, or zero if it started one.
    pub was: u64,
    pub erased: Range<u64>,
    pub written: Range<u64>,
    pub size: u64,
}

impl Edit {
    pub fn only_extends(&self) -> bool {
        self.erased.start == self.was && (self.written.is_empty() || self.written.start >= self.was)
    }
}

impl Shape {
    /// Whether a change for the file that began at `born` applies here, or is void.
    pub fn admits(&self, born: OrderKey, Record { change, is_resent, .. }: &Record, mask: &Mask) -> bool {
        let has_offset = change.has_offset() && !is_resent;
        self.file.admits(Write { born, has_offset, is_renamed: mask.takes_file(born) })
            && (self.regular || matches!(change, Change::SetAttrs { .. }))
    }

    /// Whether the change would only put other bytes in the place of a regular file's.
    pub fn is_replaced_by(&self, change: &Change) -> bool {
        match change {
            Change::Put { .. } => self.regular,
            Change::WriteAt { offset, pieces } => {
                self.regular && offset.saturating_add(Piece::total_size(pieces)) <= self.size
            }
            _ => false,
        }
    }

    /// `None` for a change that has nothing to do with the bytes.
    pub fn apply(&mut self, record: &Record) -> Option<Edit> {
        let (key, change) = (record.key, &record.change);
        let end = if self.regular { self.size } else { 0 };
        let (kept, at, len, regular) = match change {
            Change::Put { attrs, pieces } => (0, 0, Piece::total_size(pieces), attrs.kind == Kind::File),
            Change::Delete => (0, 0, 0, false),
            Change::EnsureDir { .. } if self.file.began.is_some() => return None,
            Change::EnsureDir { .. } => (0, 0, 0, false),
            Change::Append { pieces } => (end, end, Piece::total_size(pieces), true),
            Change::WriteAt { offset, pieces } => match Piece::total_size(pieces) {
                0 => (end, end, 0, true),
                len => (end, *offset, len, true),
            },
            Change::Truncate { size } => (end.min(*size), *size, 0, true),
            Change::Rewrite => (0, 0, 0, true),
            Change::SetAttrs { .. } | Change::MovedAway(_) => return None,
            Change::ToFile { .. } | Change::RewriteAs { .. } | Change::SetDir { .. } => return None,
            Change::Unsaved(_) | Change::Dismiss(_) | Change::DeleteFile => return None,
            Change::PutInParts { .. } | Change::DepartedInParts { .. } => return None,
            Change::Departed(_) | Change::DepartedWith { .. } | Change::DepartedTo { .. } => return None,
            Change::PutAndResend { .. } | Change::Resend(_) => return None,
        };
        let written = at.min(LONGEST)..at.saturating_add(len).min(LONGEST);
        let edit = Edit { was: end, erased: kept..self.size, size: kept.max(written.end), written };
        let file = match change {
            Change::Delete => Incarnation::default(),
            _ if self.regular && !resets(change) => self.file,
            _ => Incarnation::begun_at(record.begins),
        };
        let file = match record.to_file {
            Some(born) if record.rewrites_open_file => file.rewritten_at(key).truncated_by(born),
            Some(born) if record.truncates_to_zero => file.truncated_by(born),
            _ if matches!(change, Change::Rewrite) => file.rewritten_at(key),
            _ => file,
        };
        *self = Shape { size: edit.size, regular, file };
        Some(edit)
    }
}

/// A path that exists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Inode {
    pub kind: Kind,
    pub size: u64,
    mtime: i64,
    /// See [`Stat::dated`].
    dated: Time,
    mode: u16,
    pub meta: Meta,
    pub last: OrderKey,
    /// The put that made it, if one did.
    pub put: Option<OrderKey>,
    pub born: OrderKey,
    rewritten: Option<OrderKey>,
    readmitted: Option<OrderKey>,
    taken: Option<OrderKey>,
    left_by: u32,
    origin: Option<Identity>,
    ties: Ties,
    /// The time of the last write that would have begun the file, in a view without the rename or link that made it.
    joined: Option<Time>,
    /// The operations on its bytes since it was made, that one included.
    pub writes: u64,
    /// A hash of their keys. A rename and a late append can change the bytes and nothing else here.
    digest: u64,
    digests: Option<Box<str>>,
    /// The last record that [has set its history](sets_history), and that history.
    pub base: Option<(OrderKey, History)>,
    open_writers: OpenWriters,
}

impl Inode {
    fn new(kind: Kind, last: OrderKey) -> Self {
        let mode = kind.default_mode();
        Self {
            kind,
            size: 0,
            mtime: 0,
            dated: 0,
            mode,
            meta: Meta::new(),
            last,

            put: None,
            born: last,
            rewritten: None,
            readmitted: None,
            taken: None,
            left_by: 0,
            origin: None,
            ties: Ties::default(),
            joined: None,
            writes: 0,
            digest: 0,
            digests: None,
            base: None,
            open_writers: OpenWriters::default(),
        }
    }

    /// See [`Stat::history`].
    pub fn history(&self) -> History {
        self.ties.history.unwrap_or(History { since: 0, writes: self.writes, digest: self.digest })
    }

    pub fn into_stat(self, path: Path) -> Stat {
        let Self { kind, size, mtime, dated, mode, meta, last, born, rewritten, taken, digest, .. } = self;
        let Self { readmitted, writes, origin, left_by, .. } = self;
        let lineage =
            Lineage { born: Some(born), rewritten, readmitted, taken, left_by, digest, writes, origin };
        let mut ties = self.ties;
        if let Some(until) = self.joined {
            ties.add_root(&path, born.time, until);
        }
        Stat {
            path,
            kind,
            size,
            mtime,
            mode,
            meta,
            last: Some(last),
            lineage,
            dated,
            ties,
            digests: self.digests,
            open_at: self.open_writers.sites(),
            writers: Default::default(),
        }
    }

    /// Follows the operation with this key, if that began the file. Writers who open it after an `undone` rename name
    /// that as its beginning, or their writes would pass for late ones.
    pub fn begin(&mut self, key: OrderKey, mode: Option<u16>, mask: &Mask, undone: Option<OrderKey>) {
        if self.born == key {
            self.mode = mode.unwrap_or(self.mode);
            self.taken = mask.highest().filter(|taken| *taken > key);
            self.left_by = mask.first_to_leave(key).map_or(0, rename_tag);
            self.rewritten =
                self.rewritten.max(undone.filter(|undone| self.kind == Kind::File && *undone > key));
        }
    }

    /// Writers who name this put, or something else before it than the file's own beginning, have another file.
    pub fn outlast(&mut self, put: OrderKey) {
        self.taken = self.taken.max(Some(put).filter(|&put| put > self.born));
    }

    /// Counts an operation that may have changed the bytes.
    pub fn note(&mut self, key: OrderKey) {
        self.digest = digest(self.digest, key);
    }

    fn date(&mut self, key: OrderKey) {
        self.dated = if self.kind == Kind::Directory { key.time } else { 0 };
    }

    fn set_meta(&mut self, changes: BTreeMap<String, Option<String>>) {
        self.meta.retain(|name, _| !changes.contains_key(name));
        let mut bytes = meta_bytes(&self.meta);
        for (name, value) in changes {
            if let Some(value) = value.filter(|value| bytes + name.len() + value.len() <= META_BYTES) {
                bytes += name.len() + value.len();
                self.meta.insert(name, value);
            }
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct State {
    pub inode: Option<Inode>,
    pub shape: Shape,
}

impl State {
    /// Applies the next operation, and takes its metadata.
    pub fn apply(&mut self, record: &mut Record) -> Option<Edit> {
        let is_base =
            !matches!(record.change, Change::Resend(_)) && sets_history(record, self.shape.file.began);
        let edit = self.change(record);
        // A write below a put with a condition is part of that base.
        if let Some(inode) = self.inode.as_mut()
            && let Some(key) = inode
                .base
                .map(|(key, _)| key)
                .filter(|&key| record.key < key)
                .or(is_base.then_some(record.key))
        {
            inode.base = Some((key, inode.history()));
        }
        edit
    }

    fn change(&mut self, record: &mut Record) -> Option<Edit> {
        if is_closing(&record.change) {
            self.inode.iter_mut().for_each(|inode| inode.open_writers.note_closing(record.key.session));
            return None;
        }
        let open_at =
            record.positions().next().filter(|_| record.is_unfinished).map(|it| it.lane.author().site);
        if let Some(relisting) = Relisting::of(&record.change) {
            if let Some(inode) = self.inode.as_mut().filter(|inode| inode.kind != Kind::Directory) {
                inode.ties.relist(relisting);
            }
            return None;
        }
        let (continues, is_by_path) = (self.shape.regular, record.to_file.is_none());
        let edit = self.shape.apply(record);
        let (first_key, is_resent) = (record.first_key(), record.is_resent);
        let is_with_put = self.shape.file.began.is_some_and(|began| is_part(record, began));
        let (key, change) = (record.key, &mut record.change);
        let mut mtime = i64::try_from(first_key.time).unwrap_or(i64::MAX);
        match change {
            Change::Put { attrs, .. } => {
                let inode = self.inode.insert(Inode::new(attrs.kind, key));
                (inode.put, inode.born) = (Some(key), record.begins);
                inode.date(key);
                inode.mode = attrs.mode.unwrap_or(inode.mode);
                inode.meta = std::mem::take(&mut attrs.meta);
                inode.origin = plait_model::origin::take(&mut inode.meta).map(|it| it.brought_by(key));
                inode.ties = Ties::take(&mut inode.meta);
                inode.ties.begin_history(key);
                inode.digests = plait_model::digests::take(&mut inode.meta);
                mtime = attrs.mtime.unwrap_or(mtime);
            }
            Change::Delete => self.inode = None,
            Change::EnsureDir { mtime: given } if edit.is_some() => {
                let inode = self.inode.insert(Inode::new(Kind::Directory, key));
                inode.put = Some(key);
                inode.date(key);
                mtime = given.unwrap_or(mtime);
            }
            Change::EnsureDir { .. } => self.inode.iter_mut().for_each(|inode| inode.last = key),
            Change::Append { .. } | Change::WriteAt { .. } | Change::Truncate { .. } | Change::Rewrite
                if !continues =>
            {
                self.inode = Some(Inode::new(Kind::File, key));
            }
            Change::SetAttrs { mode, mtime, meta } => {
                let meta = std::mem::take(meta);
                if let Some(inode) = &mut self.inode {
                    inode.last = inode.last.max(key);
                    inode.mode = mode.unwrap_or(inode.mode);
                    if let Some(mtime) = *mtime {
                        inode.mtime = mtime;
                        inode.date(key);
                    }
                    inode.set_meta(meta);
                }
            }
            _ => {}
        }
        if let Some((mode, meta)) = record.dir_attrs.as_deref()
            && let Change::EnsureDir { mtime: given } = change
            && let Some(inode) = self.inode.as_mut().filter(|inode| inode.kind == Kind::Directory)
        {
            (inode.mode, inode.mtime) = (mode.unwrap_or(inode.mode), given.unwrap_or(mtime));
            inode.date(key);
            inode.set_meta(meta.clone());
            inode.digests = plait_model::digests::take(&mut inode.meta).or(inode.digests.take());
        }
        if let (Some(inode), Some(edit)) = (&mut self.inode, &edit) {
            // The put that lists a write has the attributes which the file had after it.
            let is_listed = is_resent && is_with_put && inode.put.is_some();
            inode.size = edit.size;
            if !is_listed && Some(key) >= inode.put {
                inode.mtime = if first_key < inode.born { mtime.max(inode.mtime) } else { mtime };
                inode.last = inode.last.max(key);
            }
            open_at.into_iter().for_each(|site| inode.open_writers.note_write(key.session, site));
            let Incarnation { rewritten, readmitted, .. } = self.shape.file;
            // Otherwise writers name an undone rename.
            if rewritten >= inode.rewritten {
                (inode.rewritten, inode.readmitted) = (rewritten, readmitted);
            }
            // No view has a session's write without its earlier put.
            if is_by_path && inode.origin.is_some() && key.session != inode.born.session {
                inode.joined = Some(key.time);
            }
            // The later parts of a link or a rename are in the history that its put has brought.
            if !is_with_put || is_resent {
                inode.ties.history = inode.ties.history.map(|history| history.then(first_key));
                // Before 0.14.0 a write by path reached no other name. A mount followed its rewrite up.
                let changes_bytes = !edit.written.is_empty() || edit.size != edit.was;
                let is_old = is_by_path && !record.is_kept_if_void;
                if is_old && changes_bytes && !inode.ties.names().is_empty() && *change != Change::Rewrite {
                    inode.ties.branch = key.time;
                }
            }
            if inode.writes > 0 && !is_listed {
                inode.digests = None;
            }
            inode.writes += 1;
            inode.note(first_key);
        }
        edit
    }
}

/// The block of a piece that lies at `at`, and where in the file that would start.
fn origin(at: u64, piece: &Piece) -> Option<(Block, u64)> {
    if let Piece::Data { block, skip, .. } = *piece {
        Some((block, at.wrapping_sub(skip.into())))
    } else {
        None
    }
}

/// The pieces in one range of a file, as edits are laid over it. To hold at most `most` pieces it
/// gives up the end of its range.
pub struct Window {
    pub range: Range<u64>,
    most: usize,
    /// By offset in the file. Gaps are zeros.
    pieces: BTreeMap<u64, Piece>,
}

impl Window {
    pub fn new(range: Range<u64>, most: usize) -> Self {
        Self { range, most, pieces: BTreeMap::new() }
    }

    pub fn len(&self) -> usize {
        self.pieces.len()
    }

    /// A copy of as much of `range` as this window and `most` pieces hold. It must start in the window.
    pub fn part(&self, range: Range<u64>, most: usize) -> Self {
        let mut part = Self::new(self.clip(&range), most);
        let first = self.pieces.range(..=range.start).next_back().map_or(range.start, |(&at, _)| at);
        for (&at, piece) in self.pieces.range(first..part.range.end) {
            let Range { start, end } = part.clip(&(at..at + piece.size()));
            if start < end && !part.fill(start, piece.slice(start - at, end - start)) {
                break;
            }
        }
        part
    }

    pub fn clip(&self, range: &Range<u64>) -> Range<u64> {
        range.start.max(self.range.start)..range.end.min(self.range.end)
    }

    pub fn erase(&mut self, range: Range<u64>) {
        let Range { start, end } = self.clip(&range);
        while start < end
            && let Some((&at, &piece)) = self.pieces.range(..end).next_back()
            && at + piece.size() > start
        {
            self.pieces.remove(&at);
            if at < start {
                self.pieces.insert(at, piece.slice(0, start - at));
            }
            if at + piece.size() > end {
                self.pieces.insert(end, piece.slice(end - at, at + piece.size() - end));
            }
        }
    }

    /// The parts of `written` that a patch at `offset` decides: what it changed, and all where it repeats these pieces.
    pub fn patched(&self, written: Range<u64>, offset: u64, byte_mask: &ByteMask) -> Ranges {
        let mut same = Ranges::default();
        for (lay, under) in byte_mask.under(offset) {
            let Range { start, end } = lay.start.max(written.start)..lay.end.min(written.end);
            if start >= end {
                continue;
            }
            let first = self.pieces.range(..=start).next_back().map_or(start, |(&at, _)| at);
            let pieces = self.pieces.range(first..end);
            let span = |(&at, piece): (&u64, &Piece)| at.max(start)..end.min(at + piece.size());
            match origin(lay.start, &under) {
                None => pieces
                    .map(span)
                    .collect::<Ranges>()
                    .gaps(start..end)
                    .iter()
                    .for_each(|it| same.insert(it)),
                wanted => pieces
                    .filter(|(at, piece)| origin(**at, piece) == wanted)
                    .for_each(|it| same.insert(span(it))),
            }
        }
        if same.covers(&written) {
            return same;
        }
        let changed = byte_mask.changed(written.start - offset..written.end - offset);
        let changed: Ranges = changed.map(|at| offset + at..offset + at + 1).collect();
        Ranges::union(same.iter().chain(changed.iter()).collect())
    }

    /// Puts a piece that lies in the range where [`Window::erase`] has left a gap. Returns whether
    /// the range goes on after it.
    pub fn fill(&mut self, at: u64, piece: Piece) -> bool {
        if matches!(piece, Piece::Data { .. }) {
            self.pieces.insert(at, piece);
        }
        while self.pieces.len() > self.most
            && let Some((dropped, _)) = self.pieces.pop_last()
        {
            self.range.end = dropped;
        }
        at + piece.size() < self.range.end
    }

    /// Adds the pieces of the whole range to `out`, and returns where they end. It joins those that continue each
    /// other, so the result does not depend on where windows end.
    pub fn finish(self, out: &mut Vec<Piece>) -> u64 {
        let mut push = |piece: Piece| match (out.last_mut(), piece) {
            (_, Piece::Zeros(0)) => {}
            (Some(Piece::Zeros(len)), Piece::Zeros(more)) => *len += more,
            (Some(Piece::Data { block, skip, len }), Piece::Data { block: same, skip: next, len: more })
                if *block == same && *skip + *len == next =>
            {
                *len += more
            }
            _ => out.push(piece),
        };
        let mut end = self.range.start;
        for (at, piece) in self.pieces {
            push(Piece::Zeros(at - end));
            push(piece);
            end = at + piece.size();
        }
        push(Piece::Zeros(self.range.end - end));
        self.range.end
    }
}
