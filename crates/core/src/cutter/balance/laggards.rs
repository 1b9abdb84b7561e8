//! The nodes whose writers would be acknowledged sooner by another.
//!
//! On a machine that its host starves, every sync and every message takes some milliseconds more. No single wait stands out,
//! but a seal has many. Writers cost nothing lasting to move, so they need not wait for the node to be swamped.

use std::cmp::Reverse;
use std::time::Duration;

use plait_model::NodeId;
use plait_protocol::ms;

use super::Spells;
use crate::cutter::roster::Roster;
use crate::state::context::Context;

/// A node lags if its seals take this much more than twice the median. A writer that leaves crosses the network twice more.
const MARGIN: Duration = ms(3);
/// One stall does not make it lag for this long.
const LASTING: Duration = ms(500);

#[derive(Default)]
pub struct Laggards(Spells);

impl Laggards {
    pub fn find(&mut self, cx: &Context, roster: &Roster) -> Vec<NodeId> {
        let mut seals: Vec<_> = roster.reports().filter_map(|(node, it)| Some((it.seal?, node))).collect();
        seals.sort_unstable_by_key(|&it| Reverse(it));
        let limit = seals.get(seals.len() / 2).map_or(Duration::MAX, |&(usual, _)| 2 * usual + MARGIN);
        let slow = seals.iter().take_while(|&&(seal, _)| seal > limit).map(|&(_, node)| node);
        self.0.observe(cx.now(), slow.clone());
        slow.filter(|&node| self.0.has_lasted(cx.now(), node, LASTING)).collect()
    }
}
