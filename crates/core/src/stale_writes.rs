//! Keeps a write from taking effect long after its job has gone, because a link was down or a node stood still.
//!
//! A write sorts by the time at which it was sent, so a delete would void all that was appended since. It can wait in four
//! places. One in a client's socket meets a [challenge](crate::home::challenges). One in an unsealed batch goes with its
//! [lane](crate::lane::abandoned). One on its way to a partner [needs its author's word](crate::lane::queued),
//! and so does one whose [sync there ends late](crate::lane::overdue). One that waits in its node, as for a lock's
//! votes, goes with its connection.

use std::ops::Range;
use std::time::Duration;

use plait_model::{LaneId, NodeId, Offset};
use plait_protocol::{Now, ms};

use crate::Node;
use crate::lane::primary::Primary;
use crate::state::context::Context;

/// A write that is later by less is as good as simultaneous with those that it sorts below.
const STALE_AFTER: Duration = ms(1000);

/// When the node last heard another machine of its site.
pub struct Contact(pub Now);

impl Contact {
    pub fn heard(&mut self, cx: &Context, from: NodeId) {
        // Looking the machines up takes too long for every message.
        if cx.now() > self.0 + STALE_AFTER / 16
            && from.site == cx.me().site
            && cx.machine(from) != cx.machine(cx.me())
        {
            self.0 = cx.now();
        }
    }
}

impl Node {
    /// The node has not run for `gap`. This comes before it takes any input.
    pub(super) fn note_standstill(&mut self, gap: Duration) {
        self.challenges.note_gap(gap);
        if gap > STALE_AFTER {
            self.holder.queued.note_standstill(self.cx.now());
            // Their writes are past the challenge. A live session sends them again.
            for conn in self.home.held_up(|conn| self.guard.is_congested(conn)) {
                self.challenges.dismiss(&mut self.cx, conn);
                self.guard.disconnected(&mut self.cx, conn);
                self.home.disconnected(conn);
            }
            for which in 0..2 {
                if self.home.writes.author(which).unsealed_writers().next().is_some() {
                    self.replace_lane(which);
                }
            }
        }
    }

    /// A lane is given up only for a fault of this node, or of its only partner. If a whole site is slow, its lanes must go on.
    pub(super) fn review_stale_writes(&mut self) {
        let (now, silence) = (self.cx.now(), STALE_AFTER.max(self.cx.pace().suspicion));
        let is_deaf = now > self.contact.0 + silence && !self.voter.is_in_touch(&self.cx, silence);
        let is_cut_off = is_deaf || self.voter.is_left_out(&self.cx);
        for which in 0..2 {
            let author = self.home.writes.author(which);
            // A client that waits for an acknowledgement sends pings, but a congested connection is not read.
            let is_gone = |conn| {
                self.challenges
                    .last_heard(conn)
                    .is_none_or(|at| now > at + STALE_AFTER && (is_cut_off || !self.is_congested(conn)))
            };
            // Writers that still wait have no better partner to go to. So they are thrown out only after some progress.
            let may_start_over = || author.sealed() > 0 || author.unsealed_writers().all(is_gone);
            let waits_for_one_disk =
                |it: &Primary| it.is_outrun() || (it.has_outrun_partner(&self.cx) && may_start_over());
            if author.unsealed_since().is_some_and(|since| now > since + STALE_AFTER)
                && (is_cut_off || self.primaries.get(author.lane).is_some_and(waits_for_one_disk))
                && author.unsealed_writers().any(is_gone)
            {
                self.replace_lane(which);
            }
        }
        self.challenges
            .note_congestion(now, |conn| self.guard.is_congested(conn) || self.home.is_congested(conn));
        self.abandoned.tick(&mut self.cx, &self.primaries);
    }

    pub(super) fn withholds_sync(&mut self, lane: LaneId, range: Range<Offset>) -> bool {
        let is_late =
            self.holder.unconfirmed_since(lane).is_some_and(|since| self.cx.now() > since + STALE_AFTER);
        self.overdue.withholds(&mut self.cx, lane, range, is_late)
    }

    pub(super) fn review_overdue_copies(&mut self) {
        for (lane, ranges) in self.overdue.advance(&mut self.cx) {
            ranges.iter().for_each(|range| self.synced(lane, range));
        }
    }

    fn replace_lane(&mut self, which: usize) {
        let (cx, old) = (&mut self.cx, self.home.lanes()[which]);
        let new = self.home.writes.replace_lane(cx, &mut self.primaries, which);
        tracing::debug!(%old, %new, "replaced a lane whose last writes could not be sealed");
        self.abandoned.add(&mut self.primaries, old);
        self.terms.begin_lane(cx, new);
        self.home.locks.lane_replaced(cx, which);
    }
}
