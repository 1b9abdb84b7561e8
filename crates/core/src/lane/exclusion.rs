//! How the cutter's node proves that a silent machine hides no write, while it is the only one in question.
//!
//! All other nodes first store that they must not pair with it. A read barrier then finds what they had with it. Once that is
//! published it is [excluded](Phase::Excluded), and a machine that fails later is again the only one.

use std::collections::BTreeMap;

use plait_model::NodeId;
use plait_model::disk::absences::{Absences, Phase, Step};
use plait_model::status::WitnessState;
use plait_protocol::Now;
use plait_protocol::wire::absences::{AbsenceMessage, Purpose};
use plait_protocol::wire::read_barrier;

use super::read_barrier::ReadBarrier;
use crate::round::absences::roll_call::RollCall;
use crate::round::voter::Voter;
use crate::state::context::Context;

enum Stage {
    Storing(RollCall),
    Publishing(Box<ReadBarrier>),
}

struct Attempt {
    suspended: Absences,
    /// Those, and the nodes that were excluded before.
    without: Vec<NodeId>,
    stage: Stage,
}

#[derive(Default)]
pub struct Exclusion {
    attempt: Option<Attempt>,
    /// Each node's last step of a return, and when this one heard of it.
    returns: BTreeMap<NodeId, (Step, Now)>,
}

impl Exclusion {
    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: &AbsenceMessage) {
        if let Some(Attempt { stage: Stage::Storing(call), .. }) = &mut self.attempt
            && let Purpose::Answer { id, answer } = message.purpose
        {
            call.answered(cx, from, id, answer);
        }
    }

    pub fn rounded_up(&mut self, cx: &mut Context, from: NodeId, message: &read_barrier::ReadBarrier) {
        if let Some(Attempt { stage: Stage::Publishing(read_barrier), .. }) = &mut self.attempt {
            read_barrier.receive(cx, from, message);
        }
    }

    pub fn review(&mut self, cx: &mut Context, voter: &mut Voter) {
        let is_return = |(_, step): &(_, Step)| matches!(step.phase(), Phase::Returning | Phase::Present);
        for (node, step) in cx.absences().steps().filter(is_return) {
            if self.returns.get(&node).is_none_or(|&(known, _)| known < step) {
                self.returns.insert(node, (step, cx.now()));
            }
        }
        if voter.cutter() != Some(cx.me()) || !voter.is_quorate(cx) || !cx.is_caught_up() {
            return self.attempt = None;
        }
        let is_excluded = |node: &NodeId| cx.absences().of(*node).phase() == Phase::Excluded;
        let without: Vec<_> =
            cx.members().filter(|it| is_excluded(it) || !cx.directory().is_up(*it)).collect();
        let down: Vec<_> = without.iter().copied().filter(|node| !is_excluded(node)).collect();
        let witness_state =
            |node| if without.contains(&node) { WitnessState::Silent } else { cx.witness_state(node) };
        // Two that are cut off together must stay free to acknowledge, and a suspension would prove nothing.
        if down.is_empty() || without.contains(&cx.me()) || !cx.hiding(witness_state).is_empty() {
            return self.attempt = None;
        }
        let suspend = |&node: &NodeId| (node, cx.absences().of(node).onward_to(Phase::Suspended));
        let suspended: Absences = down.iter().map(suspend).collect();
        if self.attempt.as_ref().is_some_and(|it| it.suspended == suspended && it.without == without) {
            return;
        }
        self.attempt = None;
        // A node returns before it is listed as up, and one that only the cutter cannot hear returns each time.
        let has_just_returned =
            |node| self.returns.get(node).is_some_and(|&(_, at)| cx.now() < at + cx.pace().suspicion);
        if !down.iter().any(has_just_returned) {
            voter.absences.announce(cx, &suspended);
            self.attempt = Some(Attempt { suspended, without, stage: Stage::Storing(RollCall::new(cx)) });
        }
    }

    pub fn advance(&mut self, cx: &mut Context, voter: &mut Voter) {
        let Some(Attempt { suspended, without, stage }) = &mut self.attempt else { return };
        match stage {
            Stage::Storing(call) => {
                // One that knows a later topology may know a node that has not been asked.
                let version = cx.topology().version;
                let has_stored =
                    |node| call.answers.get(node).is_some_and(|it| it.topology_version <= version);
                let others: Vec<_> = cx.members().filter(|node| !without.contains(node)).collect();
                if others.len() >= cx.majority() && others.iter().all(has_stored) {
                    *stage = Stage::Publishing(Box::new(ReadBarrier::without(cx, without.clone())));
                } else {
                    call.repeat(cx, |answer| answer.topology_version <= version);
                }
            }
            Stage::Publishing(read_barrier) => {
                if read_barrier.advance(cx, voter) {
                    let excluded =
                        suspended.steps().map(|(node, step)| (node, step.onward_to(Phase::Excluded)));
                    voter.absences.announce(cx, &excluded.collect());
                    self.attempt = None;
                }
            }
        }
    }
}
