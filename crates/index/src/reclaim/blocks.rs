//! The blocks that stay in one region.

use std::ops::Range;

use plait_model::history::{self, Amount};
use plait_model::usage::{Listed, Usage};
use plait_model::{Offset, Ranges};

use super::sorter::Use;

#[derive(Default)]
pub struct Blocks {
    needed: Vec<Range<Offset>>,
    archived: Vec<Range<Offset>>,
}

impl Blocks {
    pub fn add(&mut self, range: Range<Offset>, how: &Use) {
        if *how == Use::Needed { self.needed.push(range) } else { self.archived.push(range) }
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

/// What history keeps in one region.
#[derive(Default)]
pub struct Amounts {
    all: Vec<Amount>,
    gathered: usize,
}

impl Amounts {
    pub fn add(&mut self, range: &Range<Offset>, how: &Use) {
        const GATHER_AFTER: usize = 256;
        if let Use::Archived(Some((container, until))) = how {
            self.all.push(Amount {
                container: container.clone(),
                until: *until,
                bytes: range.end - range.start,
            });
            if self.all.len() > 2 * self.gathered + GATHER_AFTER {
                history::gather(&mut self.all);
                self.gathered = self.all.len();
            }
        }
    }

    pub fn finish(mut self) -> Vec<Amount> {
        history::gather(&mut self.all);
        self.all
    }
}
