//! Credentials: a node that has confirmed a revocation serves its holder no more, whatever befalls the node,
//! and takes back all vouchers whose secret it has.

use std::collections::{BTreeMap, BTreeSet};

use plait_core::{ConnId, Input};
use plait_model::access::{Policy, Subject};
use plait_model::{Cut, NodeId, Position, SiteId, Time};
use plait_protocol::Error;
use plait_protocol::wire::client::{Call, Reply, Request, Response, Value};

use super::Oracle;
use super::history::OpSet;

#[derive(Default)]
pub struct Credentials {
    holders: BTreeMap<ConnId, Subject>,
    /// What each connection has asked its node to revoke.
    asked: BTreeMap<ConnId, Vec<Subject>>,
    confirmed: BTreeSet<(NodeId, Subject)>,
    /// Those of them that the node's present disk began without.
    taken_back: BTreeSet<(NodeId, Subject)>,
    /// Where such nodes have acknowledged writes of those holders.
    unshown: Vec<(Position, (NodeId, Subject))>,
    /// The sites whose majority lacked one of those revocations, after the last fault.
    unaware: BTreeSet<(SiteId, Subject)>,
    /// Writes that a node may have acknowledged before it had caught up.
    pub(super) unchecked: OpSet,
    /// The holders that an operator has begun to revoke.
    revoked: BTreeSet<Subject>,
    /// When the secrets that each node has were made, and all that it has ever had.
    secrets: BTreeMap<NodeId, (BTreeSet<Time>, BTreeSet<Time>)>,
}

impl Credentials {
    pub fn node_enforces(&mut self, node: NodeId, policy: &Policy) {
        let (has, had) = self.secrets.entry(node).or_default();
        *has = policy.secrets.iter().map(|secret| secret.made).collect();
        had.extend(&*has);
    }

    /// An operator is about to let in all that is withheld, so those writes may show.
    pub fn admitting(&mut self) {
        self.unshown.clear();
    }

    /// Now they must.
    pub fn admitted(&mut self) {
        self.revoked.clear();
    }

    pub(super) fn vouched(&mut self, site: SiteId) {
        self.confirmed.retain(|ban| ban.0.site != site || !self.taken_back.contains(ban));
        let is_aware = |subject: &Subject| !self.unaware.contains(&(site, subject.clone()));
        self.unshown.retain(|(_, ban)| self.confirmed.contains(ban) && is_aware(&ban.1));
    }

    pub fn node_gets(&mut self, input: &Input) {
        match input {
            Input::Connected(conn, who) => _ = self.holders.insert(*conn, Subject::Client(who.name.clone())),
            Input::Request(conn, Request::Call { call: Call::Amend(policy), .. }) => {
                self.revoked.extend(policy.revoked_before.keys().cloned());
                self.asked.insert(*conn, policy.revoked_before.keys().cloned().collect());
            }
            _ => {}
        }
    }
}

impl Oracle {
    pub fn check_access(&mut self, node: NodeId, conn: ConnId, reply: &Reply) {
        let Credentials { holders, asked, confirmed, taken_back, unshown, secrets, .. } =
            &mut self.credentials;
        let Some(holder) = holders.get(&conn) else { return };
        let ban = (node, holder.clone());
        match reply {
            Reply::Acked { position, .. } if taken_back.contains(&ban) => {
                unshown.extend(confirmed.contains(&ban).then_some((*position, ban)))
            }
            Reply::Welcome(_)
            | Reply::Done {
                result:
                    Ok(Response {
                        mark: None, value: Value::Nothing | Value::Time { .. } | Value::Status(_), ..
                    }),
                ..
            } if taken_back.contains(&ban) => {}
            Reply::Welcome(_) | Reply::Acked { .. } | Reply::Done { result: Ok(_), .. } => {
                require!(
                    !confirmed.contains(&ban),
                    "access: {node} has revoked {holder:?}, yet sent {reply:?}"
                );
            }
            Reply::Rejected(Error::Denied(_)) => self.checks.count("revoked sessions"),
            Reply::Refused { error: error @ Error::Denied(_), .. } => {
                let mut site = secrets.iter().filter(|(other, _)| other.site == node.site);
                let lacks_one = site.any(|(_, (_, had))| !had.is_subset(&secrets[&node].0));
                require!(lacks_one, "available: {node} has every secret, yet {error}");
            }
            _ => {}
        }
        if let Reply::Done { result: Ok(_), .. } = reply {
            confirmed.extend(asked.remove(&conn).into_iter().flatten().map(|subject| (node, subject)));
        }
    }

    pub(super) fn check_nothing_revoked_shows(&self, cut: &Cut) {
        let shown = self
            .credentials
            .unshown
            .iter()
            .find(|(at, _)| cut.contains(*at) && !self.is_declared(at.lane, at.end - 1));
        require_eq!(shown, None, "access: a cut shows what was written after the revocation");
    }

    /// Writes that may stay unshown: those that nobody had checked when their user was revoked, and their effects.
    pub(super) fn may_be_withheld(&self) -> OpSet {
        let (Credentials { unchecked, revoked, .. }, mut withheld) = (&self.credentials, OpSet::default());
        for (id, op) in self.history.ops.iter().enumerate().filter(|_| !revoked.is_empty()) {
            let is_revoked = || revoked.contains(&Subject::Client(self.sessions[op.session].user.clone()));
            let is_unchecked = op.returned.is_none() || unchecked.has(id);
            if (is_unchecked && is_revoked())
                || op.causes.iter().any(|&cause| withheld.has(cause)) && is_revoked()
            {
                withheld.insert(id);
            }
        }
        withheld
    }

    /// The node is about to lose a disk that has `policy`.
    pub fn policy_goes(&mut self, node: NodeId, policy: &Policy) {
        self.credentials
            .confirmed
            .extend(policy.in_force().revoked_before.into_keys().map(|subject| (node, subject)));
    }

    /// A node with another disk must learn its revocations again from the rest of its site or from any other site.
    /// So it is held to those that all other `disks` have, or all at other sites.
    pub fn policies_changed(&mut self, disks: &BTreeMap<NodeId, &Policy>) {
        let Credentials { confirmed, taken_back, unshown, unaware, .. } = &mut self.credentials;
        let lacking = |subject: &Subject| -> Vec<NodeId> {
            let lacking =
                disks.iter().filter(|(_, policy)| !policy.in_force().revoked_before.contains_key(subject));
            lacking.map(|(&node, _)| node).collect()
        };
        let is_sure_to_spread = |lacking: &[NodeId]| {
            lacking.len() <= 1
                || (self.sites.len() > 1 && lacking.iter().all(|it| it.site == lacking[0].site))
        };
        // A node that has been removed runs on with the disk that it has.
        taken_back.retain(|(node, subject)| !disks.contains_key(node) || lacking(subject).contains(node));
        confirmed.retain(|ban @ (node, subject)| {
            let lacking = lacking(subject);
            if !lacking.contains(node) {
                return true;
            }
            taken_back.insert(ban.clone());
            is_sure_to_spread(&lacking)
        });
        // Any site may be the one that shows the write, if a majority of it lacks the revocation.
        let unaware_of = |subject: &Subject| -> Vec<SiteId> {
            let lacking = lacking(subject);
            let count = |site: SiteId| lacking.iter().filter(|node| node.site == site).count();
            self.sites.iter().copied().filter(|&site| 2 * count(site) > self.members[&site].len()).collect()
        };
        let has_a_sound_witness = |unaware: usize| unaware == 0 || (unaware == 1 && self.sites.len() > 1);
        unshown.retain(|(_, ban)| confirmed.contains(ban) && has_a_sound_witness(unaware_of(&ban.1).len()));
        unaware.clear();
        for (_, subject) in confirmed.iter() {
            unaware.extend(unaware_of(subject).into_iter().map(|site| (site, subject.clone())));
        }
    }
}
