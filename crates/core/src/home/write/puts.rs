//! Where a connection's last short puts lie, for the session's [renames of them](plait_protocol::own_put).

use std::collections::VecDeque;

use plait_model::{Piece, Time};
use plait_protocol::Error;
use plait_protocol::wire::client::{Op, Seq};

use crate::state::refusal::Refusal;

/// A rename can cross its put's acknowledgement, so this many are kept beyond that.
const KEPT: usize = 64;

#[derive(Default)]
pub struct Puts {
    all: VecDeque<(Seq, Time, Piece)>,
    acknowledged: usize,
}

impl Puts {
    pub fn note(&mut self, seq: Seq, time: Time, piece: Piece) {
        self.all.push_back((seq, time, piece));
    }

    /// Adds the puts that the acknowledgement of `upto` is the first to cover to its `blocks`, which are in order.
    pub fn acknowledge(&mut self, upto: Seq, blocks: &mut Vec<(Seq, Piece)>) {
        let staged = blocks.len();
        let covered = self.all.range(self.acknowledged..).take_while(|(seq, ..)| *seq <= upto);
        blocks.extend(covered.map(|&(seq, _, piece)| (seq, piece)));
        blocks.sort_by_key(|&(seq, _)| seq);
        let acknowledged = self.acknowledged + blocks.len() - staged;
        self.acknowledged = acknowledged.min(KEPT);
        self.all.drain(..acknowledged - self.acknowledged);
    }

    /// A refusal comes after the put's acknowledgement, with which the session fills the rename in itself.
    pub fn fill(&self, op: &mut Op) -> Result<(), Refusal> {
        let Some(time) = op.awaited_put() else { return Ok(()) };
        let unknown =
            |_| Refusal::here(Error::Unavailable("a rename names a put that its node does not know".into()));
        let at = self.all.binary_search_by_key(&time, |&(_, time, _)| time).map_err(unknown)?;
        op.fill_in(self.all[at].2);
        Ok(())
    }
}
