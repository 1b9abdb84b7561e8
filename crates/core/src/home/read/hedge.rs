//! When a request to a replica or a holder is put to another too, and whom to ask last for a while.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::NodeId;
use plait_protocol::{Now, ms};

pub const HEDGE_AFTER: Duration = ms(80);
const AVOIDED_FOR: Duration = ms(500);

/// The nodes that were slow lately.
#[derive(Default)]
pub struct Avoided(BTreeMap<NodeId, Now>);

impl Avoided {
    pub fn add(&mut self, now: Now, slow: Option<NodeId>) {
        self.0.extend(slow.map(|node| (node, now + AVOIDED_FOR)));
    }

    pub fn has(&self, now: Now, node: NodeId) -> bool {
        self.0.get(&node).is_some_and(|&until| now < until)
    }
}
