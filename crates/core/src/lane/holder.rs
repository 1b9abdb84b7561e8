//! What any node does with the ranges on its disk: take second copies, and serve blocks and index records.
//! A holder that lacks something says that it does not know, never that it is absent.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use plait_model::batch::{Batch, Outline};
use plait_model::disk::{Job, JobId};
use plait_model::{Block, Cut, LaneId, NodeId, Offset, Ranges, ShardId, entry};
use plait_protocol::wire::peer::{Channel, Feed, Message, RequestId, range_of};
use plait_protocol::wire::round::OPEN;
use plait_protocol::{Now, ms};
use rustc_hash::FxHashMap;

use super::primary::Primaries;
use super::queued::{Queued, SecondCopy};
use super::terms::TermKeeper;
use super::tracker::need_of;
use crate::ship::room;
use crate::state::context::Context;

/// Copies are ignored while the disk is this far behind, and their primaries find other partners.
const MOST_BACKLOG: u64 = 256 << 20;
/// Spare copies are ignored while the disk has this many separate ranges of their lane, since it may be left with them.
const MOST_RANGES: usize = 128;
/// Index bytes in one answer to a scan.
const SCAN_BYTES: usize = 256 << 10;
/// A larger answer to another site waits for the link's bandwidth share.
const SMALL_SCAN: usize = 32 << 10;
/// A lane is advertised as growing for this long after it did.
const GROWING_FOR: std::time::Duration = ms(10_000);

struct Scanning {
    asker: NodeId,
    lane: LaneId,
    from: Offset,
    shard: Option<ShardId>,
}

/// A second copy that is on its way to the disk.
struct Copying {
    primary: NodeId,
    lane: LaneId,
    range: Range<Offset>,
    /// For an author that might otherwise acknowledge what it does not allow.
    prepared_floor: Option<Arc<Cut>>,
    restarts: u32,
    since: Now,
}

#[derive(Default)]
pub struct Holder {
    pub queued: Queued,
    copies: Vec<Copying>,
    grown: BTreeMap<LaneId, Now>,
    fetches: FxHashMap<JobId, (NodeId, RequestId)>,
    scans: FxHashMap<JobId, Scanning>,
}

impl Holder {
    pub fn note_growth(&mut self, now: Now, lane: LaneId) {
        self.grown.insert(lane, now);
    }

    /// What the node tells its site that it holds, and where each growing lane ends now.
    pub fn advertised(
        &mut self,
        cx: &Context,
        primaries: &Primaries,
    ) -> (BTreeMap<LaneId, Ranges>, Vec<(LaneId, Offset)>) {
        let (mut holdings, mut tails) = (cx.disk().held.clone(), Vec::new());
        for (lane, range) in cx.unlisted() {
            holdings.entry(lane).and_modify(|held| held.remove(range));
        }
        holdings.retain(|_, ranges| !ranges.is_empty());
        // A growing lane is advertised without an end, so that the node report stays the same while it grows.
        for (lane, sealed) in primaries.expected(cx).chain(self.growing(cx.now()).map(|lane| (lane, 0))) {
            let ranges = holdings.entry(lane).or_default();
            if ranges.end() != OPEN {
                let tail = ranges.end().max(sealed);
                ranges.insert(tail..OPEN);
                tails.push((lane, tail));
            }
        }
        (holdings, tails)
    }

    fn growing(&mut self, now: Now) -> impl Iterator<Item = LaneId> {
        self.grown.retain(|_, at| now < *at + GROWING_FOR);
        self.grown.keys().copied()
    }

    pub fn copy(&mut self, cx: &mut Context, terms: &mut TermKeeper, copy: SecondCopy, hurried: bool) {
        if hurried {
            cx.hurry_for_partner();
        }
        let is_barred = cx.is_stranger() && copy.primary == copy.lane.author();
        let is_scattered = |held: &Ranges| copy.is_spare && held.iter().count() >= MOST_RANGES;
        let has_room = cx.disk().backlog() + self.queued.bytes() < MOST_BACKLOG
            && !cx.disk().held.get(&copy.lane).is_some_and(is_scattered);
        if !is_barred && !copy.batches.is_empty() && has_room {
            self.queued.push(cx, copy);
            self.confirm_copies(cx, terms);
        }
    }

    /// Takes a [`Message::Sealing`].
    pub fn answered(&mut self, cx: &mut Context, terms: &mut TermKeeper, lane: LaneId, id: RequestId) {
        self.queued.answered(cx.now(), lane, id);
        self.confirm_copies(cx, terms);
    }

    fn store(&mut self, cx: &mut Context, copy: SecondCopy) {
        let SecondCopy { primary, lane, is_spare, prepared_floor_checksum, restarts, .. } = copy;
        let Some(batches) = room::fitted(cx, &copy.batches) else { return };
        if !is_spare {
            self.note_growth(cx.now(), lane);
        }
        cx.note_copy(lane, range_of(&batches), is_spare);
        let has_claims = |batch: &Batch| {
            batch.outline().decode().is_ok_and(|index| index.claims.is_some_and(|it| !it.is_empty()))
        };
        let is_news =
            primary == lane.author() && prepared_floor_checksum != cx.floor().prepared_floor_checksum;
        let prepared_floor =
            (is_news && batches.iter().any(has_claims)).then(|| cx.floor().pledge.prepared_floor.clone());
        let (range, since) = (range_of(&batches), cx.now());
        self.copies.push(Copying { primary, lane, range, prepared_floor, restarts, since });
        cx.store(&batches);
    }

    /// The node has restarted, and may discard the batches that no other disk has.
    pub fn drop_copies_from(&mut self, primary: NodeId) {
        self.queued.forget(primary);
    }

    /// Also writes those that were waiting for them.
    pub fn confirm_copies(&mut self, cx: &mut Context, terms: &mut TermKeeper) {
        self.queued.take_due(cx).into_iter().for_each(|copy| self.store(cx, copy));
        self.copies.retain(|Copying { primary, lane, range, prepared_floor, restarts, .. }| {
            let synced = cx.disk().holds(*lane, range);
            if synced && (*primary != lane.author() || cx.may_pair_with(*primary)) {
                let term = if *primary == lane.author() { terms.confirm(cx, *lane, range.end) } else { 0 };
                cx.send(
                    *primary,
                    Message::Copied {
                        lane: *lane,
                        range: range.clone(),
                        prepared_floor: prepared_floor.clone(),
                        restarts: *restarts,
                        term,
                    },
                );
            }
            !synced
        });
    }

    /// When the oldest copy went to the disk that the lane's author has sent and that is not confirmed.
    pub fn unconfirmed_since(&self, lane: LaneId) -> Option<Now> {
        self.copies
            .iter()
            .find(|copy| copy.lane == lane && copy.primary == lane.author())
            .map(|copy| copy.since)
    }

    pub fn drop_unsynced(&mut self, lane: LaneId) {
        self.copies.retain(|copy| copy.lane != lane);
    }

    pub fn fetch(&mut self, cx: &mut Context, asker: NodeId, request: RequestId, blocks: &[Block]) {
        let id = cx.next_id();
        self.fetches.insert(id, (asker, request));
        let blocks = blocks.iter().map(|block| (block.lane, block.range()));
        cx.submit(Job::ReadBlocks { id, blocks: blocks.collect() });
    }

    pub fn blocks_read(&mut self, cx: &mut Context, job: JobId, blocks: Vec<Option<Bytes>>) {
        if let Some((asker, id)) = self.fetches.remove(&job) {
            let message = Message::Fetched { id, blocks };
            let channel = match message.weight() {
                // A reader is waiting, so it passes the backlog.
                _ if asker.site != cx.me().site => Channel::Urgent,
                weight if weight > 128 << 10 => Channel::Bulk,
                _ => Channel::Control,
            };
            cx.send_on(asker, channel, message);
        }
    }

    pub fn scan(
        &mut self,
        cx: &mut Context,
        asker: NodeId,
        lane: LaneId,
        range: Range<Offset>,
        shard: Option<ShardId>,
    ) {
        let id = cx.next_id();
        self.scans.insert(id, Scanning { asker, lane, from: range.start, shard });
        match range.start..range.end.min(cx.disk().run_from(lane, range.start)) {
            range if range.is_empty() => self.outlines_read(cx, id, &[]),
            range => cx.submit(Job::ReadOutlines { id, lane, range, budget: SCAN_BYTES }),
        }
    }

    pub fn outlines_read(&mut self, cx: &mut Context, job: JobId, outlines: &[Outline]) {
        let Some(Scanning { asker, lane, from, shard }) = self.scans.remove(&job) else { return };
        let (mut range, mut entries, mut needs, mut cleared, mut sealed) =
            (from..from, Vec::new(), Vec::new(), Vec::new(), None);
        for (header, index) in
            outlines.iter().map_while(|outline| Some((outline.header, outline.decode().ok()?)))
        {
            range.end = header.end();
            let Some(shard) = shard else {
                needs.extend(
                    index
                        .chunks
                        .iter()
                        .map(|it| (it.log, need_of(&index, it, (lane, header.start..range.end)))),
                );
                cleared.extend(index.cleared);
                let stated = index.sealed.unwrap_or(0);
                sealed.get_or_insert(stated..stated).end = stated;
                continue;
            };
            let owned = |entry: &entry::Entry<'_>| ShardId::owning(entry.hash(), shard.of) == shard;
            entry::of_batch(&index, range.end)
                .filter(owned)
                .for_each(|entry| entry.encode_into(&mut entries));
        }
        let goes_home = asker.site != cx.me().site && asker.site == lane.author().site;
        let is_emptied = goes_home && outlines.iter().any(Outline::is_emptied);
        let answer = match shard {
            Some(shard) => {
                Message::ScannedEntries(Feed { shard, lane, range, entries: entries.into(), is_emptied })
            }
            None => Message::ScannedNeeds { lane, range, needs, cleared, sealed: sealed.unwrap_or_default() },
        };
        let is_throttled = asker.site != cx.me().site && answer.weight() > SMALL_SCAN;
        cx.send_on(asker, if is_throttled { Channel::Urgent } else { Channel::Control }, answer);
    }
}
