//! Second copies that wait until this disk has synced the batches which they [follow](plait_model::batch::BatchIndex::follows).
//!
//! So neither a torn write nor a lost message leaves a batch here without those, unless they are sealed.

use std::ops::Range;
use std::time::Duration;

use plait_model::batch::Batch;
use plait_model::{LaneId, NodeId, Offset};
use plait_protocol::wire::peer::range_of;
use plait_protocol::{Now, ms};

use crate::state::context::Context;

/// By then its primary has sent it again, or to another partner.
const KEPT_FOR: Duration = ms(5000);

/// See [`plait_protocol::wire::peer::Message::Copy`].
pub struct SecondCopy {
    pub primary: NodeId,
    pub lane: LaneId,
    pub batches: Vec<Batch>,
    pub after: Range<Offset>,
    pub is_spare: bool,
    pub prepared_floor_checksum: u32,
    pub restarts: u32,
}

#[derive(Default)]
pub struct Queued(Vec<(SecondCopy, Now)>);

impl Queued {
    pub fn push(&mut self, now: Now, copy: SecondCopy) {
        let place = |it: &SecondCopy| (it.primary, it.lane, range_of(&it.batches));
        self.0.retain(|(earlier, _)| place(earlier) != place(&copy));
        self.0.push((copy, now));
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().flat_map(|(copy, _)| &copy.batches).map(|batch| batch.bytes.len() as u64).sum()
    }

    pub fn forget(&mut self, primary: NodeId) {
        self.0.retain(|(copy, _)| copy.primary != primary);
    }

    /// Those that may be written now.
    pub fn take_due(&mut self, cx: &Context) -> Vec<SecondCopy> {
        let is_due = |(copy, _): &mut (SecondCopy, Now)| cx.disk().holds(copy.lane, &copy.after);
        let due = self.0.extract_if(.., is_due).map(|(copy, _)| copy).collect();
        self.0.retain(|&(_, since)| cx.now() < since + KEPT_FOR);
        due
    }
}
