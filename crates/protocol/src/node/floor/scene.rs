//! What the cutter knows when it surveys.

use std::collections::BTreeMap;

use plait_model::topology::Site;
use plait_model::{Cut, LaneId, Offset};

use crate::node::round::{roster::Roster, sites::Sites, status};

pub struct Scene<'a> {
    pub roster: &'a Roster,
    pub sites: &'a Sites,
    /// Its last published cut.
    pub cut: &'a Cut,
    pub round: u64,
}

impl Scene<'_> {
    pub(super) fn written(&self) -> BTreeMap<LaneId, Offset> {
        status::written(self.roster, self.cut)
    }

    pub(super) fn cut_of(&self, site: &Site) -> Option<&Cut> {
        self.sites.others.get(&site.id).map(|other| &*other.cut)
    }
}
