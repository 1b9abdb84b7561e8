//! The authority's signed list of the keys that nodes no longer have. Clients can take it from anyone.

use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use super::{Credential, KeyId};
use crate::codec::{self, Damaged};
use crate::{NodeId, Time, text};

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FormerKeys {
    /// Each node's keys that were issued before this time. For a removed node that is the end of time.
    pub issued_before: BTreeMap<NodeId, Time>,
    pub keys: BTreeSet<KeyId>,
    /// The authority's public key.
    pub signer: [u8; 32],
    /// Of [`Self::signed_bytes`].
    pub signature: Vec<u8>,
}

impl FormerKeys {
    /// No certificate begins as these do.
    pub fn signed_bytes(&self) -> Vec<u8> {
        codec::encode(&("plait former keys", &self.issued_before, &self.keys))
    }

    pub fn lists(&self, node: NodeId, credential: &Credential) -> bool {
        self.keys.contains(&credential.key)
            || self.issued_before.get(&node).is_some_and(|&time| credential.terms.issued < time)
    }

    /// Whether it makes `other` needless.
    pub(super) fn covers(&self, other: &Self) -> bool {
        self.signer == other.signer
            && self.keys.is_superset(&other.keys)
            && other.issued_before.iter().all(|(node, time)| self.issued_before.get(node) >= Some(time))
            && (self.signed_bytes() != other.signed_bytes() || self.signature >= other.signature)
    }
}

impl fmt::Display for FormerKeys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        text::print("", self, f)
    }
}

impl FromStr for FormerKeys {
    type Err = Damaged;

    fn from_str(text: &str) -> Result<Self, Damaged> {
        text::parse("", text, "list of former keys")
    }
}
