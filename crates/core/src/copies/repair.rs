//! Copies ranges to this node's disk when the cutter finds the site short of them, or to relieve a scarce disk.
//!
//! A copy asks for only as much at a time as keeps its queues short, at the source and here, since requests
//! wait in the same ones.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use plait_model::batch::Batch;
use plait_model::{Cut, LaneId, NodeId, Offset};
use plait_protocol::wire::peer::{Message, RequestId, range_of};
use plait_protocol::{Now, ms};

use super::relief;
use crate::ship::puller::{MOST_WINDOW, Progress, Puller};
use crate::ship::room;
use crate::ship::transit::{Transit, gain};
use crate::state::context::Context;
use crate::state::pace::Every;

const AT_ONCE: usize = 4;
/// The cutter orders again what is still needed, so a copy that finds no source is simply dropped.
const STALLED_AFTER: Duration = ms(5000);
/// The wait at which a copy's window holds steady. On a slow disk or a long link it is as long as the
/// quickest run. It is four times that at a site where nothing has been written lately.
const WAIT: Duration = ms(10);
const LATELY: Duration = ms(1000);
const LEAST_AHEAD: u64 = 128 << 10;
/// The queues are emptied this often, and for each new copy. Otherwise their waits would come to count as the least.
const DRAIN_EVERY: Duration = ms(10_000);
const RELIEVE_EVERY: Duration = ms(1000);

struct Copying {
    puller: Puller,
    progress: Progress,
    moved: Now,
    /// From when bytes are asked for until they are synced.
    transit: Transit,
    /// The window stays as it is until this is on the disk.
    draining: Offset,
}

impl Copying {
    fn new(now: Now, lane: LaneId, range: Range<Offset>) -> Self {
        let progress =
            Progress { next: range.start, done: range.start, limit: range.end, ahead: LEAST_AHEAD };
        Self {
            puller: Puller::for_repair(lane),
            progress,
            moved: now,
            transit: Transit::default(),
            draining: 0,
        }
    }

    fn drain(&mut self) {
        (self.progress.ahead, self.draining) = (LEAST_AHEAD, self.puller.credit());
    }

    /// Each window's worth that reaches the disk at most doubles or halves the window.
    fn synced(&mut self, now: Now, done: Offset, is_quiet: bool) {
        let Self { progress, transit, draining, .. } = self;
        transit.ended(now, done);
        let limit = WAIT.max(transit.quickest()) * if is_quiet { 4 } else { 1 };
        let gain = gain(transit.wait(now), limit).clamp(0.5, 2.0);
        let change =
            (gain - 1.0) * done.saturating_sub(progress.done.max(*draining)).min(progress.ahead) as f64;
        progress.ahead = ((progress.ahead as f64 + change) as u64).clamp(LEAST_AHEAD, MOST_WINDOW);
        (progress.done, progress.next) = (done, progress.next.max(done));
    }

    /// Whether it goes on.
    fn advance(&mut self, cx: &mut Context, lane: LaneId, is_quiet: bool) -> bool {
        self.synced(cx.now(), cx.disk().run_from(lane, self.progress.done), is_quiet);
        let Self { puller, progress, moved, transit, .. } = self;
        let moving = puller.has_source() || cx.now() < *moved + STALLED_AFTER;
        let going = progress.done < progress.limit && moving && !cx.disk().is_full();
        if going && progress.next < progress.limit {
            // A source may send beyond its credit, and what has already come would seem too quick.
            let before = puller.credit().max(progress.next);
            puller.advance(cx, *progress);
            if let Some(neighbour) = puller.neighbour_to_ask(cx, progress.next) {
                cx.send(neighbour, Message::Repair(vec![(lane, progress.next..progress.limit)]));
            }
            if puller.credit() > before {
                transit.began(cx.now(), puller.credit());
            }
        } else {
            puller.stop(cx)
        }
        going
    }
}

#[derive(Default)]
pub struct Repairer {
    orders: Vec<(LaneId, Range<Offset>)>,
    copying: BTreeMap<LaneId, Copying>,
    draining: Every,
    relieving: Every,
    /// The lane of the last copy that was to relieve another node.
    relieved: Option<LaneId>,
    /// The site's cut. A change during a repair shows that there are writers.
    cut: Arc<Cut>,
    quiet_from: Now,
}

impl Repairer {
    pub fn order(&mut self, cx: &mut Context, orders: Vec<(LaneId, Range<Offset>)>) {
        self.orders = orders;
        cx.wake_now();
    }

    pub fn shipped(&mut self, cx: &mut Context, lane: LaneId, stream: RequestId, run: (Offset, &[Batch])) {
        let Some(Copying { puller, progress, moved, .. }) = self.copying.get_mut(&lane) else { return };
        let mut fresh = puller.accept(cx, stream, run, progress.next);
        fresh.retain(|batch| batch.header.start < progress.limit);
        if let Some(fitted) = room::fitted(cx, &fresh) {
            (progress.next, *moved) = (range_of(&fresh).end, cx.now());
            cx.store(&fitted);
        } else if !fresh.is_empty() {
            // The copy ends before the gap, and the cutter orders the rest again.
            progress.limit = progress.next;
        }
    }

    pub fn idle(
        &mut self,
        cx: &mut Context,
        lane: LaneId,
        from: NodeId,
        stream: RequestId,
        at: Offset,
        live: bool,
    ) {
        if let Some(copying) = self.copying.get_mut(&lane) {
            copying.puller.idle(cx, from, stream, at, live, copying.progress.next);
        }
    }

    pub fn advance(&mut self, cx: &mut Context) {
        if !Arc::ptr_eq(&self.cut, &cx.cuts().known) {
            self.cut = cx.cuts().known.clone();
            self.quiet_from = if self.copying.is_empty() { cx.now() } else { cx.now() + LATELY };
        }
        let is_quiet = cx.now() >= self.quiet_from;
        self.copying.retain(|&lane, copying| copying.advance(cx, lane, is_quiet));
        let going = self.copying.len();
        if going == 0 && self.orders.is_empty() && self.relieving.due(cx.now(), RELIEVE_EVERY) {
            self.orders.extend(relief::next(cx, self.relieved));
            self.relieved = self.orders.first().map(|&(lane, _)| lane);
        }
        self.orders.retain(|(lane, range)| {
            if self.copying.len() >= AT_ONCE || self.copying.contains_key(lane) {
                return true;
            }
            self.copying.insert(*lane, Copying::new(cx.now(), *lane, range.clone()));
            cx.wake_now();
            false
        });
        if self.draining.due(cx.now(), DRAIN_EVERY) || self.copying.len() > going {
            self.copying.values_mut().for_each(Copying::drain);
        }
    }
}
