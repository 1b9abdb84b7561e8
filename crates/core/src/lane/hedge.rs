//! When a batch that its partner is late with also goes to a third machine, and to which.
//!
//! Spare copies that come first cost nothing from the allowance, and the others use it up. So an author whose own network is
//! what delays it sends few.

use std::time::Duration;

use plait_model::{LaneId, NodeId};
use plait_protocol::{Now, ms};

use crate::state::context::Context;

/// A partner is late after one and a half times the median seal, and at least this.
const LEAST_PATIENCE: Duration = ms(6);
/// The median is known after this many seals, and moves by this part with each.
const FIRST_SEALS: u64 = 8;
const STEP: u64 = 64;
/// Each seal adds one to the allowance. A spare copy costs this much, and gives twice that back if it comes first.
const COST: u32 = 32;
const MOST_ALLOWANCE: u32 = 16 * COST;
/// After a spare copy has stood in for a late one, each batch gets its own at once for this long.
const WARY_FOR: Duration = ms(60);
/// A partner that is always slow is never late. So while the median is over the least patience, one batch in this many gets a
/// spare copy at once. The partner is late too if it takes this much more than twice as long as that.
const TRIAL: (u64, Duration) = (64, ms(4));
/// So many nodes take turns, each until it is late itself.
const CANDIDATES: usize = 3;

#[derive(Default)]
pub struct Hedge {
    median: Duration,
    seals: u64,
    /// The count of seals from which the next trial is due.
    next_trial: u64,
    spent: u32,
    wary_until: Now,
    node: Option<NodeId>,
    turn: usize,
}

impl Hedge {
    pub fn patience(&self) -> Duration {
        LEAST_PATIENCE.max(self.median * 3 / 2)
    }

    pub fn note_seal(&mut self, took: Duration) {
        self.seals += 1;
        let step = self.median.max(ms(1)) / (self.seals + 1).min(STEP) as u32;
        self.median = match self.seals {
            1 => took,
            _ => took.clamp(self.median.saturating_sub(step), self.median + step),
        };
        self.spent = self.spent.saturating_sub(1);
    }

    /// When a batch that was sent at `sent` gets a spare copy, if it may have one.
    pub fn due(&self, sent: Now) -> Option<Now> {
        let is_trial = self.median > LEAST_PATIENCE && self.seals >= self.next_trial;
        let wait = if is_trial || sent < self.wary_until { Duration::ZERO } else { self.patience() };
        (self.seals >= FIRST_SEALS && self.spent < MOST_ALLOWANCE).then_some(sent + wait)
    }

    pub fn note_sent(&mut self) {
        (self.spent, self.next_trial) = (self.spent + COST, self.seals + TRIAL.0);
    }

    /// A spare copy has sealed its batch.
    pub fn note_first(&mut self) {
        self.spent = self.spent.saturating_sub(2 * COST);
    }

    /// Until `now`, the partner has not confirmed a batch that was sent at `sent`, and that a spare copy has `sealed`.
    pub fn note_outrun(&mut self, sent: Now, sealed: Now, now: Now) {
        if now >= sent + self.patience().min(2 * (sealed - sent) + TRIAL.1) {
            self.wary_until = now + WARY_FOR;
        }
    }

    /// A spare copy is late too.
    pub fn note_late(&mut self, node: NodeId) {
        if self.node.take_if(|it| *it == node).is_some() {
            self.turn += 1;
        }
    }

    /// One that has none of the lane comes first: it can delete whole files afterwards.
    pub fn node(&mut self, cx: &Context, lane: LaneId, partner: NodeId) -> Option<NodeId> {
        let fits = |node: &NodeId| {
            cx.machine(*node) != cx.machine(partner) && cx.directory().welcomes_writers(*node)
        };
        if !self.node.is_some_and(|node| fits(&node) && cx.is_active(node)) {
            let is_new = |&node: &NodeId| cx.directory().holders(lane).all(|(holder, _)| holder != node);
            let (new, holders): (Vec<_>, _) = cx.partners(lane).into_iter().filter(fits).partition(is_new);
            let nodes = if new.is_empty() { holders } else { new };
            self.node = self.turn.checked_rem(nodes.len().min(CANDIDATES)).map(|place| nodes[place]);
        }
        self.node
    }
}
