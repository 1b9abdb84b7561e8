//! A tree of one level between the cutter and a large site, so that the cutter's messages a round grow
//! with the square root of the nodes.

use std::collections::BTreeMap;

use plait_model::NodeId;
use plait_protocol::Now;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::round::{ToCutter, ToVoter};

use crate::state::context::Context;

/// Up to this many nodes the cutter reaches each itself.
pub const DIRECT_UP_TO: usize = 24;

/// Sends `message` to all `members`, each with whether it answered promptly last time. Only those are
/// reached through, or serve as, a group's head: so a head that fails costs its group one round.
pub fn spread(cx: &mut Context, members: &[(NodeId, bool)], message: &ToVoter) {
    let size = if members.len() <= DIRECT_UP_TO { 1 } else { members.len().isqrt() };
    let groups = members.len().div_ceil(size);
    // Groups interleave, so that their heads have high numbers and are spared the shards' load.
    for group in (0..groups).map(|first| members[first..].iter().step_by(groups)) {
        let (mut prompt, mut direct): (Vec<_>, Vec<_>) =
            group.partition(|&&(node, prompt)| prompt && node != cx.me());
        if prompt.len() < 2 {
            direct.append(&mut prompt);
        }
        direct.iter().for_each(|&&(node, _)| cx.send(node, Message::ToVoter(message.clone())));
        if let Some(&&(head, _)) = prompt.last() {
            let to = prompt.iter().map(|&&(node, _)| node).collect();
            cx.send(head, Message::Spread { to, message: message.clone() });
        }
    }
}

#[derive(Default)]
struct Gathering {
    answers: Vec<(NodeId, ToCutter)>,
    awaited: usize,
    deadline: Now,
}

/// A node's part as the head of a group.
#[derive(Default)]
pub struct Relay {
    by_cutter: BTreeMap<NodeId, Gathering>,
}

impl Relay {
    pub fn spread(&mut self, cx: &mut Context, cutter: NodeId, to: &[NodeId], message: &ToVoter) {
        if matches!(message, ToVoter::Poll(_) | ToVoter::Propose { .. }) {
            self.by_cutter.entry(cutter).or_default().awaited = to.len();
        }
        to.iter().for_each(|&node| cx.send(node, Message::Relayed { cutter, message: message.clone() }));
    }

    pub fn gather(&mut self, cx: &mut Context, cutter: NodeId, from: NodeId, message: ToCutter) {
        let gathering = self.by_cutter.entry(cutter).or_default();
        if gathering.answers.is_empty() {
            gathering.deadline = cx.now() + cx.pace().round / 8;
        }
        gathering.answers.push((from, message));
        gathering.awaited = gathering.awaited.saturating_sub(1);
        if gathering.awaited == 0 && gathering.answers.len() > 1 {
            gathering.deadline = cx.now();
        }
        cx.wake_at(gathering.deadline);
    }

    pub fn advance(&mut self, cx: &mut Context) {
        for (&cutter, gathering) in
            self.by_cutter.iter_mut().filter(|(_, gathering)| !gathering.answers.is_empty())
        {
            if cx.now() >= gathering.deadline {
                cx.send(cutter, Message::Gathered(std::mem::take(&mut gathering.answers)));
            } else {
                cx.wake_at(gathering.deadline);
            }
        }
    }
}

/// Sends a message on for a node of this site whose own way to `to` may be broken.
pub fn pass_on(cx: &mut Context, from: NodeId, to: NodeId, message: Message) {
    if from.site == cx.me().site {
        cx.send(to, message);
    }
}
