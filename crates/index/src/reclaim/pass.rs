//! One pass over all of a replica's records, and the removal of those that are dead.

use plait_model::history::History;
use plait_model::usage::{Region, Survey, Usage};
use plait_model::{Block, stored};
use rustc_hash::{FxHashMap, FxHashSet};

use super::blocks::Blocks;
use super::pruned::{PRUNED_BY, Pruned};
use super::sorter::{Floor, Sorter, Use};
use super::twins::Twins;
use super::{Inquiry, UsageMap};
use crate::error::Result;
use crate::key;
use crate::record::Record;
use crate::table::Sieve;

#[derive(Default)]
struct Count {
    bytes: u64,
    blocks: Option<Blocks>,
    archived_bytes: u64,
}

/// What a pass has found. It does not rest on the usage map, which has no room on a full disk.
pub struct Pass {
    regions: FxHashMap<Region, Count>,
    /// How many more blocks may be listed.
    room: usize,
    /// The keys of the dead records that have parts.
    dead_in_parts: FxHashSet<Box<[u8]>>,
    twins: Twins,
}

impl Pass {
    /// Counts the blocks in use everywhere, lists those that are asked for, and fills `usage_map`.
    pub fn over(inquiry: &Inquiry, usage_map: &mut UsageMap) -> Result<Self> {
        let listed = inquiry
            .listed
            .iter()
            .map(|&region| (region, Count { blocks: Some(Blocks::default()), ..Count::default() }));
        let floor = Floor::of(inquiry.retained);
        let (room, mut sorter) = (inquiry.tuning.listed_blocks, Sorter::new(inquiry, &floor));
        let mut pass = Self {
            regions: listed.collect(),
            room,
            dead_in_parts: FxHashSet::default(),
            twins: Twins::default(),
        };
        usage_map.fill(inquiry, &mut |key, record, position, enter| {
            let matters = sorter.keeps(key::name_of(key), record, position)?;
            pass.twins.meet(key::name_of(key), record.key, matters);
            if sorter.may_keep_bytes() {
                record.blocks(inquiry.table, key::name_of(key), |bytes, block| {
                    if let Some(how) = sorter.use_of(record, bytes.clone(), block) {
                        pass.count(block, &how);
                        enter(bytes.start, block, how);
                    }
                })?;
            } else if !matters {
                pass.dead_in_parts.extend(record.in_parts.then(|| key.into()));
            }
            Ok((matters, sorter.expiry()))
        })?;
        Ok(pass)
    }

    fn count(&mut self, block: Block, how: &Use) {
        for (region, range) in Region::split(block.lane, block.range()) {
            let count = self.regions.entry(region).or_default();
            count.bytes += range.end - range.start;
            count.archived_bytes += if *how == Use::Needed { 0 } else { range.end - range.start };
            match &mut count.blocks {
                Some(blocks) if self.room > 0 => {
                    self.room -= 1;
                    blocks.add(range, how);
                }
                // A list that is not whole is no use, and giving it up lets others finish.
                blocks => self.room += blocks.take().map_or(0, |blocks| blocks.count()),
            }
        }
    }

    /// Removes dead records from the table, and says how many it has met. Any that stay are harmless.
    pub fn prune(&self, inquiry: &Inquiry, left: &History) -> Result<usize> {
        let floor = Floor::of(inquiry.retained);
        let (mut sorter, mut removed) = (Sorter::new(inquiry, &floor), 0);
        let mut keeps = |key: &[u8], value: &[u8]| {
            if key::is_part(key) {
                return Ok(key != PRUNED_BY
                    && (!self.dead_in_parts.contains(key::record_of_part(key))
                        || self.twins.has(key::record_of_part(key))?));
            }
            let Some((mut record, position)) = Record::in_row(key, value)? else { return Ok(true) };
            record.look_for(inquiry.table, key::name_of(key), inquiry.absent())?;
            let matters = sorter.keeps(key::name_of(key), &record, position)?;
            // A record and its parts go together.
            let stays = if record.in_parts { !self.dead_in_parts.contains(key) } else { matters };
            removed += usize::from(!stays);
            let is_resent =
                || !record.in_parts && stored::outlook(&value[1..]).is_some_and(|it| it.is_resent);
            Ok(stays || self.twins.has(key)? || is_resent())
        };
        inquiry.table.prune(Sieve {
            first: (PRUNED_BY, &Pruned::row(inquiry.retained, left, inquiry.lost)),
            keeps: &mut keeps,
        })?;
        Ok(removed)
    }

    pub fn into_survey(self) -> Survey {
        let usage = |Count { bytes, blocks, archived_bytes }| {
            let mut usage = Usage { bytes, archived_bytes, ..Usage::default() };
            blocks.into_iter().for_each(|blocks| blocks.list_in(&mut usage));
            usage
        };
        self.regions.into_iter().map(|(region, count)| (region, usage(count))).collect()
    }
}
