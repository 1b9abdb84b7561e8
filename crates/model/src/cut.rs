//! Cuts, views and dependencies.
//!
//! Cuts form a lattice: [`Cut::join`] is commutative, associative and idempotent, and the join of two
//! causally closed cuts is causally closed.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::held::Held;
use crate::layered::Layered;
use crate::{LaneId, LogId, Offset, Position, SiteId, Time};

/// As the log of a position that decided an answer: all logs of its lane. No dependency names it.
pub const EVERY_LOG: LogId = LogId::MAX;

/// How far a cut takes the logs of one lane: to `upto`, but for those held back at a lower offset.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneCut {
    pub upto: Offset,
    pub held: Held,
}

impl LaneCut {
    /// Takes every log to `upto`.
    pub fn at(upto: Offset) -> Self {
        Self { upto, held: Held::default() }
    }

    pub fn reach(&self, log: LogId) -> Offset {
        if log == EVERY_LOG { self.lowest() } else { self.held.get(&log).copied().unwrap_or(self.upto) }
    }

    /// The offset below which the cut has every log.
    pub fn lowest(&self) -> Offset {
        self.held.values().copied().min().unwrap_or(self.upto)
    }

    pub fn covers(&self, other: &LaneCut) -> bool {
        self.upto >= other.upto
            && (self.held.is_copy_of(&other.held)
                || self.held.differing(&other.held).all(|(&log, &reach)| reach >= other.reach(log)))
    }

    pub fn join(&mut self, other: &LaneCut) {
        self.combine(other, Offset::max);
    }

    /// Takes one log to `offset`, unless it is further, and no further than the lane.
    pub fn raise(&mut self, log: LogId, offset: Offset) {
        match self.held.get(&log) {
            Some(_) if offset >= self.upto => self.held.remove(&log),
            Some(&reach) if offset > reach => self.held.insert(log, offset),
            _ => {}
        }
    }

    pub fn meet(&mut self, other: &LaneCut) {
        self.combine(other, Offset::min);
    }

    fn combine(&mut self, other: &LaneCut, pick: impl Fn(Offset, Offset) -> Offset) {
        let upto = pick(self.upto, other.upto);
        if !self.held.is_copy_of(&other.held) {
            let logs = self.held.differing(&other.held).chain(other.held.differing(&self.held));
            let picked: Vec<_> =
                logs.map(|(&log, _)| (log, pick(self.reach(log), other.reach(log)))).collect();
            for (log, reach) in picked {
                if reach < upto { self.held.insert(log, reach) } else { self.held.remove(&log) }
            }
            if self.held.is_empty() {
                self.held = Held::default();
            }
        }
        self.upto = upto;
    }
}

/// A cutter's random term and one of its rounds. Within a term, each cut covers the earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CutName {
    #[serde(with = "postcard::fixint::le")]
    pub term: u64,
    pub round: u64,
}

/// A position for every log there has ever been, in space that follows the lanes and the stragglers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// A lane that is absent is at offset zero, unless it is retired.
    pub lanes: Layered<LaneId, LaneCut>,
    /// The last round of each term that this cut covers.
    pub terms: Layered<u64, u64>,
    /// No record in the cut has a later time.
    pub time: Time,
    /// In a cut that a session holds, a hash of the lanes that are left out because they are no further
    /// than the floor; zero if there are none. Only a node can use such a cut, once it has restored them.
    pub retired: u64,
}

impl Cut {
    /// How many offsets and rounds it holds.
    pub fn entries(&self) -> usize {
        self.terms.len() + self.lanes.values().map(|lane| 1 + lane.held.len()).sum::<usize>()
    }

    pub fn upto(&self, lane: LaneId) -> Offset {
        self.lanes.get(&lane).map_or(0, |cut| cut.upto)
    }

    pub fn reach(&self, lane: LaneId, log: LogId) -> Offset {
        self.lanes.get(&lane).map_or(0, |cut| cut.reach(log))
    }

    pub fn contains(&self, position: Position) -> bool {
        position.end <= self.reach(position.lane, position.log)
    }

    pub fn covers_name(&self, name: CutName) -> bool {
        self.terms.get(&name.term).is_some_and(|&round| round >= name.round)
    }

    /// Whether every record of `other` is in this cut.
    pub fn covers(&self, other: &Cut) -> bool {
        let nothing = LaneCut::default();
        let mut differing = other.lanes.differing(&self.lanes);
        differing.all(|(lane, theirs)| self.lanes.get(lane).unwrap_or(&nothing).covers(theirs))
    }

    pub fn satisfies(&self, deps: &Deps) -> bool {
        deps.positions.iter().all(|&position| self.contains(position))
            && deps.whole.as_ref().is_none_or(|whole| self.covers(whole))
    }

    pub fn join(&mut self, other: &Cut) {
        self.join_lanes(other);
        let terms: Vec<_> = other.terms.differing(&self.terms).map(|(&term, &round)| (term, round)).collect();
        for (term, round) in terms {
            let ours = self.terms.entry(term).or_default();
            *ours = round.max(*ours);
        }
        self.terms.share_with(&other.terms);
        self.time = self.time.max(other.time);
        self.retired = self.retired.max(other.retired);
    }

    fn join_lanes(&mut self, other: &Cut) {
        let change: Vec<_> =
            other.lanes.differing(&self.lanes).map(|(&lane, it)| (lane, it.clone())).collect();
        for (lane, theirs) in change {
            self.lanes.entry(lane).or_default().join(&theirs);
        }
        self.lanes.share_with(&other.lanes);
    }

    /// Keeps only the records that `other` has too.
    pub fn meet(&mut self, other: &Cut) {
        let change = self.change_from(other);
        for &lane in change.lanes.keys() {
            match other.lanes.get(&lane) {
                Some(theirs) => self.lanes.entry(lane).or_default().meet(theirs),
                None => self.lanes.remove(&lane),
            }
        }
        for (&term, &ours) in &change.terms {
            match other.terms.get(&term) {
                Some(&theirs) => self.terms.insert(term, theirs.min(ours)),
                None => self.terms.remove(&term),
            }
        }
        self.time = self.time.min(other.time);
        self.retired = self.retired.min(other.retired);
    }

    /// Whether it takes every lane as far as `other` does, whatever logs either holds back.
    pub fn reaches(&self, other: &Cut) -> bool {
        other.lanes.differing(&self.lanes).all(|(&lane, theirs)| self.upto(lane) >= theirs.upto)
    }

    /// Whether it takes no lane beyond its `limit`.
    pub fn is_within(&self, limit: impl Fn(LaneId) -> Offset) -> bool {
        self.lanes.iter().all(|(&lane, cut)| cut.upto <= limit(lane))
    }

    /// The entries that differ from `base`. They are not a closed cut alone. If this cut covers
    /// `base`, then joined with that, and only with it, they give this cut back.
    pub fn change_from(&self, base: &Cut) -> Cut {
        Cut {
            lanes: self.lanes.differing(&base.lanes).map(|(&lane, cut)| (lane, cut.clone())).collect(),
            terms: self.terms.differing(&base.terms).map(|(&term, &round)| (term, round)).collect(),
            ..*self
        }
    }

    /// The same cut, in a form that others can share.
    pub fn shared(&self) -> Cut {
        Cut { lanes: self.lanes.shared(), terms: self.terms.shared(), ..*self }
    }

    /// See [`Layered::share_with`].
    pub fn share_with(&mut self, other: &Cut) {
        self.lanes.share_with(&other.lanes);
        self.terms.share_with(&other.terms);
    }
}

/// What each other site is known to have published. Its cuts have no names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Elsewhere(pub BTreeMap<SiteId, Arc<Cut>>);

impl Elsewhere {
    pub fn note(&mut self, site: SiteId, published: &Cut) {
        let known = self.0.entry(site).or_default();
        if !known.covers(published) {
            Arc::make_mut(known).join_lanes(published);
        }
    }

    pub fn join(&mut self, other: &Elsewhere) {
        other.0.iter().for_each(|(&site, cut)| self.note(site, cut));
    }

    /// See [`Cut::change_from`].
    pub fn change_from(&self, base: &Elsewhere) -> Elsewhere {
        let change = |(site, cut): (&SiteId, &Arc<Cut>)| {
            (*site, base.0.get(site).map_or_else(|| cut.clone(), |base| cut.change_from(base).into()))
        };
        Self(self.0.iter().map(change).collect())
    }
}

/// What a chunk's writer had seen and had not yet named in an earlier chunk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deps {
    pub positions: Vec<Position>,
    /// Stands in for a list of positions that grew too long.
    pub whole: Option<Arc<Cut>>,
}

impl Deps {
    pub fn is_empty(&self) -> bool {
        self.positions.is_empty() && self.whole.is_none()
    }

    pub fn entries(&self) -> usize {
        self.positions.len() + self.whole.as_ref().map_or(0, |whole| whole.entries())
    }

    pub fn merge(&mut self, other: Deps) {
        if !other.positions.is_empty() {
            self.positions.extend(other.positions);
            keep_highest(&mut self.positions);
        }
        match (&mut self.whole, other.whole) {
            (Some(ours), Some(theirs)) => Arc::make_mut(ours).join(&theirs),
            (ours @ None, theirs) => *ours = theirs,
            (Some(_), None) => {}
        }
    }

    /// Leaves out what `cut` already satisfies.
    pub fn prune(&mut self, cut: &Cut) {
        self.positions.retain(|&position| !cut.contains(position));
        self.whole.take_if(|whole| cut.covers(whole));
    }
}

/// Sorts `positions` and keeps only the highest of each log.
pub fn keep_highest(positions: &mut Vec<Position>) {
    positions.sort_unstable_by_key(|position| (position.lane, position.log, !position.end));
    positions.dedup_by(|later, first| later.same_log(first));
}

/// Lets one position of [`EVERY_LOG`] stand for those of a lane that lie where `cut` has every log, if more than
/// `most` logs are named, or a sixteenth of that once it has been done. `positions` must be in order.
pub fn condense(positions: &mut Vec<Position>, cut: &Cut, most: usize) {
    let named = positions.iter().filter(|position| position.log != EVERY_LOG).count();
    if named <= if named < positions.len() { most / 16 } else { most } {
        return;
    }
    for of_lane in positions.chunk_by_mut(|a, b| a.lane == b.lane) {
        let lowest = cut.reach(of_lane[0].lane, EVERY_LOG);
        of_lane.iter_mut().filter(|position| position.end <= lowest).for_each(|it| it.log = EVERY_LOG);
    }
    keep_highest(positions);
}

/// What a read sees: a cut, and the reader's own logs that are ahead of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub cut: Arc<Cut>,
    pub ahead: Vec<Position>,
}

impl View {
    pub fn contains(&self, position: Position) -> bool {
        self.cut.contains(position)
            || self.ahead.iter().any(|own| own.same_log(&position) && position.end <= own.end)
    }
}

impl From<Arc<Cut>> for View {
    fn from(cut: Arc<Cut>) -> Self {
        Self { cut, ahead: Vec::new() }
    }
}
