//! How a node that is about to vote learns what the others have granted.
//!
//! It vouches only for a hold that no majority can have ended without its hearing so. The holder of any other is
//! then known to no majority, and can write no more.

use std::collections::BTreeMap;

use plait_model::{NodeId, SessionId};
use plait_protocol::Now;
use plait_protocol::wire::locks::{Experience, Hold, LEASE, LockId, LockMessage, Memory};
use plait_protocol::wire::peer::{Message, RequestId};

use super::voter_groups::{self, VoterGroups};
use crate::state::context::Context;
use crate::state::pace::Every;

#[derive(Default)]
struct Witnesses {
    vouching: usize,
    /// So many meet every majority of the voter group that granted it.
    needed: usize,
    /// One has it from a recovery that could not be sure.
    is_doubted: bool,
}

pub struct Recovery {
    id: RequestId,
    began: Now,
    asking: Every,
    heard: BTreeMap<NodeId, Memory>,
    witnesses: BTreeMap<(LockId, SessionId), Witnesses>,
}

/// The voter groups that may have granted what now falls to the node.
fn relevant<'a>(
    me: NodeId,
    voter_groups: &'a VoterGroups,
    former: Option<&'a VoterGroups>,
) -> impl Iterator<Item = &'a Vec<NodeId>> {
    former
        .unwrap_or(voter_groups)
        .all
        .iter()
        .filter(move |voter_group| former.is_some() || voter_group.contains(&me))
}

impl Recovery {
    pub fn new(cx: &mut Context, clock: Now) -> Self {
        let (asking, heard, witnesses) = Default::default();
        Self { id: cx.next_id(), began: clock, asking, heard, witnesses }
    }

    /// Whether the answer is to this recovery, and new.
    pub fn note(
        &mut self,
        voter_groups: &VoterGroups,
        (from, id, memory): (NodeId, RequestId, Memory),
        holds: &[(LockId, SessionId, Hold)],
    ) -> bool {
        if id != self.id || self.heard.contains_key(&from) {
            return false;
        }
        self.heard.insert(from, memory);
        let size = match (memory.experience, memory.former_size) {
            (Experience::None, _) => return true,
            (Experience::Earlier, Some(size)) => size,
            _ => voter_groups.size(),
        };
        for (lock, session, hold) in holds {
            let witnesses = self.witnesses.entry((*lock, *session)).or_default();
            witnesses.vouching += usize::from(hold.grants.is_some());
            witnesses.needed = witnesses.needed.max(size.div_ceil(2));
            witnesses.is_doubted |= hold.grants.is_none() && !hold.spans.is_empty();
        }
        true
    }

    fn count(&self, voter_group: &[NodeId], test: impl Fn(Memory) -> bool) -> usize {
        voter_group.iter().filter(|node| self.heard.get(node).is_some_and(|&it| test(it))).count()
    }

    /// Whether each majority of the lock's former and present voter groups has a node that it has heard, and that has forgotten
    /// nothing since it voted under the former. One of them would know if the hold had ended.
    fn has_heard_both_voter_groups(
        &self,
        voter_groups: &VoterGroups,
        former: &VoterGroups,
        lock: LockId,
    ) -> bool {
        let was_there = |it: Memory| it.former == Some(former.as_former());
        let is_met = |voter_group: &[NodeId]| {
            voter_group.len() - self.count(voter_group, was_there) < voter_groups::majority(voter_group)
        };
        is_met(former.of(lock)) && is_met(voter_groups.of(lock))
    }

    pub fn is_sure(
        &self,
        voter_groups: &VoterGroups,
        left: Option<&VoterGroups>,
        hold: &(LockId, SessionId),
    ) -> bool {
        let voter_group = voter_groups.of(hold.0);
        let voters = self.count(voter_group, |it| it.experience == Experience::Present);
        // While voter groups grow, a hold has only the witnesses that it had before. They do, unless the silent nodes and
        // an earlier process of this one could have ended it.
        let is_heard =
            voter_group.len() - self.count(voter_group, |_| true) + 1 < voter_groups::majority(voter_group);
        let former = self.heard.values().filter_map(|it| it.former_size).max().filter(|_| is_heard);
        self.witnesses.get(hold).is_some_and(|witnesses| {
            let were_enough = former.is_some_and(|size| witnesses.vouching >= size.div_ceil(2));
            // A node that was removed may have been one of a bare majority.
            let is_unended =
                left.is_some_and(|left| self.has_heard_both_voter_groups(voter_groups, left, hold.0));
            witnesses.vouching >= witnesses.needed
                || ((were_enough || is_unended || voters >= voter_groups.size().div_ceil(2))
                    && !witnesses.is_doubted)
        })
    }

    /// Whether it has heard of every release from a voter whose memory is whole.
    pub fn is_whole(&self, me: NodeId, voter_groups: &VoterGroups, former: Option<&VoterGroups>) -> bool {
        let knows_the_former = self.has_heard_the_former_voter_groups();
        let was_there = |it: Memory| match former {
            Some(_) => it.former_size.is_some(),
            // One that is still recovering has not voted under the present voter groups, and would know if it had.
            None => it.experience == Experience::Present || (knows_the_former && it.former.is_some()),
        };
        relevant(me, voter_groups, former).all(|voter_group| {
            voter_group.len() - self.count(voter_group, |it| it.is_whole && was_there(it))
                < voter_groups::majority(voter_group)
        })
    }

    /// Whether the whole voters that it has heard meet every majority of the voter groups that they have all just left.
    fn has_heard_the_former_voter_groups(&self) -> bool {
        let mut left = self.heard.values().filter_map(|it| it.former);
        let whole = self.heard.values().filter(|it| it.is_whole && it.former.is_some()).count();
        left.next().is_some_and(|first| left.all(|it| it == first) && first.nodes < whole + first.majority)
    }

    /// Whether it has heard of every grant that it can hope to. `helped` are the nodes that have recovered while this process ran.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        helped: &BTreeMap<NodeId, RequestId>,
        voter_groups: &VoterGroups,
        former: Option<&VoterGroups>,
        clock: Now,
    ) -> bool {
        let is_late = clock > self.began + LEASE;
        let is_silent =
            |node: &NodeId| !self.heard.contains_key(node) && cx.topology().member(*node).is_some();
        let is_settled = |voter_group: &Vec<NodeId>| {
            let silent = voter_group.iter().filter(|node| is_silent(node)).count();
            let (informed, majority) = (
                self.count(voter_group, |it| it.experience != Experience::None),
                voter_groups::majority(voter_group),
            );
            let were_absent =
                voter_group.iter().all(|node| !is_silent(node) || cx.attendance().noted.contains(node));
            // After a restart of the whole site, the first to vote knows no more than the rest.
            let is_as_new = |(node, it): (&NodeId, &Memory)| {
                it.experience == Experience::None || (!it.is_whole && helped.contains_key(node))
            };
            let are_as_new = self.heard.iter().filter(|(node, _)| voter_group.contains(node)).all(is_as_new);
            // Silent nodes that are a majority could go on renewing a lease. Fewer can only outlast one.
            silent == 0
                || voter_group.len() - informed < majority
                || (silent < majority && (is_late || were_absent || are_as_new))
        };
        let silent: Vec<_> = cx.members().filter(is_silent).collect();
        // Under earlier voter groups, which a new node does not know, any other may have had its locks.
        let has_asked_all = cx.is_caught_up() && !silent.iter().any(|&node| cx.directory().is_up(node));
        if (is_late || has_asked_all) && relevant(cx.me(), voter_groups, former).all(is_settled) {
            return true;
        } else if self.asking.due(cx.now(), cx.pace().heartbeat * 2) {
            let ask = LockMessage::Recover { id: self.id, voter_groups: voter_groups.checksum };
            silent.into_iter().for_each(|node| cx.send(node, Message::Locks(ask.clone())));
        }
        false
    }
}
