//! Opens the connections to other sites that the failure of one node would call for.
//!
//! Each direction has its own, and a pull and its answer would otherwise wait for two handshakes in turn.

use std::collections::BTreeMap;

use plait_model::NodeId;
use plait_protocol::wire::peer::{Channel, Message, RequestId};
use plait_protocol::wire::round::OPEN;

use super::puller::probe;
use crate::state::context::Context;
use crate::state::pace::Every;

/// No stream has this number. A pull with it asks its receiver to open the way back.
pub const GREETING: RequestId = 0;

#[derive(Default)]
pub struct Standby {
    /// The process of each node to which it has opened them.
    opened: BTreeMap<NodeId, u64>,
    reviewing: Every,
    revision: u64,
}

fn nodes_beside(cx: &Context, node: NodeId) -> usize {
    cx.topology().site(node.site).map_or(1, |site| site.nodes.len())
}

/// Whom this node would pull from if one node failed: the authors whose primaries it would succeed, and the partners
/// of those whose lanes it keeps.
fn next_sources(cx: &Context) -> Vec<NodeId> {
    let mut sources = Vec::new();
    for (&author, listing) in cx.directory().listings().iter().filter(|(it, _)| it.site != cx.me().site) {
        match cx.primary_for(author) {
            Some(primary) if primary == cx.me() => {
                let holders = listing.node_report.lanes.iter().flat_map(|&lane| cx.directory().holders(lane));
                let partners = holders.filter(|(node, held)| node.site == author.site && held.end() == OPEN);
                sources.extend(partners.map(|(node, _)| node));
            }
            Some(primary) if cx.successor(author, primary) == Some(cx.me()) => sources.push(author),
            _ => {}
        }
    }
    sources
}

fn may_cut(cx: &Context, node: NodeId) -> bool {
    usize::from(node.number) + 2 >= nodes_beside(cx, node)
}

impl Standby {
    pub fn tick(&mut self, cx: &mut Context) {
        if self.revision == cx.directory().revision || !self.reviewing.due(cx.now(), cx.pace().suspicion) {
            return;
        }
        self.revision = cx.directory().revision;
        self.opened.retain(|&node, _| cx.directory().is_up(node));
        let others = cx.other_sites().flat_map(|site| site.member_ids());
        let mut wanted = next_sources(cx);
        wanted.extend(others.filter(|&it| may_cut(cx, cx.me()) && may_cut(cx, it)));
        wanted.retain(|&node| cx.directory().is_up(node) && cx.directory().has_node_report(node));
        for node in wanted {
            let node_report = cx.directory().listings()[&node].node_report.clone();
            if self.opened.insert(node, node_report.incarnation) != Some(node_report.incarnation) {
                open(cx, node);
                cx.send(node, probe(GREETING, node_report.lanes[0], 0));
            }
        }
    }
}

pub fn open(cx: &mut Context, node: NodeId) {
    for channel in [Channel::Control, Channel::Prompt] {
        cx.send_on(node, channel, Message::Stop { stream: GREETING });
    }
}
