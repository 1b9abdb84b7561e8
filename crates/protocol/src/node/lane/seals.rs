//! What the batches beyond a gap say of how far their lane was sealed, and which containers they write.
//!
//! A crash can tear a batch and leave later ones, but those were made while it was unsealed. If one of them was made
//! after it was sealed, it was acknowledged, and the gap is lost data.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use plait_model::batch::Outline;
use plait_model::disk::{Job, JobId};
use plait_model::{Container, LaneId, Offset};

use crate::node::context::Context;
use crate::wire::round::Seal;

const READ_BYTES: usize = 1 << 20;

#[derive(Default)]
struct Stray {
    /// A range of the lane, as far as it has been read.
    read: Range<Offset>,
    sealed: Option<Offset>,
    containers: BTreeSet<Container>,
    job: Option<JobId>,
}

#[derive(Default)]
pub struct Seals(BTreeMap<(LaneId, Offset), Stray>);

impl Context {
    /// The ranges that follow a gap beyond the cut, in the site's lanes and in those of nodes that are gone. A live author
    /// knows best.
    fn strays(&self) -> impl Iterator<Item = (LaneId, Range<Offset>)> {
        let beyond = self.disk.held.iter().flat_map(|(&lane, held)| {
            let upto = self.cuts.known.upto(lane);
            held.iter().rev().take_while(move |range| range.start > upto).map(move |range| (lane, range))
        });
        beyond.filter(|&(lane, _)| {
            (lane.author().site == self.me.site || self.topology.member(lane.author()).is_none())
                && !self.directory.is_authored(lane)
        })
    }

    /// What the last range says in each of the site's lanes.
    pub fn seals(&self) -> BTreeMap<LaneId, Seal> {
        let mut seals = BTreeMap::new();
        for (lane, range) in self.strays().filter(|(lane, _)| lane.author().site == self.me.site) {
            let said = |stray: &Stray| stray.sealed.map_or(Seal::Unstated, Seal::Upto);
            seals.entry(lane).or_insert(self.seals.if_read(lane, &range).map_or(Seal::Unread, said));
        }
        seals
    }

    /// The containers of the records beyond gaps, once all have been read.
    pub fn containers_beyond_gaps(&self) -> Option<BTreeSet<(LaneId, Container)>> {
        let mut all = BTreeSet::new();
        for (lane, range) in self.strays() {
            all.extend(self.seals.if_read(lane, &range)?.containers.iter().map(|it| (lane, it.clone())));
        }
        Some(all)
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

    pub fn read_seals(&mut self) {
        let ends: BTreeMap<_, _> =
            self.strays().map(|(lane, range)| ((lane, range.start), range.end)).collect();
        self.seals.0.retain(|key, stray| ends.get(key).is_some_and(|&end| stray.read.end <= end));
        for (key @ (lane, start), end) in ends {
            let stray =
                self.seals.0.entry(key).or_insert_with(|| Stray { read: start..start, ..Stray::default() });
            if stray.job.is_none() && stray.read.end < end {
                let range = stray.read.end..end;
                let id = self.next_id();
                self.seals.0.entry(key).or_default().job = Some(id);
                self.submit(Job::ReadOutlines { id, lane, range, budget: READ_BYTES });
            }
        }
    }
}

impl Seals {
    fn if_read(&self, lane: LaneId, range: &Range<Offset>) -> Option<&Stray> {
        self.0.get(&(lane, range.start)).filter(|stray| stray.read == *range)
    }

    pub fn outlines_read(&mut self, job: JobId, outlines: &[Outline]) {
        let Some(stray) = self.0.values_mut().find(|stray| stray.job == Some(job)) else { return };
        stray.job = None;
        for outline in outlines {
            let index = outline.decode().ok();
            let chunks = index.iter().flat_map(|index| &index.chunks);
            stray.containers.extend(chunks.filter_map(|chunk| Container::try_from(chunk.container).ok()));
            stray.read.end = outline.header.end();
            stray.sealed = index.and_then(|index| index.sealed);
        }
    }
}
