//! Which writes through open files are void in a view. Their writer and the status go by one rule: the view has a
//! record that [voids](crate::voided) the write, and no rename that took it to another path all the same.

use std::collections::{BTreeMap, BTreeSet};

use plait_model::change::Verb;
use plait_model::ids::DAY;
use plait_model::incarnation::Write;
use plait_model::late::Fills;
use plait_model::lifespan::NEVER;
use plait_model::lost::Group;
use plait_model::query::Voided;
use plait_model::{OrderKey, Position, Time};

use crate::absent::Absent;
use crate::dismissals::Dismissed;
use crate::ends::Ends;
use crate::error::Result;
use crate::history::Reader;
use crate::late::{self, Rename, has_record};
use crate::table::Cursor;
use crate::void_writes::{doubtful, sound_ends};
use crate::voided::{self, CAUSES, Reason};
use crate::{key, record};

/// An answer tells of the last so many writes, in so many files, for so long.
const LISTED: (usize, usize, Time) = (16 << 10, 64, 7 * DAY);

struct Notes<'a> {
    now: Reader<'a>,
    /// The renames that took each file, by its name and beginning.
    renames: BTreeMap<(Vec<u8>, OrderKey), Vec<Rename>>,
    dismissed: BTreeMap<Vec<u8>, Dismissed>,
    /// Those that the view has, by name.
    ends: BTreeMap<Vec<u8>, Ends>,
    /// Likewise, without those that a declared loss has undone.
    sound: BTreeMap<Vec<u8>, Ends>,
    /// By name and beginning.
    restored: BTreeMap<(Vec<u8>, OrderKey), bool>,
    /// The records that have shown writes to be forwarded.
    forwards: BTreeSet<Position>,
}

impl<'a> Notes<'a> {
    fn new(now: Reader<'a>) -> Self {
        let (renames, dismissed, ends, sound, restored, forwards) = Default::default();
        Self { now, renames, dismissed, ends, sound, restored, forwards }
    }

    /// Whether the write in this row is void.
    fn counts(&mut self, row: &[u8], value: &[u8]) -> Result<bool> {
        if key::partner(row).is_some_and(|cause| !self.now.sight.has(cause))
            || voided::is_displacement(value)?
        {
            return Ok(false);
        }
        let Some(Reason { born, is_rewrite, truncation }) = voided::reason(value)? else { return Ok(true) };
        let (name, write) = (voided::name(value)?, key::parse_record(row)?.0);
        let is_taken = self.is_taken(name, born, write)?;
        // A note may have been made before a record arrived that admits the write again.
        if let Some(cause) = key::partner(row).filter(|_| is_rewrite)
            && let ends = self.ends(name, born)?
            && ends.has(cause, truncation)
            && ends.emptyings(born, write).next().is_none()
            && !(is_taken && ends.emptyings_at_any_time(born, write).next().is_some())
        {
            return Ok(false);
        }
        // A write that no rewrite has voided was in the file, even if one erased it before the rename.
        let carries = |rename: &Rename| {
            rename.carries(born, is_rewrite, write) && !truncation.is_some_and(|key| rename.has_seen(key))
        };
        Ok(!self.renames(name, born)?.iter().any(carries)
            && !self.is_forwarded(name, born, is_rewrite, write)?)
    }

    fn is_forwarded(
        &mut self,
        name: &[u8],
        born: OrderKey,
        has_offset: bool,
        write: OrderKey,
    ) -> Result<bool> {
        let (now, mut decided_by, mut is_forwarded) = (self.now, Vec::new(), false);
        for rename in self.renames(name, born)?.iter().filter(|it| it.leaves(born, has_offset, write)) {
            is_forwarded = is_forwarded || rename.has_forwarded(now, name, write, &mut decided_by)?;
        }
        self.forwards.extend(decided_by);
        Ok(is_forwarded)
    }

    /// Whether a declared loss has undone the put or the rename that ended the write's file, and that file is there again.
    fn is_restored(&mut self, value: &[u8]) -> Result<bool> {
        let (now @ Reader { table, sight, .. }, reason) = (self.now, voided::reason(value)?);
        let Some(Reason { born, .. }) = reason.filter(|it| !it.is_rewrite && !sight.lost.is_empty()) else {
            return Ok(false);
        };
        let file = (voided::name(value)?.to_vec(), born);
        if !self.restored.contains_key(&file) {
            let (version, absent) = (now.version(&file.0)?, Absent::declared(sight.lost));
            let write = Write { born, has_offset: false, is_renamed: version.mask.takes_file(born) };
            let is_there = version.state.shape.file.admits(write)
                && record::has_beginning(table, &file.0, born, absent, |at| sight.has(at))?.0;
            self.restored.insert(file.clone(), is_there);
        }
        Ok(self.restored[&file])
    }

    /// Whether a truncation or a declared loss has let the write apply since it was noted, though its file may have gone
    /// by now. A write that is void keeps its row and its causes.
    fn is_outdated(&mut self, write: OrderKey, value: &[u8]) -> Result<bool> {
        let (Reader { table, sight, .. }, name) = (self.now, voided::name(value)?);
        let reason = voided::reason(value)?.filter(|it| it.is_rewrite || !sight.lost.is_empty());
        let Some(Reason { born, is_rewrite, .. }) = reason else { return Ok(false) };
        if doubtful::at(table, name)?.contains(&write) {
            return Ok(false);
        } else if !self.sound.contains_key(name) {
            self.sound.insert(name.into(), sound_ends(table, name, sight.lost, |at| sight.has(at))?.0);
        }
        let stays_void = is_rewrite
            && self.is_taken(name, born, write)?
            && self.sound[name].emptyings_at_any_time(born, write).next().is_some();
        Ok((self.sound[name].causes(born, is_rewrite, write).next().is_none() && !stays_void)
            || !record::has_beginning(table, name, write, Absent::declared(&[]), |_| true)?.0)
    }

    /// Whether a rename has taken the write from its path, so that nothing can make it apply there again.
    fn is_taken(&mut self, name: &[u8], born: OrderKey, write: OrderKey) -> Result<bool> {
        Ok(self.renames(name, born)?.iter().any(|rename| rename.has_seen(write)))
    }

    fn is_dismissed(&mut self, write: OrderKey, value: &[u8]) -> Result<bool> {
        let Some(Reason { born, .. }) = voided::reason(value)? else { return Ok(false) };
        let (now, name) = (self.now, voided::name(value)?);
        if !self.dismissed.contains_key(name) {
            self.dismissed.insert(name.into(), Dismissed::at(now.table, name, |at| now.sight.has(at))?);
        }
        let group = |appends| Group::Void { session: write.session, born, appends };
        Ok([false, true].into_iter().any(|appends| self.dismissed[name].has(group(appends), write.time)))
    }

    fn ends(&mut self, name: &[u8], born: OrderKey) -> Result<&Ends> {
        if self.ends.get(name).is_none_or(|ends| !ends.can_judge(born)) {
            let ends = Ends::read(self.now.table, name, born, |position| self.now.sight.has(position))?;
            self.ends.insert(name.to_vec(), ends);
        }
        Ok(&self.ends[name])
    }

    fn renames(&mut self, name: &[u8], born: OrderKey) -> Result<&[Rename]> {
        let file = (name.to_vec(), born);
        if !self.renames.contains_key(&file) {
            let mut renames = late::renames(self.now, name, born)?;
            renames.retain(|rename| rename.took(born));
            self.renames.insert(file.clone(), renames);
        }
        Ok(&self.renames[&file])
    }

    /// Judges the last write by its path's records. A note can be missing, and none tells of a beginning that is lost.
    fn is_last_void(&mut self, name: &[u8], fills: &Fills, decided_by: &mut Vec<Position>) -> Result<bool> {
        let (now @ Reader { table, sight, .. }, &Fills { born, last, .. }) = (self.now, fills);
        let has_offset = fills.has_offset && !fills.is_shared;
        if self.renames(name, born)?.iter().any(|rename| rename.carries(born, has_offset, last))
            || self.is_forwarded(name, born, has_offset, last)?
        {
            return Ok(false);
        } else if late::has_condition(now, name, born)?
            && let version = now.version(name)?
            && let Some(base) =
                version.base.as_ref().filter(|base| born <= base.key && Some(last) > version.floor)
        {
            decided_by.extend(&version.positions);
            if !base.admits(born) {
                return Ok(!version.mask.hides(last));
            }
        } else if has_record(now, name, &[Verb::Put, Verb::Delete], born..last, decided_by)? {
            return Ok(true);
        }
        if has_offset && let Some(end) = self.ends(name, born)?.emptyings(born, last).next() {
            decided_by.push(end.position);
            return Ok(true);
        }
        let has_beginning = |lost, counts: &dyn Fn(Position) -> bool| {
            record::has_beginning(table, name, born, Absent::declared(lost), counts).map(|(has, _)| has)
        };
        if has_beginning(&[], &|_| true)? {
            return Ok(!has_beginning(sight.lost, &|position| sight.has(position))?);
        }
        // Only under one of these can it have been pruned.
        Ok(!has_record(now, name, &[Verb::Put, Verb::Delete, Verb::MovedAway], born..NEVER, decided_by)?)
    }
}

pub fn any(now: Reader, name: &[u8], fills: &Fills, decided_by: &mut Vec<Position>) -> Result<bool> {
    let (mut notes, mut from) = (Notes::new(now), key::VOIDED.to_vec());
    key::push_order(&mut from, fills.last);
    let mut cursor = Cursor::name_from(now.table, key::VOIDED, &from)?;
    while let Some((row, value)) = cursor.row() {
        let ((write, position), cause) = (key::parse_record(row)?, key::partner(row));
        if write < fills.first {
            break;
        } else if write.session == fills.last.session && voided::name(value)? == name {
            let is_by_waiter = fills.is_shared
                && voided::reason(value)?.is_some_and(|reason| reason.is_rewrite)
                && cause.is_some_and(|cause| cause.lane.author().site == position.lane.author().site);
            if !is_by_waiter && notes.counts(row, value)? {
                decided_by.extend(cause);
                return Ok(true);
            }
        }
        cursor.advance()?;
    }
    let is_void = notes.is_last_void(name, fills, decided_by)?;
    decided_by.extend(notes.renames.values().flatten().map(|rename| rename.position));
    decided_by.extend(notes.forwards);
    Ok(is_void)
}

/// The files of all containers that lost writes lately, the latest first.
pub fn list(now: Reader) -> Result<Vec<Voided>> {
    let (mut cursor, mut last) = (Cursor::name(now.table, key::VOIDED)?, None);
    let (mut files, mut places) = (Vec::new(), BTreeMap::new());
    let mut notes = Notes::new(now);
    for _ in 0..LISTED.0 * CAUSES {
        let Some((row, value)) = cursor.row() else { break };
        let (key, name) = (key::parse_record(row)?.0, voided::name(value)?);
        if key.time < now.sight.view.cut.time.saturating_sub(LISTED.2) {
            break;
        }
        let is_displaced = voided::is_displacement(value)? && super::lost::has_displaced(now, name, key)?;
        let is_void = notes.counts(row, value)?
            && !(notes.is_dismissed(key, value)?
                || notes.is_restored(value)?
                || notes.is_outdated(key, value)?);
        if !is_displaced && !is_void {
            cursor.advance()?;
            continue;
        }
        let place = *places.entry(name.to_vec()).or_insert(files.len());
        if place == files.len() {
            let [container, path] =
                [key::container_of(name), key::path_of(name)].map(|it| String::from_utf8_lossy(it).into());
            files.push(Voided { container, path, writes: 0, time: key.time, is_displaced });
        }
        files[place].writes += u64::from(last.replace(key) != Some(key));
        cursor.advance()?;
    }
    files.truncate(LISTED.1);
    Ok(files)
}
