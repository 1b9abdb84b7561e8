//! Which paths may have been written through an open file. A write to any other needs no look at its path.
//! Each mark is a bit that many paths share, and a row that brings it back after a restart.

use crate::error::Result;
use crate::key;
use crate::table::{Cursor, Rows, Table};

const BITS: u32 = 1 << 24;

/// Takes no memory until it has a mark.
#[derive(Default)]
pub struct Marks(Vec<u8>);

fn bit(name: &[u8]) -> u32 {
    xxhash_rust::xxh3::xxh3_64(name) as u32 % BITS
}

impl Marks {
    pub fn of(table: &dyn Table) -> Result<Self> {
        let (mut marks, mut cursor) =
            (Self::default(), Cursor::range(table, key::MARKS, key::past(key::MARKS))?);
        while let Some((row, _)) = cursor.row() {
            marks.set(key::parse_mark(row)? % BITS);
            cursor.advance()?;
        }
        Ok(marks)
    }

    pub fn has(&self, name: &[u8]) -> bool {
        let is_set = |bit: u32| self.0[bit as usize / 8] & (1 << (bit % 8)) != 0;
        !self.0.is_empty() && is_set(bit(name))
    }

    /// Adds the row for a mark that is new. It is [`Self::add`]ed once that is stored.
    pub fn store(&self, rows: &mut Rows, name: &[u8]) {
        if !self.has(name) {
            rows.push(&key::mark(bit(name)), &[]);
        }
    }

    pub fn add(&mut self, name: &[u8]) {
        self.set(bit(name));
    }

    fn set(&mut self, bit: u32) {
        if self.0.is_empty() {
            self.0 = vec![0; BITS as usize / 8];
        }
        self.0[bit as usize / 8] |= 1 << (bit % 8);
    }
}
