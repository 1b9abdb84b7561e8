//! Gives up copies that the site has too many of, as after a repair for a node that then came back.
//!
//! A node whose disk is scarce does so below the floor, and only once enough other machines have each read and verified
//! every byte that it has there. No node proves a copy of a lane while it is giving up some of that lane. So of all that
//! give up a range, the last to begin has witnesses that keep it.
//!
//! Spare copies go in the same way, on any disk and as soon as they are published.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use plait_model::batch::Batch;
use plait_model::disk::{Job, JobId};
use plait_model::ranges::LaneRanges;
use plait_model::{LaneId, NodeId, Offset, Ranges};
use plait_protocol::wire::TopologyStamp;
use plait_protocol::wire::peer::{Message, RUN_BYTES};
use plait_protocol::wire::round::{Room, Standing};
use plait_protocol::wire::sweep::{Holding, Sweep};
use plait_protocol::{Now, ms};

use super::{interval, is_scarce};
use crate::state::context::Context;
use crate::state::pace::Every;

/// A step that takes longer is given up.
const PATIENCE: Duration = ms(5000);
/// A proof counts for this long, in which the rest of its file must be proved.
const PROOF_LASTS: Duration = ms(300_000);
/// The pause before what could not be given up is read again doubles between these.
const SHORTEST_PAUSE: Duration = ms(5000);
const LONGEST_PAUSE: Duration = ms(3_600_000);
/// Spare copies are given up this often, and each is tried so many times: the partner may not have it yet.
const SPARES_EVERY: Duration = ms(2000);
const SPARE_TRIES: u32 = 3;

enum Step {
    Reading(JobId),
    /// The batches up to `end` wait for these witnesses.
    Proving {
        id: u64,
        end: Offset,
        awaited: BTreeSet<NodeId>,
    },
    Releasing,
}

/// The giving up of one range.
struct Run {
    lane: LaneId,
    /// What has been proved, and since when. The next step begins at its end.
    proved: Range<Offset>,
    /// The parts of that which the disk did not hold.
    skipped: Ranges,
    since: Now,
    end: Offset,
    witnesses: BTreeSet<NodeId>,
    /// Those, and the witnesses from before its pauses.
    relied_on: BTreeSet<NodeId>,
    /// How many proofs have failed in a row.
    failures: u32,
    /// The proofs hold only while these do.
    site: (TopologyStamp, u32),
    step: Step,
    deadline: Now,
}

/// A copy that this node is reading for another.
struct Proof {
    id: u64,
    rest: Holding,
    whole: Range<Offset>,
    job: JobId,
}

#[derive(Default)]
pub struct Surplus {
    run: Option<Run>,
    /// Runs over spare copies whose file has later ones. Each goes on when those are published.
    paused: BTreeMap<LaneId, Run>,
    /// The lanes whose spare copies are next.
    due: Vec<LaneId>,
    sparing: Every,
    /// What runs have passed lately, when that is forgotten, and the last such pause.
    tried: LaneRanges,
    retry: (Now, Duration),
    /// The site as it was then.
    site: (TopologyStamp, u32),
    reviewing: Every,
    proofs: BTreeMap<NodeId, Proof>,
}

fn state_of_site(cx: &Context) -> (TopologyStamp, u32) {
    (cx.topology_stamp(), cx.directory().restarts)
}

/// Whether the disk has the batches, with all their bytes that records name.
fn has_copy(cx: &Context, lane: LaneId, range: &Range<Offset>) -> bool {
    cx.disk().holds(lane, range) && !cx.disk().compaction.may_lack(lane, range)
}

fn read(cx: &mut Context, lane: LaneId, from: Offset) -> JobId {
    let (id, range) = (cx.next_id(), from..cx.disk().run_from(lane, from));
    cx.submit(Job::ReadBatches { id, lane, range, budget: RUN_BYTES });
    id
}

/// The live holders that should keep the lane rather than this node: those with room, and then those that it falls to.
fn better_holders(cx: &Context, lane: LaneId) -> Vec<(NodeId, &Ranges)> {
    let holders: BTreeMap<_, _> = cx.directory().holders(lane).collect();
    let mut nodes: Vec<_> = cx.ring_of(lane.author()).map(|(node, _)| node).collect();
    nodes.sort_by_key(|&node| {
        (cx.directory().standing(node) == Standing::Full, cx.directory().room(node) == Room::Scarce)
    });
    let better =
        nodes.into_iter().take_while(|&node| node != cx.me()).filter(|&node| cx.directory().is_up(node));
    better.filter_map(|node| Some((node, *holders.get(&node)?))).collect()
}

/// Enough of `holders` that have the byte at `start`, each on another machine, and how far they all go on.
fn witnesses_at(
    cx: &Context,
    lane: LaneId,
    holders: &[(NodeId, &Ranges)],
    start: Offset,
) -> Option<(BTreeSet<NodeId>, Offset)> {
    let (mut machines, copies) = (BTreeSet::from([cx.machine(cx.me())]), cx.copies_due(lane));
    let counts = |(node, held): &&(NodeId, &Ranges)| {
        held.run_from(start) > start && machines.insert(cx.machine(*node))
    };
    let witnesses: Vec<_> = holders.iter().filter(counts).take(copies).collect();
    let end = witnesses.iter().map(|(_, held)| held.run_from(start)).min()?;
    (witnesses.len() == copies).then(|| (witnesses.iter().map(|it| it.0).collect(), end))
}

impl Surplus {
    /// The first range of the lane that the directory shows on enough better holders, and those.
    fn find(&self, cx: &Context, lane: LaneId, held: &Ranges) -> Option<(Range<Offset>, BTreeSet<NodeId>)> {
        let own: Ranges = held.within(0..cx.floor().pledge.retained.floor.upto(lane)).collect();
        let own = Some(own.without(self.tried.of(lane))).filter(|own| !own.is_empty())?;
        let holders = better_holders(cx, lane);
        let runs = holders.iter().flat_map(|(_, held)| held.iter()).chain(own.iter());
        let starts: BTreeSet<_> = runs.map(|run| run.start).filter(|&at| own.run_from(at) > at).collect();
        starts.into_iter().find_map(|start| {
            let (witnesses, end) = witnesses_at(cx, lane, &holders, start)?;
            Some((start..end.min(own.run_from(start)), witnesses))
        })
    }

    /// It goes on from the lane's paused run, if that one's proofs still hold. The lane may have another partner since.
    fn run_over_spares(&mut self, cx: &Context, lane: LaneId) -> Option<Run> {
        self.paused.retain(|_, run| run.proofs_hold(cx));
        let from = self.paused.get(&lane).map_or(0, |run| run.proved.end);
        let start =
            cx.disk().spares.iter().find(|it| it.0 == lane)?.1.within(from..Offset::MAX).next()?.start;
        let is_near = |&(node, _): &(NodeId, _)| {
            node.site == cx.me().site && cx.is_active(node) && cx.directory().is_up(node)
        };
        let mut holders: Vec<_> = cx.directory().holders(lane).filter(is_near).collect();
        // A former partner still expects more for a while.
        let began = |held: &Ranges| held.iter().map(|run| run.start).rfind(|&it| it <= start);
        holders.sort_by_key(|&(node, held)| Reverse((node == lane.author(), began(held))));
        let (witnesses, end) = witnesses_at(cx, lane, &holders, start)?;
        let later =
            holders.iter().flat_map(|(_, held)| held.iter()).map(|run| run.start).filter(|&it| it > start);
        let end = later.fold(end.min(cx.cuts().published.as_ref()?.1.upto(lane)), Offset::min);
        let run = Run::new(cx, lane, start..end, witnesses);
        let Some(mut paused) = self.paused.remove(&lane) else { return Some(run) };
        paused.relied_on.extend(&run.witnesses);
        Some(Run { end: run.end, witnesses: run.witnesses, ..paused })
    }

    pub fn tick(&mut self, cx: &mut Context) {
        // The disk may still be deleting.
        self.run.take_if(|run| !matches!(run.step, Step::Releasing) && !run.is_current(cx));
        self.paused.retain(|&lane, _| cx.disk().spares.has(lane));
        if self.due.is_empty() && self.sparing.due(cx.now(), SPARES_EVERY) {
            self.due.extend(cx.disk().spares.iter().map(|(lane, _)| lane));
        }
        if let Some(lane) = self.due.pop_if(|_| self.run.is_none() && cx.is_caught_up() && !cx.is_draining())
        {
            self.run = self.run_over_spares(cx, lane);
            self.read_on(cx);
        }
        if self.run.is_some() || !self.reviewing.due(cx.now(), interval(cx)) {
            return;
        }
        if !is_scarce(cx) || std::mem::replace(&mut self.site, state_of_site(cx)) != self.site {
            self.retry = Default::default();
        }
        if cx.now() >= self.retry.0 {
            let pause = (2 * self.retry.1).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
            (self.tried, self.retry) = (LaneRanges::default(), (cx.now() + pause, pause));
        }
        if !is_scarce(cx) || !cx.is_caught_up() || cx.is_draining() {
            return;
        }
        let found = cx.disk().held.iter().find_map(|(&lane, held)| Some((lane, self.find(cx, lane, held)?)));
        self.run = found.map(|(lane, (range, witnesses))| Run::new(cx, lane, range, witnesses));
        self.read_on(cx);
    }

    /// Goes on from the end of what is proved.
    fn read_on(&mut self, cx: &mut Context) {
        let Some(run) = &mut self.run else { return };
        if run.proved.is_empty() || cx.now() > run.since + PROOF_LASTS {
            (run.proved.start, run.since, run.skipped) = (run.proved.end, cx.now(), Ranges::default());
        }
        let held = cx.disk().held.get(&run.lane).filter(|_| run.proved.end < run.end);
        if let Some(next) = held.and_then(|held| held.within(run.proved.end..run.end).next()) {
            run.skipped.insert(run.proved.end..next.start);
            run.proved.end = next.start;
            run.step = Step::Reading(read(cx, run.lane, run.proved.end));
            run.deadline = cx.now() + PATIENCE;
        } else {
            let run = self.run.take().filter(|run| cx.disk().spares.has(run.lane));
            self.paused.extend(run.map(|run| (run.lane, run)));
            self.reviewing = Every::default();
        }
    }

    pub fn read(&mut self, cx: &mut Context, job: JobId, batches: &[Batch]) {
        if let Some((&asker, _)) = self.proofs.iter().find(|(_, proof)| proof.job == job) {
            return self.check(cx, asker, batches);
        }
        let Some(run) = self.run.as_mut().filter(|run| matches!(run.step, Step::Reading(id) if id == job))
        else {
            return;
        };
        let within = batches.partition_point(|batch| batch.header.end() <= run.end);
        let Some(end) = batches[..within].last().map(|last| last.header.end()) else {
            // A run may end within a batch, but the next must begin with one.
            let unread = cx.disk().run_from(run.lane, run.proved.end);
            self.tried.insert(run.lane, run.proved.end..batches.first().map_or(unread, |it| it.header.end()));
            (self.run, self.reviewing) = Default::default();
            return;
        };
        let mut copy = Holding { lane: run.lane, batches: run.proved.end..end, data: Ranges::default() };
        batches[..within]
            .iter()
            .for_each(|batch| batch.remains().ranges.iter().for_each(|it| copy.data.insert(it)));
        run.step = Step::Proving { id: job, end, awaited: run.witnesses.clone() };
        for &witness in &run.witnesses {
            cx.send(witness, Message::Sweep(Sweep::Prove { id: job, copy: copy.clone() }));
        }
    }

    pub fn proved(&mut self, cx: &mut Context, witness: NodeId, answered: u64, is_whole: bool) {
        let Some(run) = self.run.as_mut().filter(|run| run.is_current(cx)) else { return };
        let Step::Proving { id, end, awaited } = &mut run.step else { return };
        if *id != answered || !awaited.remove(&witness) || (is_whole && !awaited.is_empty()) {
            return;
        }
        run.failures = if is_whole { 0 } else { run.failures + 1 };
        if (1..SPARE_TRIES).contains(&run.failures) && cx.disk().spares.has(run.lane) {
            run.end = run.proved.end;
            return self.read_on(cx);
        }
        self.tried.insert(run.lane, run.proved.end..*end);
        run.proved.end = *end;
        if is_whole && run.has_proved_all(cx) {
            run.step = Step::Releasing;
            cx.disk_mut().giving_up = Some((run.lane, run.proved.clone()));
            cx.submit(Job::Release { lane: run.lane, range: run.proved.clone() });
        } else {
            run.proved.start = run.proved.end;
            self.read_on(cx);
        }
    }

    pub fn released(&mut self, cx: &mut Context, ranges: &Ranges) {
        cx.disk_mut().giving_up = None;
        if let Some(run) = self.run.as_mut().filter(|_| !ranges.is_empty()) {
            (run.proved.start, run.since) = (ranges.end(), cx.now());
        }
        self.read_on(cx);
    }

    /// Another node asks for proof.
    pub fn asked(&mut self, cx: &mut Context, asker: NodeId, id: u64, copy: Holding) {
        if self.keeps(cx, copy.lane, &copy.batches) {
            let (job, whole) = (read(cx, copy.lane, copy.batches.start), copy.batches.clone());
            self.proofs.insert(asker, Proof { id, rest: copy, whole, job });
        } else {
            cx.send(asker, Message::Sweep(Sweep::Proved { id, is_whole: false }));
        }
    }

    fn keeps(&self, cx: &Context, lane: LaneId, range: &Range<Offset>) -> bool {
        let is_giving_up = self.run.as_ref().is_some_and(|run| run.lane == lane);
        !is_giving_up
            && cx.is_caught_up()
            && !cx.is_draining()
            && !cx.is_closed()
            && has_copy(cx, lane, range)
    }

    fn check(&mut self, cx: &mut Context, asker: NodeId, batches: &[Batch]) {
        let Some(mut proof) = self.proofs.remove(&asker) else { return };
        let Holding { lane, batches: rest, data } = &mut proof.rest;
        // A paused run may rely on the copy that the asker gives up.
        self.paused.remove(lane);
        let has_all = |batch: &Batch| {
            data.within(batch.header.data()).collect::<Ranges>().without(&batch.remains().ranges).is_empty()
        };
        let is_whole =
            !batches.is_empty() && batches.iter().all(has_all) && self.keeps(cx, *lane, &proof.whole);
        rest.start = batches.last().map_or(rest.start, |last| last.header.end());
        if is_whole && rest.start < rest.end {
            proof.job = read(cx, *lane, rest.start);
            self.proofs.insert(asker, proof);
        } else {
            cx.send(asker, Message::Sweep(Sweep::Proved { id: proof.id, is_whole }));
        }
    }
}

impl Run {
    /// [`Surplus::read_on`] takes its first step.
    fn new(
        cx: &Context,
        lane: LaneId,
        Range { start, end }: Range<Offset>,
        witnesses: BTreeSet<NodeId>,
    ) -> Self {
        Self {
            lane,
            proved: start..start,
            skipped: Ranges::default(),
            since: cx.now(),
            end,
            relied_on: witnesses.clone(),
            failures: 0,
            witnesses,
            site: state_of_site(cx),
            step: Step::Releasing,
            deadline: cx.now(),
        }
    }

    /// Whether the disk still has, of the proved range, just what the witnesses were asked about.
    fn has_proved_all(&self, cx: &Context) -> bool {
        let writing = cx.disk().writing().filter(|(lane, _)| *lane == self.lane).map(|(_, range)| range);
        let mut present = cx.disk().held.get(&self.lane).into_iter().flat_map(Ranges::iter).chain(writing);
        self.skipped.gaps(self.proved.clone()).iter().all(|range| has_copy(cx, self.lane, &range))
            && present.all(|range| self.skipped.bytes_within(range) == 0)
    }

    fn is_current(&self, cx: &Context) -> bool {
        cx.now() < self.deadline && self.proofs_hold(cx)
    }

    fn proofs_hold(&self, cx: &Context) -> bool {
        self.site == state_of_site(cx) && self.relied_on.iter().all(|&node| cx.directory().is_up(node))
    }
}
