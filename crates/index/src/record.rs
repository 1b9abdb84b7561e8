//! Records as rows: how an entry is stored, and how a path's rows are read back at a view.
//!
//! A record's value is a flag and an encoded [`Change`]. A change with many pieces is stored with one
//! run of zeros in their place and the pieces in *parts*, so that no read has to decode them all.

use std::ops::Range;
use std::sync::Arc;

use plait_model::byte_mask::ByteMask;
use plait_model::change::MetaChanges;
use plait_model::change::{MovedData, Verb};
use plait_model::codec::{self, Damaged};
use plait_model::condition::Condition;
use plait_model::cut::{EVERY_LOG, keep_highest};
use plait_model::incarnation;
use plait_model::lost::vacant;
use plait_model::ranges::LaneRanges;
use plait_model::resend::Resend;
use plait_model::stored;
use plait_model::topology::Lost;
use plait_model::{
    Block, Change, Cut, Kind, Offset, OrderKey, Piece, Position, SiteId, Time, View, late, limits,
};
use rustc_hash::FxHashMap;

use crate::absent::Absent;
use crate::compat::truncations::OldTruncation;
use crate::error::Result;
use crate::key;
use crate::table::{Cursor, Rows, Table};
use crate::tuning::Tuning;

pub const INLINE: u8 = 0;
const IN_PARTS: u8 = 1;
/// A look at so many pieces counts as reading one row.
const PIECES_PER_ROW: usize = 64;
/// The flag of a row that only has the key of a record.
pub const NO_CHANGE: u8 = 2;

/// What the change in a record's row does.
pub fn verb(value: &[u8]) -> Option<Verb> {
    Verb::of(value.get(1..)?)
}

/// That of the put in a record's row.
pub fn condition(value: &[u8]) -> Option<Condition> {
    Condition::of(&stored::meta_of_marked_put(value.get(1..)?)?)
}

/// A record that has just been stored.
#[derive(Clone, Copy)]
pub struct Arrival<'a> {
    pub name: &'a [u8],
    pub key: OrderKey,
    pub position: Position,
    pub verb: Option<Verb>,
}

/// Adds the rows of the record with this key.
pub fn store(rows: &mut Rows, key: &[u8], change: &[u8], tuning: &Tuning) {
    let (mark, _) = stored::split(change);
    if change.len() > tuning.inline_bytes
        && let Ok(mut change) = stored::decode(change)
        && let Some(pieces) = change.pieces_mut()
        && pieces.len() > tuning.part_pieces
    {
        let mut end = 0u64;
        for part in pieces.chunks(tuning.part_pieces) {
            let start = end;
            end = end.saturating_add(Piece::total_size(part));
            if end > start {
                rows.push(&key::part(key, end), &[&codec::encode(&(start, part))]);
            }
        }
        *pieces = vec![Piece::Zeros(end)];
        rows.push(key, &[&[IN_PARTS], mark, &codec::encode(&change)]);
    } else {
        rows.push(key, &[&[INLINE], change]);
    }
}

/// One operation on one path, with every copy of it that the view has.
#[derive(Clone, Debug)]
pub struct Record {
    pub key: OrderKey,
    /// Where it applies among its file's records. That is its key, unless the fold has [moved](crate::resent) it.
    pub order: OrderKey,
    /// It is one of the writes of a resend, whose key it has. Its first key is its `order`.
    pub is_resent: bool,
    /// In its plain form: a [`Change::ToFile`] is taken apart into this and `to_file`.
    pub change: Change,
    /// If it is a resend that is still in one piece.
    pub resend: Option<Arc<Resend>>,
    /// Where the only file that it may change began.
    pub to_file: Option<OrderKey>,
    /// See [`stored`].
    pub is_kept_if_void: bool,
    /// See [`plait_model::unfinished`].
    pub is_unfinished: bool,
    /// The hash of its pieces, if it is a put that expects a [vacant] path.
    pub vacant: Option<u64>,
    /// What it replaces, if it is a put that replaces only what it has seen.
    pub condition: Option<Arc<Condition>>,
    /// Where the file begins that it puts. That is its key, unless an earlier write applies on top of it.
    pub begins: OrderKey,
    /// Which bytes of a write at an offset count, if not all do.
    pub byte_mask: Option<Box<ByteMask>>,
    /// What a truncation through an open file takes even if it is void: in order, the highest of each log.
    pub seen: Option<Arc<Vec<Position>>>,
    /// It is an [`plait_model::change::Amendment::TruncateToZero`].
    pub truncates_to_zero: bool,
    /// And an [`plait_model::change::Amendment::Rewrite`].
    pub rewrites_open_file: bool,
    pub old_truncation: Option<OldTruncation>,
    /// The mode of the file, if this begins one and is no put.
    pub mode: Option<u16>,
    /// The mode and the metadata of a [`Change::SetDir`].
    pub dir_attrs: Option<Box<(Option<u16>, MetaChanges)>>,
    /// It is a [`Change::DeleteFile`].
    pub spares_directory: bool,
    /// What a rename names at the new path.
    pub moved_data: Option<Box<MovedData>>,
    /// See [`Change::parts`].
    parts: Option<(u8, u8)>,
    /// When some of that or another of its parts was declared lost, or else what the site lacks of the moved data. Both are known after a look.
    pub moved_data_lost: Option<Time>,
    pub moved_data_lacked: LaneRanges,
    position: Position,
    resent: Vec<Position>,
    /// In a late file, the [`key::partner`] of each copy.
    pub partners: Vec<Position>,
    pub in_parts: bool,
    /// It names bytes that are not to be had, so it takes no other version's place. See [`Self::look_for`].
    pub is_metadata_only: bool,
    /// The site that wrote those bytes, if their loss is [undated](crate::compat::repairs).
    pub undated_loss: Option<SiteId>,
    /// What began its file is lost, or is a metadata-only put. So it belongs to no file that began earlier.
    pub is_orphan: bool,
    /// Some of its pieces are runs of zeros. That too is known only after a look.
    pub is_sparse: bool,
    /// For the put that begins a rename in several parts: where a lost range starts that may have had a later part.
    lost_after: Option<Offset>,
}

impl Record {
    /// `None` for a change that does not decode or that names bytes outside a block. Tables have
    /// checksums, so it was written that way, and every replica passes over it alike.
    pub fn decode(key: OrderKey, position: Position, value: &[u8]) -> Option<Self> {
        let (&flag, change) = value.split_first().filter(|(flag, _)| **flag != NO_CHANGE)?;
        let (is_marked, change) = (stored::is_marked(change), stored::decode(change).ok()?);
        let byte_mask = change.byte_mask().cloned().map(Box::new);
        let seen = change.seen().map(|seen| {
            let mut seen = seen.to_vec();
            keep_highest(&mut seen);
            Arc::new(seen)
        });
        let (truncates_to_zero, old_truncation) = (change.truncates_to_zero(), OldTruncation::of(&change));
        let (rewrites_open_file, resend) =
            (change.rewrites_open_file(), change.resend().cloned().map(Arc::new));
        let spares_directory = matches!(change, Change::DeleteFile);
        let mode = if let Change::RewriteAs { mode } = change { Some(mode) } else { None };
        let dir_attrs = match &change {
            Change::SetDir { mode, meta, .. } => Some(Box::new((*mode, meta.clone()))),
            _ => None,
        };
        let (moved_data, parts) = (change.moved_data().cloned().map(Box::new), change.parts());
        let ((mut change, to_file), mut vacant) = (change.split_file(), None);
        let mut condition = None;
        if is_marked && let Change::Put { attrs, .. } = &mut change {
            condition = Condition::take(&mut attrs.meta).map(Arc::new);
            vacant = vacant::find(&attrs.meta);
            vacant::remove(&mut attrs.meta);
        }
        let record = Self {
            key,
            order: key,
            is_resent: false,
            change,
            resend,
            to_file,
            is_kept_if_void: is_marked,
            is_unfinished: stored::is_unfinished(&value[1..]),
            vacant,
            condition,
            begins: key,
            byte_mask,
            seen,
            truncates_to_zero,
            rewrites_open_file,
            old_truncation,
            mode,
            dir_attrs,
            spares_directory,
            moved_data,
            parts,
            moved_data_lost: None,
            moved_data_lacked: LaneRanges::default(),
            position,
            resent: Vec::new(),
            partners: Vec::new(),
            in_parts: flag == IN_PARTS,
            is_metadata_only: false,
            undated_loss: None,
            is_orphan: false,
            is_sparse: false,
            lost_after: None,
        };
        record.change.pieces().iter().all(is_sound).then_some(record)
    }

    /// `None` also for a row of another kind.
    pub fn in_row(key: &[u8], value: &[u8]) -> Result<Option<(Self, Position)>> {
        let parsed = key::is_record(key).then(|| key::parse_record(key)).transpose()?;
        let decode = |(order, position)| {
            Some((Self::decode(order, position, value)?.with(key::partner(key)), position))
        };
        Ok(parsed.and_then(decode))
    }

    /// Makes it a record of a late file, if its row names a partner.
    pub fn with(mut self, partner: Option<Position>) -> Self {
        self.mode = self.mode.or(partner.map(|_| late::MODE));
        self.partners.extend(partner);
        self
    }

    pub fn positions(&self) -> impl Iterator<Item = Position> {
        std::iter::once(self.position).chain(self.resent.iter().copied())
    }

    /// Its condition, unless its bytes are not to be had. It then yields to the file before it, as any such put does.
    pub fn binding(&self) -> Option<&Arc<Condition>> {
        self.condition.as_ref().filter(|_| !self.is_metadata_only)
    }

    /// Whether it would begin a file at an empty path, and go on with one that is there.
    pub fn may_begin_or_continue(&self) -> bool {
        use Change::*;
        matches!(self.change, Append { .. } | WriteAt { .. } | Truncate { .. } | Rewrite | EnsureDir { .. })
            && self.to_file.is_none()
    }

    /// The key that the write had when it was first sent.
    pub fn first_key(&self) -> OrderKey {
        if self.is_resent { self.order } else { self.key }
    }

    /// Each write of a resend, and then a record that changes nothing and stands for the resend itself. Any other record
    /// stays as it is.
    pub fn into_writes(mut self, table: &dyn Table, name: &[u8], lost: &[Lost]) -> Result<Vec<Self>> {
        let Some(writes) = self.resend.take() else { return Ok(vec![self]) };
        self.leave_out();
        // Those that a put lists are lost with it, as its own bytes are.
        let is_listed = self.to_file.is_some_and(|born| born.time == self.key.time);
        let mut all = Vec::with_capacity(writes.len() + 1);
        for write in writes.iter() {
            let order = write.key;
            let change = Change::ToFile { born: order, amendment: write.into_amendment() };
            let byte_mask = change.byte_mask().cloned().map(Box::new);
            let mut write =
                Self { order, is_resent: true, change: change.split_file().0, byte_mask, ..self.clone() };
            write.look_for(table, name, Absent::declared(lost))?;
            write.is_metadata_only &= !is_listed;
            all.push(write.less_lost_append());
        }
        all.push(self);
        Ok(all)
    }

    /// Makes it change nothing.
    pub fn leave_out(&mut self) {
        (self.change, self.resend, self.in_parts) = (Change::Resend(Resend::default()), None, false);
        (self.is_metadata_only, self.is_sparse) = (false, false);
    }

    /// Counts another record as a copy of the same write.
    pub fn add_copy(&mut self, copy: &Self) {
        if self.partners.is_empty() == copy.partners.is_empty() {
            self.resent.extend(copy.positions());
            self.partners.extend(&copy.partners);
        }
    }

    /// Adds the operation to a digest. Its copies may name different blocks, so the one that was read counts.
    pub fn digest(&self, before: u64) -> u64 {
        let Position { lane, log, end } = self.position;
        let words =
            [self.order.time, self.order.session, lane.0, log, end, self.size()].map(u64::to_le_bytes);
        xxhash_rust::xxh3::xxh3_64_with_seed(words.as_flattened(), before)
    }

    /// Whether the operation is in `cut`, by any of its copies.
    pub fn is_in(&self, cut: &Cut) -> bool {
        let has_partner = |copy| self.partners.get(copy).is_none_or(|&partner| cut.contains(partner));
        self.positions().enumerate().any(|(copy, position)| cut.contains(position) && has_partner(copy))
    }

    /// Whether it loses its bytes to a later truncation with this [`Self::seen`].
    pub fn is_among(&self, seen: &[Position]) -> bool {
        let reaches = |Position { lane, end, .. }, log| {
            seen.binary_search_by_key(&(lane, log), |it| (it.lane, it.log))
                .is_ok_and(|at| end <= seen[at].end)
        };
        matches!(self.change, Change::Append { .. })
            && self
                .positions()
                .any(|position| reaches(position, position.log) || reaches(position, EVERY_LOG))
    }

    /// Whether it still applies under a [`Change::DeleteFile`], if all the records between them do.
    pub fn may_be_spared(&self) -> bool {
        match &self.change {
            Change::EnsureDir { .. } | Change::SetAttrs { .. } => true,
            Change::Put { attrs, pieces } => attrs.kind == Kind::Directory && pieces.is_empty(),
            _ => self.spares_directory,
        }
    }

    /// How many bytes the operation carries.
    pub fn size(&self) -> u64 {
        Piece::total_size(self.change.pieces())
    }

    /// Finds out whether it is metadata-only: whether a block that it names, or some of its moved data, is `absent`.
    /// Gives the number of its pieces.
    pub fn look_for(&mut self, table: &dyn Table, name: &[u8], absent: Absent) -> Result<usize> {
        if absent.is_empty() {
            return Ok(0);
        } else if let Some(moved_data) = &self.moved_data {
            let broken = self.loss_of_a_part(
                table,
                name,
                absent.lost.get(moved_data.losses as usize..).unwrap_or_default(),
            )?;
            self.moved_data_lost = absent.loss_of(moved_data).or(broken);
            if self.moved_data_lost.is_none() {
                self.moved_data_lacked = absent.lacked_of(moved_data);
            }
            self.is_metadata_only = self.moved_data_lost.is_some() || !self.moved_data_lacked.is_empty();
            return Ok(moved_data.ranges.len());
        }
        let (mut is_metadata_only, mut is_sparse, mut undated_loss, mut pieces) = (false, false, None, 0);
        self.pieces(table, name, 0..self.size(), |_, piece| {
            pieces += 1;
            if let Some(block) = piece.block().filter(|&block| absent.has_some_of(block)) {
                is_metadata_only = true;
                if absent.has_undated_loss_of(block) {
                    undated_loss = Some(block.lane.author().site);
                }
            }
            is_sparse |= piece.block().is_none();
            true
        })?;
        (self.is_metadata_only, self.is_sparse, self.undated_loss) =
            (is_metadata_only, is_sparse, undated_loss);
        if (pieces >= limits::PIECES || self.parts.is_some()) && matches!(self.change, Change::Put { .. }) {
            pieces += self.look_at_later_parts(table, name, absent)?;
        }
        self.is_metadata_only |= self.loss_of_a_part(table, name, absent.lost)?.is_some();
        Ok(pieces)
    }

    /// If its change is in parts and one of their records is `lost`, when the first loss in its lane was declared.
    /// A cut takes all parts of a log or none, so one that is not stored is lost too. Each copy goes by its own log.
    fn loss_of_a_part(&self, table: &dyn Table, name: &[u8], lost: &[Lost]) -> Result<Option<Time>> {
        let first_loss = || lost.iter().find(|lost| lost.lane == self.position.lane);
        let Some(((own, last), loss)) = self.parts.and_then(|parts| Some((parts, first_loss()?))) else {
            return Ok(None);
        };
        'parts: for part in 0..=last {
            let session = self.key.session.wrapping_sub(own.into()).wrapping_add(part.into());
            let (order, mut from) = (OrderKey { session, ..self.key }, name.to_vec());
            key::push_order(&mut from, order);
            let mut cursor = Cursor::name_from(table, name, &from)?;
            while let Some((key, position)) =
                cursor.row().map(|(row, _)| key::parse_record(row)).transpose()?
                && key == order
            {
                if position.same_log(&self.position) && !is_lost(lost, position) {
                    continue 'parts;
                }
                cursor.advance()?;
            }
            return Ok(Some(loss.time));
        }
        Ok(None)
    }

    /// The put that begins a rename in several parts is metadata-only if any of them is. Gives the number of their pieces.
    fn look_at_later_parts(&mut self, table: &dyn Table, name: &[u8], absent: Absent) -> Result<usize> {
        let mut pieces = 0;
        for number in 1..=u8::MAX {
            let order = OrderKey { session: self.key.session.wrapping_add(number.into()), ..self.key };
            let mut from = name.to_vec();
            key::push_order(&mut from, order);
            let cursor = Cursor::name_from(table, name, &from)?;
            let row = cursor.row().map(|(row, value)| Self::in_row(row, value)).transpose()?;
            let Some((mut part, _)) = row.flatten().filter(|(part, _)| part.key == order) else { continue };
            if part.to_file != Some(self.key) {
                // Parts that 0.4.0 wrote name no put, so they would land in the earlier version.
                self.is_metadata_only = false;
                break;
            }
            pieces += part.look_for(table, name, absent)?;
            self.is_metadata_only |= part.is_metadata_only;
            self.undated_loss = self.undated_loss.or(part.undated_loss);
        }
        Ok(pieces)
    }

    /// An append whose bytes are lost adds none.
    fn less_lost_append(mut self) -> Self {
        if let (Change::Append { pieces }, true) = (&mut self.change, self.is_metadata_only) {
            pieces.clear();
            self.in_parts = false;
        }
        self
    }

    /// What stands for the zeros at its end, if the parts that fill them in may be lost: bytes in that lost range.
    fn unfilled(&self) -> Option<impl Fn(u64) -> Piece> {
        let (lane, offset) = (self.position.lane, self.lost_after?);
        let block = Block { lane, offset, stored: 1, checksum: 0, codec: Default::default() };
        Some(move |left: u64| Piece::Data { block, skip: 0, len: left.min(limits::BLOCK as u64) as u32 })
    }

    /// Gives `take` each block that it names, and the bytes of the operation that come from there.
    pub fn blocks(
        &self,
        table: &dyn Table,
        name: &[u8],
        mut take: impl FnMut(Range<u64>, Block),
    ) -> Result<()> {
        self.pieces(table, name, 0..self.size(), |at, piece| {
            piece.block().into_iter().for_each(|block| take(at..at.saturating_add(piece.size()), block));
            true
        })
    }

    /// Gives `take` the pieces that make up `range` of the operation's bytes, each with its offset
    /// there, until it returns false.
    pub fn pieces(
        &self,
        table: &dyn Table,
        name: &[u8],
        range: Range<u64>,
        mut take: impl FnMut(u64, Piece) -> bool,
    ) -> Result<()> {
        let mut visit = |mut at: u64, pieces: &[Piece]| {
            pieces.iter().all(|piece| {
                let start = at;
                at = at.saturating_add(piece.size());
                let (from, to) = (start.max(range.start), at.min(range.end));
                let piece = if is_sound(piece) { piece } else { &Piece::Zeros(0) };
                let goes_on = match self.unfilled().filter(|_| piece.block().is_none() && at == self.size()) {
                    Some(lost) => (from..to).step_by(limits::BLOCK).all(|from| take(from, lost(to - from))),
                    None => from >= to || take(from, piece.slice(from - start, to - from)),
                };
                goes_on && at < range.end
            })
        };
        if !self.in_parts {
            visit(0, self.change.pieces());
        } else if !range.is_empty() {
            let mut record = name.to_vec();
            key::push_record(&mut record, self.key, self.position);
            let last = key::past(&key::part(&record, u64::MAX));
            let mut parts = Cursor::range(table, &key::part(&record, range.start + 1), last)?;
            loop {
                let (_, value) = parts.row().ok_or(Damaged("record: a part is missing"))?;
                let (start, pieces): (u64, Vec<Piece>) = codec::decode(value, "part of a record")?;
                if !visit(start, &pieces) {
                    break;
                }
                parts.advance()?;
            }
        }
        Ok(())
    }
}

fn is_sound(piece: &Piece) -> bool {
    !matches!(*piece, Piece::Data { skip, len, .. } if skip.checked_add(len).is_none())
}

/// Which stored records count.
#[derive(Clone, Copy)]
pub struct Sight<'a> {
    pub view: &'a View,
    pub lost: &'a [Lost],
}

impl Sight<'_> {
    pub fn has(&self, position: Position) -> bool {
        self.view.contains(position) && !is_lost(self.lost, position)
    }
}

pub fn is_lost(lost: &[Lost], position: Position) -> bool {
    let last = position.end.saturating_sub(1);
    lost.iter().any(|lost| lost.lane == position.lane && lost.range.contains(&last))
}

/// Whether the path has an operation with this key that is sure to be part of its file, by a copy that `counts`.
/// Also gives the number of pieces that it looked at.
pub fn has_beginning(
    table: &dyn Table,
    name: &[u8],
    born: OrderKey,
    absent: Absent,
    counts: impl Fn(Position) -> bool,
) -> Result<(bool, usize)> {
    let mut from = name.to_vec();
    key::push_order(&mut from, born);
    let (mut cursor, mut pieces) = (Cursor::name_from(table, name, &from)?, 0);
    while let Some((row, value)) = cursor.row() {
        let (key, position) = key::parse_record(row)?;
        if !incarnation::around(born).contains(&key) {
            break;
        } else if incarnation::are_aliases(key, born)
            && counts(position)
            && !is_lost(absent.lost, position)
            && let Some(mut copy) = Record::decode(key, position, value)
        {
            if matches!(copy.change, Change::Put { .. }) {
                pieces += copy.look_for(table, name, absent)?;
            }
            if !copy.is_metadata_only {
                return Ok((true, pieces));
            }
        }
        cursor.advance()?;
    }
    Ok((false, pieces))
}

/// The operations of one path, newest first.
pub struct Records<'a, 'b> {
    cursor: &'a mut Cursor<'b>,
    name: &'a [u8],
    sight: Sight<'a>,
    /// Rows read so far.
    pub rows: usize,
    /// The rows passed over because the view lacks them.
    pub unseen: Vec<(OrderKey, Position)>,
    /// What [`has_beginning`] has said.
    beginnings: FxHashMap<OrderKey, bool>,
}

impl<'a, 'b> Records<'a, 'b> {
    /// `cursor` is at or past the first row of `name`.
    pub fn new(cursor: &'a mut Cursor<'b>, name: &'a [u8], sight: Sight<'a>) -> Result<Self> {
        if cursor.row().is_some_and(|(key, _)| key::is_hint(key) && key::name_of(key) == name) {
            cursor.advance()?;
        }
        Ok(Self { cursor, name, sight, rows: 0, unseen: Vec::new(), beginnings: FxHashMap::default() })
    }

    /// The key and position of the next row, whether or not it counts.
    pub fn peek(&self) -> Result<Option<(OrderKey, Position)>> {
        let row = self.cursor.row().filter(|(key, _)| key::name_of(key) == self.name);
        Ok(row.map(|(key, _)| key::parse_record(key)).transpose()?)
    }

    /// Reads all copies of the operation that [`Records::peek`] gave. `None` if none of them counts.
    pub fn take(&mut self, (key, mut position): (OrderKey, Position)) -> Result<Option<Record>> {
        let mut record: Option<Record> = None;
        loop {
            let partner = self.cursor.row().and_then(|(row, _)| key::partner(row));
            if is_lost(self.sight.lost, position) {
                // It is absent from every view.
            } else if !self.sight.view.contains(position) {
                self.unseen.push((key, position));
            } else if partner.is_some_and(|partner| !self.sight.has(partner)) {
                // The partner has a row of its own, which counts as unseen.
            } else if let Some(record) = record.as_mut().filter(|record| !record.is_metadata_only) {
                record.resent.push(position);
                if matches!(record.change, Change::Truncate { size: 0 }) && record.seen.is_none() {
                    record.seen =
                        self.cursor.row().and_then(|row| Record::decode(key, position, row.1)?.seen);
                }
                record.partners.extend(partner);
            } else if let Some(mut copy) =
                self.cursor.row().and_then(|row| Record::decode(key, position, row.1))
            {
                // The copies of a resent operation have bytes of their own, so another may still have them.
                copy = copy.with(partner);
                self.rows += copy.resend.as_ref().map_or(0, |writes| writes.len().saturating_sub(1));
                self.rows += self.look_for_losses(&mut copy)? / PIECES_PER_ROW;
                if let Some(metadata_only) = record.take() {
                    copy.resent.extend(metadata_only.positions());
                    copy.partners.extend(metadata_only.partners);
                }
                record = Some(copy);
            }
            self.rows += 1;
            self.cursor.advance()?;
            match self.peek()? {
                Some((next, copy)) if next == key => position = copy,
                _ => return Ok(record.map(Record::less_lost_append)),
            }
        }
    }

    /// Says how many pieces that took.
    fn look_for_losses(&mut self, record: &mut Record) -> Result<usize> {
        let (lost, Position { lane, end, .. }) = (self.sight.lost, record.position);
        if lost.is_empty() {
            return Ok(0);
        }
        let (table, absent) = (self.cursor.table(), Absent::declared(lost));
        let mut pieces = record.look_for(table, self.name, absent)?;
        if pieces >= limits::PIECES && matches!(record.change, Change::Put { .. }) {
            let later = lost.iter().find(|lost| lost.lane == lane && lost.range.end > end);
            record.lost_after = later.map(|lost| lost.range.start);
        }
        if let Some(born) = record.to_file {
            if !self.beginnings.contains_key(&born) {
                let counts = |position| self.sight.view.contains(position);
                let (has_begun, looked_at) = has_beginning(table, self.name, born, absent, counts)?;
                self.beginnings.insert(born, has_begun);
                pieces += looked_at;
            }
            record.is_orphan = !self.beginnings[&born];
        }
        Ok(pieces)
    }

    /// The next row, if it counts and is a put that decides all. It stays the next row.
    pub fn peek_put(&self) -> Result<Option<Record>> {
        let row = self.peek()?.filter(|&(_, position)| self.sight.has(position)).zip(self.cursor.row());
        let record = row.and_then(|((key, position), (_, value))| Record::decode(key, position, value));
        let put =
            record.filter(|record| matches!(record.change, Change::Put { .. }) && record.condition.is_none());
        // A summary remembers what a look at many pieces has found.
        let is_metadata_only = |put: &Record| {
            let mut blocks = put.change.pieces().iter().filter_map(Piece::block);
            put.in_parts
                || put.parts.is_some()
                || blocks.any(|block| Absent::declared(self.sight.lost).has_some_of(block))
        };
        Ok(put.filter(|put| self.sight.lost.is_empty() || !is_metadata_only(put)))
    }

    /// The next operation that counts.
    pub fn next(&mut self) -> Result<Option<Record>> {
        while let Some(row) = self.peek()? {
            if let Some(record) = self.take(row)? {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }
}
