//! When a node's word on what its site has acknowledged counts again. The rule is in [`plait_model::status::WitnessState`].
//!
//! The cutter's node runs a read barrier whenever some node is in doubt and enough could answer. Once the published cut has all
//! that it found, nothing rests on the disks that those nodes had before.
//!
//! Beside a silent machine no doubt ends. It is excused instead, if [notes](crate::round::absences) show that this has nothing to add.

use std::collections::{BTreeMap, VecDeque};

use plait_model::NodeId;
use plait_model::disk::Notes;
use plait_model::status::WitnessState;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::read_barrier::{self, DoubtId};

use super::newcomers::Newcomers;
use super::read_barrier::{Excusing, ReadBarrier};
use crate::round::arbiter::Arbiter;
use crate::round::voter::Voter;
use crate::state::context::Context;
use crate::state::pace::Every;

/// So many of each node's erased notes are remembered.
const MOST_ERASED: usize = 1024;

pub struct Doubts {
    read_barrier: Option<ReadBarrier>,
    /// The doubts that are older than the read barrier. It ends no others: some nodes may have answered before those began.
    earlier: BTreeMap<NodeId, DoubtId>,
    excusing: Option<Excusing>,
    /// The notes that count, of each node.
    notes: BTreeMap<NodeId, Notes>,
    /// The ids of those that each has had before.
    erased: BTreeMap<NodeId, VecDeque<u64>>,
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
            excusing: None,
            notes: BTreeMap::new(),
            erased: BTreeMap::new(),
            excused: None,
            newcomers: Newcomers::new(cx),
            arbiter: Arbiter::default(),
            reviewing: Every::default(),
        }
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: &read_barrier::ReadBarrier) {
        self.newcomers.receive(cx, from, message);
        match *message {
            read_barrier::ReadBarrier::Cleared(doubt) if from.site == cx.me().site => {
                cx.doubt_mut().take_if(|own| doubt.is_none_or(|doubt| doubt == *own));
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
        if self.read_barrier.take_if(|read_barrier| read_barrier.advance(cx, voter)).is_some() {
            for (node, doubt) in std::mem::take(&mut self.earlier) {
                match self.excusing {
                    Some(_) => cx.send(node, Message::ReadBarrier(read_barrier::ReadBarrier::Excused(doubt))),
                    None => clear(cx, node, Some(doubt)),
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
        self.read_notes(cx);
        let heard = cx.members().filter(|&node| cx.witness_state(node) != WitnessState::Silent);
        let doubts: BTreeMap<_, _> = heard.filter_map(|node| Some((node, cx.listed_doubt(node)?))).collect();
        if voter.cutter() != Some(cx.me()) || !cx.is_caught_up() || doubts.is_empty() {
            return self.read_barrier = None;
        }
        let excusing = match cx.site().hiding(|node| cx.strict_witness_state(node)) {
            silent if silent.is_empty() => None,
            silent if self.can_excuse(cx, &silent) => {
                let unexcused =
                    self.notes.iter().filter(|(node, _)| cx.witness_state(**node) == WitnessState::InDoubt);
                let notes = unexcused.flat_map(|(_, notes)| silent.iter().filter_map(|on| notes.get(on)));
                Some(Excusing { notes: notes.copied().collect(), silent, doubts: doubts.clone() })
            }
            _ => return self.read_barrier = None,
        };
        if self.read_barrier.is_none() || self.excusing != excusing {
            self.read_barrier = Some(ReadBarrier::to_end_doubts(cx, excusing.clone()));
            (self.earlier, self.excusing) = (doubts, excusing);
        }
    }

    /// Whether some nodes are no witnesses yet, and none of them shares an unpublished write with a silent one.
    fn can_excuse(&self, cx: &Context, silent: &[NodeId]) -> bool {
        let has_notes =
            |node| self.notes.get(&node).is_some_and(|it| silent.iter().all(|on| it.contains_key(on)));
        let witness_state = |node| match cx.witness_state(node) {
            WitnessState::InDoubt if has_notes(node) => WitnessState::Witness,
            witness_state => witness_state,
        };
        cx.members().any(|node| cx.witness_state(node) == WitnessState::InDoubt)
            && cx.site().hiding(witness_state).is_empty()
    }

    pub fn knows_erased(&self, notes: &[u64]) -> bool {
        notes.iter().any(|id| self.erased.values().any(|erased| erased.contains(id)))
    }

    /// A snapshot of a file system can bring back a note that was erased. So a node in doubt gains none.
    fn read_notes(&mut self, cx: &Context) {
        for node in cx.members().filter(|&node| cx.directory().has_node_report(node)) {
            let node_report = &cx.directory().listings()[&node].node_report;
            let known = self.notes.entry(node).or_insert_with(|| node_report.notes.clone());
            if *known == node_report.notes {
                continue;
            }
            let erased = self.erased.entry(node).or_default();
            erased.extend(
                known.extract_if(.., |on, id| node_report.notes.get(on) != Some(id)).map(|(_, id)| id),
            );
            erased.drain(..erased.len().saturating_sub(MOST_ERASED));
            if node_report.doubt.is_none() || node_report.is_excused {
                erased.retain(|id| !node_report.notes.values().any(|it| it == id));
                known.clone_from(&node_report.notes);
            }
        }
    }
}
