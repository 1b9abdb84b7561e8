//! Makes a round's cut from the nodes' reports, proposes it, and publishes it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use plait_model::cut::Elsewhere;
use plait_model::status::Waiting;
use plait_model::{Cut, CutName, LaneId};
use plait_protocol::ms;
use plait_protocol::wire::round::{Offer, ToVoter};

use super::catch_up::Vouch;
use super::quorum::Quorum;
use super::roster::Participant;
use super::storing::Storing;
use super::{Cutter, Phase, adoption, closure, late, remote_cut, sightings, stranded, superseded, unchecked};
use crate::access::MOST_AHEAD;
use crate::state::context::Context;
use crate::state::sets::Sets;

/// How long the prepared floor may take to follow another site's answer. One of another release never sends it.
const PREPARED_FLOOR_COMES_IN: Duration = ms(2000);

impl Cutter {
    pub(super) fn try_to_cut(&mut self, cx: &mut Context) {
        let round = self.round;
        let has_reported =
            |participant: &Participant| participant.report.as_ref().is_some_and(|it| it.round == round);
        let prompt = self.roster.participants.values().filter(|participant| participant.prompt);
        let missing = prompt.clone().filter(|participant| !has_reported(participant)).count();
        // At a large site some node is always late, and its lanes can go in the next round.
        let patience = if missing <= prompt.count() / 8 { cx.pace().round / 4 } else { cx.pace().round };
        let latest =
            self.began + patience.min(ms(100)) + self.round_limiter.patience.min(cx.pace().suspicion / 2);
        if missing > 0 && cx.now() < latest {
            return cx.wake_at(latest);
        }
        let Some(quorum) = Quorum::of(cx, &self.roster, round) else { return };
        let vouch = self.weigh_vouch(cx, &quorum);
        let unrecovered = self.superseded.unrecovered(&self.roster, &self.base);
        // A retired site may have shown this one's stranded logs, which are no reason to wait for ever.
        let reached = self.catch_up.waiting.map(|_| stranded::released(&self.base, &self.stranded));
        let reached = reached.as_ref().unwrap_or(&self.base);
        let is_sure = self.catch_up.is_sure(cx, (&quorum, &self.sites), vouch, reached, unrecovered);
        (self.quorate, self.has_had_quorum) = (true, true);
        for participant in self.roster.participants.values_mut() {
            let late = participant.report.as_ref().is_some_and(|it| it.round.round + 1 == round.round);
            // A node that only just missed the last round is waited for again now and then.
            participant.prompt =
                has_reported(participant) || (late && !participant.prompt && round.round.is_multiple_of(8));
        }
        if self.awaits_judgement(cx, &quorum) {
            self.phase = Phase::Idle;
            return;
        }
        self.is_base_tentative = false;
        self.extend(cx);
        if !self.round_limiter.is_brief {
            self.stranded = stranded::find(cx, &self.roster, &self.sites, &self.base);
        }
        self.sites.recall(&mut self.base);
        self.metadata_only = self.checks.has_metadata_only_copies(cx, &self.roster);
        self.wanted |=
            is_sure && self.flushes.judge(cx, &self.roster, &mut self.checks, round.round, &self.base);
        self.progressed = self.proposed.as_ref().is_none_or(|(_, cut)| *cut != self.base);
        // The cut that reaches the goal is judged in the next round.
        self.wanted |= self.progressed && !is_sure;
        self.heard.flushed(cx, self.flushes.done());
        let elsewhere = self.heard.take_change(cx);
        let is_settled = !self.progressed && self.proposed == self.published;
        if is_settled && elsewhere.is_none() && !self.tickets.are_admitting() {
            return self.publish(cx);
        }
        assert!(quorum.voters.len() >= cx.majority(), "a cut is proposed to a majority");
        assert!(self.proposed.as_ref().is_none_or(|(_, last)| self.base.covers(last)), "a cut went back");
        Arc::make_mut(&mut self.base).terms.insert(round.term, round.round);
        let (base, change) = match self.proposed.replace((round, self.base.clone())) {
            Some((name, cut)) => (Some(name), Arc::new(self.base.change_from(&cut))),
            None => (None, self.base.clone()),
        };
        let prepared_floor = Some(&cx.floor().pledge.prepared_floor)
            .filter(|prepared_floor| {
                base.is_none() || self.tickets.are_admitting() || !self.base.covers(prepared_floor)
            })
            .cloned();
        self.spread(cx, &self.proposal(cx, round, (base, change), elsewhere, prepared_floor));
        self.phase = Phase::Storing(Storing::new(cx, quorum.voters));
    }

    /// Disks that lack batches of their own cut are not current, and that cut may name freed bytes. Only another site's
    /// answer can judge it. A full site's disks lack only bytes, and pass unless they are known to be copies.
    fn weigh_vouch(&self, cx: &Context, quorum: &Quorum) -> Vouch {
        let is_given = self.roster.reports_to(self.round).any(|(_, report)| report.is_vouched);
        let was_refuted = self.catch_up.waiting == Some(Waiting::ForLostBatches);
        let is_suspect = (is_given || was_refuted)
            && self.is_base_tentative
            && superseded::is_suspect(cx, &self.roster, quorum, &self.base);
        match () {
            () if is_suspect && self.catch_up.told_at.is_some() => Vouch::None,
            () if is_suspect && quorum.is_restored => Vouch::Refuted,
            () if is_suspect && superseded::lacks_batches(cx, &self.roster, &self.base) => Vouch::Refuted,
            () if is_given => Vouch::Given,
            () => Vouch::None,
        }
    }

    /// Has the disks' cuts judged by what the site is known to have published, if they may be superseded. Whether that
    /// waits for another site, or for more disks.
    fn awaits_judgement(&mut self, cx: &Context, quorum: &Quorum) -> bool {
        let is_open = self.is_base_tentative && self.catch_up.waiting.is_some();
        // Once a cut is stored, that of a node which starts later would join it unjudged.
        let cannot_publish = matches!(
            self.catch_up.waiting,
            Some(Waiting::ForAnotherSite | Waiting::ForPlacement | Waiting::ForNodes)
        );
        if is_open && cannot_publish && !quorum.is_whole {
            return true;
        } else if !is_open || !superseded::is_suspect(cx, &self.roster, quorum, &self.base) {
            return false;
        }
        let is_told = self
            .catch_up
            .told_at
            .is_some_and(|at| self.sites.has_told_prepared_floor || cx.now() > at + PREPARED_FLOOR_COMES_IN);
        if is_told && self.superseded.judge(cx, &self.base, &self.catch_up.published) {
            self.start_over();
        }
        !is_told
    }

    /// Whether the site goes on without the cut of any disk that comes back. It cannot tell what that may still name.
    pub(super) fn supersedes_all(&self, cx: &Context) -> bool {
        self.has_had_quorum && self.catch_up.waiting.is_none() && self.sites.is_prepared_floor_unknown(cx)
    }

    pub(super) fn proposal(
        &self,
        cx: &Context,
        name: CutName,
        (base, change): (Option<CutName>, Arc<Cut>),
        elsewhere: Option<Arc<Elsewhere>>,
        prepared_floor: Option<Arc<Cut>>,
    ) -> ToVoter {
        let (superseded, metadata_only) =
            (self.superseded.cut().filter(|_| base.is_none()), self.metadata_only);
        ToVoter::Propose {
            name,
            base,
            change,
            elsewhere,
            prepared_floor,
            superseded,
            supersedes_all: self.supersedes_all(cx),
            seen: self.seen.clone(),
            metadata_only,
        }
    }

    /// Takes every lane as far as it is sealed and indexed, and holds back what lacks a dependency.
    fn extend(&mut self, cx: &mut Context) {
        let replicas = self.roster.reports().filter_map(|(node, it)| Some((node, it.indexed.as_deref()?)));
        let limits = self.gate.limits(Sets::at(cx), replicas);
        let indexed = |lane| limits.of(lane).max(self.base.upto(lane));
        self.remote_cut = remote_cut::survey(cx, &self.roster, &self.sites, indexed);
        let mut by_lane = BTreeMap::<LaneId, &Offer>::new();
        for offer in self.roster.reports().flat_map(|(_, report)| &report.offers) {
            let best = by_lane.entry(offer.lane).or_insert(offer);
            *best = if offer.upto > best.upto { offer } else { best };
        }
        let allowed = |offer: &Offer| offer.upto.min(indexed(offer.lane));
        let ready = |lane| by_lane.get(&lane).map_or(0, |offer| allowed(offer)).max(self.base.upto(lane));
        let offers: Vec<_> = by_lane.values().map(|&offer| (offer, allowed(offer))).collect();
        self.gate.note_held(cx.now(), &offers);
        self.wanted |= limits.will_rise && self.gate.is_holding();
        let mut base = Cut::clone(&self.base);
        base.share_with(&cx.cuts().known);
        let (prepared_floor, goal, is_waiting) =
            (cx.floor().pledge.prepared_floor.clone(), &self.catch_up.goal, self.catch_up.waiting.is_some());
        let had_shown = |position| prepared_floor.contains(position) || goal.contains(position);
        self.late.review(
            cx,
            (&self.roster, &self.sites, &mut self.checks),
            (&base, self.surveyor.floor(), self.surveyor.promised()),
            &offers,
            had_shown,
        );
        // A site that waits cannot sweep.
        let has_late = |theirs: &Cut| !is_waiting && self.late.waiting.iter().any(|&it| theirs.contains(it));
        adoption::adopt(cx, &self.sites, &mut base, ready, has_late);
        if late::takes_unseen(&self.base, &base, &by_lane) {
            self.checks.doubt(cx.next_id());
        }
        self.barred = unchecked::barred(&offers, |position, bearer| {
            let is_shown_elsewhere = || cx.cuts().elsewhere.0.values().any(|cut| cut.contains(position));
            self.catch_up.lets_pass(cx, bearer, position)
                || had_shown(position)
                || self.superseded.contains(position)
                || is_shown_elsewhere()
        });
        let is_barred = |position| self.late.waiting.contains(&position) || self.barred.contains(&position);
        let mut cut = closure::extend(&base, &offers, &cx.topology().lost, &prepared_floor, is_barred);
        // What follows a declaration sorts after it, also if its time is another site's. No typo uses up the clock.
        let declared = cx.topology().lost.iter().map(|lost| lost.time).max().unwrap_or(0);
        cut.time = cut.time.max(declared.min(cx.wall().saturating_add(MOST_AHEAD)));
        // The floor may have passed writes that are lost since. A rename that was stamped below it would pass for late.
        cut.time = cut.time.max(prepared_floor.time);
        self.late.note_taken(cx, &mut self.checks, &cut);
        sightings::note(&mut self.seen, &self.base, &by_lane, &cut);
        self.base = Arc::new(cut);
    }

    /// Ends a round whose cut a majority has stored. While the site waits, the tickets stay for a later one.
    pub(super) fn publish(&mut self, cx: &mut Context) {
        if self.catch_up.waiting.is_some() {
            self.superseded.note_waiting(cx.now());
            self.phase = Phase::Idle;
            return;
        } else if !self.round_limiter.is_brief {
            self.superseded.note_published(cx.now(), &self.late);
        }
        (self.published, self.published_began) = (self.proposed.clone(), self.began);
        self.flushes.confirm(cx);
        let policy = self.tickets.are_admitting().then(|| cx.policy().clone());
        let tickets = self.tickets.take_served();
        if let Some((name, cut)) =
            self.published.as_ref().filter(|(name, _)| *name == self.round || !tickets.is_empty())
        {
            assert!(cut.covers_name(*name), "a published cut has its own name");
            self.spread(cx, &ToVoter::Publish { name: *name, tickets: Arc::new(tickets), policy });
        }
        (self.phase, self.published_at) = (Phase::Idle, cx.now());
        self.wanted |= self.roster.step > self.announced_step;
    }
}
