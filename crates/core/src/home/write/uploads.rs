//! Which staged blocks a node can commit before it has caught up.
//!
//! It does not know the prepared floors to which its earlier processes consented. None of those can have passed a block that was
//! sealed after this process began. So it asks its neighbours how far their lanes are sealed.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::retained::Claim;
use plait_model::{LaneId, NodeId, Offset};
use plait_protocol::ms;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::read_barrier::ReadBarrier;

use crate::round::relay::DIRECT_UP_TO;
use crate::state::context::Context;
use crate::state::pace::Every;

const ASK_EVERY: Duration = ms(500);

#[derive(Default)]
pub struct Uploads {
    /// From here on, each lane was sealed in this process's time.
    fresh: BTreeMap<LaneId, Offset>,
    /// The process of each neighbour that was last heard, and whether it has answered.
    neighbours: BTreeMap<NodeId, (u64, bool)>,
    asking: Every,
}

fn ask(cx: &mut Context, node: NodeId) {
    cx.send(node, Message::ReadBarrier(ReadBarrier::AskSealed { asker: cx.incarnation() }));
}

impl Uploads {
    /// `own` are the lanes of this process.
    pub fn are_fresh(&self, claim: &Claim, own: &[LaneId]) -> bool {
        let is_fresh = |(lane, first): (&LaneId, &Offset)| {
            own.contains(lane) || self.fresh.get(lane).is_some_and(|from| from <= first)
        };
        claim.cut.is_none() && claim.staged.iter().all(is_fresh)
    }

    /// This process has given up a lane of its own, which was sealed so far.
    pub fn note_own(&mut self, lane: LaneId, sealed: Offset) {
        self.fresh.extend((sealed > 0).then_some((lane, 0)));
    }

    /// `own` says how far the lanes of this process are sealed.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        own: [(LaneId, Offset); 2],
        from: NodeId,
        message: &ReadBarrier,
    ) {
        match *message {
            ReadBarrier::AskSealed { asker } => {
                cx.send(
                    from,
                    Message::ReadBarrier(ReadBarrier::Sealed { asker, author: cx.incarnation(), lanes: own }),
                );
                if !cx.is_caught_up() && self.neighbours.get(&from).is_none_or(|&(last, _)| last != asker) {
                    self.neighbours.insert(from, (asker, false));
                    ask(cx, from);
                }
            }
            ReadBarrier::Sealed { asker, author, lanes } if asker == cx.incarnation() => {
                self.neighbours.insert(from, (author, true));
                for (lane, sealed) in lanes {
                    self.fresh.entry(lane).or_insert(sealed);
                }
            }
            _ => {}
        }
    }

    /// At a large site each asks all others only if the site `has_waited`, which most starts do not need.
    pub fn tick(&mut self, cx: &mut Context, has_waited: bool) {
        if !cx.is_caught_up()
            && self.asking.due(cx.now(), ASK_EVERY)
            && (has_waited || cx.members().count() <= DIRECT_UP_TO)
        {
            let has_answered = |node: &NodeId| self.neighbours.get(node).is_some_and(|&(_, has)| has);
            let silent: Vec<_> =
                cx.members().filter(|node| *node != cx.me() && !has_answered(node)).collect();
            silent.into_iter().for_each(|node| ask(cx, node));
        }
    }
}
