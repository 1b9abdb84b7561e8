//! The cutter's dealings with other sites' cutters: digests of who holds what, and how far each has got.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use plait_model::ranges::LaneRanges;
use plait_model::{Cut, LaneId, NodeId, Offset, Ranges, SiteId};
use plait_protocol::wire::TopologyStamp;
use plait_protocol::wire::peer::CutterCall;
use plait_protocol::wire::round::{Contact, Digest, Listing, Precedence, Presence, RollCall};
use plait_protocol::{Now, ms};

use super::copy_map;
use super::roster::Roster;
use crate::round::directory_requests::Underway;
use crate::state::context::Context;
use crate::state::cuts::descends;
use crate::state::pace::Every;

const UNREACHABLE_AFTER: Duration = ms(2000);
/// A cutter that has been silent this long is sought through any node of its site.
const SEEK_AFTER: Duration = ms(500);
/// A digest is old news once the one that it answers was sent this long ago. A partition can hold either up.
const FRESH_FOR: Duration = ms(4000);
const MOST_UNCOVERED: usize = 64;
/// A digest joins the ranges that a lane lacks when they are more.
const MOST_LACKS: usize = 16;

#[derive(Default)]
pub struct OtherSite {
    cutter: Option<NodeId>,
    pub heard: Option<Now>,
    /// The term of its last digest, and when it sent that.
    sent: Option<(u64, Now)>,
    /// When this cutter sent the last digest that it is known to have had.
    answered: Option<Now>,
    /// How long its digests have kept coming, with none that answers a later one.
    unanswered_for: Duration,
    /// Whether that cutter has a majority, and its precedence.
    rank: (bool, Precedence),
    /// It said that it does not hear this cutter.
    is_deaf: bool,
    /// Its last cut had all that it held.
    pub complete: bool,
    /// The term and step up to which we have its listings.
    received: (u64, u64),
    /// The step up to which it has ours.
    acknowledged: u64,
    /// When the roll call under way began, and what we had received by then.
    calling: (Now, RollCall),
    /// Our last that has ended.
    roll_call: RollCall,
    /// The step of our listings that its last one followed.
    called_after: u64,
    /// When this cutter sent the digest that its last one followed.
    pub called_at: Option<Now>,
    underway: Underway,
    pub cut: Arc<Cut>,
    /// It covers the parts of that cut which the site does not have with their bytes.
    pub lacks: LaneRanges,
    /// The newest that any of its digests had.
    pub topology: TopologyStamp,
    /// Its cuts that ours does not cover yet, with when each arrived.
    pub uncovered: VecDeque<(Now, Arc<Cut>)>,
    /// When the newest that ours covers arrived.
    pub covered_at: Option<Now>,
    /// The join of those that ours covers, and whether its last cut lacked one of their names.
    covered: Arc<Cut>,
    has_forgotten: bool,
    /// What it remembers of this site's cuts, and this site did not.
    reminder: Option<Arc<Cut>>,
}

impl OtherSite {
    /// The parts of `range` that it may not have, by its last word.
    pub fn lacking(&self, lane: LaneId, range: Range<Offset>) -> Ranges {
        Ranges::from_iter(std::iter::once(0..self.cut.upto(lane))).without(self.lacks.of(lane)).gaps(range)
    }

    /// Which of the uncovered cuts is the last that takes no lane beyond its `limit`.
    pub fn newest_within(&self, limit: impl Fn(LaneId) -> Offset) -> Option<usize> {
        self.uncovered.iter().rposition(|(_, cut)| cut.is_within(&limit))
    }

    pub fn is_fresh(&self, now: Now) -> bool {
        self.answered.is_some_and(|sent| now < sent + FRESH_FOR)
    }

    pub fn has_majority(&self) -> bool {
        self.rank.0
    }

    /// By a cutter that has run `since` then.
    fn is_heard(&self, now: Now, since: Now) -> bool {
        now < self.heard.unwrap_or(since) + SEEK_AFTER
    }
}

pub struct Sites {
    since: Now,
    pub others: BTreeMap<SiteId, OtherSite>,
    /// Another site has told this cutter its prepared floor.
    pub has_told_prepared_floor: bool,
    /// A site that is as old as this one has told its prepared floor, to this cutter or an earlier one.
    knows_prepared_floor: bool,
    sending: Every,
}

impl Sites {
    pub fn new(cx: &Context) -> Self {
        let inherited = cx.directory().contacts().iter().filter(|(_, contact)| contact.reachable);
        let others = inherited.map(|(&site, contact)| {
            (site, OtherSite { cutter: Some(contact.cutter), ..OtherSite::default() })
        });
        let knows_prepared_floor = cx.directory().contacts().keys().any(|&site| site <= cx.last_older_site());
        Self {
            since: cx.now(),
            others: others.collect(),
            has_told_prepared_floor: false,
            knows_prepared_floor,
            sending: Every::default(),
        }
    }

    pub fn contacts(&self, now: Now, roster: &Roster) -> BTreeMap<SiteId, Contact> {
        let contact = |other: &OtherSite| {
            Some(Contact {
                cutter: other.cutter?,
                reachable: now < other.heard.unwrap_or(self.since) + UNREACHABLE_AFTER,
                straight: other.is_heard(now, self.since) && !other.is_deaf,
                is_current: other.called_after >= roster.last_start,
            })
        };
        self.others.iter().filter_map(|(&site, other)| Some((site, contact(other)?))).collect()
    }

    /// Whether the other sites may have freed anything, for all that this one has heard since it started. One that is
    /// retired may have too, and one that was added may know only what this site has told it.
    pub fn is_prepared_floor_unknown(&self, cx: &Context) -> bool {
        !self.knows_prepared_floor && cx.topology().sites.len() > 1
    }

    /// Whether some part of `range` is at no other site, by their last word.
    pub fn all_lack(&self, lane: LaneId, range: Range<Offset>) -> bool {
        let lacking = self.others.values().map(|other| other.lacking(lane, range.clone()));
        lacking.reduce(|a, b| a.without(&a.without(&b))).is_none_or(|everywhere| !everywhere.is_empty())
    }

    /// Whether the site has been heard, or has had the time for that.
    pub fn has_had_time(&self, now: Now, site: SiteId) -> bool {
        now > self.since + UNREACHABLE_AFTER || self.is_reachable(now, site)
    }

    /// Whether the site has a majority and hears this one, so that it will answer a question.
    pub fn will_answer(&self, now: Now, site: SiteId) -> bool {
        self.is_reachable(now, site)
            && self.others.get(&site).is_some_and(|it| it.has_majority() && !it.is_deaf)
    }

    /// Whether the site is heard, and has for a while had no digest by any way.
    pub fn is_one_way(&self, now: Now, site: SiteId) -> bool {
        let is_unanswered = |other: &OtherSite| other.unanswered_for > UNREACHABLE_AFTER;
        self.is_reachable(now, site) && self.others.get(&site).is_some_and(is_unanswered)
    }

    pub fn is_reachable(&self, now: Now, site: SiteId) -> bool {
        self.others
            .get(&site)
            .and_then(|other| other.heard)
            .is_some_and(|heard| now < heard + UNREACHABLE_AFTER)
    }

    pub fn digest(&mut self, cx: &mut Context, roster: &mut Roster, term: u64, from: NodeId, digest: Digest) {
        cx.share_topology(from, digest.topology);
        self.has_told_prepared_floor |= digest.prepared_floor.is_some();
        self.knows_prepared_floor |=
            self.has_told_prepared_floor && digest.knows_prepared_floor && from.site <= cx.last_older_site();
        cx.raise_prepared_floor(digest.prepared_floor.clone());
        let other = self.others.entry(from.site).or_default();
        // A successor's first digest has all its listings, and it would send them again only after a while.
        let is_down =
            |(node, it): &(NodeId, Listing)| Some(*node) == other.cutter && it.presence != Presence::Up;
        let patience = if digest.news.listings.iter().any(is_down) { SEEK_AFTER / 2 } else { SEEK_AFTER };
        let recent = other.heard.is_some_and(|heard| cx.now() < heard + patience);
        let rank = (digest.quorate, digest.precedence);
        if recent && other.cutter.is_some_and(|cutter| cutter != from && (other.rank, cutter) > (rank, from))
        {
            return;
        }
        let answered = digest.answers.filter(|&(ours, _)| ours == term).map(|(_, sent)| sent);
        other.unanswered_for = match other.heard {
            Some(heard) if answered <= other.answered => {
                other.unanswered_for + (cx.now() - heard).min(SEEK_AFTER)
            }
            _ => Duration::ZERO,
        };
        (other.cutter, other.heard, other.rank) = (Some(from), Some(cx.now()), rank);
        (other.complete, other.topology) = (digest.complete, digest.topology.max(other.topology));
        (other.has_forgotten, other.reminder) = (!descends(&digest.cut, &other.covered), digest.forgotten);
        other.is_deaf = !digest.hears;
        other.sent = Some((digest.term, digest.sent));
        other.answered = answered;
        other.acknowledged = if digest.received.0 == term { digest.received.1 } else { 0 };
        let step = if other.received.0 == digest.term { other.received.1 } else { 0 };
        if (digest.news.since..digest.news.upto).contains(&step) {
            other.received = (digest.term, digest.news.upto);
            let theirs = digest.news.listings.into_iter().filter(|(node, _)| node.site == from.site);
            theirs.for_each(|(node, listing)| roster.list(node, listing));
        }
        let RollCall { received, answers, step } = digest.roll_call;
        other.called_at = None;
        if received.0 == term && other.received.0 == digest.term && other.received.1 >= step {
            other.called_after = received.1.max(other.called_after);
            other.called_at = answers.filter(|&(ours, _)| ours == term).map(|(_, sent)| sent);
        }
        if other.uncovered.len() >= MOST_UNCOVERED {
            let mut keep = false;
            other.uncovered.retain(|_| {
                keep = !keep;
                keep
            });
        }
        other.uncovered.push_back((cx.now(), digest.cut.clone()));
        Arc::make_mut(&mut other.cut).join(&digest.cut);
        // A site whose disks have gone back no longer has all that it has shown.
        other.lacks = digest.lacks;
        for (&lane, shown) in &other.cut.lanes {
            other.lacks.insert(lane, digest.cut.upto(lane)..shown.upto);
        }
    }

    /// Gives `cut` the names of forgotten cuts that it covers, since sessions know their views by name.
    pub fn recall(&self, cut: &mut Arc<Cut>) {
        for reminder in self.others.values().filter_map(|other| other.reminder.as_ref()) {
            if cut.covers(reminder) {
                Arc::make_mut(cut).join(reminder);
            }
        }
    }

    /// Whether every other site has heard this cutter, and has nothing to remind it of beyond `cut`.
    pub fn has_recalled_all(&self, cx: &Context, cut: &Cut) -> bool {
        cx.other_sites().all(|site| {
            self.is_reachable(cx.now(), site.id)
                && self.others.get(&site.id).is_some_and(|other| {
                    other.acknowledged > 0 && other.reminder.as_ref().is_none_or(|it| descends(cut, it))
                })
        })
    }

    pub fn note_progress(&mut self, cut: &Cut) {
        for other in self.others.values_mut() {
            while let Some((at, theirs)) = other.uncovered.pop_front_if(|(_, theirs)| cut.covers(theirs)) {
                Arc::make_mut(&mut other.covered).join(&theirs);
                other.covered_at = Some(at);
            }
        }
    }

    pub fn are_digests_due(&mut self, cx: &Context) -> bool {
        self.sending.due(cx.now(), cx.pace().heartbeat)
    }

    pub fn send_digests(
        &mut self,
        cx: &mut Context,
        roster: &Roster,
        term: u64,
        (quorate, precedence): (bool, Precedence),
        (cut, is_published): (&Arc<Cut>, bool),
        complete: bool,
    ) {
        self.note_progress(cut);
        let topology = cx.topology().clone();
        self.others.retain(|&site, _| topology.site(site).is_some_and(|site| !site.retired));
        let mut lacks = copy_map::lacks(cx, roster, cut);
        lacks.coarsen(MOST_LACKS);
        let (here, contacts) = (cx.me().site, self.contacts(cx.now(), roster));
        for site in topology.sites.iter().filter(|site| site.id != here) {
            let Some(to) = cx.way_to(site.id, contacts.get(&site.id).copied()) else { continue };
            let other = self.others.entry(site.id).or_default();
            let hears = other.is_heard(cx.now(), self.since);
            if (other.heard.is_none() || !hears) && cx.random().is_multiple_of(8) {
                // A site that has not been told of this one, or of its new gateways, has no way to answer.
                let gateways: Vec<_> = topology.gateways(site.id).map(|(node, _)| node).collect();
                let told = cx.pick(&gateways).unwrap_or(to);
                cx.send_topology(told);
            }
            if roster.has_heard_all_since(other.calling.0) {
                let next = RollCall { received: other.received, answers: other.sent, step: 0 };
                let (_, ended) = std::mem::replace(&mut other.calling, (cx.now(), next));
                other.roll_call = RollCall { step: roster.step, ..ended };
            }
            let news = other.underway.pass(cx.now(), roster.news(other.acknowledged, Some(here)));
            let digest = Digest {
                term,
                quorate,
                precedence,
                cut: cut.clone(),
                is_published,
                complete: complete && lacks.is_empty(),
                lacks: lacks.clone(),
                forgotten: other.has_forgotten.then(|| other.covered.clone()),
                prepared_floor: (news.since == 0).then(|| cx.floor().pledge.prepared_floor.clone()),
                knows_prepared_floor: self.knows_prepared_floor || site.id <= cx.last_older_site(),
                news,
                received: other.received,
                roll_call: other.roll_call,
                hears,
                sent: cx.now(),
                answers: other.sent,
                topology: cx.topology_stamp(),
            };
            cx.send_abroad(to, contacts.get(&site.id).copied(), CutterCall::Digest(Box::new(digest)));
        }
    }
}
