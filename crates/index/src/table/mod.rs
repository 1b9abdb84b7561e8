//! An ordered table of rows that never change, in memory or on disk.

mod disk;
mod memory;
mod sieve;

use std::collections::BTreeMap;

use plait_model::{LaneId, Offset};

pub use self::disk::DiskTable;
pub use self::memory::MemoryTable;
pub use self::sieve::Sieve;
use crate::error::Result;
use crate::key;

/// How far each lane has been applied.
pub type Frontier = BTreeMap<LaneId, Offset>;

/// A point in the life of one table, whose frontier only grows.
pub type Progress = u128;

pub fn progress(frontier: &Frontier) -> Progress {
    frontier.values().map(|&upto| Progress::from(upto)).sum()
}

/// Above every key: a container's name is UTF-8, which never uses this byte.
pub const END: &[u8] = &[0xff];
/// Rows stepped over before a cursor seeks instead.
const STEPS: usize = 16;

/// About the memory that rows take in a write buffer.
fn weight(rows: usize, bytes: usize) -> usize {
    bytes + 48 * rows
}

/// Keys and values back to back.
#[derive(Default)]
pub struct Rows {
    bytes: Vec<u8>,
    /// Where each row's key and value start.
    starts: Vec<(usize, usize)>,
}

impl Rows {
    pub fn with_capacity(rows: usize, bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), starts: Vec::with_capacity(rows) }
    }

    fn append(&mut self, other: &Rows) {
        let base = self.bytes.len();
        self.starts.extend(other.starts.iter().map(|(key, value)| (base + key, base + value)));
        self.bytes.extend_from_slice(&other.bytes);
    }

    fn key(&self, at: usize) -> &[u8] {
        let (key, value) = self.starts[at];
        &self.bytes[key..value]
    }

    /// Adds a row whose value is the parts of `value` joined.
    pub fn push(&mut self, key: &[u8], value: &[&[u8]]) {
        self.starts.push((self.bytes.len(), self.bytes.len() + key.len()));
        self.bytes.extend_from_slice(key);
        value.iter().for_each(|part| self.bytes.extend_from_slice(part));
    }

    pub fn len(&self) -> usize {
        self.starts.len()
    }

    pub fn weight(&self) -> usize {
        weight(self.len(), self.bytes.len())
    }

    pub fn get(&self, at: usize) -> Option<(&[u8], &[u8])> {
        let &(key, value) = self.starts.get(at)?;
        let end = self.starts.get(at + 1).map_or(self.bytes.len(), |next| next.0);
        Some((&self.bytes[key..value], &self.bytes[value..end]))
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        (0..).map_while(|at| self.get(at))
    }
}

/// Rows in the order of their keys, starting at the first.
pub trait Scan {
    /// The key and value, or `None` at the end.
    fn row(&self) -> Option<(&[u8], &[u8])>;
    fn advance(&mut self) -> Result<()>;
}

/// Takes names in ascending order.
type MayHave = dyn FnMut(&[u8]) -> Result<bool>;

/// The rows written after some point, and perhaps others.
pub struct Latest<'a> {
    pub rows: Box<dyn Scan + 'a>,
    /// Whether the rest of the table may have rows of a name.
    pub elsewhere: Box<MayHave>,
}

pub trait Table: Send + Sync {
    /// Adds all of `rows` or none. With them, the table has `lane` up to `to`.
    fn write(&self, rows: &Rows, lane: LaneId, to: Offset) -> Result<()>;

    /// Whether a write of up to so many rows and bytes would neither wait nor reorder what is there.
    fn is_ready_for(&self, _rows: usize, _bytes: usize) -> bool {
        true
    }

    /// The room that it takes on disk, or will at most once its buffers are written. A merge takes more for a while.
    fn stored_bytes(&self) -> u64 {
        0
    }

    /// The rows from `from` up to but not including `to`, at least those written before the call.
    /// `name` is given if all such keys have that name.
    fn scan(&self, from: &[u8], to: &[u8], name: Option<&[u8]>) -> Result<Box<dyn Scan + '_>>;

    /// It leaves the cache to readers.
    fn written_after(&self, _: Progress) -> Result<Latest<'_>> {
        Ok(Latest { rows: self.scan(&[], END, None)?, elsewhere: Box::new(|_| Ok(false)) })
    }

    /// Passes rows through `sieve`, all at once as readers and restarts see it. It may pass over the
    /// latest writes, each as a whole.
    fn prune(&self, sieve: Sieve) -> Result<()>;
}

/// A scan that can jump ahead.
pub struct Cursor<'a> {
    table: &'a dyn Table,
    scan: Box<dyn Scan + 'a>,
    to: Vec<u8>,
}

impl<'a> Cursor<'a> {
    pub fn range(table: &'a dyn Table, from: &[u8], to: Vec<u8>) -> Result<Self> {
        Ok(Self { table, scan: table.scan(from.min(&to), &to, None)?, to })
    }

    pub fn table(&self) -> &'a dyn Table {
        self.table
    }

    /// The rows of one path.
    pub fn name(table: &'a dyn Table, name: &[u8]) -> Result<Self> {
        Self::name_from(table, name, name)
    }

    pub fn name_from(table: &'a dyn Table, name: &[u8], from: &[u8]) -> Result<Self> {
        let to = key::past(name);
        Ok(Self { table, scan: table.scan(from, &to, Some(name))?, to })
    }

    pub fn row(&self) -> Option<(&[u8], &[u8])> {
        self.scan.row()
    }

    pub fn advance(&mut self) -> Result<()> {
        self.scan.advance()
    }

    /// Puts the row's name in `name`. False at the end.
    pub fn copy_name(&self, name: &mut Vec<u8>) -> bool {
        self.row().inspect(|(key, _)| key::name_of(key).clone_into(name)).is_some()
    }

    /// Moves past the rows here that start with `prefix`.
    pub fn skip_prefix(&mut self, prefix: &[u8]) -> Result<()> {
        for _ in 0..STEPS {
            if !self.row().is_some_and(|(key, _)| key.starts_with(prefix)) {
                return Ok(());
            }
            self.advance()?;
        }
        self.seek(&key::past(prefix))
    }

    /// Moves to the first row at or above `key`.
    pub fn seek(&mut self, key: &[u8]) -> Result<()> {
        self.scan = self.table.scan(key.min(&self.to), &self.to, None)?;
        Ok(())
    }
}
