//! The paths in which something may die, each with the position that the floor must pass first.
//!
//! A record dies only by another of its path, and only when the floor has both. So whichever the floor passes
//! last must make the path a suspect. One too many costs a look-up, and one too few only delays freeing.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use plait_model::{Change, Cut, Position, Time};

use super::scratch::Scratch;
use crate::ends::supersedes;
use crate::error::Result;
use crate::record::Record;
use crate::table::Frontier;

/// A batch of suspects ends with its survey, or at this many.
const BATCH: usize = 16 << 10;

/// One path, on the way down its rows.
#[derive(Default)]
pub struct Trail {
    pub name: Vec<u8>,
    rows: usize,
    /// A record above supersedes.
    is_covered: bool,
    /// A rename above the floor can change a verdict at once.
    has_rename: bool,
    positions: Vec<Position>,
}

pub struct Suspects {
    /// In batches, which the floor passes at about the same time.
    pub waiting: Scratch<u64>,
    /// The lowest position in each lane, for each batch.
    lowest: BTreeMap<u64, Frontier>,
    /// The open batch, and its size.
    batch: (u64, usize),
    /// The paths to judge now.
    pub due: BTreeSet<Bytes>,
    /// The latest time of a record that supersedes: of all so far, and of those in earlier surveys.
    latest: Option<Time>,
    latest_before: Option<Time>,
}

impl Trail {
    pub fn restart(&mut self, name: &[u8]) {
        name.clone_into(&mut self.name);
        (self.rows, self.is_covered, self.has_rename) = (0, false, false);
        self.positions.clear();
    }

    /// Counts a record that an earlier survey has met, or a later one will.
    pub fn pass_over(&mut self) {
        self.rows += 1;
    }
}

impl Suspects {
    pub fn new(waiting: Scratch<u64>) -> Self {
        let (lowest, batch, due) = Default::default();
        Self { waiting, lowest, batch, due, latest: None, latest_before: None }
    }

    /// Begins a survey, and returns the batches that `floor` has reached.
    pub fn begin(&mut self, floor: &Cut) -> Result<Vec<u64>> {
        self.waiting.check()?;
        (self.latest_before, self.batch) = (self.latest, (self.batch.0 + 1, 0));
        let is_reached = |lowest: &Frontier| lowest.iter().any(|(&lane, &end)| end <= floor.upto(lane));
        Ok(self.lowest.extract_if(.., |_, lowest| is_reached(lowest)).map(|(batch, _)| batch).collect())
    }

    /// Makes those of a batch due that `floor` has passed.
    pub fn release(&mut self, batch: u64, floor: &Cut) -> Result<()> {
        let suspects: Vec<(Position, Bytes)> = self.waiting.read(batch)?;
        self.waiting.remove(batch);
        suspects.into_iter().for_each(|(position, name)| self.add_to(batch, name, position, floor));
        Ok(())
    }

    pub fn add(&mut self, name: &[u8], position: Position, floor: &Cut) {
        let (batch, size) = self.batch;
        self.batch = if size < BATCH { (batch, size + 1) } else { (batch + 1, 1) };
        self.add_to(self.batch.0, Bytes::copy_from_slice(name), position, floor);
    }

    fn add_to(&mut self, batch: u64, name: Bytes, position: Position, floor: &Cut) {
        if floor.contains(position) {
            self.due.insert(name);
        } else {
            let lowest = self.lowest.entry(batch).or_default().entry(position.lane).or_insert(position.end);
            *lowest = position.end.min(*lowest);
            self.waiting.push(batch, &(position, name));
        }
    }

    /// Takes the next record of a path, which no survey has met. `judged_by` is the floor, if the record has
    /// been judged with all the others.
    pub fn meet(&mut self, trail: &mut Trail, record: &Record, position: Position, judged_by: Option<&Cut>) {
        let (time, supersedes) = (Some(record.key.time), supersedes(&record.change));
        if (supersedes || trail.is_covered || time <= self.latest_before)
            && judged_by.is_none_or(|floor| !floor.contains(position))
        {
            trail.positions.push(position);
            trail.has_rename |= judged_by.is_none() && matches!(record.change, Change::MovedAway(_));
        }
        trail.rows += 1;
        trail.is_covered |= supersedes;
        self.latest = self.latest.max(time.filter(|_| supersedes));
    }

    /// Ends a path. `elsewhere` tells whether it may have rows that the trail has not met.
    pub fn weigh(
        &mut self,
        trail: &Trail,
        floor: &Cut,
        elsewhere: impl FnOnce(&[u8]) -> Result<bool>,
    ) -> Result<()> {
        if !trail.positions.is_empty() && (trail.rows > 1 || elsewhere(&trail.name)?) {
            trail.positions.iter().for_each(|&position| self.add(&trail.name, position, floor));
            self.due.extend(trail.has_rename.then(|| trail.name.clone().into()));
        }
        Ok(())
    }
}
