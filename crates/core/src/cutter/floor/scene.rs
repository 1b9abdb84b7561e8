//! What the cutter knows when it surveys.

use std::collections::BTreeMap;
use std::sync::Arc;

use plait_model::topology::Site;
use plait_model::{Cut, CutName, LaneId, NodeId, Offset};

use crate::cutter::late::Late;
use crate::cutter::roster::Roster;
use crate::cutter::sites::Sites;
use crate::cutter::status;

pub struct Scene<'a> {
    pub roster: &'a Roster,
    pub sites: &'a Sites,
    pub late: &'a Late,
    /// Its last published cut, and the one that it is working on.
    pub cut: &'a Cut,
    pub base: &'a Arc<Cut>,
    pub round: CutName,
}

impl Scene<'_> {
    /// How far the disks of some nodes have each lane.
    pub(super) fn written(&self, nodes: impl Iterator<Item = NodeId>) -> BTreeMap<LaneId, Offset> {
        status::written_by(self.roster, nodes, self.cut)
    }

    pub(super) fn cut_of(&self, site: &Site) -> Option<&Cut> {
        self.sites.others.get(&site.id).map(|other| &*other.cut)
    }
}
