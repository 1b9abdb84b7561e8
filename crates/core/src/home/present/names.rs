//! The names that this process has acknowledged writes to, until its published cut has those.

use std::collections::{BTreeMap, BTreeSet};

use plait_model::{CutName, LaneId, LogId, Offset, Position};
use plait_protocol::Now;
use plait_protocol::wire::unpublished::{Found, LastWrites, NameKey};
use rustc_hash::FxHashMap;

use crate::lane::written::Written;
use crate::round::voter::Voter;
use crate::state::context::Context;

/// Beyond this many keys in a lane, a write counts for its whole container. A site without a majority publishes nothing.
const MOST_KEYS: usize = 1 << 16;

#[derive(Default)]
struct Lane {
    keys: FxHashMap<NameKey, LastWrites>,
    /// The ends of the logs that may be held back for another site. No call waits for that.
    distant: BTreeMap<LogId, Offset>,
}

pub struct Names {
    /// When the process started.
    pub(super) since: Now,
    lanes: BTreeMap<LaneId, Lane>,
    /// The cut by which it last forgot.
    pruned_at: Option<CutName>,
}

impl Names {
    pub fn new(cx: &Context) -> Self {
        Self { since: cx.now(), lanes: BTreeMap::new(), pruned_at: None }
    }

    pub fn note(&mut self, Position { lane, log, end }: Position, written: Written) {
        let (lane, session) = (self.lanes.entry(lane).or_default(), written.session);
        if written.may_wait_for_another_site {
            lane.distant.insert(log, end);
        }
        for key in written.into_keys(lane.keys.len() >= MOST_KEYS) {
            let last = lane.keys.entry(key).or_insert(LastWrites { end, session, others_end: 0 });
            // A write that borrows is acknowledged after later ones.
            *last = match end >= last.end {
                true => LastWrites { end, session, others_end: last.end_without(session) },
                false if session == last.session => *last,
                false => LastWrites { others_end: last.others_end.max(end), ..*last },
            };
        }
    }

    pub fn prune(&mut self, cx: &Context, voter: &Voter) {
        let published = cx.cuts().published.as_ref();
        let Some((name, cut)) = published.filter(|(name, _)| self.pruned_at != Some(*name)) else { return };
        self.pruned_at = Some(*name);
        self.lanes.retain(|&id, Lane { keys, distant }| {
            distant.retain(|&log, end| cut.reach(id, log) < *end);
            let held = cut.lanes.get(&id).into_iter().flat_map(|lane| &lane.held);
            let awaited = held.filter(|(log, _)| !distant.contains_key(log) && !voter.is_stranded(id, **log));
            let shown = awaited.map(|(_, &reach)| reach).fold(cut.upto(id), Offset::min);
            keys.retain(|_, last| last.end > shown);
            !keys.is_empty() || !distant.is_empty()
        });
    }

    pub fn lanes(&self) -> impl Iterator<Item = LaneId> {
        self.lanes.keys().copied()
    }

    /// `None` until the node has caught up.
    pub fn find(&self, cx: &Context, keys: &BTreeSet<NameKey>) -> Option<Found> {
        let (name, _) = cx.cuts().published.as_ref()?;
        let hits = self.lanes.iter().flat_map(|(&id, lane)| {
            keys.iter().filter_map(move |key| Some((*key, id, *lane.keys.get(key)?)))
        });
        Some(Found { floors: [*name].into(), hits: hits.collect() })
    }
}
