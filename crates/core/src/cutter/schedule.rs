//! When the next round may begin: at the usual pace, or at a faster one while a call waits for it.

use std::collections::BTreeMap;

use plait_model::{Cut, LaneId, Offset};

use crate::state::context::Context;
use crate::state::pace::Pacer;

/// The index may take a round or two longer than the primary's word. A lane that takes more waits for something else.
const MOST_ROUNDS: u8 = 4;

#[derive(Default)]
pub struct Schedule {
    usual: Pacer,
    hastened: Pacer,
    /// How far each lane is awaited, and how many more rounds that may hasten.
    awaited: BTreeMap<LaneId, (Offset, u8)>,
}

impl Schedule {
    pub fn hasten(&mut self, lane: LaneId, end: Offset) {
        let awaited = self.awaited.entry(lane).or_default();
        *awaited = (end.max(awaited.0), MOST_ROUNDS);
    }

    /// Whether a round that extends `cut` may begin now. It then counts as begun.
    pub fn allows(&mut self, cx: &mut Context, cut: &Cut) -> bool {
        self.awaited.retain(|&lane, &mut (end, rounds)| rounds > 0 && cut.upto(lane) < end);
        let hastened = cx.pace().hastened.filter(|_| !self.awaited.is_empty());
        let is_allowed = hastened.is_some_and(|gap| cx.paced(&mut self.hastened, gap))
            || cx.paced(&mut self.usual, cx.pace().round);
        if is_allowed {
            self.awaited.values_mut().for_each(|(_, rounds)| *rounds -= 1);
        }
        is_allowed
    }
}
