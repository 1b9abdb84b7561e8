//! Takes over other sites' cuts, so that catching up costs no round for each link of a causal chain.
//!
//! A cut that is closed at one site is closed at all. Once this site has sealed and indexed its lanes, it
//! releases every log in it at once.

use plait_model::{Cut, LaneId, Offset};

use super::sites::Sites;
use crate::state::context::Context;

/// Joins to `cut` the other sites' newest cuts within `ready`, which says how far a lane is sealed and indexed.
/// It leaves out those that it `must_not` take.
pub fn adopt(
    cx: &Context,
    sites: &Sites,
    cut: &mut Cut,
    ready: impl Fn(LaneId) -> Offset,
    must_not: impl Fn(&Cut) -> bool,
) {
    // A site with a newer topology may have passed over a lost range that this one still holds and would show.
    if sites.others.values().any(|other| other.topology > cx.topology_stamp()) {
        return;
    }
    let heard = sites.others.values().filter_map(|it| Some(&it.uncovered[it.newest_within(&ready)?].1));
    for theirs in heard.filter(|theirs| !must_not(theirs)) {
        // Their names mean nothing here, and the offers give the time.
        cut.join(&Cut { lanes: theirs.lanes.clone(), ..Cut::default() });
    }
}
