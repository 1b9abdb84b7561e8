//! Read leases on directories.
//!
//! A majority of a voter group grants one for a term. A writer's recall asks a majority too, so one voter knows of both. If it
//! had the lease first it names the holder, whom the writer's home node then tells. Otherwise it refuses the lease until
//! its floor has the write. To renew a lease is to take it again.

mod grants;
mod listeners;
mod poll;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use plait_model::{Cut, CutName, NodeId, codec};
use plait_protocol::wire::client::Basis;
use plait_protocol::wire::locks::{LockKind, LockMessage, LockResult};
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::read_leases::*;
use plait_protocol::{Now, ms};

use self::grants::Grants;
use self::listeners::Listeners;
use self::poll::{Poll, Purpose, REPEAT_AFTER};
use super::voter_groups::VoterGroups;
use super::{Holder, rule};
use crate::state::caller::Caller;
use crate::state::context::Context;
use crate::state::pace::Every;

/// A published cut with all that was closed or recalled before the node began to vote, once it knows one.
pub type Floor<'a> = Option<&'a (CutName, Arc<Cut>)>;

#[derive(Default)]
struct Outgoing(BTreeMap<NodeId, Vec<LeaseMessage>>);

impl Outgoing {
    fn push(&mut self, to: NodeId, message: LeaseMessage) {
        self.0.entry(to).or_default().push(message);
    }
}

pub struct ReadLeases {
    grants: Grants,
    /// When the leases have run out that an earlier process or an earlier voter group has granted. `None` while such a voter group
    /// may still be granting.
    knows_all_from: Option<Now>,
    polls: BTreeMap<PollId, Poll>,
    calls: BTreeMap<Caller, PollId>,
    listeners: Listeners,
    outgoing: Outgoing,
    sweeping: Every,
}

fn voter_group_of(voter_groups: &VoterGroups, lease: LeaseId) -> &[NodeId] {
    voter_groups.of((LockKind::Name, lease))
}

fn next_poll(cx: &mut Context) -> PollId {
    PollId { home: cx.me(), process: cx.incarnation(), id: cx.next_id() }
}

impl ReadLeases {
    pub fn new(cx: &Context) -> Self {
        let (grants, polls, calls, listeners, outgoing, sweeping) = Default::default();
        let knows_all_from = (cx.topology().version <= 1).then(|| cx.now() + TERM);
        Self { grants, knows_all_from, polls, calls, listeners, outgoing, sweeping }
    }

    pub fn open_calls(&self, callers: RangeInclusive<Caller>) -> impl Iterator {
        self.calls.range(callers)
    }

    pub fn change_voter_groups(&mut self, cx: &mut Context) {
        self.knows_all_from = None;
        for mut poll in std::mem::take(&mut self.polls).into_values() {
            let id = next_poll(cx);
            poll.restart();
            self.calls.insert(poll.caller, id);
            self.polls.insert(id, poll);
        }
    }

    pub fn call(
        &mut self,
        cx: &mut Context,
        voter_groups: &VoterGroups,
        &(session, ref container): &Holder,
        caller: Caller,
        basis: Basis,
        call: LeaseCall,
    ) {
        let lease_of = |scope: Scope| {
            let (Scope::Entries(dir) | Scope::Place(dir)) = scope;
            plait_protocol::wire::locks::within_site(container, dir, &codec::encode(&scope))
        };
        let (id, done) = (next_poll(cx), LockResult::Yes { enough: Vec::new() });
        cx.wake_now();
        let (scope, purpose) = match call {
            LeaseCall::Take(scope) => (scope, Purpose::Take(basis)),
            LeaseCall::Recall(notice, wrote) => (notice.scope, Purpose::Recall(notice, wrote)),
            LeaseCall::Listen => return self.listeners.listen(cx, session, caller),
            LeaseCall::GiveBack(scopes) => {
                for lease in scopes.into_iter().take(MOST_AT_ONCE).map(lease_of) {
                    let question = LeaseQuestion::GiveBack;
                    let ask = LeaseMessage::Ask {
                        poll: id,
                        voter_groups: voter_groups.checksum,
                        lease,
                        session,
                        question,
                    };
                    voter_group_of(voter_groups, lease)
                        .iter()
                        .for_each(|&node| self.outgoing.push(node, ask.clone()));
                }
                return rule(cx, caller, done);
            }
            LeaseCall::Confirm(polls) => {
                let is_here =
                    |node: NodeId| node.site == cx.me().site && cx.topology().member(node).is_some();
                for poll in polls.into_iter().take(MOST_AT_ONCE).filter(|poll| is_here(poll.home)) {
                    self.outgoing.push(poll.home, LeaseMessage::Confirmed(poll, session));
                }
                return rule(cx, caller, done);
            }
        };
        let mut poll = Poll::new(cx.now(), caller, (lease_of(scope), session), purpose);
        poll.ask(cx.now(), voter_groups, id, &mut self.outgoing);
        self.cancel(caller..=caller);
        self.calls.insert(caller, id);
        self.polls.insert(id, poll);
    }

    pub fn cancel(&mut self, callers: RangeInclusive<Caller>) {
        self.calls.extract_if(callers.clone(), |_, _| true).for_each(|(_, id)| drop(self.polls.remove(&id)));
        self.listeners.cancel(callers);
    }

    pub fn receive(
        &mut self,
        cx: &mut Context,
        voter_groups: &VoterGroups,
        floor: Floor,
        from: NodeId,
        message: LeaseMessage,
    ) {
        let now = cx.now();
        match message {
            LeaseMessage::Ask { voter_groups: theirs, .. } if theirs != voter_groups.checksum => {}
            LeaseMessage::Ask { poll, lease, session, question, .. } => {
                let key = (lease, session);
                let vote = match (question, floor) {
                    (LeaseQuestion::GiveBack, _) => return self.grants.give_back(key),
                    (LeaseQuestion::Take, Some(&(floor, _))) => self.grants.take(now, key, from, floor),
                    (LeaseQuestion::Take, _) => LeaseVote::Refused,
                    (LeaseQuestion::Recall(_), _) if self.knows_all_from.is_none_or(|from| now < from) => {
                        return;
                    }
                    (LeaseQuestion::Recall(wrote), _) => self.grants.recall(now, key, wrote),
                };
                self.outgoing.push(from, LeaseMessage::Vote(poll, vote));
            }
            LeaseMessage::Vote(id, vote) => {
                if let Some(poll) = self.polls.get_mut(&id)
                    && poll.count(now, voter_groups, from, vote)
                {
                    poll.ask(now, voter_groups, id, &mut self.outgoing);
                }
                self.review(cx, voter_groups, id);
            }
            LeaseMessage::Recall(poll, notice, holders) => {
                holders.into_iter().for_each(|holder| self.listeners.post(cx, holder, poll, notice.clone()));
            }
            LeaseMessage::Confirmed(id, holder) => {
                self.polls.entry(id).and_modify(|poll| poll.confirm(holder));
                self.review(cx, voter_groups, id);
            }
        }
        if !self.outgoing.0.is_empty() {
            cx.wake_now();
        }
    }

    fn review(&mut self, cx: &mut Context, voter_groups: &VoterGroups, id: PollId) {
        if let Some((caller, outcome)) =
            self.polls.get(&id).and_then(|it| Some((it.caller, it.outcome(cx, voter_groups)?)))
        {
            self.cancel(caller..=caller);
            cx.finish(caller, outcome);
        }
    }

    pub fn send(&mut self, cx: &mut Context) {
        while let Some((node, messages)) = self.outgoing.0.pop_first() {
            cx.send(node, Message::Locks(LockMessage::ReadLeases(messages)));
        }
    }

    /// `has_recovered` once the nodes that the voter hears have left the earlier voter groups.
    pub fn tick(&mut self, cx: &mut Context, voter_groups: &VoterGroups, floor: Floor, has_recovered: bool) {
        if has_recovered {
            self.knows_all_from.get_or_insert(cx.now() + TERM);
        }
        if self.sweeping.due(cx.now(), ms(250)) {
            self.grants.sweep(cx.now(), floor.map(|(_, cut)| &**cut));
            self.listeners.sweep(cx.now());
        }
        for id in self.polls.keys().copied().collect::<Vec<_>>() {
            self.review(cx, voter_groups, id);
            if let Some(poll) = self.polls.get_mut(&id).filter(|poll| cx.now() > poll.asked + REPEAT_AFTER) {
                poll.ask(cx.now(), voter_groups, id, &mut self.outgoing);
            }
        }
        self.send(cx);
    }
}
