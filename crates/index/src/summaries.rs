//! Folded histories of hot paths, kept in memory so that a read folds only what lies above one.
//!
//! A summary stands for the stored records up to its `top` that one view had. It holds for another
//! view if that has all of those and none of the rest. The rest are named when the summary is made,
//! and as they arrive, so a late record rules a summary out only for the views that have it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use parking_lot::{Mutex, MutexGuard, RwLock};
use plait_model::topology::Lost;
use plait_model::{LaneCut, LaneId, LogId, Offset, OrderKey, Position, View};
use rustc_hash::FxHashMap;

use crate::piece_map::PieceMap;
use crate::version::Version;

/// A path keeps this many of the summaries that were used last, for readers at slightly older cuts.
const RECENTLY_USED: usize = 8;
/// Arrivals that may wait for a path's next reader.
const WAITING: usize = 64;
/// A summary is dropped when more logs than this have late records below it.
const LATE_LOGS: usize = 16 << 10;

/// For each log, the lowest position among some records.
#[derive(Clone, Default)]
pub struct Unfolded(FxHashMap<(LaneId, LogId), Offset>);

impl Unfolded {
    pub fn add(&mut self, position: Position) {
        let lowest = self.0.entry((position.lane, position.log)).or_insert(position.end);
        *lowest = position.end.min(*lowest);
    }

    pub fn logs(&self) -> usize {
        self.0.len()
    }

    pub fn any_in(&self, view: &View) -> bool {
        self.0.iter().any(|(&(lane, log), &end)| view.contains(Position { lane, log, end }))
    }
}

#[derive(Clone)]
pub struct Summary {
    pub version: Arc<Version>,
    pub top: OrderKey,
    /// The stored records from the version's floor up to `top` that it leaves out.
    pub unfolded: Unfolded,
}

impl Summary {
    fn holds_for(&self, view: &View) -> bool {
        let has_lane = |positions: &[Position]| {
            let whole = view.cut.lanes.get(&positions[0].lane).map_or(0, LaneCut::lowest);
            positions.iter().all(|&position| position.end <= whole || view.contains(position))
        };
        !self.unfolded.any_in(view) && self.version.positions.chunk_by(|a, b| a.lane == b.lane).all(has_lane)
    }
}

/// One path's summaries, the one used last at the end.
#[derive(Default)]
pub struct Ladder {
    rungs: Vec<Summary>,
    lost: Vec<Lost>,
}

impl Ladder {
    /// The highest summary that holds for all of `views`, and has no record above `last`.
    pub fn best(&mut self, views: &[&View], last: Option<OrderKey>) -> Option<&Summary> {
        let mut order: Vec<usize> =
            (0..self.rungs.len()).filter(|&at| last.is_none_or(|last| self.rungs[at].top <= last)).collect();
        order.sort_unstable_by_key(|&at| std::cmp::Reverse((self.rungs[at].top, at)));
        let best = order.into_iter().find(|&at| views.iter().all(|view| self.rungs[at].holds_for(view)))?;
        self.rungs[best..].rotate_left(1);
        self.rungs.last()
    }

    /// Adds summaries made at `view`, the highest last. Of the others it keeps the recently used, and
    /// those that later views can use at distances that double, so a record that arrives `n` places
    /// late costs a few times `n`.
    pub fn add(&mut self, made: Vec<Summary>, view: &View) {
        let Some(floor) = made.last().map(|newest| newest.version.floor) else { return };
        let recent = self.rungs.len().saturating_sub(RECENTLY_USED)..self.rungs.len();
        let newest = self.rungs.len() + made.len() - 1;
        self.rungs.extend(made);
        let mut lasting: Vec<(usize, usize)> = (self.rungs.iter().enumerate())
            .filter(|(_, rung)| Some(rung.top) >= floor && !rung.unfolded.any_in(view))
            .map(|(at, rung)| (rung.version.records, at))
            .collect();
        lasting.sort_unstable();
        let longest = lasting.last().map_or(0, |&(records, _)| records);
        lasting.dedup_by_key(|(records, _)| (longest - *records).checked_ilog2());
        let keep = |at| at == newest || recent.contains(&at) || lasting.iter().any(|kept| kept.1 == at);
        let mut at = 0..;
        self.rungs.retain(|_| at.next().is_some_and(keep));
    }

    fn note(&mut self, arrivals: Vec<(OrderKey, Position)>) {
        for rung in &mut self.rungs {
            for &(key, position) in &arrivals {
                if key <= rung.top && (Some(key) >= rung.version.floor || rung.version.spares_directory) {
                    rung.unfolded.add(position);
                }
            }
        }
        self.rungs.retain(|rung| rung.unfolded.0.len() <= LATE_LOGS);
    }

    fn weight(&self) -> usize {
        let (own, shared) = self.rungs.iter().fold((0, 0), |(own, shared), rung| {
            let weight = rung.version.weight();
            (own + weight.0 + rung.unfolded.0.len() * size_of::<Position>(), weight.1.max(shared))
        });
        own + shared
    }
}

#[derive(Default)]
pub struct HotPath {
    /// Held while a history is folded, so that readers of one path share the work.
    pub ladder: Mutex<Ladder>,
    pub map: Mutex<PieceMap>,
    /// Records stored since the ladder last heard. None of them is in the view of a reader that holds
    /// the ladder, because they are listed here before the frontier passes them.
    arrivals: Mutex<Vec<(OrderKey, Position)>>,
    used: AtomicU64,
    weight: AtomicUsize,
    map_weight: AtomicUsize,
    /// The records that would have to be folded again if it were dropped.
    records: AtomicUsize,
}

impl HotPath {
    /// The path with the lowest is dropped first. Each record counts as one more recent read, so that
    /// a listing of many short histories does not push out a long one.
    fn worth(&self) -> u64 {
        self.used.load(Relaxed) + self.records.load(Relaxed) as u64
    }

    /// Must follow each locking of the ladder by a reader.
    pub fn bring_up_to_date<'a>(
        &self,
        mut ladder: MutexGuard<'a, Ladder>,
        lost: &[Lost],
    ) -> MutexGuard<'a, Ladder> {
        if ladder.lost != lost {
            *ladder = Ladder { rungs: Vec::new(), lost: lost.to_vec() };
        }
        let arrivals = std::mem::take(&mut *self.arrivals.lock());
        ladder.note(arrivals);
        ladder
    }
}

/// The hot paths by name. Some are dropped to stay within a budget.
pub struct Summaries {
    paths: RwLock<FxHashMap<Box<[u8]>, Arc<HotPath>>>,
    budget: usize,
    /// Bytes added since the paths were last weighed.
    added: AtomicUsize,
    clock: AtomicU64,
}

impl Summaries {
    pub fn new(budget: usize) -> Self {
        Self { paths: RwLock::default(), budget, added: AtomicUsize::new(0), clock: AtomicU64::new(0) }
    }

    pub fn get(&self, name: &[u8]) -> Option<Arc<HotPath>> {
        let path = self.paths.read().get(name).cloned()?;
        path.used.store(self.clock.fetch_add(1, Relaxed), Relaxed);
        Some(path)
    }

    /// The caller must read the table only after this, so that each record is either read or reported.
    pub fn register(&self, name: &[u8]) -> Arc<HotPath> {
        let path = self.paths.write().entry(name.into()).or_default().clone();
        path.used.store(self.clock.fetch_add(1, Relaxed), Relaxed);
        path
    }

    /// Reports records that are in the table now, and in no view yet.
    pub fn arrived<'a>(&self, records: impl Iterator<Item = (&'a [u8], OrderKey, Position)>) {
        let paths = self.paths.read();
        if paths.is_empty() {
            return;
        }
        for (name, key, position) in records {
            if let Some(path) = paths.get(name) {
                let mut arrivals = path.arrivals.lock();
                arrivals.push((key, position));
                if arrivals.len() >= WAITING
                    && let Some(mut ladder) = path.ladder.try_lock()
                {
                    ladder.note(std::mem::take(&mut arrivals));
                }
            }
        }
    }

    /// Weighs a path whose ladder has changed, and makes room for it.
    pub fn weigh(&self, name: &[u8], path: &HotPath, mut ladder: MutexGuard<'_, Ladder>) {
        let mut weight = ladder.weight();
        while weight > self.budget / 2 && ladder.rungs.len() > 1 {
            ladder.rungs.remove(0);
            weight = ladder.weight();
        }
        path.records.store(ladder.rungs.last().map_or(0, |rung| rung.version.records), Relaxed);
        drop(ladder);
        weight += name.len() + size_of::<HotPath>() + WAITING * size_of::<(OrderKey, Position)>();
        self.reweigh(&path.weight, weight);
    }

    pub fn weigh_map(&self, path: &HotPath, weight: usize) {
        self.reweigh(&path.map_weight, weight + size_of::<HotPath>());
    }

    fn reweigh(&self, noted: &AtomicUsize, weight: usize) {
        let added = weight.saturating_sub(noted.swap(weight, Relaxed));
        if self.added.fetch_add(added, Relaxed) + added > self.budget / 8 {
            self.added.store(0, Relaxed);
            self.evict();
        }
    }

    fn evict(&self) {
        let mut paths = self.paths.write();
        let mut by_worth: Vec<_> = paths
            .values()
            .map(|path| (path.worth(), path.weight.load(Relaxed) + path.map_weight.load(Relaxed)))
            .collect();
        by_worth.sort_unstable();
        let mut total = 0;
        let left_out = by_worth.iter().rev().find(|(_, weight)| {
            let full = total > self.budget;
            total += weight;
            full
        });
        if let Some(&(worth, _)) = left_out {
            paths.retain(|_, path| path.worth() > worth);
        }
    }
}
