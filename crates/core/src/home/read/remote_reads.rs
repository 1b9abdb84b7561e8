//! Requests for blocks that have not reached this site, which early reads send to other sites.
//!
//! The link is thin, or the blocks would be here. So requests queue at this node, where one that is given
//! up costs nothing, and none is repeated while its holder is still delivering.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use plait_model::{Block, NodeId, limits};
use plait_protocol::wire::peer::{Message, RequestId};
use plait_protocol::{Now, ms};

use crate::state::context::Context;

/// Bytes asked for and not yet here: about 200 Mbit/s at a round trip of 150 ms.
const WINDOW: usize = 4 << 20;
/// A request is late this long after its answer could have come. The holder is told, so that on a link with no
/// cap its site's backlog makes way.
const LATE_AFTER: Duration = ms(200);
/// A holder that has delivered nothing for this long is given up.
const SILENCE: Duration = ms(3000);
/// After this a request is taken to be lost, though its holder answers others.
const LOST_AFTER: Duration = ms(10_000);

struct Flight {
    holder: NodeId,
    bytes: usize,
    sent: Now,
    /// When it was sent, or its holder last answered.
    heard: Now,
}

#[derive(Default)]
pub struct RemoteReads {
    queue: VecDeque<(RequestId, NodeId, Vec<Block>)>,
    flights: BTreeMap<RequestId, Flight>,
}

/// Whether these blocks must come from `holder` over a link that has yet to bring some of them.
pub fn is_needed(cx: &Context, holder: NodeId, blocks: &[Block]) -> bool {
    holder.site != cx.me().site && blocks.iter().any(|block| block.offset >= cx.cuts().known.upto(block.lane))
}

/// Splits blocks into small requests, whose answers show that the holder is delivering.
pub fn portions(blocks: Vec<Block>) -> Vec<Vec<Block>> {
    let (mut portions, mut room) = (Vec::<Vec<Block>>::new(), 0);
    for block in blocks {
        match portions.last_mut().filter(|_| block.stored as usize <= room) {
            Some(portion) => portion.push(block),
            None => {
                portions.push(vec![block]);
                room = limits::BLOCK;
            }
        }
        room = room.saturating_sub(block.stored as usize);
    }
    portions
}

impl RemoteReads {
    pub fn push(&mut self, id: RequestId, holder: NodeId, blocks: Vec<Block>) {
        self.queue.push_back((id, holder, blocks));
    }

    /// Sends what the window has room for, and drops what is no longer wanted.
    pub fn send(&mut self, cx: &mut Context, is_wanted: impl Fn(RequestId) -> bool) {
        let mut flying: usize = self.flights.values().map(|flight| flight.bytes).sum();
        while let Some((id, holder, blocks)) = self.queue.pop_front_if(|_| flying < WINDOW) {
            if is_wanted(id) {
                let bytes = blocks.iter().map(|block| block.stored as usize).sum();
                flying += bytes;
                self.flights.insert(id, Flight { holder, bytes, sent: cx.now(), heard: cx.now() });
                let due = cx.round_trip(holder.site) + LATE_AFTER;
                let late = self.flights.values().filter(|it| it.holder == holder && cx.now() > it.sent + due);
                cx.send(holder, Message::Fetch { id, blocks, late: late.map(|it| it.bytes as u64).sum() });
            }
        }
    }

    pub fn answered(&mut self, now: Now, id: RequestId) {
        if let Some(Flight { holder, .. }) = self.flights.remove(&id) {
            self.flights.values_mut().filter(|it| it.holder == holder).for_each(|it| it.heard = now);
        }
    }

    /// Takes out the requests that are not worth waiting for.
    pub fn overdue(&mut self, cx: &Context) -> Vec<RequestId> {
        let is_overdue = |flight: &Flight| {
            !cx.directory().is_up(flight.holder)
                || cx.now() > (flight.heard + SILENCE).min(flight.sent + LOST_AFTER)
        };
        self.flights.extract_if(.., |_, flight| is_overdue(flight)).map(|(id, _)| id).collect()
    }
}
