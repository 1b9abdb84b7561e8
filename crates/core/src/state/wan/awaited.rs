//! The bulk lanes that someone is waiting for, which go ahead of other bulk lanes.
//!
//! A flush marks its home node's. A watch, a follow or a wait for a token tells the lane's primary at the
//! reader's site, whose pulls pass the word on.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::{LaneId, NodeId};
use plait_protocol::{Now, ms};

use crate::state::pace::Every;

const AWAITED_FOR: Duration = ms(5000);
/// In each period a home node tells of so many lanes, once each.
const PERIOD: Duration = ms(2000);
const MOST_TOLD: usize = 16;

#[derive(Default)]
pub struct Awaited {
    /// By author, since a session's logs move between its node's lanes.
    until: BTreeMap<NodeId, Now>,
    told: Vec<LaneId>,
    period: Every,
}

impl Awaited {
    pub fn has(&self, lane: LaneId) -> bool {
        self.until.contains_key(&lane.author())
    }

    pub fn note(&mut self, now: Now, lane: LaneId) {
        self.until.insert(lane.author(), now + AWAITED_FOR);
    }

    pub fn may_tell(&self, lane: LaneId) -> bool {
        self.told.len() < MOST_TOLD && !self.told.contains(&lane)
    }

    pub fn tell(&mut self, lane: LaneId) {
        self.told.push(lane);
    }

    pub fn expire(&mut self, now: Now) {
        self.until.retain(|_, until| now < *until);
        if self.period.due(now, PERIOD) {
            self.told.clear();
        }
    }
}
