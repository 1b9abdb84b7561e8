//! A home node's questions to voter groups. It keeps nothing that outlasts one, so a session can move at any time.

use std::collections::BTreeMap;
use std::time::Duration;

use plait_model::{CutName, NodeId, SessionId};
use plait_protocol::wire::locks::*;
use plait_protocol::wire::peer::{Message, RequestId};
use plait_protocol::{Error, ms};

use super::poll::{Poll, Tally};
use super::voter_groups::VoterGroups;
use crate::state::caller::Caller;
use crate::state::context::Context;
use crate::state::io::ConnId;

const REPEAT_AFTER: Duration = ms(100);
/// After this the session tries through another node, which may be better connected.
const GIVE_UP_AFTER: Duration = ms(3000);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Asker {
    Call(Caller),
    /// The connection's writes.
    Writes(ConnId, Grant),
}

pub enum Decision {
    Yes(Handover, Vec<CutName>),
    No(LockResult),
    Failed(Error),
}

#[derive(Default)]
pub struct Polls {
    open: BTreeMap<RequestId, (Asker, Poll)>,
    /// Those that a majority has agreed to, while the rest of the voter group may have missed them.
    agreed: BTreeMap<RequestId, Poll>,
    /// What each voter last said of its help to others, and the first poll that began after that was known.
    helped: BTreeMap<NodeId, (u64, RequestId)>,
    outgoing: BTreeMap<NodeId, Vec<Ask>>,
    pub decided: Vec<(Asker, Decision)>,
}

impl Polls {
    pub fn begin(
        &mut self,
        cx: &mut Context,
        voter_groups: &VoterGroups,
        asker: Asker,
        (lock, session): (LockId, SessionId),
        question: Question,
    ) {
        let poll = Poll { lock, session, question, began: cx.now(), asked: cx.now(), votes: Vec::new() };
        self.restart(cx, voter_groups, asker, poll);
    }

    fn restart(&mut self, cx: &mut Context, voter_groups: &VoterGroups, asker: Asker, mut poll: Poll) {
        let id = cx.next_id();
        poll.votes.clear();
        ask(cx, &mut self.outgoing, voter_groups, id, &mut poll);
        self.open.insert(id, (asker, poll));
    }

    /// The votes so far were under other voter groups.
    pub fn restart_all(&mut self, cx: &mut Context, voter_groups: &VoterGroups) {
        self.agreed.clear();
        std::mem::take(&mut self.open)
            .into_values()
            .for_each(|(asker, poll)| self.restart(cx, voter_groups, asker, poll));
    }

    pub fn cancel(&mut self, is_gone: impl Fn(Asker) -> bool) {
        self.open.retain(|_, (asker, _)| !is_gone(*asker));
        self.decided.retain(|(asker, _)| !is_gone(*asker));
    }

    pub fn voted(
        &mut self,
        cx: &mut Context,
        voter_groups: &VoterGroups,
        (from, helped, floor): (NodeId, u64, CutName),
        votes: Vec<Vote>,
    ) {
        if self.helped.get(&from).is_none_or(|(known, _)| *known != helped) {
            self.helped.insert(from, (helped, cx.next_id()));
        }
        for Vote { id, verdict } in votes {
            if let Some(poll) = self.agreed.get_mut(&id).filter(|poll| !poll.has_voted(from)) {
                mend(cx, &mut self.outgoing, voter_groups, poll, from, &verdict);
                poll.votes.push((from, floor, verdict));
                if poll.votes.len() == voter_groups.of(poll.lock).len() {
                    self.agreed.remove(&id);
                }
            } else if let Some((asker, mut poll)) = self.open.remove(&id) {
                if id < self.helped[&from].1 {
                    // Another vote may be from a process that has ended, whose successor never learned of it.
                    self.restart(cx, voter_groups, asker, poll);
                    continue;
                } else if !poll.has_voted(from) {
                    poll.votes.push((from, floor, verdict));
                }
                self.review(cx, voter_groups, id, asker, poll);
            }
        }
    }

    fn review(
        &mut self,
        cx: &mut Context,
        voter_groups: &VoterGroups,
        id: RequestId,
        asker: Asker,
        mut poll: Poll,
    ) {
        let decision = match poll
            .tally(cx.now(), voter_groups.of(poll.lock), |node| cx.directory().is_up(node))
        {
            Tally::Open if cx.now() > poll.began + GIVE_UP_AFTER => {
                let silent = voter_groups.of(poll.lock).iter().filter(|&&node| !poll.has_voted(node));
                let names = silent.map(|&node| cx.topology().node_name(node)).collect::<Vec<_>>().join(", ");
                let reason = format!("no majority of a lock's nodes answers: there is no vote from {names}");
                Decision::Failed(Error::Unavailable(reason))
            }
            Tally::Open => return drop(self.open.insert(id, (asker, poll))),
            Tally::Amended => return self.restart(cx, voter_groups, asker, poll),
            Tally::No(lock_result) => Decision::No(lock_result),
            Tally::Yes(handover, floors) => {
                for (node, _, verdict) in &poll.votes {
                    mend(cx, &mut self.outgoing, voter_groups, &poll, *node, verdict);
                }
                if poll.votes.len() < voter_groups.of(poll.lock).len()
                    && matches!(poll.question, Question::Tell { .. })
                {
                    self.agreed.insert(id, poll);
                }
                Decision::Yes(handover, floors)
            }
        };
        self.decided.push((asker, decision));
        cx.wake_now();
    }

    pub fn send(&mut self, cx: &mut Context) {
        while let Some((node, asks)) = self.outgoing.pop_first() {
            cx.send(node, Message::Locks(LockMessage::Asks(asks)));
        }
    }

    pub fn tick(&mut self, cx: &mut Context, voter_groups: &VoterGroups) {
        for (id, (asker, mut poll)) in std::mem::take(&mut self.open) {
            if cx.now() > poll.asked + REPEAT_AFTER {
                ask(cx, &mut self.outgoing, voter_groups, id, &mut poll);
            }
            self.review(cx, voter_groups, id, asker, poll);
        }
        self.agreed.retain(|_, poll| cx.now() < poll.asked + 5 * REPEAT_AFTER);
    }
}

fn ask(
    cx: &mut Context,
    outgoing: &mut BTreeMap<NodeId, Vec<Ask>>,
    voter_groups: &VoterGroups,
    id: RequestId,
    poll: &mut Poll,
) {
    let Poll { lock, session, ref question, .. } = *poll;
    for &node in voter_groups.of(lock).iter().filter(|&&node| !poll.has_voted(node)) {
        let ask = Ask { id, voter_groups: voter_groups.checksum, lock, session, question: question.clone() };
        outgoing.entry(node).or_default().push(ask);
    }
    poll.asked = cx.now();
    cx.wake_now();
}

/// Brings an outvoted node into line, so that the hold outlasts the loss of any other.
fn mend(
    cx: &mut Context,
    outgoing: &mut BTreeMap<NodeId, Vec<Ask>>,
    voter_groups: &VoterGroups,
    poll: &Poll,
    node: NodeId,
    verdict: &Verdict,
) {
    if let Question::Tell { telling, .. } = &poll.question
        && !matches!(verdict, Verdict::Yes(_))
    {
        let (Poll { lock, session, .. }, question) = (poll, Question::Adopt(telling.clone()));
        let ask =
            Ask { id: 0, voter_groups: voter_groups.checksum, lock: *lock, session: *session, question };
        outgoing.entry(node).or_default().push(ask);
        cx.wake_now();
    }
}
