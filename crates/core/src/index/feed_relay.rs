//! Takes feeds to the index replicas. At a large site a group of primaries shares a few feed relays, each for some
//! of the shards, so that a round's feeds take far fewer messages than primaries times replicas.
//!
//! There all primaries feed once a round, at the same point of it. A feed relay then has its group's feeds within
//! moments, and the replicas have applied them by the next poll.
//!
//! A feed relay that fails costs only time: replicas pull what they lack. Meanwhile they answer nothing, so a shard's two
//! replicas are on different *sides*, each with feed relays of its own.

use std::collections::BTreeMap;

use plait_model::NodeId;
use plait_protocol::Now;
use plait_protocol::wire::peer::{Feed, Message};

use crate::round::relay::DIRECT_UP_TO;
use crate::state::context::Context;
use crate::state::pace::Pacer;

/// Feeds go out early once this many bytes of entries wait.
pub const URGENT: usize = 1 << 20;
/// A group has a feed relay for so many primaries, so that a feed relay's bytes do not grow with the site.
const PRIMARIES_EACH: usize = 4;

/// Sends each replica one message with the feeds for its shard.
pub fn deliver(cx: &mut Context, feeds: Vec<Feed>) {
    deliver_to(cx, None, feeds);
}

fn groups(cx: &Context) -> u16 {
    cx.members().count().isqrt().max(1) as u16
}

fn side_of_feed_relay(node: NodeId, groups: u16) -> usize {
    usize::from(node.number / groups % 2)
}

/// The same for the replicas of one side, if that is given.
fn deliver_to(cx: &mut Context, side: Option<usize>, feeds: Vec<Feed>) {
    let mut by_node = BTreeMap::<NodeId, Vec<Feed>>::new();
    for feed in feeds {
        // So both sides are among the replicas that report a lane.
        let sides = (feed.shard.number.count_ones() as usize..).map(|it| it % 2);
        let replicas = cx.directory().replicas(feed.shard).iter().zip(sides);
        for (&(node, _), _) in replicas.filter(|&(_, its)| side.is_none_or(|side| side == its)) {
            by_node.entry(node).or_default().push(feed.clone());
        }
    }
    by_node.into_iter().for_each(|(node, feeds)| cx.send(node, Message::Feed(feeds)));
}

/// When a node's own feeds leave, and by whom.
#[derive(Default)]
pub struct Outbound {
    /// For each side. None if the site is small, or none of its group is fit.
    feed_relays: [Vec<NodeId>; 2],
    /// When they next leave, while one round follows another.
    beat: Option<Now>,
    /// A poll has set that.
    is_set: bool,
    pacer: Pacer,
    is_hastened: bool,
}

impl Outbound {
    pub fn choose_feed_relays(&mut self, cx: &Context) {
        self.feed_relays = Default::default();
        if cx.members().count() <= DIRECT_UP_TO {
            return;
        }
        let groups = groups(cx);
        for (side, feed_relays) in self.feed_relays.iter_mut().enumerate() {
            let is_meant = |&node: &NodeId| {
                node.number % groups == cx.me().number % groups && side_of_feed_relay(node, groups) == side
            };
            let all = cx.members().filter(is_meant);
            let wanted = all.clone().count().div_ceil(PRIMARIES_EACH);
            let fit: Vec<_> = all.filter(|&node| cx.directory().welcomes_writers(node)).collect();
            // The first nodes have the replicas, and the last ones relay the rounds.
            feed_relays.extend(fit.iter().skip(fit.len() / 2).take(wanted));
        }
    }

    fn is_direct(&self) -> bool {
        self.feed_relays.iter().all(Vec::is_empty)
    }

    /// `busy` says that another round will follow.
    pub fn polled(&mut self, cx: &mut Context, busy: bool) {
        if !busy || self.is_direct() {
            (self.beat, self.is_set) = (None, false);
        } else if !std::mem::replace(&mut self.is_set, true) {
            self.beat = Some(cx.now() + cx.pace().round * 3 / 8);
        }
        cx.wake_at(self.beat.unwrap_or(cx.now()));
    }

    /// The feeds that wait now leave at once.
    pub fn hasten(&mut self, cx: &mut Context) {
        self.is_hastened = true;
        cx.wake_now();
    }

    /// Whether to send now. A beat with nothing to send is skipped.
    pub fn is_due(&mut self, cx: &mut Context, has_feeds: bool) -> bool {
        match self.beat {
            _ if std::mem::take(&mut self.is_hastened) && has_feeds => true,
            None => {
                // A feed relay waits too.
                let gap = cx.pace().round / if self.is_direct() { 1 } else { 2 };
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
        if self.is_direct() {
            return deliver(cx, feeds);
        }
        for (side, feed_relays) in self.feed_relays.iter().enumerate() {
            if feed_relays.is_empty() {
                deliver_to(cx, Some(side), feeds.clone());
            }
            for (part, &feed_relay) in feed_relays.iter().enumerate() {
                let is_its = |feed: &&Feed| {
                    usize::from(feed.shard.number) * feed_relays.len() / usize::from(feed.shard.of) == part
                };
                cx.send(feed_relay, Message::PassOn(feeds.iter().filter(is_its).cloned().collect()));
            }
        }
    }
}

#[derive(Default)]
pub struct FeedRelay {
    waiting: Vec<Feed>,
    bytes: usize,
    /// Until then it waits for the rest of its group.
    leaves: Now,
}

impl FeedRelay {
    pub fn take(&mut self, cx: &mut Context, feeds: Vec<Feed>) {
        if self.waiting.is_empty() {
            self.leaves = cx.now() + cx.pace().round / 6;
        }
        self.bytes += feeds.iter().map(|feed| feed.entries.len()).sum::<usize>();
        self.waiting.extend(feeds);
        self.advance(cx);
    }

    pub fn advance(&mut self, cx: &mut Context) {
        if self.waiting.is_empty() {
            return;
        }
        if self.bytes > URGENT || cx.now() >= self.leaves {
            self.bytes = 0;
            let side = side_of_feed_relay(cx.me(), groups(cx));
            deliver_to(cx, Some(side), std::mem::take(&mut self.waiting));
        } else {
            cx.wake_at(self.leaves);
        }
    }
}
