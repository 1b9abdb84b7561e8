//! A replica's side of sweeps: one pass over its records answers all the holders that have asked, and
//! prunes it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use plait_model::usage::{Region, Survey, Usage};
use plait_model::{NodeId, ShardId};
use plait_protocol::wire::floor::Revision;
use plait_protocol::wire::peer::{Channel, Message};
use plait_protocol::wire::sweep::{Finding, Haste, Question, Sweep};
use plait_protocol::{Now, ms};

use super::{differ, interval};
use crate::state::context::Context;
use crate::state::io::{IndexJob, Output};

/// A replica rests this many times as long as a pass took, up to `LONG_REST`. It rests `LEAST_RESTS` times
/// for a holder that is short of room, and once if something waits.
const RESTS: u32 = 24;
const LONG_REST: Duration = ms(40_000);
const LEAST_RESTS: u32 = 4;
/// A replica that nobody asks makes a pass of its own after this many sweeps' time.
const UNASKED: u32 = 3;
const MOST_RECALLED: usize = 16;

type Questions = BTreeMap<NodeId, Arc<Question>>;

struct Pass {
    id: u64,
    began: Now,
    revision: u64,
    questions: Questions,
}

pub struct Surveyor {
    shard: ShardId,
    waiting: Questions,
    running: Option<Pass>,
    /// What the last pass went by. The replica may have been pruned by it.
    last: Option<Arc<Revision>>,
    /// That and the node's revisions since, oldest first and of one term, for questions that are a little behind.
    recalled: VecDeque<Arc<Revision>>,
    /// Another pass by that would find nothing to prune.
    is_pruned: bool,
    /// When the next pass may begin, for each [`Haste`].
    rested: [Now; 3],
}

/// Under a floor that was not agreed, a rename may yet arrive that makes a late file of writes which seem dead.
fn may_prune(revision: &Revision) -> bool {
    !revision.permit.processes.is_empty()
}

impl Surveyor {
    pub fn new(now: Now, shard: ShardId) -> Self {
        let (waiting, running, last, recalled) = Default::default();
        Self { shard, waiting, running, last, recalled, is_pruned: false, rested: [now; 3] }
    }

    fn answer(&self, cx: &mut Context, to: NodeId, question: &Question, finding: Finding) {
        let answer = Sweep::Answer { id: question.id, shard: self.shard, finding };
        cx.send_on(to, Channel::Bulk, Message::Sweep(answer));
    }

    pub fn asked(&mut self, cx: &mut Context, from: NodeId, question: Arc<Question>) {
        let known =
            [self.waiting.get(&from), self.running.as_ref().and_then(|pass| pass.questions.get(&from))];
        if known.into_iter().flatten().any(|known| known.id == question.id) {
            self.answer(cx, from, &question, Finding::Pending);
        } else if question.losses > cx.topology().lost.len() {
            self.answer(cx, from, &question, Finding::Unable);
        } else {
            self.waiting.insert(from, question);
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        // Lost bytes would otherwise pass for sound ones, and supersede the version that their loss brings back.
        let is_understood = |revision: &Arc<Revision>| revision.losses <= cx.topology().lost.len();
        let Some(revision) = cx.floor().revision.clone().filter(is_understood) else { return };
        if self.recalled.back().is_none_or(|last| !Arc::ptr_eq(last, &revision)) {
            self.recalled.retain(|it| it.term == revision.term);
            self.recalled.push_back(revision.clone());
            self.thin_out();
        }
        let haste = self.waiting.values().map(|question| question.haste).max().unwrap_or(Haste::None);
        if self.running.is_some() || cx.now() < self.rested[haste as usize] {
            return;
        }
        let is_news =
            |last: &Arc<Revision>| differ(&revision, last) || (may_prune(&revision) && !may_prune(last));
        let has_news = || self.last.as_ref().is_none_or(is_news);
        let is_due = cx.now() > self.rested[0] + interval(cx) * UNASKED && (!self.is_pruned || has_news());
        // The others wait for a revision that is on its way here, or for the node to follow their cutter.
        let is_hopeless = |question: &Question| {
            question.term == revision.term
                && *question.revisions.end() < revision.id
                && self.basis_of(question).is_none()
        };
        let hopeless: Vec<_> =
            self.waiting.iter().filter(|(_, it)| is_hopeless(it)).map(|(&from, _)| from).collect();
        for from in hopeless {
            self.waiting.remove(&from).inspect(|question| self.answer(cx, from, question, Finding::Unable));
        }
        self.waiting.retain(|_, question| question.term == revision.term);
        // A pass by the earliest finds every block that a pass by a later one would.
        let earliest =
            self.waiting.values().filter_map(|question| self.basis_of(question)).min_by_key(|it| it.id);
        if let Some(basis) = earliest.cloned().or(is_due.then_some(revision)) {
            self.begin(cx, basis);
        }
    }

    /// One that has all of the holder's horizon, since those of a term only grow.
    fn horizon_of(&self, question: &Question) -> Option<&Arc<Revision>> {
        self.recalled.iter().find(|it| it.term == question.term && it.id >= *question.revisions.end())
    }

    /// The latest that will do for `question`.
    fn basis_of(&self, question: &Question) -> Option<&Arc<Revision>> {
        self.horizon_of(question)?;
        self.recalled.iter().rfind(|it| it.term == question.term && question.revisions.contains(&it.id))
    }

    /// Forgets the oldest that no waiting question rests on.
    fn thin_out(&mut self) {
        if self.recalled.len() > MOST_RECALLED {
            let bases: Vec<_> =
                self.waiting.values().filter_map(|question| self.basis_of(question)).collect();
            let is_spare = |revision| !bases.iter().any(|basis| Arc::ptr_eq(basis, revision));
            self.recalled.remove(self.recalled.iter().position(is_spare).unwrap_or(0));
        }
    }

    fn begin(&mut self, cx: &mut Context, basis: Arc<Revision>) {
        self.recalled.retain(|it| it.id >= basis.id);
        let latest = self.recalled.back().map_or(basis.id, |it| it.id);
        let is_served = |it: &Question| it.revisions.contains(&basis.id) && *it.revisions.end() <= latest;
        let questions: Questions = self.waiting.extract_if(.., |_, it| is_served(it)).collect();
        let furthest = questions.values().filter_map(|it| self.horizon_of(it)).max_by_key(|it| it.id);
        let horizon = furthest.unwrap_or(&basis).retained.horizon.clone();
        let (id, retained, topology) = (cx.next_id(), basis.retained.clone(), cx.topology().clone());
        let listed = questions.values().flat_map(|question| question.listed.iter().copied()).collect();
        let shown = basis.shown.clone().filter(|_| questions.values().any(|it| it.asks_what_shows));
        let (lacked, prunes) = (basis.lacked.clone(), may_prune(&basis));
        let (history, unfinished) = (basis.history.clone(), basis.unfinished.clone());
        let job = IndexJob::Survey {
            id,
            retained,
            horizon,
            topology,
            listed,
            lacked,
            shown,
            prunes,
            history,
            unfinished,
        };
        cx.emit(Output::Index(self.shard, job));
        self.running = Some(Pass { id, began: cx.now(), revision: basis.id, questions });
        self.last = Some(basis);
    }

    /// `found` also says whether the replica had many dead records.
    pub fn surveyed(&mut self, cx: &mut Context, id: u64, found: Option<(Survey, bool)>) {
        let Some(Pass { began, revision, questions, .. }) = self.running.take_if(|pass| pass.id == id) else {
            return;
        };
        let took = cx.now() - began;
        let least = (took * LEAST_RESTS).max(interval(cx) / 2);
        self.rested = [(took * RESTS).min(LONG_REST).max(least), least, took].map(|rest| cx.now() + rest);
        self.is_pruned = found.as_ref().is_some_and(|&(_, had_dead)| !had_dead);
        for (to, question) in questions {
            let exact = revision == *question.revisions.end();
            let finding = |(survey, _): &_| Finding::Found { survey: part_for(&question, survey), exact };
            self.answer(cx, to, &question, found.as_ref().map_or(Finding::Unable, finding));
        }
    }
}

fn part_for(question: &Question, survey: &Survey) -> Survey {
    let of_lane = |&lane| survey.range(Region { lane, number: 0 }..=Region { lane, number: u64::MAX });
    let usage = |(&region, usage): (&Region, &Usage)| {
        let ranges = usage.ranges.as_ref().filter(|_| question.listed.contains(&region)).cloned();
        let archived = if ranges.is_some() { usage.archived.clone() } else { Vec::new() };
        let shown = usage.shown.as_ref().filter(|_| question.asks_what_shows).cloned();
        (usage.bytes > 0).then(|| {
            (
                region,
                Usage {
                    bytes: usage.bytes,
                    ranges,
                    archived,
                    shown,
                    archived_bytes: usage.archived_bytes,
                    named_by: usage.named_by.clone(),
                },
            )
        })
    };
    question.lanes.iter().flat_map(of_lane).filter_map(usage).collect()
}
