//! Answers other holders' searches for bytes that they lack, within the ration of the link to their site.

use std::collections::VecDeque;

use plait_model::batch::Batch;
use plait_model::disk::{Job, JobId, Lack};
use plait_model::{NodeId, Ranges};

use super::refill::MOST_AT_ONCE;
use crate::Now;
use crate::node::context::Context;
use crate::node::lane::RUN_BYTES;
use crate::wire::peer::{Channel, Message, RequestId};
use crate::wire::sweep::{Refill, Sweep};
use crate::wire::wan::Class;

/// An answer ends once it has this many bytes.
const MOST_BYTES: usize = 4 * RUN_BYTES;

struct Supply {
    asker: NodeId,
    /// It has read the batches before these.
    lack: Lack,
    answer: Refill,
    /// `None` once the answer waits only for the link.
    reading: Option<JobId>,
}

/// The oldest first.
#[derive(Default)]
pub struct Supplier(VecDeque<Supply>);

impl Supplier {
    pub fn asked(&mut self, cx: &mut Context, asker: NodeId, (id, asked): (RequestId, Now), lack: Lack) {
        // An asker that has so many open has given up on the first.
        if let Some((oldest, _)) =
            self.0.iter().enumerate().rev().filter(|(_, it)| it.asker == asker).nth(MOST_AT_ONCE - 1)
        {
            self.0.remove(oldest);
        }
        let answer = Refill { id, asked, lane: lack.lane, batches: Vec::new(), is_all: true };
        self.0.push_back_mut(Supply { asker, lack, answer, reading: None }).read_on(cx);
        self.release(cx);
    }

    /// A read that fails says that the bytes may yet be there.
    pub fn read(&mut self, cx: &mut Context, job: JobId, batches: &[Batch]) {
        let Some(supply) = self.0.iter_mut().find(|it| it.reading == Some(job)) else { return };
        for batch in batches {
            let unwanted: Ranges = supply.lack.bytes.gaps(batch.header.data());
            let wanted = batch.remains().without(&unwanted);
            if !wanted.ranges.is_empty() {
                let thinned = Batch::thinned(&batch.outline(), &wanted);
                supply.answer.batches.push((batch.header.start, thinned.bytes));
            }
            supply.lack.batches.start = batch.header.end();
        }
        supply.reading = None;
        if batches.is_empty() || supply.answer.bytes() >= MOST_BYTES {
            supply.answer.is_all = false;
        } else {
            supply.read_on(cx);
        }
        self.release(cx);
    }

    /// Sends the answers that are ready, as far as the rations allow.
    pub fn release(&mut self, cx: &mut Context) {
        let may_go = |cx: &mut Context, it: &Supply| {
            let is_free = it.asker.site == cx.me.site || it.answer.batches.is_empty();
            it.reading.is_none()
                && (is_free || cx.wan.link(it.asker.site).blocked_until(cx.now, Class::Bulk).is_none())
        };
        while let Some(at) = self.0.iter().position(|it| may_go(cx, it))
            && let Some(Supply { asker, answer, .. }) = self.0.remove(at)
        {
            let message = Message::Sweep(Sweep::Refill(answer));
            if asker.site == cx.me.site {
                cx.send_on(asker, Channel::Bulk, message);
            } else {
                cx.send_far(asker, Channel::Bulk, Class::Bulk, message);
            }
        }
    }
}

impl Supply {
    fn read_on(&mut self, cx: &mut Context) {
        let Lack { lane, batches, .. } = &self.lack;
        if let Some(range) = cx.disk.held.get(lane).and_then(|held| held.within(batches.clone()).next()) {
            let id = *self.reading.insert(cx.next_id());
            cx.submit(Job::ReadBatches { id, lane: *lane, range, budget: RUN_BYTES });
        }
    }
}
