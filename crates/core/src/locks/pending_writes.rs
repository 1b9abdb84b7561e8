//! Tells voters when the writes that they let through are no longer on their way.
//!
//! Until then such a write may be in this process's memory or on this disk alone, where no read barrier finds it.

use std::collections::{BTreeMap, BTreeSet};

use plait_model::{NodeId, Offset};
use plait_protocol::wire::locks::LockMessage;
use plait_protocol::wire::peer::Message;

use crate::lane::read_barrier::ReadBarrier;
use crate::round::voter::Voter;
use crate::state::context::Context;
use crate::state::io::ConnId;

/// An offset in each of the node's two lanes.
pub type Ends = [Offset; 2];

struct Open {
    conn: ConnId,
    voters: BTreeSet<NodeId>,
    /// How far the lanes must be sealed, once its writes have been appended or dropped.
    ends: Option<Ends>,
}

#[derive(Default)]
pub struct PendingWrites {
    last: u64,
    open: BTreeMap<u64, Open>,
    /// Finds what this node's earlier processes left on any disk.
    pub read_barrier: Option<ReadBarrier>,
    has_rounded_up: bool,
    /// Who has asked about which of those.
    askers: BTreeSet<(NodeId, u64)>,
}

fn tell(cx: &mut Context, voter: NodeId, process: u64, below: u64) {
    cx.send(voter, Message::Locks(LockMessage::Settled { process, below }));
}

impl PendingWrites {
    /// Numbers a connection's writes that are about to be put to these voters.
    pub fn begin(&mut self, conn: ConnId, voters: BTreeSet<NodeId>) -> u64 {
        self.last += 1;
        self.open.insert(self.last, Open { conn, voters, ends: None });
        self.last
    }

    pub fn are_open(&self) -> bool {
        !self.open.is_empty()
    }

    fn first_open(&self) -> u64 {
        self.open.keys().next().map_or(self.last + 1, |&first| first)
    }

    pub fn asked(&mut self, cx: &mut Context, voter: NodeId, process: u64) {
        if process == cx.incarnation() {
            tell(cx, voter, process, self.first_open());
        } else if self.has_rounded_up {
            tell(cx, voter, process, u64::MAX);
        } else {
            self.askers.insert((voter, process));
            self.read_barrier.get_or_insert_with(|| ReadBarrier::lenient(cx));
        }
    }

    /// `appended` gives the ends for a pending write none of whose writes waits outside a lane.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        voter: &mut Voter,
        sealed: Ends,
        appended: impl Fn(ConnId, u64) -> Option<Ends>,
    ) {
        for (&number, open) in self.open.iter_mut().filter(|(_, open)| open.ends.is_none()) {
            open.ends = appended(open.conn, number);
        }
        let is_sealed = |open: &Open| open.ends.is_some_and(|[a, b]| a <= sealed[0] && b <= sealed[1]);
        let mut voters = BTreeSet::new();
        while let Some(first) = self.open.first_entry().filter(|first| is_sealed(first.get())) {
            voters.extend(first.remove().voters);
        }
        voters.into_iter().for_each(|node| tell(cx, node, cx.incarnation(), self.first_open()));
        if self.read_barrier.take_if(|read_barrier| read_barrier.advance(cx, voter)).is_some() {
            self.has_rounded_up = true;
            std::mem::take(&mut self.askers).into_iter().for_each(|(node, old)| self.asked(cx, node, old));
        }
    }
}
