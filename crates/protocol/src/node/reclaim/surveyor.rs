//! A replica's side of sweeps: one pass over its records answers all the holders that have asked, and
//! prunes it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use plait_model::usage::{Region, Survey, Usage};
use plait_model::{Cut, NodeId, Retained, ShardId};

use super::{differ, interval};
use crate::node::context::Context;
use crate::node::io::{IndexJob, Output};
use crate::wire::peer::{Channel, Message};
use crate::wire::sweep::{Finding, Question, Sweep};
use crate::{Now, ms};

/// A replica rests this many times as long as a pass took, up to `LONG_REST`, and always `LEAST_RESTS` times.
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
    questions: Questions,
}

pub struct Surveyor {
    shard: ShardId,
    waiting: Questions,
    running: Option<Pass>,
    /// What the last pass went by. The replica may have been pruned by it.
    retained: Arc<Retained>,
    /// What the node has retained since, oldest first, for questions that are a little behind it.
    recalled: VecDeque<Arc<Retained>>,
    /// Another pass by that would find nothing to prune.
    is_pruned: bool,
    /// When the next pass may begin: for a holder that is running out of room, and for any other.
    rested: [Now; 2],
}

impl Surveyor {
    pub fn new(cx: &Context, shard: ShardId) -> Self {
        let (waiting, retained) = (Questions::new(), cx.retained().clone());
        let is_pruned = retained.floor.lanes.is_empty();
        Self {
            shard,
            waiting,
            running: None,
            retained,
            recalled: VecDeque::new(),
            is_pruned,
            rested: [cx.now; 2],
        }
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
        } else {
            self.waiting.insert(from, question);
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if self.recalled.back().is_none_or(|last| !Arc::ptr_eq(last, cx.retained())) {
            self.recalled.push_back(cx.retained().clone());
            self.thin_out();
        }
        let [soonest, usual] = self.rested;
        let urgent = self.waiting.values().any(|question| question.urgent);
        if self.running.is_some() || cx.now < if urgent { soonest } else { usual } {
            return;
        }
        let is_due = cx.now > usual + interval(cx) * UNASKED
            && (!self.is_pruned || differ(cx.retained(), &self.retained));
        if is_due || !self.waiting.is_empty() {
            self.begin(cx);
        }
    }

    /// The latest that `question` follows.
    fn basis_of(&self, question: &Question) -> Option<&Arc<Retained>> {
        self.recalled.iter().rev().chain([&self.retained]).find(|retained| question.follows(retained))
    }

    /// Forgets the oldest that no waiting question rests on.
    fn thin_out(&mut self) {
        if self.recalled.len() > MOST_RECALLED {
            let bases: Vec<_> =
                self.waiting.values().filter_map(|question| self.basis_of(question)).collect();
            let is_spare = |retained| !bases.iter().any(|basis| Arc::ptr_eq(basis, retained));
            self.recalled.remove(self.recalled.iter().position(is_spare).unwrap_or(0));
        }
    }

    /// A pass by the lowest floor of all finds every block that a pass by a higher one would.
    fn begin(&mut self, cx: &mut Context) {
        let asked =
            self.waiting.values().filter_map(|question| self.basis_of(question)).chain([cx.retained()]);
        let lowest = asked
            .filter(|retained| retained.follows(&self.retained))
            .reduce(|lowest, other| if lowest.follows(other) { other } else { lowest });
        self.retained = lowest.unwrap_or(&self.retained).clone();
        self.recalled.retain(|retained| retained.follows(&self.retained));
        let (mut questions, mut horizon) = (Questions::new(), Cut::clone(&self.retained.horizon));
        for (from, question) in std::mem::take(&mut self.waiting) {
            if question.follows(&self.retained) {
                horizon.join(&question.horizon);
                questions.insert(from, question);
            } else {
                self.answer(cx, from, &question, Finding::Unable);
            }
        }
        let (id, retained, topology) = (cx.next_id(), self.retained.clone(), cx.topology.clone());
        let listed = questions.values().flat_map(|question| question.listed.iter().copied()).collect();
        let job = IndexJob::Survey { id, retained, horizon: horizon.into(), topology, listed };
        cx.outputs.push(Output::Index(self.shard, job));
        self.running = Some(Pass { id, began: cx.now, questions });
    }

    /// `found` also says whether the replica had many dead records.
    pub fn surveyed(&mut self, cx: &mut Context, id: u64, found: Option<(Survey, bool)>) {
        let Some(Pass { began, questions, .. }) = self.running.take_if(|pass| pass.id == id) else { return };
        let took = cx.now - began;
        let least = (took * LEAST_RESTS).max(interval(cx) / 2);
        self.rested = [cx.now + least, cx.now + (took * RESTS).min(LONG_REST).max(least)];
        self.is_pruned = found.as_ref().is_some_and(|&(_, had_dead)| !had_dead);
        for (to, question) in questions {
            let exact = question.goes_by(&self.retained);
            let finding = |(survey, _): &_| Finding::Found { survey: part_for(&question, survey), exact };
            self.answer(cx, to, &question, found.as_ref().map_or(Finding::Unable, finding));
        }
    }
}

fn part_for(question: &Question, survey: &Survey) -> Survey {
    let of_lane = |&lane| survey.range(Region { lane, number: 0 }..=Region { lane, number: u64::MAX });
    let usage = |(&region, usage): (&Region, &Usage)| {
        let ranges = usage.ranges.as_ref().filter(|_| question.listed.contains(&region)).cloned();
        (usage.bytes > 0).then_some((region, Usage { bytes: usage.bytes, ranges }))
    };
    question.lanes.iter().flat_map(of_lane).filter_map(usage).collect()
}
