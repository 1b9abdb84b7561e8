//! Brings a lane's index entries from another site ahead of its data, for early views.
//!
//! They cross the link once for the site, and take the primary's usual way to the replicas. A replica only
//! ever answers from the entries in a view, so ordinary reads do not notice them.

use plait_model::{LaneId, Offset, ShardId, entry};
use plait_protocol::ms;
use plait_protocol::wire::peer::{Feed, Message};

use super::feeder::Feeder;
use super::scanner::RoundRobin;
use crate::state::context::Context;
use crate::state::pace::backoff;

/// The only shard of an index that is not split, which so has every entry.
const WHOLE_INDEX: ShardId = ShardId { of: 1, number: 0 };

#[derive(Default)]
pub struct Prefetcher {
    /// Where the request under way starts.
    asked: Option<Offset>,
    round_robin: RoundRobin,
}

impl Prefetcher {
    /// Asks for what lies beyond the feeder, unless the data, which is here up to `received`, has caught up.
    pub fn advance(&mut self, cx: &mut Context, lane: LaneId, feeder: &Feeder, received: Offset) {
        let range = feeder.upto()..cx.early_demand().goal(lane);
        if range.end <= range.start.max(received) || self.round_robin.is_busy(cx.now()) || cx.disk().is_full()
        {
            return;
        }
        let mut sources = cx.sources(lane, range.start);
        sources.retain(|&node| node.site != cx.me().site && cx.directory().is_up(node));
        if let Some(holder) =
            self.round_robin.next(cx.now(), &sources, |attempts| backoff(ms(1000), attempts.min(2)))
        {
            self.asked = Some(range.start);
            cx.send(holder, Message::Scan { lane, range, shard: Some(WHOLE_INDEX) });
        }
    }

    pub fn scanned(&mut self, cx: &mut Context, feeder: &mut Feeder, feed: &Feed) {
        if feed.shard != WHOLE_INDEX || self.asked != Some(feed.range.start) {
            return;
        }
        match entry::decode_all(&feed.entries).collect::<Result<Vec<_>, _>>() {
            Ok(entries) if !feed.range.is_empty() => {
                feeder.take_in(cx, entries.into_iter(), feed.range.end);
                self.asked = None;
                self.round_robin.helped(cx.now());
                cx.wake_now();
            }
            _ => self.round_robin.failed(cx.now(), ms(20)),
        }
    }
}
