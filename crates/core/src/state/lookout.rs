//! A node's side of early views: whether it asks the cutter for an outlook, and the last that it was given.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use plait_model::{LaneId, Offset};
use plait_protocol::early::EarlyCut;
use plait_protocol::wire::round::Outlook;
use plait_protocol::{Now, ms};

use super::io::ConnId;

/// A node goes on asking for an outlook for this long after an early read.
const WANTED_FOR: Duration = ms(30_000);

#[derive(Default)]
pub struct Lookout {
    wanted_until: Now,
    pub outlook: Option<Arc<Outlook>>,
    /// Rises when waiting early reads should look again.
    pub revision: u64,
    /// The join of the early cuts that each connection has named or been given.
    pub seen: BTreeMap<ConnId, EarlyCut>,
}

impl Lookout {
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
        self.outlook.as_ref().is_some_and(|outlook| outlook.current)
    }

    pub fn polled(&mut self, now: Now, outlook: Option<Arc<Outlook>>) {
        let news = self.outlook != outlook || !self.is_current();
        self.revision += u64::from(news && self.is_wanted(now));
        self.outlook = outlook;
    }

    /// How far the lane's index records are wanted ahead of its data.
    pub fn goal(&self, lane: LaneId) -> Offset {
        self.outlook.as_ref().and_then(|outlook| outlook.goals.get(&lane).copied()).unwrap_or(0)
    }
}
