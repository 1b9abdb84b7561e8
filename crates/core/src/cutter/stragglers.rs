//! How long each held-back log has stood at its position.

use std::collections::BTreeMap;

use plait_model::{Cut, LaneCut, LaneId, LogId, Offset};
use plait_protocol::Now;

/// A log that is held back, and where.
pub type Hold = (LaneId, LogId, Offset);

pub fn holds(cut: &Cut) -> impl Iterator<Item = Hold> {
    cut.lanes.iter().flat_map(|(&lane, cut)| cut.held.iter().map(move |(&log, &at)| (lane, log, at)))
}

#[derive(Default)]
pub struct Stragglers {
    since: BTreeMap<Hold, Now>,
    last: Cut,
}

impl Stragglers {
    pub fn note(&mut self, now: Now, cut: &Cut) {
        only_in(&self.last, cut, |hold| _ = self.since.remove(&hold));
        only_in(cut, &self.last, |hold| _ = self.since.insert(hold, now));
        self.last = cut.clone();
    }

    pub fn since(&self, now: Now, hold: Hold) -> Now {
        self.since.get(&hold).copied().unwrap_or(now)
    }
}

fn only_in(cut: &Cut, other: &Cut, mut visit: impl FnMut(Hold)) {
    let nothing = LaneCut::default();
    for (&lane, ours) in cut.lanes.differing(&other.lanes) {
        let theirs = other.lanes.get(&lane).unwrap_or(&nothing);
        ours.held.differing(&theirs.held).for_each(|(&log, &at)| visit((lane, log, at)));
    }
}
