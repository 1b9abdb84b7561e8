//! The truncations to nothing that releases up to 0.8.0 stored for open files. They keep their meaning, and none beats a rewrite.
//!
//! Two need no rule of their own: a plain truncation, and [`Amendment::Empty`], which is its copy with `seen`.

use std::collections::BTreeMap;

use plait_model::change::Amendment;
use plait_model::{Change, OrderKey};

use crate::fold::Shape;
use crate::record::Record;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OldTruncation {
    /// Of 0.5.0 to 0.7.0. The appends below it are freed unless the replica has a record that makes it void.
    Clear,
    /// Of 0.8.0, by a writer at offsets. A rewrite that it had not seen makes it void, and only its copy with `seen` frees appends.
    StartOver,
}

impl OldTruncation {
    pub fn of(change: &Change) -> Option<Self> {
        match change {
            Change::ToFile { amendment: Amendment::Clear, .. } => Some(Self::Clear),
            Change::ToFile { amendment: Amendment::StartOver { .. }, .. } => Some(Self::StartOver),
            _ => None,
        }
    }
}

/// What the record names as its file's beginning, if it starts that over.
fn starts_over(record: &Record) -> Option<OrderKey> {
    record.to_file.filter(|_| record.old_truncation == Some(OldTruncation::StartOver))
}

/// Whether the record starts over a file that has been rewritten meanwhile.
pub fn is_overtaken(record: &Record, shape: &Shape) -> bool {
    starts_over(record).is_some_and(|born| shape.file.is_rewritten_since(born))
}

/// The records that start a file over, by where that began, on the way down to a rewrite that makes them void.
#[derive(Default)]
pub struct Starts(BTreeMap<OrderKey, Vec<usize>>);

impl Starts {
    /// Remembers the record under the caller's number, if it is one.
    pub fn add(&mut self, record: &Record, number: usize) {
        if let Some(born) = starts_over(record) {
            self.0.entry(born).or_default().push(number);
        }
    }

    /// Takes out the numbers of those that a rewrite with this key makes void.
    pub fn overtaken_by(&mut self, rewrite: OrderKey) -> Vec<usize> {
        self.0.extract_if(..rewrite, |_, _| true).flat_map(|(_, numbers)| numbers).collect()
    }
}
