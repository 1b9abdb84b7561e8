//! Finds the held-back logs that wait, directly or through others, for the rest of a lane that has ended.
//!
//! They stay in every cut as they are, with their bytes. But nothing waits for them any longer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use plait_model::{Cut, LaneId, LogId, Offset, Position};
use plait_protocol::wire::round::{Need, NeedKind};

use super::roster::Roster;
use super::sites::Sites;
use super::status::first_needs;
use crate::state::context::Context;

pub type Logs = BTreeSet<(LaneId, LogId)>;

/// The ends of all that `need` names and `cut` lacks. A lane's own end has the log zero.
fn causes(need: &Need, cut: &Cut) -> Vec<Position> {
    let mut causes = need.deps.positions.clone();
    for (&lane, theirs) in need.deps.whole.iter().flat_map(|whole| whole.lanes.differing(&cut.lanes)) {
        let held = cut.lanes.get(&lane).into_iter().flat_map(|ours| ours.held.keys().copied());
        causes.extend(held.chain([0]).map(|log| Position { lane, log, end: theirs.reach(log) }));
    }
    causes.retain(|&cause| !cut.contains(cause));
    causes
}

/// The reports must be those of a thorough round.
pub fn find(cx: &Context, roster: &Roster, sites: &Sites, cut: &Cut) -> Logs {
    let ended = &cx.topology().ended;
    if ended.is_empty() {
        return Logs::new();
    }
    let shown = |lane| sites.others.values().map(|it| it.cut.upto(lane)).fold(cut.upto(lane), Offset::max);
    let (mut found, mut readers) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (log @ (lane, _), need) in first_needs(roster, cut) {
        found.extend((need.kind == NeedKind::Unfinished && ended.contains(&lane)).then_some(log));
        for cause in causes(need, cut) {
            match ended.contains(&cause.lane) && cause.end > shown(cause.lane) {
                true => found.push(log),
                false => readers.entry((cause.lane, cause.log)).or_default().push(log),
            }
        }
    }
    let mut stranded = Logs::new();
    while let Some(log) = found.pop() {
        stranded.insert(log);
        found.extend(readers.remove(&log).into_iter().flatten());
    }
    stranded
}

/// `cut` as if it held none of the `logs` back. That is not closed.
pub fn released(cut: &Arc<Cut>, logs: &Logs) -> Arc<Cut> {
    let mut cut = cut.clone();
    for &(lane, log) in logs {
        let lane = Arc::make_mut(&mut cut).lanes.entry(lane).or_default();
        lane.raise(log, lane.upto);
    }
    cut
}
