//! Takes over other sites' cuts, so that catching up costs no round for each link of a causal chain.
//!
//! A cut that is closed at one site is closed at all. Once this site has sealed and indexed its lanes, it
//! releases every log in it at once. Until then a long backlog would have the cut hold back nearly all of its
//! logs, and each round pay for them. So past a limit the crowded lanes stay out of rounds, and wait for that cut.

use std::sync::Arc;
use std::time::Duration;

use plait_model::{Cut, LaneId, Offset};

use super::sites::Sites;
use super::stragglers::holds;
use crate::node::context::Context;
use crate::{Now, ms};

/// Lanes stay out once another site's cut would release more logs than this.
const MOST_HELD: usize = 8192;
/// They come back while no more of that cut has arrived for this long.
const PATIENCE: Duration = ms(10_000);
/// A new cutter hears from other sites within this time.
const FIRST_WORD: Duration = ms(2000);

/// Another site's cut, whose data is on its way.
struct Approach {
    goal: Arc<Cut>,
    /// How much of that has come, and since when no more has.
    progress: Option<(u64, Now)>,
}

impl Approach {
    fn to(goal: Arc<Cut>) -> Self {
        Self { goal, progress: None }
    }

    /// When more of the goal last came, given how far each lane has now.
    fn last_step(&mut self, now: Now, reached: impl Fn(LaneId) -> Offset) -> Now {
        let arrived = self.goal.lanes.iter().map(|(&lane, goal)| reached(lane).min(goal.upto)).sum();
        self.progress.take_if(|&mut (before, _)| arrived > before);
        self.progress.get_or_insert((arrived, now)).1
    }
}

pub struct Adoption {
    awaited: Option<Approach>,
    /// Crowded lanes stay out. Only a round changes that, since they cost as much in one that cannot end.
    pub is_waiting: bool,
    since: Now,
}

fn is_crowd<T>(mut logs: impl Iterator<Item = T>) -> bool {
    logs.nth(MOST_HELD).is_some()
}

impl Adoption {
    /// The last cutter may have been waiting, with far more behind it than the cut shows.
    pub fn new(cx: &Context) -> Self {
        Self { awaited: None, is_waiting: is_crowd(holds(&cx.cuts.known)), since: cx.now }
    }

    /// Joins to `cut` the other sites' newest cuts within `ready`, which says how far a lane is sealed and indexed.
    /// It leaves out those that it `must_not` take.
    pub fn adopt(
        &self,
        cx: &Context,
        sites: &Sites,
        cut: &mut Cut,
        ready: impl Fn(LaneId) -> Offset,
        must_not: impl Fn(&Cut) -> bool,
    ) {
        // A site with a newer topology may have passed over a lost range that this one still holds and would show.
        if sites.others.values().any(|other| other.topology > cx.topology_stamp) {
            return;
        }
        let heard = sites.others.values().filter_map(|it| Some(&it.uncovered[it.newest_within(&ready)?].1));
        let awaited = self.awaited.iter().map(|it| &it.goal).filter(|goal| goal.is_within(&ready));
        for theirs in heard.chain(awaited).filter(|theirs| !must_not(theirs)) {
            // Their names mean nothing here, and the offers give the time.
            cut.join(&Cut { lanes: theirs.lanes.clone(), ..Cut::default() });
        }
    }

    /// Decides whether to wait, now that a round has got to `cut`.
    pub fn review(&mut self, cx: &Context, sites: &Sites, cut: &Cut, ready: impl Fn(LaneId) -> Offset) {
        self.awaited.take_if(|it| cut.covers(&it.goal));
        let is_crowded = is_crowd(holds(cut));
        if self.awaited.is_none() && is_crowded {
            let releases = |theirs: &&Arc<Cut>| {
                is_crowd(holds(cut).filter(|&(lane, log, at)| at < theirs.reach(lane, log)))
            };
            let reachable = sites.others.iter().filter(|&(&site, _)| sites.is_reachable(cx.now, site));
            let mut newest = reachable.filter_map(|(_, other)| Some(&other.uncovered.back()?.1));
            self.awaited = newest.find(releases).cloned().map(Approach::to);
        }
        self.is_waiting = match &mut self.awaited {
            Some(awaited) => cx.now < awaited.last_step(cx.now, ready) + PATIENCE,
            None => self.is_waiting && is_crowded && cx.now < self.since + FIRST_WORD,
        };
    }
}
