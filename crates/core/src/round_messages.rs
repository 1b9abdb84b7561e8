//! Hands the messages of rounds, and the calls to the cutter, to the roles that they concern.

use plait_model::NodeId;
use plait_protocol::wire::peer::CutterCall;
use plait_protocol::wire::round::ToVoter;
use plait_protocol::wire::round::demand::Demand;

use crate::Node;
use crate::round::directory_requests;
use crate::round::voter::{self, Route};

impl Node {
    pub(super) fn demand(&mut self, from: NodeId, demand: Demand) {
        let cx = &mut self.cx;
        match demand {
            Demand::Probe { id, topology, of } => self.voter.probes.asked(cx, (from, id), topology, of),
            Demand::Newest { id, newest } => self.voter.probes.answered(cx, from, id, newest),
            Demand::Awaited(lane, end) => self.cut_demand.awaited(cx, lane, end),
            Demand::Fed(lane, end) => self.cutter.iter_mut().for_each(|it| it.hasten(cx, lane, end)),
        }
    }

    pub(super) fn cutter_call(&mut self, from: NodeId, forwarded: bool, cutter_call: CutterCall) {
        match &mut self.cutter {
            Some(cutter) => cutter.cutter_call(&mut self.cx, from, cutter_call),
            None => self.voter.forward(&mut self.cx, from, forwarded, cutter_call),
        }
    }

    pub(super) fn vote(&mut self, route: Route, message: ToVoter) {
        let cx = &mut self.cx;
        match message {
            ToVoter::Poll(poll) => {
                self.election.polled(cx, route.cutter, &poll, &mut self.cutter);
                self.voter.polled(cx, route, &poll);
                if self.voter.follows(poll.round.term) {
                    self.member.polled(cx, route, &poll);
                    self.primaries.outbound.polled(cx, poll.busy);
                    self.primaries.bypass_slow_authors(cx, &poll.late);
                }
                self.shards.want(cx, &poll.unindexed);
                let progress = self.progress(&poll);
                self.voter.report(&mut self.cx, route, &poll, progress);
            }
            ToVoter::Survey(survey) => self.member.surveyed(cx, route, survey),
            ToVoter::Await(ends) => self.member.await_ends(cx, ends),
            ToVoter::Revise { revision, kept } => self.member.revised(cx, revision, kept),
            ToVoter::Propose {
                name,
                base,
                change,
                elsewhere,
                prepared_floor,
                superseded,
                supersedes_all,
                seen,
                metadata_only,
            } => {
                cx.note_seen(&seen);
                cx.raise_prepared_floor(prepared_floor);
                let superseded = supersedes_all.then(|| cx.cuts().known.clone()).or(superseded);
                if voter::drops_stored_cut(cx, base, &change, superseded.as_deref()) {
                    self.primaries.start_over(cx);
                }
                self.voter.hear_of_copies(name, metadata_only);
                self.voter.proposed(cx, route, name, base, change, elsewhere)
            }
            ToVoter::Publish { name, tickets, policy } => {
                if let Some(policy) = policy {
                    self.guard.catch_up(cx, &self.voter, &mut self.home, route.cutter, &policy);
                }
                self.voter.publish(cx, route, name, tickets.get(&cx.me()).copied())
            }
            ToVoter::Directory { term, news, onward } => {
                directory_requests::pass_on(cx, term, &news, &onward);
                self.voter.learn(cx, term, &news);
            }
        }
    }
}
