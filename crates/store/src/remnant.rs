//! What is sound of a damaged batch, as a compacted one. Like any such copy it then gets the rest from other holders, so
//! copies with different damage mend each other, and only the blocks that none has can be declared lost.

use std::ops::Range;

use plait_model::batch::{Batch, HEADER, Header, Outline};
use plait_model::change::Block;
use plait_model::compacted::Remains;
use plait_model::{LaneId, Offset, Ranges, codec};

use crate::commits::{self, Commits};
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

/// A batch that a scrap does not give whole.
pub struct Damaged {
    pub outline: Outline,
    /// The data that the scrap was written with. A pack lacks what had been freed.
    pub had: Ranges,
}

pub enum Remnant {
    /// The batch is from before 0.10.0, and has staged blocks here whose commits have not been found.
    Unknown(Ranges),
    Sound(Batch),
}

/// `None` if the batch has writes, and damage has taken all the bytes of each.
pub fn of(scrap: &Scrap, Damaged { outline, had }: &Damaged, commits: &Commits) -> Option<Remnant> {
    let lane = outline.header.lane;
    let is_inside = |it: &Block| it.lane == lane && it.stored > 0 && had.covers(&it.range());
    let records = commits::named_by(outline)?;
    let staged = outline.decode().ok()?.staged;
    let has_other_writes = records.iter().any(|blocks| !blocks.iter().any(is_inside));
    let mut blocks: Vec<_> =
        records.iter().flatten().chain(&staged).chain(&commits.blocks).copied().filter(is_inside).collect();
    blocks.sort_by_key(|block| block.offset);
    let unknown = had.clone().without(&blocks.iter().map(Block::range).collect());
    if !unknown.is_empty() {
        return Some(Remnant::Unknown(unknown));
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
    (records.is_empty() || has_other_writes || had.is_empty() || !ranges.is_empty())
        .then(|| Remnant::Sound(Batch::compacted(outline, &Remains { ranges, bytes: bytes.into() })))
}
