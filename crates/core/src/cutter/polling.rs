//! The first half of a round: the cutter polls the nodes, and tells them the site's news.

use std::sync::Arc;

use plait_model::NodeId;
use plait_protocol::wire::round::{Poll, Presence, ToVoter};

use super::echo::echo;
use super::{Cutter, Phase};
use crate::round::{directory_requests, relay};
use crate::state::context::Context;
use crate::state::cuts::descends;
use crate::state::link_sharing;
use crate::state::pressure::Pressure;

impl Cutter {
    pub(super) fn begin(&mut self, cx: &mut Context) {
        self.round.round += 1;
        self.tickets.begin_round();
        self.round_limiter.begin(cx.now(), &self.base, self.status_calls.are_waiting());
        (self.phase, self.began, self.wanted) = (Phase::Polling, cx.now(), false);
        self.poll(cx);
    }

    pub(super) fn spread(&self, cx: &mut Context, message: &ToVoter) {
        let members: Vec<_> =
            self.roster.participants.iter().map(|(&node, participant)| (node, participant.prompt)).collect();
        relay::spread(cx, &members, message);
    }

    pub(super) fn poll(&mut self, cx: &mut Context) {
        let echo = echo(&self.roster, self.published_began, self.polled, cx.now());
        (self.polled, self.quorate) = (cx.now(), self.roster.reports().count() >= cx.majority());
        if self.polled > self.began && matches!(self.phase, Phase::Polling) {
            // The heads of groups may be what is failing.
            self.roster.participants.values_mut().for_each(|participant| participant.prompt = false);
        }
        let announced = std::mem::replace(&mut self.announced_step, self.roster.step);
        let (waiting, admitting) = (self.catch_up.waiting.is_some(), self.tickets.are_admitting());
        let is_unheard = |&node: &NodeId| self.roster.presence(node) != Presence::Up;
        let poll = Poll {
            seen: self.catch_up.goal.is_within(|lane| self.base.upto(lane)).then(|| self.seen.clone()),
            round: self.round,
            quorate: self.quorate,
            precedence: self.precedence,
            waiting,
            unheard: cx.members().filter(is_unheard).collect(),
            absences: cx.absences().checksum(),
            echo,
            policy: (admitting || !cx.is_caught_up()).then_some(cx.policy_digest()),
            admitting,
            busy: self.progressed && self.roster.participants.len() > relay::DIRECT_UP_TO,
            published: self.published.as_ref().map(|&(name, _)| name),
            recalled_all: self.has_recalled_all(cx),
            clock: self.roster.clock(cx),
            topology: cx.topology_stamp(),
            news: directory_requests::for_all(self.roster.news(announced, None)),
            contacts: self.sites.contacts(cx.now(), &self.roster),
            bandwidth_shares: link_sharing::bandwidth_shares(
                cx,
                self.roster.reports().map(|(_, report)| &report.demands),
            ),
            index_wait: Pressure::of_site(self.roster.reports().filter_map(|(_, report)| report.index_wait)),
            unindexed: self.gate.overdue(cx.now(), cx.pace().feed_patience()),
            late: self.balancer.late_lanes(),
            stranded: self.stranded.iter().copied().filter(|it| it.0.author().site == cx.me().site).collect(),
            is_brief: self.round_limiter.is_brief,
            remote_cut: self.remote_cut.clone(),
            revision: self.surveyor.revision().map_or(0, |revision| revision.id),
            awaits_sweeps: self.checks.are_awaited(cx.now()),
            is_recovering: self.superseded.is_recovering(),
            metadata_only: self.metadata_only,
        };
        self.wanted |= poll.busy;
        self.spread(cx, &ToVoter::Poll(Arc::new(poll)));
    }

    fn has_recalled_all(&self, cx: &Context) -> bool {
        let recent = self.roster.reports().filter(|(_, report)| report.round.round + 2 >= self.round.round);
        recent.count() == self.roster.participants.len()
            && self
                .published
                .as_ref()
                .is_some_and(|(_, cut)| descends(cut, &self.base) && self.sites.has_recalled_all(cx, cut))
    }
}
