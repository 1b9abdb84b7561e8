//! For each region, the blocks that records name there.
//!
//! It counts no references. Each entry carries a hash of the piece of the record that it stands for, and only
//! a verdict on that very piece takes it away, however often that verdict is given.

use std::collections::BTreeSet;

use plait_model::Block;
use plait_model::usage::{Region, Survey, Usage};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::blocks::Blocks;
use super::scratch::Scratch;
use super::sorter::Use;
use crate::error::Result;

/// A region is counted again once verdicts have come on one part in this many.
const REVISED: u64 = 256;

/// The last verdict on a piece counts, whether it came before or after the piece was entered.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Word {
    /// Said at most once, and no verdict.
    Entered(Use),
    Kept(Use),
    Dead,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    word: Word,
    #[serde(with = "postcard::fixint::le")]
    piece: u64,
    /// The block's part in the region, from the region's start.
    start: u32,
    len: u32,
}

#[derive(Default)]
struct Count {
    /// Never less than what is in use.
    bytes: u64,
    /// The bytes on which verdicts have come since they were last counted.
    revised: u64,
    /// As of that count.
    archived: u64,
}

pub struct BlockTable {
    counts: FxHashMap<Region, Count>,
    pub entries: Scratch<Region>,
}

impl BlockTable {
    pub fn new(entries: Scratch<Region>) -> Self {
        Self { counts: FxHashMap::default(), entries }
    }

    /// `block` is that of the piece which starts `at` bytes into the record with this key.
    pub fn note(&mut self, word: Word, key: &[u8], at: u64, block: Block) {
        let piece = xxhash_rust::xxh3::xxh3_64_with_seed(key, at);
        for (region, range) in Region::split(block.lane, block.range()) {
            let (count, len) = (self.counts.entry(region).or_default(), range.end - range.start);
            count.bytes += if word == Word::Dead { 0 } else { len };
            count.revised += if matches!(word, Word::Entered(_)) { 0 } else { len };
            let start = (range.start - region.range().start) as u32;
            self.entries.push(region, &Entry { word: word.clone(), piece, start, len: len as u32 });
        }
    }

    fn in_use(entries: &Scratch<Region>, region: Region) -> Result<Blocks> {
        let entries: Vec<Entry> = entries.read(region)?;
        let revisions =
            entries.iter().enumerate().filter(|(_, entry)| !matches!(entry.word, Word::Entered(_)));
        let last: FxHashMap<_, _> = revisions.map(|(at, entry)| ((entry.piece, entry.start), at)).collect();
        let mut blocks = Blocks::default();
        for (at, entry) in entries.iter().enumerate() {
            if let Word::Entered(how) | Word::Kept(how) = &entry.word
                && last.get(&(entry.piece, entry.start)).is_none_or(|&last| last == at)
            {
                let from = region.range().start + u64::from(entry.start);
                blocks.add(from..from + u64::from(entry.len), how);
            }
        }
        Ok(blocks)
    }

    /// Lists up to `room` blocks in the `listed` regions.
    pub fn survey(&mut self, listed: &BTreeSet<Region>, mut room: usize) -> Result<Survey> {
        self.entries.check()?;
        let mut nothing = Usage::default();
        Blocks::default().list_in(&mut nothing);
        let unused = |&region| (region, nothing.clone());
        let mut survey: Survey = listed.iter().map(unused).collect();
        for (&region, count) in &mut self.counts {
            let (is_listed, mut usage) = (listed.contains(&region), Usage::default());
            if is_listed || count.revised > count.bytes / REVISED {
                let blocks = Self::in_use(&self.entries, region)?;
                *count = Count { bytes: blocks.bytes(), revised: 0, archived: blocks.archived_bytes() };
                if is_listed && blocks.count() <= room {
                    room -= blocks.count();
                    blocks.list_in(&mut usage);
                }
            }
            if count.bytes > 0 {
                survey.insert(region, Usage { bytes: count.bytes, archived_bytes: count.archived, ..usage });
            } else {
                self.entries.remove(region);
            }
        }
        self.counts.retain(|_, count| count.bytes > 0);
        Ok(survey)
    }
}
