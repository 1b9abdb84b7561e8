//! How a site that cannot know its own past learns it from another.
//!
//! Its nodes cannot tell a power cut from a restore. So it publishes nothing until another site has said what
//! it knows this one to have published, and the cut has all of that. No lapse of time stands in for either.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use plait_model::access::{Bearer, Policy};
use plait_model::status::Waiting;
use plait_model::{Cut, LaneCut, LaneId, NodeId, Offset, Position, SiteId};
use plait_protocol::wire::access::Notice;
use plait_protocol::wire::lasting::{Lasting, Past};
use plait_protocol::wire::peer::{Message, Teller};
use plait_protocol::{Now, ms};

use super::quorum::Quorum;
use super::sites::Sites;
use super::status::lead;
use crate::state::context::Context;
use crate::state::pace::Every;
use crate::state::placement::meet_every_majority;

/// How long the only site of a cluster waits for all its nodes before it goes by a majority.
const ALONE_WAITS: Duration = ms(3000);
/// How long a site waits for more answers than the first, from sites that it does not hear.
const ANSWERS_COME_IN: Duration = ms(3000);

/// Its answers speak for the time before these processes started, and their own memory for the time since.
struct Question {
    id: u64,
    incarnations: BTreeMap<NodeId, u64>,
    /// The cut of each site that has answered.
    answers: BTreeMap<SiteId, Arc<Cut>>,
    /// The furthest that any of those had got.
    best: Teller,
    since: Now,
}

/// Whether this site may have joined others that served before. A cluster's topology can also change before any of its
/// nodes is installed, and its first site can still begin then.
fn may_have_joined(cx: &Context) -> bool {
    cx.topology().version > 1 && (cx.zone().is_placed() || cx.me().site != SiteId(0))
}

impl Question {
    /// The first answer may come from a site that knows no more than this one.
    fn is_answered(&self, cx: &Context, sites: &Sites, is_empty: bool) -> bool {
        let mut silent = cx.other_sites().filter(|site| !self.answers.contains_key(&site.id)).peekable();
        if silent.peek().is_none() {
            return true;
        }
        // Wiped sites look just like new ones, and the silent one may have all the data.
        let has_a_teller = self.best > Teller::Empty;
        let has_waited = cx.now() > self.since + ANSWERS_COME_IN;
        !self.answers.is_empty()
            && match is_empty {
                true => {
                    has_a_teller && has_waited && !silent.any(|site| sites.will_answer(cx.now(), site.id))
                }
                false => has_waited || self.best == Teller::CaughtUp,
            }
    }
}

/// An operator's word that the site's disks are current.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Vouch {
    None,
    Given,
    /// The disks lack batches that their own cut takes.
    Refuted,
}

#[derive(Default)]
pub struct CatchUp {
    question: Option<Question>,
    /// What the site is known to have published or flushed. It need not be closed.
    pub goal: Cut,
    /// The part of that which it is known to have published.
    pub published: Cut,
    /// When the first answer came.
    pub told_at: Option<Now>,
    /// What a new or wiped site waits for beyond that: the cuts that the others showed.
    pub wanted: Cut,
    /// An answering site is as old as this one, or knew of something that it has published.
    is_known: bool,
    /// An answering site knew of something that this one has published.
    has_a_past: bool,
    /// None of its disks has ever caught up.
    is_empty: bool,
    /// The newest that an answering site had.
    topology_version: u64,
    asking: Every,
    /// Since when the only site has had too few nodes that have caught up.
    short_since: Option<Now>,
    /// Why the last round could not publish.
    pub waiting: Option<Waiting>,
}

/// A log that has lost a part may stay held back for good, so its lane need only be passed.
fn has_reached(cx: &Context, cut: &Cut, goal: &Cut) -> bool {
    let nothing = LaneCut::default();
    let is_reached = |(lane, goal): (&LaneId, &LaneCut)| {
        let ours = cut.lanes.get(lane).unwrap_or(&nothing);
        ours.covers(goal) || (ours.upto >= goal.upto && cx.topology().lost.iter().any(|it| it.lane == *lane))
    };
    goal.lanes.differing(&cut.lanes).all(is_reached)
}

impl CatchUp {
    /// Decides whether the round of `quorum`, whose reports join to `cut`, may publish. That cut still lacks
    /// `unrecovered` bytes of the superseded ones.
    pub fn is_sure(
        &mut self,
        cx: &mut Context,
        (quorum, sites): (&Quorum, &Sites),
        vouch: Vouch,
        cut: &Cut,
        unrecovered: u64,
    ) -> bool {
        let was_waiting = self.waiting.is_some();
        if quorum.is_current {
            *self = Self::default();
        } else {
            let recovering = (unrecovered > 0).then_some(Waiting::ForData { bytes: unrecovered });
            let holdup = match vouch {
                Vouch::Given => self.holdup_despite_vouch(cx, quorum, sites, cut),
                _ => self.holdup(cx, (quorum, sites), cut, false),
            };
            let refusal = (vouch == Vouch::Refuted).then_some(Waiting::ForLostBatches);
            (self.waiting, self.is_empty) = (refusal.or(holdup).or(recovering), quorum.with_data == 0);
        }
        match &self.waiting {
            Some(waiting) if !was_waiting => tracing::info!("the site gives no views: {waiting}"),
            None if was_waiting => tracing::info!(?vouch, "the site gives views"),
            _ => {}
        }
        self.waiting.is_none()
    }

    pub fn teller(&self) -> Teller {
        match self.waiting {
            None => Teller::CaughtUp,
            Some(_) if self.is_empty => Teller::Empty,
            Some(_) => Teller::Waiting,
        }
    }

    /// With nobody to ask, the best that it can do is to give its other nodes a moment.
    fn holdup_alone(&mut self, cx: &Context, quorum: &Quorum) -> Option<Waiting> {
        let waited = cx.now() - *self.short_since.get_or_insert(cx.now());
        let is_enough = quorum.is_whole || (quorum.has_every_cut(cx) && waited > ALONE_WAITS);
        (!is_enough).then_some(Waiting::ForNodes)
    }

    /// That an added site's disks are current says nothing of what they have yet to get. The sites of a new cluster or
    /// placement have nothing to get, and whoever vouches for a wiped site gives up its past.
    fn holdup_despite_vouch(
        &mut self,
        cx: &mut Context,
        quorum: &Quorum,
        sites: &Sites,
        cut: &Cut,
    ) -> Option<Waiting> {
        let has_heard_of_data = self.question.as_ref().is_some_and(|it| it.best > Teller::Empty);
        let is_new = quorum.with_data == 0 && !self.has_a_past;
        if !(is_new && (has_heard_of_data || may_have_joined(cx))) || cx.other_sites().next().is_none() {
            return None;
        }
        match self.holdup(cx, (quorum, sites), cut, true) {
            Some(Waiting::ForAnotherSite) => Some(Waiting::ForFirstData),
            holdup => holdup,
        }
    }

    fn holdup(
        &mut self,
        cx: &mut Context,
        (quorum, sites): (&Quorum, &Sites),
        cut: &Cut,
        is_vouched: bool,
    ) -> Option<Waiting> {
        if quorum.is_restored && !is_vouched {
            let is_plain =
                cx.cluster_topology().zones().next().is_none() && cx.other_sites().next().is_some();
            return Some(if is_plain { Waiting::ForAnotherSite } else { Waiting::ForPlacement });
        } else if cx.other_sites().next().is_none() {
            return self.holdup_alone(cx, quorum);
        }
        let incarnations = || quorum.voters.iter().map(|(&node, witness)| (node, witness.incarnation));
        self.question.take_if(|question| {
            let asked = incarnations().filter(|(node, it)| question.incarnations.get(node) == Some(it));
            !meet_every_majority(cx, asked.count())
        });
        let question = self.question.get_or_insert_with(|| {
            self.asking = Every::default();
            let (id, incarnations) = (cx.random(), incarnations().collect());
            Question { id, incarnations, answers: BTreeMap::new(), best: Teller::Empty, since: cx.now() }
        });
        question.answers.retain(|&site, _| cx.topology().site(site).is_some_and(|it| !it.retired));
        if !question.is_answered(cx, sites, quorum.with_data == 0) {
            return Some(Waiting::ForAnotherSite);
        }
        let is_new = quorum.with_data == 0 && !self.has_a_past;
        if !is_new && !is_vouched && !quorum.has_every_cut(cx) {
            return Some(Waiting::ForNodes);
        }
        // A site that has been added since cannot speak for this one's past.
        if !self.is_known
            && !is_vouched
            && let Some(waiting) = self.holdup_alone(cx, quorum)
        {
            return Some(waiting);
        }
        // The goal would do, but jobs at a new or wiped site would miss files that are old news at the others.
        // One that has fallen silent might as well not have answered, as long as another has.
        let answers = self.question.iter().flat_map(|it| &it.answers).filter(|_| quorum.with_data == 0);
        let is_heard = |site| cx.directory().contacts().get(site).is_some_and(|it| it.reachable);
        let hears_any = answers.clone().any(|(site, _)| is_heard(site));
        let shown = answers.filter(|(site, _)| !hears_any || is_heard(site));
        self.wanted = Cut::default();
        shown.clone().for_each(|(_, cut)| self.wanted.join(cut));
        let wanted = shown.map(|(_, cut)| &**cut).chain([&self.goal]);
        if !cx.has_seen_topology(self.topology_version) {
            Some(Waiting::ForTopology { version: self.topology_version })
        } else {
            let lacks = wanted.filter(|wanted| !has_reached(cx, cut, wanted)).map(|wanted| lead(wanted, cut));
            lacks.max().map(|bytes| Waiting::ForData { bytes })
        }
    }

    /// Whether the site has the revocations, and none of them withholds this write.
    pub fn lets_pass(&self, cx: &Context, bearer: &Bearer, write: Position) -> bool {
        let is_told = self.question.as_ref().is_some_and(|question| !question.answers.is_empty());
        (self.waiting.is_none() || is_told) && !cx.policy().withholds(bearer, write)
    }

    /// `site` gives views. If it was empty when it answered, and no better answer has come in time, it is asked anew.
    pub fn note_publishing(&mut self, cx: &mut Context, site: SiteId) {
        if let Some(question) = &mut self.question
            && matches!(self.waiting, Some(Waiting::ForAnotherSite | Waiting::ForFirstData))
            && question.best == Teller::Empty
            && cx.now() > question.since + ANSWERS_COME_IN
            && question.answers.remove(&site).is_some()
        {
            question.id = cx.random();
        }
    }

    /// Asks the sites that have yet to answer.
    pub fn ask(&mut self, cx: &mut Context) {
        let Some(question) = self.question.as_ref().filter(|_| self.waiting.is_some()) else { return };
        if self.asking.due(cx.now(), cx.pace().heartbeat) {
            for to in cx.ways_abroad().into_iter().filter(|to| !question.answers.contains_key(&to.site)) {
                cx.send_lasting(to, Lasting::Ask(question.id));
            }
        }
    }

    pub fn told(
        &mut self,
        cx: &mut Context,
        (from, teller): (SiteId, Teller),
        id: u64,
        past: Past,
        theirs: &Policy,
    ) {
        let Past { published, cut, topology_version, revoked, revoked_before } = past;
        let Some(question) = self.question.as_mut().filter(|question| question.id == id) else { return };
        if question.answers.contains_key(&from) {
            return;
        }
        // The node takes this in before the next round is judged.
        let revocations = Policy { revoked, revoked_before, ..theirs.clone() };
        cx.send(cx.me(), Message::Access(Box::new(Notice::Told(revocations.into()))));
        // A flush can return before word of the cut that published it has left the site.
        let own = cut.lanes.iter().filter(|(lane, _)| lane.author().site == cx.me().site);
        let due = |(&lane, shown): (&LaneId, &LaneCut)| {
            let mut due = shown.clone();
            // A log that this site held back stays so in the other's word of it, unless that has confirmed a flush.
            if let Some(LaneCut { held, .. }) = published.lanes.get(&lane) {
                due.meet(&LaneCut { upto: Offset::MAX, held: held.clone() });
            }
            (lane, due)
        };
        self.goal.join(&Cut { lanes: own.map(due).collect(), ..Cut::default() });
        self.goal.join(&published);
        self.published.join(&published);
        self.told_at.get_or_insert(cx.now());
        self.has_a_past |= !published.lanes.is_empty();
        self.is_known |= from <= cx.last_older_site() || self.has_a_past;
        self.topology_version = self.topology_version.max(topology_version);
        question.answers.insert(from, cut);
        question.best = question.best.max(teller);
    }
}
