//! The receiving end of shipping: pulls a lane's batches, in order, from whichever holder has them.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::batch::Batch;
use plait_model::{LaneId, NodeId, Offset};
use plait_protocol::wire::peer::{Message, Pull, RequestId, range_of};
use plait_protocol::{Now, ms};

use super::detour::{ASK_EVERY, Detour};
use crate::state::context::Context;
use crate::state::pace::{Every, backoff};

/// The credit is this plus what arrived lately, so a stream fills a long link and a slow disk holds it off.
const LEAST_WINDOW: u64 = 4 << 20;
pub const MOST_WINDOW: u64 = 64 << 20;
const LATELY: Duration = ms(300);
const RENEW_EVERY: Duration = ms(250);
/// Another site's window waits for confirmations, so this many bytes are confirmed after this long.
const CONFIRM: (u64, Duration) = (96 << 10, ms(40));

/// A source that answers probes is only given up when its stream has brought nothing for this long.
const STUCK_AFTER: Duration = ms(30_000);

/// A slow author is left no more often, in case the other holder has nothing to send.
const BYPASS_EVERY: Duration = ms(800);

struct Source {
    node: NodeId,
    stream: RequestId,
    credit: Offset,
    /// Where its furthest run ends, or where it began. Another primary may take the lane beyond that.
    reached: Option<Offset>,
    renewed: Now,
    /// Bytes that have come since then.
    unconfirmed: u64,
    /// Runs that overtook others on a different connection, by where they start.
    early: BTreeMap<Offset, Vec<Batch>>,
    /// When the oldest request without any answer went out.
    asked: Option<Now>,
    /// When it last answered a probe.
    vouched: Now,
    probing: Every,
    was_up: bool,
    /// It stands in for a slow author, until it has sent all that it has.
    is_bypass: bool,
}

impl Source {
    /// Whether the run that ends at `end` has come.
    fn has_brought(&self, end: Offset, next: Offset) -> bool {
        end <= next || self.early.range(..end).next_back().is_some_and(|(_, run)| range_of(run).end == end)
    }

    /// The same for the last run on a connection. One that was lost is confirmed if an earlier source has brought its
    /// bytes, or it would fill the sender's window for good.
    fn settle(&mut self, end: Offset, next: Offset) -> bool {
        self.reached = self.reached.max((end <= next).then_some(end));
        self.has_brought(end, next)
    }
}

pub struct Puller {
    lane: LaneId,
    source: Option<Source>,
    /// Holders that had nothing, since the last bytes came.
    tried: Vec<NodeId>,
    resting_until: Now,
    rests: u32,
    timeouts: u32,
    /// Bytes received in this period and the one before.
    received: [u64; 2],
    period: Every,
    /// Paces the attempts to go back to the author; `None` if any holder is as good.
    probe: Option<Every>,
    /// The author fell silent, and has not answered a probe since.
    avoids_author: bool,
    detour: Option<Detour>,
    /// The last neighbour that had the lane straight from its author.
    predecessor: Option<NodeId>,
    detaining: Every,
    bypassing: Every,
}

/// How far the consumer has got, which bounds what may be on its way.
#[derive(Clone, Copy)]
pub struct Progress {
    /// The next byte that it wants.
    pub next: Offset,
    /// It has finished with all before this.
    pub done: Offset,
    /// It wants nothing from here on.
    pub limit: Offset,
    /// The most that it wants beyond `done`.
    pub ahead: u64,
}

/// A stream without credit only asks whether the node can be heard. Its answer passes all queued data.
pub fn probe(stream: RequestId, lane: LaneId, from: Offset) -> Message {
    Message::Pull(Pull { stream, lane, from, upto: 0, early: Vec::new(), awaited: false, repairs: false })
}

fn send_probe(cx: &mut Context, to: NodeId, lane: LaneId, from: Offset) {
    let stream = cx.next_id();
    cx.send(to, probe(stream, lane, from));
}

fn end_of(fresh: &[Batch], next: Offset) -> Offset {
    fresh.last().map_or(next, |batch| batch.header.end())
}

/// Adds those of `run` that carry on from `fresh`, which starts at `next`.
fn extend(fresh: &mut Vec<Batch>, next: Offset, run: &[Batch]) {
    let end = end_of(fresh, next);
    fresh.extend(run.iter().skip_while(|batch| batch.header.start != end).cloned());
}

impl Puller {
    /// Follows the head of a lane, from its author if it can.
    pub fn new(lane: LaneId) -> Self {
        Self { probe: Some(Every::default()), ..Self::for_repair(lane) }
    }

    pub fn for_repair(lane: LaneId) -> Self {
        let (tried, period, probe) = Default::default();
        Self {
            lane,
            source: None,
            tried,
            resting_until: Now::ZERO,
            rests: 0,
            timeouts: 0,
            received: [0; 2],
            period,
            probe,
            avoids_author: false,
            detour: None,
            predecessor: None,
            detaining: Every::default(),
            bypassing: Every::default(),
        }
    }

    /// Whether new batches come straight from the author.
    pub fn is_direct(&self) -> bool {
        self.source.as_ref().is_some_and(|source| source.node == self.lane.author())
    }

    /// How far the source may send.
    pub fn credit(&self) -> Offset {
        self.source.as_ref().map_or(0, |source| source.credit)
    }

    pub fn has_source(&self) -> bool {
        self.source.is_some()
    }

    /// A neighbour to ask for help now, because a holder of the byte at `next` cannot be reached from here.
    pub fn neighbour_to_ask(&mut self, cx: &Context, next: Offset) -> Option<NodeId> {
        let is_needed =
            |holder| cx.directory().is_up(holder) && cx.sources(self.lane, next).contains(&holder);
        let neighbour = self.detour.as_mut()?.due(cx, self.source.as_ref().map(|source| source.node))?;
        self.detour.take_if(|detour| !is_needed(detour.holder));
        self.detour.as_ref().map(|_| neighbour)
    }

    pub fn stop(&mut self, cx: &mut Context) {
        if let Some(Source { node, stream, .. }) = self.source.take() {
            cx.send(node, Message::Stop { stream });
        }
    }

    /// Another primary has taken the lane to `passed`. A stream from the author that is not far behind goes on, since a
    /// new connection needs the load to speed up. That primary is asked to stay meanwhile.
    pub fn outrun(&mut self, cx: &mut Context, passed: Offset) {
        let reached = self.source.as_ref().and_then(|source| source.reached);
        if !self.is_direct() || reached.is_none_or(|reached| passed > reached + MOST_WINDOW / 2) {
            self.stop(cx);
        } else if let Some(primary) = self.predecessor
            && cx.primary_of(self.lane) == Some(cx.me())
            && self.detaining.due(cx.now(), ASK_EVERY)
        {
            cx.send(primary, Message::Keep(self.lane));
        }
    }

    /// The lane is late. If its author is slow, the backlog comes from that one's partner.
    pub fn bypass_slow_author(&mut self, cx: &mut Context, next: Offset) {
        let (author, directory) = (self.lane.author(), cx.directory());
        let is_sound =
            |&node: &NodeId| node.site == author.site && directory.is_up(node) && !directory.is_slow(node);
        if self.source.as_ref().is_some_and(|source| directory.is_slow(source.node))
            && directory.is_slow(author)
            && let Some(holder) = cx.sources(self.lane, next).into_iter().find(is_sound)
            && self.bypassing.due(cx.now(), BYPASS_EVERY)
        {
            self.start(cx, holder);
            self.source.iter_mut().for_each(|source| source.is_bypass = true);
        }
    }

    fn seeks_author(&self) -> bool {
        !self.is_direct() && !self.source.as_ref().is_some_and(|source| source.is_bypass)
    }

    fn start(&mut self, cx: &mut Context, node: NodeId) {
        self.stop(cx);
        let (stream, was_up) = (cx.next_id(), cx.directory().is_up(node));
        let (credit, unconfirmed, early, renewed, vouched, probing) = Default::default();
        self.source = Some(Source {
            node,
            stream,
            credit,
            unconfirmed,
            early,
            renewed,
            reached: None,
            asked: None,
            vouched,
            probing,
            was_up,
            is_bypass: false,
        });
        cx.wake_now();
    }

    fn give_up_on_source(&mut self, cx: &mut Context) {
        self.tried.extend(self.source.as_ref().map(|source| source.node));
        self.stop(cx);
        cx.wake_now();
    }

    fn heard(&mut self, stream: RequestId) -> Option<&mut Source> {
        let source = self.source.as_mut().filter(|source| source.stream == stream)?;
        source.asked = None;
        self.detour.take_if(|detour| detour.holder == source.node);
        Some(source)
    }

    /// The batches that carry on from `next`, now that `batches` have come. An earlier source's are as
    /// good as any. The run before them on their connection ended at `after`.
    pub fn accept(
        &mut self,
        cx: &mut Context,
        stream: RequestId,
        (after, batches): (Offset, &[Batch]),
        next: Offset,
    ) -> Vec<Batch> {
        let mut fresh = Vec::new();
        extend(&mut fresh, next, batches);
        let start = batches.first().map_or(next, |batch| batch.header.start);
        let bytes = batches.iter().map(|batch| batch.bytes.len() as u64).sum::<u64>();
        self.received[0] += bytes;
        if let Some(source) = self.heard(stream) {
            source.unconfirmed += bytes;
            source.reached = source.reached.max(batches.last().map(|batch| batch.header.end()));
            if !source.has_brought(after, next) {
                // A message was lost.
                let node = source.node;
                self.start(cx, node);
            } else if start > next {
                source.early.insert(start, batches.to_vec());
            }
        }
        while let Some(run) = self.source.as_mut().and_then(|source| source.early.first_entry())
            && *run.key() <= end_of(&fresh, next)
        {
            extend(&mut fresh, next, &run.remove());
        }
        if !fresh.is_empty() {
            self.rests = 0;
            self.tried.clear();
            // This stream has drawn level. Two at one speed overtake each other now and then, which would keep both for good.
            self.predecessor = None;
        }
        fresh
    }

    pub fn idle(
        &mut self,
        cx: &mut Context,
        from: NodeId,
        stream: RequestId,
        at: Offset,
        live: bool,
        next: Offset,
    ) {
        self.avoids_author &= from != self.lane.author();
        let near =
            self.source.as_ref().map(|it| it.node).filter(|it| it.site == cx.me().site && *it != cx.me());
        self.detour.take_if(|detour| detour.holder == from);
        match self.heard(stream).map(|source| source.settle(at, next)) {
            Some(false) => self.start(cx, from),
            Some(_) if !live => self.give_up_on_source(cx),
            Some(_) => self.timeouts = 0,
            None if live && self.probe.is_some() && from == self.lane.author() && self.seeks_author() => {
                self.predecessor = near;
                self.start(cx, from)
            }
            None => self.source.iter_mut().filter(|it| it.node == from).for_each(|it| it.vouched = cx.now()),
        }
    }

    /// Leaves a source that has fallen silent. One whose answers only queue behind data still answers probes.
    fn check_source(&mut self, cx: &mut Context, next: Offset) {
        let Some(source) = &mut self.source else { return };
        let patience =
            backoff(if source.node.site == cx.me().site { ms(200) } else { ms(1000) }, self.timeouts);
        let asked = source.asked.unwrap_or(cx.now());
        let silent = cx.now() > asked.max(source.vouched) + patience
            || cx.now() > asked + backoff(STUCK_AFTER, self.timeouts);
        if silent || (source.was_up && !cx.directory().is_up(source.node)) {
            self.avoids_author |= silent && source.node == self.lane.author();
            if cx.directory().is_up(source.node) {
                self.detour.get_or_insert_with(|| Detour::around(source.node, cx.now()));
            }
            self.timeouts += u32::from(silent && source.was_up && self.timeouts < 3);
            self.give_up_on_source(cx);
        } else if cx.now() > asked + patience / 3 && source.probing.due(cx.now(), patience / 4) {
            send_probe(cx, source.node, self.lane, next);
        }
    }

    pub fn advance(&mut self, cx: &mut Context, progress: Progress) {
        if self.period.due(cx.now(), LATELY) {
            self.received = [0, self.received[0]];
        }
        self.check_source(cx, progress.next);
        if self.source.is_none() && cx.now() >= self.resting_until {
            self.find_source(cx, progress.next);
        }
        let (lane, author) = (self.lane, self.lane.author());
        if self.seeks_author()
            && cx.directory().is_authored(lane)
            && self.probe.as_mut().is_some_and(|probe| probe.due(cx.now(), ms(500)))
        {
            send_probe(cx, author, lane, progress.next);
        }
        let Some(source) = &mut self.source else { return };
        let overtaken =
            source.early.last_key_value().map_or(0, |(start, _)| start.saturating_sub(progress.next));
        let window = MOST_WINDOW.min(LEAST_WINDOW + overtaken + 2 * (self.received[0] + self.received[1]));
        let window = window.min(progress.ahead);
        let upto = progress.limit.min(progress.done.saturating_add(window));
        let repairs = self.probe.is_none();
        let confirms = source.node.site != cx.me().site && source.unconfirmed >= CONFIRM.0;
        if source.renewed == Now::ZERO
            || (confirms && cx.now() >= source.renewed + CONFIRM.1)
            || upto > source.credit + window / 8
            || (repairs && upto == progress.limit && upto > source.credit)
            || cx.now() > source.renewed + RENEW_EVERY
        {
            (source.credit, source.renewed) = (upto, cx.now().max(Duration::from_nanos(1)));
            source.asked.get_or_insert(cx.now());
            source.unconfirmed = 0;
            // Confirming a run that is still on its way would shorten the round trip that its sender measures.
            let from = progress.next.min(*source.reached.get_or_insert(progress.next));
            let (early, awaited) = (source.early.keys().copied().collect(), cx.wan().is_awaited(lane));
            cx.send(
                source.node,
                Message::Pull(Pull { stream: source.stream, lane, from, upto, early, awaited, repairs }),
            );
        }
    }

    fn find_source(&mut self, cx: &mut Context, next: Offset) {
        let mut sources = cx.sources(self.lane, next);
        if self.avoids_author && self.probe.is_some() && cx.directory().is_authored(self.lane) {
            sources.retain(|&node| node != self.lane.author());
        }
        // Nodes that seem down are worth a try only after several laps of the others.
        let worthwhile = |node: &NodeId| {
            !self.tried.contains(node) && (cx.directory().is_up(*node) || self.rests % 8 == 7)
        };
        match sources.into_iter().find(worthwhile) {
            Some(node) => self.start(cx, node),
            None => {
                self.tried.clear();
                self.resting_until = cx.now() + backoff(ms(20), self.rests.min(3));
                self.rests += 1;
            }
        }
    }
}
