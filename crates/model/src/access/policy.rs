//! Revocations and quotas. Any two policies join into one that has both, so they spread in any order.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Credential, KeyId, Secret};
use crate::ids::DAY;
use crate::{Container, NodeId, Time, codec};

/// Secrets that are this much older than the newest are forgotten.
const SECRETS_KEPT: Time = 7 * DAY;

/// Whom certificates are issued to.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    Node(NodeId),
    Client(String),
}

/// What a container holds: the sum of its files' sizes, and its files, links and made directories.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub bytes: u64,
    pub files: u64,
}

impl std::ops::Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { bytes: self.bytes.saturating_add(other.bytes), files: self.files.saturating_add(other.files) }
    }
}

impl std::ops::Sub for Usage {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { bytes: self.bytes.saturating_sub(other.bytes), files: self.files.saturating_sub(other.files) }
    }
}

/// Limits on a container's [`Usage`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Quota {
    pub bytes: Option<u64>,
    pub files: Option<u64>,
}

/// The later of two settings wins. A lifted quota stays as one without limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct QuotaSetting {
    pub set: Time,
    pub quota: Quota,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    pub revoked: BTreeSet<KeyId>,
    /// Each subject's certificates that were issued before this time are revoked.
    pub revoked_before: BTreeMap<Subject, Time>,
    pub quotas: BTreeMap<Container, QuotaSetting>,
    /// They make and check vouchers, and never leave the nodes.
    pub secrets: BTreeSet<Secret>,
}

impl Policy {
    pub fn revokes(&self, subject: &Subject, credential: &Credential) -> bool {
        self.revoked.contains(&credential.key)
            || self.revoked_before.get(subject).is_some_and(|&time| credential.terms.issued < time)
    }

    /// Why the credentials are good for nothing at `clock`, as the end of a sentence about them.
    pub fn lapse(&self, subject: &Subject, credential: &Credential, clock: Time) -> Option<&'static str> {
        if self.revokes(subject, credential) {
            Some("have been revoked")
        } else {
            credential.terms.expires.filter(|&expiry| expiry <= clock).map(|_| "have expired")
        }
    }

    /// The container's quota, if that limits anything.
    pub fn quota(&self, container: &Container) -> Option<Quota> {
        self.quotas.get(container).map(|setting| setting.quota).filter(|&quota| quota != Quota::default())
    }

    pub fn join(&mut self, other: &Policy) {
        fn keep_higher<K: Ord + Clone, V: Ord + Copy>(ours: &mut BTreeMap<K, V>, theirs: &BTreeMap<K, V>) {
            for (key, &value) in theirs {
                let kept = ours.entry(key.clone()).or_insert(value);
                *kept = value.max(*kept);
            }
        }
        self.revoked.extend(&other.revoked);
        keep_higher(&mut self.revoked_before, &other.revoked_before);
        keep_higher(&mut self.quotas, &other.quotas);
        self.secrets.extend(&other.secrets);
        let newest = self.secrets.last().map_or(0, |secret| secret.made);
        self.secrets.retain(|secret| newest - secret.made <= SECRETS_KEPT);
    }

    /// Whether it has all the revocations and quotas of `other`, or later ones.
    pub fn includes(&self, other: &Policy) -> bool {
        self.revoked.is_superset(&other.revoked)
            && other.revoked_before.iter().all(|(it, time)| self.revoked_before.get(it) >= Some(time))
            && other.quotas.iter().all(|(it, setting)| self.quotas.get(it) >= Some(setting))
    }

    /// Equal for equal policies, and otherwise not.
    pub fn digest(&self) -> u64 {
        super::proofs::first_word(blake3::hash(&codec::encode(self)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::access::Terms;

    fn joined(a: &Policy, b: &Policy) -> Policy {
        let mut both = a.clone();
        both.join(b);
        both
    }

    #[test]
    fn a_join_keeps_every_revocation_and_the_later_quota_in_either_order() {
        let (kim, container) = (Subject::Client("kim".into()), Container::try_from("c").unwrap());
        let policy = |key, time, bytes| Policy {
            revoked: [KeyId(key)].into(),
            revoked_before: [(kim.clone(), time)].into(),
            quotas: [(container.clone(), QuotaSetting { set: time, quota: Quota { bytes, files: None } })]
                .into(),
            secrets: [Secret { made: time * SECRETS_KEPT, key: [0; 32] }].into(),
        };
        let (old, new) = (policy(1, 10, Some(5)), policy(2, 20, None));
        let both = joined(&old, &new);
        assert_eq!((&both, both.digest()), (&joined(&new, &old), joined(&both, &old).digest()));
        let revokes = |key, issued| {
            both.revokes(&kim, &Credential { key: KeyId(key), terms: Terms { issued, ..Terms::default() } })
        };
        assert_eq!(
            [revokes(1, 30), revokes(2, 30), revokes(3, 19), revokes(3, 20)],
            [true, true, true, false]
        );
        assert_eq!((both.quota(&container), both.secrets), (None, new.secrets));
    }
}
