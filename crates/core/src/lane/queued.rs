//! Second copies that wait until this disk has synced the batches which they [follow](plait_model::batch::BatchIndex::follows).
//!
//! So neither a torn write nor a lost message leaves a batch here without those, unless they are sealed.
//!
//! A copy may also come out of a socket long after its author has [given the lane up](super::abandoned). So unless a
//! current directory says that the lane goes on, the copy waits until its author says that it still wants it.

use std::ops::Range;
use std::time::Duration;

use plait_model::batch::Batch;
use plait_model::{LaneId, NodeId, Offset};
use plait_protocol::wire::peer::{Message, RequestId, range_of};
use plait_protocol::{Now, ms};

use crate::state::context::Context;

/// By then its primary has sent it again, or to another partner.
const KEPT_FOR: Duration = ms(5000);
/// A later answer may have lain in a socket itself.
const ANSWER_WITHIN: Duration = ms(1500);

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

struct Waiting {
    copy: SecondCopy,
    since: Now,
    /// The question that its author has yet to answer.
    asked: Option<RequestId>,
}

#[derive(Default)]
pub struct Queued {
    waiting: Vec<Waiting>,
    /// Until then, the directory and the copies may both be from before a standstill.
    doubts_until: Now,
}

impl Queued {
    pub fn note_standstill(&mut self, now: Now) {
        self.doubts_until = now + ANSWER_WITHIN;
    }

    pub fn push(&mut self, cx: &mut Context, copy: SecondCopy) {
        self.expire(cx.now());
        let place = |it: &SecondCopy| (it.primary, it.lane, range_of(&it.batches));
        let earlier = self.waiting.extract_if(.., |it| place(&it.copy) == place(&copy)).last();
        let (author, lane) = (copy.lane.author(), copy.lane);
        if copy.primary != author || (cx.directory().is_authored(lane) && cx.now() >= self.doubts_until) {
            return self.waiting.push(Waiting { copy, since: cx.now(), asked: None });
        }
        // An author may send a copy again sooner than it can answer.
        let earlier = earlier.and_then(|it| Some((it.since, it.asked?)));
        let (since, id) = earlier.unwrap_or_else(|| (cx.now(), cx.next_id()));
        cx.send(author, Message::AskSealing { lane, end: range_of(&copy.batches).end, id });
        self.waiting.push(Waiting { copy, since, asked: Some(id) });
    }

    pub fn answered(&mut self, now: Now, lane: LaneId, id: RequestId) {
        self.expire(now);
        let answered = self.waiting.iter_mut().filter(|it| it.copy.lane == lane && it.asked == Some(id));
        answered.for_each(|it| it.asked = None);
    }

    pub fn bytes(&self) -> u64 {
        self.waiting.iter().flat_map(|it| &it.copy.batches).map(|batch| batch.bytes.len() as u64).sum()
    }

    pub fn forget(&mut self, primary: NodeId) {
        self.waiting.retain(|it| it.copy.primary != primary);
    }

    /// Its author has given the lane up.
    pub fn forget_lane(&mut self, lane: LaneId) {
        self.waiting.retain(|it| it.copy.lane != lane || it.copy.primary != lane.author());
    }

    /// Those that may be written now.
    pub fn take_due(&mut self, cx: &Context) -> Vec<SecondCopy> {
        self.expire(cx.now());
        let is_due = |it: &mut Waiting| it.asked.is_none() && cx.disk().holds(it.copy.lane, &it.copy.after);
        self.waiting.extract_if(.., is_due).map(|it| it.copy).collect()
    }

    fn expire(&mut self, now: Now) {
        self.waiting.retain(|it| now < it.since + if it.asked.is_some() { ANSWER_WITHIN } else { KEPT_FOR });
    }
}
