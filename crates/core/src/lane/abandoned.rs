//! The lanes that this process has given up, until their unsealed batches are off its disk.
//!
//! It never sealed those, so nobody was told that they are saved. Meanwhile it stays their primary, and so ships only what
//! is sealed. Afterwards the site treats such a lane like one of an earlier process.

use std::collections::BTreeMap;

use plait_model::disk::Job;
use plait_model::{LaneId, Offset, Ranges};

use super::primary::Primaries;
use super::tails;
use super::terms::TermKeeper;
use crate::ship::shipper::Head;
use crate::state::context::Context;

#[derive(PartialEq)]
enum Stage {
    Writing,
    Truncating,
}

#[derive(Default)]
pub struct Abandoned {
    lanes: BTreeMap<LaneId, Stage>,
    /// How far another primary may have counted this disk's copy of each of the node's lanes.
    counted: BTreeMap<LaneId, Offset>,
    /// How far each lane was sealed when the process gave it up.
    ends: BTreeMap<LaneId, Offset>,
}

impl Abandoned {
    pub fn add(&mut self, primaries: &mut Primaries, lane: LaneId) {
        if let Some(primary) = primaries.get_mut(lane) {
            primary.drop_unsealed();
            self.ends.insert(lane, primary.sealed());
        }
        self.lanes.insert(lane, Stage::Writing);
    }

    /// From where on it has discarded the lane, and has not got it back from another node.
    pub fn discarded_from(&self, primaries: &Primaries, lane: LaneId) -> Option<Offset> {
        self.ends.get(&lane).map(|&end| primaries.get(lane).map_or(end, |primary| primary.next().max(end)))
    }

    /// Whether the disk may confirm a second copy that goes up to `end`.
    pub fn takes_copy(&mut self, cx: &Context, lane: LaneId, end: Offset) -> bool {
        if lane.author() == cx.me() {
            self.counted.entry(lane).and_modify(|it| *it = end.max(*it)).or_insert(end);
        }
        self.lanes.get(&lane) != Some(&Stage::Truncating)
    }

    pub fn tick(&mut self, cx: &mut Context, primaries: &Primaries) {
        for (&lane, stage) in self.lanes.iter_mut().filter(|(_, stage)| **stage == Stage::Writing) {
            if cx.disk().writing().all(|(written, _)| written != lane) {
                let sealed = primaries.get(lane).map_or(0, Head::sealed).max(tails::settled(cx, lane));
                let from = self.counted.get(&lane).map_or(sealed, |&end| end.max(sealed));
                cx.submit(Job::Truncate { lane, from });
                *stage = Stage::Truncating;
            }
        }
    }

    pub fn truncated(
        &mut self,
        cx: &mut Context,
        (primaries, terms): (&mut Primaries, &mut TermKeeper),
        lane: LaneId,
        ranges: &Ranges,
    ) {
        tails::note_discarded(cx, lane, ranges);
        self.lanes.remove(&lane);
        primaries.give_up_own(lane);
        terms.end_lane(cx, lane);
    }
}
