//! A holder's side of sweeps. The shards count the bytes in use in each of its regions, and list them
//! only where that count or what it holds has changed. The disk frees the rest, and finds what it lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use plait_model::archived::Archived;
use plait_model::disk::{Job, JobId, Lack, Stock, Unnamed};
use plait_model::ranges::LaneRanges;
use plait_model::topology::Topology;
use plait_model::usage::{Judged, Listed, Region, Survey};
use plait_model::{Cut, LaneId, NodeId, Offset, Ranges, ShardId};
use plait_protocol::wire::floor::{Checked, Revision};
use plait_protocol::wire::peer::{Channel, Message};
use plait_protocol::wire::sweep::{Finding, Haste, Question, Sweep};
use plait_protocol::{Now, ms};

use super::refill::{self, Seeker};
use super::{differ, interval, is_scarce, shortage};
use crate::state::context::Context;

/// Regions whose blocks one sweep lists.
const MOST_LISTED: usize = 256;
/// A node report lists whole batches in place of more ranges than this.
const MOST_SOUGHT: usize = 64 << 10;
/// A region is listed again when its count has changed by one part in this many.
const CHANGE: u64 = 64;
/// And after this long in any case, since a copy and a delete can cancel out in the count.
const LIST_AGAIN_AFTER: Duration = ms(86_400_000);
/// A file that is still partly in use is rewritten at most once in this time, or in four windows.
const MOST_PATIENCE: Duration = ms(30_000);
/// A sweep is given up when a replica has not answered this many reminders.
const MOST_SILENCES: u32 = 3;

/// The time between sweeps, and between reminders, while something waits for them.
const HURRIED: Duration = ms(200);

/// The bytes that records name in a region. A block counts once for each.
#[derive(Clone, Copy, Default)]
struct Used {
    all: u64,
    /// Without those that are archived.
    needed: u64,
}

impl Used {
    fn is_close_to(self, now: Used) -> bool {
        [(self.all, now.all), (self.needed, now.needed)]
            .iter()
            .all(|&(then, now)| then.abs_diff(now) <= then / CHANGE)
    }
}

/// A region as it was when the disk was last told of it.
struct Settled {
    held: u64,
    used: Used,
    at: Now,
}

/// The shards' answers about one region, so far.
struct Tally {
    /// The bytes held below the floor.
    held: u64,
    used: Used,
    /// `None` if a shard has blocks that it did not list.
    blocks: Option<Vec<Listed>>,
    archived: Vec<Archived>,
    /// A record that the last sweep had not met may name a block that has been freed here.
    is_named_anew: bool,
    /// A record that is lost, or that a retired site left stranded, may name it. Only some replicas have those,
    /// so their counts say nothing of what has died.
    is_named_by_a_loss: bool,
}

#[derive(Default)]
struct Reminders {
    all: u32,
    /// Since a replica last said that it is working on the question.
    silent: u32,
}

struct Asking {
    question: Arc<Question>,
    revision: Arc<Revision>,
    /// The holder knows what the records up to here name.
    since: Arc<Cut>,
    /// The shards that have yet to answer, and whom to ask.
    awaited: BTreeMap<ShardId, (NodeId, Reminders)>,
    tallies: BTreeMap<Region, Tally>,
    /// What the revision's cut shows in the regions where the holder may lack bytes, while all shards have said.
    shown: BTreeMap<Region, Vec<Listed>>,
    /// No answer has gone by an earlier revision than the holder's.
    exact: bool,
}

/// A sweep that the disk is working on.
struct Freeing {
    job: JobId,
    revision: Arc<Revision>,
    checked: LaneRanges,
    shown: BTreeMap<Region, Vec<Listed>>,
}

#[derive(Default)]
pub struct Sweeper {
    asking: Option<Asking>,
    freeing: Option<Freeing>,
    pub seeker: Seeker,
    settled: BTreeMap<Region, Settled>,
    /// What was spared when those were settled.
    spared: Arc<Cut>,
    /// What the last sweep went by, and the last that was exact and could free.
    swept: Option<Arc<Revision>>,
    freed_by: Option<Arc<Revision>>,
    /// The floor at the node's start, or of its last sweep. The checked copies are whole above it.
    floor: Arc<Cut>,
    /// The regions that were named anew in the last answers, and whether those lacked their lists.
    named_anew: BTreeSet<Region>,
    asks_again: bool,
    /// The last region that was listed. The next sweep goes on from there, so that each has its turn.
    cursor: Option<Region>,
    asked: Option<Now>,
}

fn regions_of(ranges: &LaneRanges) -> impl Iterator<Item = Region> {
    ranges.iter().flat_map(|(lane, range)| Region::split(lane, range)).map(|(region, _)| region)
}

/// Where the disk has all that is `shown`, given that it is `lacking` nothing else of what it has `checked`.
fn sufficient(
    cx: &Context,
    shown: BTreeMap<Region, Vec<Listed>>,
    checked: &LaneRanges,
    lacking: &[Lack],
) -> LaneRanges {
    let (mut sufficient, mut unshown) = (LaneRanges::default(), LaneRanges::default());
    for (region @ Region { lane, .. }, lists) in shown {
        let unused = Judged(vec![(region.range(), lists)]).unused();
        let judged = if unused.covers(&region.range()) { &unused } else { checked.of(lane) };
        sufficient.extend(judged.within(region.range()).map(|range| (lane, range)));
        unshown.extend(unused.iter().map(|range| (lane, range)));
    }
    for lack in lacking {
        let needed = lack.bytes.without(&unshown.of(lack.lane).within(lack.batches.clone()).collect());
        if needed.iter().all(|range| cx.disk().compaction.gone.of(lack.lane).covers(&range)) {
            needed.iter().for_each(|range| sufficient.remove(lack.lane, range));
        } else {
            sufficient.remove(lack.lane, lack.batches.clone());
        }
    }
    sufficient.without(&cx.disk().compaction.unchecked)
}

impl Sweeper {
    pub fn new(cx: &Context) -> Self {
        Self { floor: cx.floor().pledge.retained.floor.clone(), ..Self::default() }
    }

    /// What the cutter of this term may count on.
    pub fn checked(&self, cx: &Context, term: u64) -> Checked {
        let (asking, freeing) =
            (self.asking.as_ref().map(|it| &it.revision), self.freeing.as_ref().map(|it| &it.revision));
        let mut in_use =
            freeing.into_iter().chain(asking).chain(&cx.floor().revision).chain(&cx.floor().latest);
        if !in_use.clone().all(|revision| revision.term == term) {
            Checked::No
        } else if !cx.disk().compaction.is_compacted {
            Checked::Whole(in_use.next().map_or(0, |revision| revision.id))
        } else {
            self.swept.as_ref().filter(|it| it.term == term).map_or(Checked::No, |it| Checked::Swept(it.id))
        }
    }

    pub fn tick(&mut self, cx: &mut Context) {
        self.seeker.tick(cx);
        let revision = cx.floor().revision.clone().filter(|_| cx.is_caught_up());
        self.asking.take_if(|asking| revision.as_ref().is_none_or(|it| it.term != asking.revision.term));
        // The copies that a revived snapshot puts in doubt are checked only by a revision that keeps it.
        let is_outdated =
            |it: &Revision| cx.floor().latest.as_ref().is_some_and(|latest| latest.oldest > it.id);
        let is_idle = self.freeing.is_none() && self.seeker.is_idle(cx.now());
        let Some(revision) = revision.filter(|it| is_idle && !is_outdated(it)) else { return };
        let is_hurried = cx.floor().is_awaited || self.asks_again || self.seeker.has_news;
        if self.asked.is_some_and(|at| cx.now() < at + if is_hurried { HURRIED } else { interval(cx) }) {
            return;
        }
        self.asked = Some(cx.now());
        let haste = match () {
            () if is_hurried => Haste::Awaited,
            () if is_scarce(cx) || !cx.disk().compaction.in_doubt().is_empty() => Haste::Scarce,
            () => Haste::None,
        };
        self.asking.take_if(|asking| {
            asking.awaited.values().any(|(_, reminders)| reminders.silent > MOST_SILENCES)
                || asking.question.haste < haste
        });
        self.asking = self.asking.take().or_else(|| self.begin(cx, revision, haste));
        let Some(Asking { question, awaited, .. }) = &mut self.asking else { return };
        for (&shard, (first, reminders)) in awaited {
            reminders.silent += 1;
            reminders.all += 1;
            // Nothing that waits should wait for one slow replica.
            let others =
                cx.directory().replicas(shard).iter().filter(|&&(node, ready)| ready && node != *first);
            let others = others.filter(|_| haste > Haste::None && reminders.all > 2).map(|&(node, _)| node);
            for replica in others.chain([*first]).collect::<Vec<_>>() {
                cx.send_on(replica, Channel::Bulk, Message::Sweep(Sweep::Ask(shard, question.clone())));
            }
        }
    }

    /// The regions to list, those that count for no flush first.
    fn due(&mut self, cx: &Context, revision: &Revision, tallies: &BTreeMap<Region, Tally>) -> Vec<Region> {
        let compaction = &cx.disk().compaction;
        self.settled.retain(|region, settled| {
            tallies.get(region).is_some_and(|now| now.held == settled.held)
                && cx.now() < settled.at + LIST_AGAIN_AFTER
                && !compaction.archive.is_passed(*region, &revision.history.reach)
        });
        let mut doubtful = self.named_anew.clone();
        doubtful.extend(regions_of(&compaction.lacks()));
        let incomplete: BTreeSet<_> = regions_of(&compaction.archived_sought).collect();
        let is_unsettled = |region: &Region| {
            incomplete.contains(region) || (cx.may_free(revision) && !self.settled.contains_key(region))
        };
        let mut due: Vec<_> =
            tallies.keys().copied().filter(|it| doubtful.contains(it) || is_unsettled(it)).collect();
        due.sort_by_key(|&region| (!doubtful.contains(&region), Some(region) <= self.cursor));
        due.truncate(MOST_LISTED);
        self.cursor = due.last().copied();
        due
    }

    /// `None` if there is nothing to free or to check, or a shard has no replica to ask.
    fn begin(&mut self, cx: &mut Context, revision: Arc<Revision>, haste: Haste) -> Option<Asking> {
        let (retained, mut tallies) = (&revision.retained, BTreeMap::new());
        if cx.may_free(&revision) && self.spared != revision.permit.spared {
            (self.spared, self.settled) = (revision.permit.spared.clone(), BTreeMap::new());
        }
        for (&lane, held) in &cx.disk().held {
            let below_floor = held.within(0..retained.floor.upto(lane));
            for (region, part) in below_floor.flat_map(|range| Region::split(lane, range)) {
                let empty = Tally {
                    held: 0,
                    used: Used::default(),
                    blocks: Some(Vec::new()),
                    archived: Vec::new(),
                    is_named_anew: false,
                    is_named_by_a_loss: false,
                };
                tallies.entry(region).or_insert(empty).held += part.end - part.start;
            }
        }
        cx.disk_mut().compaction.archive.keep_only(|region| tallies.contains_key(region));
        let (due, compaction) = (self.due(cx, &revision, &tallies), &cx.disk().compaction);
        let swept = self.swept.as_ref().filter(|it| it.term == revision.term).map(|it| it.id);
        let has_deaths = self.freed_by.as_ref().is_none_or(|last| differ(&revision, last));
        let has_work = (cx.may_free(&revision)
            && (has_deaths || tallies.len() > self.settled.len())
            && !tallies.is_empty())
            || !compaction.in_doubt().is_empty()
            || !compaction.gone.is_empty()
            || !compaction.archived_sought.is_empty()
            || (compaction.is_compacted && swept != Some(revision.id));
        if !has_work {
            self.asks_again = false;
            return None;
        }
        // An earlier revision than any that a copy was compacted by would name blocks that are rightly gone.
        let has_new_copies = cx.disk_mut().compaction.begin_check();
        let earliest = swept.filter(|_| !has_new_copies).unwrap_or(revision.id).max(revision.oldest);

        let layout = cx.directory().layout(cx.site().shards);
        let choose = |shard| {
            let ready = cx.directory().replicas(shard).iter().filter(|(_, ready)| *ready);
            let ready: Vec<_> = ready.map(|&(node, _)| node).collect();
            Some((shard, (cx.pick(&ready)?, Reminders::default())))
        };
        let awaited = ShardId::all(layout).map(choose).collect::<Option<_>>()?;
        let lacks = revision.shown.as_ref().map(|_| cx.disk().compaction.lacks()).unwrap_or_default();
        let shown: BTreeMap<_, _> = regions_of(&lacks).map(|region| (region, Vec::new())).collect();
        let above_floor = shown.keys().filter(|region| !tallies.contains_key(region)).take(MOST_LISTED);
        let question = Arc::new(Question {
            id: cx.next_id(),
            term: revision.term,
            revisions: earliest..=revision.id,
            losses: cx.topology().lost.len(),
            lanes: tallies.keys().chain(shown.keys()).map(|region| region.lane).collect(),
            listed: due.into_iter().chain(above_floor.copied()).collect(),
            asks_what_shows: !shown.is_empty(),
            haste,
        });
        Some(Asking {
            question,
            revision,
            since: cx.disk().compaction.horizon.clone(),
            awaited,
            tallies,
            shown,
            exact: true,
        })
    }

    pub fn answered(&mut self, cx: &mut Context, id: u64, shard: ShardId, finding: Finding) {
        let Some(asking) = self.asking.as_mut().filter(|asking| asking.question.id == id) else { return };
        let Some((_, reminders)) = asking.awaited.get_mut(&shard) else { return };
        match finding {
            Finding::Pending => reminders.silent = 0,
            Finding::Unable => self.asking = None,
            Finding::Found { survey, exact } => {
                asking.exact &= exact;
                asking.awaited.remove(&shard);
                asking.add(survey, cx.topology());
            }
        }
        let Some(asking) = self.asking.take_if(|asking| asking.awaited.is_empty()) else { return };
        let is_compacted = |region: &Region| {
            cx.disk().compaction.is_compacted && region.range().start < self.floor.upto(region.lane)
        };
        let is_further = !asking.since.reaches(&asking.revision.retained.horizon);
        let anew = asking
            .tallies
            .iter()
            .filter(|(region, it)| it.is_named_anew && is_further && is_compacted(region));
        self.named_anew = anew.map(|(&region, _)| region).collect();
        // A second question, with those lists, spares the flushes a wait for the next sweep.
        self.asks_again = !self.asks_again && !self.named_anew.is_subset(&asking.question.listed);
        if !self.asks_again {
            self.conclude(cx, asking);
        }
    }

    fn conclude(&mut self, cx: &mut Context, asking: Asking) {
        let Asking { question, revision, tallies, shown, exact, .. } = asking;
        let (floor, permitted) = (&revision.retained.floor, cx.may_free(&revision));
        assert!(
            cx.is_caught_up() && cx.floor().pledge.retained.floor.covers(floor),
            "a node frees only below its floor"
        );
        assert!(revision.retained.horizon.reaches(floor), "the shards have every record below the floor");
        let has_deaths = self.freed_by.as_ref().is_none_or(|last| differ(&revision, last));
        if exact && permitted {
            self.freed_by = Some(revision.clone());
        }
        let patience =
            if is_scarce(cx) { Duration::ZERO } else { MOST_PATIENCE.min(cx.floor().retention * 4) };
        let (mut lanes, in_doubt) = (BTreeMap::<LaneId, Unnamed>::new(), cx.disk().compaction.in_doubt());
        let new = |lane| {
            let (ranges, checked, refills) = (Judged::default(), Ranges::default(), Vec::new());
            let spared = revision.permit.spared.upto(lane);
            Unnamed {
                lane,
                ranges,
                archived: BTreeMap::new(),
                spared,
                young: floor.upto(lane),
                patience,
                checked,
                refills,
            }
        };
        for (region, Tally { held, used, blocks, archived, is_named_by_a_loss, .. }) in tallies {
            let (lane, Range { start, end }) = (region.lane, region.range());
            let compacted = start..end.min(self.floor.upto(lane));
            let is_named_anew = self.named_anew.contains(&region);
            let is_settled = self.settled.get(&region).is_some_and(|it| it.used.is_close_to(used))
                && !(is_named_by_a_loss && has_deaths && is_scarce(cx));
            // A region that nothing names has an empty list, asked for or not.
            let Some(blocks) =
                blocks.filter(|_| question.listed.contains(&region) || (permitted && !is_settled))
            else {
                if !is_settled {
                    self.settled.remove(&region);
                }
                let held =
                    cx.disk().held.get(&lane).filter(|_| is_named_anew).map(|held| held.within(compacted));
                let held: Vec<_> = held.into_iter().flatten().map(|range| (lane, range)).collect();
                cx.disk_mut().compaction.unchecked.extend(held);
                continue;
            };
            if permitted {
                self.settled.insert(region, Settled { held, used, at: cx.now() });
            }
            let (unnamed, stretch) =
                (lanes.entry(lane).or_insert_with(|| new(lane)), start..end.min(floor.upto(lane)));
            let is_doubted = [&in_doubt, &cx.disk().compaction.gone]
                .iter()
                .any(|it| it.of(lane).bytes_within(stretch.clone()) > 0);
            if is_named_anew || is_doubted {
                unnamed.checked.insert(stretch.clone());
            }
            unnamed.ranges.0.push((stretch, blocks));
            unnamed.archived.insert(region, archived);
        }
        // Above the floor a copy should have all of its data.
        for (lane, range) in in_doubt.iter().chain(cx.disk().compaction.gone.iter()) {
            if range.end > floor.upto(lane) {
                lanes
                    .entry(lane)
                    .or_insert_with(|| new(lane))
                    .checked
                    .insert(range.start.max(floor.upto(lane))..range.end);
            }
        }
        for (lane, refills) in self.seeker.take_found(cx) {
            // They may have died while they were on their way.
            refills.iter().for_each(|batch| self.unsettle(lane, batch.header.start..batch.header.end()));
            lanes.entry(lane).or_insert_with(|| new(lane)).refills = refills;
        }
        // Copies that came after the question may have been compacted by a later floor.
        let later = &cx.disk().compaction.unchecked;
        let mut checked = LaneRanges::default();
        for Unnamed { lane, checked: stretches, .. } in lanes.values_mut() {
            let held = cx.disk().held.get(lane).cloned().unwrap_or_default().without(later.of(*lane));
            *stretches = stretches.iter().flat_map(|stretch| held.within(stretch)).collect();
            checked.extend(stretches.iter().map(|range| (*lane, range)));
        }
        let job = cx.next_id();
        cx.submit(Job::Free { id: job, lanes: lanes.into_values().collect(), permitted });
        // An earlier revision's cut may have shown less.
        let shown = if exact { shown } else { BTreeMap::new() };
        self.freeing = Some(Freeing { job, revision, checked, shown });
    }

    /// `total` is how much the disk has freed of all that it holds.
    pub fn freed(
        &mut self,
        cx: &mut Context,
        id: JobId,
        put_off: Vec<(LaneId, Range<Offset>)>,
        (total, mut lacking, stock): (u64, Vec<Lack>, Stock),
    ) {
        cx.disk_mut().freed = total;
        let Some(Freeing { revision, checked, shown, .. }) = self.freeing.take_if(|it| it.job == id) else {
            return;
        };
        let (may_free, lasts) = (cx.may_free(&revision), cx.now() + interval(cx) * 4);
        let has_room = !cx.disk().is_full();
        let archived = cx.disk_mut().compaction.review_archived(&stock, has_room);
        cx.disk_mut().compaction.archive.note(stock.amounts, may_free, lasts);
        shortage::review(cx);
        put_off.into_iter().for_each(|(lane, range)| self.unsettle(lane, range));
        let open = || lacking.iter().filter(|it| !refill::is_gone(cx, it));
        let metadata_only: LaneRanges = open().map(|it| (it.lane, it.batches.clone())).collect();
        // Data that passes for lacked supersedes nothing, so the index would name older versions that are rightly freed.
        let bare: LaneRanges = open().flat_map(|it| it.bare.iter().map(|range| (it.lane, range))).collect();
        let sought = if bare.iter().count() <= MOST_SOUGHT { bare } else { metadata_only.clone() };
        let absent: LaneRanges =
            lacking.iter().flat_map(|it| it.bytes.iter().map(|range| (it.lane, range))).collect();
        let sufficient = sufficient(cx, shown, &checked, &lacking);
        let compaction = &mut cx.disk_mut().compaction;
        compaction.sought = std::mem::take(&mut compaction.sought).without(&checked);
        compaction.sought.extend(sought.iter());
        compaction.metadata_only = metadata_only;
        compaction.gone = std::mem::take(&mut compaction.gone).without(&checked.clone().without(&absent));
        compaction.checking = std::mem::take(&mut compaction.checking).without(&checked);
        compaction.excused = compaction.lacks().without(&compaction.lacks().without(&sufficient));
        compaction.horizon = revision.retained.horizon.clone();
        compaction.is_compacted |= total > 0;
        if compaction.is_compacted {
            cx.save_pledge();
        }
        (self.floor, self.swept) = (revision.retained.floor.clone(), Some(revision));
        lacking.extend(archived);
        self.seeker.seek(cx, lacking);
    }

    /// Has the next sweeps look at this range again.
    pub fn unsettle(&mut self, lane: LaneId, range: Range<Offset>) {
        for (region, _) in Region::split(lane, range) {
            self.settled.remove(&region);
        }
    }
}

impl Asking {
    fn add(&mut self, survey: Survey, topology: &Topology) {
        let floor = &self.revision.retained.floor;
        let may_be_lost = |(&lane, &end): (&LaneId, &Offset)| {
            let is_retired = topology.site(lane.author().site).is_some_and(|site| site.retired);
            (is_retired && end > floor.upto(lane)) || topology.lost.iter().any(|it| it.lane == lane)
        };
        for (region, usage) in survey {
            match usage.shown {
                Some(list) => self.shown.get_mut(&region).into_iter().for_each(|it| it.push(list.clone())),
                None => _ = self.shown.remove(&region),
            }
            let Some(tally) = self.tallies.get_mut(&region) else { continue };
            tally.used.all += usage.bytes;
            tally.used.needed += usage.bytes.saturating_sub(usage.archived_bytes);
            tally.archived.extend(usage.archived);
            tally.is_named_by_a_loss |= usage.named_by.iter().any(may_be_lost);
            tally.is_named_anew |= usage.named_by.iter().any(|(&lane, &end)| end > self.since.upto(lane));
            match (&mut tally.blocks, usage.ranges) {
                (Some(blocks), Some(ranges)) => blocks.push(ranges),
                (blocks, _) => *blocks = None,
            }
        }
    }
}
