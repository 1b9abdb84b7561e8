//! What becomes of each record and each of its blocks.

use std::ops::Range;

use plait_model::{Block, Container, Position, Retained, Time, View};
use serde::{Deserialize, Serialize};

use super::Inquiry;
use super::past::Past;
use crate::error::Result;
use crate::record::{Record, Sight};

use crate::verdict::Judge;
use crate::void_writes::VoidWrites;

/// Why a block stays.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Use {
    /// A site that lacks it fetches it, and confirms no flush meanwhile.
    Needed,
    /// Those who have it keep it. Nothing waits for it, so it may turn out so after it was freed.
    /// If history takes room for it, this is its container, and the reach at which it may go.
    Archived(Option<(Container, Time)>),
}

/// An inquiry's floor, in the forms that a [`Sorter`] borrows.
pub struct Floor(View, Retained);

impl Floor {
    pub fn of(retained: &Retained) -> Self {
        Self(retained.floor.clone().into(), Retained { kept: Default::default(), ..retained.clone() })
    }
}

/// Takes records in the order of the table.
pub struct Sorter<'a> {
    inquiry: &'a Inquiry<'a>,
    present: Judge<'a>,
    past: Past<'a>,
    void_writes: VoidWrites<'a>,
    /// Of the last record: whether a view may apply it, and whether it is kept as a void write.
    counts: bool,
    is_void: bool,
    /// Only history keeps it, or some of its bytes.
    is_past: bool,
}

impl<'a> Sorter<'a> {
    pub fn new(inquiry: &'a Inquiry, Floor(floor, bare): &'a Floor) -> Self {
        let Inquiry { table, retained, lost, .. } = *inquiry;
        let void_writes =
            VoidWrites::new(table, Sight { view: floor, lost }, |at| !retained.is_abandoned(at));
        Self {
            inquiry,
            present: Judge::new(retained, inquiry.absent()),
            past: Past::new(inquiry.history, bare, inquiry.absent()),
            is_past: false,
            void_writes,
            counts: false,
            is_void: false,
        }
    }

    /// Whether the row of the next record stays.
    pub fn keeps(&mut self, name: &[u8], record: &Record, position: Position) -> Result<bool> {
        let matters = self.present.matters(name, record, position);
        self.counts = matters && !self.present.is_void(self.inquiry.table, record)?;
        let is_abandoned =
            record.partners.iter().chain([&position]).any(|&it| self.inquiry.retained.is_abandoned(it));
        self.past.skip();
        self.is_past =
            !is_abandoned && self.past.matters(self.inquiry.table, name, record, position)? && !matters;
        if self.past.take_contested() {
            self.inquiry.contested.suspect(name);
        }
        let is_void = self.void_writes.keeps(name, record)? && !is_abandoned;
        self.is_void = is_void && record.is_kept_if_void;
        let stays = matters || self.is_past || is_void || self.void_writes.rests_on(record);
        if stays {
            self.void_writes.keep_beginning_of(record);
        }
        Ok(stays)
    }

    /// Of these bytes of the last record. `None` if they are dead.
    pub fn use_of(&mut self, record: &Record, bytes: Range<u64>, block: Block) -> Option<Use> {
        if self.counts && self.present.shows(&record.change, bytes.clone(), block) {
            Some(Use::Needed)
        } else if self.is_void {
            Some(Use::Archived(None))
        } else if self.past.shows(&record.change, bytes, block) {
            self.is_past = true;
            Some(Use::Archived(self.expiry().filter(|_| self.past.takes_room())))
        } else {
            None
        }
    }

    /// Whether any bytes of the last record may stay.
    pub fn may_keep_bytes(&self) -> bool {
        self.counts || self.is_void || self.past.counts()
    }

    /// When to judge the last record again, if history keeps some of it. It comes after [`Self::use_of`].
    pub fn expiry(&self) -> Option<(Container, Time)> {
        let until = self.past.until().filter(|_| self.is_past)?;
        Some((self.past.container.clone()?, until))
    }
}
