//! Hands each outcome of a disk job to the roles that wait for it.

use std::ops::Range;

use plait_model::disk::Outcome;
use plait_model::{LaneId, Offset};

use crate::Node;
use crate::copies::outcomes;
use crate::round::topologies;
use crate::state::io::Output;

impl Node {
    pub(super) fn synced(&mut self, lane: LaneId, range: Range<Offset>) {
        self.reclaimer.synced(&mut self.cx, lane, range);
        self.holder.confirm_copies(&mut self.cx, &mut self.terms);
    }

    pub(super) fn disk_outcome(&mut self, outcome: Outcome) {
        let cx = &mut self.cx;
        match outcome {
            Outcome::Synced { lane, range } => {
                if !self.withholds_sync(lane, range.clone()) {
                    self.synced(lane, range);
                }
            }
            Outcome::NoRoom { lane } => {
                outcomes::no_room(cx, lane);
                self.holder.drop_unsynced(lane);
            }
            Outcome::Blocks { id, blocks } => self.holder.blocks_read(cx, id, blocks),
            Outcome::Batches { id, batches } => {
                self.reclaimer.supplier.read(cx, id, &batches);
                self.reclaimer.surplus.read(cx, id, &batches);
                self.shipper.read(cx, id, &batches)
            }
            Outcome::Outlines { id, outlines } => {
                cx.seals_read(id, &outlines);
                self.home.surveyor.outlines_read(cx, id, &outlines);
                self.holder.outlines_read(cx, id, &outlines)
            }
            Outcome::TopologySaved(topology) => topologies::saved(cx, &topology),
            Outcome::CutSaved { id } => self.voter.cut_saved(cx, id),
            Outcome::PolicySaved { id } => self.guard.policy_saved(cx, id),
            Outcome::PledgeSaved { id } => self.member.pledge_saved(cx, id),
            Outcome::TermsSaved { id } => {
                self.terms.saved(id).into_iter().for_each(|it| self.primaries.copied(cx, it))
            }
            Outcome::AttendanceSaved { id } => {
                let deferred = self.voter.absences.saved(cx, id);
                deferred.into_iter().for_each(|(from, message)| self.receive(from, message))
            }
            Outcome::Damaged { lane, range } => {
                self.overdue.forget(lane, range.clone());
                self.reclaimer.damaged(cx, lane, range)
            }
            Outcome::Released { lane, ranges } => {
                ranges.iter().for_each(|range| self.overdue.forget(lane, range));
                self.reclaimer.released(cx, lane, &ranges)
            }
            Outcome::Truncated { lane, ranges } if lane.author() != cx.me() => {
                self.holder.drop_unsynced(lane);
                self.overdue.truncated(cx, lane, &ranges)
            }
            Outcome::Truncated { lane, ranges } => {
                self.abandoned.truncated(cx, (&mut self.primaries, &mut self.terms), lane, &ranges)
            }
            Outcome::Thinner { lane, range } => outcomes::thinner(cx, lane, range),
            Outcome::Freed { id, put_off, total, lacking, stock } => {
                self.reclaimer.sweeper.freed(cx, id, put_off, (total, lacking, stock))
            }
            Outcome::Scraps(scraps) => outcomes::scraps(cx, scraps),
            Outcome::Space { free, total } => outcomes::space(cx, free, total),
            Outcome::Broken(reason) => cx.emit(Output::Halt(format!("the disk is out of service: {reason}"))),
        }
    }
}
