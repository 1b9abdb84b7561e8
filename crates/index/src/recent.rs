//! The names that each lane wrote lately, from which the difference between two cuts is read off.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use parking_lot::Mutex;
use plait_model::query::Share;
use plait_model::{Cut, LaneCut, LaneId, LogId, Offset, Position, Time, View};

use crate::key;
use crate::table::Frontier;

/// So many differences are kept for their next pages and for other nodes' watchers, if they have so many names.
const DIFFERENCES: usize = 32;
const WORTH_KEEPING: usize = 64;
/// What it costs to find a run, and to sort a name, where looking at a name costs one.
const FINDING: usize = 16;
const SORTING: usize = 32;
/// A lane's names are gathered into runs, so that a watcher reads them from few places in memory. A run
/// ends at this size, or once all lanes have added this part of the budget, since it is forgotten whole.
const RUN: (usize, usize) = (16 << 10, 16);

/// Names back to back, each with the log and the batch that wrote it, in lane order.
#[derive(Clone, Default)]
pub struct Touches {
    names: Vec<u8>,
    /// The log, the end of the batch, and the end of the name.
    marks: Vec<(LogId, Offset, usize)>,
}

impl Touches {
    pub fn with_capacity(count: usize, bytes: usize) -> Self {
        Self { names: Vec::with_capacity(bytes), marks: Vec::with_capacity(count) }
    }

    pub fn push(&mut self, name: &[u8], log: LogId, end: Offset) {
        self.names.extend_from_slice(name);
        self.marks.push((log, end, self.names.len()));
    }

    /// Those of the batches that end above `low`.
    fn above(&self, low: Offset) -> impl Iterator<Item = (&[u8], LogId, Offset)> {
        let (earlier, marks) = self.marks.split_at(self.marks.partition_point(|mark| mark.1 <= low));
        let mut start = earlier.last().map_or(0, |mark| mark.2);
        (marks.iter())
            .map(move |&(log, end, stop)| (&self.names[std::mem::replace(&mut start, stop)..stop], log, end))
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], LogId, Offset)> {
        self.above(0)
    }

    fn ends(&self) -> (Offset, Offset) {
        (self.marks.first().map_or(0, |mark| mark.1), self.marks.last().map_or(0, |mark| mark.1))
    }

    fn weight(&self) -> usize {
        2 * size_of::<Self>() + self.names.len() + size_of_val(&self.marks[..])
    }
}

/// What a held-back log wrote after `from` and the lane has since forgotten.
struct Parked {
    from: Offset,
    touches: Vec<Arc<Touches>>,
    /// [`Log::forgotten`] when a view last held the log back.
    wanted_at: usize,
}

#[derive(Default)]
struct Lane {
    /// Everything above this offset is in `touches`.
    from: Offset,
    touches: VecDeque<Arc<Touches>>,
    /// The bytes ever added to all lanes when the last run began.
    run_began: usize,
    parked: BTreeMap<LogId, Parked>,
}

#[derive(Default)]
struct Log {
    lanes: BTreeMap<LaneId, Lane>,
    /// The lane of each run of touches, oldest first.
    order: VecDeque<LaneId>,
    bytes: usize,
    parked_bytes: usize,
    /// Bytes dropped so far: the log's measure of time.
    forgotten: usize,
    /// Where in each log the records of late files lie. They are found out of the lanes' order.
    late: BTreeMap<(Vec<u8>, LaneId, LogId), RangeInclusive<Offset>>,
}

/// A run of a lane, and the offsets between which it is wanted.
type Stretch = (LaneId, Arc<Touches>, Range<Offset>);

impl Log {
    fn add(&mut self, id: LaneId, new: &Touches, budget: usize) {
        let (lane, added) = (self.lanes.entry(id).or_default(), self.forgotten + self.bytes);
        let is_open =
            |run: &&mut Arc<Touches>| run.weight() < RUN.0 && added - lane.run_began < budget / RUN.1;
        if let Some(run) = lane.touches.back_mut().filter(is_open).map(Arc::make_mut) {
            let before = run.weight();
            new.iter().for_each(|(name, log, end)| run.push(name, log, end));
            self.bytes += run.weight() - before;
            return;
        }
        // A clone has no spare capacity.
        if let Some(last) = lane.touches.back_mut().filter(|last| last.names.capacity() > last.names.len()) {
            *last = Arc::new(Touches::clone(last));
        }
        lane.touches.push_back(Arc::new(new.clone()));
        lane.run_began = added;
        self.bytes += new.weight();
        self.order.push_back(id);
    }

    fn forget_oldest(&mut self, budget: usize) -> Option<()> {
        let lane = self.lanes.get_mut(&self.order.pop_front()?)?;
        let oldest = lane.touches.pop_front()?;
        lane.from = oldest.ends().1;
        self.bytes -= oldest.weight();
        self.forgotten += oldest.weight();

        let mut held: BTreeMap<LogId, Touches> = BTreeMap::new();
        if !lane.parked.is_empty() {
            for (name, log, end) in oldest.iter().filter(|(_, log, _)| lane.parked.contains_key(log)) {
                held.entry(log).or_default().push(name, log, end);
            }
        }
        lane.parked.retain(|log, parked| {
            let added = held.remove(log);
            let weight = added.as_ref().map_or(0, Touches::weight);
            let keep =
                self.forgotten - parked.wanted_at <= 2 * budget && self.parked_bytes + weight <= budget / 2;
            if keep {
                parked.touches.extend(added.map(Arc::new));
                self.parked_bytes += weight;
            } else {
                self.parked_bytes -= parked.touches.iter().map(|touches| touches.weight()).sum::<usize>();
            }
            keep
        });
        Some(())
    }

    /// Sets aside the touches of the logs that `cut` holds back, which may be released much later.
    fn park(&mut self, cut: &Cut) {
        for (&id, reach) in cut.lanes.iter().filter(|(_, reach)| !reach.held.is_empty()) {
            let lane = self.lanes.entry(id).or_default();
            for &log in reach.held.keys() {
                let new = Parked { from: lane.from, touches: Vec::new(), wanted_at: 0 };
                lane.parked.entry(log).or_insert(new).wanted_at = self.forgotten;
            }
        }
    }

    /// The late files that may differ between `since` and `view`.
    fn late_between(&self, since: &Cut, view: &View) -> Vec<Vec<u8>> {
        let differs = |(&(ref name, lane, log), ends): (&(Vec<u8>, _, _), &RangeInclusive<_>)| {
            let at = |&end| Position { lane, log, end };
            (view.contains(at(ends.start())) && !since.contains(at(ends.end()))).then(|| name.clone())
        };
        self.late.iter().filter_map(differs).collect()
    }

    /// Runs that include every touch in `view` and not in `since`, unless some are forgotten.
    fn between(&self, since: &Cut, view: &View) -> Option<Vec<Stretch>> {
        let (nothing, mut runs) = (LaneCut::default(), Vec::new());
        for (&id, lane) in &self.lanes {
            let old = since.lanes.get(&id).unwrap_or(&nothing);
            let new = view.cut.lanes.get(&id).unwrap_or(&nothing);
            let released = old.held.keys().map(|&log| (Some(log), old.reach(log), new.reach(log)));
            let ahead = view.ahead.iter().filter(|own| own.lane == id);
            let ahead = ahead.map(|own| (Some(own.log), old.reach(own.log), own.end));
            let (mut low, mut high) = (Offset::MAX, 0);
            for (log, from, to) in released.chain(ahead).chain([(None, old.upto, new.upto)]) {
                if from >= to {
                    continue;
                }
                (low, high) = (low.min(from), high.max(to));
                if from < lane.from {
                    let parked = lane.parked.get(&log?).filter(|parked| parked.from <= from)?;
                    let unread = parked.touches.iter().filter(|touches| touches.ends().1 > from);
                    runs.extend(unread.map(|touches| (id, touches.clone(), from..to)));
                }
            }
            let wanted = lane.touches.iter().rev().take_while(|touches| low < high && touches.ends().1 > low);
            runs.extend(wanted.map(|touches| (id, touches.clone(), low..high)));
        }
        Some(runs)
    }
}

/// The names that a watcher may want. By default that is all of them.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Scope {
    pub prefix: Vec<u8>,
    pub share: Option<Share>,
}

impl Scope {
    fn includes(&self, name: &[u8]) -> bool {
        name.starts_with(&self.prefix)
            && self.share.is_none_or(|share| share.includes(key::container_of(name), key::path_of(name)))
    }
}

/// The names in a scope that have a record in one view and not in an earlier cut, sorted, each once.
pub struct Difference {
    bytes: Vec<u8>,
    /// Where each name starts in `bytes`, and where the last one ends.
    starts: Vec<usize>,
}

impl Difference {
    pub fn name(&self, at: usize) -> &[u8] {
        &self.bytes[self.starts[at]..self.starts[at + 1]]
    }

    /// The number of names below `key`.
    pub fn rank(&self, key: &[u8]) -> usize {
        let (mut low, mut high) = (0, self.starts.len() - 1);
        while low < high {
            let middle = low.midpoint(high);
            if self.name(middle) < key { low = middle + 1 } else { high = middle }
        }
        low
    }
}

type Question = (Scope, Cut, View);

/// What the watchers of folders have spent between two cuts, which it knows only by their times.
struct Spent {
    times: (Time, Time),
    so_far: usize,
    /// What sorting all names would cost.
    whole: usize,
}

pub struct Recent {
    log: Mutex<Log>,
    /// The latest first.
    differences: Mutex<VecDeque<(Question, Arc<Difference>)>>,
    spent: Mutex<VecDeque<Spent>>,
    budget: usize,
}

impl Recent {
    /// Knows nothing up to `frontier`.
    pub fn new(frontier: &Frontier, budget: usize) -> Self {
        let lanes = frontier.iter().map(|(&id, &from)| (id, Lane { from, ..Lane::default() })).collect();
        Self {
            log: Mutex::new(Log { lanes, ..Log::default() }),
            differences: Mutex::default(),
            spent: Mutex::default(),
            budget,
        }
    }

    pub fn add(&self, lane: LaneId, touches: &Touches) {
        if touches.marks.is_empty() {
            return;
        }
        let mut log = self.log.lock();
        log.add(lane, touches, self.budget);
        while log.bytes > self.budget && log.forget_oldest(self.budget).is_some() {}
    }

    /// Notes that a late file may change when a view passes `position`.
    pub fn add_late(&self, name: &[u8], Position { lane, log, end }: Position) {
        let late = &mut self.log.lock().late;
        let ends = late.entry((name.into(), lane, log)).or_insert(end..=end);
        *ends = end.min(*ends.start())..=end.max(*ends.end());
    }

    /// No watcher may start from below the floor.
    pub fn forget_below(&self, floor: &Cut) {
        let is_passed = |log: &Log| {
            let lane = log.order.front()?;
            Some(log.lanes.get(lane)?.touches.front()?.ends().1 <= floor.lanes.get(lane)?.lowest())
        };
        // The lock is let go at each step, for writes and watchers.
        while let mut log = self.log.lock()
            && is_passed(&log) == Some(true)
        {
            log.forget_oldest(self.budget);
        }
        let Log { lanes, late, .. } = &mut *self.log.lock();
        late.retain(|(_, lane, log), ends| {
            lanes.get(lane).is_some_and(|lane| lane.from < *ends.end() || lane.parked.contains_key(log))
        });
    }

    /// `None` if the log does not reach back to `since`. It may have names outside the scope: once many folders'
    /// watchers have asked about two cuts, the rest share one difference of all names.
    pub fn difference(&self, scope: &Scope, since: &Cut, view: &View) -> Option<Arc<Difference>> {
        let (times, everything) = ((since.time, view.cut.time), Scope::default());
        let is_due = |spent: &Spent| spent.times == times && spent.so_far >= spent.whole;
        let is_shared = scope.share.is_none() && self.spent.lock().iter().any(is_due);
        let scope = if is_shared { &everything } else { scope };
        let is_same = |asked: &Question| (&asked.0, &asked.1, &asked.2) == (scope, since, view);
        if let Some((_, kept)) = self.differences.lock().iter().find(|(asked, _)| is_same(asked)) {
            return Some(kept.clone());
        }
        let (runs, late) = {
            let mut log = self.log.lock();
            log.park(&view.cut);
            (log.between(since, view)?, log.late_between(since, view))
        };
        let mut names: Vec<_> = late.iter().map(Vec::as_slice).filter(|name| scope.includes(name)).collect();
        let mut looked_at = 0;
        for (lane, touches, offsets) in &runs {
            let is_new = |position| view.contains(position) && !since.contains(position);
            let between = touches.above(offsets.start).take_while(|&(.., end)| end <= offsets.end);
            let wanted = between.inspect(|_| looked_at += 1).filter(|(name, ..)| scope.includes(name));
            let new = wanted.filter(|&(_, log, end)| is_new(Position { lane: *lane, log, end }));
            names.extend(new.map(|(name, ..)| name));
        }
        names.sort_unstable();
        names.dedup();
        let mut starts = vec![0];
        starts.extend(names.iter().scan(0, |end, name| {
            *end += name.len();
            Some(*end)
        }));
        let made = Arc::new(Difference { bytes: names.concat(), starts });
        if scope.share.is_none() {
            self.note_spent(times, runs.len(), looked_at);
        }
        if is_shared || names.len() >= WORTH_KEEPING {
            self.keep((scope.clone(), since.clone(), view.clone()), made.clone());
        }
        Some(made)
    }

    fn note_spent(&self, times: (Time, Time), runs: usize, names: usize) {
        let (mut all, cost) = (self.spent.lock(), FINDING * runs + names);
        if let Some(spent) = all.iter_mut().find(|spent| spent.times == times) {
            spent.so_far += cost;
        } else if names > 0 {
            all.truncate(DIFFERENCES - 1);
            all.push_front(Spent { times, so_far: cost, whole: cost + SORTING * names });
        }
    }

    fn keep(&self, question: Question, made: Arc<Difference>) {
        let mut kept = self.differences.lock();
        let mut bytes = made.bytes.len();
        kept.truncate(DIFFERENCES - 1);
        kept.retain(|(_, older)| {
            bytes += older.bytes.len();
            bytes <= self.budget
        });
        kept.push_front((question, made));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_watchers_of_folders_come_to_share_one_difference() {
        let (recent, mut touches) = (Recent::new(&Frontier::new(), 1 << 20), Touches::default());
        let name = |folder: u32| key::name("c", format!("{folder:03}/f").as_bytes());
        (0..100).for_each(|folder| touches.push(&name(folder), 0, 10));
        recent.add(LaneId(1), &touches);
        let view = Arc::new(Cut { lanes: [(LaneId(1), LaneCut::at(10))].into(), ..Cut::default() }).into();
        let ask = |folder: u32| {
            let scope = Scope { prefix: key::below("c", format!("{folder:03}").as_bytes()), share: None };
            let found = recent.difference(&scope, &Cut::default(), &view).unwrap();
            assert_eq!(found.name(found.rank(&scope.prefix)), name(folder));
            found
        };
        let all: Vec<_> = (0..100).map(ask).collect();
        assert_eq!(all[0].starts.len(), 2);
        assert!(all[50..].iter().all(|found| Arc::ptr_eq(found, &all[50])));
    }
}
