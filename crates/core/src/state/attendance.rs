//! What follows from the node's [table of absences](plait_model::disk::absences). [`crate::round::absences`] keeps that.

use plait_model::NodeId;
use plait_model::disk::absences::{Absences, Attendance, Phase, Recall};
use plait_model::status::WitnessState;

use super::context::Context;
use super::placement::meet_every_majority;

impl Context {
    pub fn attendance(&self) -> &Attendance {
        &self.cluster.attendance
    }

    pub fn absences(&self) -> &Absences {
        &self.cluster.attendance.absences
    }

    /// Whether this node may count that one's copy of its own batch, or confirm a copy of that one's.
    pub fn may_pair_with(&self, node: NodeId) -> bool {
        self.attendance().is_admitted
            && [self.me, node].iter().all(|&it| self.absences().of(it).phase() == Phase::Present)
    }

    /// The members that are excluded, unless they have returned without this node's knowledge.
    pub fn exclusions(&self) -> Absences {
        let steps = self.absences().steps().filter(|(_, step)| step.phase() == Phase::Excluded);
        steps.filter(|&(node, _)| node != self.me && self.topology().member(node).is_some()).collect()
    }

    /// Whether this node can say that it has helped none of these to return.
    pub fn upholds(&self, exclusions: &Absences) -> bool {
        self.attendance().recall == Recall::Whole
            && exclusions.steps().all(|(node, step)| self.absences().of(node) <= step)
    }

    /// The nodes that a read barrier could do without, as far as the directory says.
    pub fn excluded(&self) -> Vec<NodeId> {
        let excluded: Vec<_> = self.exclusions().steps().map(|(node, _)| node).collect();
        let recalls = |node: &NodeId| {
            self.witness_state(*node) != WitnessState::Silent
                && self.directory().listings()[node].node_report.recall == Recall::Whole
                && !excluded.contains(node)
        };
        let are_upheld =
            !excluded.is_empty() && meet_every_majority(self, self.members().filter(recalls).count());
        if are_upheld { excluded } else { Vec::new() }
    }

    /// Like [`plait_model::topology::Site::hiding`], but for those.
    pub fn hiding(&self, witness_state: impl Fn(NodeId) -> WitnessState) -> Vec<NodeId> {
        let excluded = self.excluded();
        self.site().hiding_but_for(|node| excluded.contains(&node), witness_state)
    }
}
