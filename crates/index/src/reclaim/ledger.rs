//! For each region, the blocks that records name there.
//!
//! It counts no references. Each entry carries a hash of the piece of the record that it stands for, and only
//! a verdict on that very piece takes it away, however often that verdict is given.

use std::collections::BTreeSet;
use std::ops::Range;

use plait_model::usage::{Listed, Region, Survey, Usage};
use plait_model::{Block, Offset, Ranges};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::scratch::Scratch;
use crate::error::Result;

/// A region is counted again once verdicts have come on one part in this many.
const REVISED: u64 = 256;

/// The last verdict on a piece counts, whether it came before or after the piece was entered.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Word {
    /// Said at most once, and no verdict.
    Entered,
    Shown,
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
}

pub struct Ledger {
    counts: FxHashMap<Region, Count>,
    pub entries: Scratch<Region>,
}

impl Ledger {
    pub fn new(entries: Scratch<Region>) -> Self {
        Self { counts: FxHashMap::default(), entries }
    }

    /// `block` is that of the piece which starts `at` bytes into the record with this key.
    pub fn note(&mut self, word: Word, key: &[u8], at: u64, block: Block) {
        let piece = xxhash_rust::xxh3::xxh3_64_with_seed(key, at);
        for (region, range) in Region::split(block.lane, block.range()) {
            let (count, len) = (self.counts.entry(region).or_default(), range.end - range.start);
            count.bytes += if word == Word::Dead { 0 } else { len };
            count.revised += if word == Word::Entered { 0 } else { len };
            let start = (range.start - region.range().start) as u32;
            self.entries.push(region, &Entry { word, piece, start, len: len as u32 });
        }
    }

    fn in_use(entries: &Scratch<Region>, region: Region) -> Result<Vec<Range<Offset>>> {
        let mut entries: Vec<Entry> = entries.read(region)?;
        let revisions = entries.iter().enumerate().filter(|(_, entry)| entry.word != Word::Entered);
        let last: FxHashMap<_, _> = revisions.map(|(at, entry)| ((entry.piece, entry.start), at)).collect();
        let mut at = 0;
        entries.retain(|entry| {
            at += 1;
            entry.word != Word::Dead
                && last.get(&(entry.piece, entry.start)).is_none_or(|last| *last + 1 == at)
        });
        let from = |entry: &Entry| region.range().start + u64::from(entry.start);
        Ok(entries.iter().map(|entry| from(entry)..from(entry) + u64::from(entry.len)).collect())
    }

    /// Lists up to `room` blocks in the `listed` regions.
    pub fn survey(&mut self, listed: &BTreeSet<Region>, mut room: usize) -> Result<Survey> {
        self.entries.check()?;
        let unused = |&region| {
            (region, Usage { bytes: 0, ranges: Some(Listed::new(&Ranges::default())), ..Usage::default() })
        };
        let mut survey: Survey = listed.iter().map(unused).collect();
        for (&region, count) in &mut self.counts {
            let (is_listed, mut ranges) = (listed.contains(&region), None);
            if is_listed || count.revised > count.bytes / REVISED {
                let blocks = Self::in_use(&self.entries, region)?;
                *count =
                    Count { bytes: blocks.iter().map(|block| block.end - block.start).sum(), revised: 0 };
                if is_listed && blocks.len() <= room {
                    room -= blocks.len();
                    ranges = Some(Listed::new(&Ranges::union(blocks)));
                }
            }
            if count.bytes > 0 {
                survey.insert(region, Usage { bytes: count.bytes, ranges, ..Usage::default() });
            } else {
                self.entries.remove(region);
            }
        }
        self.counts.retain(|_, count| count.bytes > 0);
        Ok(survey)
    }
}
