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

/// `None` if the batch has staged blocks, whose checksums are in a later one.
pub fn of(scrap: &Scrap, outline: &Outline) -> Option<Batch> {
    let (lane, data) = (outline.header.lane, outline.header.data());
    let mut blocks: Vec<Block> = Vec::new();
    for record in outline.decode().ok()?.chunks.iter().flat_map(|chunk| &chunk.records) {
        let change: Change = codec::decode(record.change, "change").ok()?;
        blocks.extend(change.pieces().iter().filter_map(Piece::block));
    }
    blocks
        .retain(|block| block.lane == lane && data.contains(&block.offset) && block.range().end <= data.end);
    blocks.sort_by_key(|block| block.offset);
    if !blocks.iter().map(Block::range).collect::<Ranges>().gaps(data).is_empty() {
        return None;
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
    Some(Batch::thinned(outline, &Remains { ranges, bytes: bytes.into() }))
}
