//! How long a wholly empty site waits for another site's data before it serves.
//!
//! One that has lost its disks waits for all of it, or it would show less than it once did. A new one has
//! shown nothing yet, and waits only while the data keeps coming.

use std::sync::Arc;
use std::time::Duration;

use plait_model::Cut;

use crate::node::context::Context;
use crate::{Now, ms};

/// How long it waits for the first word from the other site, and a new site for more of its data.
pub const GRACE: Duration = ms(3000);

pub struct CatchUp {
    /// The other site's cut when the cutter first heard from it.
    goal: Arc<Cut>,
    /// How much of that has come, and since when no more has.
    progress: Option<(u64, Now)>,
}

impl CatchUp {
    pub fn to(goal: Arc<Cut>) -> Self {
        Self { goal, progress: None }
    }

    /// `is_remembered` says that the other site knows cuts of this one that it has forgotten.
    pub fn goes_on(&mut self, cx: &Context, cut: &Cut, is_remembered: bool) -> bool {
        let mut lanes = self.goal.lanes.iter().map(|(&lane, goal)| (lane, goal.upto, cut.upto(lane)));
        let arrived = lanes.clone().map(|(_, goal, reached)| reached.min(goal)).sum();
        self.progress.take_if(|&mut (before, _)| arrived > before);
        let (_, since) = *self.progress.get_or_insert((arrived, cx.now));
        let has_a_past = is_remembered
            || lanes.any(|(lane, goal, reached)| lane.author().site == cx.me.site && reached < goal);
        !cut.covers(&self.goal) && (has_a_past || cx.now <= since + GRACE)
    }
}
