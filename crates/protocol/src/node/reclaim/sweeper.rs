//! A holder's side of sweeps. The shards count the bytes in use in each of its regions, and list them
//! only where that count or what it holds has changed. The disk frees the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use plait_model::disk::{Job, JobId, Unnamed};
use plait_model::usage::{Judged, Listed, Region, Survey};
use plait_model::{LaneId, NodeId, Offset, Retained, ShardId};

use super::{differ, interval};
use crate::node::context::Context;
use crate::wire::peer::{Channel, Message};
use crate::wire::sweep::{Finding, Question, Sweep};
use crate::{Now, ms};

/// Regions whose blocks one sweep lists.
const MOST_LISTED: usize = 256;
/// A region is listed again when its count has changed by one part in this many.
const CHANGE: u64 = 64;
/// And after this long in any case, since a copy and a delete can cancel out in the count.
const LIST_AGAIN_AFTER: Duration = ms(86_400_000);
/// Sweeps are urgent while less than one part in this many of the disk is free.
const SCARCE: u64 = 3;
/// A file that is still partly in use is rewritten at most once in this time, or in four windows.
const MOST_PATIENCE: Duration = ms(30_000);
/// A sweep is given up when a replica has not answered this many reminders.
const MOST_SILENCES: u32 = 3;

/// A region as it was when the disk was last told of it.
struct Settled {
    held: u64,
    used: u64,
    at: Now,
}

/// The shards' answers about one region, so far.
struct Tally {
    /// The bytes held below the floor.
    held: u64,
    used: u64,
    /// `None` if a shard has blocks that it did not list.
    blocks: Option<Vec<Listed>>,
}

struct Asking {
    question: Arc<Question>,
    retained: Arc<Retained>,
    /// The shards that have yet to answer, whom to ask, and the reminders since it was last heard.
    awaited: BTreeMap<ShardId, (NodeId, u32)>,
    tallies: BTreeMap<Region, Tally>,
    /// No answer has gone by a lower floor than the question's.
    exact: bool,
}

#[derive(Default)]
pub struct Sweeper {
    asking: Option<Asking>,
    freeing: Option<JobId>,
    settled: BTreeMap<Region, Settled>,
    /// What the last sweep that was complete and exact went by.
    retained: Arc<Retained>,
    /// The last region that was listed. The next sweep goes on from there, so that each has its turn.
    cursor: Option<Region>,
    next: Now,
}

impl Sweeper {
    pub fn tick(&mut self, cx: &mut Context) {
        if cx.now < self.next || self.freeing.is_some() {
            return;
        }
        self.next = cx.now + interval(cx);
        self.asking.take_if(|asking| asking.awaited.values().any(|&(_, silences)| silences > MOST_SILENCES));
        self.asking = self.asking.take().or_else(|| self.begin(cx));
        let Some(Asking { question, awaited, .. }) = &mut self.asking else { return };
        for (&shard, (replica, silences)) in awaited {
            *silences += 1;
            cx.send_on(*replica, Channel::Bulk, Message::Sweep(Sweep::Ask(shard, question.clone())));
        }
    }

    /// `None` if nothing can have died, or a shard has no replica to ask.
    fn begin(&mut self, cx: &mut Context) -> Option<Asking> {
        let retained = cx.retained().clone();
        let mut tallies = BTreeMap::new();
        for (&lane, held) in &cx.disk.held {
            let below_floor = held.within(0..retained.floor.upto(lane));
            for (region, part) in below_floor.flat_map(|range| Region::split(lane, range)) {
                let empty = Tally { held: 0, used: 0, blocks: Some(Vec::new()) };
                tallies.entry(region).or_insert(empty).held += part.end - part.start;
            }
        }
        self.settled.retain(|region, settled| {
            tallies.get(region).is_some_and(|now| now.held == settled.held)
                && cx.now < settled.at + LIST_AGAIN_AFTER
        });
        let mut due: Vec<_> =
            tallies.keys().copied().filter(|region| !self.settled.contains_key(region)).collect();
        if tallies.is_empty() || (due.is_empty() && !differ(&retained, &self.retained)) {
            return None;
        }
        let passed = due.partition_point(|&region| Some(region) <= self.cursor);
        due.rotate_left(passed);
        due.truncate(MOST_LISTED);
        self.cursor = due.last().copied();

        let layout = cx.directory.layout(cx.site().shards);
        let choose = |shard| {
            let ready = cx.directory.replicas(shard).iter().filter(|(_, ready)| *ready);
            let ready: Vec<_> = ready.map(|&(node, _)| node).collect();
            Some((shard, (cx.pick(&ready)?, 0)))
        };
        let awaited = ShardId::all(layout).map(choose).collect::<Option<_>>()?;
        let (lanes, listed) = (tallies.keys().map(|region| region.lane).collect(), BTreeSet::from_iter(due));
        let urgent = cx.disk.space().free < cx.disk.space().total / SCARCE;
        let (floor, horizon) = (retained.floor.clone(), retained.horizon.clone());
        let question = Arc::new(Question { id: cx.next_id(), floor, horizon, lanes, listed, urgent });
        Some(Asking { question, retained, awaited, tallies, exact: true })
    }

    pub fn answered(&mut self, cx: &mut Context, id: u64, shard: ShardId, finding: Finding) {
        let Some(asking) = self.asking.as_mut().filter(|asking| asking.question.id == id) else { return };
        let Some((_, silences)) = asking.awaited.get_mut(&shard) else { return };
        match finding {
            Finding::Pending => *silences = 0,
            Finding::Unable => self.asking = None,
            Finding::Found { survey, exact } => {
                asking.exact &= exact;
                asking.awaited.remove(&shard);
                asking.add(survey);
            }
        }
        if let Some(asking) = self.asking.take_if(|asking| asking.awaited.is_empty()) {
            self.conclude(cx, asking);
        }
    }

    fn conclude(&mut self, cx: &mut Context, Asking { question, retained, tallies, exact, .. }: Asking) {
        if exact {
            self.retained = retained;
        }
        let patience =
            if question.urgent { Duration::ZERO } else { MOST_PATIENCE.min(cx.floor.retention * 4) };
        let mut lanes: Vec<Unnamed> = Vec::new();
        for (region, Tally { held, used, blocks }) in tallies {
            let is_same = |settled: &Settled| settled.used.abs_diff(used) <= settled.used / CHANGE;
            if self.settled.get(&region).is_some_and(is_same) {
                continue;
            }
            let Some(blocks) = blocks else {
                self.settled.remove(&region);
                continue;
            };
            self.settled.insert(region, Settled { held, used, at: cx.now });
            let (lane, young) = (region.lane, question.floor.upto(region.lane));
            let new = || Unnamed { lane, ranges: Judged::default(), young, patience };
            let mut unnamed = lanes.pop_if(|last| last.lane == lane).unwrap_or_else(new);
            unnamed.ranges.0.push((region.range().start..region.range().end.min(young), blocks));
            lanes.push(unnamed);
        }
        if !lanes.is_empty() {
            let id = *self.freeing.insert(cx.next_id());
            cx.submit(Job::Free { id, lanes });
        }
    }

    pub fn freed(&mut self, id: JobId, put_off: Vec<(LaneId, Range<Offset>)>) {
        self.freeing.take_if(|freeing| *freeing == id);
        put_off.into_iter().for_each(|(lane, range)| self.unsettle(lane, range));
    }

    /// Has the next sweeps look at this range again.
    pub fn unsettle(&mut self, lane: LaneId, range: Range<Offset>) {
        for (region, _) in Region::split(lane, range) {
            self.settled.remove(&region);
        }
    }
}

impl Asking {
    fn add(&mut self, survey: Survey) {
        for (region, usage) in survey {
            let Some(tally) = self.tallies.get_mut(&region) else { continue };
            tally.used += usage.bytes;
            match (&mut tally.blocks, usage.ranges) {
                (Some(blocks), Some(ranges)) => blocks.push(ranges),
                (blocks, _) => *blocks = None,
            }
        }
    }
}
