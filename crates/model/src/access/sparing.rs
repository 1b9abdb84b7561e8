//! What a revocation leaves standing of all that its key had done at a site that could not check it.
//!
//! Each node that a key's first revocation reaches adds what it has of that key, which is older than the revocation. Two
//! operators can each take theirs for the first. So a thing stands only if every such revocation spares it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Act;
use crate::{LaneId, Offset, codec};

/// Drawn at random by the command that revokes.
pub type RevocationId = u64;

/// One thing that a revocation leaves standing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Spare {
    /// Says only that there is such a revocation.
    Nothing,
    /// The key's writes in a lane, up to an offset.
    Writes(LaneId, Offset),
    /// One of its unchecked acts, by a hash.
    Act(u64),
}

impl Spare {
    pub fn act(act: &Act) -> Self {
        Self::Act(super::proofs::first_word(blake3::hash(&codec::encode(act))))
    }
}

/// All that one revocation of one key leaves standing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spared {
    lanes: BTreeMap<LaneId, Offset>,
    acts: BTreeSet<u64>,
}

/// The revocations of one key that were each taken for its first.
pub type Revocations = BTreeMap<RevocationId, Spared>;

impl Spared {
    pub fn has(&self, spare: Spare) -> bool {
        match spare {
            Spare::Nothing => true,
            Spare::Writes(lane, upto) => self.lanes.get(&lane) >= Some(&upto),
            Spare::Act(hash) => self.acts.contains(&hash),
        }
    }

    pub fn add(&mut self, spare: Spare) {
        match spare {
            Spare::Writes(lane, upto) if !self.has(spare) => _ = self.lanes.insert(lane, upto),
            Spare::Act(hash) => _ = self.acts.insert(hash),
            Spare::Writes(..) | Spare::Nothing => {}
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = Spare> {
        let writes = self.lanes.iter().map(|(&lane, &upto)| Spare::Writes(lane, upto));
        [Spare::Nothing].into_iter().chain(writes).chain(self.acts.iter().copied().map(Spare::Act))
    }
}

/// Whether there is a revocation, and each one leaves this standing.
pub(super) fn all_spare(revocations: &Revocations, spare: Spare) -> bool {
    !revocations.is_empty() && revocations.values().all(|spared| spared.has(spare))
}
