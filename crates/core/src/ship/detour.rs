//! A way round a broken link. A node that cannot reach a holder which others hear asks a neighbour to fetch the
//! lane, and then pulls it from there.

use std::time::Duration;

use plait_model::NodeId;
use plait_protocol::{Now, ms};

use crate::state::context::Context;
use crate::state::pace::Every;

pub const ASK_EVERY: Duration = ms(500);
/// A neighbour keeps a lane for this long after it was last asked to.
pub const KEPT_FOR: Duration = ms(2000);
/// The next neighbour is tried when one has not become the source in this time.
const NEXT_AFTER: Duration = ms(2000);

pub struct Detour {
    /// It fell silent while the directory listed it as up.
    pub holder: NodeId,
    /// Which of the neighbours is asked, and since when.
    turn: usize,
    since: Now,
    asking: Every,
}

impl Detour {
    pub fn around(holder: NodeId, now: Now) -> Self {
        Self { holder, turn: 0, since: now, asking: Every::default() }
    }

    /// The neighbour to ask, when that is due. The lane comes from `source` at present.
    pub fn due(&mut self, cx: &Context, source: Option<NodeId>) -> Option<NodeId> {
        if !self.asking.due(cx.now(), ASK_EVERY) {
            return None;
        }
        let may_help = |&node: &NodeId| node != cx.me() && node != self.holder && cx.directory().is_up(node);
        let neighbours: Vec<_> =
            cx.ring(cx.me().number.into()).map(|(node, _)| node).filter(may_help).collect();
        let chosen = |turn: usize| neighbours.get(turn.checked_rem(neighbours.len())?).copied();
        if chosen(self.turn) == source {
            self.since = cx.now();
        } else if cx.now() >= self.since + NEXT_AFTER {
            (self.turn, self.since) = (self.turn + 1, cx.now());
        }
        chosen(self.turn)
    }
}
