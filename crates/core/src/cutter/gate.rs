//! Keeps the cut from running ahead of the index, without letting any one replica hold it back.
//!
//! At a large site only some replicas report each lane, so the reports grow with the lanes alone.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::{LaneId, NodeId, Offset};
use plait_protocol::Now;
use plait_protocol::wire::round::Offer;
use rustc_hash::FxHashMap;

use crate::state::sets::Sets;

#[derive(Default)]
pub struct Gate {
    /// How far half of the replicas had each lane in the last round.
    halves: FxHashMap<LaneId, Offset>,
    held: BTreeMap<LaneId, Held>,
}

/// A lane that is sealed beyond what the gate allows.
struct Held {
    sealed: Offset,
    allowed: Offset,
    /// When `allowed` last moved.
    since: Now,
}

pub struct Limits {
    limits: FxHashMap<LaneId, Offset>,
    sets: Sets,
    /// How many nodes of each set have reported.
    counts: Vec<usize>,
    /// The next round will allow more, even if no replica moves.
    pub will_rise: bool,
}

impl Limits {
    pub fn of(&self, lane: LaneId) -> Offset {
        match self.counts[self.sets.of_lane(lane)] {
            0 => Offset::MAX,
            _ => self.limits.get(&lane).copied().unwrap_or(0),
        }
    }
}

impl Gate {
    /// A lane may go as far as seven replicas in eight have it, or as half of them had it a round ago.
    pub fn limits<'a>(
        &mut self,
        sets: Sets,
        replicas: impl Iterator<Item = (NodeId, &'a [(LaneId, Offset)])>,
    ) -> Limits {
        let (mut by_lane, mut counts) =
            (FxHashMap::<LaneId, Vec<Offset>>::default(), vec![0usize; sets.count()]);
        for (node, indexed) in replicas {
            counts[sets.of_node(node)] += 1;
            // The node may go by another topology.
            let own = indexed.iter().filter(|&&(lane, _)| sets.of_lane(lane) == sets.of_node(node));
            own.for_each(|&(lane, upto)| by_lane.entry(lane).or_default().push(upto));
        }
        let (mut limits, mut will_rise) = (std::mem::take(&mut self.halves), false);
        for (lane, mut offsets) in by_lane {
            offsets.sort_unstable_by(|a, b| b.cmp(a));
            let count = counts[sets.of_lane(lane)];
            let reached_by = |replicas: usize| offsets.get(replicas - 1).copied().unwrap_or(0);
            let (half, limit) = (reached_by(count.div_ceil(2)), limits.entry(lane).or_default());
            *limit = reached_by(count - count / 8).max(*limit);
            will_rise |= half > *limit;
            self.halves.insert(lane, half);
        }
        Limits { limits, sets, counts, will_rise }
    }

    /// Takes in a round's offers, each with how far it was allowed.
    pub fn note_held(&mut self, now: Now, offers: &[(&Offer, Offset)]) {
        let held = |&(offer, allowed): &(&Offer, Offset)| {
            let unmoved = self.held.get(&offer.lane).filter(|held| held.allowed == allowed);
            (offer.lane, Held { sealed: offer.upto, allowed, since: unmoved.map_or(now, |held| held.since) })
        };
        self.held = offers.iter().filter(|(offer, allowed)| offer.upto > *allowed).map(held).collect();
    }

    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    /// The lanes that have stood still at the gate for longer than `patience`, and how far they are sealed.
    pub fn overdue(&self, now: Now, patience: Duration) -> Vec<(LaneId, Offset)> {
        let overdue = self.held.iter().filter(|(_, held)| now > held.since + patience);
        overdue.map(|(&lane, held)| (lane, held.sealed)).collect()
    }
}
