//! Hastens the cut that a call waits for.
//!
//! The caller's node tells the lane's primary. Once that has sealed enough, it feeds the index and tells the cutter, both
//! ahead of the usual pace. Each step has a budget, and a lost message costs only the haste.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::{LaneId, Offset};
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::round::demand::Demand;
use plait_protocol::{Now, ms};

use crate::lane::primary::Primaries;
use crate::round::voter::Voter;
use crate::ship::shipper::Head;
use crate::state::context::Context;
use crate::state::pace::Pacer;

/// A call that has waited this long for the batches will not notice a round more.
const KEPT: Duration = ms(1000);
const MOST_KEPT: usize = 64;

#[derive(Default)]
pub struct CutDemand {
    /// What is awaited of the lanes that this node keeps, and until when.
    awaited: BTreeMap<(LaneId, Offset), Now>,
    asking: Pacer,
    feeding: Pacer,
}

impl CutDemand {
    pub fn awaited(&mut self, cx: &mut Context, lane: LaneId, end: Offset) {
        if self.awaited.len() < MOST_KEPT {
            self.awaited.insert((lane, end), cx.now() + KEPT);
            cx.wake_now();
        }
    }

    pub fn advance(&mut self, cx: &mut Context, voter: &Voter, primaries: &mut Primaries) {
        let wanted = cx.take_hastened();
        let (Some(gap), Some(cutter)) = (cx.pace().hastened, voter.cutter()) else {
            return self.awaited.clear();
        };
        for (lane, end) in wanted {
            match cx.primary_of(lane) {
                Some(primary) if primary == cx.me() => self.awaited(cx, lane, end),
                // One call can wait for all of a large site's lanes.
                Some(primary) if self.asking.next() <= cx.now() => {
                    self.asking.book(cx.now(), gap / 8);
                    cx.send(primary, Message::Demand(Demand::Awaited(lane, end)));
                }
                _ => {}
            }
        }
        self.awaited.retain(|&(lane, end), until| cx.now() < *until && cx.cuts().known.upto(lane) < end);
        let is_sealed = |&(lane, end): &_| primaries.get(lane).is_some_and(|primary| primary.sealed() >= end);
        if self.awaited.keys().any(is_sealed) && cx.paced(&mut self.feeding, gap) {
            let sealed = self.awaited.extract_if(.., |it, _| is_sealed(it)).map(|(it, _)| it);
            for (lane, end) in BTreeMap::from_iter(sealed) {
                cx.send(cutter, Message::Demand(Demand::Fed(lane, end)));
            }
            primaries.outbound.hasten(cx);
        }
    }
}
