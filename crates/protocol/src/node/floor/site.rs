//! Surveys every node of the cutter's site, for the site's wish and promise.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use plait_model::retained::{Pledge, Roll};
use plait_model::status::{FloorHold, HoldCause};
use plait_model::{Cut, LaneCut, LaneId, NodeId, Retained};

use super::scene::Scene;
use crate::Now;
use crate::node::context::Context;
use crate::node::pace::Every;
use crate::node::round::status;
use crate::wire::floor::{Consent, Promise, Survey};
use crate::wire::peer::Message;
use crate::wire::round::ToVoter;

/// The most promises that wait for their roll calls.
const MOST_WAITING: usize = 6;

struct Surveying {
    survey: Arc<Survey>,
    since: Now,
    consents: BTreeMap<NodeId, Consent>,
}

impl Surveying {
    /// Whether every node had ended its inquest.
    fn is_firm(&self) -> bool {
        self.consents.values().all(|consent| !consent.in_doubt)
    }

    fn has_same_processes(&self, other: &Surveying) -> bool {
        let process = |(&node, consent): (&NodeId, &Consent)| (node, consent.incarnation);
        self.consents.iter().map(process).eq(other.consents.iter().map(process))
    }
}

/// A promise that waits for the site's cut to take in what is left of finished lanes.
struct Draft {
    bar: Arc<Cut>,
    /// Of the lanes that had an author.
    ends: Cut,
    /// Only reports to later rounds show all that the disks hold.
    round: u64,
}

/// It holds for one topology.
#[derive(Default)]
pub struct SiteSurvey {
    pub wish: Option<Arc<Cut>>,
    pub promise: Option<Promise>,
    open: Option<Surveying>,
    last: Option<Surveying>,
    draft: Option<Draft>,
    /// Promises that hold only once every disk that they did not count is known to have been away. Each has
    /// the last roll call that such a disk can have stored.
    waiting: VecDeque<(Promise, u64)>,
    /// Every node knew that this call was answered before any gave its last consent.
    answered: u64,
    /// The draft waits for records that the site holds beyond a gap.
    has_gap: bool,
    asking: Every,
}

impl SiteSurvey {
    pub fn consented(&mut self, cx: &mut Context, from: NodeId, mut consent: Consent) {
        if let Some(pledge) = &consent.pledge.take() {
            cx.pledge(pledge);
        }
        cx.note_roll(consent.roll);
        let is_for = |open: &&mut Surveying| open.survey.id == consent.id;
        if let Some(open) = self.open.as_mut().filter(is_for)
            && consent.topology == cx.topology_stamp
        {
            open.consents.insert(from, consent);
        }
    }

    /// A bar that all of the site's nodes have stored.
    pub fn stored_bar(&self) -> Arc<Cut> {
        self.last.as_ref().map(|last| last.survey.pledge.bar.clone()).unwrap_or_default()
    }

    /// Makes the promises whose roll calls are over, and whose bars `is_stored_elsewhere`.
    pub fn release(&mut self, is_stored_elsewhere: impl Fn(&Cut) -> bool) {
        let is_due =
            |(it, called): &mut (Promise, u64)| *called < self.answered && is_stored_elsewhere(&it.bar);
        while let Some((promise, _)) = self.waiting.pop_front_if(is_due) {
            self.promise = Some(promise);
        }
    }

    /// A survey that is due now, for all nodes.
    pub fn advance(&mut self, cx: &mut Context, scene: &Scene) -> Option<Arc<Survey>> {
        if let Some(done) = self.open.take_if(|open| open.consents.len() == cx.members().count()) {
            self.conclude(done, scene.round);
        }
        self.has_gap =
            self.draft.is_some() && !status::beyond_gaps(cx, scene.roster, &scene.written()).is_empty();
        let draft = self.draft.as_ref().filter(|_| !self.has_gap && self.waiting.len() < MOST_WAITING);
        if let Some(promise) = draft.and_then(|draft| draft.finish(cx, scene)) {
            self.draft = None;
            if self.waiting.back().map(|(last, _)| last).or(self.promise.as_ref()) != Some(&promise) {
                self.waiting.push_back((promise, cx.floor.roll.called));
            }
        }
        if !self.asking.due(cx.now, cx.survey_period()) {
            return None;
        }
        let Some(open) = &self.open else { return Some(self.begin(cx, scene)) };
        let silent =
            cx.members().filter(|node| !open.consents.contains_key(node) && cx.directory.is_up(*node));
        for node in silent.collect::<Vec<_>>() {
            cx.send(node, Message::ToVoter(ToVoter::Survey(open.survey.clone())));
        }
        None
    }

    fn begin(&mut self, cx: &mut Context, scene: &Scene) -> Arc<Survey> {
        let Roll { mut called, .. } = cx.floor.roll;
        if self.waiting.back().is_some_and(|&(_, last)| last == called) {
            // A cut's time never goes back, so this also passes the calls that a wiped site has forgotten.
            called = called.max(scene.cut.time) + 1;
        }
        let answered = self.last.as_ref().filter(|last| last.is_firm()).map(|last| last.survey.roll.called);
        cx.note_roll(Roll { called, answered: answered.unwrap_or(0) });
        let (Pledge { bar, mut retained }, kept) = (cx.floor.pledge.clone(), cx.floor.kept);
        if self.last.as_ref().is_some_and(|last| last.consents.values().all(|it| it.kept == kept)) {
            retained = Arc::new(Retained { kept: Arc::default(), ..Retained::clone(&retained) });
        }
        let survey = Arc::new(Survey {
            id: cx.next_id(),
            goal: cx.floor.goal(cx.now).cloned().unwrap_or_default(),
            retention: cx.floor.retention,
            pledge: Pledge { bar, retained },
            kept,
            roll: cx.floor.roll,
        });
        self.open = Some(Surveying { survey: survey.clone(), since: cx.now, consents: BTreeMap::new() });
        survey
    }

    fn conclude(&mut self, done: Surveying, round: u64) {
        let mut wish = done.survey.goal.clone();
        let short = done.consents.values().filter_map(|consent| consent.short.as_ref());
        short.for_each(|(cut, _)| Arc::make_mut(&mut wish).meet(cut));
        self.wish = Some(wish);
        // Every node had the last survey's bar and roll on disk before any gave this consent.
        if let Some(last) = self.last.as_ref().filter(|last| last.is_firm() && last.has_same_processes(&done))
        {
            self.answered = last.survey.roll.answered;
            if self.draft.is_none() {
                let ends = done.consents.values().flat_map(|consent| consent.ends);
                let lanes = ends.map(|(lane, end)| (lane, LaneCut::at(end))).collect();
                let (bar, ends) = (last.survey.pledge.bar.clone(), Cut { lanes, ..Cut::default() });
                self.draft = Some(Draft { bar, ends, round });
            }
        } else {
            self.draft = None;
            self.waiting.clear();
        }
        self.last = Some(done);
    }

    /// What keeps the site's wish from its goal, or its survey from ending.
    pub fn holds(&self, cx: &Context) -> Vec<FloorHold> {
        let overdue = |open: &&Surveying| cx.now > open.since + cx.survey_period() + cx.pace.suspicion * 2;
        let silent = self.open.iter().filter(overdue).flat_map(|open| {
            let silent = cx.members().filter(|node| !open.consents.contains_key(node));
            silent.map(|node| FloorHold { by: cx.topology.node_name(node), cause: HoldCause::Silent })
        });
        let consents = self.last.iter().flat_map(|last| last.consents.values());
        let gap = self.has_gap.then(|| FloorHold { by: cx.site().name.clone(), cause: HoldCause::Behind });
        silent
            .chain(gap)
            .chain(consents.filter_map(|consent| Some(consent.short.as_ref()?.1.clone())))
            .take(16)
            .collect()
    }
}

impl Draft {
    /// A restarted node no longer knows which records of its old lanes name stored data, so all of them count.
    fn finish(&self, cx: &Context, scene: &Scene) -> Option<Promise> {
        if !scene.roster.attendees.values().all(|it| it.has_reported_after(self.round)) {
            return None;
        }
        let is_ours = |lane: LaneId| lane.author().site == cx.me.site;
        let mut ends = self.ends.clone();
        for (lane, written) in scene.written() {
            let is_live =
                self.ends.lanes.contains_key(&lane) || (!is_ours(lane) && cx.directory.is_authored(lane));
            if is_live {
                continue;
            } else if written > scene.cut.upto(lane) && (is_ours(lane) || cx.is_orphan(lane, written)) {
                return None;
            }
            ends.lanes.insert(lane, LaneCut::at(scene.cut.upto(lane)));
        }
        ends.lanes.retain(|_, end| end.upto > 0);
        scene.cut.reaches(&ends).then(|| Promise { bar: self.bar.clone(), ends: Arc::new(ends) })
    }
}
