//! What history keeps of a path: all that matters at a lower floor, which lacks the records that are stamped after its
//! reach, and those that a reader's lease lacks.

use std::ops::Range;

use plait_model::history::History;
use plait_model::{Block, Change, Container, Cut, Offset, Position, Retained, SiteId, Time};

use crate::absent::Absent;
use crate::conflicts::Role;
use crate::ends::supersedes;
use crate::error::Result;
use crate::key;
use crate::record::Record;
use crate::table::Table;
use crate::verdict::Judge;

pub struct Past<'a> {
    history: &'a History,
    floor: &'a Cut,
    judge: Judge<'a>,
    name: Vec<u8>,
    /// `None` for a reserved one, which has no history.
    pub container: Option<Container>,
    reach: Time,
    leased: Option<&'a Cut>,
    /// The earliest time after the reach of a record so far that may supersede others.
    superseded: Option<Time>,
    /// What [`Self::until`] says.
    until: Option<Time>,
    counts: bool,
    /// A rename above is one that the lower floor lacks. The judge would find it in the table, and leave writes to its late file.
    has_later_rename: bool,
    /// The site of the last record after the reach that may be in conflict, and whether another site's has followed.
    writer: (Option<SiteId>, bool),
    /// A write by path after the reach lies above, and no removal has come since.
    has_blind_write: bool,
}

impl<'a> Past<'a> {
    /// `retained` has no snapshots.
    pub fn new(history: &'a History, retained: &'a Retained, absent: Absent<'a>) -> Self {
        let (name, container, reach, leased, superseded, until, counts) = Default::default();
        let (floor, judge) = (&*retained.floor, Judge::new(retained, absent));
        Self {
            history,
            floor,
            judge,
            name,
            container,
            reach,
            leased,
            superseded,
            until,
            counts,
            writer: (None, false),
            has_later_rename: false,
            has_blind_write: false,
        }
    }

    fn begin(&mut self, name: &[u8]) {
        if key::container_of(name) != key::container_of(&self.name) {
            self.container = key::checked_container(name);
            self.leased = self.container.as_ref().and_then(|it| Some(&**self.history.leased.0.get(it)?));
        }
        name.clone_into(&mut self.name);
        let reach = |container| self.history.reach.of_path(container, key::path_of(name));
        self.reach = self.container.as_ref().map_or(Time::MAX, reach);
        (self.superseded, self.writer, self.has_later_rename) = Default::default();
        self.has_blind_write = false;
    }

    /// Whether the next record in the order of the table matters.
    pub fn matters(
        &mut self,
        table: &dyn Table,
        name: &[u8],
        record: &Record,
        position: Position,
    ) -> Result<bool> {
        if self.name != name {
            self.begin(name);
        }
        let own = Some(record.key.time).filter(|&time| time > self.reach);
        self.until = self.superseded.or(own);
        if supersedes(&record.change) && self.floor.contains(position) {
            self.superseded = own.or(self.superseded);
        }
        self.note_writer(record, position.lane.author().site, own.is_some());
        let is_leased = |cut: &Cut| !record.partners.iter().chain([&position]).all(|&it| cut.contains(it));
        let is_above = own.is_some() || self.leased.is_some_and(is_leased);
        let position = if is_above { Position { end: Offset::MAX, ..position } } else { position };
        let matters = self.judge.matters(name, record, position);
        self.counts = matters && (self.has_later_rename || !self.judge.is_void(table, record)?);
        self.has_later_rename |= is_above && matches!(record.change, Change::MovedAway(_));
        Ok(matters)
    }

    fn note_writer(&mut self, record: &Record, site: SiteId, is_after_reach: bool) {
        let removes = matches!(record.change, Change::Delete | Change::MovedAway(_));
        let is_link = !removes && Role::of(&record.change, record.key).can_be_overlooked();
        if is_link || !matches!(record.change, Change::Delete | Change::SetAttrs { .. }) {
            let is_contested =
                self.writer.0.is_some_and(|later| later != site) || (is_link && self.has_blind_write);
            self.writer = (is_after_reach.then_some(site), is_contested);
            self.has_blind_write |= is_after_reach && !is_link && record.to_file.is_none();
        }
        self.has_blind_write &= !removes;
    }

    /// The last record counts no longer.
    pub fn skip(&mut self) {
        self.counts = false;
    }

    /// Whether the last record shows that the path may have a conflict.
    pub fn take_contested(&mut self) -> bool {
        std::mem::take(&mut self.writer.1)
    }

    pub fn counts(&self) -> bool {
        self.counts
    }

    pub fn shows(&self, change: &Change, bytes: Range<u64>, block: Block) -> bool {
        self.counts && self.judge.shows(change, bytes, block)
    }

    /// The reach at which the last record may first die. `None` if only a lease keeps it.
    pub fn until(&self) -> Option<Time> {
        self.until
    }
}
