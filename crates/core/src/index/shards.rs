//! The index replicas on this node: which it holds, and the queries that wait for them.

use std::collections::BTreeMap;

use plait_model::query::Ask;
use plait_model::{LaneCut, LaneId, NodeId, Offset, ShardId, View};
use plait_protocol::early::EarlyCut;
use plait_protocol::wire::peer::{CutRef, Feed, Message, RequestId, Scope, Unanswered};
use plait_protocol::{Now, ms};

use super::lag::Lag;
use super::replica::{Parked, Replica};
use crate::state::context::Context;
use crate::state::io::{IndexJob, IndexOutcome, Output};
use crate::state::sets::Sets;

enum Slot {
    /// Outcomes are those of a replica that is going. With when to open the next, if one is wanted.
    Closing(Option<Now>),
    /// To be opened again at this time.
    Closed(Now),
    Opening,
    Open(Box<Replica>),
}

#[derive(Default)]
pub struct Shards {
    slots: BTreeMap<ShardId, Slot>,
    /// These outlast a replica that fails and is opened again.
    lags: BTreeMap<ShardId, Lag>,
    revision: u64,
    /// A replica has gone further than the last report said.
    pub has_news: bool,
}

impl Shards {
    pub fn open(&mut self, cx: &mut Context, shard: ShardId) {
        self.slots.insert(shard, Slot::Opening);
        cx.emit(Output::Index(shard, IndexJob::Open));
    }

    fn replica(&mut self, shard: ShardId) -> Option<&mut Replica> {
        if let Some(Slot::Open(replica)) = self.slots.get_mut(&shard) { Some(replica) } else { None }
    }

    fn replicas(&mut self) -> impl Iterator<Item = &mut Replica> {
        self.slots
            .values_mut()
            .filter_map(|slot| if let Slot::Open(replica) = slot { Some(&mut **replica) } else { None })
    }

    pub fn advertised(&mut self) -> Vec<(ShardId, bool)> {
        self.replicas().map(|replica| (replica.shard, replica.ready)).collect()
    }

    pub fn stuck(&self) -> Vec<ShardId> {
        self.lags.iter().filter(|(_, lag)| lag.stuck).map(|(&shard, _)| shard).collect()
    }

    /// Where all ready replicas are beyond the node's cut, in the lanes that it reports.
    pub fn indexed(&mut self, cx: &Context) -> Option<Vec<(LaneId, Offset)>> {
        self.has_news = false;
        let mut ready = self.replicas().filter(|replica| replica.ready);
        let (sets, ahead) = (Sets::at(cx), ready.next()?.beyond(&cx.cuts().known));
        let mut least: Vec<_> =
            ahead.filter(|&(lane, _)| sets.of_lane(lane) == sets.of_node(cx.me())).collect();
        for replica in ready {
            least.iter_mut().for_each(|(lane, upto)| *upto = replica.has(*lane).min(*upto));
        }
        least.retain(|&(lane, upto)| upto > cx.cuts().known.upto(lane));
        Some(least)
    }

    pub fn feed(&mut self, cx: &mut Context, feed: Feed, scanned: bool) {
        if let Some(replica) = self.replica(feed.shard) {
            replica.feed(cx, feed, scanned);
        }
    }

    /// These offsets are sealed, and the cut is waiting for replicas to have them.
    pub fn want(&mut self, cx: &Context, wanted: &[(LaneId, Offset)]) {
        self.replicas()
            .for_each(|replica| wanted.iter().for_each(|&(lane, upto)| replica.want(cx, lane, upto)));
    }

    /// A replica that missed some early entries pulls them, unless their author is out of reach.
    fn want_early(&mut self, cx: &Context, cut: &EarlyCut) {
        for (&lane, &LaneCut { upto, .. }) in &cut.assume_arrived().lanes {
            if upto > cx.cuts().known.upto(lane) && cx.directory().is_up(lane.author()) {
                self.want(cx, &[(lane, upto)]);
            }
        }
    }

    pub fn query(
        &mut self,
        cx: &mut Context,
        asker: (NodeId, RequestId),
        shard: ShardId,
        scope: Scope,
        asks: Vec<Ask>,
    ) {
        if let CutRef::Early(cut) = &scope.cut {
            self.want_early(cx, cut);
        }
        let since = scope.since.as_ref().map(|since| cx.cuts().resolve(since));
        let unanswered = match (self.replica(shard), cx.cuts().resolve(&scope.cut), since) {
            (None, ..) => Unanswered::Unable,
            (_, None, _) | (_, _, Some(None)) => Unanswered::UnknownCut,
            (Some(replica), Some(cut), since) => {
                let name = if let CutRef::Named(name) = scope.cut { Some(name) } else { None };
                let view = View { cut, ahead: scope.ahead };
                return replica.query(
                    cx,
                    Parked { asker, name, view, since: since.flatten(), asks, arrived: cx.now() },
                );
            }
        };
        cx.send(asker.0, Message::Answered { id: asker.1, answers: Err(unanswered) });
    }

    pub fn outcome(&mut self, cx: &mut Context, shard: ShardId, outcome: IndexOutcome) {
        match (outcome, self.slots.get_mut(&shard)) {
            (IndexOutcome::Answered { asker: (node, id), answers }, slot) => {
                if let Some(Slot::Open(replica)) = slot {
                    replica.answered((node, id));
                }
                // Its sessions must hear of a loss before an answer that goes by it.
                if let Some(asker) =
                    cx.directory().listings().get(&node).filter(|_| !cx.topology().lost.is_empty())
                {
                    cx.share_topology(node, asker.node_report.topology);
                }
                let answers = answers.ok_or(Unanswered::Unable);
                cx.send(node, Message::Answered { id, answers });
            }
            (IndexOutcome::Opened(frontier), Some(slot @ (Slot::Opening | Slot::Open(_)))) => {
                *slot = Slot::Open(Box::new(Replica::new(shard, frontier, cx.now())));
            }
            (IndexOutcome::Applied(reached), Some(Slot::Open(replica))) => {
                replica.applied(cx, reached);
                self.has_news |= replica.ready;
                cx.wake_now();
            }
            (IndexOutcome::Failed, Some(slot @ (Slot::Opening | Slot::Open(_)))) => {
                tracing::warn!(%shard, "an index replica failed, and will be rebuilt");
                *slot = Slot::Closing(Some(cx.now() + ms(1000)));
                cx.emit(Output::Index(shard, IndexJob::Close));
            }
            (IndexOutcome::Closed, Some(&mut Slot::Closing(again))) => {
                self.slots.remove(&shard);
                self.slots.extend(again.map(|at| (shard, Slot::Closed(at))));
            }
            _ => {}
        }
    }

    pub fn advance(&mut self, cx: &mut Context) {
        self.replicas().for_each(|replica| replica.advance(cx));
    }

    /// Replicas only move while the cutter hears a majority: a node that is cut off thinks all others gone.
    pub fn tick(&mut self, cx: &mut Context, quorate: bool) {
        if self.revision == 0 || (quorate && self.revision != cx.directory().revision) {
            self.revision = cx.directory().revision;
            self.rearrange(cx);
        }
        let due = self.slots.iter().filter(|(_, slot)| matches!(slot, Slot::Closed(at) if *at <= cx.now()));
        for shard in due.map(|(&shard, _)| shard).collect::<Vec<_>>() {
            self.open(cx, shard);
        }
        self.replicas().for_each(|replica| replica.tick(cx));
        self.observe_lags(cx);
        cx.set_index_wait(self.replicas().filter_map(|replica| replica.wait(cx.now())).max());
    }

    fn observe_lags(&mut self, cx: &Context) {
        self.lags.retain(|shard, _| self.slots.contains_key(shard));
        // No replica is ready before the node has been sent a cut.
        for (&shard, slot) in self.slots.iter().filter(|_| cx.cuts().has_any()) {
            let lacking = match slot {
                Slot::Open(replica) => (!replica.ready).then(|| replica.lacking(&cx.cuts().known)),
                Slot::Opening | Slot::Closing(_) | Slot::Closed(_) => Some(u64::MAX),
            };
            self.lags.entry(shard).or_default().observe(cx.now(), lacking, cx.repair_after());
        }
    }

    fn rearrange(&mut self, cx: &mut Context) {
        let layout = cx.site().shards;
        for shard in ShardId::all(layout) {
            match self.slots.get_mut(&shard) {
                None if cx.homes_of(shard).contains(&cx.me()) => self.open(cx, shard),
                Some(Slot::Closing(again @ None)) if cx.homes_of(shard).contains(&cx.me()) => {
                    *again = Some(cx.now())
                }
                _ => {}
            }
        }
        for (&shard, slot) in &mut self.slots {
            let replaced = match shard.of == layout {
                true => !cx.homes_of(shard).contains(&cx.me()) && cx.is_settled(shard),
                false => ShardId::all(layout).all(|shard| cx.is_settled(shard)),
            };
            if replaced && matches!(slot, Slot::Open(_)) {
                *slot = Slot::Closing(None);
                cx.emit(Output::Index(shard, IndexJob::Close));
            }
        }
    }
}
