//! What a starting node does about the batches on its disk that lie beyond the horizon.
//!
//! After an ordinary restart they may be acknowledged, and every promise has counted them. A disk that has
//! been away may have one that no promise counted, with a record whose data has been freed since. So the node
//! ships nothing until it knows which kind of disk it has, and gives up such records if it is the second.
//!
//! The evidence is saved with each new pledge until the inquest ends, so a crash only starts it again. It names
//! its suspects, because the node takes in and vouches for other batches meanwhile.

use std::ops::Range;

use plait_model::batch::Outline;
use plait_model::disk::{Job, JobId};
use plait_model::retained::Evidence;
use plait_model::snapshot::Snapshot;
use plait_model::{Change, Container, Cut, LaneId, Offset, Piece, Ranges, codec};

use crate::node::context::Context;
use crate::node::pledges::Knowledge;
use crate::wire::floor::{Assurance, Certainty};

const READ_BYTES: usize = 256 << 10;

impl Context {
    /// Every node stores a roll call before it counts as answered, and a bar before it becomes the floor.
    fn has_been_away(&self, evidence: &Evidence) -> bool {
        evidence.called < self.floor.roll.answered || !evidence.bar.covers(&self.floor.pledge.retained.floor)
    }

    /// The evidence of the starts at which the disk had been away. Those are the earliest.
    fn absences(&self) -> &[Evidence] {
        let all = self.floor.doubt.as_ref().map_or(&[][..], |doubt| &doubt.evidence);
        &all[..all.iter().take_while(|it| self.has_been_away(it)).count()]
    }

    fn knowledge(&self) -> Knowledge {
        (self.floor.height, self.absences().len())
    }

    /// Whether the node must keep the lanes of other processes from one whose floor has this height.
    pub fn withholds_from(&self, height: u64) -> bool {
        self.floor.doubt.as_ref().is_some_and(|doubt| {
            self.floor.is_starting()
                || height > self.floor.height
                || (doubt.examined != Some(self.knowledge()) && !self.absences().is_empty())
        })
    }

    /// It rests only on what is saved, since a restart would go by that.
    pub fn assurance(&self) -> Assurance {
        let mut suspects = self.absences().iter().flat_map(|it| it.suspects.values());
        let is_open = self.floor.is_starting() || !self.floor.is_saved() || suspects.any(|it| !it.is_empty());
        if is_open && !self.floor.is_cleared { Assurance::None } else { self.assurance_to_ask() }
    }

    /// An unsure site settles for less. Otherwise two sites that have restarted could not flush without the third.
    pub fn assurance_to_ask(&self) -> Assurance {
        match self.floor.certainty {
            Certainty::Alone => Assurance::ByFloor(self.floor.height),
            _ => Assurance::Full,
        }
    }

    /// Another node has sent these batches.
    pub fn note_arrival(&mut self, lane: LaneId, range: Range<Offset>) {
        let is_alone = self.floor.certainty == Certainty::Alone;
        let overlaps = |ranges: &Ranges| ranges.bytes_within(range.clone()) > 0;
        let clears =
            !is_alone && self.absences().iter().filter_map(|it| it.suspects.get(&lane)).any(overlaps);
        match &mut self.floor.doubt {
            Some(doubt) if is_alone => {
                let new = self.disk.held.get(&lane).unwrap_or(&Ranges::default()).gaps(range.clone());
                new.iter().for_each(|new| doubt.evidence[0].suspects.entry(lane).or_default().insert(new));
            }
            Some(doubt) => {
                let suspects = doubt.evidence.iter_mut().filter_map(|it| it.suspects.get_mut(&lane));
                suspects.for_each(|ranges| ranges.remove(range.clone()));
            }
            None => {}
        }
        if self.disk.acquit(lane, range) || clears {
            self.save_pledge();
        }
    }
}

/// One look through the suspects.
struct Pass {
    /// What the node knew when it began, and whether it was sure by then.
    knowledge: Knowledge,
    is_last: bool,
    /// Runs of batches, each with where to read on. That is the start of a batch unless it is a guess.
    left: Vec<(LaneId, Range<Offset>, Option<Offset>)>,
    reading: Option<JobId>,
}

#[derive(Default)]
pub struct Inquest(Option<Pass>);

impl Inquest {
    /// `has_cut` says that the node knows the site's present cut.
    pub fn tick(&mut self, cx: &mut Context, has_cut: bool) {
        let Some(doubt) = cx.floor.doubt.as_ref().filter(|_| !cx.floor.is_starting()) else { return };
        let (knowledge, is_sure) = (cx.knowledge(), cx.floor.certainty == Certainty::Sure);
        if cx.absences().is_empty() {
            if is_sure {
                close(cx);
            }
        } else if self.0.is_none() && has_cut && (is_sure || doubt.examined != Some(knowledge)) {
            let suspects = cx.absences().iter().flat_map(|evidence| &evidence.suspects);
            // The author of a lane answers for all of it.
            let finished = suspects.filter(|&(&lane, _)| !cx.directory.is_authored(lane));
            let runs = finished.flat_map(|(&lane, ranges)| ranges.iter().map(move |run| (lane, run)));
            let left = runs.filter_map(|(lane, run)| {
                let counted = counted(cx, lane);
                (counted < run.end).then(|| (lane, run.clone(), Some(counted).filter(|&at| at > run.start)))
            });
            self.0 = Some(Pass { knowledge, is_last: is_sure, left: left.collect(), reading: None });
        }
        self.read_on(cx);
    }

    fn read_on(&mut self, cx: &mut Context) {
        let Some(pass) = self.0.as_mut().filter(|pass| pass.reading.is_none()) else { return };
        if let Some((lane, run, guess)) = pass.left.last() {
            // A suspect that is not on the disk yet would pass for a gap.
            if cx.disk.is_writing_any_of(*lane, run) {
                return;
            }
            let (id, range) = (*pass.reading.insert(cx.next_id()), guess.unwrap_or(run.start)..run.end);
            return cx.submit(Job::ReadOutlines { id, lane: *lane, range, budget: READ_BYTES });
        }
        cx.floor.doubt.iter_mut().for_each(|doubt| doubt.examined = Some(pass.knowledge));
        if self.0.take().is_some_and(|pass| pass.is_last) {
            close(cx);
        }
    }

    pub fn outlines_read(&mut self, cx: &mut Context, job: JobId, outlines: &[Outline]) {
        let Some(pass) = self.0.as_mut().filter(|pass| pass.reading == Some(job)) else { return };
        pass.reading = None;
        let Some((lane, run, guess)) = pass.left.pop() else { return };
        let next = match outlines.last() {
            None if guess.is_some() => run.start,
            // The disk no longer holds a batch that was damaged, and the next start is the end of that gap.
            None if cx.disk.run_from(lane, run.start) == run.start => {
                let rest = cx.disk.held.get(&lane).and_then(|held| held.within(run.clone()).next());
                rest.map_or(run.end, |rest| rest.start)
            }
            None => {
                disown(cx, lane, run.start.max(counted(cx, lane))..run.end);
                run.end
            }
            Some(last) => {
                outlines.iter().for_each(|outline| judge(cx, outline));
                last.header.end()
            }
        };
        pass.left.extend((next < run.end).then_some((lane, next..run.end, None)));
        self.read_on(cx);
    }
}

fn close(cx: &mut Context) {
    cx.floor.doubt = None;
    cx.save_pledge();
}

/// How far some promise has counted the lane. The site's cut proves that only if it is the only site:
/// otherwise it may have forgotten a cut, have promised without it, and have it back from this very disk.
fn counted(cx: &Context, lane: LaneId) -> Offset {
    let known = if cx.topology.sites.len() == 1 { cx.cuts.known.upto(lane) } else { 0 };
    known.max(cx.floor.pledge.bar.upto(lane)).max(cx.floor.pledge.retained.horizon.upto(lane))
}

/// A batch that the cut has leaves a gap, which repair fills or the status lists. Any other ends its lane.
fn judge(cx: &mut Context, outline: &Outline) {
    let (lane, start) = (outline.header.lane, outline.header.start);
    if start >= counted(cx, lane) && leans_below(outline, &cx.floor.pledge.bar) {
        let end = if start < cx.cuts.known.upto(lane) { outline.header.end() } else { Offset::MAX };
        disown(cx, lane, start..end);
    }
}

fn disown(cx: &mut Context, lane: LaneId, bounds: Range<Offset>) {
    let absences = cx.absences().len();
    let evidence = cx.floor.doubt.iter_mut().flat_map(|doubt| &mut doubt.evidence).take(absences);
    for suspects in evidence.filter_map(|it| it.suspects.get_mut(&lane)) {
        for range in suspects.within(bounds.clone()) {
            tracing::warn!(%lane, ?range, "this disk is old: giving up batches that may name freed data");
            cx.disk.disown(lane, range);
        }
        suspects.remove(bounds.clone());
    }
}

/// Whether the batch has a record that names data below `bar`, or a snapshot that lacks some of that.
pub fn leans_below(outline: &Outline, bar: &Cut) -> bool {
    let Ok(index) = outline.decode() else { return true };
    let snapshots = Container::snapshots();
    let mut records = index.chunks.iter().flat_map(|chunk| chunk.records.iter().map(move |it| (chunk, it)));
    records.any(|(chunk, record)| match codec::decode(record.change, "change") {
        Ok(Change::Put { attrs, .. }) if chunk.container == snapshots.as_str() => {
            Snapshot::cut_in(&attrs.meta).is_some_and(|cut| !cut.covers(bar))
        }
        Ok(change) => {
            change.pieces().iter().filter_map(Piece::block).any(|block| block.offset < bar.upto(block.lane))
        }
        Err(_) => true,
    })
}
