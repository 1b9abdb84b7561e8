//! The spare copies on this disk: batches that it has taken because their author's partner was late.
//!
//! They are stored like any other, so whatever asks the disk finds them. But they are given up within seconds, and each change
//! of a node report goes to every node. So the node report leaves them out while nothing can depend on them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use plait_model::{LaneId, Offset, Ranges};
use plait_protocol::{Now, ms};

use super::context::Context;

/// Those that are left this long after a lane's last one count as ordinary copies.
const SPARE_FOR: Duration = ms(15_000);

#[derive(Default)]
struct OfLane {
    all: Ranges,
    /// Those of the last [`SPARE_FOR`], and when each came.
    recent: VecDeque<(Range<Offset>, Now)>,
}

#[derive(Default)]
pub struct Spares(BTreeMap<LaneId, OfLane>);

impl Spares {
    pub fn iter(&self) -> impl Iterator<Item = (LaneId, &Ranges)> {
        self.0.iter().map(|(&lane, it)| (lane, &it.all))
    }

    pub fn has(&self, lane: LaneId) -> bool {
        self.0.contains_key(&lane)
    }

    pub fn forget(&mut self, lane: LaneId, range: Range<Offset>) {
        self.0.entry(lane).and_modify(|it| it.all.remove(range));
    }

    pub fn tick(&mut self, now: Now) {
        self.0.retain(|_, it| {
            while it.recent.pop_front_if(|(_, since)| now > *since + SPARE_FOR).is_some() {}
            !it.recent.is_empty() && !it.all.is_empty()
        });
    }
}

impl Context {
    /// A copy of these batches is about to be stored.
    pub fn note_copy(&mut self, lane: LaneId, range: Range<Offset>, is_spare: bool) {
        if !is_spare {
            self.disk.spares.forget(lane, range);
        } else if !self.disk.holds(lane, &range) && !self.disk.is_writing(lane, &range) {
            let of_lane = self.disk.spares.0.entry(lane).or_default();
            of_lane.all.insert(range.clone());
            of_lane.recent.push_back((range, self.io.now));
        }
    }

    /// The spare copies that the node report leaves out. One that no cut has is listed before its author can count as down.
    pub fn unlisted(&self) -> impl Iterator<Item = (LaneId, Range<Offset>)> {
        let is_minded = |lane| self.cluster.directory.is_authored(lane) && !self.is_draining();
        self.disk.spares.0.iter().filter(move |(lane, _)| is_minded(**lane)).flat_map(move |(&lane, it)| {
            let can_wait = move |(range, since): &&(Range<Offset>, Now)| {
                range.end <= self.cuts.known.upto(lane) || self.now() < *since + self.pace().suspicion * 3 / 4
            };
            let ranges =
                it.recent.iter().filter(can_wait).flat_map(|(range, _)| it.all.within(range.clone()));
            ranges.map(move |range| (lane, range))
        })
    }
}
