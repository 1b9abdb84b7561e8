//! Stretches of names at which nothing exists, kept in memory so that listings jump over them.
//!
//! A deleted name keeps a row for ever. A vacancy is what one listing found of many in a row. Like a summary, it holds
//! for any view that has the records that decided it, and none of those that the listing's view lacked.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use parking_lot::{Mutex, MutexGuard, RwLock};
use plait_model::Position;
use plait_model::cut::{condense, keep_highest};
use plait_model::topology::Lost;

use crate::error::Result;
use crate::history::Reader;
use crate::key;
use crate::record::{Arrival, Sight};
use crate::summaries::Unfolded;
use crate::table::Cursor;

/// A vacancy is dropped when more logs than this have other records in it.
const LATE_LOGS: usize = 64;
/// A listing looks for a vacancy at every so many names.
const TRY_EVERY: usize = 32;

struct Vacancy {
    /// The key past its last name.
    to: Vec<u8>,
    decided_by: Vec<Position>,
    /// `None` until the rows have been read for them.
    lacked: Option<Unfolded>,
    arrived: Unfolded,
    lost: Vec<Lost>,
}

impl Vacancy {
    fn holds_for(&self, Sight { view, lost }: Sight) -> bool {
        self.lacked.as_ref().is_some_and(|lacked| !lacked.any_in(view))
            && !self.arrived.any_in(view)
            && self.lost == lost
            && self.decided_by.iter().all(|&position| view.contains(position))
    }

    fn weight(&self) -> usize {
        size_of::<Self>()
            + 2 * self.to.len()
            + (self.decided_by.len() + 2 * LATE_LOGS) * size_of::<Position>()
    }
}

#[derive(Default)]
struct Known {
    /// By their first keys. They do not overlap.
    vacancies: BTreeMap<Vec<u8>, Vacancy>,
    weight: usize,
}

impl Known {
    fn around(&self, name: &[u8]) -> Option<(&Vec<u8>, &Vacancy)> {
        let before = self.vacancies.range::<[u8], _>((Unbounded, Included(name))).next_back();
        before.filter(|(_, vacancy)| name < &vacancy.to[..])
    }

    fn remove(&mut self, from: &[u8]) {
        self.weight -= self.vacancies.remove(from).map_or(0, |vacancy| vacancy.weight());
    }

    fn insert(&mut self, from: Vec<u8>, vacancy: Vacancy, budget: usize) {
        let before_end = (Unbounded, Excluded(&vacancy.to[..]));
        while let Some((start, _)) =
            self.vacancies.range::<[u8], _>(before_end).next_back().filter(|(_, other)| other.to > from)
        {
            self.remove(&start.clone());
        }
        if self.weight > budget {
            *self = Self::default();
        }
        self.weight += vacancy.weight();
        self.vacancies.insert(from, vacancy);
    }
}

#[derive(Default)]
pub struct Vacancies {
    known: RwLock<Known>,
    /// Held while one is found and added, so that listings share the work.
    finding: Mutex<()>,
}

impl Vacancies {
    /// Takes records that are in the table now, and in no view yet.
    pub fn arrived<'a>(&self, records: impl Iterator<Item = Arrival<'a>>) {
        let mut known = self.known.write();
        if known.vacancies.is_empty() {
            return;
        }
        for Arrival { name, position, .. } in records {
            let before = known.vacancies.range_mut::<[u8], _>((Unbounded, Included(name))).next_back();
            if let Some((from, vacancy)) = before.filter(|(_, vacancy)| name < &vacancy.to[..]) {
                vacancy.arrived.add(position);
                if vacancy.arrived.logs() > LATE_LOGS {
                    let from = from.clone();
                    known.remove(&from);
                }
            }
        }
    }
}

/// A listing's way through names at which nothing exists. It is told of each, and of whatever interrupts them.
pub struct Crossing<'a> {
    reader: Reader<'a>,
    /// What the names in the listed directory start with. It uses no vacancy that reaches outside, because the
    /// reader would come to depend on deletes there.
    within: Vec<u8>,
    /// The keys between which it has found nothing, if `from` is not empty.
    from: Vec<u8>,
    to: Vec<u8>,
    names: usize,
    decided_by: Vec<Position>,
    finding: Option<MutexGuard<'a, ()>>,
}

impl<'a> Crossing<'a> {
    /// For a cursor that starts at `from`.
    pub fn new(reader: Reader<'a>, within: Vec<u8>, from: Vec<u8>) -> Self {
        Self { reader, within, from, to: Vec::new(), names: 0, decided_by: Vec::new(), finding: None }
    }

    /// Nothing exists at `name`, as `positions` decided, and `cursor` has passed it. Moves the cursor past the
    /// vacancies that follow, and adds what decided those to `decided_by`.
    pub fn pass(
        &mut self,
        name: &[u8],
        positions: &[Position],
        cursor: &mut Cursor,
        decided_by: &mut Vec<Position>,
    ) -> Result<()> {
        let Reader { vacancies, tuning, sight, .. } = self.reader;
        if self.names + 1 == tuning.vacant_names.0 {
            self.finding = Some(vacancies.finding.lock());
        }
        // A vacancy that does not hold would be tried at each of its names.
        if self.names.is_multiple_of(TRY_EVERY) || self.names + 1 == tuning.vacant_names.0 {
            let (known, mut reached) = (vacancies.known.read(), None);
            let (mut first, end) = (None, key::past(&self.within));
            while let Some((from, vacancy)) = known.around(reached.unwrap_or(name))
                && *from >= self.within
                && vacancy.to <= end
                && vacancy.holds_for(sight)
            {
                decided_by.extend(&vacancy.decided_by);
                first.get_or_insert(from);
                reached = Some(&vacancy.to[..]);
            }
            if let Some((first, reached)) = first.cloned().zip(reached.map(<[u8]>::to_vec)) {
                drop(known);
                self.to = first.min(name.to_vec());
                self.interrupt()?;
                cursor.seek(&reached)?;
                self.from = reached;
                return Ok(());
            }
        }
        if self.from.is_empty() {
            self.from.extend(name);
        }
        name.clone_into(&mut self.to);
        *self.to.last_mut().expect("a name ends with a zero") += 1;
        self.names += 1;
        self.decided_by.extend(positions);
        if self.names >= tuning.vacant_names.1 {
            self.interrupt()?;
            self.from.extend(&self.to);
        }
        Ok(())
    }

    /// Must come when the cursor passes a name that is not given to [`Crossing::pass`], and at the end.
    pub fn interrupt(&mut self) -> Result<()> {
        if let Some(_alone) = self.finding.take()
            && !self.from.is_empty()
            && self.from < self.to
        {
            self.remember()?;
        }
        self.from.clear();
        self.decided_by.clear();
        self.names = 0;
        Ok(())
    }

    fn remember(&mut self) -> Result<()> {
        let Reader { vacancies, table, tuning, sight, .. } = self.reader;
        keep_highest(&mut self.decided_by);
        condense(&mut self.decided_by, &sight.view.cut, tuning.named_logs);
        let (to, decided_by, lost) = (self.to.clone(), self.decided_by.clone(), sight.lost.to_vec());
        let vacancy = Vacancy { to, decided_by, lacked: None, arrived: Unfolded::default(), lost };
        vacancies.known.write().insert(self.from.clone(), vacancy, tuning.vacancy_bytes);
        // The table is read only now, so that each record is either read or reported.
        let (mut rows, mut lacked) =
            (Cursor::range(table, &self.from, self.to.clone())?, Unfolded::default());
        while let Some((row, _)) = rows.row() {
            if key::is_record(row)
                && let (_, position) = key::parse_record(row)?
                && !sight.view.contains(position)
            {
                lacked.add(position);
            }
            rows.advance()?;
        }
        if let Some(vacancy) = vacancies.known.write().vacancies.get_mut(&self.from) {
            vacancy.lacked = (lacked.logs() <= LATE_LOGS).then_some(lacked);
        }
        Ok(())
    }
}
