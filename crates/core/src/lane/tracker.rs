//! Tracks what the sealed chunks of one lane still need before a cut may take them.
//!
//! For every chunk below `upto` that the node's cut lacks, either a need covers it or that cut satisfies
//! all its dependencies. Memory is bounded: past a limit a log's needs become one unknown stretch, which
//! is read again from a holder when the log gets there.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use plait_model::access::Policy;
use plait_model::batch::{BatchIndex, Chunk, Opener, Part};
use plait_model::{Container, Cut, Deps, LaneCut, LaneId, LogId, Offset, Position, Time};
use plait_protocol::wire::read_barrier::Exempt;
use plait_protocol::wire::round::{Need, NeedKind, Offer};

use super::borrowed::borrowed_by;
use super::stretches::Stretches;
use super::times::Times;

const MOST_PER_LOG: usize = 128;
/// After this many offers without progress, only a log's first need is offered.
const STUCK_AFTER: u32 = 8;
/// A need with more dependencies is not sent in every round: it waits here until a cut satisfies them.
const MOST_OFFERED: usize = 4096;
/// So many of the lanes that a log waits for are followed beyond its first need.
const MOST_FURTHER: usize = 8;
/// After this many, a brief offer leaves the log out.
const LEFT_OUT_AFTER: u32 = 2;
/// A brief offer looks at so many of the resting logs, in turn.
const LOOKED_AT: usize = 4096;

/// The need of one of a batch's chunks.
pub fn need_of(index: &BatchIndex<'_>, chunk: &Chunk<'_>, (lane, range): (LaneId, Range<Offset>)) -> Need {
    Need {
        from: range.start,
        end: range.end,
        deps: chunk.deps.clone(),
        kind: match chunk.part {
            Part::Whole => NeedKind::Plain,
            Part::More => NeedKind::Unfinished,
            Part::Last => NeedKind::Finished,
        },
        time: chunk.time,
        unchecked: match &chunk.principal {
            Opener::Unchecked(bearer) => Some(bearer.clone()),
            Opener::Unnamed | Opener::Named(_) => None,
        },
        borrowed: borrowed_by(index, chunk, (lane, range.start)),
        container: chunk.owner().and_then(|name| name.try_into().ok()),
        is_unproven: index.unproven.binary_search(&chunk.log).is_ok(),
        session: chunk.session as u16,
    }
}

/// Whether it asks nothing of a cut.
fn is_met(need: &Need) -> bool {
    need.kind == NeedKind::Plain
        && need.deps.is_empty()
        && need.unchecked.is_none()
        && need.borrowed.is_none()
}

fn unknown(range: Range<Offset>) -> Need {
    Need {
        from: range.start,
        end: range.end,
        deps: Deps::default(),
        kind: NeedKind::Unknown,
        time: 0,
        unchecked: None,
        borrowed: None,
        container: None,
        is_unproven: false,
        session: 0,
    }
}

#[derive(Default)]
struct Queue {
    needs: VecDeque<Need>,
    offers_without_progress: u32,
    /// How far batches have cleared the log.
    cleared: Offset,
    /// For each lane, the furthest position that a need has named, even one that is no longer held here.
    furthest: BTreeMap<LaneId, Position>,
}

impl Queue {
    fn push(&mut self, need: Need) {
        for &position in &need.deps.positions {
            let furthest = self.furthest.entry(position.lane).or_insert(position);
            *furthest = std::cmp::max_by_key(*furthest, position, |it| it.end);
        }
        let crowded = self.needs.len() >= MOST_PER_LOG;
        let time = need.time;
        match self.needs.back_mut() {
            Some(_) if is_met(&need) => {}
            Some(last) if last.kind == NeedKind::Unfinished && need.kind != NeedKind::Unknown => {
                (last.end, last.kind) = (need.end, need.kind);
                last.deps.merge(need.deps);
                last.is_unproven |= need.is_unproven;
                need.borrowed.inspect(|it| last.borrowed.get_or_insert_default().merge(it));
            }
            Some(last) if crowded && last.kind == NeedKind::Unknown => last.end = need.end,
            _ if crowded => self.needs.push_back(unknown(need.from..need.end)),
            _ => self.needs.push_back(need),
        }
        self.add_time(time);
    }

    /// For a chunk that follows all of its needs. False if there are none.
    fn add_time(&mut self, time: Time) -> bool {
        self.needs.back_mut().map(|last| last.time = time.max(last.time)).is_some()
    }

    /// Whether the need borrows, and is known not to be cleared. An unknown stretch may hold the batch that does that.
    fn is_uncleared(&self, need: &Need) -> bool {
        need.borrowed.as_ref().is_some_and(|it| it.is_uncleared)
            && self.cleared < need.end
            && self
                .needs
                .iter()
                .rev()
                .take_while(|it| it.end > need.end)
                .all(|it| it.kind != NeedKind::Unknown)
    }

    fn offered(&self, need: &Need, read: &Stretches) -> Need {
        let mut offered = need.clone();
        if let Some(borrowed) = &mut offered.borrowed {
            let awaits_clearing = borrowed.is_uncleared && self.cleared < need.end;
            borrowed.is_uncleared = self.is_uncleared(need);
            borrowed.is_undecided = awaits_clearing && !borrowed.is_uncleared;
            borrowed.may_clear_at = read.may_clear_at(need.end).filter(|_| awaits_clearing);
        }
        offered
    }

    /// How far later needs go into the lanes that the first waits for.
    fn further(&self) -> impl Iterator<Item = Position> {
        let first = self.needs.front().into_iter().flat_map(|need| &need.deps.positions).take(MOST_FURTHER);
        first.filter_map(|it| self.furthest.get(&it.lane).copied().filter(|furthest| furthest.end > it.end))
    }

    fn is_stuck(&self) -> bool {
        self.offers_without_progress > STUCK_AFTER
    }

    /// Whether it stands still, and all of its needs lie within `upto`. Then a cut that goes so far either holds it
    /// back, or has them all.
    fn may_be_left_out(&self, upto: Offset) -> bool {
        let waits = |first: &Need| {
            first.kind == NeedKind::Unknown || (first.kind == NeedKind::Plain && !first.deps.is_empty())
        };
        self.offers_without_progress > LEFT_OUT_AFTER
            && self.needs.front().is_some_and(waits)
            && self.needs.iter().all(|need| need.end <= upto)
    }

    /// Drops what `cut` satisfies. A log that is stuck pays only for its first need.
    fn prune(&mut self, cut: &Cut, reach: Offset, times: &mut Times) {
        let is_open = |need: &mut Need| {
            need.deps.prune(cut);
            if need.kind == NeedKind::Unknown {
                need.from = need.from.max(reach);
            }
            need.end > reach && !is_met(need)
        };
        let first = self.needs.front().map(|need| need.from);
        while let Some(met) = self.needs.pop_front_if(|need| !is_open(need)) {
            times.note(met.end, met.time);
        }
        let stood = first == self.needs.front().map(|need| need.from);
        self.offers_without_progress = if stood { self.offers_without_progress.saturating_add(1) } else { 0 };
        if !self.is_stuck() {
            for _ in 0..self.needs.len() {
                let Some(mut need) = self.needs.pop_front() else { break };
                if is_open(&mut need) { self.needs.push_back(need) } else { _ = self.add_time(need.time) }
            }
        }
    }

    /// The unknown stretch that the log will reach soon.
    fn next_unknown(&self) -> Option<Range<Offset>> {
        let mut near = self.needs.iter().take(MOST_PER_LOG / 2);
        near.find(|need| need.kind == NeedKind::Unknown).map(|need| need.from..need.end)
    }
}

pub struct Tracker {
    lane: LaneId,
    upto: Offset,
    time: Time,
    times: Times,
    logs: BTreeMap<LogId, Queue>,
    /// The logs that brief offers leave out, and the next of them to look at.
    resting: BTreeMap<LogId, Queue>,
    turn: LogId,
    pub read: Stretches,
}

impl Tracker {
    pub fn new(lane: LaneId) -> Self {
        let (logs, resting, read, times) = Default::default();
        Self { lane, upto: 0, time: 0, times, logs, resting, turn: 0, read }
    }

    /// Wakes the log if it rests.
    fn queue(&mut self, log: LogId) -> &mut Queue {
        self.logs.entry(log).or_insert_with(|| self.resting.remove(&log).unwrap_or_default())
    }

    /// Takes in the next sealed batch.
    pub fn record(&mut self, index: &BatchIndex<'_>, range: Range<Offset>, cut: &Cut) {
        self.upto = range.end;
        let sealed = index.sealed.unwrap_or(0);
        self.read.add(range.clone(), sealed..sealed);
        self.time = index.chunks.iter().fold(self.time, |time, chunk| time.max(chunk.time));
        for chunk in &index.chunks {
            let is_free = chunk.part == Part::Whole
                && cut.satisfies(&chunk.deps)
                && !matches!(chunk.principal, Opener::Unchecked(_))
                && borrowed_by(index, chunk, (self.lane, range.start)).is_none();
            if !is_free {
                let need = need_of(index, chunk, (self.lane, range.clone()));
                self.queue(chunk.log).push(need);
            } else if !self
                .logs
                .get_mut(&chunk.log)
                .or(self.resting.get_mut(&chunk.log))
                .is_some_and(|it| it.add_time(chunk.time))
            {
                self.times.note(range.end, chunk.time);
            }
        }
        self.clear(&index.cleared);
    }

    pub fn clear(&mut self, cleared: &[(LogId, Offset)]) {
        for &(log, end) in cleared {
            if let Some(queue) = self.logs.get_mut(&log).or(self.resting.get_mut(&log)) {
                queue.cleared = queue.cleared.max(end);
            }
        }
    }

    /// Passes over batches that are lost, or that `cut` has but for the logs that it holds back.
    pub fn skip_to(&mut self, offset: Offset, cut: &Cut) {
        for (&log, &reach) in cut.lanes.get(&self.lane).iter().flat_map(|lane| &lane.held) {
            if reach < offset {
                let skipped = unknown(reach.max(self.upto)..offset);
                self.queue(log).push(skipped);
            }
        }
        self.upto = offset;
    }

    /// Has the needs read again of each log that has one in `lost`. They may come from records that no longer count.
    pub fn forget(&mut self, lost: &Range<Offset>) {
        self.logs.append(&mut self.resting);
        for Queue { needs, furthest, .. } in self.logs.values_mut() {
            if needs.iter().any(|need| need.from < lost.end && lost.start < need.end) {
                *needs = [unknown(needs[0].from..self.upto)].into();
                furthest.clear();
            }
        }
    }

    /// The lowest range whose needs should be read again.
    pub fn wanted_scan(&self) -> Option<Range<Offset>> {
        let unknown = self.logs.values().filter_map(Queue::next_unknown);
        unknown.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
    }

    /// Fills in the unknown stretches that begin within `range`, given all needs there.
    pub fn scanned(&mut self, range: Range<Offset>, found: Vec<(LogId, Need)>) {
        let mut by_log = BTreeMap::<LogId, Vec<Need>>::new();
        found.into_iter().for_each(|(log, need)| by_log.entry(log).or_default().push(need));
        for (log, queue) in &mut self.logs {
            let Some(gap) = queue.next_unknown().filter(|gap| range.contains(&gap.start)) else { continue };
            for need in std::mem::take(&mut queue.needs) {
                if need != (Need { time: need.time, ..unknown(gap.clone()) }) {
                    queue.push(need);
                    continue;
                }
                let found = by_log.remove(log).into_iter().flatten();
                found.filter(|need| gap.contains(&need.from)).for_each(|need| queue.push(need));
                if range.end < gap.end {
                    queue.push(unknown(range.end..gap.end));
                }
                if !queue.add_time(need.time) {
                    self.times.note(gap.start, need.time);
                }
            }
        }
    }

    /// The waiting logs that belong to other containers, are withheld for good, or end in a change that nobody was told is saved.
    pub fn exempt(
        &self,
        container: Option<&Container>,
        policy: &Policy,
        prepared_floor: &Cut,
    ) -> impl Iterator<Item = Exempt> {
        self.logs.iter().chain(&self.resting).filter_map(move |(&log, queue)| {
            let is_foreign = queue
                .needs
                .iter()
                .any(|need| need.container.as_ref().zip(container).is_some_and(|(it, ours)| it != ours));
            let mut unchecked = queue.needs.iter().filter_map(|need| {
                Some((need.unchecked.as_ref()?, Position { lane: self.lane, log, end: need.end }))
            });
            let never_shows = unchecked.any(|(bearer, write)| policy.withholds_for_good(bearer, write));
            let unfinished = queue.needs.back().filter(|need| need.kind == NeedKind::Unfinished);
            let is_overtaken = |need: &&Need| {
                need.borrowed.as_ref().is_some_and(|it| it.is_passed_by(prepared_floor))
                    && queue.is_uncleared(need)
            };
            let unsaved = queue.needs.iter().find(is_overtaken).or(unfinished);
            let from = if is_foreign || never_shows { 0 } else { unsaved?.from };
            Some(Exempt { lane: self.lane, log, from, upto: self.upto })
        })
    }

    /// What the lane has beyond `cut`, which the cutter must join before it uses the offer.
    pub fn offer(&mut self, cut: &Cut, is_brief: bool) -> Option<Offer> {
        self.read.forget_below(cut.lanes.get(&self.lane).map_or(0, LaneCut::lowest));
        if is_brief {
            self.wake_some(cut)
        } else {
            self.logs.append(&mut self.resting)
        }
        let mut only = is_brief.then(Vec::new);
        let needs = self.open_needs(cut, &mut only);
        let thorough = self.logs.iter().filter(|_| !is_brief);
        let furthest = thorough.flat_map(|(&log, queue)| queue.further().map(move |it| (log, it))).collect();
        let is_beyond =
            |lane: &LaneCut| self.upto > lane.upto || lane.held.values().any(|&at| self.upto > at);
        let Self { lane, upto, time, .. } = *self;
        cut.lanes.get(&lane).map_or(upto > 0, is_beyond).then_some(Offer {
            lane,
            upto,
            time,
            times: self.times.from(cut.upto(lane)),
            needs,
            only,
            furthest,
        })
    }

    fn wake_some(&mut self, cut: &Cut) {
        let mut turns = self.resting.range(self.turn..);
        let is_free = |(_, queue): &(_, &Queue)| queue.needs.front().is_none_or(|it| cut.satisfies(&it.deps));
        let free: Vec<_> = turns.by_ref().take(LOOKED_AT).filter(is_free).map(|(&log, _)| log).collect();
        self.turn = turns.next().map_or(0, |(&log, _)| log);
        free.into_iter().for_each(|log| _ = self.queue(log));
    }

    /// A brief offer notes the `only` logs that it speaks for.
    fn open_needs(&mut self, cut: &Cut, only: &mut Option<Vec<LogId>>) -> Vec<(LogId, Need)> {
        let (mut needs, upto) = (Vec::new(), cut.upto(self.lane));
        self.logs.retain(|&log, queue| {
            let reach = cut.reach(self.lane, log);
            queue.prune(cut, reach, &mut self.times);
            match only {
                Some(_) if queue.may_be_left_out(upto) => {
                    // An unknown stretch is still to be read.
                    let rests = queue.needs[0].kind != NeedKind::Unknown;
                    self.resting.extend(rests.then(|| (log, std::mem::take(queue))));
                    return !rests;
                }
                Some(only) => only.push(log),
                None => {}
            }
            let shown = if queue.is_stuck() { 1 } else { MOST_PER_LOG + 1 };
            let small = |need: &&Need| need.deps.entries() <= MOST_OFFERED;
            let shown = queue.needs.iter().take(shown).take_while(small).count();
            needs.extend(queue.needs.iter().take(shown).map(|need| (log, queue.offered(need, &self.read))));
            let rest = |next: &Need| Need {
                container: next.container.clone(),
                time: queue.needs.back().map_or(0, |last| last.time),
                ..unknown(next.from..self.upto)
            };
            needs.extend(queue.needs.get(shown).map(|next| (log, rest(next))));
            // A brief offer must name a log to release it.
            !queue.needs.is_empty() || (only.is_some() && reach < upto)
        });
        needs
    }
}
