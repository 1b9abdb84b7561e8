//! A truncation through an open file lets the appends under it be freed, so they must not show again if it turns void.

use std::sync::Arc;

use plait_model::{Change, OrderKey, Position};

use crate::compat::truncations::{Starts, is_overtaken};
use crate::record::Record;
use crate::version::Version;

/// A truncation through an open file that takes the bytes of some earlier appends even if it is void.
#[derive(Clone, Debug, PartialEq)]
pub struct Emptying {
    pub key: OrderKey,
    born: OrderKey,
    seen: Arc<Vec<Position>>,
    /// It starts over a file that has been rewritten since `born`.
    is_overtaken: bool,
}

impl Emptying {
    pub fn takes(&self, record: &Record) -> bool {
        record.key < self.key && record.is_among(&self.seen)
    }
}

/// Gathers them on the way down a path's records.
#[derive(Default)]
pub struct Truncations {
    all: Vec<Emptying>,
    starts: Starts,
}

impl Truncations {
    /// Takes a record that is neither masked nor a rename. True if it shows one to be void, so that the bytes of
    /// `below` may not stand.
    pub fn pass(&mut self, record: &Record, below: Option<&Version>) -> bool {
        if matches!(record.change, Change::Rewrite) {
            let places = self.starts.overtaken_by(record.key);
            places.iter().for_each(|&place| self.all[place].is_overtaken = true);
            return !places.is_empty();
        }
        let Some((born, seen)) = record.to_file.zip(record.seen.clone()) else { return false };
        self.starts.add(record, self.all.len());
        self.all.push(Emptying { key: record.key, born, seen, is_overtaken: false });
        below.is_some_and(|below| below.has_ended(born) || is_overtaken(record, &below.state.shape))
    }

    /// `start` has the floor and the mask that the way down has ended with.
    pub fn into_void(mut self, start: &Version) -> Vec<Emptying> {
        self.all.retain(|it| it.is_overtaken || start.has_ended(it.born));
        self.all
    }
}
