//! Opens the connections to other sites that the failure of one node would call for.
//!
//! Each direction has its own, and a pull and its answer would otherwise wait for two handshakes in turn.

use std::collections::BTreeMap;

use plait_model::NodeId;
use plait_protocol::wire::peer::{Channel, Message};

use crate::state::context::Context;
use crate::state::pace::Every;

#[derive(Default)]
pub struct Standby {
    /// The process of each node to which it has opened them.
    opened: BTreeMap<NodeId, u64>,
    reviewing: Every,
}

fn nodes_beside(cx: &Context, node: NodeId) -> usize {
    cx.topology().site(node.site).map_or(1, |site| site.nodes.len())
}

/// Whether `keeper` is first or second on the ring for the lanes of `holder`, or first for those of which that is the partner.
fn may_pull(cx: &Context, keeper: NodeId, holder: NodeId) -> bool {
    let (nodes, first) = (nodes_beside(cx, keeper), usize::from(holder.number) + usize::from(holder.site.0));
    [nodes - 1, 0, 1].iter().any(|step| (first + step) % nodes == usize::from(keeper.number))
}

fn may_cut(cx: &Context, node: NodeId) -> bool {
    usize::from(node.number) + 2 >= nodes_beside(cx, node)
}

impl Standby {
    pub fn tick(&mut self, cx: &mut Context) {
        if !self.reviewing.due(cx.now(), cx.pace().heartbeat) {
            return;
        }
        let me = cx.me();
        let is_wanted = |&it: &NodeId| {
            may_pull(cx, me, it) || may_pull(cx, it, me) || (may_cut(cx, me) && may_cut(cx, it))
        };
        let wanted: Vec<_> = cx.other_sites().flat_map(|site| site.member_ids()).filter(is_wanted).collect();
        for node in wanted {
            if !cx.directory().is_up(node) || !cx.directory().has_card(node) {
                self.opened.remove(&node);
                continue;
            }
            let process = cx.directory().listings()[&node].card.incarnation;
            if self.opened.insert(node, process) != Some(process) {
                // No stream has this number.
                for channel in [Channel::Control, Channel::Prompt] {
                    cx.send_on(node, channel, Message::Stop { stream: 0 });
                }
            }
        }
    }
}
