//! Revocations and quotas. Any two policies join into one that has both, so they spread in any order.
//!
//! A node that may have missed a revocation keeps each act under its author's name. The act is in force, but goes if
//! that author turns out to be revoked.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Bearer, Credential, KeyId, Secret, Setters};
use crate::ids::DAY;
use crate::{Container, LaneId, NodeId, Offset, Position, Time, codec};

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

/// One entry of a [`Policy`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Act {
    Revoke(KeyId),
    RevokeBefore(Subject, Time),
    Limit(Container, QuotaSetting),
    Spare(KeyId, LaneId, Offset),
}

/// Acts, by their authors.
pub type Unchecked = BTreeMap<Bearer, BTreeSet<Act>>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    pub revoked: BTreeSet<KeyId>,
    /// Each subject's certificates that were issued before this time are revoked.
    pub revoked_before: BTreeMap<Subject, Time>,
    pub quotas: BTreeMap<Container, QuotaSetting>,
    /// They make and check vouchers, and never leave the nodes.
    pub secrets: BTreeSet<Secret>,
    /// How far lanes went when each key was first revoked. Its writes up to there are older than that, and may show.
    /// An operator lists only the keys, and each node adds the lanes.
    pub spared: BTreeMap<KeyId, BTreeMap<LaneId, Offset>>,
    /// Acts whose authors have yet to be checked against another site's revocations. All the rest is for good.
    pub unchecked: Unchecked,
    pub setters: Setters,
}

impl Policy {
    pub fn revokes(&self, subject: &Subject, credential: &Credential) -> bool {
        let revokes = |act: &Act| match act {
            Act::Revoke(key) => *key == credential.key,
            Act::RevokeBefore(whose, time) => whose == subject && credential.terms.issued < *time,
            Act::Limit(..) | Act::Spare(..) => false,
        };
        self.revokes_for_good(subject, credential) || self.unchecked.values().flatten().any(revokes)
    }

    pub fn revokes_for_good(&self, subject: &Subject, credential: &Credential) -> bool {
        self.revoked.contains(&credential.key)
            || self.revoked_before.get(subject).is_some_and(|&time| credential.terms.issued < time)
    }

    /// Whether a write must not show, which a node took from `bearer` before it had the revocations.
    pub fn withholds(&self, bearer: &Bearer, write: Position) -> bool {
        let spare = Act::Spare(bearer.key, write.lane, write.end);
        let spares = |act: &Act| matches!(*act, Act::Spare(key, lane, upto) if (key, lane) == (bearer.key, write.lane) && upto >= write.end);
        bearer.is_revoked(self) && !self.has(&spare) && !self.unchecked.values().flatten().any(spares)
    }

    /// Likewise, and not only by an act that may yet be undone.
    pub fn withholds_for_good(&self, bearer: &Bearer, write: Position) -> bool {
        bearer.is_revoked_for_good(self) && self.withholds(bearer, write)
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
        let unchecked = self.unchecked.values().flatten().filter_map(|act| match act {
            Act::Limit(whose, setting) if whose == container => Some(setting),
            _ => None,
        });
        let setting = unchecked.chain(self.quotas.get(container)).max()?;
        Some(setting.quota).filter(|&quota| quota != Quota::default())
    }

    /// The revocations and quotas that are for good.
    fn acts(&self) -> impl Iterator<Item = Act> {
        let keys = self.revoked.iter().map(|&key| Act::Revoke(key));
        let subjects = self.revoked_before.iter().map(|(it, &time)| Act::RevokeBefore(it.clone(), time));
        let quotas = self.quotas.iter().map(|(it, &setting)| Act::Limit(it.clone(), setting));
        let spared = (self.spared.iter())
            .flat_map(|(&key, lanes)| lanes.iter().map(move |(&lane, &upto)| Act::Spare(key, lane, upto)));
        keys.chain(subjects).chain(quotas).chain(spared)
    }

    /// Whether it has the act for good, or a later one in its place.
    fn has(&self, act: &Act) -> bool {
        match act {
            Act::Revoke(key) => self.revoked.contains(key),
            Act::RevokeBefore(subject, time) => self.revoked_before.get(subject) >= Some(time),
            Act::Limit(container, setting) => self.quotas.get(container) >= Some(setting),
            Act::Spare(key, lane, upto) => self.spared.get(key).and_then(|it| it.get(lane)) >= Some(upto),
        }
    }

    fn enact(&mut self, act: Act) {
        match act {
            _ if self.has(&act) => {}
            Act::Revoke(key) => _ = self.revoked.insert(key),
            Act::RevokeBefore(subject, time) => _ = self.revoked_before.insert(subject, time),
            Act::Limit(container, setting) => _ = self.quotas.insert(container, setting),
            Act::Spare(key, lane, upto) => _ = self.spared.entry(key).or_default().insert(lane, upto),
        }
    }

    /// Whether an unchecked act can no longer matter.
    fn has_settled(&self, author: &Bearer, act: &Act) -> bool {
        self.has(act) || author.is_revoked_for_good(self)
    }

    fn drop_settled(&mut self) {
        let mut unchecked = std::mem::take(&mut self.unchecked);
        unchecked.retain(|author, acts| {
            acts.retain(|act| !self.has_settled(author, act));
            !acts.is_empty()
        });
        self.unchecked = unchecked;
    }

    /// Its revocations and quotas, as unchecked acts of `author`.
    pub fn on_the_word_of(&self, author: Bearer) -> Policy {
        Policy { unchecked: [(author, self.acts().collect())].into(), ..Policy::default() }
    }

    /// For a node that has another site's revocations. Authors who have revoked each other both stay unchecked.
    pub fn check_authors(&mut self) {
        let passed = self.unchecked.iter().filter(|(author, _)| !author.is_revoked(self));
        let acts: Vec<_> = passed.flat_map(|(_, acts)| acts).cloned().collect();
        acts.into_iter().for_each(|act| self.enact(act));
        self.drop_settled();
    }

    /// All that is in force, as if it were for good.
    pub fn in_force(&self) -> Policy {
        let mut all = Policy { unchecked: BTreeMap::new(), ..self.clone() };
        self.unchecked.values().flatten().for_each(|act| all.enact(act.clone()));
        all
    }

    pub fn join(&mut self, other: &Policy) {
        other.acts().for_each(|act| self.enact(act));
        for (author, acts) in &other.unchecked {
            self.unchecked.entry(author.clone()).or_default().extend(acts.iter().cloned());
        }
        self.drop_settled();
        self.setters.join(&other.setters);
        self.secrets.extend(&other.secrets);
        let newest = self.secrets.last().map_or(0, |secret| secret.made);
        self.secrets.retain(|secret| newest - secret.made <= SECRETS_KEPT);
    }

    /// Whether it has all the revocations and quotas of `other`, or later ones.
    pub fn includes(&self, other: &Policy) -> bool {
        let knows = |author, act| {
            self.has_settled(author, act) || self.unchecked.get(author).is_some_and(|it| it.contains(act))
        };
        other.acts().all(|act| self.has(&act))
            && other.unchecked.iter().all(|(author, acts)| acts.iter().all(|act| knows(author, act)))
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
            ..Policy::default()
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

    fn bearer(name: &str) -> Bearer {
        Bearer { name: name.into(), key: KeyId(0), issued: 0 }
    }

    fn ban(name: &str) -> Policy {
        Policy { revoked_before: [(Subject::Client(name.into()), 1)].into(), ..Policy::default() }
    }

    #[test]
    fn an_unchecked_act_is_in_force_until_its_author_is_revoked() {
        let hers = ban("kim").on_the_word_of(bearer("eve"));
        assert!(bearer("kim").is_revoked(&hers) && !bearer("kim").is_revoked_for_good(&hers));
        assert_eq!([joined(&hers, &ban("eve")), joined(&ban("eve"), &hers)], [ban("eve"), ban("eve")]);
        assert!(ban("eve").includes(&hers) && ban("kim").includes(&hers) && !ban("lee").includes(&hers));
    }

    #[test]
    fn a_check_passes_no_author_whom_an_unchecked_act_revokes() {
        let word = |author, name| ban(name).on_the_word_of(bearer(author));
        let mut both = joined(&word("eve", "kim"), &word("lee", "eve"));
        let mut feud = joined(&both, &word("eve", "lee"));
        both.check_authors();
        assert_eq!(both, ban("eve"));
        feud.check_authors();
        assert!(feud.revoked_before.is_empty() && bearer("eve").is_revoked(&feud));
    }
}
