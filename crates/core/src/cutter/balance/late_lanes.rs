//! The other sites' lanes that reach this one much later than the rest.
//!
//! A starved machine may wait long for nothing in particular, and yet move too few bytes. Only its lanes show that.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use plait_model::{Cut, LaneId, NodeId, SiteId};
use plait_protocol::{Now, ms};

use crate::cutter::sites::Sites;
use crate::state::context::Context;
use crate::state::pace::backoff;

/// A lane is late if it lags its own site's cuts by this much more than twice the median.
const MARGIN: Duration = ms(300);
/// Fewer lanes than this have no telling median.
const LEAST_LANES: usize = 4;
/// No lag counts for more.
const HISTORY: Duration = ms(1500);
/// A new primary has this long to catch up. That doubles with each that fails to.
const GRACE: Duration = ms(1000);

/// Another site's cut and this one's, at one moment.
struct Sample {
    at: Now,
    theirs: Arc<Cut>,
    ours: Arc<Cut>,
}

struct Tenure {
    primary: Option<NodeId>,
    since: Now,
    /// How many primaries have left the lane late.
    failures: u32,
}

#[derive(Debug)]
pub struct LateLane {
    pub lane: LaneId,
    /// It grows faster than this site takes it in.
    pub falls_behind: bool,
    /// Its primary has had its time.
    pub is_overdue: bool,
}

#[derive(Default)]
pub struct LateLanes {
    samples: BTreeMap<SiteId, VecDeque<Sample>>,
    tenures: BTreeMap<LaneId, Tenure>,
    pub late: Vec<LateLane>,
}

/// The lag of each of the site's lanes that is in use, in order.
fn lags(cx: &Context, site: SiteId, samples: &VecDeque<Sample>) -> Vec<(Duration, LaneId)> {
    let Some((first, last)) = samples.front().zip(samples.back()) else { return Vec::new() };
    let listings = cx.directory().listings().iter().filter(|(node, _)| node.site == site);
    let lanes = listings.flat_map(|(_, listing)| &listing.node_report.lanes);
    let lag = |&lane: &LaneId| {
        let here = last.ours.upto(lane);
        let ahead = samples.get(samples.partition_point(|it| it.theirs.upto(lane) <= here));
        (first.ours.upto(lane).min(first.theirs.upto(lane)) < last.theirs.upto(lane))
            .then(|| (ahead.map_or(Duration::ZERO, |it| last.at - it.at), lane))
    };
    let mut lags: Vec<_> = lanes.filter_map(lag).collect();
    lags.sort_unstable();
    lags
}

impl LateLanes {
    pub fn find(&mut self, cx: &Context, sites: &Sites, cut: &Arc<Cut>) {
        self.late.clear();
        let mut tenures = std::mem::take(&mut self.tenures);
        self.samples.retain(|&site, _| sites.is_reachable(cx.now(), site));
        for (&site, other) in sites.others.iter().filter(|(site, _)| sites.is_reachable(cx.now(), **site)) {
            let samples = self.samples.entry(site).or_default();
            while samples.pop_front_if(|it| it.at + HISTORY < cx.now()).is_some() {}
            samples.push_back(Sample { at: cx.now(), theirs: other.cut.clone(), ours: cut.clone() });
            let lags = lags(cx, site, samples);
            let shared: Vec<_> = lags.iter().filter(|(_, lane)| !lane.is_bulk()).collect();
            if shared.len() < LEAST_LANES {
                continue;
            }
            let limit = 2 * shared[shared.len() / 2].0 + MARGIN;
            for (lag, lane) in lags {
                let primary = cx.primary_of(lane);
                let new = Tenure { primary, since: Now::ZERO, failures: 0 };
                let tenure = self.tenures.entry(lane).or_insert(tenures.remove(&lane).unwrap_or(new));
                if tenure.primary != primary {
                    *tenure = Tenure { primary, since: cx.now(), failures: tenure.failures + 1 };
                }
                if lag <= limit {
                    tenure.failures = 0;
                    continue;
                }
                let backlog = |it: &Sample| it.theirs.upto(lane).saturating_sub(it.ours.upto(lane));
                self.late.push(LateLane {
                    lane,
                    falls_behind: samples.back().map(backlog) > samples.get(samples.len() / 2).map(backlog),
                    is_overdue: cx.now() > tenure.since + backoff(GRACE, tenure.failures.saturating_sub(1)),
                });
            }
        }
    }
}
