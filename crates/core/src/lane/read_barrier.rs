//! Finds a published cut with every write that the site has acknowledged so far.
//!
//! Enough nodes say what they hold that no silent one can be [hiding](plait_model::topology::Site::hiding) such a
//! write. It does without those that are [excluded](super::exclusion), if nodes that meet every majority uphold that.
//! The cut has to take each lane as far as their ranges run without a gap, or past a gap that was sealed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plait_model::disk::absences::{Absences, Phase};
use plait_model::status::WitnessState;
use plait_model::{Container, Cut, LaneId, LogId, NodeId, Offset, Ranges};
use plait_protocol::wire::locks::Proof;
use plait_protocol::wire::peer::{Message, RequestId};
use plait_protocol::wire::read_barrier::{self, DoubtId, Exempt};
use plait_protocol::wire::round::Ticket;
use plait_protocol::{Error, Now, ms};

use super::primary::Primaries;
use crate::round::voter::Voter;
use crate::ship::shipper::Head;
use crate::state::context::Context;
use crate::state::pace::Every;
use crate::state::placement::meet_every_majority;

/// After this a session tries through another node, which may be better connected.
pub const GIVE_UP_AFTER: Duration = ms(3000);
/// The only copy of an unsealed batch may have gone since its node answered, so a slow read barrier starts anew.
const RENEW_AFTER: Duration = ms(2000);

pub fn answer(
    cx: &mut Context,
    primaries: &Primaries,
    (own, has_pending_writes): ([LaneId; 2], bool),
    (to, id): (NodeId, RequestId),
    container: Option<Container>,
    ends_doubts: bool,
    exclusions: &Absences,
) {
    if ends_doubts {
        cx.doubts_will_end(id);
    }
    let Some(seals) = cx.stated_seals().filter(|_| to.site == cx.me().site && cx.is_caught_up()) else {
        return;
    };
    let published = |lane| cx.cuts().published.as_ref().map_or(0, |(_, cut)| cut.upto(lane));
    let is_open = |(lane, ranges): &(&LaneId, &Ranges)| {
        lane.author().site == cx.me().site && ranges.end() > published(**lane)
    };
    let held = cx.disk().held.iter().filter(is_open).map(|(&lane, ranges)| (lane, ranges.clone())).collect();
    let exempt = primaries.exempt(cx, container.as_ref());
    let sealed = own.into_iter().filter_map(|lane| Some((lane, primaries.get(lane)?.sealed()))).collect();
    cx.send(
        to,
        Message::ReadBarrier(read_barrier::ReadBarrier::Answer {
            id,
            held,
            exempt,
            sealed,
            has_pending_writes,
            seals,
            doubt: cx.doubt(),
            upholds: cx.upholds(exclusions),
        }),
    );
}

pub struct ReadBarrier {
    container: Option<Container>,
    ends_doubts: bool,
    /// Neither an exclusion nor an excused doubt counts.
    is_strict: bool,
    /// Their answers do not count.
    without: Vec<NodeId>,
    /// Those that it has asked about, and the nodes that uphold them.
    exclusions: Absences,
    upholding: BTreeSet<NodeId>,
    /// It does not wait for a minority that is listed as down, or for a gap, and so proves nothing.
    is_lenient: bool,
    /// It waits for what is not sealed yet, where the author has writes under a lock on their way.
    awaits_pending_writes: bool,
    /// Whether it waits for the container's logs that are held back.
    pub awaits_held: bool,
    id: RequestId,
    began: Now,
    asking: Every,
    heard: BTreeMap<NodeId, Option<DoubtId>>,
    seals: BTreeMap<LaneId, Offset>,
    held: BTreeMap<LaneId, Ranges>,
    /// Drawn once enough have answered, for a cut that covers those which they had.
    ticket: Option<Ticket>,
    /// The nodes that had not answered when a ticket was drawn.
    skipped: BTreeSet<NodeId>,
    /// How far a cut has to take the site's lanes.
    goal: Option<BTreeMap<LaneId, Offset>>,
    exempt: BTreeMap<(LaneId, LogId), Exempt>,
    /// An author whose disk is full or slow may not seal for long what its partner holds.
    sealed: BTreeMap<LaneId, Offset>,
}

impl ReadBarrier {
    pub fn new(cx: &mut Context, container: Option<Container>) -> Self {
        let (asking, heard, seals, held, ticket, goal, exempt, sealed) = Default::default();
        cx.wake_now();
        let (awaits_held, id, began) = (container.is_some(), cx.next_id(), cx.now());
        Self {
            container,
            ends_doubts: false,
            is_strict: false,
            without: Vec::new(),
            exclusions: cx.exclusions(),
            upholding: BTreeSet::new(),
            is_lenient: false,
            awaits_pending_writes: false,
            awaits_held,
            id,
            began,
            asking,
            heard,
            seals,
            held,
            ticket,
            skipped: BTreeSet::new(),
            goal,
            exempt,
            sealed,
        }
    }

    /// For all containers, but not for the logs that are held back.
    pub fn to_end_doubts(cx: &mut Context, is_strict: bool) -> Self {
        Self { ends_doubts: true, is_strict, ..Self::new(cx, None) }
    }

    /// Likewise, for all that these nodes can have helped to acknowledge, whether or not they run.
    pub fn without(cx: &mut Context, without: Vec<NodeId>) -> Self {
        Self { without, ..Self::to_end_doubts(cx, false) }
    }

    /// Likewise, as far as the nodes that are up know.
    pub fn lenient(cx: &mut Context) -> Self {
        Self { is_lenient: true, ..Self::new(cx, None) }
    }

    pub fn proving(cx: &mut Context, container: Option<Container>, proof: Proof) -> Self {
        let all = proof == Proof::All;
        Self { awaits_held: all, awaits_pending_writes: all, ..Self::new(cx, container) }
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: &read_barrier::ReadBarrier) {
        let read_barrier::ReadBarrier::Answer {
            id,
            held,
            exempt,
            sealed,
            has_pending_writes,
            seals,
            doubt,
            upholds,
        } = message
        else {
            return;
        };
        if *id != self.id || from.site != cx.me().site || self.without.contains(&from) {
            return;
        }
        self.upholding.extend(upholds.then_some(from));
        self.exempt.extend(exempt.iter().map(|it| ((it.lane, it.log), *it)));
        let ends_at_seal = !(self.awaits_pending_writes && *has_pending_writes);
        for &(lane, end) in sealed.iter().filter(|_| ends_at_seal) {
            self.sealed.entry(lane).or_insert(end);
        }
        // A node that was in doubt may answer again as a witness.
        if self.ticket.is_none() && self.witness_state(from) != WitnessState::Witness {
            let is_excused =
                cx.listed_doubt(from) == *doubt && cx.witness_state(from) == WitnessState::Witness;
            self.heard.insert(from, doubt.filter(|_| self.is_strict || !is_excused));
            for (&lane, &sealed) in seals {
                self.seals.entry(lane).and_modify(|it| *it = sealed.max(*it)).or_insert(sealed);
            }
            for (lane, ranges) in held {
                ranges.iter().for_each(|range| self.held.entry(*lane).or_default().insert(range));
            }
        }
        cx.wake_now();
    }

    /// Why a call cannot wait for it any longer, unless it waits only for a cut.
    pub fn holdup(&self, cx: &Context) -> Option<Error> {
        if self.ticket.is_some() || self.goal.is_some() {
            return None;
        }
        let names: Vec<_> = self.silent(cx).take(8).map(|it| cx.topology().node_name(it)).collect();
        let names = names.join(", ");
        Some(Error::Unavailable(format!(
            "no answer from {names}, which may hold the only copies of a write; see `plait status`"
        )))
    }

    /// See [`Voter::witness_wait`].
    pub fn witness_wait(&self, cx: &Context, voter: &Voter) -> Option<Error> {
        let awaits_nodes = !self.is_lenient && self.ticket.is_none() && self.goal.is_none();
        // An operator may just have started one.
        (awaits_nodes && cx.now() > self.began + cx.pace().suspicion).then(|| voter.witness_wait(cx))?
    }

    pub fn did_without(&self, node: NodeId) -> bool {
        self.skipped.contains(&node)
    }

    fn silent(&self, cx: &Context) -> impl Iterator<Item = NodeId> {
        let is_excluded = self.is_excluded(cx);
        cx.members().filter(move |&node| !self.heard.contains_key(&node) && !is_excluded(node))
    }

    fn is_excluded(&self, cx: &Context) -> impl Fn(NodeId) -> bool {
        let are_upheld = !self.is_strict && meet_every_majority(cx, self.upholding.len());
        move |node| are_upheld && self.exclusions.of(node).phase() == Phase::Excluded
    }

    pub fn witness_state(&self, node: NodeId) -> WitnessState {
        self.heard
            .get(&node)
            .map_or(WitnessState::Silent, |doubt| WitnessState::of_one_that_answers(doubt.is_some()))
    }

    fn has_heard_enough(&self, cx: &Context) -> bool {
        let are_others_down = || self.silent(cx).all(|node| !cx.directory().is_up(node));
        let is_excluded = self.is_excluded(cx);
        self.silent(cx).all(|node| node != cx.me())
            && (cx.site().hiding_but_for(is_excluded, |node| self.witness_state(node)).is_empty()
                || (self.is_lenient && self.heard.len() >= cx.majority() && are_others_down()))
    }

    /// Whether the published cut will do.
    pub fn advance(&mut self, cx: &mut Context, voter: &mut Voter) -> bool {
        if self.ticket.is_none() && self.exclusions != cx.exclusions() {
            (self.id, self.exclusions, self.asking) = (cx.next_id(), cx.exclusions(), Every::default());
            self.upholding.clear();
        }
        if self.ticket.is_none() && self.has_heard_enough(cx) {
            self.ticket = Some(voter.draw_ticket(cx));
            self.skipped.extend(self.silent(cx).collect::<Vec<_>>());
        }
        let had_goal = self.goal.is_some();
        let is_served = self.ticket.is_some_and(|ticket| voter.is_served(ticket));
        let cut = cx.cuts().published.as_ref().map(|(_, cut)| cut.clone());
        if let Some(cut) = cut.as_ref().filter(|_| is_served) {
            self.set_goal(cx, cut);
            if cx.now() > self.began + RENEW_AFTER {
                let goal = self.goal.take();
                let Self { awaits_held, is_lenient, awaits_pending_writes, .. } = *self;
                *self = Self {
                    goal,
                    skipped: std::mem::take(&mut self.skipped),
                    without: std::mem::take(&mut self.without),
                    awaits_held,
                    is_lenient,
                    awaits_pending_writes,
                    ..Self::new(cx, self.container.take())
                };
            }
        }
        let lagging = cut.zip(self.goal.as_ref()).map(|(cut, goal)| self.lagging(voter, &cut, goal));
        if let Some(goal) = self.goal.as_ref().filter(|_| !had_goal) {
            goal.iter().for_each(|(&lane, &end)| cx.hasten(lane, end));
        }
        if lagging.as_ref().is_some_and(Vec::is_empty) {
            return true;
        } else if self.asking.due(cx.now(), cx.pace().heartbeat) {
            let lacks_support = !self.exclusions.is_empty() && !meet_every_majority(cx, self.upholding.len());
            let is_wanted = |&node: &NodeId| match self.witness_state(node) {
                _ if self.without.contains(&node) => false,
                WitnessState::Silent => true,
                _ if lacks_support && !self.upholding.contains(&node) => true,
                WitnessState::InDoubt if self.is_strict => {
                    cx.strict_witness_state(node) == WitnessState::Witness
                }
                WitnessState::InDoubt => cx.witness_state(node) == WitnessState::Witness,
                WitnessState::Witness => false,
            };
            let unheard = cx.members().filter(|_| self.ticket.is_none()).filter(is_wanted);
            let primaries = lagging.into_iter().flatten().filter_map(|lane| cx.primary_of(lane));
            let ask = read_barrier::ReadBarrier::Ask {
                id: self.id,
                container: self.container.clone(),
                ends_doubts: self.ends_doubts,
                exclusions: self.exclusions.clone(),
            };
            for node in unheard.chain(primaries).collect::<BTreeSet<_>>() {
                cx.send(node, Message::ReadBarrier(ask.clone()));
            }
        }
        false
    }

    /// Each set of answers gives a goal that is far enough, so the nearest counts.
    fn set_goal(&mut self, cx: &Context, cut: &Cut) {
        let reach = |lane| {
            let held = self.held.get(&lane).map_or(cut.upto(lane), |held| {
                let run = held.run_from(cut.upto(lane));
                let hides_writes = !self.is_lenient && self.seals.get(&lane).is_some_and(|&it| it > run);
                if hides_writes { held.end() } else { run }
            });
            self.sealed.get(&lane).map_or(held, |&sealed| sealed.min(held))
        };
        match &mut self.goal {
            Some(goal) => goal.iter_mut().for_each(|(&lane, end)| *end = reach(lane).min(*end)),
            None => {
                let holding = cut.lanes.iter().filter(|(_, it)| !it.held.is_empty()).map(|(lane, _)| lane);
                let lanes = holding.chain(self.held.keys()).filter(|lane| lane.author().site == cx.me().site);
                self.goal = Some(lanes.map(|&lane| (lane, reach(lane))).collect());
            }
        }
    }

    fn lagging(&self, voter: &Voter, cut: &Cut, goal: &BTreeMap<LaneId, Offset>) -> Vec<LaneId> {
        let lags = |&(&lane, &end): &(&LaneId, &Offset)| {
            let is_awaited = |(&log, &reach): (&LogId, &Offset)| {
                let exempt = self.exempt.get(&(lane, log));
                reach < end
                    && exempt.is_none_or(|it| reach < it.from || it.upto < end)
                    && !voter.is_stranded(lane, log)
            };
            let held = cut.lanes.get(&lane).filter(|_| self.awaits_held).map(|it| &it.held);
            cut.upto(lane) < end || held.into_iter().flatten().any(is_awaited)
        };
        goal.iter().filter(lags).map(|(&lane, _)| lane).collect()
    }
}
