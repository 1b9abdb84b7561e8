//! Seals batches: gets each synced on this machine and on a partner's, in order.
//!
//! While the partner is late, a spare copy on a third machine seals an author's batch. The partner still gets its own.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use plait_model::batch::Batch;
use plait_model::{LaneId, NodeId, Offset};
use plait_protocol::wire::peer::{Channel, Message, Run, range_of};
use plait_protocol::wire::round::{Duty, Standing};
use plait_protocol::{Now, ms};

use super::hedge::Hedge;
use crate::ship::room;
use crate::state::context::Context;
use crate::state::disk_state::SLOW_AFTER;
use crate::state::pace::{Every, backoff};

/// How much longer than this node's own disk a partner may take, beyond a multiple of it.
const PARTNER_SLACK: Duration = ms(120);
/// The most that the multiple comes to: a disk that was full or stuck says nothing about the partner's.
const MOST_ALLOWANCE: Duration = ms(1500);
/// How long a lane stays with a stand-in before it tries the best partner again.
const RETURN_AFTER: Duration = ms(10_000);
const PROMPTLY: Duration = ms(1000);
/// A copy of this size delays none of the shared lane's, whatever its own lane.
const SMALL: u64 = 64 << 10;
/// A lane sends no spare copies while more than the first is unsealed, since it then waits for bandwidth, or while its
/// partner lacks more than the second.
const MOST_SPARED: (u64, u64) = (1 << 20, 16 << 20);

#[derive(Clone, Copy)]
struct Spare {
    node: NodeId,
    sent: Now,
    is_synced: bool,
}

struct Span {
    batches: Vec<Batch>,
    range: Range<Offset>,
    /// See [`plait_model::batch::BatchIndex::follows`]. Zero unless this node has just made the batch.
    follows: Offset,
    begun: Now,
    synced_here: Option<Now>,
    sealed_at: Option<Now>,
    copied: bool,
    /// The partner's disk had no trouble with it.
    copied_promptly: bool,
    spare: Option<Spare>,
}

pub struct Sealer {
    lane: LaneId,
    /// All before this has been synced on two machines of the site.
    pub sealed: Offset,
    /// Those that are not sealed, or that the partner lacks.
    spans: VecDeque<Span>,
    hedge: Hedge,
    partner: Option<NodeId>,
    chosen_at: Now,
    /// While the partner stands in for one that stalled: when it last confirmed a copy.
    stand_in_heard: Option<Now>,
    /// Where the cutter had last moved the second copy.
    taker: Option<NodeId>,
    /// Partners that stalled since the last seal.
    stalled: Vec<NodeId>,
    /// Nodes that have answered a ping since then.
    pub reachable: BTreeSet<NodeId>,
    stalls: u32,
    rewrite: Every,
    /// The directory's count, when the copies of `spans` were asked for.
    restarts: u32,
}

impl Sealer {
    pub fn new(lane: LaneId) -> Self {
        let (spans, partner, taker, stalled, rewrite) = Default::default();
        Self {
            lane,
            sealed: 0,
            spans,
            hedge: Hedge::default(),
            partner,
            chosen_at: Now::ZERO,
            stand_in_heard: None,
            taker,
            stalled,
            reachable: BTreeSet::new(),
            stalls: 0,
            rewrite,
            restarts: 0,
        }
    }

    /// Where the next batch starts.
    pub fn end(&self) -> Offset {
        self.spans.back().map_or(self.sealed, |span| span.range.end)
    }

    /// `batches` start at [`Self::end`].
    pub fn push(&mut self, cx: &mut Context, batches: Vec<Batch>, follows: Offset) {
        self.copy_again_after_restarts(cx);
        let span = Span {
            range: range_of(&batches),
            batches,
            follows,
            begun: cx.now(),
            synced_here: None,
            sealed_at: None,
            copied: self.is_alone(cx),
            copied_promptly: false,
            spare: None,
        };
        let taker = cx.directory().taker(Duty { author: self.lane.author(), second: true });
        let moved = std::mem::replace(&mut self.taker, taker) != taker;
        let returns = self.spans.is_empty() && cx.now() > self.chosen_at + RETURN_AFTER;
        if self.partner.is_none() || moved || returns {
            self.stand_in_heard = None;
            self.change_partner(cx);
        }
        self.copy(cx, &span);
        room::store(cx, &span.batches);
        self.spans.push_back(span);
        cx.wake_now();
    }

    fn is_alone(&self, cx: &Context) -> bool {
        cx.copies_due(self.lane) == 1
    }

    /// A partner that has restarted may have lost what it confirmed while this node's disk was still syncing.
    fn copy_again_after_restarts(&mut self, cx: &mut Context) {
        if std::mem::replace(&mut self.restarts, cx.directory().restarts) != self.restarts
            && !self.is_alone(cx)
        {
            self.spans.iter_mut().for_each(|span| (span.copied, span.spare) = (false, None));
            self.spans.iter().for_each(|span| self.copy(cx, span));
        }
    }

    fn copy(&self, cx: &mut Context, span: &Span) {
        if let Some(partner) = self.partner.filter(|_| !span.copied) {
            let first_uncopied = self.spans.iter().find(|it| !it.copied).unwrap_or(span).range.start;
            self.send(cx, partner, span, first_uncopied);
        }
    }

    /// The receiver is sent all batches from `first` on, or from the seal.
    fn send(&self, cx: &mut Context, to: NodeId, span: &Span, first: Offset) {
        let (is_own, is_small) = (self.lane.author() == cx.me(), span.range.end - span.range.start <= SMALL);
        let hurried = is_own && is_small && cx.hurry().is_own(cx.now());
        let channel =
            if is_own { Channel::Own { bulk: self.lane.is_bulk() && !is_small } } else { Channel::Bulk };
        cx.send_on(
            to,
            channel,
            Message::Copy {
                run: Run::of(&span.batches),
                after: first.max(self.sealed).min(span.follows)..span.follows,
                hurried,
                is_spare: Some(to) != self.partner,
                prepared_floor_checksum: cx.floor().prepared_floor_checksum,
                restarts: cx.directory().restarts,
            },
        );
    }

    /// The place of the first span that is not sealed.
    fn first_unsealed(&self) -> usize {
        self.spans.partition_point(|span| span.range.end <= self.sealed)
    }

    /// Sends all that is unsealed to a third machine, if the partner is late.
    fn send_spares(&mut self, cx: &mut Context) {
        let first = self.first_unsealed();
        let Some(oldest) = self.spans.front() else { return };
        let is_modest =
            self.end() - self.sealed <= MOST_SPARED.0 && self.end() - oldest.range.start <= MOST_SPARED.1;
        let bare = self.spans.range(first..).find(|span| !span.copied && span.spare.is_none());
        let Some(due) = bare.filter(|_| is_modest).and_then(|span| self.hedge.due(span.begun)) else {
            return;
        };
        if cx.now() < due {
            return cx.wake_at(due);
        }
        // It would gain nothing on a disk that is just as late.
        let is_late_here =
            |span: &Span| span.synced_here.is_none() && cx.now() >= span.begun + self.hedge.patience();
        let partner = self.partner.filter(|_| !is_late_here(&self.spans[first]));
        let Some(node) = partner.and_then(|partner| self.hedge.node(cx, self.lane, partner)) else { return };
        for place in first..self.spans.len() {
            if self.spans[place].spare.is_none_or(|spare| spare.node != node) {
                self.spans[place].spare = Some(Spare { node, sent: cx.now(), is_synced: false });
                self.send(cx, node, &self.spans[place], 0);
                self.hedge.note_sent();
            }
        }
    }

    /// The new one gets all from the first batch that has no copy, since it takes none behind a gap.
    fn change_partner(&mut self, cx: &mut Context) {
        let partners = cx.partners(self.lane);
        let untried = partners.iter().filter(|partner| !self.stalled.contains(partner));
        let untried = untried.min_by_key(|partner| !self.reachable.contains(partner));
        if untried.is_none() {
            self.stalled.clear();
            self.reachable.clear();
        }
        (self.partner, self.chosen_at) = (untried.or(partners.first()).copied(), cx.now());
        self.spans.iter_mut().skip_while(|span| span.copied).for_each(|span| span.copied = false);
        self.spans.iter().for_each(|span| self.copy(cx, span));
    }

    /// Without a majority the directory does not learn who is silent. So each further stall pings twice as many nodes.
    fn widen_search(&self, cx: &mut Context) {
        if self.stalled.len() < 2 || self.partner.is_some_and(|it| self.reachable.contains(&it)) {
            return;
        }
        let untried = cx.partners(self.lane).into_iter().filter(|it| !self.stalled.contains(it));
        for node in untried.filter(|&it| Some(it) != self.partner).take(2 << self.stalled.len().min(16)) {
            cx.send(node, Message::Ping(self.lane));
        }
    }

    pub fn copied(&mut self, cx: &mut Context, by: NodeId, range: &Range<Offset>) {
        if by.site == cx.me().site && cx.machine(by) != cx.machine(cx.me()) {
            if let Some(heard) = self.stand_in_heard.as_mut().filter(|_| self.partner == Some(by)) {
                *heard = cx.now();
            }
            let within = |span: &&mut Span| range.start <= span.range.start && span.range.end <= range.end;
            for span in self.spans.iter_mut().filter(within) {
                match span.spare.as_mut().filter(|spare| spare.node == by && self.partner != Some(by)) {
                    Some(spare) => spare.is_synced = true,
                    None => span.copied = true,
                }
                span.copied_promptly |= cx.now() < span.begun + PROMPTLY;
            }
            cx.wake_now();
        }
    }

    /// The batches that have become sealed.
    pub fn take_sealed(&mut self, cx: &mut Context) -> Vec<Batch> {
        self.copy_again_after_restarts(cx);
        for span in self.spans.iter_mut().filter(|span| span.synced_here.is_none()) {
            span.synced_here = cx.disk().holds(self.lane, &span.range).then_some(cx.now());
        }
        if let Some(&Span { begun, sealed_at: Some(sealed_at), .. }) = self.spans.front() {
            self.hedge.note_outrun(begun, sealed_at, cx.now());
        }
        let mut sealed = Vec::new();
        let is_barred = cx.is_closed() || (cx.is_stranger() && self.lane.author() == cx.me());
        // At ease a stall delays few writes, and the bulk lane's would cost too much.
        let is_hedged = self.lane.author() == cx.me() && !self.lane.is_bulk() && cx.pace().batch >= ms(1);
        let is_on_two = |span: &Span| {
            span.synced_here.is_some() && (span.copied || span.spare.is_some_and(|spare| spare.is_synced))
        };
        for span in self.spans.range_mut(self.first_unsealed()..).take_while(|it| !is_barred && is_on_two(it))
        {
            assert!(span.range.start <= self.sealed, "a lane is sealed without a gap");
            let syncing = span.synced_here.map(|at| at - span.begun);
            let (is_own, sealing) = (self.lane.author() == cx.me(), cx.now() - span.begun);
            cx.stages_mut().sealed(is_own, syncing, sealing);
            sealed.extend(span.batches.iter().filter(|batch| batch.header.start >= self.sealed).cloned());
            (self.sealed, span.sealed_at) = (span.range.end, Some(cx.now()));
            self.hedge.note_seal(sealing);
            // Without spare copies, a slow seal may be the partner's doing.
            if is_hedged {
                cx.note_seal(sealing);
            }
            if !span.copied {
                self.hedge.note_first();
            }
            if let Some(late) = span.spare.filter(|spare| cx.now() > spare.sent + self.hedge.patience()) {
                self.hedge.note_late(late.node);
            }
        }
        while self.spans.pop_front_if(|span| span.copied && span.range.end <= self.sealed).is_some() {
            self.stalled.clear();
            self.reachable.clear();
            self.stalls = self.stalls.saturating_sub(1);
        }
        if is_hedged {
            self.send_spares(cx);
        }
        sealed
    }

    /// Another primary has sealed the lane to `offset`, or an operator has given up on what lies before.
    pub fn skip_to(&mut self, offset: Offset) {
        self.sealed = offset;
        self.spans.retain(|span| span.range.end > offset);
    }

    pub fn drop_unsealed(&mut self) {
        self.spans.truncate(self.first_unsealed());
    }

    /// Whether the lane waits for this node's disk alone, and the partner's was prompt.
    pub fn is_outrun(&self) -> bool {
        self.spans
            .get(self.first_unsealed())
            .is_some_and(|span| span.copied_promptly && span.synced_here.is_none())
    }

    /// Whether the lane waits for the only partner that is up, and this node's disk was prompt.
    pub fn has_outrun_partner(&self, cx: &Context) -> bool {
        cx.partners(self.lane).into_iter().filter(|&node| cx.directory().is_up(node)).count() == 1
            && self.spans.get(self.first_unsealed()).is_some_and(|span| {
                span.synced_here.is_some_and(|at| at < span.begun + PROMPTLY)
                    && !span.copied
                    && !span.spare.is_some_and(|spare| spare.is_synced)
            })
    }

    /// Whether the fault may lie on the way from this node: its partner is fit, or it hears only its own machine.
    fn another_may_do_better(&self, cx: &Context) -> bool {
        let is_fit = |node| cx.directory().is_up(node) && cx.directory().standing(node) == Standing::Fit;
        self.partner.is_some_and(is_fit)
            || (!cx.partners(self.lane).into_iter().any(|node| cx.directory().is_up(node))
                && cx.ring(0).any(|(node, _)| node != cx.me() && is_fit(node)))
    }

    /// Moves on from a partner that stalls, and writes again what found no room.
    pub fn tick(&mut self, cx: &mut Context) {
        if !self.spans.is_empty() && self.rewrite.due(cx.now(), ms(200)) {
            self.spans
                .iter()
                .filter(|span| span.synced_here.is_none())
                .for_each(|span| room::store(cx, &span.batches));
        }
        let Some(span) = self.spans.iter().find(|span| !span.copied) else { return };
        let Some(synced) = span.synced_here else { return };
        if cx.now() > synced + SLOW_AFTER && self.lane.author() != cx.me() && self.another_may_do_better(cx) {
            cx.note_stall();
        }
        let patience = match self.partner {
            Some(partner) if cx.directory().is_up(partner) => {
                backoff(PARTNER_SLACK, self.stalls / 2) + MOST_ALLOWANCE.min((synced - span.begun) * 3)
            }
            _ => backoff(PARTNER_SLACK, self.stalls / 2) / 2,
        };
        // If a second partner is slow too, the cause is probably here. Each change would send all once more.
        let is_sound = self.partner.is_some_and(|partner| !cx.directory().is_slow(partner));
        let heard = self.stand_in_heard.filter(|_| is_sound).unwrap_or_default();
        if cx.now() > synced.max(self.chosen_at).max(heard) + patience {
            self.stand_in_heard = Some(cx.now());
            self.stalled.extend(self.partner);
            self.stalls = (self.stalls + 1).min(7);
            self.change_partner(cx);
            self.widen_search(cx);
            tracing::debug!(lane = %self.lane, partner = ?self.partner, "changed partner");
        }
    }
}
