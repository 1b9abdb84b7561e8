//! Which nodes of a site may help to acknowledge writes, and what a node stores about that.
//!
//! Each node goes round four [phases](Phase), and each step has a number. Tables are joined by the higher number, so
//! they may arrive in any order. `journal/dead-machines.md` has the proof.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{NodeId, codec};

/// Two nodes acknowledge writes together only while both are [`Phase::Present`] in the tables of both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Present,
    /// A cutter has listed it as down.
    Suspended,
    /// All others had stored that, and the site has since published what they held. So it hides no write.
    Excluded,
    /// It is back, and becomes present once a majority has stored this.
    Returning,
}

const PHASES: [Phase; 4] = [Phase::Present, Phase::Suspended, Phase::Excluded, Phase::Returning];

/// How many times a node's phase has changed, or more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Step(u64);

impl Step {
    pub fn phase(self) -> Phase {
        PHASES[(self.0 % 4) as usize]
    }

    /// The first from this one on that has the phase.
    pub fn onward_to(self, phase: Phase) -> Self {
        Self(self.0 + (phase as u64 + 4 - self.0 % 4) % 4)
    }

    /// A return that is later than any step which others can have taken without the node.
    pub fn renewed(self) -> Self {
        Self(self.0 + (1 << 16)).onward_to(Phase::Returning)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Absences(BTreeMap<NodeId, Step>);

impl Absences {
    pub fn of(&self, node: NodeId) -> Step {
        self.0.get(&node).copied().unwrap_or_default()
    }

    pub fn covers(&self, other: &Self) -> bool {
        other.steps().all(|(node, step)| self.of(node) >= step)
    }

    pub fn join(&mut self, other: &Self) {
        for (node, step) in other.steps() {
            self.0.insert(node, step.max(self.of(node)));
        }
    }

    pub fn steps(&self) -> impl Iterator<Item = (NodeId, Step)> {
        self.0.iter().map(|(&node, &step)| (node, step))
    }

    pub fn checksum(&self) -> u32 {
        codec::checksum(&codec::encode(self))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl FromIterator<(NodeId, Step)> for Absences {
    fn from_iter<T: IntoIterator<Item = (NodeId, Step)>>(steps: T) -> Self {
        Self(steps.into_iter().collect())
    }
}

/// Whether a node's table has all that the node has ever helped a majority to store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Recall {
    /// Its disk was empty, or is a copy.
    #[default]
    None,
    /// It has, unless its disk went back to a snapshot while its machine was off.
    Unproven,
    Whole,
}

/// The fields after `recall` hold only while the disk is [proven](super::Recovered::is_proven).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attendance {
    pub absences: Absences,
    /// The nodes that were silent and not excluded when an operator vouched, until they are heard.
    pub vouched_over: BTreeSet<NodeId>,
    pub recall: Recall,
    /// It has heard a majority since its disk can last have gone back.
    pub is_admitted: bool,
    /// The disk has every cut that the node has helped to publish.
    pub has_cuts: bool,
    /// Absent nodes of whose unpublished writes it has not been told as a lock's voter.
    pub noted: BTreeSet<NodeId>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_only_rises_on_its_way_round() {
        let mut step = Step::default();
        for phase in PHASES.into_iter().cycle().skip(1).take(9) {
            let next = step.onward_to(phase);
            assert!(next > step && next.phase() == phase && next.onward_to(phase) == next);
            assert!(step.renewed() > next.onward_to(Phase::Excluded));
            step = next;
        }
    }
}
