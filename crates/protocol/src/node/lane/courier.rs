//! Takes feeds to the index replicas. At a large site a group of keepers shares one courier, so that a
//! round's feeds take far fewer messages than keepers times replicas.
//!
//! A courier that fails costs only time: replicas pull what they lack.

use std::collections::BTreeMap;

use plait_model::NodeId;

use crate::node::context::Context;
use crate::node::pace::Pacer;
use crate::node::round::relay::DIRECT_UP_TO;
use crate::wire::peer::{Feed, Message};
use crate::wire::round::Standing;

/// Feeds go out early once this many bytes of entries wait.
pub const URGENT: usize = 1 << 20;

/// Sends each replica one message with the feeds for its shard.
pub fn deliver(cx: &mut Context, feeds: Vec<Feed>) {
    let mut by_node = BTreeMap::<NodeId, Vec<Feed>>::new();
    for feed in feeds {
        for &(node, _) in cx.directory.replicas(feed.shard) {
            by_node.entry(node).or_default().push(feed.clone());
        }
    }
    by_node.into_iter().for_each(|(node, feeds)| cx.send(node, Message::Feed(feeds)));
}

/// The courier for this node's feeds, unless the site is small or none of its group is fit.
pub fn choose(cx: &Context) -> Option<NodeId> {
    let groups = Some(cx.members().count()).filter(|&nodes| nodes > DIRECT_UP_TO)?.isqrt() as u16;
    let is_fit = |&node: &NodeId| cx.directory.is_up(node) && cx.directory.standing(node) == Standing::Fit;
    let group = cx.members().filter(|node| node.number % groups == cx.me.number % groups);
    let fit: Vec<_> = group.filter(is_fit).collect();
    // The first nodes have the replicas, and the last ones relay the rounds.
    fit.get(fit.len() * 2 / 3).copied()
}

#[derive(Default)]
pub struct Courier {
    waiting: Vec<Feed>,
    bytes: usize,
    pacer: Pacer,
}

impl Courier {
    pub fn take(&mut self, cx: &mut Context, feeds: Vec<Feed>) {
        self.bytes += feeds.iter().map(|feed| feed.entries.len()).sum::<usize>();
        self.waiting.extend(feeds);
        self.advance(cx);
    }

    pub fn advance(&mut self, cx: &mut Context) {
        if self.bytes > URGENT || (!self.waiting.is_empty() && cx.paced(&mut self.pacer, cx.pace.round)) {
            self.bytes = 0;
            deliver(cx, std::mem::take(&mut self.waiting));
        }
    }
}
