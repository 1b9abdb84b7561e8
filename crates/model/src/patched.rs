//! Sends or stores a value's cuts as their differences from one that the reader has.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize};

use crate::access::{Counts, Policy};
use crate::cut::Elsewhere;
use crate::held::Held;
use crate::layered::Patch;
use crate::retained::{Pledge, Pledged};
use crate::{Cut, LaneCut, LaneId, LogId, Offset, Retained, Topology};

pub type Visit<'a> = dyn FnMut(&mut Cut) + 'a;

/// A value that may have cuts in it.
pub trait HasCuts {
    /// Always in the same order.
    fn each_cut(&mut self, _visit: &mut Visit<'_>) {}
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Patched<T> {
    /// Its cuts have no lanes and no terms.
    rest: T,
    patches: Vec<(Patch<LaneId, LaneCut>, Patch<u64, u64>)>,
    /// The held logs of each lane that those set, in order. The lanes themselves then have none.
    #[serde(deserialize_with = "absent_before_0_4")]
    held: Vec<Patch<LogId, Offset>>,
}

fn absent_before_0_4<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Patch<LogId, Offset>>, D::Error> {
    Ok(Vec::deserialize(input).unwrap_or_default())
}

fn held_in(base: &Cut, lane: &LaneId) -> Held {
    base.lanes.get(lane).map(|it| it.held.clone()).unwrap_or_default()
}

impl<T: HasCuts> Patched<T> {
    pub fn new(mut value: T, base: &Cut) -> Self {
        let (mut patches, mut held) = (Vec::new(), Vec::new());
        value.each_cut(&mut |cut| {
            let (lanes, terms) = (std::mem::take(&mut cut.lanes), std::mem::take(&mut cut.terms));
            let mut lanes = lanes.patch_from(&base.lanes);
            for (lane, reach) in lanes.entries_mut() {
                held.push(std::mem::take(&mut reach.held).patch_from(&held_in(base, lane)));
            }
            patches.push((lanes, terms.patch_from(&base.terms)));
        });
        Self { rest: value, patches, held }
    }

    pub fn has_cuts(&self) -> bool {
        !self.patches.is_empty()
    }

    /// The value, with empty cuts.
    pub fn rest(&self) -> &T {
        &self.rest
    }

    /// The caller must leave its cuts alone.
    pub fn rest_mut(&mut self) -> &mut T {
        &mut self.rest
    }

    /// The value again, given the same `base`. Its cuts share what they can with that.
    pub fn open(self, base: &Cut) -> T {
        let (mut value, mut patches, mut held) = (self.rest, self.patches.into_iter(), self.held.into_iter());
        value.each_cut(&mut |cut| {
            if let Some((mut lanes, terms)) = patches.next() {
                for ((lane, reach), patch) in lanes.entries_mut().zip(&mut held) {
                    reach.held = held_in(base, lane).patched(patch).into();
                }
                (cut.lanes, cut.terms) = (base.lanes.patched(lanes), base.terms.patched(terms));
            }
        });
        value
    }
}

impl HasCuts for Policy {}

impl HasCuts for Counts {}

impl HasCuts for crate::terms::Terms {}

impl HasCuts for Topology {}

impl HasCuts for Elsewhere {
    fn each_cut(&mut self, visit: &mut Visit<'_>) {
        self.0.values_mut().for_each(|cut| cut.each_cut(visit))
    }
}

impl HasCuts for Cut {
    fn each_cut(&mut self, visit: &mut Visit<'_>) {
        visit(self)
    }
}

impl<T: HasCuts + Clone> HasCuts for Arc<T> {
    fn each_cut(&mut self, visit: &mut Visit<'_>) {
        Arc::make_mut(self).each_cut(visit)
    }
}

impl<T: HasCuts> HasCuts for Option<T> {
    fn each_cut(&mut self, visit: &mut Visit<'_>) {
        self.iter_mut().for_each(|value| value.each_cut(visit))
    }
}

impl HasCuts for Retained {
    fn each_cut(&mut self, visit: &mut Visit<'_>) {
        let kept = Arc::make_mut(&mut self.kept).iter_mut().map(|kept| &mut kept.cut);
        [&mut self.floor, &mut self.horizon].into_iter().chain(kept).for_each(|cut| cut.each_cut(visit))
    }
}

impl HasCuts for Pledge {
    fn each_cut(&mut self, visit: &mut Visit<'_>) {
        self.prepared_floor.each_cut(visit);
        self.retained.each_cut(visit)
    }
}

impl HasCuts for Pledged {
    fn each_cut(&mut self, visit: &mut Visit<'_>) {
        self.pledge.each_cut(visit);
        self.intact.horizon.each_cut(visit)
    }
}
