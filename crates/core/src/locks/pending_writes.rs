//! Tells voters when the writes that they let through are no longer on their way.
//!
//! Until then such a write may be in this process's memory or on this disk alone, where no read barrier finds it.
//! Their numbers follow the clock, so that one can stand for all writes up to a time that is yet to come.

use std::collections::{BTreeMap, BTreeSet};

use plait_model::{NodeId, Offset};
use plait_protocol::Now;
use plait_protocol::wire::client::Seq;
use plait_protocol::wire::locks::{LockMessage, PendingWrite};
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
    /// Until then a partner may still take copies of a lane that the node has given up.
    unsettled_until: Now,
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
    /// Numbers a connection's writes that are about to be put to these voters. Those under a claim have none to tell
    /// unasked.
    pub fn begin(&mut self, now: Now, conn: ConnId, voters: BTreeSet<NodeId>) -> u64 {
        self.last = self.number_at(now);
        self.open.insert(self.last, Open { conn, voters, ends: None });
        self.last
    }

    fn number_at(&self, time: Now) -> u64 {
        (time.as_nanos() as u64).max(self.last + 1)
    }

    pub fn lane_replaced(&mut self, cx: &Context, which: usize) {
        self.open.values_mut().filter_map(|open| open.ends.as_mut()).for_each(|ends| ends[which] = 0);
        if !self.open.is_empty() {
            self.unsettled_until = cx.now() + cx.pace().suspicion * 2;
        }
    }

    /// Stands for all that begin until then.
    pub fn up_to(&self, cx: &Context, time: Now) -> PendingWrite {
        PendingWrite {
            home: cx.me(),
            process: cx.incarnation(),
            number: self.number_at(time),
            last: Seq::MAX,
        }
    }

    /// Whether any are, under a lock on a file.
    pub fn are_open(&self) -> bool {
        self.open.values().any(|open| !open.voters.is_empty())
    }

    fn first_open(&self, now: Now) -> u64 {
        self.open.keys().next().map_or(self.number_at(now), |&first| first)
    }

    pub fn asked(&mut self, cx: &mut Context, voter: NodeId, process: u64) {
        if process == cx.incarnation() {
            tell(cx, voter, process, self.first_open(cx.now()));
        } else if self.has_rounded_up {
            tell(cx, voter, process, u64::MAX);
        } else {
            self.askers.insert((voter, process));
            self.read_barrier.get_or_insert_with(|| ReadBarrier::lenient(cx));
        }
    }

    /// `appended` gives the ends for a pending write none of whose writes waits outside a lane. It gets the number of one
    /// that a fence has begun.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        voter: &mut Voter,
        sealed: Ends,
        appended: impl Fn(ConnId, Option<u64>) -> Option<Ends>,
    ) {
        for (&number, open) in self.open.iter_mut().filter(|(_, open)| open.ends.is_none()) {
            open.ends = appended(open.conn, (!open.voters.is_empty()).then_some(number));
        }
        let is_sealed = |open: &Open| {
            cx.now() >= self.unsettled_until
                && open.ends.is_some_and(|[a, b]| a <= sealed[0] && b <= sealed[1])
        };
        let mut voters = BTreeSet::new();
        while let Some(first) = self.open.first_entry().filter(|first| is_sealed(first.get())) {
            voters.extend(first.remove().voters);
        }
        voters.into_iter().for_each(|node| tell(cx, node, cx.incarnation(), self.first_open(cx.now())));
        if self.read_barrier.take_if(|read_barrier| read_barrier.advance(cx, voter)).is_some() {
            self.has_rounded_up = true;
            std::mem::take(&mut self.askers).into_iter().for_each(|(node, old)| self.asked(cx, node, old));
        }
    }
}
