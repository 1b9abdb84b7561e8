//! One pass over all of a replica's records, and the removal of those that are dead.

use std::ops::Range;

use plait_model::usage::{Listed, Region, Survey, Usage};
use plait_model::{Block, Offset, Ranges};
use rustc_hash::{FxHashMap, FxHashSet};

use super::pruned::{PRUNED_BY, Pruned};
use super::{Census, Inquiry};
use crate::error::Result;
use crate::key;
use crate::record::Record;
use crate::table::Sieve;

#[derive(Default)]
struct Count {
    bytes: u64,
    blocks: Option<Vec<Range<Offset>>>,
}

/// What a pass has found. It does not rest on the census, which has no room on a full disk.
pub struct Pass {
    regions: FxHashMap<Region, Count>,
    /// How many more blocks may be listed.
    room: usize,
    /// The keys of the dead records that have parts.
    dead_in_parts: FxHashSet<Box<[u8]>>,
}

impl Pass {
    /// Counts the blocks in use everywhere, lists those that are asked for, and fills `census`.
    pub fn over(inquiry: &Inquiry, census: &mut Census) -> Result<Self> {
        let listed =
            inquiry.listed.iter().map(|&region| (region, Count { bytes: 0, blocks: Some(Vec::new()) }));
        let (room, mut judge) = (inquiry.tuning.listed_blocks, inquiry.judge());
        let mut pass = Self { regions: listed.collect(), room, dead_in_parts: FxHashSet::default() };
        census.fill(inquiry, &mut |key, record, position, enter| {
            let matters = judge.matters(key::name_of(key), record, position);
            if matters && !judge.is_void(inquiry.table, record)? {
                record.blocks(inquiry.table, key::name_of(key), |bytes, block| {
                    if judge.shows(&record.change, bytes.clone(), block) {
                        pass.count(block);
                        enter(bytes.start, block);
                    }
                })?;
            } else if !matters {
                pass.dead_in_parts.extend(record.in_parts.then(|| key.into()));
            }
            Ok(matters)
        })?;
        Ok(pass)
    }

    fn count(&mut self, block: Block) {
        for (region, range) in Region::split(block.lane, block.range()) {
            let count = self.regions.entry(region).or_default();
            count.bytes += range.end - range.start;
            match &mut count.blocks {
                Some(blocks) if self.room > 0 => {
                    self.room -= 1;
                    blocks.push(range);
                }
                // A list that is not whole is no use, and giving it up lets others finish.
                blocks => self.room += blocks.take().map_or(0, |blocks| blocks.len()),
            }
        }
    }

    /// Removes dead records from the table, and says how many. Any that stay are harmless.
    pub fn prune(&self, inquiry: &Inquiry) -> Result<usize> {
        let (mut judge, mut removed) = (inquiry.judge(), 0);
        let mut keeps = |key: &[u8], value: &[u8]| {
            if key::is_part(key) {
                return Ok(key != PRUNED_BY && !self.dead_in_parts.contains(key::record_of_part(key)));
            }
            let Some((mut record, position)) = Record::in_row(key, value)? else { return Ok(true) };
            record.look_for(inquiry.table, key::name_of(key), inquiry.absent())?;
            let matters = judge.matters(key::name_of(key), &record, position);
            // A record and its parts go together.
            let stays = if record.in_parts { !self.dead_in_parts.contains(key) } else { matters };
            removed += usize::from(!stays);
            Ok(stays)
        };
        inquiry.table.prune(Sieve {
            first: (PRUNED_BY, &Pruned::row(inquiry.retained, inquiry.lost)),
            keeps: &mut keeps,
        })?;
        Ok(removed)
    }

    pub fn into_survey(self) -> Survey {
        let usage = |Count { bytes, blocks }| Usage {
            bytes,
            ranges: blocks.map(|blocks| Listed::new(&Ranges::union(blocks))),
            ..Usage::default()
        };
        self.regions.into_iter().map(|(region, count)| (region, usage(count))).collect()
    }
}
