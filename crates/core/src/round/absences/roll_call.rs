//! Has the site's nodes store this node's table of absences, and gathers theirs.

use std::collections::BTreeMap;

use plait_model::NodeId;
use plait_protocol::Now;
use plait_protocol::wire::absences::{Answer, Purpose};
use plait_protocol::wire::peer::RequestId;

use super::send;
use crate::state::context::Context;
use crate::state::pace::Every;

pub struct RollCall {
    id: RequestId,
    renews: bool,
    began: Now,
    asking: Every,
    pub answers: BTreeMap<NodeId, Answer>,
}

impl RollCall {
    pub fn new(cx: &mut Context) -> Self {
        cx.wake_now();
        let (id, began) = (cx.next_id(), cx.now());
        Self { id, renews: false, began, asking: Every::default(), answers: BTreeMap::new() }
    }

    /// Each node that answers has renewed its own step.
    pub fn renewing(cx: &mut Context) -> Self {
        Self { renews: true, ..Self::new(cx) }
    }

    pub fn answered(&mut self, cx: &mut Context, from: NodeId, id: RequestId, answer: Answer) {
        if id == self.id {
            self.answers.insert(from, answer);
            cx.wake_now();
        }
    }

    /// Those of the present members.
    pub fn heard<'a>(&'a self, cx: &'a Context) -> impl Iterator<Item = (NodeId, &'a Answer)> + Clone {
        cx.members().filter_map(|node| Some((node, self.answers.get(&node)?)))
    }

    pub fn has_majority(&self, cx: &Context) -> bool {
        self.answers.contains_key(&cx.me()) && self.heard(cx).count() >= cx.majority()
    }

    pub fn ask(&self, cx: &mut Context, node: NodeId) {
        send(cx, node, Purpose::Call { id: self.id, process: cx.incarnation(), renews: self.renews });
    }

    /// Now and then asks all whose answer, if any, is not `enough`.
    pub fn repeat(&mut self, cx: &mut Context, enough: impl Fn(&Answer) -> bool) {
        let is_young = cx.now() < self.began + cx.pace().suspicion;
        if self.asking.due(cx.now(), cx.pace().heartbeat * if is_young { 1 } else { 3 }) {
            let wanted: Vec<_> =
                cx.members().filter(|it| !self.answers.get(it).is_some_and(&enough)).collect();
            wanted.into_iter().for_each(|node| self.ask(cx, node));
        }
    }
}
