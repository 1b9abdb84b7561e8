//! A file's latest writes, for a link, a rename or a catch-up to [send again](plait_model::resend).
//!
//! Bytes that a later write covers may be freed, so the answer must not name them. A write at an offset gets the bytes
//! that the file has there now, and zeros where a later one covers it whole. The file comes out the same.

use std::ops::ControlFlow::Continue;
use std::ops::Range;

use plait_model::resend::{self, Effect, Resent, Vouchers, Writes};
use plait_model::ties::History;
use plait_model::{Change, Kind, OrderKey, Piece, Position, Ranges, limits};

use crate::error::Result;
use crate::fold::{Edit, Inode, Window};
use crate::history::Reader;
use crate::version::{Version, Wanted};

/// The most pieces in one answer.
const PIECES: usize = limits::MORE_LAYOUT;

/// The bytes of a write at an offset or of the base, and those of them that no later write covers.
type Placed = (Range<u64>, Ranges);

pub fn latest(
    now: Reader,
    name: &[u8],
    most: u32,
    with_base: bool,
    decided_by: &mut Vec<Position>,
) -> Result<Option<Writes>> {
    let version = now.version(name)?;
    decided_by.extend(&version.positions);
    let Some(inode) = version.state.inode.as_ref().filter(|inode| inode.kind == Kind::File) else {
        return Ok(None);
    };
    let (history, edits) = last_edits(now, name, &version, inode, most.min(resend::MOST))?;
    let (mut covered, mut placed) = (Ranges::default(), Vec::new());
    let base_size = edits.first().map_or(inode.size, |(_, edit)| edit.was);
    let mut writes = Vec::new();
    for (mut write, edit) in edits.into_iter().rev() {
        let uncovered = || Some((edit.written.clone(), covered.gaps(edit.written.clone())));
        placed.push(if matches!(write.effect, Effect::WriteAt { .. } | Effect::Patch { .. }) {
            uncovered()
        } else {
            None
        });
        match write.effect {
            Effect::Append if covered.covers(&(0..u64::MAX)) => {
                write.pieces = Vec::from_iter((!edit.written.is_empty()).then(|| zeros(edit.written)));
            }
            Effect::WriteAt { .. } => covered.insert(edit.written),
            Effect::Truncate { size } => covered.insert(size..u64::MAX),
            _ => {}
        }
        writes.push(write);
    }
    let base = with_base.then(|| (0..base_size, covered.gaps(0..base_size)));
    let needed = placed.iter().chain([&base]).flatten().flat_map(|(_, uncovered)| uncovered.iter());
    let layout = layout(now, name, &version, &Ranges::union(needed.collect()))?;

    let mut room = Some(PIECES);
    let mut count = |pieces: &[Piece]| {
        room = room.and_then(|room| room.checked_sub(pieces.len()));
        room.is_some()
    };
    let bare = Writes {
        history: inode.history(),
        base: None,
        writes: Vec::new(),
        has_more: false,
        unlisted: Some(inode.last),
        vouchers: Vouchers::default(),
    };
    let Some(layout) = layout else { return Ok(Some(bare)) };
    for (write, placed) in writes.iter_mut().zip(&placed) {
        if let Some(placed) = placed {
            write.pieces = pieces_of(&layout, placed);
        }
        if !count(&write.pieces) {
            return Ok(Some(bare));
        }
    }
    writes.reverse();
    let base = base.map(|base| pieces_of(&layout, &base)).filter(|base| count(base));
    let has_more = history.writes > inode.base.map_or(0, |(_, base)| base.writes);
    let newest = match has_more {
        true => writes.first().map(|write| write.key).or(bare.unlisted),
        false => None,
    };
    let newest = newest.max(inode.base.map(|(key, _)| key).filter(|key| key.time != inode.born.time));
    Ok(Some(Writes { history, base, writes, has_more, unlisted: newest, ..bare }))
}

fn zeros(range: Range<u64>) -> Piece {
    Piece::Zeros(range.end - range.start)
}

/// The `most` last writes that the file's history counts, of which only the appends have pieces, and its history before them.
fn last_edits(
    now: Reader,
    name: &[u8],
    version: &Version,
    inode: &Inode,
    most: u32,
) -> Result<(History, Vec<(Resent, Edit)>)> {
    let is_listed = |key: OrderKey| inode.base.map_or(key >= inode.born, |(base, _)| key > base);
    let skipped = inode.history().writes.saturating_sub(most.into());
    let mut segments =
        (0..version.segments()).rev().filter_map(|number| Some((number, version.segment(number)?)));
    let start = segments.find(|(_, it)| {
        it.history.writes <= skipped && it.shape.file.began == Some(inode.born) && is_listed(*it.keys.start())
    });
    let base = inode.base.map(|(_, base)| base).unwrap_or_default();
    let (first, mut history) = start.map_or((0, base), |(number, segment)| (number, segment.history));
    let (mut edits, wanted) = (Vec::new(), Wanted::KeysFrom(inode.base.map_or(inode.born, |(key, _)| key)));
    let next = |from: usize, wanted: &Wanted| version.wanted(from.max(first), wanted).next();
    now.replay_some(name, version, wanted, next, |record, edit, _| {
        let (key, Some(edit)) = (record.first_key(), edit.filter(|_| is_listed(record.key))) else {
            return Ok(Continue(()));
        };
        if history.writes < skipped {
            history = history.then(key);
            return Ok(Continue(()));
        }
        let mut pieces = Vec::new();
        let effect = match (&record.change, record.byte_mask.clone()) {
            (&Change::WriteAt { offset, .. }, None) => Effect::WriteAt { offset },
            (&Change::WriteAt { offset, .. }, Some(byte_mask)) => Effect::Patch { offset, byte_mask },
            (Change::Append { .. }, _) => {
                record.pieces(now.table, name, 0..record.size(), |_, piece| {
                    pieces.push(piece);
                    true
                })?;
                Effect::Append
            }
            _ => Effect::Truncate { size: edit.size },
        };
        edits.push((Resent { key, effect, pieces }, edit));
        Ok(Continue(()))
    })?;
    Ok((history, edits))
}

/// The file's pieces in these ranges. `None` if they are too many.
fn layout(now: Reader, name: &[u8], version: &Version, ranges: &Ranges) -> Result<Option<Window>> {
    let (mut window, mut room) = (Window::new(0..u64::MAX, usize::MAX), PIECES);
    for range in ranges.iter() {
        let (pieces, mut at) = (now.pieces(name, version, range.clone(), room + 1)?, range.start);
        let Some(left) = room.checked_sub(pieces.len()) else { return Ok(None) };
        for piece in pieces {
            window.fill(at, piece);
            at += piece.size();
        }
        room = left;
    }
    Ok(Some(window))
}

fn pieces_of(layout: &Window, (range, uncovered): &Placed) -> Vec<Piece> {
    let (mut pieces, mut at) = (Vec::new(), range.start);
    for part in uncovered.iter().chain(std::iter::once(range.end..range.end)) {
        pieces.extend((at < part.start).then(|| zeros(at..part.start)));
        at = part.end;
        layout.part(part, usize::MAX).finish(&mut pieces);
    }
    pieces
}
