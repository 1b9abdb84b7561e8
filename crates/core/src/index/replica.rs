//! One open replica. It knows how far it has each lane, pulls what it lacks from any holder, and answers
//! at a view only if it has all of it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use plait_model::query::Ask;
use plait_model::{Container, Cut, CutName, LaneId, NodeId, Offset, ShardId, View};
use plait_protocol::wire::peer::{Feed, Message, RequestId, Unanswered};
use plait_protocol::{Now, ms};

use super::scanner::Scanner;
use crate::state::context::Context;
use crate::state::io::{Frontier, IndexJob, Output};
use crate::state::pressure::Applying;

/// Feeds are dropped while this much waits to be applied, and are pulled later.
const MOST_QUEUED: usize = 64 << 20;
/// Feeds kept for each lane while a gap before them is filled.
const MOST_EARLY: usize = 32;
const MOST_PARKED: usize = 16 << 10;
/// Further questions for pages are refused. In a long queue they would hold up look-ups, and be answered
/// only after their askers had given up.
const MOST_PAGING: usize = 128;
/// A container may have this many however many others have.
const FEW_PAGING: usize = 8;
const SCANS_AT_ONCE: usize = 8;
/// A replica further behind the site's cut than this is not ready.
const READY_LAG: Duration = ms(2000);
const PARKED_FOR: Duration = ms(2000);

pub struct Parked {
    pub asker: (NodeId, RequestId),
    pub name: Option<CutName>,
    pub view: View,
    pub since: Option<Arc<Cut>>,
    pub asks: Vec<Ask>,
    pub arrived: Now,
}

/// A lane of which the replica needs more.
struct Gap {
    upto: Offset,
    /// A feed is probably on its way until then.
    scan_from: Now,
    expires: Now,
    scanner: Scanner,
    early: VecDeque<Feed>,
}

pub struct Replica {
    pub shard: ShardId,
    pub ready: bool,
    applied: Frontier,
    /// Applied, or queued to be.
    accepted: Frontier,
    queue: Vec<(LaneId, Offset, Bytes)>,
    queued_bytes: usize,
    applying: Applying,
    gaps: BTreeMap<LaneId, Gap>,
    parked: Vec<Parked>,
    /// The queries being answered. One that takes long is sent again meanwhile.
    answering: BTreeSet<(NodeId, RequestId)>,
    /// Those of them that want pages, and for which container.
    paging: BTreeMap<(NodeId, RequestId), Container>,
    /// The last named cut found to be applied.
    covered: Option<CutName>,
    /// The last goal that it reached. Only the lanes that have moved since need a look.
    reached: Arc<Cut>,
    /// The lanes of which it may have applied more than the node's cut has.
    ahead: BTreeSet<LaneId>,
    /// The cut that it is catching up with, and since when.
    goal: (Option<Arc<Cut>>, Now),
    /// How many of the topology's losses it has been checked against.
    losses: usize,
}

impl Replica {
    pub fn new(shard: ShardId, frontier: Frontier, now: Now) -> Self {
        Self {
            shard,
            ready: false,
            reached: Arc::default(),
            ahead: frontier.keys().copied().collect(),
            applied: frontier.clone(),
            accepted: frontier,
            queue: Vec::new(),
            queued_bytes: 0,
            applying: Applying::default(),
            gaps: BTreeMap::new(),
            parked: Vec::new(),
            answering: BTreeSet::new(),
            paging: BTreeMap::new(),
            covered: None,
            goal: (None, now),
            losses: 0,
        }
    }

    pub fn has(&self, lane: LaneId) -> Offset {
        self.applied.get(&lane).copied().unwrap_or(0)
    }

    /// How far it has the lanes of which it has more than `known`, which must not go back.
    pub fn beyond(&mut self, known: &Cut) -> impl Iterator<Item = (LaneId, Offset)> {
        self.ahead.retain(|lane| self.applied.get(lane).is_some_and(|&upto| upto > known.upto(*lane)));
        self.ahead.iter().map(|&lane| (lane, self.has(lane)))
    }

    fn next(&self, lane: LaneId) -> Offset {
        self.accepted.get(&lane).copied().unwrap_or(0)
    }

    fn covers(&self, cut: &Cut) -> bool {
        cut.lanes.differing(&self.reached.lanes).all(|(&lane, cut)| self.has(lane) >= cut.upto)
    }

    /// How long a new entry would wait, unless the replica is rebuilding or stuck.
    pub fn wait(&self, now: Now) -> Option<Duration> {
        self.applying.wait(now, self.queued_bytes).filter(|_| self.ready)
    }

    /// How many bytes of `cut` it has yet to apply.
    pub fn lacking(&self, cut: &Cut) -> u64 {
        cut.lanes.iter().map(|(&lane, cut)| cut.upto.saturating_sub(self.has(lane))).sum()
    }

    /// `upto` is sealed at this site. It is forgotten unless it is wanted again, in case it is not.
    pub fn want(&mut self, cx: &Context, lane: LaneId, upto: Offset) {
        if upto > self.next(lane) {
            let (scan_from, expires) = (cx.now() + cx.pace().round * 2, cx.now() + PARKED_FOR);
            let new =
                || Gap { upto, scan_from, expires, scanner: Scanner::default(), early: VecDeque::new() };
            let gap = self.gaps.entry(lane).or_insert_with(new);
            (gap.upto, gap.expires) = (gap.upto.max(upto), expires);
        }
    }

    fn want_cut(&mut self, cx: &Context, cut: &Cut) {
        let reached = self.reached.clone();
        cut.lanes.differing(&reached.lanes).for_each(|(&lane, cut)| self.want(cx, lane, cut.upto));
    }

    pub fn feed(&mut self, cx: &mut Context, feed: Feed, scanned: bool) {
        let (lane, next) = (feed.lane, self.next(feed.lane));
        if let Some(gap) = self.gaps.get_mut(&lane).filter(|_| scanned) {
            gap.scanner.answered(cx.now(), feed.range.end > next);
        }
        if feed.range.start > next && !scanned {
            self.want(cx, lane, feed.range.start);
            let gap = self.gaps.get_mut(&lane).expect("the feed starts beyond what is accepted");
            gap.scan_from = cx.now();
            gap.early.push_back(feed);
            gap.early.drain(..gap.early.len().saturating_sub(MOST_EARLY));
        } else {
            self.accept(feed);
        }
        while let next = self.next(lane)
            && let Some(feed) = self
                .gaps
                .get_mut(&lane)
                .and_then(|gap| gap.early.pop_front_if(|feed| feed.range.start <= next))
        {
            self.accept(feed);
        }
        if self.gaps.get(&lane).is_some_and(|gap| gap.upto <= self.next(lane)) {
            self.gaps.remove(&lane);
        }
        cx.wake_now();
    }

    fn accept(&mut self, Feed { lane, range, entries, .. }: Feed) {
        if range.contains(&self.next(lane)) && self.queued_bytes < MOST_QUEUED {
            self.accepted.insert(lane, range.end);
            self.queued_bytes += entries.len() + 64;
            self.queue.push((lane, range.end, entries));
        }
    }

    pub fn applied(&mut self, cx: &mut Context, reached: Vec<(LaneId, Offset)>) {
        self.applying.end(cx.now());
        self.ahead.extend(reached.iter().map(|&(lane, _)| lane));
        self.applied.extend(reached);
        for query in std::mem::take(&mut self.parked) {
            let still_waiting = self.try_answer(cx, query);
            self.parked.extend(still_waiting);
        }
    }

    /// Gives the query back if the replica lacks some of its view.
    fn try_answer(&mut self, cx: &mut Context, query: Parked) -> Option<Parked> {
        let has_cut = || (query.name.is_some() && query.name == self.covered) || self.covers(&query.view.cut);
        if !(query.view.ahead.iter().all(|own| self.has(own.lane) >= own.end) && has_cut()) {
            return Some(query);
        }
        let Parked { asker, name, view, since, asks, .. } = query;
        self.covered = name.or(self.covered);
        let pages = asks.iter().find(|ask| !ask.query.is_look_up()).map(|ask| ask.container.clone());
        let has_many = |container| self.paging.values().filter(|&it| it == container).count() >= FEW_PAGING;
        if self.paging.len() >= MOST_PAGING && pages.as_ref().is_some_and(has_many) {
            cx.send(asker.0, Message::Answered { id: asker.1, answers: Err(Unanswered::Busy) });
        } else if self.answering.insert(asker) {
            self.paging.extend(pages.map(|container| (asker, container)));
            let job = IndexJob::Answer { asker, view, since, topology: cx.topology().clone(), asks };
            cx.emit(Output::Index(self.shard, job));
        }
        None
    }

    pub fn answered(&mut self, asker: (NodeId, RequestId)) {
        self.answering.remove(&asker);
        self.paging.remove(&asker);
    }

    pub fn query(&mut self, cx: &mut Context, query: Parked) {
        let Some(query) = self.try_answer(cx, query) else { return };
        if self.parked.len() < MOST_PARKED {
            // A cut without a name comes from a client, and is only trusted as far as the site's own.
            if query.name.is_some() {
                self.want_cut(cx, &query.view.cut);
            }
            query.view.ahead.iter().for_each(|own| self.want(cx, own.lane, own.end));
            self.parked.push(query);
        }
    }

    pub fn advance(&mut self, cx: &mut Context) {
        let mut scanning = self.gaps.values().filter(|gap| gap.scanner.is_busy(cx.now())).count();
        let mut lost = Vec::new();
        for (&lane, gap) in &mut self.gaps {
            let next = self.accepted.get(&lane).copied().unwrap_or(0);
            if let Some(gone) = cx.topology().lost_at(lane, next) {
                lost.push(Feed {
                    shard: self.shard,
                    lane,
                    range: gone.range.clone(),
                    entries: Bytes::new(),
                    is_emptied: false,
                });
            } else if scanning < SCANS_AT_ONCE
                && self.queued_bytes < MOST_QUEUED / 2
                && gap.scan_from <= cx.now()
                && !gap.scanner.is_busy(cx.now())
            {
                gap.scanner.ask(cx, lane, next..gap.upto, Some(self.shard));
                scanning += usize::from(gap.scanner.is_busy(cx.now()));
            }
        }
        lost.into_iter().for_each(|feed| self.feed(cx, feed, false));
        if self.applying.is_idle() && !self.queue.is_empty() {
            self.applying.begin(cx.now(), std::mem::take(&mut self.queued_bytes));
            cx.emit(Output::Index(self.shard, IndexJob::Apply(std::mem::take(&mut self.queue))));
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        // Left to the next query, a rebuild would begin when the site may no longer have the nodes for it.
        if std::mem::replace(&mut self.losses, cx.topology().lost.len()) < self.losses {
            cx.emit(Output::Index(self.shard, IndexJob::CheckLosses(cx.topology().clone())));
        }
        self.gaps.retain(|_, gap| cx.now() < gap.expires);
        let now = cx.now();
        for query in self.parked.extract_if(.., |query| now > query.arrived + PARKED_FOR) {
            cx.send(query.asker.0, Message::Answered { id: query.asker.1, answers: Err(Unanswered::Unable) });
        }
        if !cx.cuts().has_any() {
            return;
        }
        let (known, prompt) = (cx.cuts().known.clone(), cx.now() < self.goal.1 + READY_LAG);
        match self.goal.0.clone() {
            Some(goal) if !self.covers(&goal) => {
                self.ready &= prompt;
                self.want_cut(cx, &known);
            }
            Some(goal) if Arc::ptr_eq(&goal, &known) => {
                (self.ready, self.goal.1, self.reached) = (true, cx.now(), goal)
            }
            reached => {
                self.ready |= prompt && reached.is_some();
                self.reached = reached.unwrap_or_default();
                self.want_cut(cx, &known);
                self.goal = (Some(known), cx.now());
            }
        }
    }
}
