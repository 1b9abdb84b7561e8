//! Holds a connection's writes until the voter groups of its locks say that it still has them. One question covers all
//! that came before it, and a write that names no lock waits only behind others.

use std::collections::{BTreeSet, VecDeque};

use plait_model::Time;
use plait_protocol::Error;
use plait_protocol::wire::client::{Op, Seq};
use plait_protocol::wire::locks::{Grant, LockResult};

use super::polls::Decision;
use crate::state::refusal::Refusal;

/// A connection is not read while this much waits.
const MOST_BYTES: usize = 8 << 20;

/// What a session's log takes, in order.
pub enum Turn {
    Write(Op),
    Refuse(Op, Refusal),
    Resume,
}

impl Turn {
    fn bytes(&self) -> usize {
        512 + if let Turn::Write(op) = self {
            op.stored_len() + 512 * op.edits.len() + 24 * op.locks.len()
        } else {
            0
        }
    }
}

#[derive(Default)]
pub struct Fence {
    turns: VecDeque<Turn>,
    bytes: usize,
    /// How many turns the open questions cover, and how many of those are unanswered.
    covered: usize,
    unanswered: usize,
    refusals: Vec<(Grant, Refusal)>,
    /// The number that those turns have as a pending write.
    pub pending_write: Option<u64>,
}

impl Fence {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn is_congested(&self) -> bool {
        self.bytes > MOST_BYTES
    }

    pub fn push(&mut self, turn: Turn) {
        self.bytes += turn.bytes();
        self.turns.push_back(turn);
    }

    /// The grants to ask about now, and the latest time and number of the writes.
    pub fn next_questions(&mut self) -> (BTreeSet<Grant>, (Time, Seq)) {
        if self.covered > 0 {
            return Default::default();
        }
        let ops =
            self.turns.iter().filter_map(|turn| if let Turn::Write(op) = turn { Some(op) } else { None });
        let grants: BTreeSet<_> = ops.clone().flat_map(|op| &op.locks).copied().collect();
        (self.covered, self.unanswered) = (self.turns.len(), grants.len());
        (grants, ops.fold((0, 0), |(time, seq), op| (op.time.max(time), op.seq.max(seq))))
    }

    pub fn answered(&mut self, grant: Grant, decision: Decision) {
        self.unanswered -= 1;
        let refusal = match decision {
            Decision::Yes(..) => return,
            Decision::No(LockResult::Lost) => Refusal::anywhere(Error::LockLost),
            Decision::No(_) => Refusal::here(Error::Unavailable("a lock's nodes disagree".into())),
            Decision::Failed(error) => Refusal::here(error),
        };
        self.refusals.push((grant, refusal));
    }

    /// The turns whose questions are answered.
    pub fn take_turns(&mut self) -> Vec<Turn> {
        if self.unanswered > 0 {
            return Vec::new();
        }
        self.pending_write = None;
        let (turns, refusals) =
            (self.turns.drain(..std::mem::take(&mut self.covered)), std::mem::take(&mut self.refusals));
        let judge = |turn: Turn| {
            self.bytes -= turn.bytes();
            match turn {
                Turn::Write(op) => match refusals.iter().find(|(grant, _)| op.locks.contains(grant)) {
                    Some((_, refusal)) => Turn::Refuse(op, refusal.clone()),
                    None => Turn::Write(op),
                },
                turn => turn,
            }
        };
        turns.map(judge).collect()
    }
}
