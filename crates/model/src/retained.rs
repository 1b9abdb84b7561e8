//! What a cluster must keep. Everything else may be reclaimed.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::layered::Layered;
use crate::{Container, Cut, LaneCut, LaneId, Offset, Ranges, View, codec};

/// A cut of one container that a snapshot names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    pub container: Container,
    pub cut: Arc<Cut>,
}

/// A fact about the whole cluster, which stays true. The default keeps everything.
///
/// A record is *dead* if records in `floor` supersede it, and no kept cut of its container shows it.
/// A block is dead if it ends at or below its lane's `upto` in `floor`, and only dead records name it
/// among those in batches that start below the lanes' `upto` in `horizon`. No later record will name it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retained {
    /// Every site has it, and every view that may still be read covers it or is kept.
    /// It need not be causally closed, and its offsets need not be the ends of batches.
    pub floor: Arc<Cut>,
    /// Covers the floor, and every site has it. It holds no log back.
    pub horizon: Arc<Cut>,
    /// The snapshots that exist at the horizon. Any later one covers the floor.
    pub kept: Arc<Vec<Kept>>,
}

impl Retained {
    /// Whether `view` of `container` may still be read.
    pub fn keeps(&self, container: &Container, view: &View) -> bool {
        view.cut.covers(&self.floor) || self.is_snapshot(container, view)
    }

    pub fn is_snapshot(&self, container: &Container, view: &View) -> bool {
        let is_view = |kept: &Kept| kept.container == *container && kept.cut.lanes == view.cut.lanes;
        view.ahead.is_empty() && self.kept.iter().any(is_view)
    }

    /// Whether it may replace `other`: all that is dead there is dead here.
    pub fn follows(&self, other: &Retained) -> bool {
        self.floor.covers(&other.floor) && self.horizon.covers(&other.horizon)
    }
}

/// What a node has bound itself to, and keeps on its disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pledge {
    /// The floor to come. The node takes no record that names stored data unless its claim allows this.
    pub bar: Arc<Cut>,
    pub retained: Arc<Retained>,
}

impl Pledge {
    /// Takes whatever `other` has that is later, and says whether there was any.
    pub fn merge(&mut self, other: &Pledge) -> bool {
        let (raises, follows) = (!self.bar.covers(&other.bar), !self.retained.follows(&other.retained));
        if raises {
            Arc::make_mut(&mut self.bar).join(&other.bar);
        }
        let follows = follows && other.retained.follows(&self.retained);
        if follows {
            self.retained = other.retained.clone();
        }
        raises || follows
    }

    /// `cut` without the lanes that it takes no further than the floor does.
    ///
    /// Every node's bar covers every floor. So for as long as the cut covers a node's bar, those lanes are
    /// the same there, and that node can restore them.
    pub fn abridge(&self, cut: &Cut) -> Cut {
        if !cut.covers(&self.bar) {
            return Cut { retired: 0, ..cut.clone() };
        }
        let moved = cut.lanes.differing(&self.retained.floor.lanes);
        let lanes: Layered<_, _> = moved.map(|(&lane, reach)| (lane, reach.clone())).collect();
        let mut retired = cut.lanes.clone();
        lanes.keys().for_each(|lane| retired.remove(lane));
        Cut { lanes, terms: cut.terms.clone(), time: cut.time, retired: hash(&retired) }
    }

    /// The inverse of [`Self::abridge`]; `None` if the bar has passed the cut.
    pub fn restore(&self, cut: &Cut) -> Option<Cut> {
        let mut lanes = self.bar.lanes.clone();
        cut.lanes.keys().for_each(|lane| lanes.remove(lane));
        (hash(&lanes) == cut.retired).then(|| {
            cut.lanes.iter().for_each(|(&lane, reach)| lanes.insert(lane, reach.clone()));
            Cut { lanes, terms: cut.terms.clone(), time: cut.time, retired: 0 }
        })
    }
}

/// How a site tells the disks that have been away from it. Its cutter calls ever higher numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roll {
    pub called: u64,
    /// Every node of the site has stored a call this high.
    pub answered: u64,
}

/// The last roll call and the bar that a disk had when its node started, and the batches that they speak for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evidence {
    pub called: u64,
    pub bar: Arc<Cut>,
    /// What was new on the disk at that start, and what came later from nodes that knew no more than this one.
    pub suspects: BTreeMap<LaneId, Ranges>,
}

/// All that a node stores for the floor. It is saved as one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pledged {
    pub pledge: Pledge,
    pub roll: Roll,
    /// Batches that are on the disk, and that the node must act as if it lacked.
    pub disowned: BTreeMap<LaneId, Ranges>,
    /// From each start since the node last knew whether the disk had been away, the earliest first.
    pub evidence: Vec<Evidence>,
}

fn hash(lanes: &Layered<LaneId, LaneCut>) -> u64 {
    if lanes.is_empty() { 0 } else { xxhash_rust::xxh3::xxh3_64(&codec::encode(lanes)) | 1 }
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
