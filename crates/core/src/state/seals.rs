//! What the batches beyond a gap say of how far their lane was sealed.
//!
//! A crash can tear a batch and leave later ones, but only those that were written along with it. If one of them
//! [follows](plait_model::batch::BatchIndex::follows) it, or was made after it was sealed, the gap is lost data.

use std::collections::BTreeMap;
use std::ops::Range;

use plait_model::batch::Outline;
use plait_model::disk::{Job, JobId};
use plait_model::{LaneId, Offset};
use plait_protocol::wire::round::Seal;

use super::context::Context;

const READ_BYTES: usize = 1 << 20;

#[derive(Default)]
struct Stray {
    /// The node's last range of the lane, as far as it has been read.
    read: Range<Offset>,
    sealed: Option<Offset>,
    job: Option<JobId>,
}

#[derive(Default)]
pub struct Seals(BTreeMap<LaneId, Stray>);

impl Context {
    /// The last range of each of the site's lanes in which the disk has a gap beyond the cut. A live author knows best.
    fn strays(&self) -> impl Iterator<Item = (LaneId, Range<Offset>)> {
        let own = self.disk.held.iter().filter(|(lane, _)| lane.author().site == self.me.site);
        let last = own.filter_map(|(&lane, held)| Some((lane, held.iter().next_back()?)));
        last.filter(|(lane, last)| {
            last.start > self.cuts.known.upto(*lane) && !self.cluster.directory.is_authored(*lane)
        })
    }

    pub fn seals(&self) -> BTreeMap<LaneId, Seal> {
        let seal = |(lane, last): (LaneId, Range<Offset>)| match self.seals.0.get(&lane) {
            Some(stray) if stray.read == last => (lane, stray.sealed.map_or(Seal::Unstated, Seal::Upto)),
            _ => (lane, Seal::Unread),
        };
        self.strays().map(seal).collect()
    }

    /// Those that are stated, once all have been read.
    pub fn stated_seals(&self) -> Option<BTreeMap<LaneId, Offset>> {
        let stated = |(lane, seal)| match seal {
            Seal::Unread => Some(None),
            Seal::Unstated => None,
            Seal::Upto(sealed) => Some(Some((lane, sealed))),
        };
        self.seals().into_iter().filter_map(stated).collect()
    }

    /// The disk has answered a job, which may be one of [`Self::read_seals`].
    pub fn seals_read(&mut self, job: JobId, outlines: &[Outline]) {
        self.seals.outlines_read(job, outlines);
    }

    pub fn read_seals(&mut self) {
        let strays: BTreeMap<_, _> = self.strays().collect();
        let is_current =
            |last: &Range<Offset>, read: &Range<Offset>| last.start == read.start && read.end <= last.end;
        self.seals.0.retain(|lane, stray| strays.get(lane).is_some_and(|last| is_current(last, &stray.read)));
        for (lane, last) in strays {
            let new = || Stray { read: last.start..last.start, ..Stray::default() };
            let stray = self.seals.0.entry(lane).or_insert_with(new);
            if stray.job.is_none() && stray.read.end < last.end {
                let range = stray.read.end..last.end;
                let id = self.next_id();
                self.seals.0.entry(lane).or_default().job = Some(id);
                self.submit(Job::ReadOutlines { id, lane, range, budget: READ_BYTES });
            }
        }
    }
}

impl Seals {
    pub fn outlines_read(&mut self, job: JobId, outlines: &[Outline]) {
        let Some(stray) = self.0.values_mut().find(|stray| stray.job == Some(job)) else { return };
        stray.job = None;
        if let Some(last) = outlines.last() {
            stray.read.end = last.header.end();
            stray.sealed = last.decode().ok().and_then(|index| index.follows.or(index.sealed));
        }
    }
}
