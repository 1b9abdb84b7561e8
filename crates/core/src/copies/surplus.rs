//! Gives up copies that the site has too many of, as after a repair for a node that then came back.
//!
//! A node whose disk is scarce does so below the floor, and only once enough other machines have each read and verified
//! every byte that it has there. No node proves a copy of a lane while it is giving up some of that lane. So of all that
//! give up a range, the last to begin has witnesses that keep it.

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
    /// What has been proved without a gap, and since when. The next step begins at its end.
    proved: Range<Offset>,
    since: Now,
    end: Offset,
    witnesses: BTreeSet<NodeId>,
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
    cx.disk().holds(lane, range) && !cx.disk().thinning.may_lack(lane, range)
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

impl Surplus {
    /// The first range of the lane that the directory shows on enough better holders, and those.
    fn find(&self, cx: &Context, lane: LaneId, held: &Ranges) -> Option<(Range<Offset>, BTreeSet<NodeId>)> {
        let own: Ranges = held.within(0..cx.floor().pledge.retained.floor.upto(lane)).collect();
        let own = Some(own.without(self.tried.of(lane))).filter(|own| !own.is_empty())?;
        let (holders, copies) = (better_holders(cx, lane), cx.copies_due(lane));
        let runs = holders.iter().flat_map(|(_, held)| held.iter()).chain(own.iter());
        let starts: BTreeSet<_> = runs.map(|run| run.start).filter(|&at| own.run_from(at) > at).collect();
        starts.into_iter().find_map(|start| {
            let mut machines = BTreeSet::from([cx.machine(cx.me())]);
            let counts = |(node, held): &&(NodeId, &Ranges)| {
                held.run_from(start) > start && machines.insert(cx.machine(*node))
            };
            let witnesses: Vec<_> = holders.iter().filter(counts).take(copies).collect();
            let end = witnesses.iter().map(|(_, held)| held.run_from(start)).min()?.min(own.run_from(start));
            (witnesses.len() == copies).then(|| (start..end, witnesses.iter().map(|it| it.0).collect()))
        })
    }

    pub fn tick(&mut self, cx: &mut Context) {
        // The disk may still be deleting.
        self.run.take_if(|run| !matches!(run.step, Step::Releasing) && !run.is_current(cx));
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
        self.run = found.map(|(lane, (Range { start, end }, witnesses))| Run {
            lane,
            proved: start..start,
            since: cx.now(),
            end,
            witnesses,
            site: state_of_site(cx),
            step: Step::Reading(read(cx, lane, start)),
            deadline: cx.now() + PATIENCE,
        });
    }

    /// Goes on from the end of what is proved.
    fn read_on(&mut self, cx: &mut Context) {
        let Some(run) = &mut self.run else { return };
        if run.proved.is_empty() || cx.now() > run.since + PROOF_LASTS {
            (run.proved.start, run.since) = (run.proved.end, cx.now());
        }
        if run.proved.end < run.end && cx.disk().run_from(run.lane, run.proved.end) > run.proved.end {
            run.step = Step::Reading(read(cx, run.lane, run.proved.end));
            run.deadline = cx.now() + PATIENCE;
        } else {
            (self.run, self.reviewing) = Default::default();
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
        self.tried.insert(run.lane, run.proved.end..*end);
        run.proved.end = *end;
        if is_whole && has_copy(cx, run.lane, &run.proved) {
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
    fn is_current(&self, cx: &Context) -> bool {
        cx.now() < self.deadline
            && self.site == state_of_site(cx)
            && self.witnesses.iter().all(|&node| cx.directory().is_up(node))
    }
}
