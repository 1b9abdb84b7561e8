//! A lane's primary at one site: it seals the lane's batches there, feeds their entries to the index and
//! offers them to the cutter. The author keeps its own lanes. Two primaries of one lane do no harm.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use plait_model::batch::{Batch, Chunk};
use plait_model::{Container, Cut, LaneId, LogId, NodeId, Offset, Position, Ranges, ShardId, stored};
use plait_protocol::wire::peer::{Feed, Message, RUN_BYTES, RequestId};
use plait_protocol::wire::read_barrier::Exempt;
use plait_protocol::wire::round::{Need, OPEN, Offer};
use plait_protocol::{Now, ms};

use super::sealer::Sealer;
use super::terms::Confirmation;
use super::tracker::Tracker;
use crate::index::feed_relay::{self, FeedRelay, Outbound};
use crate::index::feeder::Feeder;
use crate::index::prefetcher::Prefetcher;
use crate::index::scanner::Scanner;
use crate::ship::detour::KEPT_FOR;
use crate::ship::growth::Growth;
use crate::ship::intake::Intake;
use crate::ship::puller::{Progress, Puller};
use crate::ship::shipper::Head;
use crate::state::context::Context;
use crate::state::io::Output;
use crate::state::pace::Every;
use crate::state::stages::Unpublished;

/// Sealed batches stay in memory up to this size and age, for streams that are nearly caught up.
const RECENT_BYTES: u64 = 8 << 20;
const RECENT_AGE: Duration = ms(500);

pub struct Primary {
    lane: LaneId,
    intake: Intake,
    sealer: Sealer,
    tracker: Tracker,
    feeder: Feeder,
    scanner: Scanner,
    prefetcher: Prefetcher,
    /// `None` at the author.
    puller: Option<Puller>,
    recent: VecDeque<(Batch, Now)>,
    unpublished: Unpublished,
    /// How many of the topology's losses the tracker has been told of.
    losses: usize,
    /// When another primary last took the lane further than this one had it.
    outrun_at: Now,
    /// Since when the lane has fallen to another node.
    replaced_at: Option<Now>,
}

/// Such a chunk has the time of the truncation, a retention window before it was written.
fn repeats_a_truncation(chunk: &Chunk) -> bool {
    let [record] = &chunk.records[..] else { return false };
    stored::decode(record.change).is_ok_and(|change| change.seen().is_some())
}

impl Primary {
    fn new(lane: LaneId, puller: Option<Puller>) -> Self {
        let (sealer, tracker, feeder) = (Sealer::new(lane), Tracker::new(lane), Feeder::new(lane));
        Self {
            lane,
            intake: Intake::new(lane),
            sealer,
            tracker,
            feeder,
            scanner: Scanner::default(),
            prefetcher: Prefetcher::default(),
            puller,
            recent: VecDeque::new(),
            unpublished: Unpublished::default(),
            losses: 0,
            outrun_at: Now::ZERO,
            replaced_at: None,
        }
    }

    pub fn is_outrun(&self) -> bool {
        self.sealer.is_outrun()
    }

    pub fn has_outrun_partner(&self, cx: &Context) -> bool {
        self.sealer.has_outrun_partner(cx)
    }

    /// Where the next batch starts.
    pub fn next(&self) -> Offset {
        self.intake.end().unwrap_or(self.sealer.end())
    }

    /// Seals batches that this node has made, each with what it [follows](plait_model::batch::BatchIndex::follows).
    pub fn push(&mut self, cx: &mut Context, batches: Vec<(Batch, Offset)>) {
        batches.into_iter().for_each(|(batch, follows)| self.sealer.push(cx, vec![batch], follows));
    }

    pub fn drop_unsealed(&mut self) {
        self.sealer.drop_unsealed();
    }

    pub fn copied(&mut self, cx: &mut Context, by: NodeId, range: &Range<Offset>) {
        self.sealer.copied(cx, by, range);
    }

    pub fn note_reachable(&mut self, node: NodeId) {
        self.sealer.reachable.insert(node);
    }

    pub fn shipped(&mut self, cx: &mut Context, stream: RequestId, run: (Offset, &[Batch]), head: Offset) {
        let next = self.next();
        let Some(puller) = &mut self.puller else { return };
        self.intake.arrived(cx.now(), puller.accept(cx, stream, run, next), stream, head);
        cx.wake_now();
    }

    /// Each push becomes one message to the partner, so none is much over a megabyte.
    fn take_in(&mut self, cx: &mut Context, batches: &[Batch]) {
        let stretch = |batch: &Batch| (batch.header.start - batches[0].header.start) / (2 * RUN_BYTES as u64);
        for batches in batches.chunk_by(|a, b| stretch(a) == stretch(b)) {
            self.sealer.push(cx, batches.to_vec(), 0);
        }
    }

    pub fn idle(&mut self, cx: &mut Context, from: NodeId, stream: RequestId, at: Offset, live: bool) {
        let next = self.next();
        if let Some(puller) = &mut self.puller {
            puller.idle(cx, from, stream, at, live, next);
        }
    }

    pub fn scanned(
        &mut self,
        cx: &mut Context,
        range: Range<Offset>,
        needs: Vec<(LogId, Need)>,
        cleared: &[(LogId, Offset)],
        sealed: Range<Offset>,
    ) {
        self.scanner.answered(cx.now(), !range.is_empty());
        self.tracker.read.add(range.clone(), sealed);
        self.tracker.scanned(range, needs);
        self.tracker.clear(cleared);
        self.scan(cx);
    }

    pub fn prefetched(&mut self, cx: &mut Context, feed: &Feed) {
        self.prefetcher.scanned(cx, &mut self.feeder, feed);
    }

    fn scan(&mut self, cx: &mut Context) {
        let told = std::mem::replace(&mut self.losses, cx.topology().lost.len());
        for lost in cx.topology().lost.iter().skip(told).filter(|lost| lost.lane == self.lane) {
            self.tracker.forget(&lost.range);
        }
        let Some(range) = self.tracker.wanted_scan() else { return };
        match cx.topology().lost_at(self.lane, range.start) {
            Some(lost) => self.tracker.scanned(lost.range.clone(), Vec::new()),
            None => self.scanner.ask(cx, self.lane, range, None),
        }
    }

    /// The cut whose writes no chunk need wait for. The node may yet drop the one from its disk, and only the primaries
    /// of other nodes' lanes [start over](Primaries::start_over) then.
    fn sure_cut(&self, cx: &Context) -> Arc<Cut> {
        if self.puller.is_some() || cx.cuts().has_any() { cx.cuts().known.clone() } else { Arc::default() }
    }

    /// Takes in what has become sealed, whether by this primary or by another.
    pub fn seal(&mut self, cx: &mut Context) {
        let is_remote = self.lane.author().site != cx.me().site;
        for batch in self.sealer.take_sealed(cx) {
            let (outline, range) = (batch.outline(), batch.header.start..batch.header.end());
            let Ok(index) = outline.decode() else {
                let reason = format!("lane {} holds a batch that this version cannot read", self.lane);
                return cx.emit(Output::Halt(reason));
            };
            if is_remote && let Some(chunk) = index.chunks.iter().find(|chunk| !repeats_a_truncation(chunk)) {
                let age = Duration::from_nanos(cx.wall().saturating_sub(chunk.time));
                cx.stages_mut().remote_age.record(age);
            }
            self.feeder.record(cx, &index, range.end);
            self.tracker.record(&index, range, &self.sure_cut(cx));
            self.recent.push_back((batch, cx.now()));
        }
        let lost = cx.topology().lost_at(self.lane, self.sealed()).filter(|_| self.puller.is_some());
        let passed = cx.cuts().known.upto(self.lane).max(lost.map_or(0, |lost| lost.range.end));
        if passed > self.sealed() {
            let outrun = passed > self.next();
            self.sealer.skip_to(passed);
            self.feeder.skip_to(passed);
            self.tracker.skip_to(passed, &cx.cuts().known);
            self.recent.clear();
            if outrun && let Some(puller) = &mut self.puller {
                puller.outrun(cx, passed);
                self.outrun_at = cx.now();
            }
        }
        if is_remote {
            let now = cx.now();
            self.unpublished.advance(&mut cx.stages_mut().remote_publish, now, self.sealer.sealed, passed);
        }
        self.intake.sealed(cx.now(), self.sealer.sealed);
        let stale = |(batch, at): &mut (Batch, Now)| {
            *at + RECENT_AGE < cx.now() || batch.header.end() + RECENT_BYTES < self.sealer.sealed
        };
        while self.recent.pop_front_if(stale).is_some() {}
    }

    /// Whether it goes on, though the lane may have fallen to another node. That one's connections to the author
    /// need handshakes and time to speed up, in which the lane would stand still.
    fn hands_over(&mut self, cx: &Context) -> bool {
        let is_replaced = cx.primary_of(self.lane) != Some(cx.me());
        self.replaced_at = is_replaced.then(|| self.replaced_at.unwrap_or(cx.now()));
        self.replaced_at.is_some_and(|at| self.outrun_at + KEPT_FOR < at && cx.now() < at + KEPT_FOR)
            && self.is_live(cx)
            && !cx.disk().is_full()
    }

    /// Only the node that the lane falls to asks, so that requests do not go round.
    fn ask_for_help(&mut self, cx: &mut Context) {
        let next = self.next();
        if let Some(neighbour) = self.puller.as_mut().and_then(|puller| puller.neighbour_to_ask(cx, next))
            && cx.primary_of(self.lane) == Some(cx.me())
        {
            cx.send(neighbour, Message::Keep(self.lane));
        }
    }

    fn pull(&mut self, cx: &mut Context) {
        let fresh = self.intake.take_fresh(cx.now(), cx.pressure().site(cx.now()));
        self.take_in(cx, &fresh);
        let progress = Progress {
            next: self.next(),
            done: self.sealer.sealed,
            limit: self.intake.limit(),
            ahead: u64::MAX,
        };
        self.puller.iter_mut().for_each(|puller| puller.advance(cx, progress));
    }
}

impl Head for Primary {
    fn sealed(&self) -> Offset {
        self.sealer.sealed
    }

    fn is_live(&self, cx: &Context) -> bool {
        // A node that pulls one of its own lanes no longer writes there.
        self.puller.as_ref().is_none_or(|puller| puller.is_direct() && self.lane.author() != cx.me())
    }

    fn recent(&self, from: Offset) -> Vec<Batch> {
        let Ok(first) = self.recent.binary_search_by_key(&from, |(batch, _)| batch.header.start) else {
            return Vec::new();
        };
        let batches = self.recent.range(first..).map(|(batch, _)| batch);
        let fits =
            |batch: &&Batch| batch.header.start == from || batch.header.end() <= from + RUN_BYTES as u64;
        batches.take_while(fits).cloned().collect()
    }
}

/// The lanes that this node keeps.
#[derive(Default)]
pub struct Primaries {
    lanes: BTreeMap<LaneId, Primary>,
    /// Those that it keeps for a neighbour, and until when.
    asked: BTreeMap<LaneId, Now>,
    pub outbound: Outbound,
    pub feed_relay: FeedRelay,
    growth: Growth,
    revision: u64,
    review: Every,
}

impl Primaries {
    pub fn keep_own(&mut self, lane: LaneId) {
        self.lanes.insert(lane, Primary::new(lane, None));
    }

    pub fn give_up_own(&mut self, lane: LaneId) {
        self.lanes.remove(&lane);
        self.review = Every::default();
    }

    pub fn keep_for_neighbour(&mut self, now: Now, lane: LaneId) {
        if self.asked.insert(lane, now + KEPT_FOR).is_none() {
            self.review = Every::default();
        }
    }

    pub fn bypass_slow_authors(&mut self, cx: &mut Context, late: &[LaneId]) {
        for primary in self.lanes.values_mut().filter(|primary| late.contains(&primary.lane)) {
            let next = primary.next();
            primary.puller.iter_mut().for_each(|puller| puller.bypass_slow_author(cx, next));
        }
    }

    /// Forgets all lanes but the node's own, since their primaries have passed over what the stored cut had.
    pub fn start_over(&mut self, cx: &mut Context) {
        self.lanes.retain(|_, primary| primary.puller.as_mut().map(|puller| puller.stop(cx)).is_none());
        self.review = Every::default();
    }

    pub fn get(&self, lane: LaneId) -> Option<&Primary> {
        self.lanes.get(&lane)
    }

    pub fn get_mut(&mut self, lane: LaneId) -> Option<&mut Primary> {
        self.lanes.get_mut(&lane)
    }

    pub fn copied(&mut self, cx: &mut Context, Confirmation { by, lane, range, restarts, .. }: Confirmation) {
        if let Some(primary) = self.get_mut(lane).filter(|_| restarts == cx.directory().restarts) {
            primary.copied(cx, by, &range);
        }
    }

    /// The lanes that will grow here whenever their authors write, and where they end now.
    pub fn expected(&self, cx: &Context) -> impl Iterator<Item = (LaneId, Offset)> {
        let expected =
            |primary: &&Primary| primary.puller.is_none() || cx.directory().is_authored(primary.lane);
        self.lanes.values().filter(expected).map(|primary| (primary.lane, primary.sealed()))
    }

    /// The batches that have come, and are not handed to the disk yet.
    pub fn waiting(&self) -> impl Iterator<Item = (LaneId, Range<Offset>)> {
        self.lanes
            .values()
            .filter_map(|primary| Some((primary.lane, primary.sealer.end()..primary.intake.end()?)))
    }

    pub fn advance(&mut self, cx: &mut Context) {
        for primary in self.lanes.values_mut() {
            primary.seal(cx);
            primary.pull(cx);
        }
        let any = |test: fn(&Feeder) -> bool| self.lanes.values().any(|primary| test(&primary.feeder));
        if self.outbound.is_due(cx, any(Feeder::is_dirty)) || any(Feeder::is_urgent) {
            let mut feeds = Vec::new();
            self.lanes.values_mut().for_each(|primary| primary.feeder.take_all(&mut feeds));
            self.outbound.send(cx, feeds);
        }
        self.feed_relay.advance(cx);
    }

    /// Sends a shard the entries up to a session's own positions, ahead of that session's query.
    pub fn feed_now(&mut self, cx: &mut Context, shard: ShardId, ahead: &[Position]) {
        let feed = |own: &Position| self.lanes.get_mut(&own.lane)?.feeder.take(shard, own.end);
        feed_relay::deliver(cx, ahead.iter().filter_map(feed).collect());
    }

    /// Of the logs that wait in the site's own lanes, those that a read barrier for `container` may leave out.
    pub fn exempt(&self, cx: &Context, container: Option<&Container>) -> Vec<Exempt> {
        let own = self.lanes.values().filter(|primary| primary.lane.author().site == cx.me().site);
        own.flat_map(|primary| {
            primary.tracker.exempt(container, cx.policy(), &cx.floor().pledge.prepared_floor)
        })
        .collect()
    }

    pub fn offers(&mut self, cx: &mut Context, is_brief: bool) -> Vec<Offer> {
        let offer = |primary: &mut Primary| {
            primary.seal(cx);
            primary.tracker.offer(&primary.sure_cut(cx), is_brief)
        };
        self.lanes.values_mut().filter_map(offer).collect()
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.growth.tick(cx);
        if self.revision != cx.directory().revision || self.review.due(cx.now(), ms(1000)) {
            self.revision = cx.directory().revision;
            self.reassign(cx);
            self.outbound.choose_feed_relays(cx);
        }
        for primary in self.lanes.values_mut() {
            let is_urgent = !cx.floor().is_readable() || primary.lane.author().site == cx.me().site;
            let mut backlog = primary.intake.tick(cx.now(), cx.pressure().site(cx.now()), is_urgent);
            // The holders that expect more of the lane would get it from this primary.
            let has_it = |(node, held): (NodeId, &Ranges), offset| {
                let end = held.run_from(offset);
                end > offset && (end < OPEN || node.site != cx.me().site) && cx.directory().is_up(node)
            };
            let is_on_offer = |offset| cx.directory().holders(primary.lane).any(|it| has_it(it, offset));
            backlog.extend(primary.intake.take_last_copies(cx.now(), is_on_offer));
            primary.take_in(cx, &backlog);
            primary.sealer.tick(cx);
            primary.ask_for_help(cx);
            primary.scan(cx);
            primary.prefetcher.advance(cx, primary.lane, &primary.feeder, primary.next());
        }
    }

    /// Keeps the lanes that fall to this node and have something that the site's cut lacks.
    fn reassign(&mut self, cx: &mut Context) {
        let known = cx.cuts().known.clone();
        // A neighbour that asked as a partition began needs no help when it ends.
        let is_in_reach = |lane: LaneId| {
            let is_source = |node: NodeId| node.site != cx.me().site || node.site == lane.author().site;
            cx.directory().holders(lane).any(|(node, _)| is_source(node) && cx.directory().is_up(node))
        };
        self.asked.retain(|&lane, until| cx.now() < *until && is_in_reach(lane));
        let is_due = |cx: &Context, lane: LaneId| {
            let (upto, holds) =
                known.lanes.get(&lane).map_or((0, false), |cut| (cut.upto, !cut.held.is_empty()));
            (cx.primary_of(lane) == Some(cx.me()) || self.asked.contains_key(&lane))
                && (holds
                    || cx.directory().is_on_offer(lane, upto)
                    || cx.topology().lost_at(lane, upto).is_some())
        };
        self.lanes.retain(|&lane, primary| match (primary.hands_over(cx), &mut primary.puller) {
            (false, Some(puller)) if !is_due(cx, lane) => {
                puller.stop(cx);
                false
            }
            _ => true,
        });
        let lost = cx.topology().lost.iter().map(|lost| lost.lane);
        for lane in cx.directory().lanes().chain(known.lanes.keys().copied()).chain(lost) {
            if !self.lanes.contains_key(&lane) && is_due(cx, lane) {
                let primary = self.lanes.entry(lane).or_insert(Primary::new(lane, Some(Puller::new(lane))));
                primary.intake.expect(cx.now(), self.growth.of(lane));
            }
        }
    }
}
