//! A session's call about one read lease: the voter group's votes and, for a recall, the holders' confirmations.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use plait_model::{CutName, NodeId, Position, SessionId};
use plait_protocol::wire::client::{Basis, Response, Value};
use plait_protocol::wire::locks::LockResult;
use plait_protocol::wire::read_leases::*;
use plait_protocol::{Error, Now, ms};

use super::{Outgoing, voter_group_of};
use crate::locks::voter_groups::{VoterGroups, majority};
use crate::state::caller::Caller;
use crate::state::context::Context;

pub const REPEAT_AFTER: Duration = ms(100);
/// After this the session tries through another node. Voters that have just started are silent for a term.
const GIVE_UP_AFTER: Duration = ms(3000);

pub enum Purpose {
    Take(Basis),
    Recall(Notice, Option<Position>),
}

pub struct Poll {
    pub caller: Caller,
    pub asked: Now,
    key: (LeaseId, SessionId),
    purpose: Purpose,
    began: Now,
    voters: BTreeSet<NodeId>,
    floors: Vec<CutName>,
    /// Those who have yet to confirm, each with its home node and the end of its lease.
    holders: BTreeMap<SessionId, (Now, NodeId)>,
}

impl Poll {
    pub fn new(now: Now, caller: Caller, key: (LeaseId, SessionId), purpose: Purpose) -> Self {
        let (voters, floors, holders) = Default::default();
        Self { caller, asked: now, key, purpose, began: now, voters, floors, holders }
    }

    /// The votes so far were under other voter groups.
    pub fn restart(&mut self) {
        (self.voters, self.floors) = Default::default();
    }

    fn knows_holders(&self, voter_groups: &VoterGroups) -> bool {
        matches!(self.purpose, Purpose::Recall(..))
            && self.voters.len() >= majority(voter_group_of(voter_groups, self.key.0))
    }

    /// Writes to all whom it waits for.
    pub fn ask(&mut self, now: Now, voter_groups: &VoterGroups, poll: PollId, outgoing: &mut Outgoing) {
        self.asked = now;
        let question = match &self.purpose {
            Purpose::Recall(notice, _) if self.knows_holders(voter_groups) => {
                let mut homes = BTreeMap::<_, Vec<_>>::new();
                self.holders
                    .iter()
                    .for_each(|(&holder, &(_, home))| homes.entry(home).or_default().push(holder));
                for (home, holders) in homes {
                    outgoing.push(home, LeaseMessage::Recall(poll, notice.clone(), holders));
                }
                return;
            }
            Purpose::Recall(_, wrote) => LeaseQuestion::Recall(*wrote),
            Purpose::Take(_) => LeaseQuestion::Take,
        };
        let (lease, session) = self.key;
        let ask = LeaseMessage::Ask { poll, voter_groups: voter_groups.checksum, lease, session, question };
        let silent = voter_group_of(voter_groups, lease).iter().filter(|node| !self.voters.contains(node));
        silent.for_each(|&node| outgoing.push(node, ask.clone()));
    }

    /// True if the holders are to be told now.
    pub fn count(&mut self, now: Now, voter_groups: &VoterGroups, from: NodeId, vote: LeaseVote) -> bool {
        if self.knows_holders(voter_groups) || !self.voters.insert(from) {
            return false;
        }
        match vote {
            LeaseVote::Granted(floor) => self.floors.push(floor),
            LeaseVote::Refused => {}
            LeaseVote::Holders(holders) => {
                for (holder, home, rest) in holders {
                    let lease = (now + rest.min(TERM), home);
                    self.holders.entry(holder).and_modify(|it| *it = lease.max(*it)).or_insert(lease);
                }
            }
        }
        self.knows_holders(voter_groups)
    }

    pub fn confirm(&mut self, holder: SessionId) {
        self.holders.remove(&holder);
    }

    pub fn outcome(&self, cx: &Context, voter_groups: &VoterGroups) -> Option<Result<Response, Error>> {
        let (voter_group, is_late) =
            (voter_group_of(voter_groups, self.key.0), cx.now() > self.began + GIVE_UP_AFTER);
        let refusal = || Value::Lock(LockResult::Again).into();
        match &self.purpose {
            Purpose::Take(basis) if self.floors.len() >= majority(voter_group) => {
                let published = cx.cuts().published.as_ref().filter(|_| !basis.fresh);
                let suits =
                    published.is_some_and(|(_, cut)| self.floors.iter().all(|&it| cut.covers_name(it)));
                let grant = Value::Lock(LockResult::Yes { enough: self.floors.clone() });
                Some(Ok(cx.cuts().respond(basis, grant).filter(|_| suits).unwrap_or_else(refusal)))
            }
            Purpose::Take(_) => {
                let is_outvoted =
                    self.floors.len() + voter_group.len() < majority(voter_group) + self.voters.len();
                (is_outvoted || cx.now() > self.began + TERM / 2).then(|| Ok(refusal()))
            }
            Purpose::Recall(..) if self.knows_holders(voter_groups) => {
                let are_gone = self.holders.values().all(|&(end, _)| end <= cx.now());
                are_gone.then(|| Ok(Value::Lock(LockResult::Yes { enough: Vec::new() }).into()))
            }
            Purpose::Recall(..) => is_late.then(|| {
                let silent = voter_group.iter().filter(|node| !self.voters.contains(node));
                let names = silent.map(|&node| cx.topology().node_name(node)).collect::<Vec<_>>().join(", ");
                Err(Error::Unavailable(format!(
                    "no majority of a lease's nodes answers: there is no vote from {names}"
                )))
            }),
        }
    }
}
