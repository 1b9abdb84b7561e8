//! What a file gained between two cuts, for followers.

use std::collections::BTreeSet;
use std::ops::ControlFlow::{Break, Continue};

use plait_model::query::{FileEnd, Growth, GrowthCursor};
use plait_model::{Change, Cut, Kind, OrderKey, Piece, Position, limits};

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
    prepared_floor: Option<&Cut>,
    decided_by: &mut Vec<Position>,
) -> Result<Growth> {
    if let Some((from, before)) = from.filter(|from| from.is_of_links).zip(before) {
        return next_link(now, before, name, from, prepared_floor, decided_by);
    }
    let version = now.version(name)?;
    if let Some((from, before)) = from.filter(|from| from.has_ended).zip(before) {
        return last_gains(now, before, name, &version, from, prepared_floor, decided_by);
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
    if let Some(before) = before.filter(|_| from.is_none() && !replaced) {
        replaced = owes_last_gains(now, before, name, &version)?
            || (before.pruned.has_passed(&before.sight.view.cut) && was_ended(now, before, name)?);
    }
    if let (Some(start), Some(before), false) = (start, before, replaced) {
        return gains(now, before, name, &version, start, |_| true, decided_by);
    }
    decided_by.extend(&version.positions);
    let next = match before {
        Some(before) if replaced && exists => start_without_repeats(now, before, name, &version)?,
        _ => None,
    };
    Ok(if replaced && next.is_none() { Growth::Replaced } else { Growth::Grew { pieces: Vec::new(), next } })
}

/// Where the file begins, if each of its writes extends it, and the follower was given all of the old ones and an append
/// among them. What ends a log leaves such writes at the path if it had not seen them.
fn start_without_repeats(
    now: Reader,
    before: Reader,
    name: &[u8],
    version: &Version,
) -> Result<Option<GrowthCursor>> {
    let earlier = before.version(name)?;
    if earlier.state.inode.is_none() {
        return Ok(None);
    }
    let (mut first, mut old, mut only_grew, mut is_log) = (None, BTreeSet::new(), true, false);
    now.replay(name, version, Wanted::KeysFrom(OrderKey::default()), |record, edit, _| {
        let Some(edit) = edit else { return Ok(Continue(())) };
        if edit.size == 0 {
            (first, old, only_grew, is_log) = (None, BTreeSet::new(), true, false);
        } else if !edit.only_extends() || record.byte_mask.is_some() {
            only_grew = false;
        } else if edit.size > edit.was {
            first.get_or_insert(record.order);
            if record.is_in(&before.sight.view.cut) {
                is_log |= matches!(record.change, Change::Append { .. });
                old.insert(record.order);
            }
        }
        Ok(Continue(()))
    })?;
    let Some(&oldest) = old.first().filter(|_| only_grew && is_log) else { return Ok(None) };
    // The earlier cut may have had an append, and yet not shown it.
    before.replay(name, &earlier, Wanted::KeysFrom(oldest), |record, edit, _| {
        if let Some(edit) = edit.filter(|_| record.order >= oldest) {
            only_grew &= edit.only_extends();
            if edit.size > edit.was {
                old.remove(&record.order);
            }
        }
        Ok(Continue(()))
    })?;
    let start = |key| GrowthCursor { key, starts_over: true, ..GrowthCursor::default() };
    Ok(first.filter(|_| only_grew && old.is_empty()).map(start))
}

/// Whether a new delete or rename has taken new writes. The follower's own file may have outlasted it, or be missing
/// at both cuts.
fn owes_last_gains(now: Reader, before: Reader, name: &[u8], version: &Version) -> Result<bool> {
    let mut has_end = false;
    new_records(now, before, name, None, None, |record| {
        has_end |= matches!(record.change, Change::Delete | Change::MovedAway(_));
    })?;
    Ok(has_end && next_run(now, before, name, version, None)?.is_some())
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
    let earlier = before.version(name)?;
    let mut may_take_other_bytes = earlier.emptied != version.emptied;
    let (Some(old), Some(new)) = (&earlier.state.inode, &version.state.inode) else { return Ok(None) };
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
            // What comes late below an old truncation to nothing never shows, as below a put.
            first.take_if(|_| {
                edit.size == 0 && matches!(record.change, Change::Rewrite | Change::Truncate { .. })
            });
            // An old write at a fixed offset lands on the bytes of a late append below it.
            only_grew = first.is_none() || matches!(record.change, Change::Append { .. });
            // A truncation may have seen only the new copy of an append that was sent twice.
            may_take_other_bytes |= !version.emptied.is_empty()
                && record.positions().any(|position| !before.sight.view.contains(position));
        } else {
            only_grew = edit.only_extends() && record.byte_mask.is_none();
            first.get_or_insert(record.order);
            gained += 1;
        }
        Ok(if only_grew { Continue(()) } else { Break(()) })
    })?;
    // The counts differ if a new delete or rename took away a write that the follower was shown.
    let intact = only_grew
        && new.writes == old.writes + gained
        && !(may_take_other_bytes && takes_other_bytes(now, before, name, version, &earlier)?);
    Ok(intact.then_some(GrowthCursor { key: first.unwrap_or(new.last), ..GrowthCursor::default() }))
}

/// Whether void truncations have emptied an append that the follower was shown, or no longer empty one.
fn takes_other_bytes(now: Reader, before: Reader, name: &[u8], new: &Version, old: &Version) -> Result<bool> {
    let empty_appends = |reader: Reader, version| -> Result<Vec<OrderKey>> {
        let mut keys = Vec::new();
        reader.replay(name, version, Wanted::KeysFrom(OrderKey::default()), |record, edit, _| {
            let is_empty = matches!(record.change, Change::Append { .. }) && record.size() == 0;
            keys.extend(
                edit.filter(|_| is_empty && record.is_in(&before.sight.view.cut)).map(|_| record.key),
            );
            Ok(Continue(()))
        })?;
        Ok(keys)
    };
    Ok(empty_appends(before, old)? != empty_appends(now, new)?)
}

fn gains(
    now: Reader,
    before: Reader,
    name: &[u8],
    version: &Version,
    start: GrowthCursor,
    counts: impl Fn(&Record) -> bool,
    decided_by: &mut Vec<Position>,
) -> Result<Growth> {
    let mut page = Gains { reader: now, pieces: Vec::new(), room: now.tuning.growth_bytes };
    let mut next = None;
    now.replay(name, version, Wanted::KeysFrom(start.key), |record, edit, _| {
        if start.end.is_some_and(|end| record.order > end.last) {
            return Ok(Break(()));
        }
        let is_new = record.order >= start.key && !record.is_in(&before.sight.view.cut);
        // A resend may be the last of a run, and hold more than that.
        if is_new && start.end.is_some() && edit.as_ref().is_some_and(|edit| !edit.only_extends()) {
            return Ok(Break(()));
        }
        let Some(edit) = edit.filter(|_| is_new && counts(record)) else { return Ok(Continue(())) };
        let skip = if record.order == start.key { start.skip } else { 0 };
        let (hole, gain) = (edit.written.start.saturating_sub(edit.was), edit.size.saturating_sub(edit.was));
        let reached = page.add(name, record, (hole, gain), skip)?;
        // A write of no bytes may begin the file earlier, without which a later one would be void.
        if reached > skip || edit.size == edit.was {
            decided_by.extend(record.positions());
        }
        if reached < gain {
            next = Some(GrowthCursor { key: record.order, skip: reached, starts_over: false, ..start });
            return Ok(Break(()));
        }
        Ok(Continue(()))
    })?;
    Ok(Growth::Grew { pieces: page.pieces, next })
}

/// What the files that have ended since the earlier cut had gained. An answer stays within one run of writes.
fn last_gains(
    now: Reader,
    before: Reader,
    name: &[u8],
    version: &Version,
    from: GrowthCursor,
    prepared_floor: Option<&Cut>,
    decided_by: &mut Vec<Position>,
) -> Result<Growth> {
    decided_by.extend(&version.positions);
    let start = if from.end.is_some() { Some(from) } else { next_run(now, before, name, version, None)? };
    // The follower must hear that it starts over before it gets the bytes.
    let end = from.end.or(start.filter(|start| !start.starts_over).and_then(|start| start.end));
    let mut page = || {
        let Some((start, end)) = start.zip(end) else {
            return Ok(Growth::Grew { pieces: Vec::new(), next: start });
        };
        let counts = |record: &Record| is_gone(record, version, end.shortened);
        let mut gained =
            gains(now, before, name, &*now.version_through(name, end.through)?, start, counts, decided_by)?;
        if let Growth::Grew { next: next @ None, .. } = &mut gained {
            *next = next_run(now, before, name, version, Some(end))?;
        }
        Ok(gained)
    };
    let gained = page();
    if may_be_freed(now, before, name, end.map(|end| end.last), prepared_floor)? {
        Ok(Growth::Expired)
    } else {
        gained
    }
}

/// See [`GrowthCursor::of_links`].
fn next_link(
    now: Reader,
    before: Reader,
    name: &[u8],
    from: GrowthCursor,
    prepared_floor: Option<&Cut>,
    decided_by: &mut Vec<Position>,
) -> Result<Growth> {
    let (floor, below) =
        (before.version(name)?.floor, Some(from.key).filter(|&key| key != OrderKey::default()));
    let mut cursor = now.cursor(name, below)?;
    let mut records = Records::new(&mut cursor, name, now.sight)?;
    let mut page = Gains { reader: now, pieces: Vec::new(), room: limits::PATH as u64 };
    let (mut end, mut next) = (None, None);
    while let Some(record) = records.next()?.filter(|it| Some(it.key) >= floor) {
        now.spend(1)?;
        let is_new = !record.is_in(&before.sight.view.cut);
        let is_link = matches!(&record.change, Change::Put { attrs, .. } if attrs.kind == Kind::Symlink);
        if is_link && !record.is_metadata_only && below.map_or(is_new, |below| record.key < below) {
            page.add(name, &record, (0, record.size()), 0)?;
            decided_by.extend(record.positions());
            end = Some(record.key);
            next = is_new.then_some(GrowthCursor { key: record.key, ..from });
            break;
        }
    }
    let is_freed = may_be_freed(now, before, name, end, prepared_floor)?;
    Ok(if is_freed { Growth::Expired } else { Growth::Grew { pieces: page.pieces, next } })
}

/// Whether a follower that starts over on `version` may not find the write there.
fn is_gone(record: &Record, version: &Version, shortened: Option<OrderKey>) -> bool {
    Some(record.order) < shortened
        || version.has_ended(record.key)
        || record.to_file.is_some_and(|born| version.has_ended(born))
        || version.emptied.iter().any(|emptying| emptying.takes(record))
}

/// Whether the prepared floor, or the floor that has pruned the table, has a new record that supersedes the last gains. If none
/// were found, they may have been pruned under whatever ended the file. Must come after the rows are read.
fn may_be_freed(
    now: Reader,
    before: Reader,
    name: &[u8],
    end: Option<OrderKey>,
    prepared_floor: Option<&Cut>,
) -> Result<bool> {
    let (since, pruned) = (&before.sight.view.cut, now.pruned.by());
    let floors = [Some(&*pruned.floor), prepared_floor.filter(|_| end.is_some())];
    let floors: Vec<_> = floors.into_iter().flatten().filter(|floor| !since.covers(floor)).collect();
    if floors.is_empty() {
        return Ok(false);
    }
    let low = if end.is_some() { end } else { before.version(name)?.floor };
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

/// The start of the next run of new writes that only extended a file, and of which some [are gone](is_gone). Unless
/// it carries on from the earlier cut, a run needs an append, or a rename that ends its file: a file that is only ever
/// replaced leaves no backlog.
fn next_run(
    now: Reader,
    before: Reader,
    name: &[u8],
    version: &Version,
    after: Option<FileEnd>,
) -> Result<Option<GrowthCursor>> {
    let (last, horizon) = (after.map(|it| it.last), after.and_then(|it| it.horizon));
    if horizon.is_some() {
        // The horizon may have cut the newest short.
        let near = spans(now, before, name, last, horizon)?;
        if let Some(run) =
            first_run(now, before, name, version, after, near.get(1..).unwrap_or_default(), horizon)?
        {
            return Ok(Some(run));
        }
    }
    // Records are read newest first, so many runs share one search from the top.
    let all = spans(now, before, name, last, None)?;
    let horizon = all.iter().rev().nth(2 * all.len().isqrt()).map(|span| span.highest);
    first_run(now, before, name, version, after, &all, horizon)
}

fn first_run(
    now: Reader,
    before: Reader,
    name: &[u8],
    version: &Version,
    after: Option<FileEnd>,
    spans: &[Span],
    horizon: Option<OrderKey>,
) -> Result<Option<GrowthCursor>> {
    let is_new = |record: &Record| !record.is_in(&before.sight.view.cut);
    let mut shortened = after.and_then(|it| it.shortened);
    if let Some(oldest) = spans.last().filter(|_| after.is_none() && version.overwrites > 0) {
        now.replay(name, version, Wanted::KeysFrom(oldest.lowest), |record, edit, _| {
            if is_new(record) && edit.is_some_and(|edit| edit.size < edit.was) {
                shortened = Some(record.order);
            }
            Ok(Continue(()))
        })?;
    }
    for &Span { lowest, highest, follows_an_end, has_append, is_rotated, is_version } in spans.iter().rev() {
        let (mut starts_over, mut carries_on) = (follows_an_end, after.is_none() && !follows_an_end);
        if !carries_on && !has_append && !is_rotated {
            continue;
        }
        let (mut run, mut is_owed) = (None::<(OrderKey, OrderKey)>, false);
        now.replay(
            name,
            &*now.version_through(name, highest)?,
            Wanted::KeysFrom(lowest),
            |record, edit, _| {
                let Some(edit) = edit.filter(|_| record.key >= lowest && is_new(record)) else {
                    return Ok(Continue(()));
                };
                let is_no_file =
                    matches!(&record.change, Change::Put { attrs, .. } if attrs.kind != Kind::File);
                if edit.only_extends() && record.byte_mask.is_none() && !is_no_file {
                    run =
                        Some(run.map_or((record.order, record.key), |(first, last)| {
                            (first, record.key.max(last))
                        }));
                    is_owed |= (carries_on || is_rotated || matches!(record.change, Change::Append { .. }))
                        && edit.size > edit.was
                        && is_gone(record, version, shortened);
                } else if is_owed {
                    return Ok(Break(()));
                } else {
                    (run, carries_on) = (None, false);
                    starts_over |= edit.size < edit.was;
                }
                Ok(Continue(()))
            },
        )?;
        if let Some((key, last)) = run.filter(|_| is_owed) {
            let end = Some(FileEnd { last, through: highest, shortened, is_version, horizon });
            return Ok(Some(GrowthCursor {
                key,
                skip: 0,
                has_ended: true,
                end,
                starts_over,
                is_of_links: false,
            }));
        }
    }
    Ok(None)
}

/// New records with no delete or rename between them. Only the lowest may be a put.
struct Span {
    lowest: OrderKey,
    highest: OrderKey,
    follows_an_end: bool,
    has_append: bool,
    /// A rename comes next.
    is_rotated: bool,
    /// See [`FileEnd::is_version`].
    is_version: bool,
}

/// Those above `after` and up to `through`, newest first.
fn spans(
    now: Reader,
    before: Reader,
    name: &[u8],
    after: Option<OrderKey>,
    through: Option<OrderKey>,
) -> Result<Vec<Span>> {
    let (mut spans, mut open) = (Vec::new(), None);
    let (mut is_below_put, mut is_below_rename) = (false, false);
    new_records(now, before, name, after, through, |record| {
        let (key, moves) = (record.key, matches!(record.change, Change::MovedAway(_)));
        if !moves {
            let span = open.get_or_insert(Span {
                lowest: key,
                highest: key,
                follows_an_end: false,
                has_append: false,
                is_rotated: is_below_rename,
                is_version: false,
            });
            span.lowest = key;
            span.has_append |= matches!(record.change, Change::Append { .. });
        }
        is_below_rename = moves;
        match &record.change {
            Change::Put { pieces, .. } if !record.is_metadata_only => {
                if let Some(span) = &mut open {
                    span.is_version = is_below_put && !pieces.is_empty();
                }
                is_below_put = true;
            }
            Change::Append { .. } => {}
            _ => is_below_put = false,
        }
        if moves || (fold::resets(&record.change) && !record.is_metadata_only) {
            spans.extend(open.take().map(|span| Span { follows_an_end: true, ..span }));
        }
    })?;
    spans.extend(open);
    Ok(spans)
}

/// The records above `after` that the earlier cut lacks, newest first. Those below an end that it has never show, and
/// may be pruned, so they are left out.
fn new_records(
    now: Reader,
    before: Reader,
    name: &[u8],
    after: Option<OrderKey>,
    through: Option<OrderKey>,
    mut visit: impl FnMut(&Record),
) -> Result<()> {
    let (old, agreed) = (before.version(name)?, now.agrees_through(name, before.sight.view));
    let mut cursor = now.cursor(name, through)?;
    let mut records = Records::new(&mut cursor, name, now.sight)?;
    while let Some(record) = records.next()?.filter(|it| Some(it.key) > old.floor.max(agreed).max(after)) {
        now.spend(1)?;
        if old.mask.hides(record.key) && !matches!(record.change, Change::MovedAway(_)) {
            continue;
        } else if !record.is_in(&before.sight.view.cut) {
            visit(&record);
        } else if record.change == Change::Delete {
            // One that hid nothing is not the earlier version's floor.
            break;
        }
    }
    Ok(())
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
