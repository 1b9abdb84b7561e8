//! The paths of which history keeps something, each with the reach at which that may first die.

use std::collections::BTreeMap;

use bytes::Bytes;
use plait_model::history::Reach;
use plait_model::{Container, Time};

use super::scratch::Scratch;
use crate::error::Result;

/// A batch ends at this many paths.
const BATCH: usize = 4 << 10;

struct Batch {
    number: u64,
    paths: usize,
    earliest: Time,
}

pub struct Ageing {
    pub waiting: Scratch<u64>,
    /// Each container's last is the open one.
    batches: BTreeMap<Container, Vec<Batch>>,
    made: u64,
}

impl Ageing {
    pub fn new(waiting: Scratch<u64>) -> Self {
        Self { waiting, batches: BTreeMap::new(), made: 0 }
    }

    pub fn add(&mut self, container: &Container, name: &[u8], until: Time) {
        let batches = self.batches.entry(container.clone()).or_default();
        if batches.last().is_none_or(|open| open.paths == BATCH) {
            self.made += 1;
            batches.push(Batch { number: self.made, paths: 0, earliest: until });
        }
        let open = batches.last_mut().expect("one was just added");
        (open.paths, open.earliest) = (open.paths + 1, open.earliest.min(until));
        self.waiting.push(open.number, &(until, name));
    }

    /// Takes out the batches in which `reach` has passed something.
    pub fn reached(&mut self, reach: &Reach) -> Result<Vec<(Container, u64)>> {
        self.waiting.check()?;
        let mut reached = Vec::new();
        for (container, batches) in &mut self.batches {
            let due = batches.extract_if(.., |batch| batch.earliest <= reach.of(container));
            reached.extend(due.map(|batch| (container.clone(), batch.number)));
        }
        Ok(reached)
    }

    /// The paths of such a batch that are due. The others go on waiting.
    pub fn release(&mut self, (container, batch): (Container, u64), reach: &Reach) -> Result<Vec<Bytes>> {
        let mut paths: Vec<(Time, Bytes)> = self.waiting.read(batch)?;
        self.waiting.remove(batch);
        paths.sort_unstable();
        paths.dedup();
        let later = paths.split_off(paths.partition_point(|&(until, _)| until <= reach.of(&container)));
        // A pass adds paths in no order of time. In halves, each is read again only a few times.
        for half in later.chunks(later.len().div_ceil(2).max(BATCH / 16)) {
            self.made += 1;
            half.iter().for_each(|path| self.waiting.push(self.made, path));
            let closed = Batch { number: self.made, paths: BATCH, earliest: half[0].0 };
            self.batches.entry(container.clone()).or_default().insert(0, closed);
        }
        Ok(paths.into_iter().map(|(_, name)| name).collect())
    }
}
