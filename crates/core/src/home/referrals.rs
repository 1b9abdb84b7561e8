//! Sends writers to other nodes while the cutter finds this one much slower than the rest of its site.
//!
//! They go a few at a time, since the node may recover as they do. From a node that is swamped, or whose seals
//! are steadily slow, they all go together.
//!
//! A writer that came because its own machine's node was in trouble is sent back once that has recovered. One whose node
//! never seemed so stays, since it may be unable to reach it.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::NodeId;
use plait_model::status::WitnessState;
use plait_protocol::wire::client::Reply;
use plait_protocol::{Now, ms};

use super::opening::is_on;
use crate::state::context::Context;
use crate::state::io::ConnId;
use crate::state::pace::Every;

const EVERY: Duration = ms(2000);
/// One writer in this many goes each time.
const ONE_IN: usize = 4;
const SLOW_SEAL: Duration = ms(10);
/// A node has recovered once it has been sound for this long.
const RECOVERY: Duration = ms(5000);
const LOOK_EVERY: Duration = ms(100);

/// A session from another node's machine.
struct Guest {
    home: NodeId,
    /// When that node was last seen in trouble.
    troubled: Option<Now>,
}

#[derive(Default)]
pub struct Referrals {
    turns: Every,
    looks: Every,
    guests: BTreeMap<ConnId, Guest>,
}

fn is_sound(cx: &Context, node: NodeId) -> bool {
    cx.directory().welcomes_writers(node)
        && cx.is_active(node)
        && cx.witness_state(node) == WitnessState::Witness
}

impl Referrals {
    pub fn greeted(&mut self, cx: &Context, conn: ConnId, machine: &str) {
        let home = cx.ring(cx.me().number.into()).find(|(_, member)| is_on(member, machine));
        if let Some((home, _)) = home.filter(|&(home, _)| cx.machine(home) != cx.machine(cx.me())) {
            self.guests.insert(conn, Guest { home, troubled: None });
        }
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.guests.remove(&conn);
    }

    /// Tells some of `writers` to leave, and returns them.
    pub fn tick(&mut self, cx: &mut Context, mut writers: impl Iterator<Item = ConnId>) -> Vec<ConnId> {
        if cx.directory().is_avoided(cx.me()) && self.turns.due(cx.now(), EVERY) {
            let others =
                cx.ring(0).map(|(node, _)| node).filter(|&node| cx.directory().welcomes_writers(node));
            let others: Vec<_> = others.collect();
            let delays = &cx.disk().delays;
            let one_in = if delays.is_swamped() || delays.seal() > Some(SLOW_SEAL) { 1 } else { ONE_IN };
            return writers.step_by(one_in).filter_map(|conn| refer(cx, conn, &others)).collect();
        }
        if self.guests.is_empty() || !self.looks.due(cx.now(), LOOK_EVERY) {
            return Vec::new();
        }
        for guest in self.guests.values_mut().filter(|guest| !is_sound(cx, guest.home)) {
            guest.troubled = Some(cx.now());
        }
        let may_return = |guest: &&Guest| guest.troubled.is_some_and(|at| cx.now() > at + RECOVERY);
        let next = writers.find_map(|conn| Some((conn, self.guests.get(&conn).filter(may_return)?.home)));
        next.and_then(|(conn, home)| send_to(cx, conn, home)).into_iter().collect()
    }
}

/// Any sound node will do. Sending them to the one that seems strongest would swamp it.
fn refer(cx: &mut Context, conn: ConnId, others: &[NodeId]) -> Option<ConnId> {
    let node = cx.pick(others)?;
    send_to(cx, conn, node)
}

fn send_to(cx: &mut Context, conn: ConnId, node: NodeId) -> Option<ConnId> {
    let address = cx.topology().member(node)?.address.clone();
    // A session tries first the node that it heard of last.
    cx.reply(conn, Reply::Joined(vec![address]));
    cx.reply(conn, Reply::Leave);
    Some(conn)
}
