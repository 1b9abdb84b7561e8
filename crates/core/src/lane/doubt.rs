//! When a node's word on what its site has acknowledged counts again. The rule is in [`plait_model::status::WitnessState`].
//!
//! The cutter's node runs a read barrier whenever some node is in doubt and enough could answer. Once the published cut has all
//! that it found, nothing rests on the disks that those nodes had before.
//!
//! Beside a silent machine no doubt ends. It is excused instead, if that machine is [excluded](super::exclusion).

use std::collections::BTreeMap;

use plait_model::NodeId;
use plait_model::status::WitnessState;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::read_barrier::{self, DoubtId};

use super::exclusion::Exclusion;
use super::newcomers::Newcomers;
use super::read_barrier::ReadBarrier;
use crate::round::arbiter::Arbiter;
use crate::round::voter::Voter;
use crate::state::context::Context;
use crate::state::pace::Every;

pub struct Doubts {
    read_barrier: Option<ReadBarrier>,
    /// The doubts that are older than the read barrier. It ends no others: some nodes may have answered before those began.
    earlier: BTreeMap<NodeId, DoubtId>,
    /// If not, the read barrier only excuses them.
    is_strict: bool,
    is_vouched: bool,
    pub exclusion: Exclusion,
    newcomers: Newcomers,
    excused: Option<DoubtId>,
    arbiter: Arbiter,
    reviewing: Every,
}

fn clear(cx: &mut Context, node: NodeId, doubt: Option<DoubtId>) {
    cx.send(node, Message::ReadBarrier(read_barrier::ReadBarrier::Cleared(doubt)));
}

/// An operator gives their word that the site's disks are current.
pub fn vouch(cx: &mut Context) {
    cx.members().collect::<Vec<_>>().into_iter().for_each(|node| clear(cx, node, None));
}

impl Doubts {
    pub fn new(cx: &Context) -> Self {
        Self {
            read_barrier: None,
            earlier: BTreeMap::new(),
            is_strict: true,
            is_vouched: false,
            exclusion: Exclusion::default(),
            excused: None,
            newcomers: Newcomers::new(cx),
            arbiter: Arbiter::default(),
            reviewing: Every::default(),
        }
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: &read_barrier::ReadBarrier) {
        self.newcomers.receive(cx, from, message);
        self.exclusion.rounded_up(cx, from, message);
        match *message {
            read_barrier::ReadBarrier::Cleared(doubt) if from.site == cx.me().site => {
                cx.doubt_mut().take_if(|own| doubt.is_none_or(|doubt| doubt == *own));
                self.is_vouched |= doubt.is_none();
                cx.wake_now();
            }
            read_barrier::ReadBarrier::Excused(doubt)
                if from.site == cx.me().site && cx.doubt() == Some(doubt) =>
            {
                self.excused = Some(doubt);
                cx.wake_now();
            }
            read_barrier::ReadBarrier::Certify { process } => self.arbiter.asked(cx, from, process),
            read_barrier::ReadBarrier::Certified { process } => self.arbiter.certified(cx, from, process),
            _ => {
                self.read_barrier.iter_mut().for_each(|read_barrier| read_barrier.receive(cx, from, message))
            }
        }
    }

    pub fn advance(&mut self, cx: &mut Context, voter: &mut Voter) {
        voter.excused = self.excused;
        if std::mem::take(&mut self.is_vouched) {
            voter.absences.note_vouch(cx);
        }
        self.exclusion.advance(cx, voter);
        if self.read_barrier.take_if(|read_barrier| read_barrier.advance(cx, voter)).is_some() {
            for (node, doubt) in std::mem::take(&mut self.earlier) {
                match self.is_strict {
                    false => cx.send(node, Message::ReadBarrier(read_barrier::ReadBarrier::Excused(doubt))),
                    true => clear(cx, node, Some(doubt)),
                }
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Context, voter: &mut Voter) {
        self.arbiter.tick(cx, voter);
        self.newcomers.tick(cx, voter);
        if !self.reviewing.due(cx.now(), cx.pace().heartbeat) {
            return;
        }
        self.exclusion.review(cx, voter);
        let heard = cx.members().filter(|&node| cx.witness_state(node) != WitnessState::Silent);
        let doubts: BTreeMap<_, _> = heard.filter_map(|node| Some((node, cx.listed_doubt(node)?))).collect();
        if voter.cutter() != Some(cx.me()) || !cx.is_caught_up() || doubts.is_empty() {
            return self.read_barrier = None;
        }
        let is_strict = cx.site().hiding(|node| cx.strict_witness_state(node)).is_empty();
        let can_excuse = || {
            cx.members().any(|node| cx.witness_state(node) == WitnessState::InDoubt)
                && cx.hiding(|node| cx.witness_state(node)).is_empty()
        };
        if !is_strict && !can_excuse() {
            self.read_barrier = None;
        } else if self.read_barrier.is_none() || self.is_strict != is_strict {
            self.read_barrier = Some(ReadBarrier::to_end_doubts(cx, is_strict));
            (self.earlier, self.is_strict) = (doubts, is_strict);
        }
    }
}
