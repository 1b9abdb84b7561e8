//! Finds the checksums of staged blocks that their batch does not list, as none did before 0.10.0. They are in the records
//! that commit them, which come later in the lane, or in another of the same author.

use std::collections::BTreeSet;
use std::sync::Arc;

use plait_model::batch::Outline;
use plait_model::ranges::LaneRanges;
use plait_model::{Block, Change, LaneId, Piece, Ranges, stored};

use crate::{disk::Disk, read};

/// Bytes of headers and indexes in one read, and the reads of one search.
const AT_ONCE: usize = 256 << 10;
const MOST_READS: usize = 64;

/// The blocks that each of a batch's records names. `None` if it does not decode.
pub fn named_by(outline: &Outline) -> Option<Vec<Vec<Block>>> {
    let index = outline.decode().ok()?;
    let changes = index.chunks.iter().flat_map(|chunk| &chunk.records).map(|record| record.change);
    let blocks = |change: Change| change.pieces().iter().filter_map(Piece::block).collect();
    changes.map(|change| stored::decode(change).ok().map(blocks)).collect()
}

#[derive(Default)]
pub struct Commits {
    pub blocks: BTreeSet<Block>,
    searched: LaneRanges,
}

impl Commits {
    /// Goes on until it knows all blocks in `unknown`, or for a while. It keeps those that it meets in `damaged`.
    pub fn search(&mut self, disk: &Arc<Disk>, lane: LaneId, damaged: &Ranges, mut unknown: Ranges) {
        let mut lanes = disk.lanes();
        lanes.retain(|other| other.id.author() == lane.author());
        lanes.sort_by_key(|other| other.id != lane);
        let (first, mut reads) = (damaged.iter().next().map_or(0, |range| range.start), 0..MOST_READS);
        let is_wanted = |block: &Block| block.lane == lane && damaged.covers(&block.range());
        for other in lanes {
            let unread = other.held_anywhere().without(self.searched.of(other.id));
            for mut range in unread.within(if other.id == lane { first } else { 0 }..u64::MAX) {
                while !range.is_empty() && !unknown.is_empty() && reads.next().is_some() {
                    let outlines = read::held_outlines(disk, other.id, range.clone(), AT_ONCE);
                    let Some(last) = outlines.last() else { break };
                    self.searched.insert(other.id, range.start..last.header.end());
                    range.start = last.header.end();
                    for block in outlines.iter().filter_map(named_by).flatten().flatten().filter(is_wanted) {
                        unknown.remove(block.range());
                        self.blocks.insert(block);
                    }
                }
            }
        }
    }
}
