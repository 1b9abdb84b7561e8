//! What the cutter does with each message from its site's nodes and from other sites.

use std::sync::Arc;

use plait_model::NodeId;
use plait_protocol::wire::access::Notice;
use plait_protocol::wire::lasting::Lasting;
use plait_protocol::wire::peer::{CutterCall, Message, Teller};
use plait_protocol::wire::round::{Report, ToCutter, ToVoter};

use super::{Cutter, Phase};
use crate::state::context::Context;

impl Cutter {
    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: ToCutter) {
        if !self.roster.participants.contains_key(&from) {
            return;
        }
        let tell = |cx: &mut Context, message| cx.send(from, Message::ToVoter(message));
        match message {
            ToCutter::Report(report) if report.round.term == self.round.term => {
                self.reported(cx, from, report)
            }
            ToCutter::Report(_) => {}
            ToCutter::Consent(consent) => self.surveyor.consented(cx, from, *consent),
            ToCutter::Stored { name, witness } => {
                if let Phase::Storing(storing) = &mut self.phase
                    && name == self.round
                {
                    storing.stored(from, witness);
                }
            }
            ToCutter::Nudge(want) => {
                self.wanted = true;
                self.tickets.note(from, want);
            }
            ToCutter::LacksCut => {
                for (name, cut) in self
                    .published
                    .iter()
                    .chain(self.proposed.iter().filter(|_| self.proposed != self.published))
                {
                    let prepared_floor = Some(cx.floor().pledge.prepared_floor.clone());
                    let elsewhere = self.heard.proposed.clone();
                    let whole =
                        self.proposal(cx, *name, (None, cut.clone()), Some(elsewhere), prepared_floor);
                    tell(cx, whole);
                }
                if let Some((name, _)) = self.published {
                    tell(cx, ToVoter::Publish { name, tickets: Arc::default(), policy: None });
                }
            }
            ToCutter::LacksRevision { floor } => {
                self.surveyor.note_floor(&floor);
                let revision = self.surveyor.revision().filter(|it| it.retained.floor.covers(&floor));
                revision.inspect(|&it| tell(cx, ToVoter::Revise { revision: it.clone(), kept: None }));
            }
            ToCutter::LacksDirectory { term, step } if term == self.round.term => {
                self.directory_requests.ask(from, step)
            }
            ToCutter::LacksDirectory { .. } => {}
        }
        cx.wake_now();
    }

    fn reported(&mut self, cx: &mut Context, from: NodeId, mut report: Box<Report>) {
        cx.share_topology(from, report.topology);
        if let Some((prepared_floor, floor)) = report.pledged.take() {
            cx.raise_prepared_floor(Some(prepared_floor));
            self.surveyor.note_floor(&floor);
        }
        self.join_known(cx, &mut report);
        if report.node_report.as_ref().is_some_and(|node_report| !node_report.in_doubt.is_empty()) {
            self.checks.want_a_revision();
        }
        report.elsewhere.take().inspect(|elsewhere| self.heard.join(elsewhere));
        if let Some(policy) = report.policy.take() {
            // The node takes this in before the round is judged.
            cx.send(cx.me(), Message::Access(Box::new(Notice::Policy(policy))));
        }
        self.tickets.note(from, report.want);
        let last = self.roster.participants.get(&from).and_then(|participant| participant.report.as_ref());
        if last.is_none_or(|last| last.round.round <= report.round.round) {
            self.roster.reported(cx.now(), from, report);
        }
    }

    /// A node's offers leave out what its cut satisfies, so they are used only with that. A superseded cut is left out.
    fn join_known(&mut self, cx: &mut Context, report: &mut Report) {
        let Some(known) = report.known.take() else { return };
        // Its node has yet to hear so.
        let was_left_out = (self.superseded.covers(&known) || self.supersedes_all(cx))
            && !self.base.covers(&known)
            && !known.terms.contains_key(&self.round.term);
        if !report.counts && (was_left_out || self.superseded.judge(cx, &known, &self.base)) {
            return report.offers.clear();
        }
        if self.is_base_tentative && self.superseded.judge(cx, &self.base, &known) {
            self.start_over();
        }
        if !self.base.covers(&known) {
            self.checks.doubt(cx.next_id());
        }
        Arc::make_mut(&mut self.base).join(&known);
        report.seen.take().inspect(|seen| self.seen.join(seen));
        self.is_base_tentative &= !report.counts;
    }

    pub(super) fn start_over(&mut self) {
        self.base = Arc::default();
        self.roster.drop_offers();
    }

    pub fn cutter_call(&mut self, cx: &mut Context, from: NodeId, cutter_call: CutterCall) {
        match cutter_call {
            CutterCall::Digest(digest) => {
                if digest.is_published {
                    self.heard.published(from.site, &digest.cut);
                    self.catch_up.note_publishing(cx, from.site);
                }
                self.sites.digest(cx, &mut self.roster, self.round.term, from, *digest)
            }
            CutterCall::Lasting(message) if from.site != cx.me().site => self.lasting(cx, from, message),
            CutterCall::Tell(id, past, policy, teller) if from.site != cx.me().site => {
                self.catch_up.told(cx, (from.site, teller), id, *past, &policy);
                self.wanted = true;
            }
            CutterCall::Lasting(_) | CutterCall::Tell(..) => {}
            CutterCall::Flush { id, position, losses, via } => {
                self.flushes.ask(cx, self.round.round, (from, position, id), losses, via);
                self.wanted |= self.base.contains(position);
                cx.hasten(position.lane, position.end);
                self.hasten(cx, position.lane, position.end);
            }
            CutterCall::Floor(account) => self.surveyor.account(cx, from.site, *account),
            CutterCall::Status(id) => {
                self.status_calls.add(cx.now(), self.round.round, from, id);
                self.wanted = true;
            }
        }
        self.wanted |= self.roster.step > self.announced_step;
        cx.wake_now();
    }

    fn lasting(&mut self, cx: &mut Context, from: NodeId, message: Lasting) {
        match message {
            // Only a majority is sure to have all that the site has stored.
            Lasting::Ask(id) if self.quorate && self.has_had_quorum => {
                let past = self.heard.past_of(cx, from.site, &self.base);
                if let Some(to) =
                    cx.way_to(from.site, self.sites.contacts(cx.now(), &self.roster).get(&from.site).copied())
                {
                    self.heard.tell(cx, &self.sites, to, id, past, self.catch_up.teller());
                }
            }
            Lasting::Ask(_) => {}
            Lasting::Tell(id, past) => {
                self.cutter_call(cx, from, CutterCall::Tell(id, past, Default::default(), Teller::CaughtUp))
            }
            Lasting::Published(cut) => self.heard.published(from.site, &cut),
        }
    }
}
