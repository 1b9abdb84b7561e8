//! Finds a path's version at a view: down its records to the last one that matters, then up again.

use std::cell::Cell;
use std::ops::{ControlFlow, Range, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use plait_model::{Change, OrderKey, Ranges, View};

use crate::compat::repairs::{self, Repairs};
use crate::conditions::Base;
use crate::emptying::Truncations;
use crate::error::{Error, Result};
use crate::fold::{self, Edit, Shape};
use crate::key;
use crate::reclaim::Pruned;
use crate::record::{Record, Records, Sight};
use crate::resent::{self, Runs};
use crate::summaries::{HotPath, Summaries, Summary, Unfolded};
use crate::table::{Cursor, Table};
use crate::tuning::Tuning;
use crate::vacancies::Vacancies;
use crate::version::{Segment, Version, Wanted};
use crate::walk::{Fate, Walk};

/// Long enough for another reader to use a summary, and not for it to fold a history.
const BRIEFLY: Duration = Duration::from_micros(100);

/// A replica as one view sees it.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    pub table: &'a dyn Table,
    pub summaries: &'a Summaries,
    pub vacancies: &'a Vacancies,
    pub tuning: &'a Tuning,
    pub pruned: &'a Pruned,
    pub arrivals: &'a crate::Arrivals,
    pub sight: Sight<'a>,
    /// If the caller cannot wait: how many more rows of long histories it may read.
    pub allowance: Option<&'a Cell<usize>>,
    /// The table hides the records above this key, which summaries may have.
    pub last: Option<OrderKey>,
}

/// What was found on the way down a path's records.
#[derive(Default)]
struct Descent {
    /// The floor, the mask, and the positions of the renames.
    start: Version,
    /// Whether it ended at the top of a summary, which it continues.
    resumes: bool,
    newest: Option<OrderKey>,
    /// Or the last void truncation, delete of only a file, write that keeps a rename from being undone, or record that may tell of a repair.
    /// They change the records below too.
    last_rename: Option<OrderKey>,
    /// The oldest records to apply, newest first.
    held: Vec<Record>,
    /// The stretches above them that did not fit in memory, newest first.
    let_go: Vec<RangeInclusive<OrderKey>>,
    to_apply: usize,
    runs: Runs,
    /// It ended at the top of a summary of which nothing is left but what that hides.
    replaces: bool,
}

/// Whether a later put with a condition leaves nothing of the version, which is an earlier one and no more. So a key
/// that only such puts write is read without its past.
fn is_replaced(version: &Version, walk: &Walk) -> bool {
    walk.condition.is_some()
        && version.base.as_ref().is_some_and(Base::is_alone)
        && version.records == 1
        && version.undone.is_none()
        && version.floor <= walk.floor
}

impl Descent {
    /// Goes down to the floor, or to `summary` if no rename or void truncation reaches into it. Returns `None` rather
    /// than read more than `most_rows`.
    fn run(
        records: &mut Records,
        summary: Option<&Summary>,
        most_rows: usize,
        tuning: &Tuning,
    ) -> Result<Option<Self>> {
        let (mut found, mut truncations, mut walk) =
            (Self::default(), Truncations::default(), Walk::default());
        let (mut top, mut repairs) = (summary.map(|summary| summary.top), Repairs::default());
        while let Some(row @ (key, _)) = records.peek()? {
            if Some(key) <= walk.floor {
                break;
            } else if Some(key) <= top && found.last_rename.is_none() && walk.deleted.is_none() {
                found.resumes = true;
                break;
            } else if let Some(below) =
                summary.filter(|it| Some(key) <= top && is_replaced(&it.version, &walk))
            {
                walk.mask.merge(&below.version.mask);
                found.start.positions.extend(&below.version.positions);
                found.replaces = true;
                break;
            } else if records.rows >= most_rows {
                return Ok(None);
            }
            let Some(record) = records.take(row)? else { continue };
            found.newest.get_or_insert(key);
            let (floor, deleted, fate) = (walk.floor, walk.deleted, walk.pass(&record));
            if let Fate::Takes | Fate::Undone(_) = fate {
                found.start.note_writer(&record);
                found.start.positions.extend(record.positions());
                found.last_rename =
                    found.last_rename.max(record.moved_data_lost.and(walk.reuse)).max(Some(key));
                if let (Fate::Undone(declared), None) = (fate, deleted) {
                    let (_, latest) = found.start.undone.get_or_insert((key, declared));
                    *latest = declared.max(*latest);
                }
                continue;
            } else if fate.is_gone() {
                found.start.positions.extend(record.positions().filter(|_| fate == Fate::Beaten));
                continue;
            } else if found.start.base.is_some() && record.change == Change::Delete {
                // A creation between the two may have seen it, so it replaces no put with a condition.
                found.start.positions.extend(record.positions());
                (walk.floor, walk.deleted) = (Some(key), deleted);
                break;
            } else if deleted != walk.deleted {
                found.start.positions.extend(record.positions());
            } else if deleted.is_some() && !record.may_be_spared() {
                // No directory is left, so the delete is the floor.
                found.start.positions.extend(record.positions());
                (found.last_rename, walk.floor) = (found.last_rename.max(deleted), floor);
                break;
            }
            match &mut found.start.base {
                Some(base) => base.pass(&record),
                None if record.binding().is_some() => {
                    found.start.base = Base::of(&record);
                    found.start.positions.extend(record.positions());
                    found.last_rename = found.last_rename.max(Some(key));
                }
                None => {}
            }
            let undone = summary.and_then(|summary| summary.version.undone);
            if undone.is_some_and(|(_, declared)| !walk.lets_undo(declared))
                || summary.is_some_and(|summary| repairs::may_overturn(&record, &summary.version))
            {
                top = None;
            }
            repairs.pass(&record);
            if fold::resets(&record.change) && record.undated_loss.is_some() {
                found.last_rename = found.newest;
            }
            if fate == Fate::Doubtful && fold::resets(&record.change) && repairs.uphold(&record) {
                walk.floor = Some(key);
            }
            if truncations.pass(&record, summary.map(|summary| &*summary.version)) {
                top = None;
            }
            found.hold(record, tuning);
        }
        if records.rows > most_rows {
            return Ok(None);
        }
        found.start.spares_directory = walk.deleted > walk.floor;
        (found.start.floor, found.start.mask) = (walk.floor.max(walk.deleted), walk.mask);
        found.start.emptied = truncations.into_void(&found.start);
        found.last_rename = found.last_rename.max(found.start.emptied.first().map(|emptying| emptying.key));
        Ok(Some(found))
    }

    fn hold(&mut self, record: Record, tuning: &Tuning) {
        if let [newest, .., oldest] = &self.held[..]
            && self.held.len() >= tuning.fold_records
        {
            self.let_go.push(oldest.key..=newest.key);
            self.held.clear();
        }
        self.runs.pass(&record);
        self.held.push(record);
        self.to_apply += 1;
    }
}

impl Reader<'_> {
    pub fn spend(&self, rows: usize) -> Result<()> {
        if let Some(allowance) = self.allowance {
            allowance.set(allowance.get().checked_sub(rows).ok_or(Error::Slow)?);
        }
        Ok(())
    }

    /// Takes a lock that others may hold through long reads.
    pub fn lock<'m, T>(&self, mutex: &'m Mutex<T>) -> Result<MutexGuard<'m, T>> {
        match self.allowance {
            Some(_) => mutex.try_lock_for(BRIEFLY).ok_or(Error::Slow),
            None => Ok(mutex.lock()),
        }
    }

    pub fn version(&self, name: &[u8]) -> Result<Arc<Version>> {
        match self.summaries.get(name) {
            Some(hot) => self.hot_version(name, &hot, None, None),
            None => self.cold_version(name, &mut Cursor::name(self.table, name)?),
        }
    }

    /// Like [`Reader::version`], with a cursor at the first row of `name`, which may stop at any of them.
    pub fn version_at(&self, name: &[u8], cursor: &mut Cursor) -> Result<Arc<Version>> {
        let Some(hot) = self.summaries.get(name) else { return self.cold_version(name, cursor) };
        let highest = Records::new(cursor, name, self.sight)?.peek()?.map(|(key, _)| key);
        self.hot_version(name, &hot, highest, None)
    }

    /// The version of a view that lacks the records above `last`.
    pub fn version_through(&self, name: &[u8], last: OrderKey) -> Result<Arc<Version>> {
        self.hot_version(name, &self.summaries.register(name), None, Some(last))
    }

    /// At the highest row of `name`, or the highest up to `last`.
    pub fn cursor(&self, name: &[u8], last: Option<OrderKey>) -> Result<Cursor<'_>> {
        let Some(last) = last else { return Cursor::name(self.table, name) };
        let mut from = name.to_vec();
        key::push_order(&mut from, last);
        Cursor::name_from(self.table, name, &from)
    }

    fn cold_version(&self, name: &[u8], cursor: &mut Cursor) -> Result<Arc<Version>> {
        let mut records = Records::new(cursor, name, self.sight)?;
        let Some(descent) = Descent::run(&mut records, None, self.tuning.hot_rows, self.tuning)? else {
            return self.hot_version(name, &self.summaries.register(name), None, None);
        };
        if let [delete @ Record { change: Change::Delete, .. }] = &descent.held[..]
            && descent.last_rename.is_none()
            && records.next()?.is_none()
            && !delete.is_in(&self.pruned.by().floor)
        {
            // The delete hid nothing, not even what has been pruned, so a reader does not depend on it.
            return Ok(Arc::default());
        }
        Ok(Arc::new(self.ascend(name, descent, |_, _, _| {})?))
    }

    /// `highest` is the key of the path's first row, if the caller has seen it.
    fn hot_version(
        &self,
        name: &[u8],
        hot: &HotPath,
        highest: Option<OrderKey>,
        last: Option<OrderKey>,
    ) -> Result<Arc<Version>> {
        let last = last.or(self.last);
        let mut ladder = hot.bring_up_to_date(self.lock(&hot.ladder)?, self.sight.lost);
        let mut summary = ladder.best(&[self.sight.view], last);
        if let Some(summary) = summary.filter(|summary| highest.is_some_and(|key| key <= summary.top)) {
            return Ok(summary.version.clone());
        }
        // A cursor opened before the ladder was locked could miss a record that it has already heard of.
        let (mut descent, highest, mut unseen) = loop {
            let mut cursor = self.cursor(name, last)?;
            let mut records = Records::new(&mut cursor, name, self.sight)?;
            let highest = records.peek()?.map(|(key, _)| key);
            let most_rows = self.allowance.map_or(usize::MAX, Cell::get);
            let descent = Descent::run(&mut records, summary, most_rows, self.tuning)?.ok_or(Error::Slow)?;
            self.spend(records.rows)?;
            // A resent write belongs among the records of that summary.
            match descent
                .runs
                .lowest()
                .filter(|&low| descent.resumes && Some(low) <= summary.and_then(|it| it.version.highest))
            {
                Some(low) => {
                    summary =
                        ladder.best(&[self.sight.view], Some(resent::before(low))).filter(|it| it.top < low)
                }
                None => break (descent, highest, records.unseen),
            }
        };
        let mut unfolded = Unfolded::default();
        if let Some(summary) = summary.filter(|_| descent.resumes) {
            if descent.newest.is_none() && unseen.len() <= self.tuning.fold_records / 8 {
                return Ok(summary.version.clone());
            }
            descent.start = Version::clone(&summary.version);
        }
        if let Some(summary) = summary.filter(|_| descent.resumes || descent.replaces) {
            unfolded = summary.unfolded.clone();
        }

        let mut made = Vec::new();
        let mut summarize = |version, top| {
            while let Some((_, position)) = unseen.pop_if(|(key, _)| *key <= top) {
                unfolded.add(position);
            }
            made.push(Summary { version, top, unfolded: unfolded.clone() });
        };
        let deleted = descent.start.floor.filter(|_| descent.start.spares_directory);
        let (newest, last_rename) = (descent.newest, descent.last_rename.max(deleted));
        let version = Arc::new(self.ascend(name, descent, |version, key, left| {
            // A summary below a rename would carry the rename's mask without its key.
            if left.is_power_of_two() && left >= self.tuning.hot_rows && Some(key) > last_rename {
                version.settle(&self.sight.view.cut, self.tuning);
                summarize(Arc::new(version.clone()), key);
            }
        })?);
        // With nothing new in the view, the summary spares the next reader the rows that it lacks.
        if let Some(top) = newest.or(highest) {
            summarize(version.clone(), top);
        }
        ladder.add(made, self.sight.view);
        self.summaries.weigh(name, hot, ladder);
        Ok(version)
    }

    /// Applies what a descent found. `applied` gets each record's key and how many are left.
    fn ascend(
        &self,
        name: &[u8],
        descent: Descent,
        mut applied: impl FnMut(&mut Version, OrderKey, usize),
    ) -> Result<Version> {
        let Descent { start: mut version, mut held, mut let_go, to_apply: mut left, mut runs, .. } = descent;
        let mut run = Vec::new();
        loop {
            for record in held.into_iter().rev() {
                let key = record.key;
                left = left.saturating_sub(1);
                let is_last = runs.may_end_with(&record, &mut version.highest);
                if is_last && run.is_empty() && record.resend.is_none() && record.condition.is_none() {
                    version.push(record, self.tuning);
                } else {
                    run.push(record);
                    if !is_last {
                        continue;
                    }
                    let sorted =
                        self.arrange(name, &version, version.state.shape, std::mem::take(&mut run))?;
                    version.push_all(sorted, self.tuning);
                }
                applied(&mut version, key, left);
            }
            version.settle(&self.sight.view.cut, self.tuning);
            let Some(keys) = let_go.pop() else { return Ok(version) };
            held = self.stretch(name, &keys, &version)?;
        }
    }

    /// The records in `keys` that apply, newest first.
    fn stretch(
        &self,
        name: &[u8],
        keys: &RangeInclusive<OrderKey>,
        version: &Version,
    ) -> Result<Vec<Record>> {
        let mut cursor = self.cursor(name, Some(*keys.end()))?;
        let mut records = Records::new(&mut cursor, name, self.sight)?;
        let mut found = Vec::new();
        let is_lower_condition = |it: &Record| {
            it.binding().is_some() && version.base.as_ref().is_none_or(|base| base.key != it.key)
        };
        while let Some(row) = records.peek()?.filter(|(key, _)| keys.contains(key)) {
            let applies = |record: &Record| {
                !matches!(record.change, Change::MovedAway(_))
                    && !version.mask.hides(row.0)
                    && !is_lower_condition(record)
            };
            found.extend(records.take(row)?.filter(applies));
        }
        self.spend(records.rows)?;
        Ok(found)
    }

    /// A segment's records, in the order in which they apply.
    pub fn records_of(&self, name: &[u8], version: &Version, segment: &Segment) -> Result<Vec<Record>> {
        let mut records = self.stretch(name, &segment.keys, version)?;
        records.reverse();
        let mut records = self.arrange(name, version, segment.shape, records)?;
        records.iter_mut().for_each(|record| version.empty(record));
        Ok(records)
    }

    /// Gives `visit` the wanted records of a version again, oldest first and perhaps with some others.
    /// `visit` may narrow what is wanted.
    pub fn replay(
        &self,
        name: &[u8],
        version: &Version,
        wanted: Wanted,
        visit: impl FnMut(&Record, Option<Edit>, &mut Wanted) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        self.replay_some(name, version, wanted, |from, wanted| version.wanted(from, wanted).next(), visit)
    }

    /// Like [`Reader::replay`]. `next` picks the first segment to read from a number on.
    pub fn replay_some(
        &self,
        name: &[u8],
        version: &Version,
        mut wanted: Wanted,
        next: impl Fn(usize, &Wanted) -> Option<usize>,
        mut visit: impl FnMut(&Record, Option<Edit>, &mut Wanted) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let mut visit_all = |records: &[Record], mut shape: Shape, wanted: &mut Wanted| -> Result<bool> {
            for record in records {
                if !version.is_void(record, &shape) && visit(record, shape.apply(record), wanted)?.is_break()
                {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        let mut from = 0;
        while let Some(number) = next(from, &wanted)
            && let Some(segment) = version.segment(number)
        {
            if !visit_all(&self.records_of(name, version, segment)?, segment.shape, &mut wanted)? {
                return Ok(());
            }
            from = number + 1;
        }
        visit_all(&version.tail, version.tail_shape, &mut wanted).map(drop)
    }

    /// The numbers of the segments whose work in `range` has not been wholly overwritten. A file that
    /// is rewritten in place has few, however long its history. `None` if there are more than `most`.
    pub fn surviving(
        &self,
        name: &[u8],
        version: &Version,
        range: Range<u64>,
        most: usize,
    ) -> Result<Option<Vec<usize>>> {
        let mut undecided = Ranges::default();
        undecided.insert(range);
        let decide =
            |undecided: &mut Ranges, oldest_first: &mut dyn Iterator<Item = &Record>, mut shape: Shape| {
                for record in oldest_first {
                    if !version.is_void(record, &shape)
                        && let Some(edit) = shape.apply(record)
                    {
                        undecided.remove(edit.erased);
                        if record.byte_mask.is_none() {
                            undecided.remove(edit.written);
                        }
                    }
                }
            };
        decide(&mut undecided, &mut version.tail.iter(), version.tail_shape);
        let (mut numbers, mut before) = (Vec::new(), usize::MAX);
        while let Some((number, segment)) = version.previous_segment(before, &undecided) {
            if numbers.len() == most {
                return Ok(None);
            }
            decide(&mut undecided, &mut self.records_of(name, version, segment)?.iter(), segment.shape);
            numbers.push(number);
            before = number;
        }
        numbers.reverse();
        Ok(Some(numbers))
    }

    /// A key up to which this view and `other` are known to agree on the path's records.
    pub fn agrees_through(&self, name: &[u8], other: &View) -> Option<OrderKey> {
        let hot = self.summaries.get(name)?;
        let mut ladder = hot.bring_up_to_date(hot.ladder.lock(), self.sight.lost);
        ladder.best(&[self.sight.view, other], None).map(|summary| summary.top)
    }
}
