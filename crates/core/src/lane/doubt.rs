//! When a node's word on what its site has acknowledged counts again. The rule is in [`plait_model::status::Testimony`].
//!
//! The cutter's node runs a roundup whenever some node is in doubt and enough could answer. Once the published cut has all
//! that it found, nothing rests on the disks that those nodes had before.
//!
//! Beside a silent machine no doubt ends. It is excused instead, if [notes](crate::round::absences) show that this has nothing to add.

use std::collections::{BTreeMap, VecDeque};

use plait_model::NodeId;
use plait_model::disk::Notes;
use plait_model::status::Testimony;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::roundup::{self, DoubtId};

use super::newcomers::Newcomers;
use super::roundup::{Excusing, Roundup};
use crate::round::arbiter::Arbiter;
use crate::round::voter::Voter;
use crate::state::context::Context;
use crate::state::pace::Every;

/// So many of each node's erased notes are remembered.
const MOST_ERASED: usize = 1024;

pub struct Doubts {
    roundup: Option<Roundup>,
    /// The doubts that are older than the roundup. It ends no others: some nodes may have answered before those began.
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
    cx.send(node, Message::Roundup(roundup::Roundup::Cleared(doubt)));
}

/// An operator gives their word that the site's disks are current.
pub fn vouch(cx: &mut Context) {
    cx.members().collect::<Vec<_>>().into_iter().for_each(|node| clear(cx, node, None));
}

impl Doubts {
    pub fn new(cx: &Context) -> Self {
        Self {
            roundup: None,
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

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: &roundup::Roundup) {
        self.newcomers.receive(cx, from, message);
        match *message {
            roundup::Roundup::Cleared(doubt) if from.site == cx.me().site => {
                cx.doubt_mut().take_if(|own| doubt.is_none_or(|doubt| doubt == *own));
            }
            roundup::Roundup::Excused(doubt) if from.site == cx.me().site && cx.doubt() == Some(doubt) => {
                self.excused = Some(doubt);
                cx.wake_now();
            }
            roundup::Roundup::Certify { process } => self.arbiter.asked(cx, from, process),
            roundup::Roundup::Certified { process } => self.arbiter.certified(cx, from, process),
            _ => self.roundup.iter_mut().for_each(|roundup| roundup.receive(cx, from, message)),
        }
    }

    pub fn advance(&mut self, cx: &mut Context, voter: &mut Voter) {
        voter.excused = self.excused;
        if self.roundup.take_if(|roundup| roundup.advance(cx, voter)).is_some() {
            for (node, doubt) in std::mem::take(&mut self.earlier) {
                match self.excusing {
                    Some(_) => cx.send(node, Message::Roundup(roundup::Roundup::Excused(doubt))),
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
        let heard = cx.members().filter(|&node| cx.testimony(node) != Testimony::Silent);
        let doubts: BTreeMap<_, _> = heard.filter_map(|node| Some((node, cx.listed_doubt(node)?))).collect();
        if voter.cutter() != Some(cx.me()) || !cx.is_caught_up() || doubts.is_empty() {
            return self.roundup = None;
        }
        let excusing = match cx.site().hiding(|node| cx.strict_testimony(node)) {
            silent if silent.is_empty() => None,
            silent if self.can_excuse(cx, &silent) => {
                let unexcused =
                    self.notes.iter().filter(|(node, _)| cx.testimony(**node) == Testimony::InDoubt);
                let notes = unexcused.flat_map(|(_, notes)| silent.iter().filter_map(|on| notes.get(on)));
                Some(Excusing { notes: notes.copied().collect(), silent, doubts: doubts.clone() })
            }
            _ => return self.roundup = None,
        };
        if self.roundup.is_none() || self.excusing != excusing {
            self.roundup = Some(Roundup::to_end_doubts(cx, excusing.clone()));
            (self.earlier, self.excusing) = (doubts, excusing);
        }
    }

    /// Whether some nodes are no witnesses yet, and none of them shares an unpublished write with a silent one.
    fn can_excuse(&self, cx: &Context, silent: &[NodeId]) -> bool {
        let has_notes =
            |node| self.notes.get(&node).is_some_and(|it| silent.iter().all(|on| it.contains_key(on)));
        let testimony = |node| match cx.testimony(node) {
            Testimony::InDoubt if has_notes(node) => Testimony::Witness,
            testimony => testimony,
        };
        cx.members().any(|node| cx.testimony(node) == Testimony::InDoubt)
            && cx.site().hiding(testimony).is_empty()
    }

    pub fn knows_erased(&self, notes: &[u64]) -> bool {
        notes.iter().any(|id| self.erased.values().any(|erased| erased.contains(id)))
    }

    /// A snapshot of a file system can bring back a note that was erased. So a node in doubt gains none.
    fn read_notes(&mut self, cx: &Context) {
        for node in cx.members().filter(|&node| cx.directory().has_card(node)) {
            let card = &cx.directory().listings()[&node].card;
            let known = self.notes.entry(node).or_insert_with(|| card.notes.clone());
            if *known == card.notes {
                continue;
            }
            let erased = self.erased.entry(node).or_default();
            erased.extend(known.extract_if(.., |on, id| card.notes.get(on) != Some(id)).map(|(_, id)| id));
            erased.drain(..erased.len().saturating_sub(MOST_ERASED));
            if card.doubt.is_none() || card.is_excused {
                erased.retain(|id| !card.notes.values().any(|it| it == id));
                known.clone_from(&card.notes);
            }
        }
    }
}
