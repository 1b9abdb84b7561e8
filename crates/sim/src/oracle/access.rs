//! Credentials: a node that has confirmed a revocation serves its holder no more, whatever befalls the node,
//! and takes back all vouchers whose secret it has.

use std::collections::{BTreeMap, BTreeSet};

use plait_model::access::{Policy, Subject};
use plait_model::{NodeId, Time};
use plait_protocol::Error;
use plait_protocol::node::{ConnId, Input};
use plait_protocol::wire::client::{Call, Reply, Request};

use super::Oracle;

#[derive(Default)]
pub struct Credentials {
    holders: BTreeMap<ConnId, Subject>,
    /// What each connection has asked its node to revoke.
    asked: BTreeMap<ConnId, Vec<Subject>>,
    confirmed: BTreeSet<(NodeId, Subject)>,
    /// When the secrets that each node has were made, and all that it has ever had.
    secrets: BTreeMap<NodeId, (BTreeSet<Time>, BTreeSet<Time>)>,
}

impl Credentials {
    pub fn node_enforces(&mut self, node: NodeId, policy: &Policy) {
        let (has, had) = self.secrets.entry(node).or_default();
        *has = policy.secrets.iter().map(|secret| secret.made).collect();
        had.extend(&*has);
    }

    pub fn node_gets(&mut self, input: &Input) {
        match input {
            Input::Connected(conn, who) => _ = self.holders.insert(*conn, Subject::Client(who.name.clone())),
            Input::Request(conn, Request::Call { call: Call::Amend(policy), .. }) => {
                self.asked.insert(*conn, policy.revoked_before.keys().cloned().collect());
            }
            _ => {}
        }
    }
}

impl Oracle {
    pub fn check_access(&mut self, node: NodeId, conn: ConnId, reply: &Reply) {
        let Credentials { holders, asked, confirmed, secrets } = &mut self.credentials;
        let Some(holder) = holders.get(&conn) else { return };
        match reply {
            Reply::Welcome(_) | Reply::Acked { .. } | Reply::Done { result: Ok(_), .. } => {
                let is_revoked = confirmed.contains(&(node, holder.clone()));
                assert!(!is_revoked, "access: {node} has revoked {holder:?}, yet sent {reply:?}");
            }
            Reply::Rejected(Error::Denied(_)) => self.checks.count("revoked sessions"),
            Reply::Refused { error: error @ Error::Denied(_), .. } => {
                let mut site = secrets.iter().filter(|(other, _)| other.site == node.site);
                let lacks_one = site.any(|(_, (_, had))| !had.is_subset(&secrets[&node].0));
                assert!(lacks_one, "available: {node} has every secret, yet {error}");
            }
            _ => {}
        }
        if let Reply::Done { result: Ok(_), .. } = reply {
            confirmed.extend(asked.remove(&conn).into_iter().flatten().map(|subject| (node, subject)));
        }
    }

    /// A node with another disk must learn its revocations again from whichever nodes it reaches, so it is
    /// held to those that all other `disks` have.
    pub fn policy_lost(&mut self, disks: &BTreeMap<NodeId, &Policy>) {
        self.credentials.confirmed.retain(|(node, subject)| {
            let lacking = disks.iter().filter(|(_, policy)| !policy.revoked_before.contains_key(subject));
            let lacking: Vec<_> = lacking.map(|(node, _)| node).collect();
            lacking.len() == 1 || !lacking.contains(&node)
        });
    }
}
