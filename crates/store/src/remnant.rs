//! What is sound of a damaged batch, as a thinned one. Like any such copy it then gets the rest from other holders, so
//! copies with different damage mend each other, and only the blocks that none has can be declared lost.

use std::ops::Range;

use plait_model::batch::{Batch, HEADER, Header, Outline};
use plait_model::change::Block;
use plait_model::thinned::Remains;
use plait_model::{Change, LaneId, Offset, Piece, Ranges, codec};

use crate::scrap::Scrap;

/// Those of a segment's batches from the start of `range` whose header and index are sound.
pub fn outlines(scrap: &Scrap, lane: LaneId, range: Range<Offset>) -> Vec<Outline> {
    let (mut at, mut outlines) = (range.start, Vec::new());
    while let Some(bytes) = scrap.block(lane, &(at..at + HEADER as u64))
        && let Some(header) = Header::parse(&bytes, lane, at).ok().filter(|it| it.end() <= range.end)
    {
        let index = scrap.block(lane, &(header.index_start()..header.end()));
        let sound = index.filter(|index| codec::checksum(index) == header.index_checksum);
        outlines.extend(sound.map(|index| Outline { header, index }));
        at = header.end();
    }
    outlines
}

pub enum Remnant {
    /// The batch has staged blocks, whose checksums are in a later one.
    Unknown,
    Sound(Batch),
}

/// `None` if every write in the batch has lost all its bytes.
pub fn of(scrap: &Scrap, outline: &Outline) -> Option<Remnant> {
    let (lane, data) = (outline.header.lane, outline.header.data());
    let is_inside = |it: &Block| it.lane == lane && data.contains(&it.offset) && it.range().end <= data.end;
    let (mut blocks, mut has_other_writes) = (Vec::new(), false);
    for record in outline.decode().ok()?.chunks.iter().flat_map(|chunk| &chunk.records) {
        let (change, before): (Change, _) = (codec::decode(record.change, "change").ok()?, blocks.len());
        blocks.extend(change.pieces().iter().filter_map(Piece::block).filter(is_inside));
        has_other_writes |= blocks.len() == before;
    }
    blocks.sort_by_key(|block| block.offset);
    if !blocks.iter().map(Block::range).collect::<Ranges>().gaps(data).is_empty() {
        return Some(Remnant::Unknown);
    }
    let (mut ranges, mut bytes) = (Ranges::default(), Vec::new());
    for block in blocks {
        if block.offset >= ranges.end()
            && let Some(stored) = scrap.block(lane, &block.range())
            && codec::checksum(&stored) == block.checksum
        {
            ranges.insert(block.range());
            bytes.extend_from_slice(&stored);
        }
    }
    (has_other_writes || !ranges.is_empty())
        .then(|| Remnant::Sound(Batch::thinned(outline, &Remains { ranges, bytes: bytes.into() })))
}
