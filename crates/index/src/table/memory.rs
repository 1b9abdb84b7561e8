//! A table in memory: all of a simulated replica, and each chunk of a real one's write buffer.
//!
//! A write only appends. Rows are put in order when a scan needs it, many at a time, which costs a
//! fraction of the cache misses that a tree would take for each.

use std::sync::Arc;

use parking_lot::{RwLock, RwLockReadGuard, RwLockUpgradableReadGuard, RwLockWriteGuard};
use plait_model::{LaneId, Offset};

use super::{Rows, Scan, Sieve, Table};
use crate::error::Result;

/// A scan copies rows out in batches that grow between these sizes, and holds no lock between them.
const FIRST_BATCH: usize = 4;
const LARGEST_BATCH: usize = 256;

#[derive(Default)]
struct Arena {
    rows: Rows,
    /// The numbers of the first `ordered` rows by key. Of rows with one key, only the first is here.
    order: Vec<u32>,
    ordered: usize,
}

impl Arena {
    fn sort(&mut self) {
        let Self { rows, order, ordered } = self;
        let mut new: Vec<(&[u8], u32)> = (*ordered..rows.len()).map(|at| (rows.key(at), at as u32)).collect();
        new.sort_unstable();
        new.dedup_by_key(|(key, _)| *key);
        let (mut merged, mut old) = (Vec::with_capacity(order.len() + new.len()), &order[..]);
        for (key, number) in new {
            let found = old.binary_search_by(|&other| rows.key(other as usize).cmp(key));
            if let Err(below) = found {
                merged.extend_from_slice(&old[..below]);
                merged.push(number);
                old = &old[below..];
            }
        }
        merged.extend_from_slice(old);
        (*order, *ordered) = (merged, rows.len());
    }

    /// The first `most` rows below `to` whose keys are not `skipped`, which holds for the lowest keys.
    fn copy(&self, skipped: impl Fn(&[u8]) -> bool, to: &[u8], most: usize) -> Rows {
        let first = self.order.partition_point(|&at| skipped(self.rows.key(at as usize)));
        let rows = self.order[first..].iter().take(most).filter_map(|&at| self.rows.get(at as usize));
        let mut copy = Rows::default();
        for (key, value) in rows.take_while(|(key, _)| *key < to) {
            if copy.len() == 0 {
                copy = Rows::with_capacity(most, most * (key.len() + value.len()).min(256));
            }
            copy.push(key, &[value]);
        }
        copy
    }
}

fn collect(scan: &mut dyn Scan) -> Result<Rows> {
    let mut rows = Rows::default();
    while let Some((key, value)) = scan.row() {
        rows.push(key, &[value]);
        scan.advance()?;
    }
    Ok(rows)
}

/// Clones share their rows.
#[derive(Clone, Default)]
pub struct MemoryTable(Arc<RwLock<Arena>>);

impl MemoryTable {
    pub fn holding(rows: Rows) -> Self {
        Self(Arc::new(RwLock::new(Arena { rows, ..Arena::default() })))
    }

    pub fn copy_of(table: &dyn Table) -> Result<Self> {
        Ok(Self::holding(collect(&mut *table.scan(&[], super::END, None)?)?))
    }

    pub fn insert(&self, rows: &Rows) {
        self.0.write().rows.append(rows);
    }

    /// Lays the rows out in order, while they are in the CPU's cache, for a table that is complete.
    pub fn lay_out(&self) {
        let mut arena = self.0.write();
        arena.sort();
        let mut rows = Rows::with_capacity(arena.order.len(), arena.rows.bytes.len());
        for (key, value) in arena.order.iter().filter_map(|&at| arena.rows.get(at as usize)) {
            rows.push(key, &[value]);
        }
        *arena = Arena { order: (0..rows.len() as u32).collect(), ordered: rows.len(), rows };
    }

    fn sorted(&self) -> RwLockReadGuard<'_, Arena> {
        let arena = self.0.read();
        if arena.ordered == arena.rows.len() {
            return arena;
        }
        drop(arena);
        let mut arena = self.0.write();
        arena.sort();
        RwLockWriteGuard::downgrade(arena)
    }

    /// Those of the rows with these numbers that are in the range. Rows are numbered as they were
    /// inserted, until they are laid out.
    pub fn pick(&self, mut numbers: Vec<u32>, from: &[u8], to: &[u8]) -> MemoryScan {
        let all = &self.0.read().rows;
        numbers.retain(|&at| (from..to).contains(&all.key(at as usize)));
        numbers.sort_unstable_by_key(|&at| (all.key(at as usize), at));
        numbers.dedup_by_key(|at| all.key(*at as usize));
        let mut rows = Rows::with_capacity(numbers.len(), 256 * numbers.len());
        numbers
            .iter()
            .filter_map(|&at| all.get(at as usize))
            .for_each(|(key, value)| rows.push(key, &[value]));
        MemoryScan { rows, at: 0, rest: None }
    }

    /// `None` if the range is empty.
    pub fn range(&self, from: &[u8], to: &[u8]) -> Option<MemoryScan> {
        let rows = self.sorted().copy(|key| key < from, to, FIRST_BATCH);
        let rest = (rows.len() == FIRST_BATCH).then(|| (self.clone(), to.to_vec()));
        (rows.len() > 0).then_some(MemoryScan { rows, at: 0, rest })
    }
}

impl Table for MemoryTable {
    fn write(&self, rows: &Rows, _: LaneId, _: Offset) -> Result<()> {
        self.insert(rows);
        Ok(())
    }

    fn scan(&self, from: &[u8], to: &[u8], _: Option<&[u8]>) -> Result<Box<dyn Scan + '_>> {
        Ok(Box::new(self.range(from, to).unwrap_or_default()))
    }

    fn prune(&self, sieve: Sieve) -> Result<()> {
        let mut arena = self.0.write();
        arena.sort();
        // The sieve may read the table.
        let arena = RwLockWriteGuard::downgrade_to_upgradable(arena);
        let all =
            MemoryScan { rows: arena.copy(|_| false, super::END, arena.order.len()), at: 0, rest: None };
        let rows = collect(&mut sieve.over(all))?;
        let mut arena = RwLockUpgradableReadGuard::upgrade(arena);
        *arena = Arena { rows, ..Arena::default() };
        arena.sort();
        Ok(())
    }
}

#[derive(Default)]
pub struct MemoryScan {
    rows: Rows,
    at: usize,
    /// The table and the end of the range, if it may have more.
    rest: Option<(MemoryTable, Vec<u8>)>,
}

impl Scan for MemoryScan {
    fn row(&self) -> Option<(&[u8], &[u8])> {
        self.rows.get(self.at)
    }

    fn advance(&mut self) -> Result<()> {
        self.at += 1;
        if self.at == self.rows.len()
            && let Some((table, to)) = self.rest.take()
        {
            let (last, most) = (self.rows.key(self.at - 1), LARGEST_BATCH.min(4 * self.at));
            let rows = table.0.read().copy(|key| key <= last, &to, most);
            *self = Self { rest: (rows.len() == most).then_some((table, to)), rows, at: 0 };
        }
        Ok(())
    }
}
