//! The second half of a round: the cutter waits for a majority to store the cut that it has proposed.

use std::sync::Arc;

use plait_model::{CutName, NodeId};
use plait_protocol::Now;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::round::{ToVoter, Witness};

use super::quorum::Voters;
use crate::state::context::Context;
use crate::state::pace::backoff;

pub struct Storing {
    /// Each is struck off when it has the cut on disk.
    voters: Voters,
    /// How many more are needed.
    lacking: usize,
    since: Now,
    asked: Now,
}

impl Storing {
    pub fn new(cx: &Context, voters: Voters) -> Self {
        Self { voters, lacking: cx.majority(), since: cx.now(), asked: cx.now() }
    }

    pub fn stored(&mut self, by: NodeId, witness: Witness) {
        if self.voters.remove(&by) == Some(witness) {
            self.lacking = self.lacking.saturating_sub(1);
        }
    }

    pub fn is_done(&self) -> bool {
        self.lacking == 0
    }

    /// Slow disks get longer with each of the `failures` in a row, unless too few voters are left.
    pub fn has_failed(&self, cx: &Context, failures: u32) -> bool {
        let doublings = if self.voters.len() < self.lacking { 0 } else { failures };
        cx.now() > self.since + backoff(cx.pace().suspicion / 2, doublings)
    }

    /// Proposes the cut again, as no change to itself, so that a lost message does not cost all of a long wait.
    pub fn remind(&mut self, cx: &mut Context, name: CutName, metadata_only: bool) {
        if cx.now() > self.asked + cx.pace().suspicion / 2 {
            self.asked = cx.now();
            let (base, change) = (Some(name), Arc::default());
            let again = ToVoter::Propose {
                name,
                base,
                change,
                elsewhere: None,
                prepared_floor: None,
                superseded: None,
                supersedes_all: false,
                seen: Default::default(),
                metadata_only,
            };
            self.voters.keys().for_each(|&voter| cx.send(voter, Message::ToVoter(again.clone())));
        }
    }
}
