//! Keeps the node's account of its disk in step with what the disk reports.

use std::ops::Range;

use plait_model::ranges::LaneRanges;
use plait_model::{LaneId, Offset, Ranges};

use super::Reclaimer;
use crate::state::context::Context;

impl Reclaimer {
    pub fn synced(&mut self, cx: &mut Context, lane: LaneId, range: Range<Offset>) {
        // A repair may have put freed data back into a range that the disk had.
        if range.start < cx.floor().pledge.retained.floor.upto(lane) {
            self.sweeper.unsettle(lane, range.clone());
        }
        cx.disk_mut().synced(lane, range);
        cx.wake_now();
    }

    pub fn damaged(&mut self, cx: &mut Context, lane: LaneId, range: Range<Offset>) {
        tracing::warn!(%lane, ?range, "damaged batches will be replaced from another copy");
        if lane.author().site == cx.me().site
            && range.end > cx.cuts().published.as_ref().map_or(0, |(_, cut)| cut.upto(lane))
        {
            cx.begin_doubt();
        }
        self.forget(cx, lane, range);
    }

    pub fn released(&mut self, cx: &mut Context, lane: LaneId, ranges: &Ranges) {
        let is_routine = cx.disk().spares.has(lane);
        for range in ranges.iter() {
            if !is_routine {
                tracing::info!(%lane, ?range, "gave up a surplus copy");
            }
            self.forget(cx, lane, range);
        }
        self.surplus.released(cx, ranges);
    }

    fn forget(&mut self, cx: &mut Context, lane: LaneId, range: Range<Offset>) {
        self.sweeper.unsettle(lane, range.clone());
        cx.disk_mut().forget(lane, range);
        cx.save_pledge();
    }
}

/// The range has lost bytes that records may name.
pub fn thinner(cx: &mut Context, lane: LaneId, range: Range<Offset>) {
    cx.disk_mut().compaction.doubt(lane, range);
    cx.save_pledge();
}

pub fn no_room(cx: &mut Context, lane: LaneId) {
    cx.disk_mut().no_room(lane);
}

pub fn scraps(cx: &mut Context, scraps: LaneRanges) {
    cx.disk_mut().scraps = scraps;
}

pub fn space(cx: &mut Context, free: u64, total: u64) {
    cx.disk_mut().set_space(free, total);
}
