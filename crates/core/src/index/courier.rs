//! Takes feeds to the index replicas. At a large site a group of keepers shares a few couriers, each for some
//! of the shards, so that a round's feeds take far fewer messages than keepers times replicas.
//!
//! There all keepers feed once a round, at the same point of it. A courier then has its group's feeds within
//! moments, and the replicas have applied them by the next poll.
//!
//! A courier that fails costs only time: replicas pull what they lack.

use std::collections::BTreeMap;

use plait_model::NodeId;
use plait_protocol::Now;
use plait_protocol::wire::peer::{Feed, Message};
use plait_protocol::wire::round::Standing;

use crate::round::relay::DIRECT_UP_TO;
use crate::state::context::Context;
use crate::state::pace::Pacer;

/// Feeds go out early once this many bytes of entries wait.
pub const URGENT: usize = 1 << 20;
/// A group has a courier for so many keepers, so that a courier's bytes do not grow with the site.
const KEEPERS_EACH: usize = 4;

/// Sends each replica one message with the feeds for its shard.
pub fn deliver(cx: &mut Context, feeds: Vec<Feed>) {
    let mut by_node = BTreeMap::<NodeId, Vec<Feed>>::new();
    for feed in feeds {
        for &(node, _) in cx.directory().replicas(feed.shard) {
            by_node.entry(node).or_default().push(feed.clone());
        }
    }
    by_node.into_iter().for_each(|(node, feeds)| cx.send(node, Message::Feed(feeds)));
}

/// When a node's own feeds leave, and by whom.
#[derive(Default)]
pub struct Outbound {
    /// None if the site is small, or none of its group is fit.
    couriers: Vec<NodeId>,
    /// When they next leave, while one round follows another.
    beat: Option<Now>,
    /// A poll has set that.
    is_set: bool,
    pacer: Pacer,
}

impl Outbound {
    pub fn choose_couriers(&mut self, cx: &Context) {
        self.couriers.clear();
        let nodes = cx.members().count();
        if nodes <= DIRECT_UP_TO {
            return;
        }
        let groups = nodes.isqrt() as u16;
        let is_fit =
            |&node: &NodeId| cx.directory().is_up(node) && cx.directory().standing(node) == Standing::Fit;
        let group = cx.members().filter(|node| node.number % groups == cx.me().number % groups);
        let (size, fit): (_, Vec<_>) = (group.clone().count(), group.filter(is_fit).collect());
        // The first nodes have the replicas, and the last ones relay the rounds.
        self.couriers.extend(fit.iter().skip(fit.len() * 2 / 3).take(size / KEEPERS_EACH));
    }

    /// `busy` says that another round will follow.
    pub fn polled(&mut self, cx: &mut Context, busy: bool) {
        if !busy || self.couriers.is_empty() {
            (self.beat, self.is_set) = (None, false);
        } else if !std::mem::replace(&mut self.is_set, true) {
            self.beat = Some(cx.now() + cx.pace().round * 3 / 8);
        }
        cx.wake_at(self.beat.unwrap_or(cx.now()));
    }

    /// Whether to send now. A beat with nothing to send is skipped.
    pub fn is_due(&mut self, cx: &mut Context, has_feeds: bool) -> bool {
        match self.beat {
            None => {
                // A courier waits too.
                let gap = cx.pace().round / if self.couriers.is_empty() { 1 } else { 2 };
                has_feeds && cx.paced(&mut self.pacer, gap)
            }
            Some(beat) if cx.now() < beat => {
                cx.wake_at(beat);
                false
            }
            Some(_) => {
                (self.beat, self.is_set) = (Some(cx.now() + cx.pace().round), false);
                has_feeds
            }
        }
    }

    pub fn send(&self, cx: &mut Context, feeds: Vec<Feed>) {
        if self.couriers.is_empty() {
            return deliver(cx, feeds);
        }
        let mut by_courier = BTreeMap::<NodeId, Vec<Feed>>::new();
        for feed in feeds {
            let part = usize::from(feed.shard.number) * self.couriers.len() / usize::from(feed.shard.of);
            by_courier.entry(self.couriers[part]).or_default().push(feed);
        }
        by_courier.into_iter().for_each(|(courier, feeds)| cx.send(courier, Message::PassOn(feeds)));
    }
}

#[derive(Default)]
pub struct Courier {
    waiting: Vec<Feed>,
    bytes: usize,
    /// Until then it waits for the rest of its group.
    leaves: Now,
}

impl Courier {
    pub fn take(&mut self, cx: &mut Context, feeds: Vec<Feed>) {
        if self.waiting.is_empty() {
            self.leaves = cx.now() + cx.pace().round / 6;
        }
        self.bytes += feeds.iter().map(|feed| feed.entries.len()).sum::<usize>();
        self.waiting.extend(feeds);
        self.advance(cx);
    }

    pub fn advance(&mut self, cx: &mut Context) {
        if self.bytes > URGENT || cx.now() >= self.leaves {
            self.bytes = 0;
            deliver(cx, std::mem::take(&mut self.waiting));
        } else {
            cx.wake_at(self.leaves);
        }
    }
}
