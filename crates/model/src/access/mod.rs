//! Who may do what: the terms in a certificate, the cluster's policy, and the proofs that sessions carry.

mod former;
mod policy;
mod proofs;
mod quota;
mod setters;
mod sparing;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

pub use self::former::FormerKeys;
pub use self::policy::{Act, Policy, Subject, Unchecked};
pub use self::proofs::{Allowance, Secret, SessionKey, Shown, Voucher};
pub use self::quota::{Counts, Quota, QuotaSetting, Usage};
pub use self::setters::Setters;
pub use self::sparing::{RevocationId, Revocations, Spare, Spared};
use crate::codec::Damaged;
use crate::{Container, Time, text};

/// Any valid credentials may open a session on this container, for calls about the whole cluster. Reading
/// or writing it takes a right like any other.
pub const ANY_CONTAINER: &str = "cluster";

/// Writing includes reading, because a rename reads what it moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    Read,
    Write,
}

/// The first eight bytes of a certificate's public key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyId(#[serde(with = "postcard::fixint::le")] pub u64);

impl fmt::Display for KeyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for KeyId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let id = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
        id.map(Self).ok_or_else(|| format!("{text:?} is not a key id, which has 16 hexadecimal digits"))
    }
}

/// What a certificate allows. One that states no terms has the default ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// When it was issued, or the time of its holder's last revocation if that is later. A node's only rise.
    pub issued: Time,
    pub expires: Option<Time>,
    /// `None` allows writing to every container.
    pub grants: Option<BTreeMap<Container, Right>>,
}

impl Terms {
    pub fn right(&self, container: &Container) -> Option<Right> {
        self.grants.as_ref().map_or(Some(Right::Write), |grants| grants.get(container).copied())
    }
}

impl fmt::Display for Terms {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        text::print("", self, f)
    }
}

impl FromStr for Terms {
    type Err = Damaged;

    fn from_str(text: &str) -> Result<Self, Damaged> {
        text::parse("", text, "terms")
    }
}

/// One certificate of a node or a client.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Credential {
    pub key: KeyId,
    pub terms: Terms,
    /// It was signed just now, by a command that has the authority's key. No file has such a certificate.
    pub holds_authority: bool,
}

/// As much of a client's credentials as tells whether they are revoked.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bearer {
    pub name: String,
    pub key: KeyId,
    pub issued: Time,
}

impl Bearer {
    fn credential(&self) -> Credential {
        let terms = Terms { issued: self.issued, ..Terms::default() };
        Credential { key: self.key, terms, holds_authority: false }
    }

    pub fn is_revoked(&self, policy: &Policy) -> bool {
        policy.revokes(&Subject::Client(self.name.clone()), &self.credential())
    }

    /// Not only by an act that may yet be undone.
    pub fn is_revoked_for_good(&self, policy: &Policy) -> bool {
        policy.revokes_for_good(&Subject::Client(self.name.clone()), &self.credential())
    }
}
