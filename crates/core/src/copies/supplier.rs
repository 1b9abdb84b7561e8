//! Answers other holders' searches for bytes that they lack, within the bandwidth share of the link to their site.

use std::collections::VecDeque;

use plait_model::batch::Batch;
use plait_model::disk::{Job, JobId, Lack};
use plait_model::ranges::LaneRanges;
use plait_model::{NodeId, Ranges};
use plait_protocol::Now;
use plait_protocol::wire::peer::{Channel, Message, RUN_BYTES, RequestId};
use plait_protocol::wire::sweep::{Refill, Sweep};
use plait_protocol::wire::wan::Class;

use super::refill::MOST_AT_ONCE;
use crate::state::context::Context;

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

#[derive(Default)]
pub struct Supplier {
    /// The oldest first.
    supplies: VecDeque<Supply>,
    /// The batches that searches have put in doubt. Each is checked for that only once.
    doubted: LaneRanges,
}

impl Supplier {
    pub fn asked(&mut self, cx: &mut Context, asker: NodeId, (id, asked): (RequestId, Now), lack: Lack) {
        // An asker that has so many open has given up on the first.
        if let Some((oldest, _)) =
            self.supplies.iter().enumerate().rev().filter(|(_, it)| it.asker == asker).nth(MOST_AT_ONCE - 1)
        {
            self.supplies.remove(oldest);
        }
        let answer = Refill { id, asked, lane: lack.lane, batches: Vec::new(), is_all: true };
        self.supplies.push_back_mut(Supply { asker, lack, answer, reading: None }).read_on(cx);
        self.release(cx);
    }

    /// A read that fails says that the bytes may yet be there.
    pub fn read(&mut self, cx: &mut Context, job: JobId, batches: &[Batch]) {
        let Some(supply) = self.supplies.iter_mut().find(|it| it.reading == Some(job)) else { return };
        for batch in batches {
            let unwanted: Ranges = supply.lack.bytes.gaps(batch.header.data());
            let wanted = batch.remains().without(&unwanted);
            if !wanted.ranges.is_empty() {
                let compacted = Batch::compacted(&batch.outline(), &wanted);
                supply.answer.batches.push((batch.header.start, compacted.bytes));
            }
            // A neighbour goes by the same index. A declared loss can make that name bytes again unnoticed.
            let (lane, range) = (batch.header.lane, batch.header.start..batch.header.end());
            let missed =
                supply.lack.bytes.within(batch.header.data()).collect::<Ranges>().without(&wanted.ranges);
            if supply.asker.site == cx.me().site
                && !supply.lack.is_archived
                && !missed.is_empty()
                && !self.doubted.of(lane).covers(&range)
                && cx.disk().compaction.lacks().of(lane).bytes_within(range.clone()) == 0
            {
                self.doubted.insert(lane, range.clone());
                let Lack { bare, .. } = Lack::new(lane, range, missed, &batch.remains().ranges);
                bare.iter().for_each(|range| cx.disk_mut().compaction.doubt(lane, range));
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

    /// Sends the answers that are ready, as far as the bandwidth shares allow.
    pub fn release(&mut self, cx: &mut Context) {
        let may_go = |cx: &mut Context, it: &Supply| {
            let is_free = it.asker.site == cx.me().site || it.answer.batches.is_empty();
            it.reading.is_none() && (is_free || cx.may_send_bulk(it.asker.site))
        };
        while let Some(at) = self.supplies.iter().position(|it| may_go(cx, it))
            && let Some(Supply { asker, answer, .. }) = self.supplies.remove(at)
        {
            let message = Message::Sweep(Sweep::Refill(answer));
            if asker.site == cx.me().site {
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
        if let Some(range) = cx.disk().held.get(lane).and_then(|held| held.within(batches.clone()).next()) {
            let id = *self.reading.insert(cx.next_id());
            cx.submit(Job::ReadBatches { id, lane: *lane, range, budget: RUN_BYTES });
        }
    }
}
