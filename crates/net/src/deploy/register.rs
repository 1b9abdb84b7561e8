//! A deployment directory's list of the client credentials that it has issued and revoked, and of its nodes'
//! former keys.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use plait_model::access::{Credential, FormerKeys, KeyId, Policy, RevocationId, Right, Subject};
use plait_model::{NodeId, Time};
use serde::{Deserialize, Serialize};

use crate::config::{self, ConfigError, Source};
use crate::tls::parse_node;

/// The highest time that TOML holds.
const FOR_EVER: Time = i64::MAX as Time;
/// How far the clock of another machine that issues credentials may be ahead: a year, in nanoseconds.
const CLOCK_ERROR: Time = 366 * 86_400 * 1_000_000_000;

/// The time of day, but later than `after` even if the clock has gone back.
pub fn next_time(after: Time) -> Time {
    let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    (now.as_nanos() as Time).max(after.saturating_add(1))
}

/// Random, since copies of a directory know nothing of each other.
pub fn new_revocation() -> RevocationId {
    let mut bytes = [0; 8];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system gives random numbers");
    // TOML's numbers have a sign.
    u64::from_le_bytes(bytes) >> 1
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Issued {
    pub key: String,
    pub name: String,
    pub admin: bool,
    pub issued: Time,
    /// The time of day when they were made, if their name's revocation has put `issued` later.
    pub made: Option<Time>,
    pub expires: Option<Time>,
    pub grants: Option<BTreeMap<String, Right>>,
    /// The revocation that this directory took for their first.
    pub revocation: Option<RevocationId>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Register {
    #[serde(skip)]
    path: PathBuf,
    /// The last time that was given to credentials or to a revocation.
    last_time: Time,
    /// The highest id of a site that the topology has dropped. Its nodes still have keys with that id.
    pub(super) last_dropped_site: Option<u8>,
    /// The nodes' keys of each added site that the cluster is not known to have taken.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub unapplied_sites: BTreeMap<String, BTreeSet<String>>,
    pub revoked_keys: BTreeSet<String>,
    /// Each name's credentials that were issued before this time are revoked.
    pub revoked_names: BTreeMap<String, Time>,
    /// Likewise each node's keys, by its id.
    former_nodes: BTreeMap<String, Time>,
    pub issued: Vec<Issued>,
}

impl Register {
    pub(super) fn load(dir: &Path) -> Result<Self, ConfigError> {
        let path = dir.join("authority.register");
        let register = if path.exists() { Source::read(&path)?.parse()? } else { Self::default() };
        Ok(Self { path, ..register })
    }

    pub fn save(&self) -> Result<(), ConfigError> {
        config::save_toml(&self.path, "Written by plait. Times are nanoseconds since 1970.", self)
    }

    /// A time after all that it has given before.
    fn take_time(&mut self) -> Time {
        self.last_time = next_time(self.last_time);
        self.last_time
    }

    /// The time for new credentials, which no revocation that it knows of ends.
    pub(super) fn time_for(&mut self, name: &str) -> Time {
        self.take_time().max(self.revoked_names.get(name).copied().unwrap_or(0))
    }

    /// Ends the name's credentials from any directory that does not know of this, though its clock may be ahead.
    pub fn revoke_name(&mut self, name: String) {
        let time = (self.time_for(&name) + 1).max(next_time(0) + CLOCK_ERROR);
        self.revoked_names.insert(name, time);
    }

    /// Takes over the names that other directories have revoked.
    pub fn learn(&mut self, policy: &Policy) {
        for (subject, &time) in &policy.revoked_before {
            if let Subject::Client(name) = subject {
                let own = self.revoked_names.entry(name.clone()).or_default();
                *own = time.min(FOR_EVER - 1).max(*own);
            }
        }
    }

    pub(super) fn add(&mut self, name: &str, admin: bool, Credential { key, terms, .. }: &Credential) {
        let grants = (terms.grants.as_ref())
            .map(|grants| grants.iter().map(|(container, &right)| (container.to_string(), right)).collect());
        let (key, name, issued, expires) = (key.to_string(), name.into(), terms.issued, terms.expires);
        let made = Some(self.last_time).filter(|&now| now < issued);
        self.issued.push(Issued { key, name, admin, issued, made, expires, grants, revocation: None });
    }

    /// Notes that the node no longer has the keys that were issued before `time`, or without one, any key.
    pub fn withdraw(&mut self, node: NodeId, time: Option<Time>) {
        let before = self.former_nodes.entry(node.to_string()).or_default();
        *before = time.unwrap_or(FOR_EVER).max(*before);
    }

    fn key(&self, text: &str) -> Result<KeyId, ConfigError> {
        text.parse().map_err(|cause: String| ConfigError::new(&self.path, cause))
    }

    /// Its revocations, for the cluster.
    pub fn policy(&self) -> Result<Policy, ConfigError> {
        let names = self.revoked_names.iter().map(|(name, &time)| (Subject::Client(name.clone()), time));
        let first = self.issued.iter().filter_map(|it| Some((&it.key, it.revocation?)));
        let first = first.map(|(key, id)| Ok((self.key(key)?, [(id, Default::default())].into())));
        Ok(Policy {
            revoked: self.revoked_keys.iter().map(|key| self.key(key)).collect::<Result<_, _>>()?,
            revoked_before: names.collect(),
            revocations: first.collect::<Result<_, ConfigError>>()?,
            ..Policy::default()
        })
    }

    /// The revocations of nodes' earlier keys. A removed node has none, since it must still hear of its removal.
    pub fn rotations(&self) -> Result<Policy, ConfigError> {
        let rotated = self.former_keys()?.issued_before.into_iter().filter(|&(_, time)| time < FOR_EVER);
        let revoked_before = rotated.map(|(node, time)| (Subject::Node(node), time)).collect();
        Ok(Policy { revoked_before, ..Policy::default() })
    }

    /// Not yet signed. A revoked key that no client was given may be a node's.
    pub(super) fn former_keys(&self) -> Result<FormerKeys, ConfigError> {
        let clients: BTreeSet<_> = self.issued.iter().map(|it| &it.key).collect();
        let keys = self.revoked_keys.iter().filter(|key| !clients.contains(key)).map(|key| self.key(key));
        let nodes = self.former_nodes.iter().map(|(id, &time)| match parse_node(id) {
            Some(node) => Ok((node, time)),
            None => Err(ConfigError::new(&self.path, format!("{id:?} is not a node's id, such as 0.2"))),
        });
        Ok(FormerKeys {
            issued_before: nodes.collect::<Result<_, _>>()?,
            keys: keys.collect::<Result<_, _>>()?,
            ..FormerKeys::default()
        })
    }
}
