//! The life of a lane: its author fills batches, keepers seal them at each site, and holders serve them.

pub mod author;
mod borrowed;
mod courier;
mod detour;
pub mod feeder;
mod flight;
pub mod holder;
mod intake;
pub mod keeper;
pub mod puller;
mod relief;
pub mod repair;
pub mod room;
pub mod scanner;
pub mod scout;
pub mod sealer;
pub mod seals;
pub mod shipper;
mod stretches;
pub mod tails;
pub mod tracker;
mod transit;

use std::ops::Range;

use plait_model::Offset;
use plait_model::batch::Batch;

use crate::wire::peer::Run;

/// A message carries batches up to about this size.
pub const RUN_BYTES: usize = 512 << 10;

/// The range of consecutive batches, of which there is at least one.
pub fn range_of(batches: &[Batch]) -> Range<Offset> {
    batches[0].header.start..batches[batches.len() - 1].header.end()
}

impl Run {
    /// `batches` are consecutive, and there is at least one.
    pub(crate) fn of(batches: &[Batch]) -> Self {
        let header = batches[0].header;
        Self {
            lane: header.lane,
            start: header.start,
            batches: batches.iter().map(|batch| batch.bytes.clone()).collect(),
        }
    }

    /// The batches up to the first that fails its checksums.
    pub fn verify(&self) -> Vec<Batch> {
        let mut start = self.start;
        let verify = |bytes| {
            Batch::parse_shipped(bytes, self.lane, start).ok().inspect(|batch| start = batch.header.end())
        };
        self.batches.iter().map_while(verify).collect()
    }
}
