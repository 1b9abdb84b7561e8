//! What a site must keep. Everything else may be reclaimed.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::history::{History, Lengths};
use crate::layered::Layered;
use crate::ranges::LaneRanges;
use crate::{Container, Cut, LaneCut, LaneId, LogId, Offset, Position, View, codec};

/// A cut of one container that a snapshot names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    pub container: Container,
    pub cut: Arc<Cut>,
}

/// Finds a kept cut among many, without comparing it with each.
#[derive(Default)]
pub struct KeptSet<'a>(BTreeMap<u64, Vec<&'a Kept>>);

impl<'a> KeptSet<'a> {
    pub fn of(all: &'a [Kept]) -> Self {
        let mut set = Self::default();
        all.iter().for_each(|kept| _ = set.insert(kept));
        set
    }

    fn bucket(kept: &Kept) -> u64 {
        let mix = |seed, cut: &LaneCut| xxh3_64_with_seed(&cut.upto.to_le_bytes(), seed);
        kept.cut.lanes.values().fold(xxh3_64(kept.container.as_str().as_bytes()), mix)
    }

    /// Includes all that have its container and its lanes.
    fn like(&self, kept: &Kept) -> &[&'a Kept] {
        self.0.get(&Self::bucket(kept)).map_or(&[], Vec::as_slice)
    }

    pub fn contains(&self, kept: &Kept) -> bool {
        self.like(kept).contains(&kept)
    }

    /// Whether it was absent.
    pub fn insert(&mut self, kept: &'a Kept) -> bool {
        let bucket = self.0.entry(Self::bucket(kept)).or_default();
        let is_new = !bucket.contains(&kept);
        bucket.extend(is_new.then_some(kept));
        is_new
    }
}

impl Kept {
    fn shows(&self, container: &Container, cut: &Cut) -> bool {
        self.container == *container && self.cut.lanes == cut.lanes
    }
}

/// What a site keeps. The default keeps everything.
///
/// A record is *dead* if records in `floor` supersede it, and no kept cut of its container shows it.
/// A block is dead if it ends at or below its lane's `upto` in `floor`, and only dead records name it
/// among those in `horizon`. Any other record that names it is held back until the site has its bytes again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retained {
    /// Every site has it, and every view that may still be read covers it or is kept.
    /// It need not be causally closed, and its offsets need not be the ends of batches.
    pub floor: Arc<Cut>,
    /// How far the site's cut had taken each lane when this was made. It holds back only *abandoned* changes: those
    /// in several parts that the floor has passed unfinished, so that no node takes the rest.
    pub horizon: Arc<Cut>,
    /// The snapshots that exist at the floor or at the horizon, unless they are new and cover the floor.
    pub kept: Arc<Vec<Kept>>,
}

impl Retained {
    /// Whether `view` of `container` may still be read.
    pub fn keeps(&self, container: &Container, view: &View) -> bool {
        view.cut.covers(&self.floor) || self.is_snapshot(container, view)
    }

    pub fn is_snapshot(&self, container: &Container, view: &View) -> bool {
        view.ahead.is_empty() && self.kept.iter().any(|kept| kept.shows(container, &view.cut))
    }

    /// Whether all that is dead by `other` is dead here.
    pub fn follows(&self, other: &Retained) -> bool {
        self.floor.covers(&other.floor) && !self.revives(other)
    }

    /// Whether it keeps a snapshot that `other` did not.
    pub fn revives(&self, other: &Retained) -> bool {
        !Arc::ptr_eq(&self.kept, &other.kept) && !self.kept.iter().all(other.having())
    }

    /// The lane and the log of each abandoned change, and where it begins.
    pub fn abandoned(&self) -> impl Iterator<Item = (LaneId, LogId, Offset)> {
        let lanes = self.horizon.lanes.iter();
        lanes.flat_map(|(&lane, cut)| cut.held.iter().map(move |(&log, &from)| (lane, log, from)))
    }

    pub fn is_abandoned(&self, Position { lane, log, end }: Position) -> bool {
        self.horizon.lanes.get(&lane).is_some_and(|cut| cut.reach(log) < end && end <= cut.upto)
    }

    /// Whether it counts a change that `other` had as abandoned. An old disk can bring the last part.
    pub fn resumes(&self, other: &Retained) -> bool {
        other.abandoned().any(|(lane, log, from)| self.horizon.reach(lane, log) > from)
    }

    /// Tells of each snapshot whether it may still be read.
    pub fn having(&self) -> impl Fn(&Kept) -> bool {
        let kept = KeptSet::of(&self.kept);
        move |it| {
            it.cut.covers(&self.floor) || kept.like(it).iter().any(|kept| kept.shows(&it.container, &it.cut))
        }
    }
}

/// The abandoned logs that are known to end in an unfinished change. `plait lost` lists the others, so their bytes stay.
pub type Unfinished = std::collections::BTreeSet<(LaneId, crate::LogId)>;

/// What a node has bound itself to, and keeps on its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pledge {
    /// The floor to come. The node takes no record that names stored data unless its claim allows this.
    pub prepared_floor: Arc<Cut>,
    pub retained: Arc<Retained>,
    pub history: Arc<History>,
    pub lengths: Arc<Lengths>,
}

impl Pledge {
    /// Whether `view` of `container` may still be read.
    pub fn keeps(&self, container: &Container, view: &View) -> bool {
        self.retained.keeps(container, view) || self.history.leased.keeps(container, &view.cut)
    }

    /// `cut` without the lanes that it takes no further than the floor does.
    ///
    /// Every node's prepared floor covers every floor. So for as long as the cut covers a node's prepared floor, those lanes are
    /// the same there, and that node can restore them.
    pub fn abridge(&self, cut: &Cut) -> Cut {
        if !cut.covers(&self.prepared_floor) {
            return Cut { retired: 0, ..cut.clone() };
        }
        let moved = cut.lanes.differing(&self.retained.floor.lanes);
        let lanes: Layered<_, _> = moved.map(|(&lane, reach)| (lane, reach.clone())).collect();
        let mut retired = cut.lanes.clone();
        lanes.keys().for_each(|lane| retired.remove(lane));
        Cut { lanes, terms: cut.terms.clone(), time: cut.time, retired: hash(&retired) }
    }

    /// The inverse of [`Self::abridge`]; `None` if the prepared floor has passed the cut.
    pub fn restore(&self, cut: &Cut) -> Option<Cut> {
        let mut lanes = self.prepared_floor.lanes.clone();
        cut.lanes.keys().for_each(|lane| lanes.remove(lane));
        (hash(&lanes) == cut.retired).then(|| {
            cut.lanes.iter().for_each(|(&lane, reach)| lanes.insert(lane, reach.clone()));
            Cut { lanes, terms: cut.terms.clone(), time: cut.time, retired: 0 }
        })
    }
}

/// What a disk says of its own compacted copies. It rolls back with them, and so stays true.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Intact {
    /// In the `checked` ranges it has every block that the live records up to here name, apart from those `gone`.
    pub horizon: Arc<Cut>,
    pub checked: LaneRanges,
    /// Named bytes for which it has asked every holder at every site in vain.
    pub gone: LaneRanges,
}

/// All that a node stores for freeing. It is saved as one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pledged {
    pub pledge: Pledge,
    pub intact: Intact,
    /// The time of the site's cut shortly before it filled up, until the disk has recovered.
    pub filled: Option<crate::Time>,
}

fn hash(lanes: &Layered<LaneId, LaneCut>) -> u64 {
    if lanes.is_empty() { 0 } else { xxh3_64(&codec::encode(lanes)) | 1 }
}

/// What the floor must not pass: a view that is in use, and data that is staged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub cut: Option<Arc<Cut>>,
    /// Where the first staged block of each lane starts.
    pub staged: BTreeMap<LaneId, Offset>,
}

impl Claim {
    pub fn is_empty(&self) -> bool {
        self.cut.is_none() && self.staged.is_empty()
    }

    pub fn stage(&mut self, lane: LaneId, offset: Offset) {
        self.staged.entry(lane).and_modify(|first| *first = offset.min(*first)).or_insert(offset);
    }

    pub fn merge(&mut self, other: &Claim) {
        other.staged.iter().for_each(|(&lane, &offset)| self.stage(lane, offset));
        match (&mut self.cut, &other.cut) {
            (Some(ours), Some(theirs)) if !theirs.covers(ours) => Arc::make_mut(ours).meet(theirs),
            (ours @ None, theirs) => ours.clone_from(theirs),
            _ => {}
        }
    }

    pub fn allows(&self, floor: &Cut) -> bool {
        self.cut.as_ref().is_none_or(|cut| cut.covers(floor))
            && self.staged.iter().all(|(&lane, &offset)| floor.upto(lane) <= offset)
    }

    /// Lowers `floor` as far as it takes to be allowed.
    pub fn lower(&self, floor: &mut Cut) {
        self.cut.iter().for_each(|cut| floor.meet(cut));
        for (&lane, &upto) in &self.staged {
            if floor.lanes.contains_key(&lane) {
                floor.lanes.entry(lane).or_default().meet(&LaneCut::at(upto));
            }
        }
    }
}
