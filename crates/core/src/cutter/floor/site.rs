//! Surveys the nodes of the cutter's site, for the site's proposed floor and promise.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use plait_model::status::{FloorHold, HoldCause};
use plait_model::{Cut, LaneCut, LaneId, NodeId, Offset, SiteId};
use plait_protocol::Now;
use plait_protocol::wire::floor::{Account, Consent, Count, Processes, Promise, Survey};
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::round::ToVoter;

use super::scene::Scene;
use crate::cutter::status;
use crate::state::context::Context;
use crate::state::pace::Every;

struct Surveying {
    survey: Arc<Survey>,
    since: Now,
    consents: BTreeMap<NodeId, Consent>,
    /// See [`Consent::short`]. A node that counts as silent may have given one too.
    shorts: BTreeMap<NodeId, (Arc<Cut>, FloorHold)>,
}

impl Surveying {
    fn proposed_floor(&self) -> Arc<Cut> {
        let mut proposed_floor = self.survey.goal.clone();
        self.shorts.values().for_each(|(cut, _)| Arc::make_mut(&mut proposed_floor).meet(cut));
        proposed_floor
    }

    fn processes(&self) -> Processes {
        self.consents.iter().map(|(&node, consent)| (node, consent.incarnation)).collect()
    }

    fn silent(&self, cx: &Context) -> impl Iterator<Item = NodeId> + Clone {
        cx.members().filter(|node| !self.consents.contains_key(node))
    }

    /// What records that only the `silent` have may name. `None` unless each process has a count for that.
    fn spared(&self, silent: &BTreeSet<NodeId>) -> Option<Arc<Cut>> {
        let mut spared = Cut::default();
        for consent in self.consents.values() {
            spared.join(&consent.count.as_ref().filter(|count| count.allows(silent))?.spared);
        }
        Some(spared.into())
    }
}

/// What some disks held after a survey, which the site's cut has yet to take in.
struct Tally {
    processes: Arc<Processes>,
    /// Only reports to later rounds show all of that.
    round: u64,
    written: Option<BTreeMap<LaneId, Offset>>,
}

impl Tally {
    fn new(processes: Processes, scene: &Scene) -> Self {
        Self { processes: processes.into(), round: scene.round.round, written: None }
    }

    /// Whether the cut has all that they held of the `awaited` lanes, and still hold.
    fn is_taken_in(&mut self, scene: &Scene, awaited: impl Fn(LaneId, Offset) -> bool) -> bool {
        let has_reported =
            |node| scene.roster.participants.get(node).is_some_and(|it| it.has_reported_after(self.round));
        if !self.processes.keys().all(has_reported) {
            return false;
        }
        let now = scene.written(self.processes.keys().copied());
        let then = self.written.get_or_insert_with(|| now.clone());
        let is_in = |(&lane, &end): (&LaneId, &Offset)| {
            end.min(then.get(&lane).copied().unwrap_or(0)) <= scene.cut.upto(lane) || !awaited(lane, end)
        };
        now.iter().all(is_in)
    }
}

/// A promise that waits for the site's cut to take in the lanes whose authors have not spoken for them.
struct Draft {
    prepared_floor: Arc<Cut>,
    /// Of the other lanes.
    ends: Cut,
    spared: Arc<Cut>,
    tally: Tally,
}

/// A survey that becomes a [`Count`] for the processes that answered it.
struct Counting {
    id: u64,
    silent: BTreeSet<NodeId>,
    tally: Tally,
}

/// It holds for one topology.
#[derive(Default)]
pub struct SiteSurvey {
    pub proposed_floor: Option<Arc<Cut>>,
    pub promise: Option<(Promise, Arc<Processes>)>,
    open: Option<Surveying>,
    last: Option<Surveying>,
    draft: Option<Draft>,
    counted: Option<(u64, Arc<Count>)>,
    counting: Option<Counting>,
    /// The draft waits for records that the site holds beyond a gap.
    has_gap: bool,
    asking: Every,
}

impl SiteSurvey {
    pub fn consented(&mut self, cx: &mut Context, from: NodeId, mut consent: Consent) {
        cx.raise_prepared_floor(consent.prepared_floor.take());
        let is_for = |open: &&mut Surveying| open.survey.id == consent.id;
        if let Some(open) = self.open.as_mut().filter(is_for)
            && consent.topology == cx.topology_stamp()
        {
            open.shorts.extend(consent.short.take().map(|short| (from, short)));
            open.consents.extend(consent.ends.map(|_| (from, consent)));
        }
    }

    /// A prepared floor that the site's nodes have stored.
    pub fn stored_prepared_floor(&self) -> Arc<Cut> {
        self.last.as_ref().map(|last| last.survey.prepared_floor.clone()).unwrap_or_default()
    }

    /// The survey for whose count it needs the other sites' cuts.
    pub fn asks(&self) -> Option<u64> {
        self.counting.as_ref().filter(|it| !it.silent.is_empty()).map(|it| it.id)
    }

    /// Has the next survey begin at once.
    pub fn hurry(&mut self) {
        (self.open, self.asking) = Default::default();
    }

    /// A survey that is due now, for all nodes.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        scene: &Scene,
        accounts: &BTreeMap<SiteId, Account>,
    ) -> Option<Arc<Survey>> {
        if self.open.as_ref().is_some_and(|open| self.is_answered(cx, open))
            && let Some(done) = self.open.take()
        {
            self.conclude(cx, scene, done);
        }
        if let Some(counted) = self.counting.as_mut().and_then(|it| it.finish(cx, scene, accounts)) {
            (self.counted, self.counting) = (Some(counted), None);
        }
        let is_stored_elsewhere = |prepared_floor| {
            cx.other_sites()
                .all(|site| accounts.get(&site.id).is_some_and(|it| it.prepared_floor.covers(prepared_floor)))
        };
        self.has_gap =
            self.draft.is_some() && status::has_gap(cx, scene.roster, &scene.written(cx.members()));
        let is_ready =
            !self.has_gap && self.draft.as_ref().is_some_and(|it| is_stored_elsewhere(&it.prepared_floor));
        let draft = self.draft.as_mut().filter(|_| is_ready);
        if let Some(promise) = draft.and_then(|draft| draft.finish(cx, scene)) {
            (self.promise, self.draft) = (Some(promise), None);
        }
        if !self.asking.due(cx.now(), cx.survey_period()) {
            return None;
        }
        let Some(open) = &self.open else { return Some(self.begin(cx, scene)) };
        for node in open.silent(cx).filter(|&node| cx.directory().is_up(node)).collect::<Vec<_>>() {
            cx.send(node, Message::ToVoter(ToVoter::Survey(open.survey.clone())));
        }
        None
    }

    /// Whether all have answered but the nodes of one machine, whose sessions have had time to move their leases.
    fn is_answered(&self, cx: &Context, open: &Surveying) -> bool {
        let silent = open.silent(cx);
        let Some(machine) = silent.clone().next().map(|node| cx.machine(node)) else { return true };
        let was_silent = |node| self.last.as_ref().is_some_and(|last| !last.consents.contains_key(&node));
        let patience =
            if silent.clone().all(was_silent) { cx.survey_period() } else { cx.floor().lease_term() };
        silent.clone().all(|node| cx.machine(node) == machine)
            && cx.now() > open.since + patience
            && open.consents.len() >= cx.majority()
    }

    fn begin(&mut self, cx: &mut Context, scene: &Scene) -> Arc<Survey> {
        let survey = Arc::new(Survey {
            term: scene.round.term,
            id: cx.next_id(),
            goal: cx.floor().goal(cx.now()).cloned().unwrap_or_default(),
            retention: cx.floor().retention,
            prepared_floor: cx.floor().pledge.prepared_floor.clone(),
            counted: self.counted.clone(),
        });
        let (consents, shorts) = Default::default();
        self.open = Some(Surveying { survey: survey.clone(), since: cx.now(), consents, shorts });
        survey
    }

    fn conclude(&mut self, cx: &Context, scene: &Scene, done: Surveying) {
        // One survey misses a lease that moves to a node which has answered it already.
        self.proposed_floor = self.last.as_ref().map(Surveying::proposed_floor);
        self.proposed_floor
            .iter_mut()
            .for_each(|proposed_floor| Arc::make_mut(proposed_floor).meet(&done.proposed_floor()));
        let processes = done.processes();
        let silent: BTreeSet<_> = done.silent(cx).collect();
        let spared = done.spared(&silent);
        // Each had the last survey's prepared floor on disk before any gave this consent, so one that restarts will hear of it.
        match self.last.as_ref().filter(|last| last.processes() == processes) {
            None => (self.draft, self.counting) = (None, None),
            Some(last) if self.draft.is_none() && (spared.is_some() || silent.is_empty()) => {
                let ends = done.consents.values().filter_map(|consent| consent.ends).flatten();
                let ends = Cut {
                    lanes: ends.map(|(lane, end)| (lane, LaneCut::at(end))).collect(),
                    ..Cut::default()
                };
                self.draft = Some(Draft {
                    prepared_floor: last.survey.prepared_floor.clone(),
                    ends,
                    spared: spared.clone().unwrap_or_default(),
                    tally: Tally::new(processes.clone(), scene),
                });
            }
            Some(_) => {}
        }
        if spared.is_none() && self.counting.is_none() {
            self.counting =
                Some(Counting { id: done.survey.id, silent, tally: Tally::new(processes, scene) });
        }
        self.last = Some(done);
    }

    /// What keeps the site's proposed floor from its goal, its survey from ending, or old data from being freed.
    pub fn holds(&self, cx: &Context) -> Vec<FloorHold> {
        let overdue =
            |open: &&Surveying| cx.now() > open.since + cx.survey_period() * 2 + cx.pace().suspicion * 2;
        let is_sparing = self.promise.as_ref().is_some_and(|(it, _)| !it.spared.lanes.is_empty());
        let survey = self.open.as_ref().filter(overdue).or(self.last.as_ref().filter(|_| is_sparing));
        let silent = survey.into_iter().flat_map(|it| it.silent(cx));
        let silent =
            silent.map(|node| FloorHold { by: cx.topology().node_name(node), cause: HoldCause::Silent });
        let shorts = self.last.iter().flat_map(|last| last.shorts.values());
        let gap = self.has_gap.then(|| FloorHold { by: cx.site().name.clone(), cause: HoldCause::Behind });
        let mut holds: Vec<_> = silent.chain(gap).collect();
        // All nodes name the one with the longest window.
        for (_, hold) in shorts {
            if holds.len() < 16 && !holds.contains(hold) {
                holds.push(hold.clone());
            }
        }
        holds.truncate(16);
        holds
    }
}

impl Counting {
    fn finish(
        &mut self,
        cx: &Context,
        scene: &Scene,
        accounts: &BTreeMap<SiteId, Account>,
    ) -> Option<(u64, Arc<Count>)> {
        self.tally.is_taken_in(scene, |lane, _| lane.author().site == cx.me().site).then_some(())?;
        let mut spared = Cut::default();
        if !self.silent.is_empty() {
            let others = cx.other_sites().map(|site| accounts.get(&site.id)?.answers.get(&self.id));
            let cuts = others.chain([Some(scene.base)]).collect::<Option<Vec<_>>>()?;
            let published = cuts.iter().flat_map(|cut| &cut.lanes).map(|(&lane, it)| (lane, it.upto));
            let held = self.tally.processes.keys().flat_map(|&node| scene.roster.holdings(node));
            for (lane, end) in published.chain(held.map(|(lane, ranges)| (lane, ranges.end()))) {
                spared.lanes.insert(lane, LaneCut::at(end.max(spared.upto(lane))));
            }
        }
        Some((self.id, Count { silent: self.silent.clone(), spared: spared.into() }.into()))
    }
}

impl Draft {
    /// Nobody knows which records of an ended or silent process's lanes name stored data, so all of them count.
    fn finish(&mut self, cx: &Context, scene: &Scene) -> Option<(Promise, Arc<Processes>)> {
        let is_ours = |lane: LaneId| lane.author().site == cx.me().site;
        let is_spoken_for = |lane| {
            self.ends.lanes.contains_key(&lane) || (!is_ours(lane) && cx.directory().is_authored(lane))
        };
        let awaited = |lane, end| !is_spoken_for(lane) && (is_ours(lane) || cx.is_orphan(lane, end));
        if !self.tally.is_taken_in(scene, awaited) {
            return None;
        }
        let mut ends = self.ends.clone();
        for (&lane, cut) in scene.cut.lanes.iter().filter(|&(&lane, _)| !is_spoken_for(lane)) {
            ends.lanes.insert(lane, LaneCut::at(cut.upto));
        }
        ends.lanes.retain(|_, end| end.upto > 0);
        let (prepared_floor, spared) = (self.prepared_floor.clone(), self.spared.clone());
        let promise = || {
            (Promise { prepared_floor, ends: Arc::new(ends.clone()), spared }, self.tally.processes.clone())
        };
        scene.cut.reaches(&ends).then(promise)
    }
}
