//! How long a wholly empty site waits for another site's data before it serves.
//!
//! One that has lost its disks waits for all of it, or it would show less than it once did. A new one has
//! shown nothing yet, and waits only while the data keeps coming.

use std::sync::Arc;
use std::time::Duration;

use plait_model::{Cut, LaneId, Offset};

use crate::node::context::Context;
use crate::{Now, ms};

/// How long it waits for the first word from the other site, and a new site for more of its data.
pub const GRACE: Duration = ms(3000);

/// Another site's cut, whose data is on its way.
pub struct Approach {
    pub goal: Arc<Cut>,
    /// How much of that has come, and since when no more has.
    progress: Option<(u64, Now)>,
}

impl Approach {
    pub fn to(goal: Arc<Cut>) -> Self {
        Self { goal, progress: None }
    }

    /// When more of the goal last came, given how far each lane has now.
    pub fn last_step(&mut self, now: Now, reached: impl Fn(LaneId) -> Offset) -> Now {
        let arrived = self.goal.lanes.iter().map(|(&lane, goal)| reached(lane).min(goal.upto)).sum();
        self.progress.take_if(|&mut (before, _)| arrived > before);
        self.progress.get_or_insert((arrived, now)).1
    }

    /// Whether an empty site that has got to `cut` waits on. `is_remembered` says that the other site knows
    /// cuts of this one that it has forgotten.
    pub fn goes_on(&mut self, cx: &Context, cut: &Cut, is_remembered: bool) -> bool {
        let since = self.last_step(cx.now, |lane| cut.upto(lane));
        let mut own = self.goal.lanes.iter().filter(|(lane, _)| lane.author().site == cx.me.site);
        let has_a_past = is_remembered || own.any(|(&lane, goal)| cut.upto(lane) < goal.upto);
        !cut.covers(&self.goal) && (has_a_past || cx.now <= since + GRACE)
    }
}
