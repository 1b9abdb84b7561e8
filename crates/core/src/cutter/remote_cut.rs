//! What other sites have published beyond this site's cut, for early views.
//!
//! While some node has early sessions, the cutter's polls carry an [`RemoteCut`]. Primaries fetch the index
//! records that it calls for, and once the replicas have all of another site's cut, early reads use it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use plait_model::{Cut, LaneId, Offset};
use plait_protocol::early::EarlyCut;
use plait_protocol::ms;
use plait_protocol::wire::round::RemoteCut;

use super::roster::Roster;
use super::sites::Sites;
use crate::state::context::Context;

/// On a link that keeps up, a cut's data is here this soon after word of it, and needs no early records.
const OVERDUE_AFTER: Duration = ms(100);
/// A remote cut is current if the index has all that other sites announced longer ago than this.
const CURRENT_WITHIN: Duration = ms(1000);

/// `indexed` says how far the replicas have a lane. A silent site is left out, as its data may never come.
pub fn survey(
    cx: &Context,
    roster: &Roster,
    sites: &Sites,
    indexed: impl Fn(LaneId) -> Offset,
) -> Option<Arc<RemoteCut>> {
    roster.reports().find(|(_, report)| report.wants_remote_cut)?;
    let (mut ready, mut goals, mut current) = (Cut::default(), BTreeMap::new(), true);
    for (_, other) in sites.others.iter().filter(|&(&site, _)| sites.is_reachable(cx.now(), site)) {
        let cuts = &other.uncovered;
        let newest_ready = other.newest_within(&indexed);
        if let Some(at) = newest_ready {
            ready.join(&cuts[at].1);
        }
        let mut unready = cuts.iter().skip(newest_ready.map_or(0, |at| at + 1));
        current &= unready.clone().all(|&(heard, _)| cx.now() < heard + CURRENT_WITHIN);
        let overdue = unready.rfind(|&&(heard, _)| cx.now() >= heard + OVERDUE_AFTER);
        for (&lane, cut) in overdue.iter().flat_map(|(_, cut)| &cut.lanes) {
            if cut.upto > indexed(lane) {
                let goal = goals.entry(lane).or_default();
                *goal = cut.upto.max(*goal);
            }
        }
    }
    // Another site's names mean nothing here.
    ready.terms.clear();
    Some(Arc::new(RemoteCut { ready: EarlyCut::of(ready.into()), goals, current }))
}
