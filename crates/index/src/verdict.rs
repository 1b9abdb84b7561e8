//! Which records still matter: those that a view at or above the floor, or a kept cut, may apply.
//!
//! Records are judged in the order of the table, so a path's come newest first. Leaving some out can
//! only make others seem to matter.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use plait_model::byte_mask::ByteMask;
use plait_model::cut::keep_highest;
use plait_model::incarnation::{are_aliases, around};
use plait_model::lost::Group;
use plait_model::retained::Kept;
use plait_model::{Block, Change, Cut, Kind, LaneId, Offset, OrderKey, Position, Ranges, Retained, Time};
use rustc_hash::FxHashMap;

use crate::absent::Absent;
use crate::compat::truncations::OldTruncation;
use crate::dismissals::{Dismissed, group_of};
use crate::ends::End;
use crate::error::Result;
use crate::key;
use crate::late::{self, Rename};
use crate::mask::Mask;
use crate::record::{self, Record, Sight};
use crate::table::Table;
use crate::voided;
use crate::walk::Walk;

const MOST_PUT_OFF: usize = 16;

/// One path as one cut shows it, on the way down its records.
#[derive(Default)]
struct Descent {
    /// It has passed the `last` record, whose other copies share its fate.
    walk: Walk,
    last: Option<Last>,
    /// The bytes of the file that the records before that one decide.
    decided: Ranges,
    /// Likewise for those that came through open files, by where the file began. They may be void, or turn so,
    /// but not while a lower record of the same file counts.
    decided_in: BTreeMap<OrderKey, Ranges>,
    /// The files that one of those emptied. Only that covers an append, which outlasts a rewrite that voids the others.
    emptied: BTreeSet<OrderKey>,
    /// What those have seen, which they cover even if they are void.
    seen: Vec<Position>,
    /// Where the file of the lowest [clearing](OldTruncation::Clear) so far began and its key, until it has been checked.
    clearing: Option<(OrderKey, OrderKey)>,
    /// No stored record makes one of those void, so it covers all appends.
    is_cleared: bool,
    /// Likewise the bytes in which patches stand for a block.
    patched: BTreeMap<(OrderKey, Block), Ranges>,
}

/// The last record of a cut.
struct Last {
    key: OrderKey,
    applies: bool,
    counts: bool,
    /// The bytes of the file that it decides.
    decides: Range<u64>,
    /// Where its file began, if it says so.
    born: Option<OrderKey>,
    is_seen: bool,
    /// A rewrite can make it void and leave the appends under it.
    starts_over: bool,
}

impl Descent {
    fn applies(&mut self, record @ Record { key, change, .. }: &Record) -> bool {
        match self.last.take() {
            Some(last) if last.key == *key => {
                self.take_seen(record, last.counts);
                return self.last.insert(Last { is_seen: record.is_among(&self.seen), ..last }).applies;
            }
            Some(Last { decides, born, starts_over, .. }) if !decides.is_empty() => match born {
                Some(born) => {
                    self.emptied.extend((decides == (0..u64::MAX) && !starts_over).then_some(born));
                    self.decided_in.entry(born).or_default().insert(decides)
                }
                None => self.decided.insert(decides),
            },
            _ => {}
        }
        let is_repeated = self.walk.deleted.is_some() && record.spares_directory;
        let fate = self.walk.pass(record);
        let (applies, counts) = (!fate.is_gone() && !is_repeated, fate.counts() && !is_repeated);
        let mut decides = 0..0;
        match change {
            _ if !counts => {}
            Change::WriteAt { offset, .. } => {
                let written = *offset..offset.saturating_add(record.size());
                match record.to_file.zip(record.byte_mask.as_ref()) {
                    Some((born, byte_mask)) => self.patch(born, written, byte_mask),
                    None => decides = written,
                }
            }
            Change::Truncate { size } => decides = *size..u64::MAX,
            Change::Rewrite => decides = 0..u64::MAX,
            _ if record.spares_directory => decides = 0..u64::MAX,
            _ => {}
        }
        let begins = matches!(change, Change::Put { attrs, .. } if attrs.kind == Kind::File);
        let (born, is_seen) = (record.to_file.or(begins.then_some(*key)), record.is_among(&self.seen));
        let starts_over = record.old_truncation == Some(OldTruncation::StartOver);
        self.last = Some(Last { key: *key, applies, counts, decides, born, is_seen, starts_over });
        if record.old_truncation == Some(OldTruncation::Clear) && counts {
            self.clearing = record.to_file.map(|born| (born, *key));
        }
        self.take_seen(record, counts);
        applies
    }

    fn take_seen(&mut self, record: &Record, counts: bool) {
        if let Some(seen) = record.seen.as_ref().filter(|_| counts) {
            self.seen.extend(seen.iter());
            keep_highest(&mut self.seen);
        }
    }

    fn patch(&mut self, born: OrderKey, written: Range<u64>, byte_mask: &ByteMask) {
        for (lay, under) in byte_mask.under(written.start) {
            if let Some(block) = under.block() {
                self.patched.entry((born, block)).or_default().insert(lay.start..lay.end.min(written.end));
            }
        }
    }

    /// Whether later records have overwritten or taken these bytes of the last, which are in `block`.
    fn covers(&self, bytes: &Range<u64>, block: Block) -> bool {
        let covers_in = |born: OrderKey| match *bytes == (0..u64::MAX) {
            _ if self.emptied.range(around(born)).any(|&emptied| are_aliases(emptied, born)) => true,
            true => false,
            false => [self.decided_in.get(&born), self.patched.get(&(born, block))]
                .into_iter()
                .flatten()
                .any(|decided| decided.covers(bytes)),
        };
        let Walk { lacked, leaving, .. } = &self.walk;
        let has_left = |key| lacked.of(block.lane).bytes_within(block.range()) > 0 && leaving.hides(key);
        self.decided.covers(bytes)
            || (self.is_cleared && *bytes == (0..u64::MAX))
            || self
                .last
                .as_ref()
                .is_some_and(|last| last.is_seen || has_left(last.key) || last.born.is_some_and(covers_in))
    }
}

/// What lies under a put that expected a [vacant](plait_model::lost::vacant) path. It is kept as if neither that put nor
/// anything above it existed, so no later change of the path ends it.
struct Displaced {
    /// The put's key, and the hash of its pieces.
    by: (OrderKey, u64),
    at_floor: Descent,
}

/// A path's renames above the floor, on the way down its records. One that had not seen all of the floor may carry off
/// an overwrite, and leave behind the write under it. Any other must not name that write's bytes: they may be freed.
#[derive(Default)]
struct OpenRenames {
    /// What each takes, for those that have taken no overwrite so far, and for those that have.
    harmless: Vec<Mask>,
    lifting: Vec<Mask>,
}

impl OpenRenames {
    fn pass_open(&mut self, record: &Record) {
        if let Change::MovedAway(moved) = &record.change {
            // One that takes all below here leaves nothing behind.
            self.harmless.pop_if(|mask| mask.through >= Some(record.key));
            self.harmless.push(Mask::of(record.key, moved));
        }
    }

    /// Passes a record that applies at the floor.
    fn may_uncover(&mut self, &Record { key, ref change, .. }: &Record) -> bool {
        if matches!(change, Change::WriteAt { .. } | Change::Truncate { .. } | Change::Rewrite) {
            self.lifting.extend(self.harmless.extract_if(.., |mask| mask.hides(key)));
        }
        self.lifting.iter().any(|mask| !mask.hides(key))
    }
}

/// The kept cuts, and how far each takes the lanes that have been asked about.
struct Snapshots<'a> {
    kept: &'a [Kept],
    /// Every log is in the cut up to the first offset, and none beyond the second.
    reaches: FxHashMap<LaneId, Vec<(Offset, Offset)>>,
}

impl Snapshots<'_> {
    /// Tells, by its number, whether a kept cut has `position`.
    fn having(&mut self, position @ Position { lane, end, .. }: Position) -> impl Fn(usize) -> bool {
        let kept = self.kept;
        let reach = |kept: &Kept| kept.cut.lanes.get(&lane).map_or((0, 0), |it| (it.lowest(), it.upto));
        let reaches = self.reaches.entry(lane).or_insert_with(|| kept.iter().map(reach).collect());
        move |at| end <= reaches[at].0 || (end <= reaches[at].1 && kept[at].cut.contains(position))
    }
}

/// Judges records against what a cluster retains.
pub struct Judge<'a> {
    retained: &'a Retained,
    floor: &'a Cut,
    snapshots: Snapshots<'a>,
    absent: Absent<'a>,
    name: Vec<u8>,
    at_floor: Descent,
    displaced: Option<Displaced>,
    /// The record judged last, if it starts the next of those, and whether it is part of this one.
    displacer: Option<(OrderKey, u64)>,
    is_displaced: bool,
    /// By the numbers of the cuts that are kept of the path's container, once the floor has left some doubt.
    at_kept: Option<Vec<(usize, Descent)>>,
    /// The path's records until then.
    put_off: Vec<(Record, Position)>,
    /// Whether the record judged last applies at the floor, and the places in `at_kept` where it does.
    applying: (bool, Vec<usize>),
    /// That record is above the floor, so views to come may show any of it.
    is_open: bool,
    /// It, or the rename that put it in a late file, is abandoned.
    is_abandoned: bool,
    open_renames: OpenRenames,
    /// One of those may carry off what covers that record, and leave the record.
    may_uncover: bool,
    /// Those of the path, once a write through an open file has needed them.
    ends: Option<Vec<(End, Position)>>,
    /// Likewise what the floor has of these.
    dismissed: Option<Dismissed>,
    renames: Option<Vec<Rename>>,
}

impl<'a> Judge<'a> {
    pub fn new(retained: &'a Retained, absent: Absent<'a>) -> Self {
        let (name, at_floor, at_kept, put_off, applying) = Default::default();
        let (floor, snapshots) =
            (&*retained.floor, Snapshots { kept: &retained.kept, reaches: FxHashMap::default() });
        Self {
            retained,
            floor,
            snapshots,
            absent,
            name,
            at_floor,
            displaced: None,
            displacer: None,
            is_displaced: false,
            at_kept,
            put_off,
            applying,
            is_open: true,
            is_abandoned: false,
            open_renames: OpenRenames::default(),
            may_uncover: false,
            ends: None,
            dismissed: None,
            renames: None,
        }
    }

    /// Whether the next record, which is a copy of `record` at `position`, still matters.
    pub fn matters(&mut self, name: &[u8], record: &Record, position: Position) -> bool {
        if self.name != name {
            name.clone_into(&mut self.name);
            (self.at_floor, self.at_kept, self.open_renames, self.ends) = Default::default();
            (self.dismissed, self.renames, self.displaced, self.displacer) = Default::default();
            self.put_off.clear();
        }
        let needed = || record.partners.iter().copied().chain([position]);
        let is_lost = needed().any(|position| record::is_lost(self.absent.lost, position));
        self.is_open = is_lost || !needed().all(|position| self.floor.contains(position));
        self.applying.0 = !self.is_open && self.at_floor.applies(record);
        self.is_abandoned = needed().any(|position| self.retained.is_abandoned(position));
        if self.is_open && !self.is_abandoned {
            self.open_renames.pass_open(record);
        }
        self.may_uncover = self.applying.0 && self.open_renames.may_uncover(record);
        self.applying.1.clear();
        if !is_lost && !self.snapshots.kept.is_empty() {
            self.consult_snapshots(name, record, position);
        }
        let is_needed = !is_lost && !self.is_abandoned && self.pass_displaced(record);
        self.is_displaced &= is_needed;
        self.is_open || self.applying.0 || !self.applying.1.is_empty() || is_needed
    }

    /// Whether the record decides what is displaced. A put that may displace always does, since a file can arrive under
    /// it at any time.
    fn pass_displaced(&mut self, record: &Record) -> bool {
        if let Some(by) = self.displacer.take_if(|(key, _)| *key != record.key) {
            self.displaced = Some(Displaced { by, at_floor: Descent::default() });
        }
        self.displacer = record.vacant.map(|hash| (record.key, hash));
        let under = self.displaced.as_mut().filter(|_| !self.is_open);
        let hash = under.and_then(|under| under.at_floor.applies(record).then_some(under.by.1));
        // The same rename may have been made twice.
        self.is_displaced = hash.is_some()
            && hash != record.vacant
            && self.displaced.as_ref().is_some_and(|under| under.at_floor.walk.deleted.is_none());
        hash.is_some() || record.vacant.is_some()
    }

    /// The group of the record that was judged last, if it is kept only as part of a displaced file. It comes after
    /// [`Self::is_void`].
    pub fn displaced_group(&self) -> Option<Group> {
        let under = self.displaced.as_ref().filter(|_| self.is_displaced && !self.applying.0);
        under.map(|under| Group::Displaced(under.by.0))
    }

    fn is_dismissed(&mut self, table: &dyn Table, group: Group, time: Time) -> Result<bool> {
        if self.dismissed.is_none() {
            let counts = |at| self.floor.contains(at) && !record::is_lost(self.absent.lost, at);
            self.dismissed = Some(Dismissed::at(table, &self.name, counts)?);
        }
        Ok(self.dismissed.as_ref().is_some_and(|dismissed| dismissed.has(group, time)))
    }

    /// Most paths never need them, because all of each record is shown at the floor or is above it.
    fn consult_snapshots(&mut self, name: &[u8], record: &Record, position: Position) {
        let is_shown = self.is_open
            || (self.applying.0
                && self.at_floor.decided.is_empty()
                && self.at_floor.decided_in.is_empty()
                && self.at_floor.patched.is_empty()
                && self.at_floor.walk.lacked.is_empty());
        if is_shown && self.at_kept.is_none() && self.put_off.len() < MOST_PUT_OFF {
            return self.put_off.push((record.clone(), position));
        }
        let container = key::container_of(name);
        let ours = (0..)
            .zip(self.snapshots.kept)
            .filter(|(_, kept)| kept.container.as_str().as_bytes() == container);
        let descents =
            self.at_kept.get_or_insert_with(|| ours.map(|(at, _)| (at, Descent::default())).collect());
        for (record, position) in
            self.put_off.iter().map(|(record, at)| (record, *at)).chain([(record, position)])
        {
            let (kept, has) = (self.snapshots.kept, self.snapshots.having(position));
            let has = |at: usize| has(at) && record.partners.iter().all(|&it| kept[at].cut.contains(it));
            let applies = |(place, (at, descent)): (_, &mut (_, Descent))| {
                (has(*at) && descent.applies(record)).then_some(place)
            };
            self.applying.1.clear();
            self.applying.1.extend(descents.iter_mut().enumerate().filter_map(applies));
        }
        self.put_off.clear();
    }

    /// Whether the record that was judged last is abandoned, or wrote through an open file, is void in every view
    /// that has it, and is not kept for `plait lost`. It comes before [`Self::shows`].
    pub fn is_void(&mut self, table: &dyn Table, record: &Record) -> Result<bool> {
        if self.is_abandoned {
            return Ok(true);
        } else if matches!(record.change, Change::Append { .. }) {
            self.check_clearings(table)?;
        }
        if let Some(put) = self.displaced.as_ref().map(|under| under.by.0).filter(|_| self.is_displaced) {
            self.is_displaced =
                record.size() > 0 && !self.is_dismissed(table, Group::Displaced(put), record.key.time)?;
        }
        let Some(born) = record.to_file.filter(|_| !self.is_open && record.size() > 0) else {
            return Ok(false);
        };
        if self.ends.is_none() {
            self.ends = Some(voided::final_ends(table, &self.name, self.absent)?);
        }
        // Each cut is asked by itself, and only if the record applies there. An end that all have may get pruned.
        let is_void_in = |cut: &Cut| {
            let mut ends = self.ends.iter().flatten();
            ends.any(|(end, at)| cut.contains(*at) && end.voids(born, record.key))
        };
        let (kept, container) = (self.snapshots.kept, key::container_of(&self.name));
        let is_void_in_snapshots = match &self.at_kept {
            Some(descents) => self.applying.1.iter().all(|&place| is_void_in(&kept[descents[place].0].cut)),
            None => (kept.iter().filter(|kept| kept.container.as_str().as_bytes() == container))
                .all(|kept| !record.is_in(&kept.cut) || is_void_in(&kept.cut)),
        };
        let has_ended = is_void_in(self.floor);
        self.is_displaced &= !has_ended;
        Ok(is_void_in_snapshots
            && !self.is_displaced
            && (!self.applying.0 || self.is_released(table, record, born, has_ended)?))
    }

    /// Whether a write that applies at the floor is void there, and dismissed or in a late file. `has_ended` if the floor
    /// has the end of its file. A file whose beginning was declared lost needs no end. Once that is so it stays so, or
    /// freed bytes would be sought.
    fn is_released(
        &mut self,
        table: &dyn Table,
        record: &Record,
        born: OrderKey,
        has_ended: bool,
    ) -> Result<bool> {
        // One that has only lost to a rewrite can be admitted again, by a truncation that arrives late.
        if !has_ended {
            let declared = Absent::declared(self.absent.lost);
            return Ok(!declared.is_empty()
                && self.is_dismissed(table, group_of(record), record.key.time)?
                && !record::has_beginning(table, &self.name, born, declared, |_| true)?.0);
        } else if !record.is_kept_if_void {
            return Ok(true);
        }
        let sight = Sight { view: &self.retained.floor.clone().into(), lost: self.absent.lost };
        if self.is_dismissed(table, group_of(record), record.key.time)? {
            return Ok(true);
        }
        let renames = match &self.renames {
            Some(renames) => renames,
            None => self.renames.insert(late::renames_in(table, sight, &self.name, OrderKey::default())?),
        };
        Ok(renames.iter().any(|rename| rename.leaves(born, record.change.has_offset(), record.key)))
    }

    /// What makes a clearing void may lie below the appends, and above the floor.
    fn check_clearings(&mut self, table: &dyn Table) -> Result<()> {
        let kept = self.at_kept.iter_mut().flatten().map(|(_, descent)| descent);
        let kept = kept.chain(self.displaced.as_mut().map(|under| &mut under.at_floor));
        for descent in kept.chain([&mut self.at_floor]).filter(|descent| !descent.is_cleared) {
            if let Some((born, key)) = descent.clearing.take() {
                descent.is_cleared =
                    voided::keeps_its_file(table, &self.name, (self.absent, self.retained), born, key)?;
            }
        }
        Ok(())
    }

    /// Whether some view may show any of these bytes of the operation that was judged last.
    pub fn shows(&self, change: &Change, bytes: Range<u64>, block: Block) -> bool {
        let from = |start: Offset| start.saturating_add(bytes.start)..start.saturating_add(bytes.end);
        let in_file = match change {
            Change::Put { .. } => from(0),
            Change::WriteAt { offset, .. } => from(*offset),
            // A record that arrives late can move an append anywhere.
            _ => 0..u64::MAX,
        };
        let kept = self.at_kept.iter().flat_map(|descents| self.applying.1.iter().map(|&at| &descents[at].1));
        let kept =
            kept.chain(self.displaced.as_ref().filter(|_| self.is_displaced).map(|under| &under.at_floor));
        let mut applying = self.applying.0.then_some(&self.at_floor).into_iter().chain(kept);
        self.is_open || self.may_uncover || applying.any(|descent| !descent.covers(&in_file, block))
    }
}
