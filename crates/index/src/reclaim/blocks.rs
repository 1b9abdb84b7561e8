//! The blocks that stay in one region.

use std::ops::Range;

use plait_model::usage::{Listed, Usage};
use plait_model::{Offset, Ranges};

use super::sorter::Use;

#[derive(Default)]
pub struct Blocks {
    needed: Vec<Range<Offset>>,
    archived: Vec<Range<Offset>>,
}

impl Blocks {
    pub fn add(&mut self, range: Range<Offset>, how: Use) {
        if how == Use::Needed { self.needed.push(range) } else { self.archived.push(range) }
    }

    pub fn count(&self) -> usize {
        self.needed.len() + self.archived.len()
    }

    pub fn bytes(&self) -> u64 {
        self.needed.iter().chain(&self.archived).map(|block| block.end - block.start).sum()
    }

    pub fn list_in(self, usage: &mut Usage) {
        let list = |blocks| Listed::new(&Ranges::union(blocks));
        usage.ranges = Some(list(self.needed));
        usage.archived = Some(self.archived).filter(|it| !it.is_empty()).map(list);
    }
}
