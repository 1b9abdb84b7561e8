//! Finds copies that a node with ample room should take over from one whose disk is scarce.
//!
//! A write needs two machines with room, so an empty disk beside two full ones is of no use by itself. This only adds a
//! copy. The scarce node then has a surplus one, and gives that up by its own rules.

use std::collections::BTreeSet;
use std::ops::Range;

use plait_model::{LaneId, NodeId, Offset, Ranges};
use plait_protocol::wire::round::Room;

use crate::state::context::Context;

/// One step takes at most this part of the disk.
const STEP_PART: u64 = 16;

/// The next range to copy. Lanes take turns, so one that cannot be copied holds up no other.
pub fn next(cx: &Context, after: Option<LaneId>) -> Option<(LaneId, Range<Offset>)> {
    if cx.disk().room() != Room::Ample || !cx.is_caught_up() || cx.is_draining() {
        return None;
    }
    let scarce =
        cx.directory().listings().values().filter(|listing| listing.node_report.room == Room::Scarce);
    let lanes: BTreeSet<_> =
        scarce.flat_map(|listing| listing.node_report.holdings.keys().copied()).collect();
    let (done, due): (Vec<_>, Vec<_>) = lanes.into_iter().partition(|&lane| Some(lane) <= after);
    due.into_iter().chain(done).find_map(|lane| Some((lane, first_in(cx, lane)?)))
}

fn first_in(cx: &Context, lane: LaneId) -> Option<Range<Offset>> {
    let serves = |node: NodeId| node.site == cx.me().site && cx.is_active(node) && cx.directory().is_up(node);
    let others = cx.directory().holders(lane).filter(|&(node, _)| node != cx.me() && serves(node));
    let holders: Vec<(NodeId, &Ranges)> =
        others.chain(cx.disk().held.get(&lane).map(|own| (cx.me(), own))).collect();
    let floor = cx.floor().pledge.retained.floor.upto(lane);
    let runs = holders.iter().flat_map(|(_, held)| held.within(0..floor));
    let edges: Vec<_> =
        runs.flat_map(|run| [run.start, run.end]).collect::<BTreeSet<_>>().into_iter().collect();
    let range = edges.windows(2).map(|pair| pair[0]..pair[1]).find(|range| {
        let nodes = holders.iter().filter(|(_, held)| held.covers(range)).map(|&(node, _)| node);
        let machines: BTreeSet<_> = nodes.clone().map(|node| cx.machine(node)).collect();
        let can_take = |&node: &NodeId| {
            serves(node) && cx.directory().room(node) == Room::Ample && !machines.contains(&cx.machine(node))
        };
        machines.len() == cx.copies_due(lane)
            && nodes.clone().any(|node| cx.directory().room(node) == Room::Scarce)
            && cx.ring_of(lane.author()).map(|(node, _)| node).find(can_take) == Some(cx.me())
    })?;
    Some(range.start..range.end.min(range.start + cx.disk().space().total / STEP_PART))
}
