//! Revocations, quotas and settings of history. Any two policies join into one that has both, so they spread in any order.
//!
//! A node that may have missed a revocation keeps each act under its author's name. The act is in force, but goes if
//! that author turns out to be revoked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::sparing::all_spare;
use super::{
    Bearer, Credential, FormerKeys, KeyId, Quota, QuotaSetting, RevocationId, Revocations, Secret, Setters,
    Spare,
};
use crate::history::{LengthSetting, Settings};
use crate::ids::DAY;
use crate::{Container, LaneId, LogId, NodeId, Path, Position, Time, codec};

/// Secrets that are this much older than the newest are forgotten.
pub(super) const SECRETS_KEPT: Time = 7 * DAY;

/// Whom certificates are issued to.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    Node(NodeId),
    Client(String),
}

/// One entry of a [`Policy`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Act {
    Revoke(KeyId),
    RevokeBefore(Subject, Time),
    Limit(Container, QuotaSetting),
    Spare(KeyId, RevocationId, Spare),
    Admit(LaneId, LogId),
    Withdraw(FormerKeys),
    /// Among unchecked acts: their author has shown the authority's key, so nothing waits for them to be undone.
    HoldsAuthority,
    KeepHistory(Container, LengthSetting),
    ClearHistory(Container, Path, Time),
}

impl Act {
    fn revokes(&self, subject: &Subject, credential: &Credential) -> bool {
        match self {
            Act::Revoke(key) => *key == credential.key,
            Act::RevokeBefore(whose, time) => whose == subject && credential.terms.issued < *time,
            _ => false,
        }
    }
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
    /// What each key's revocations leave standing. An operator only names the revocation, and each node adds the rest.
    pub revocations: BTreeMap<KeyId, Revocations>,
    /// Only in an operator's amendment: the one of those that has never been sent, and that nodes are to add to.
    pub new_revocation: Option<RevocationId>,
    /// The logs that an operator has let in, though they were withheld.
    pub admitted: BTreeSet<(LaneId, LogId)>,
    /// For clients, which keep no revocations.
    pub former_keys: Arc<BTreeSet<FormerKeys>>,
    /// Acts whose authors have yet to be checked against another site's revocations. All the rest is for good.
    pub unchecked: Unchecked,
    pub setters: Setters,
    pub history: Box<Settings>,
}

impl Policy {
    pub fn revokes(&self, subject: &Subject, credential: &Credential) -> bool {
        self.revokes_for_good(subject, credential)
            || self.unchecked_acts().any(|it| it.revokes(subject, credential))
    }

    pub fn revokes_for_good(&self, subject: &Subject, credential: &Credential) -> bool {
        self.revoked.contains(&credential.key)
            || self.revoked_before.get(subject).is_some_and(|&time| credential.terms.issued < time)
    }

    fn unchecked_acts(&self) -> impl Iterator<Item = &Act> + Clone {
        self.unchecked.values().flatten()
    }

    /// The key's revocations that are for good, and those among `acts`.
    fn revocations_with<'a>(&self, key: KeyId, acts: impl Iterator<Item = &'a Act>) -> Revocations {
        let mut revocations = self.revocations.get(&key).cloned().unwrap_or_default();
        for act in acts {
            if let Act::Spare(whose, id, spare) = *act
                && whose == key
            {
                revocations.entry(id).or_default().add(spare);
            }
        }
        revocations
    }

    /// Whether a write must not show, which a node took from `bearer` before it had the revocations.
    pub fn withholds(&self, bearer: &Bearer, write: Position) -> bool {
        self.withholds_with(bearer, write, self.unchecked_acts())
    }

    /// Likewise, and not only by an act that is expected to be checked. Only an operator lets such a write in.
    pub fn withholds_for_good(&self, bearer: &Bearer, write: Position) -> bool {
        let firm = self.unchecked.values().filter(|acts| acts.contains(&Act::HoldsAuthority));
        self.withholds(bearer, write) && self.withholds_with(bearer, write, firm.flatten())
    }

    fn withholds_with<'a>(
        &self,
        bearer: &Bearer,
        write: Position,
        acts: impl Iterator<Item = &'a Act> + Clone,
    ) -> bool {
        let revokes = |act: &Act| act.revokes(&Subject::Client(bearer.name.clone()), &bearer.credential());
        let admission = Act::Admit(write.lane, write.log);
        (bearer.is_revoked_for_good(self) || acts.clone().any(revokes))
            && !(self.has(&admission) || acts.clone().any(|act| *act == admission))
            && !all_spare(&self.revocations_with(bearer.key, acts), Spare::Writes(write.lane, write.end))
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
        let unchecked = self.unchecked_acts().filter_map(|act| match act {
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
        let spared = self.revocations.iter().flat_map(|(&key, all)| {
            all.iter().flat_map(move |(&id, spared)| spared.iter().map(move |it| Act::Spare(key, id, it)))
        });
        let admitted = self.admitted.iter().map(|&(lane, log)| Act::Admit(lane, log));
        let withdrawn = self.former_keys.iter().cloned().map(Act::Withdraw);
        let lengths = self.history.lengths.iter().map(|(it, &setting)| Act::KeepHistory(it.clone(), setting));
        let cleared = self.history.cleared.iter().flat_map(|(container, paths)| {
            paths.iter().map(|(path, &time)| Act::ClearHistory(container.clone(), path.clone(), time))
        });
        keys.chain(subjects)
            .chain(quotas)
            .chain(spared)
            .chain(admitted)
            .chain(withdrawn)
            .chain(lengths)
            .chain(cleared)
    }

    /// Its acts that `old` lacks.
    pub fn acts_since(&self, old: &Policy) -> impl Iterator<Item = Act> {
        self.acts().filter(|act| !old.has(act))
    }

    /// Whether it has the act for good, or a later one in its place.
    fn has(&self, act: &Act) -> bool {
        match act {
            Act::Revoke(key) => self.revoked.contains(key),
            Act::RevokeBefore(subject, time) => self.revoked_before.get(subject) >= Some(time),
            Act::Limit(container, setting) => self.quotas.get(container) >= Some(setting),
            Act::Spare(key, id, spare) => {
                self.revocations.get(key).and_then(|all| all.get(id)).is_some_and(|it| it.has(*spare))
            }
            Act::Admit(lane, log) => self.admitted.contains(&(*lane, *log)),
            Act::Withdraw(list) => self.former_keys.iter().any(|it| it.covers(list)),
            Act::HoldsAuthority => true,
            Act::KeepHistory(container, setting) => self.history.lengths.get(container) >= Some(setting),
            Act::ClearHistory(container, path, time) => {
                self.history.cleared.get(container).and_then(|paths| paths.get(path)) >= Some(time)
            }
        }
    }

    fn enact(&mut self, act: Act) {
        match act {
            _ if self.has(&act) => {}
            Act::Revoke(key) => _ = self.revoked.insert(key),
            Act::RevokeBefore(subject, time) => _ = self.revoked_before.insert(subject, time),
            Act::Limit(container, setting) => _ = self.quotas.insert(container, setting),
            Act::Spare(key, id, spare) => {
                self.revocations.entry(key).or_default().entry(id).or_default().add(spare)
            }
            Act::Admit(lane, log) => _ = self.admitted.insert((lane, log)),
            Act::Withdraw(list) => {
                let lists = Arc::make_mut(&mut self.former_keys);
                lists.retain(|it| !list.covers(it));
                lists.insert(list);
            }
            Act::HoldsAuthority => {}
            Act::KeepHistory(container, setting) => _ = self.history.lengths.insert(container, setting),
            Act::ClearHistory(container, path, time) => {
                _ = self.history.cleared.entry(container).or_default().insert(path, time)
            }
        }
    }

    /// Tells whether an unchecked act of `author` can no longer matter. An unchecked revocation ends no act, since it may
    /// be undone itself.
    fn has_settled(&self, author: &Bearer) -> impl Fn(&Act) -> bool {
        let revocations = author.is_revoked_for_good(self).then(|| {
            let mut all = self.revocations_with(author.key, self.unchecked_acts());
            if let Some(for_good) = self.revocations.get(&author.key) {
                all.retain(|id, _| for_good.contains_key(id));
            }
            all
        });
        move |act| self.has(act) || revocations.as_ref().is_some_and(|all| !all_spare(all, Spare::act(act)))
    }

    /// An act that goes may have spared another.
    fn drop_settled(&mut self) {
        loop {
            let left = self.unchecked.iter().filter_map(|(author, acts)| {
                let has_settled = self.has_settled(author);
                let mut left: BTreeSet<_> = acts.iter().filter(|act| !has_settled(act)).cloned().collect();
                if left.is_empty() {
                    return None;
                }
                left.extend(acts.get(&Act::HoldsAuthority).cloned());
                Some((author.clone(), left))
            });
            let left = left.collect();
            if left == self.unchecked {
                return;
            }
            self.unchecked = left;
        }
    }

    /// Its revocations and quotas, as unchecked acts of `author`.
    pub fn on_the_word_of(&self, author: Bearer) -> Policy {
        Policy { unchecked: [(author, self.acts().collect())].into(), ..Policy::default() }
    }

    /// For a node that has another site's revocations. Authors who have revoked each other both stay unchecked.
    pub fn check_authors(&mut self) {
        loop {
            let passed = self.unchecked.iter().flat_map(|(author, acts)| {
                let revocations =
                    self.revocations.get(&author.key).filter(|_| author.is_revoked_for_good(self));
                let is_valid = !author.is_revoked(self);
                acts.iter().filter(move |act| {
                    is_valid || revocations.is_some_and(|it| all_spare(it, Spare::act(act)))
                })
            });
            let acts: Vec<_> = passed.filter(|act| !self.has(act)).cloned().collect();
            if acts.is_empty() {
                return;
            }
            acts.into_iter().for_each(|act| self.enact(act));
            self.drop_settled();
        }
    }

    /// All that is in force, as if it were for good.
    pub fn in_force(&self) -> Policy {
        let mut all = Policy { unchecked: BTreeMap::new(), ..self.clone() };
        self.unchecked_acts().for_each(|act| all.enact(act.clone()));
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
        let knows = |(author, acts): (&Bearer, &BTreeSet<Act>)| {
            let (has_settled, own) = (self.has_settled(author), self.unchecked.get(author));
            acts.iter().all(|act| has_settled(act) || own.is_some_and(|it| it.contains(act)))
        };
        other.acts().all(|act| self.has(&act)) && other.unchecked.iter().all(knows)
    }

    /// Equal for equal policies, and otherwise not.
    pub fn digest(&self) -> u64 {
        super::proofs::first_word(blake3::hash(&codec::encode(self)))
    }
}
