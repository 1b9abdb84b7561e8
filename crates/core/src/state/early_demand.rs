//! A node's side of early views: whether it asks the cutter for a remote cut, and the last that it was given.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use plait_model::{LaneId, Offset};
use plait_protocol::early::EarlyCut;
use plait_protocol::wire::round::RemoteCut;
use plait_protocol::{Now, ms};

use super::io::ConnId;

/// A node goes on asking for a remote cut for this long after an early read.
const WANTED_FOR: Duration = ms(30_000);

#[derive(Default)]
pub struct EarlyDemand {
    wanted_until: Now,
    pub remote_cut: Option<Arc<RemoteCut>>,
    /// Rises when waiting early reads should look again.
    pub revision: u64,
    /// The join of the early cuts that each connection has named or been given.
    pub seen: BTreeMap<ConnId, EarlyCut>,
}

impl EarlyDemand {
    pub fn want(&mut self, now: Now) {
        self.wanted_until = now + WANTED_FOR;
    }

    pub fn note_seen(&mut self, conn: ConnId, cut: &EarlyCut) {
        self.seen.entry(conn).and_modify(|seen| seen.join(cut)).or_insert_with(|| cut.clone());
    }

    pub fn is_wanted(&self, now: Now) -> bool {
        now < self.wanted_until
    }

    pub fn is_current(&self) -> bool {
        self.remote_cut.as_ref().is_some_and(|remote_cut| remote_cut.current)
    }

    pub fn polled(&mut self, now: Now, remote_cut: Option<Arc<RemoteCut>>) {
        let news = self.remote_cut != remote_cut || !self.is_current();
        self.revision += u64::from(news && self.is_wanted(now));
        self.remote_cut = remote_cut;
    }

    /// How far the lane's index records are wanted ahead of its data.
    pub fn goal(&self, lane: LaneId) -> Offset {
        self.remote_cut.as_ref().and_then(|remote_cut| remote_cut.goals.get(&lane).copied()).unwrap_or(0)
    }
}
