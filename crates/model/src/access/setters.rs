//! Who has set the topologies that nodes took while they may have missed a revocation.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Bearer;

/// A topology is named by its version and checksum.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setters {
    unchecked: BTreeSet<((u64, u32), Bearer)>,
    /// Those up to this version are forgotten.
    passed: u64,
}

impl Setters {
    pub fn one(topology: (u64, u32), setter: Bearer) -> Self {
        Self { unchecked: [(topology, setter)].into(), passed: 0 }
    }

    pub fn of(&self, topology: (u64, u32)) -> Option<&Bearer> {
        self.unchecked.iter().find(|(it, _)| *it == topology).map(|(_, setter)| setter)
    }

    pub fn pass(&mut self, version: u64) {
        self.passed = self.passed.max(version);
        self.unchecked.retain(|((version, _), _)| *version > self.passed);
    }

    pub fn join(&mut self, other: &Self) {
        self.unchecked.extend(other.unchecked.iter().cloned());
        self.pass(other.passed);
    }
}
