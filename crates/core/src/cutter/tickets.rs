//! The nodes' tickets at the cutter. Only a round that began after a ticket came can serve it.

use std::collections::BTreeMap;

use plait_model::NodeId;
use plait_protocol::wire::round::{Ticket, Want};

#[derive(Default)]
pub struct Tickets {
    /// Those that this round serves, and those that came after it began.
    serving: BTreeMap<NodeId, Want>,
    queued: BTreeMap<NodeId, Want>,
}

impl Tickets {
    pub fn note(&mut self, from: NodeId, want: Option<Want>) {
        if let Some(want) = want.filter(|want| self.serving.get(&from) != Some(want)) {
            self.queued.insert(from, want);
        }
    }

    pub fn want_round(&self) -> bool {
        !self.queued.is_empty()
    }

    pub fn begin_round(&mut self) {
        self.serving.append(&mut self.queued);
    }

    /// Whether this round may let a restarted node count again.
    pub fn are_admitting(&self) -> bool {
        self.serving.values().any(|want| want.admit)
    }

    pub fn take_served(&mut self) -> BTreeMap<NodeId, Ticket> {
        let serving = std::mem::take(&mut self.serving).into_iter();
        let served: BTreeMap<_, _> = serving.map(|(node, want)| (node, want.ticket)).collect();
        self.queued.retain(|node, want| served.get(node) != Some(&want.ticket));
        served
    }
}
