//! What becomes of each record and each of its blocks.

use std::ops::Range;

use plait_model::archived::Expiry;
use plait_model::lost::Group;
use plait_model::{Block, Position, Ranges, Retained, View};
use serde::{Deserialize, Serialize};

use super::past::Past;
use super::{Inquiry, dropped};
use crate::absent::Absent;
use crate::dismissals::Dismissed;
use crate::error::Result;
use crate::partial;
use crate::record::{self, Record, Sight};
use crate::rivals::{Rivals, Standing};
use crate::verdict::Judge;
use crate::void_writes::VoidWrites;

/// Why a block stays.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Use {
    /// A site that lacks it fetches it, and confirms no flush meanwhile.
    Needed,
    /// A site that has it keeps its copies. Nothing waits for it, so it may turn out so after it was freed.
    Archived(Option<Expiry>),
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
    bare: &'a Retained,
    present: Judge<'a>,
    past: Past<'a>,
    void_writes: VoidWrites<'a>,
    rivals: Rivals,
    /// Of the last record: whether a view may apply it, and whether it is kept as a void or dropped write.
    counts: bool,
    is_void: bool,
    /// Its bytes that stay because its others are lost.
    survivors: Ranges,
    /// Only history keeps it, or some of its bytes.
    is_past: bool,
}

impl<'a> Sorter<'a> {
    pub fn new(inquiry: &'a Inquiry, Floor(floor, bare): &'a Floor) -> Self {
        let Inquiry { table, retained, lost, .. } = *inquiry;
        let void_writes = VoidWrites::new(table, Sight { view: floor, lost }, |at| inquiry.may_show(at));
        Self {
            inquiry,
            bare,
            survivors: Ranges::default(),
            present: Judge::new(retained, inquiry.absent()),
            past: Past::new(inquiry.history, bare, inquiry.absent()),
            is_past: false,
            void_writes,
            rivals: Rivals::default(),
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
        self.is_void = (is_void && record.is_kept_if_void)
            || (is_abandoned && dropped::is_listed(self.inquiry, name, record, position)?);
        let Inquiry { table, lost, retained, .. } = *self.inquiry;
        let standing = self
            .rivals
            .pass(table, name, record, |at| self.inquiry.may_show(at) && !record::is_lost(lost, at))?;
        let losers = match standing {
            Standing::Uncontested => [None, None],
            Standing::Winner(loser) => [None, Some(loser)],
            Standing::Loser(other) => [Some(record.key), other],
        };
        for loser in losers.into_iter().flatten() {
            let counts = |at| retained.floor.contains(at) && !record::is_lost(lost, at);
            self.is_void |= !Dismissed::at(table, name, counts)?.has(Group::Beaten(loser), loser.time);
        }
        self.survivors = partial::survivors(
            table,
            name,
            record,
            self.bare,
            Absent::declared(if is_abandoned { &[] } else { lost }),
        )?;
        let stays = matters
            || !self.survivors.is_empty()
            || self.is_past
            || is_void
            || (standing != Standing::Uncontested && self.is_void)
            // What it has replaced may still have a row.
            || matches!(standing, Standing::Loser(_))
            || self.void_writes.rests_on(record);
        if stays {
            self.void_writes.keep_beginning_of(record);
        }
        Ok(stays)
    }

    /// Of these bytes of the last record. `None` if they are dead.
    pub fn use_of(&mut self, record: &Record, bytes: Range<u64>, block: Block) -> Option<Use> {
        if self.counts && self.present.shows(&record.change, bytes.clone(), block) {
            Some(Use::Needed)
        } else if self.is_void || self.survivors.bytes_within(bytes.clone()) > 0 {
            Some(Use::Archived(None))
        } else if self.past.shows(&record.change, bytes, block) {
            self.is_past = true;
            Some(Use::Archived(self.expiry()))
        } else {
            None
        }
    }

    /// Whether any bytes of the last record may stay.
    pub fn may_keep_bytes(&self) -> bool {
        self.counts || self.is_void || !self.survivors.is_empty() || self.past.counts()
    }

    /// When to judge the last record again, if history keeps some of it. It comes after [`Self::use_of`].
    pub fn expiry(&self) -> Option<Expiry> {
        let until = self.past.until().filter(|_| self.is_past)?;
        Some((self.past.container.clone()?, until))
    }
}
