//! Finds nodes that join the site, so that sessions hear of them. A session may outlive all the nodes that
//! its welcome named.

use plait_model::NodeId;

use super::opening::NODES_NAMED;
use crate::state::context::Context;

pub struct Newcomers {
    /// How long the site's list of nodes was when last seen. It only grows.
    listed: usize,
    /// Those that have joined, and have not been up yet.
    awaited: Vec<NodeId>,
}

impl Newcomers {
    pub fn new(cx: &Context) -> Self {
        Self { listed: cx.site().nodes.len(), awaited: Vec::new() }
    }

    /// The addresses of some that have come up since the last call.
    pub fn arrived(&mut self, cx: &Context) -> Vec<String> {
        let (site, members) = (cx.me().site, &cx.site().nodes);
        let joined = members.iter().skip(self.listed).map(|member| NodeId { site, number: member.number });
        self.awaited.extend(joined);
        self.listed = members.len();
        let up = self.awaited.extract_if(.., |node| cx.directory().is_up(*node)).take(NODES_NAMED);
        up.filter_map(|node| cx.topology().member(node)).map(|member| member.address.clone()).collect()
    }
}
