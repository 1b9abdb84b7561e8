//! What a starting node does about the tails on its disk: the batches beyond its stored cut.
//!
//! After an ordinary restart they may be acknowledged, and every promise has counted them. A disk that has
//! been away may have one that no promise counted, with a record whose data has been freed since. So the node
//! ships no tail until it knows which kind of disk it has, and gives up such records if it is the second.
//!
//! It stores no new pledge before that, so a crash leaves the next start with the same evidence.

use std::sync::Arc;

use plait_model::batch::Outline;
use plait_model::disk::{Job, JobId};
use plait_model::{Change, Container, Cut, LaneId, Offset, Piece, codec};

use crate::node::context::Context;
use crate::node::round::voter::Voter;
use crate::wire::floor::Certainty;

const READ_BYTES: usize = 256 << 10;

pub struct Inquest {
    /// The last roll call and the bar that the disk had.
    called: u64,
    bar: Arc<Cut>,
    reading: Option<(JobId, LaneId, Offset)>,
}

impl Inquest {
    pub fn new(cx: &Context) -> Self {
        Self { called: cx.floor.roll.called, bar: cx.floor.pledge.bar.clone(), reading: None }
    }

    /// Every node stores a roll call before it counts as answered, and a bar before it becomes the floor.
    fn has_been_away(&self, cx: &Context) -> bool {
        self.called < cx.floor.roll.answered || !self.bar.covers(&cx.floor.pledge.retained.floor)
    }

    pub fn tick(&mut self, cx: &mut Context, voter: &Voter) {
        let knows_enough = cx.floor.certainty >= Certainty::Alone && voter.counts();
        if !cx.floor.is_in_doubt || !knows_enough || self.reading.is_some() {
            return;
        }
        let next = cx.disk.doubted.iter().find_map(|(&lane, tail)| Some((lane, tail.iter().next()?)));
        if let Some((lane, range)) = next.filter(|_| self.has_been_away(cx)) {
            let id = cx.next_id();
            self.reading = Some((id, lane, range.start));
            cx.submit(Job::ReadOutlines { id, lane, range, budget: READ_BYTES });
        } else {
            cx.disk.doubted.clear();
            cx.floor.is_in_doubt = false;
            cx.save_pledge();
        }
    }

    pub fn outlines_read(&mut self, cx: &mut Context, voter: &Voter, job: JobId, outlines: &[Outline]) {
        let Some((_, lane, from)) = self.reading.take_if(|&mut (id, ..)| id == job) else { return };
        let (bar, horizon) = (&cx.floor.pledge.bar, &cx.floor.pledge.retained.horizon);
        let counted =
            [&cx.cuts.known, bar, horizon].map(|cut| cut.upto(lane)).into_iter().fold(0, Offset::max);
        let is_safe = |outline: &&Outline| outline.header.start < counted || !leans_below(outline, bar);
        match outlines.iter().take_while(is_safe).last() {
            Some(safe) => cx.disk.vouch(lane, from..safe.header.end()),
            // The disk has reported damage, and no longer holds that batch.
            None if outlines.is_empty() && cx.disk.run_from(lane, from) == from => {}
            None => {
                tracing::warn!(%lane, from, "this disk is old: giving up batches that may name freed data");
                cx.disk.disown(lane, from.max(counted));
            }
        }
        self.tick(cx, voter);
    }
}

/// Whether the batch has a snapshot, or a record that names data below `bar`.
fn leans_below(outline: &Outline, bar: &Cut) -> bool {
    let Ok(index) = outline.decode() else { return true };
    let snapshots = Container::snapshots();
    let mut records = index.chunks.iter().flat_map(|chunk| chunk.records.iter().map(move |it| (chunk, it)));
    records.any(|(chunk, record)| match codec::decode(record.change, "change") {
        Ok(Change::Delete) => false,
        Ok(change) if chunk.container != snapshots.as_str() => {
            change.pieces().iter().filter_map(Piece::block).any(|block| block.offset < bar.upto(block.lane))
        }
        _ => true,
    })
}
