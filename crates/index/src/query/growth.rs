//! What a file gained between two cuts, for followers.

use std::ops::ControlFlow::{Break, Continue};

use plait_model::query::{FileEnd, Growth, GrowthCursor};
use plait_model::{Change, Cut, OrderKey, Piece, Position};

use crate::error::Result;
use crate::fold;
use crate::history::Reader;
use crate::record::{Record, Records};
use crate::table::Cursor;
use crate::version::{Version, Wanted};

/// An answer with pieces is decided by the new writes that it covers: the follower has seen the rest.
pub fn growth(
    now: Reader,
    before: Option<Reader>,
    name: &[u8],
    from: Option<GrowthCursor>,
    bar: Option<&Cut>,
    decided_by: &mut Vec<Position>,
) -> Result<Growth> {
    let version = now.version(name)?;
    if let Some((from, before)) = from.filter(|from| from.has_ended).zip(before) {
        return last_gains(now, before, name, &version, from, bar, decided_by);
    }
    let exists = version.state.inode.is_some();
    let start = match before {
        // The first page has shown that the file only grew.
        Some(_) if exists && from.is_some() => from,
        Some(before) if exists => first_gain(now, before, name, &version)?,
        _ => None,
    };
    let mut replaced = match before {
        Some(before) if !exists => before.version(name)?.state.inode.is_some(),
        _ => exists && start.is_none(),
    };
    if let Some(before) = before.filter(|it| from.is_none() && it.pruned.has_passed(&it.sight.view.cut)) {
        replaced |= was_ended(now, before, name)?;
    }
    if let (Some(start), Some(before), false) = (start, before, replaced) {
        return gains(now, before, name, &version, start, |_| true, decided_by);
    }
    decided_by.extend(&version.positions);
    Ok(if replaced { Growth::Replaced } else { Growth::Grew { pieces: Vec::new(), next: None } })
}

/// Whether a delete or a rename has come since `before`. What that took may have been pruned.
fn was_ended(now: Reader, before: Reader, name: &[u8]) -> Result<bool> {
    let mut cursor = Cursor::name(now.table, name)?;
    while let Some((key, value)) = cursor.row() {
        if let Some((record, position)) = Record::in_row(key, value)?
            && matches!(record.change, Change::Delete | Change::MovedAway(_))
            && now.sight.view.contains(position)
            && !before.sight.view.contains(position)
        {
            return Ok(true);
        }
        cursor.advance()?;
    }
    Ok(false)
}

/// A place at or before the first new byte, or `None` if the file did more than grow.
fn first_gain(now: Reader, before: Reader, name: &[u8], version: &Version) -> Result<Option<GrowthCursor>> {
    let old = before.version(name)?;
    if old.emptied != version.emptied {
        return Ok(None);
    }
    let (Some(old), Some(new)) = (&old.state.inode, &version.state.inode) else { return Ok(None) };
    if old.put != new.put {
        return Ok(None);
    }
    let agreed = now.agrees_through(name, before.sight.view).unwrap_or_default();
    let (mut first, mut gained, mut only_grew) = (None, 0, true);
    now.replay(name, version, Wanted::KeysFrom(agreed), |record, edit, _| {
        // A put or a delete here is the floor, which the two cuts share or which left no trace.
        // Nor does a directory that was there before the file.
        let is_write = !fold::resets(&record.change) && !matches!(record.change, Change::EnsureDir { .. });
        let Some(edit) = edit.filter(|_| is_write) else { return Ok(Continue(())) };
        if record.is_in(&before.sight.view.cut) {
            // An old write at a fixed offset lands on the bytes of a late append below it.
            only_grew = gained == 0 || matches!(record.change, Change::Append { .. });
        } else {
            only_grew = edit.only_extends() && record.stencil.is_none();
            first.get_or_insert(record.key);
            gained += 1;
        }
        Ok(if only_grew { Continue(()) } else { Break(()) })
    })?;
    // The counts differ if a new delete or rename took away a write that the follower was shown.
    let intact = only_grew && new.writes == old.writes + gained;
    Ok(intact.then_some(GrowthCursor { key: first.unwrap_or(new.last), ..GrowthCursor::default() }))
}

fn gains(
    now: Reader,
    before: Reader,
    name: &[u8],
    version: &Version,
    start: GrowthCursor,
    counts: impl Fn(OrderKey) -> bool,
    decided_by: &mut Vec<Position>,
) -> Result<Growth> {
    let mut page = Gains { reader: now, pieces: Vec::new(), room: now.tuning.growth_bytes };
    let mut next = None;
    now.replay(name, version, Wanted::KeysFrom(start.key), |record, edit, _| {
        let is_new = record.key >= start.key && !record.is_in(&before.sight.view.cut);
        let Some(edit) = edit.filter(|_| is_new && counts(record.key)) else { return Ok(Continue(())) };
        let skip = if record.key == start.key { start.skip } else { 0 };
        let (hole, gain) = (edit.written.start.saturating_sub(edit.was), edit.size.saturating_sub(edit.was));
        let reached = page.add(name, record, (hole, gain), skip)?;
        // A write of no bytes may begin the file earlier, without which a later one would be void.
        if reached > skip || edit.size == edit.was {
            decided_by.extend(record.positions());
        }
        if reached < gain {
            next = Some(GrowthCursor { key: record.key, skip: reached, ..start });
            return Ok(Break(()));
        }
        Ok(Continue(()))
    })?;
    Ok(Growth::Grew { pieces: page.pieces, next })
}

/// What the earlier cut's file gained before it ended.
fn last_gains(
    now: Reader,
    before: Reader,
    name: &[u8],
    version: &Version,
    from: GrowthCursor,
    bar: Option<&Cut>,
    decided_by: &mut Vec<Position>,
) -> Result<Growth> {
    decided_by.extend(&version.positions);
    let start = if from.end.is_some() { from } else { first_of_last_gains(now, before, name, from)? };
    let gained = match start.end {
        Some(end) => {
            let is_taken = |key| !end.is_rename || version.floor > Some(key) || version.mask.hides(key);
            gains(now, before, name, &*now.version_through(name, end.last)?, start, is_taken, decided_by)
        }
        None => Ok(Growth::Grew { pieces: Vec::new(), next: None }),
    };
    if may_be_freed(now, before, name, start.end, bar)? { Ok(Growth::Expired) } else { gained }
}

/// Whether the bar, or the floor that has pruned the table, has a new record that supersedes the last gains. If none
/// were found, they may have been pruned under whatever ended the file. Must come after the rows are read.
fn may_be_freed(
    now: Reader,
    before: Reader,
    name: &[u8],
    end: Option<FileEnd>,
    bar: Option<&Cut>,
) -> Result<bool> {
    let (since, pruned) = (&before.sight.view.cut, now.pruned.by());
    let floors = [Some(&*pruned.floor), bar.filter(|_| end.is_some())];
    let floors: Vec<_> = floors.into_iter().flatten().filter(|floor| !since.covers(floor)).collect();
    if floors.is_empty() {
        return Ok(false);
    }
    let low = if let Some(end) = end { Some(end.last) } else { before.version(name)?.floor };
    let mut cursor = Cursor::name(now.table, name)?;
    let mut records = Records::new(&mut cursor, name, now.sight)?;
    while let Some(record) = records.next()?.filter(|it| Some(it.key) > low) {
        let supersedes = match &record.change {
            Change::Put { .. } | Change::Delete | Change::MovedAway(_) => true,
            Change::WriteAt { .. } | Change::Truncate { .. } | Change::Rewrite => end.is_some(),
            _ => false,
        };
        if supersedes && !record.is_in(since) && floors.iter().any(|floor| record.is_in(floor)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// They end before the first new record that does more than extend the file. There are none unless a put, a delete,
/// a rename or a truncation has followed, since a follower that starts over then finds them in the file.
fn first_of_last_gains(now: Reader, before: Reader, name: &[u8], from: GrowthCursor) -> Result<GrowthCursor> {
    let (old, agreed) = (before.version(name)?, now.agrees_through(name, before.sight.view));
    let is_new = |record: &Record| !record.is_in(&before.sight.view.cut);
    // The highest and the lowest new record below the lowest that ends the file.
    let (mut span, mut is_ended, mut is_rename) = (None, false, false);
    let mut cursor = Cursor::name(now.table, name)?;
    let mut records = Records::new(&mut cursor, name, now.sight)?;
    while let Some(record) = records.next()?.filter(|it| Some(it.key) > old.floor.max(agreed)) {
        now.spend(1)?;
        let moves = matches!(record.change, Change::MovedAway(_));
        if !is_new(&record) || (!moves && old.mask.hides(record.key)) {
        } else if moves || (fold::resets(&record.change) && !record.is_hollow) {
            (span, is_ended, is_rename) = (None, true, moves);
        } else {
            span = Some((span.map_or(record.key, |(highest, _)| highest), record.key));
        }
    }
    let Some((highest, lowest)) = span else { return Ok(from) };
    let (mut last, mut only_grew) = (None, true);
    now.replay(name, &*now.version_through(name, highest)?, Wanted::KeysFrom(lowest), |record, edit, _| {
        let Some(edit) = edit.filter(|_| is_new(record)) else { return Ok(Continue(())) };
        if edit.size < edit.was {
            (is_ended, is_rename) = (true, false);
            return Ok(Break(()));
        }
        only_grew &= edit.only_extends() && record.stencil.is_none();
        if only_grew {
            last = Some(record.key);
        }
        Ok(Continue(()))
    })?;
    let end = last.filter(|_| is_ended).map(|last| FileEnd { last, is_rename });
    Ok(GrowthCursor { key: lowest, end, ..from })
}

struct Gains<'a> {
    reader: Reader<'a>,
    pieces: Vec<Piece>,
    /// Bytes that may still be added. Zero too when there are enough pieces.
    room: u64,
}

impl Gains<'_> {
    /// Adds what fits of the bytes that a record added, from `skip`, and returns where that ends. The first `hole`
    /// of the `gain` are zeros.
    fn add(&mut self, name: &[u8], record: &Record, (hole, gain): (u64, u64), skip: u64) -> Result<u64> {
        let mut reached = skip;
        if reached < hole && self.room > 0 {
            reached += self.push(Piece::Zeros((hole - reached).min(self.room)));
        }
        if (hole..gain).contains(&reached) && self.room > 0 {
            let within = reached - hole..gain.min(reached + self.room) - hole;
            record.pieces(self.reader.table, name, within, |_, piece| {
                reached += self.push(piece);
                self.room > 0
            })?;
        }
        Ok(reached)
    }

    fn push(&mut self, piece: Piece) -> u64 {
        self.pieces.push(piece);
        // The home node holds a piece's whole block, decoded, however small the piece.
        let held = if let Piece::Data { block, .. } = piece { block.weight() as u64 / 4 } else { 0 };
        let is_full = self.pieces.len() >= self.reader.tuning.answer_pieces;
        self.room = if is_full { 0 } else { self.room.saturating_sub(piece.size().max(held)) };
        piece.size()
    }
}
