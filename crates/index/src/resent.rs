//! Puts [resent writes](plait_model::resend) where they apply among a file's own.
//!
//! A resend is stored under its own key, and masks, snapshots and pruning go by that. Only the fold takes it apart. The
//! records that its writes sort in among are a *run* with it, which is sorted and applied as a whole.

use plait_model::OrderKey;
use rustc_hash::FxHashMap;

use crate::conditions;
use crate::error::Result;
use crate::fold::{self, Shape};
use crate::history::Reader;
use crate::record::Record;
use crate::version::Version;

/// For each resend of a path, newest first: its key, and the lowest key that it or a later one sorts in at.
#[derive(Default)]
pub struct Runs(Vec<(OrderKey, OrderKey)>);

impl Runs {
    /// Takes the next record that applies, on the way down.
    pub fn pass(&mut self, record: &Record) {
        let low = match &record.resend {
            Some(writes) => writes.keys().fold(record.key, OrderKey::min),
            None if record.binding().is_some() => OrderKey::default(),
            None => return,
        };
        self.0.push((record.key, self.lowest().map_or(low, |later| later.min(low))));
    }

    pub fn lowest(&self) -> Option<OrderKey> {
        self.0.last().map(|&(_, low)| low)
    }

    /// Takes the next record on the way up, and raises the `highest` first key so far. Says whether a run may end with
    /// it, since nothing above sorts in below that key.
    pub fn may_end_with(&mut self, record: &Record, highest: &mut Option<OrderKey>) -> bool {
        self.0.pop_if(|(key, _)| *key == record.key);
        *highest =
            record.resend.as_ref().map_or(Some(record.key), |writes| writes.keys().max()).max(*highest);
        self.lowest().is_none_or(|low| Some(low) > *highest)
    }
}

impl Reader<'_> {
    /// Takes whole runs and other records of `version` that follow `shape`, oldest first, and gives them in the order in
    /// which they apply. A write that comes twice applies once, and stands for both copies.
    pub fn arrange(
        &self,
        name: &[u8],
        version: &Version,
        mut shape: Shape,
        mut records: Vec<Record>,
    ) -> Result<Vec<Record>> {
        if records.iter().all(|record| record.resend.is_none() && record.binding().is_none()) {
            return Ok(records);
        }
        records.retain(|record| !conditions::is_beaten(record, version.base.as_ref()));
        conditions::put_first(&mut records);
        let put = version.base.as_ref().filter(|base| base.applies).map(|base| base.key);
        // Each with the number of its stretch. No write passes from one to another.
        let mut all: Vec<(usize, Record)> = Vec::with_capacity(records.len());
        let (mut stretch, mut places) = (0, FxHashMap::default());
        for record in records {
            if version.is_void(&record, &shape) {
                all.push((stretch, record));
                continue;
            }
            let began = shape.file.began;
            shape.apply(&record);
            let begins = shape.file.began != began || fold::sets_history(&record, began);
            if (begins && record.resend.is_none()) || Some(record.key) < put {
                for write in record.into_writes(self.table, name, self.sight.lost)? {
                    places.insert(write.order, all.len());
                    all.push((stretch + 1, write));
                }
                stretch += 2;
                continue;
            }
            for write in record.into_writes(self.table, name, self.sight.lost)? {
                let place = *places.entry(write.order).or_insert(all.len());
                match all.get_mut(place).filter(|_| write.is_resent) {
                    Some((_, first)) => first.add_copy(&write),
                    None => all.push((stretch, write)),
                }
            }
        }
        all.sort_by_key(|(stretch, record)| (*stretch, record.order));
        let mut all: Vec<_> = all.into_iter().map(|(_, record)| record).collect();
        // A follower's place in the file is a key, so the put gets one below those of the writes that it has missed.
        let mut next = None;
        for record in all.iter_mut().rev() {
            if let Some(next) = next.filter(|&next| !record.is_resent && next <= record.order) {
                record.order = before(next);
            }
            next = Some(record.order);
        }
        Ok(all)
    }
}

/// A key right below this one.
pub fn before(OrderKey { time, session }: OrderKey) -> OrderKey {
    OrderKey { time: time.saturating_sub((session == 0).into()), session: session.wrapping_sub(1) }
}
