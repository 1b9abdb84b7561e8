//! The blocks that stay in one region.

use std::ops::Range;

use plait_model::archived::{Archived, Expiry};
use plait_model::history::AMOUNTS;
use plait_model::usage::{Listed, Usage};
use plait_model::{Offset, Ranges};

use super::sorter::Use;

type Expiring = (Option<Expiry>, Range<Offset>);

#[derive(Default)]
pub struct Blocks {
    needed: Vec<Range<Offset>>,
    archived: Vec<Expiring>,
}

fn size(blocks: &[Expiring]) -> u64 {
    blocks.iter().map(|(_, block)| block.end - block.start).sum()
}

fn list(blocks: Vec<Range<Offset>>) -> Listed {
    Listed::new(&Ranges::union(blocks))
}

impl Blocks {
    pub fn add(&mut self, range: Range<Offset>, how: &Use) {
        match how {
            Use::Needed => self.needed.push(range),
            Use::Archived(expiry) => self.archived.push((expiry.clone(), range)),
        }
    }

    pub fn count(&self) -> usize {
        self.needed.len() + self.archived.len()
    }

    pub fn bytes(&self) -> u64 {
        self.needed.iter().map(|block| block.end - block.start).sum::<u64>() + self.archived_bytes()
    }

    pub fn archived_bytes(&self) -> u64 {
        size(&self.archived)
    }

    /// Each container's archived blocks make a few lists, by the time until which they stay.
    pub fn list_in(mut self, usage: &mut Usage) {
        usage.ranges = Some(list(self.needed));
        // A block that many records name would otherwise make the lists of all others coarse.
        self.archived.sort_unstable_by(|a, b| (a.1.start, a.1.end, &b.0).cmp(&(b.1.start, b.1.end, &a.0)));
        let is_alike =
            |a: &Expiring, b: &Expiring| a.0.as_ref().map(|it| &it.0) == b.0.as_ref().map(|it| &it.0);
        self.archived.dedup_by(|earlier, latest| earlier.1 == latest.1 && is_alike(earlier, latest));
        self.archived.sort_by(|a, b| a.0.cmp(&b.0));
        for own in self.archived.chunk_by(is_alike) {
            let (share, mut lists) = (size(own) / AMOUNTS, Vec::<(&Option<Expiry>, u64, Vec<_>)>::new());
            for next in own.chunk_by(|a, b| a.0 == b.0) {
                let (_, bytes, mut blocks) = lists
                    .pop_if(|(_, bytes, _)| *bytes + size(next) <= share)
                    .unwrap_or((&None, 0, Vec::new()));
                blocks.extend(next.iter().map(|(_, block)| block.clone()));
                lists.push((&next[0].0, bytes + size(next), blocks));
            }
            let lists = lists.into_iter();
            usage.archived.extend(
                lists.map(|(expiry, _, blocks)| Archived { expiry: expiry.clone(), blocks: list(blocks) }),
            );
        }
    }
}
