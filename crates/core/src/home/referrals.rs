//! Sends writers to other nodes while the cutter finds this one much slower than the rest of its site.
//!
//! They go a few at a time, since the node may recover as they do, and they are not called back.
//! From a node that is swamped they all go together.

use std::time::Duration;

use plait_model::NodeId;
use plait_protocol::ms;
use plait_protocol::wire::client::Reply;

use crate::state::context::Context;
use crate::state::io::ConnId;
use crate::state::pace::Every;

const EVERY: Duration = ms(2000);
/// One writer in this many goes each time.
const ONE_IN: usize = 4;
const CHOICES: usize = 3;

#[derive(Default)]
pub struct Referrals {
    turns: Every,
}

impl Referrals {
    /// Tells some of `writers` to leave, and returns them.
    pub fn tick(&mut self, cx: &mut Context, writers: impl Iterator<Item = ConnId>) -> Vec<ConnId> {
        if !cx.directory().is_shunned(cx.me()) || !self.turns.due(cx.now(), EVERY) {
            return Vec::new();
        }
        let others = cx.ring(0).map(|(node, _)| node).filter(|&node| cx.directory().welcomes_writers(node));
        let others: Vec<_> = others.collect();
        let one_in = if cx.disk().delays.is_swamped() { 1 } else { ONE_IN };
        writers.step_by(one_in).filter_map(|conn| refer(cx, conn, &others)).collect()
    }
}

/// The cutter moves copies to the nodes that have room, so those with the most are the strongest.
fn refer(cx: &mut Context, conn: ConnId, others: &[NodeId]) -> Option<ConnId> {
    let choices: Vec<_> = (0..CHOICES).filter_map(|_| cx.pick(others)).collect();
    let copies =
        |node: &NodeId| cx.directory().listings().get(node).map_or(0, |listing| listing.duties.len());
    let address = cx.topology().member(choices.into_iter().max_by_key(copies)?)?.address.clone();
    // A session tries first the node that it heard of last.
    cx.reply(conn, Reply::Joined(vec![address]));
    cx.reply(conn, Reply::Leave);
    Some(conn)
}
