//! What becomes of each record and each of its blocks.

use std::ops::Range;

use plait_model::{Block, Position, View};
use serde::{Deserialize, Serialize};

use super::Inquiry;
use crate::error::Result;
use crate::record::{Record, Sight};

use crate::verdict::Judge;
use crate::void_writes::VoidWrites;

/// Why a block stays.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Use {
    /// A site that lacks it fetches it, and confirms no flush meanwhile.
    Needed,
    /// Those who have it keep it. Nothing waits for it, so it may turn out so after it was freed.
    Archived,
}

/// Takes records in the order of the table.
pub struct Sorter<'a> {
    inquiry: &'a Inquiry<'a>,
    present: Judge<'a>,
    void_writes: VoidWrites<'a>,
    /// Of the last record: whether a view may apply it, and whether it is kept as a void write.
    counts: bool,
    is_void: bool,
}

impl<'a> Sorter<'a> {
    /// `floor` is the inquiry's.
    pub fn new(inquiry: &'a Inquiry, floor: &'a View) -> Self {
        let Inquiry { table, retained, lost, .. } = *inquiry;
        let void_writes =
            VoidWrites::new(table, Sight { view: floor, lost }, |at| !retained.is_abandoned(at));
        Self {
            inquiry,
            present: Judge::new(retained, inquiry.absent()),
            void_writes,
            counts: false,
            is_void: false,
        }
    }

    /// Whether the row of the next record stays.
    pub fn keeps(&mut self, name: &[u8], record: &Record, position: Position) -> Result<bool> {
        let matters = self.present.matters(name, record, position);
        self.counts = matters && !self.present.is_void(self.inquiry.table, record)?;
        let is_void = self.void_writes.keeps(name, record)? && !self.inquiry.retained.is_abandoned(position);
        self.is_void = is_void && record.is_kept_if_void;
        let stays = matters || is_void || self.void_writes.rests_on(record);
        if stays {
            self.void_writes.keep_beginning_of(record);
        }
        Ok(stays)
    }

    /// Of these bytes of the last record. `None` if they are dead.
    pub fn use_of(&self, record: &Record, bytes: Range<u64>, block: Block) -> Option<Use> {
        if self.counts && self.present.shows(&record.change, bytes, block) {
            Some(Use::Needed)
        } else {
            self.is_void.then_some(Use::Archived)
        }
    }

    /// Whether any bytes of the last record may stay.
    pub fn may_keep_bytes(&self) -> bool {
        self.counts || self.is_void
    }
}
