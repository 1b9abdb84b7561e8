//! Reads of packed ranges. One that fails starts a verification.

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;
use plait_model::batch::{Batch, HEADER, Outline};
use plait_model::{LaneId, Offset, Ranges};

use super::check;
use super::file::{Frame, Reader};
use super::set::Pack;
use crate::{disk::Disk, lane::Lane};

pub fn open(disk: &Disk, lane: LaneId, pack: &Pack) -> io::Result<Arc<Reader>> {
    disk.packs.get_or_insert_with(&pack.id, || Reader::open(&pack.path, lane, &pack.range).map(Arc::new))
}

/// Reads from each sound frame of `pack` that has some of `range`.
pub fn each_frame<T>(
    disk: &Arc<Disk>,
    lane: &Arc<Lane>,
    pack: &Arc<Pack>,
    range: &Range<Offset>,
    read: impl Fn(&Reader, &Frame) -> io::Result<T>,
) -> Option<Vec<T>> {
    let wanted: Ranges = pack.held().within(range.clone()).collect();
    let found = open(disk, lane.id, pack).and_then(|reader| {
        let frames = reader.frames.iter().filter(|frame| wanted.bytes_within(frame.range.clone()) > 0);
        frames.map(|frame| read(&reader, frame)).collect()
    });
    found.inspect_err(|_| check::soon(disk, lane, pack.clone())).ok()
}

/// Reads from the frame that holds `offset`, and says of which pack that is. A rewrite may replace the pack
/// meanwhile, so it tries twice.
fn with_frame<T>(
    disk: &Arc<Disk>,
    lane: &Arc<Lane>,
    offset: Offset,
    read: impl Fn(&Reader, &Frame) -> io::Result<T>,
) -> Option<(T, u64)> {
    (0..2).find_map(|_| {
        let pack = lane.packs.holding(offset)?;
        let found = open(disk, lane.id, &pack)
            .and_then(|reader| reader.frame_at(offset).map(|frame| read(&reader, frame)).transpose());
        Some((found.inspect_err(|_| check::soon(disk, lane, pack.clone())).ok()??, pack.id))
    })
}

/// The same from the other packs that have some of `range`, which may have more of its data.
fn from_others<T>(
    disk: &Arc<Disk>,
    lane: &Arc<Lane>,
    (range, first): (&Range<Offset>, u64),
    read: impl Fn(&Reader, &Frame) -> io::Result<T>,
) -> Option<Vec<T>> {
    let others = lane.packs.overlapping(range).into_iter().filter(|pack| pack.id != first);
    let found = others.map(|pack| each_frame(disk, lane, &pack, range, &read)).collect::<Option<Vec<_>>>()?;
    Some(found.into_iter().flatten().collect())
}

/// `None` if `range` is not packed, or if any of it has been freed.
pub fn block(disk: &Arc<Disk>, lane: LaneId, range: &Range<Offset>) -> Option<Bytes> {
    let (lane, read) = (disk.lane(lane)?, |reader: &Reader, frame: &Frame| reader.block(frame, range));
    let (found, pack) = with_frame(disk, &lane, range.start, read)?;
    found.or_else(|| from_others(disk, &lane, (range, pack), read)?.into_iter().flatten().next())
}

pub fn outlines(
    disk: &Arc<Disk>,
    lane: LaneId,
    range: &Range<Offset>,
    budget: usize,
) -> Option<Vec<Outline>> {
    let (outlines, _) = with_frame(disk, &disk.lane(lane)?, range.start, Reader::outlines)?;
    Some(select(outlines, range, budget, |outline| (outline, 0)))
}

pub fn batches(disk: &Arc<Disk>, lane: LaneId, range: &Range<Offset>, budget: usize) -> Option<Vec<Batch>> {
    let lane = disk.lane(lane)?;
    let (batches, pack) = with_frame(disk, &lane, range.start, Reader::batches)?;
    let mut batches = select(batches, range, budget, |(outline, kept)| (outline, kept.bytes.len()));
    let span = range.start..batches.last()?.0.header.end();
    for (outline, more) in from_others(disk, &lane, (&span, pack), Reader::batches)?.into_iter().flatten() {
        if let Ok(at) = batches.binary_search_by_key(&outline.header.start, |(it, _)| it.header.start) {
            batches[at].1 = batches[at].1.with(&more);
        }
    }
    Some(batches.iter().map(|(outline, kept)| Batch::compacted(outline, kept)).collect())
}

/// Those of a frame's batches that lie in `range` from its start, as far as the budget goes. `describe`
/// gives each one's outline and how much data comes with it.
fn select<T>(
    batches: Vec<T>,
    range: &Range<Offset>,
    budget: usize,
    describe: impl Fn(&T) -> (&Outline, usize),
) -> Vec<T> {
    let mut spent = 0;
    let fits = |batch: &T| {
        let (outline, data) = describe(batch);
        spent += HEADER + data + outline.index.len();
        outline.header.end() <= range.end && (spent <= budget || outline.header.start == range.start)
    };
    let from_start = batches.into_iter().skip_while(|batch| describe(batch).0.header.start != range.start);
    from_start.take_while(fits).collect()
}
