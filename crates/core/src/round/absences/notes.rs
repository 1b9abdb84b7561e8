//! Notes that this node, as a lock's voter, has been told of no unpublished write of an absent one.
//!
//! It erases such a note before it takes word of another. So the next process has forgotten no such write, even beside two
//! machines that fell silent together.

use std::collections::{BTreeMap, BTreeSet};

use plait_model::status::WitnessState;
use plait_model::{LaneId, NodeId, Offset, Position};
use plait_protocol::Now;
use plait_protocol::wire::locks::{Ask, Question};

use crate::state::context::Context;

#[derive(Default)]
pub struct Notes {
    /// How far the writes go that it has been told of, and when it last was.
    told: BTreeMap<LaneId, (Offset, Now)>,
}

impl Notes {
    /// Gives the authors of the unpublished writes that it is told of.
    pub fn asked(&mut self, cx: &Context, asks: &[Ask]) -> BTreeSet<NodeId> {
        let told = asks.iter().filter_map(|ask| match &ask.question {
            Question::Tell { telling, .. } | Question::Adopt(telling) => telling.wrote,
            _ => None,
        });
        let published = cx.cuts().published.as_ref();
        let unpublished = told.filter(|it| published.is_none_or(|(_, cut)| it.end > cut.upto(it.lane)));
        let note = |Position { lane, end, .. }| {
            let told = self.told.entry(lane).or_default();
            *told = (end.max(told.0), cx.now());
            lane.author()
        };
        unpublished.map(note).collect()
    }

    /// The nodes on which it should have a note now.
    pub fn due(&mut self, cx: &Context, is_witness: bool) -> BTreeSet<NodeId> {
        let mut noted = cx.attendance().noted.clone();
        let Some((_, cut)) = &cx.cuts().published else { return noted };
        self.told.retain(|&lane, (end, at)| *end > cut.upto(lane) || cx.now() < *at + cx.pace().suspicion);
        if is_witness {
            noted.retain(|&node| cx.witness_state(node) == WitnessState::Silent);
            let absent = cx.members().filter(|&node| node != cx.me() && !cx.directory().is_up(node));
            noted.extend(absent.filter(|&node| self.told.keys().all(|lane| lane.author() != node)));
        } else if cx.doubt() != Some(cx.incarnation()) {
            // A later doubt than the first is about writes that no note covers, and a restart must not end it.
            noted.clear();
        }
        noted.retain(|&node| cx.topology().member(node).is_some());
        noted
    }
}
