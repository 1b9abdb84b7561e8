//! Reads of held ranges. One that fails starts a verification.

use std::io::IoSliceMut;
use std::{ops::Range, os::unix::fs::FileExt, sync::Arc};

use bytes::Bytes;
use plait_model::batch::{Batch, HEADER, Header, Outline};
use plait_model::disk::{JobId, Outcome};
use plait_model::{LaneId, Offset, codec};
use rustix::io::{ReadWriteFlags, preadv2};

use crate::{disk::Disk, pack, verify};

/// Copying more than this would hold up the caller of `submit`.
const AT_ONCE: u64 = 1 << 20;

pub fn blocks(disk: &Arc<Disk>, id: JobId, wanted: Vec<(LaneId, Range<Offset>)>) -> Option<Outcome> {
    let mut allowance = AT_ONCE;
    let mut blocks = Vec::with_capacity(wanted.len());
    blocks.extend(wanted.iter().map_while(|(lane, range)| {
        allowance = allowance.checked_sub(range.end.checked_sub(range.start)?)?;
        read_cached(disk, *lane, range).map(Some)
    }));
    if blocks.len() == wanted.len() {
        return Some(Outcome::Blocks { id, blocks });
    }
    answer(disk, move |disk| {
        let block = |(lane, range): (_, Range<_>)| {
            let held = read(disk, lane, range.clone()).or_else(|| pack::read::block(disk, lane, &range));
            held.or_else(|| disk.lane(lane)?.scraps.block(lane, &range))
        };
        blocks.extend(wanted.into_iter().skip(blocks.len()).map(block));
        Outcome::Blocks { id, blocks }
    });
    None
}

pub fn batches(disk: &Arc<Disk>, id: JobId, lane: LaneId, range: Range<Offset>, budget: usize) {
    answer(disk, move |disk| Outcome::Batches { id, batches: held_batches(disk, lane, range, budget) });
}

pub fn outlines(disk: &Arc<Disk>, id: JobId, lane: LaneId, range: Range<Offset>, budget: usize) {
    answer(disk, move |disk| Outcome::Outlines { id, outlines: held_outlines(disk, lane, range, budget) });
}

/// A rewrite adds its pack before it takes the segment away, so segments are tried first.
pub fn held_batches(disk: &Arc<Disk>, lane: LaneId, range: Range<Offset>, budget: usize) -> Vec<Batch> {
    let whole = read_batches(disk, lane, range.clone(), budget).filter(|batches| !batches.is_empty());
    whole.or_else(|| pack::read::batches(disk, lane, &range, budget)).unwrap_or_default()
}

pub fn held_outlines(disk: &Arc<Disk>, lane: LaneId, range: Range<Offset>, budget: usize) -> Vec<Outline> {
    let whole = read_outlines(disk, lane, range.clone(), budget).filter(|outlines| !outlines.is_empty());
    whole.or_else(|| pack::read::outlines(disk, lane, &range, budget)).unwrap_or_default()
}

fn answer(disk: &Arc<Disk>, read: impl FnOnce(&Arc<Disk>) -> Outcome + Send + 'static) {
    let shared = disk.clone();
    disk.readers.run(move || (shared.report)(shared.calls.timed(|| read(&shared))));
}

fn read_batches(disk: &Arc<Disk>, lane: LaneId, range: Range<Offset>, budget: usize) -> Option<Vec<Batch>> {
    let (first, end) = first_header(disk, lane, &range)?;
    let stop = range.start.saturating_add(budget as u64).clamp(first.end(), end);
    // If the end of the run cannot be read, its first batch may still be good.
    let mut bytes =
        read(disk, lane, range.start..stop).or_else(|| read(disk, lane, range.start..first.end()))?;
    let (mut batches, mut at) = (Vec::new(), range.start);
    while bytes.len() >= HEADER
        && !Header::parse(&bytes, lane, at).is_ok_and(|next| next.size() > bytes.len())
    {
        let Ok(batch) = Batch::parse(&bytes, lane, at) else {
            verify::around(disk, lane, at);
            break;
        };
        at = batch.header.end();
        bytes = bytes.slice(batch.bytes.len()..);
        batches.push(batch);
    }
    Some(batches)
}

/// The budget counts headers and indexes. An index and the next header adjoin, so they take one read.
fn read_outlines(
    disk: &Arc<Disk>,
    lane: LaneId,
    range: Range<Offset>,
    budget: usize,
) -> Option<Vec<Outline>> {
    let (mut header, end) = first_header(disk, lane, &range)?;
    let (mut outlines, mut spent) = (Vec::new(), 0);
    loop {
        spent += HEADER + header.index_len as usize;
        if header.end() > end || spent > budget && !outlines.is_empty() {
            break;
        }
        let read_to = |stop| read(disk, lane, header.index_start()..stop);
        let Some(mut bytes) =
            read_to(end.min(header.end() + HEADER as u64)).or_else(|| read_to(header.end()))
        else {
            break;
        };
        let index = bytes.split_to(header.index_len as usize);
        if codec::checksum(&index) != header.index_checksum {
            verify::around(disk, lane, header.start);
            break;
        }
        outlines.push(Outline { header, index });
        if bytes.is_empty() {
            break;
        }
        let Some(next) = parse_header(disk, lane, header.end(), &bytes) else { break };
        header = next;
    }
    Some(outlines)
}

/// The header at the start of `range`, and how much of the range is held: at least that batch.
fn first_header(disk: &Arc<Disk>, lane: LaneId, range: &Range<Offset>) -> Option<(Header, Offset)> {
    let end = disk.lane(lane)?.run_from(range.start).min(range.end);
    let bytes = read(disk, lane, range.start..range.start.checked_add(HEADER as u64)?)?;
    let header = parse_header(disk, lane, range.start, &bytes)?;
    (header.end() <= end).then_some((header, end))
}

fn parse_header(disk: &Arc<Disk>, lane: LaneId, at: Offset, bytes: &[u8]) -> Option<Header> {
    Header::parse(bytes, lane, at).inspect_err(|_| verify::around(disk, lane, at)).ok()
}

/// `None` unless all of `range` is held and can be read.
fn read(disk: &Arc<Disk>, id: LaneId, range: Range<Offset>) -> Option<Bytes> {
    let lane = disk.lane(id).filter(|lane| lane.run_from(range.start) >= range.end)?;
    let mut bytes = vec![0; range.end.checked_sub(range.start)? as usize];
    let mut at = range.start;
    while at < range.end {
        let (segment, end) = lane.locate(at)?;
        let end = end.min(range.end);
        let part = &mut bytes[(at - range.start) as usize..(end - range.start) as usize];
        if let Err(error) = disk.file(&segment).and_then(|file| file.read_exact_at(part, at - segment.start))
        {
            tracing::debug!(lane = %id, at, %error, "a read failed");
            verify::around(disk, id, at);
            return None;
        }
        at = end;
    }
    Some(bytes.into())
}

/// `None` unless `range` is in the page cache, in one file that is already open.
pub fn read_cached(disk: &Disk, lane: LaneId, range: &Range<Offset>) -> Option<Bytes> {
    let (segment, _) = disk.lane(lane)?.locate(range.start).filter(|(_, end)| range.end <= *end)?;
    let file = disk.files.get(&segment.id)?;
    let mut bytes = vec![0; (range.end - range.start) as usize];
    let position = range.start - segment.start;
    // A RAM disk refuses the flag, and needs none.
    let flags = if disk.directory.is_in_memory { ReadWriteFlags::empty() } else { ReadWriteFlags::NOWAIT };
    let read = preadv2(&file, &mut [IoSliceMut::new(&mut bytes)], position, flags).ok()?;
    (read == bytes.len()).then(|| bytes.into())
}
