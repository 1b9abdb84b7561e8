//! Locks that hold across a site.
//!
//! Each has a voter group of up to five nodes, and whoever has a majority of their votes holds it. Every write of a holder
//! is put to the voter group before it enters a lane. A lease only decides when others may ask the voter group to end a hold,
//! and the next holder waits for what the voter group has let through.

mod fence;
mod pending_writes;
mod poll;
mod polls;
mod read_leases;
mod recent;
mod recovery;
mod table;
mod voter;
mod voter_groups;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use plait_model::cut::keep_highest;
use plait_model::ids::SECOND;
use plait_model::{Container, CutName, NodeId, SessionId, Time};
use plait_protocol::wire::client::{Basis, Response, Value};
use plait_protocol::wire::locks::*;
use plait_protocol::wire::round::Ticket;
use plait_protocol::wire::{TopologyStamp, read_barrier};
use plait_protocol::{Error, Now};

use self::fence::Fence;
pub use self::fence::Turn;
use self::pending_writes::{Ends, PendingWrites};
use self::polls::{Asker, Decision, Polls};
use self::read_leases::ReadLeases;
use self::recent::{Recent, YOUNG};
use self::voter::LockVoter;
use self::voter_groups::VoterGroups;
use crate::lane::read_barrier::{GIVE_UP_AFTER, ReadBarrier};
use crate::round::voter::Voter;
use crate::state::caller::{self, Caller};
use crate::state::context::Context;
use crate::state::io::ConnId;
use crate::state::refusal::Refusal;

/// Whose request it is.
pub type Holder = (SessionId, Container);

enum Stage {
    /// With the basis and container of a session that wants something.
    Polling(Option<(Basis, Option<Ticket>, Container)>),
    /// Likewise for a look.
    Looking((Basis, Option<Ticket>, Container)),
    /// The lock is granted, and the answer waits for a cut with what earlier holders wrote.
    Granted {
        basis: Basis,
        ticket: Option<Ticket>,
        handover: Handover,
        floors: Vec<CutName>,
        since: Now,
        /// Finds those of their writes that the voters have lost track of.
        proof: Option<Box<ReadBarrier>>,
    },
    Pausing(Now),
}

pub struct Locks {
    /// Worked out when they are first needed, and again for each topology.
    voter_groups: Option<(TopologyStamp, Arc<VoterGroups>)>,
    voter: LockVoter,
    polls: Polls,
    calls: BTreeMap<Caller, Stage>,
    fences: BTreeMap<ConnId, (Holder, Fence)>,
    pending_writes: PendingWrites,
    recent: Recent,
    read_leases: ReadLeases,
}

fn lock_of((session, container): &Holder, key: LockKey) -> (LockId, SessionId) {
    ((key.kind, within_site(container, key.path, &key.path.to_le_bytes())), *session)
}

/// The next holder's writes may have to sort after `time`, so a wild one must not count.
fn tame(cx: &Context, voter: &Voter, time: Time) -> Time {
    time.min(voter.clock(cx).max(cx.cuts().known.time).saturating_add(60 * SECOND))
}

fn rule(cx: &mut Context, caller: Caller, lock_result: LockResult) {
    cx.finish(caller, Ok(Value::Lock(lock_result).into()));
}

impl Locks {
    pub fn new(cx: &Context) -> Self {
        let (voter_groups, polls, calls, fences, pending_writes, recent) = Default::default();
        Self {
            voter_groups,
            voter: LockVoter::new(cx),
            read_leases: ReadLeases::new(cx),
            polls,
            calls,
            fences,
            pending_writes,
            recent,
        }
    }

    fn voter_groups(&mut self, cx: &mut Context) -> Arc<VoterGroups> {
        if let Some((_, voter_groups)) =
            self.voter_groups.as_ref().filter(|(stamp, _)| *stamp == cx.topology_stamp())
        {
            return voter_groups.clone();
        }
        let voter_groups = Arc::new(VoterGroups::new(cx));
        if let Some((_, old)) = self.voter_groups.replace((cx.topology_stamp(), voter_groups.clone()))
            && old.checksum != voter_groups.checksum
        {
            self.voter.leave(cx, old);
            self.polls.restart_all(cx, &voter_groups);
            self.read_leases.change_voter_groups(cx);
        }
        voter_groups
    }

    /// Whether the node has what the others have granted, so that one of them may stop.
    pub fn has_votes(&self, cx: &Context) -> bool {
        self.voter.has_recovered()
            && self.voter_groups.as_ref().is_some_and(|(stamp, _)| *stamp == cx.topology_stamp())
    }

    pub fn has_pending_writes(&self) -> bool {
        self.pending_writes.are_open()
    }

    pub fn is_congested(&self, conn: ConnId) -> bool {
        self.fences.get(&conn).is_some_and(|(_, fence)| fence.is_congested())
            || self.calls.range(caller::all_on(conn)).nth(4 * MOST_LOCKS).is_some()
            || self.read_leases.open_calls(caller::all_on(conn)).nth(4 * MOST_LOCKS).is_some()
    }

    pub fn call(
        &mut self,
        cx: &mut Context,
        voter: &mut Voter,
        holder: &Holder,
        caller: Caller,
        basis: Basis,
        call: LockCall,
    ) {
        let mut wanting = None;
        let (key, question) = match call {
            LockCall::ReadLease(call) => {
                let voter_groups = self.voter_groups(cx);
                return self.read_leases.call(cx, &voter_groups, holder, caller, basis, call);
            }
            LockCall::Pause(attempts) => {
                let longest =
                    Duration::from_micros((250 << attempts.min(6)) + 500 * u64::from(attempts.min(2000)));
                let until = cx.now() + longest.mul_f64((cx.random() % 1024) as f64 / 1024.0);
                self.calls.insert(caller, Stage::Pausing(until));
                return cx.wake_at(until);
            }
            LockCall::Look(LockKey { kind: LockKind::Tree, .. }, _) => {
                let (proof, (handover, floors)) =
                    (Some(Box::new(ReadBarrier::lenient(cx))), Default::default());
                let stage = Stage::Granted { basis, ticket: None, handover, floors, since: cx.now(), proof };
                return drop(self.calls.insert(caller, stage));
            }
            LockCall::Tell(_, telling) if telling.held.len() > MOST_SPANS => {
                let reason = format!("a lock may have {MOST_SPANS} ranges");
                return cx.finish(caller, Err(Error::Invalid(reason)));
            }
            LockCall::Tell(key, mut telling) => {
                telling.unasked_until = tame(cx, voter, telling.unasked_until);
                self.recent.note(cx.now(), caller.0, key, &telling);
                wanting = (telling.want.is_some() || telling.tests)
                    .then(|| (basis.fresh.then(|| voter.draw_ticket(cx)), basis));
                let claims = telling.want.is_some() && !key.kind.is_on_file();
                let pending_write = claims.then(|| self.pending_writes.up_to(cx, cx.now() + YOUNG));
                (key, Question::Tell { telling, expired: Vec::new(), pending_write })
            }
            LockCall::Check(grant) => {
                (grant.key, Question::Check { granted: grant.version, time: 0, pending_write: None })
            }
            LockCall::Look(key, tellers) => {
                wanting = Some((basis.fresh.then(|| voter.draw_ticket(cx)), basis));
                (key, Question::Look(tellers))
            }
            LockCall::Test(key, span) => {
                wanting =
                    (key.kind == LockKind::Name).then(|| (basis.fresh.then(|| voter.draw_ticket(cx)), basis));
                (key, Question::Test(span))
            }
        };
        let voter_groups = self.voter_groups(cx);
        let wanting = wanting.map(|(ticket, basis)| (basis, ticket, holder.1.clone()));
        let stage = match wanting {
            Some(wanting) if matches!(question, Question::Look(_)) => Stage::Looking(wanting),
            _ => Stage::Polling(wanting),
        };
        self.calls.insert(caller, stage);
        self.polls.begin(cx, &voter_groups, Asker::Call(caller), lock_of(holder, key), question);
    }

    /// The connection and basis of each call that waits for a cut, and since when.
    pub fn waiting(&self) -> impl Iterator<Item = (ConnId, &Basis, Now)> {
        self.calls.iter().filter_map(|(&(conn, _), stage)| match stage {
            Stage::Granted { basis, since, .. } => Some((conn, basis, *since)),
            _ => None,
        })
    }

    pub fn cancel(&mut self, callers: RangeInclusive<Caller>) {
        self.read_leases.cancel(callers.clone());
        if self.calls.extract_if(callers.clone(), |_, _| true).count() > 0 {
            self.polls.cancel(|asker| matches!(asker, Asker::Call(caller) if callers.contains(&caller)));
        }
    }

    pub fn forget(&mut self, conn: ConnId) {
        if self.fences.remove(&conn).is_some() {
            self.polls.cancel(|asker| matches!(asker, Asker::Writes(other, _) if other == conn));
        }
    }

    /// Gives the turn back, unless it has to wait. Then [`Self::advance`] does.
    pub fn pass(
        &mut self,
        cx: &mut Context,
        conn: ConnId,
        (session, container): &Holder,
        turn: Turn,
    ) -> Option<Turn> {
        let turn = match turn {
            Turn::Write(op) if op.locks.len() > 2 * MOST_LOCKS => {
                let reason = format!("a write may name {} locks", 2 * MOST_LOCKS);
                Turn::Refuse(op, Refusal::anywhere(Error::Invalid(reason)))
            }
            Turn::Write(mut op) => {
                if op.locks.iter().any(|grant| !grant.key.kind.is_on_file()) {
                    self.pending_writes.begin(cx.now(), conn, BTreeSet::new());
                }
                self.recent.strike(cx.now(), conn, &mut op);
                Turn::Write(op)
            }
            turn => turn,
        };
        if !self.fences.contains_key(&conn) && !matches!(&turn, Turn::Write(op) if !op.locks.is_empty()) {
            return Some(turn);
        }
        self.fences
            .entry(conn)
            .or_insert_with(|| ((*session, container.clone()), Fence::default()))
            .1
            .push(turn);
        cx.wake_now();
        None
    }

    pub fn receive(&mut self, cx: &mut Context, from: NodeId, message: LockMessage) {
        let voter_groups = self.voter_groups(cx);
        match message {
            _ if from.site != cx.me().site => {}
            LockMessage::Asks(asks) => self.voter.asked(cx, &voter_groups, from, asks),
            LockMessage::Votes { helped, floor, votes } => {
                self.polls.voted(cx, &voter_groups, (from, helped, floor), votes)
            }
            LockMessage::Recover { id, voter_groups: theirs } if theirs == voter_groups.checksum => {
                self.voter.help(cx, &voter_groups, from, id)
            }
            LockMessage::Recover { .. } => {}
            LockMessage::ReadLeases(messages) => {
                for message in messages {
                    self.read_leases.receive(cx, &voter_groups, self.voter.whole_floor(), from, message);
                }
            }
            LockMessage::Recovered { id, memory, holds } => {
                self.voter.helped(&voter_groups, (from, id, memory), holds);
                cx.wake_now()
            }
            LockMessage::Settle { process } => self.pending_writes.asked(cx, from, process),
            LockMessage::Settled { process, below } => self.voter.settled(cx, process, below),
        }
    }

    pub fn rounded_up(&mut self, cx: &mut Context, from: NodeId, answer: &read_barrier::ReadBarrier) {
        let own =
            [&mut self.voter.read_barrier, &mut self.voter.proof, &mut self.pending_writes.read_barrier];
        let of_grants = self.calls.values_mut().filter_map(|stage| match stage {
            Stage::Granted { proof, .. } => proof.as_deref_mut(),
            _ => None,
        });
        own.into_iter()
            .flatten()
            .chain(of_grants)
            .for_each(|read_barrier| read_barrier.receive(cx, from, answer));
    }

    /// Gives the turns that have waited and may now go to their logs.
    pub fn advance(&mut self, cx: &mut Context, voter: &mut Voter) -> Vec<(ConnId, Turn)> {
        if self.voter_groups.is_none() && self.calls.is_empty() && self.fences.is_empty() {
            return Vec::new();
        }
        let (voter_groups, mut turns) = (self.voter_groups(cx), Vec::new());
        self.voter.advance(cx, &voter_groups, voter);
        for (asker, decision) in std::mem::take(&mut self.polls.decided) {
            match asker {
                Asker::Call(caller) => self.decided(cx, voter, caller, decision),
                Asker::Writes(conn, grant) => {
                    self.fences.entry(conn).and_modify(|(_, fence)| fence.answered(grant, decision));
                }
            }
        }
        self.calls.retain(|&caller, stage| !finish(cx, voter, caller, stage));
        self.fences.retain(|&conn, (holder, fence)| {
            turns.extend(fence.take_turns().into_iter().map(|turn| (conn, turn)));
            let (grants, (time, last)) = fence.next_questions();
            let time = tame(cx, voter, time);
            let is_on_file = |grant: &Grant| grant.key.kind.is_on_file();
            let on_files = grants.iter().filter(|grant| is_on_file(grant));
            let voters: BTreeSet<_> =
                on_files.flat_map(|grant| voter_groups.of(lock_of(holder, grant.key).0)).copied().collect();
            if !voters.is_empty() {
                fence.pending_write = Some(self.pending_writes.begin(cx.now(), conn, voters));
            }
            for grant in grants {
                let all = self.pending_writes.up_to(cx, cx.now());
                let number = fence.pending_write.filter(|_| is_on_file(&grant));
                let pending_write = Some(number.map_or(all, |number| PendingWrite { number, last, ..all }));
                let question = Question::Check { granted: grant.version, time, pending_write };
                self.polls.begin(
                    cx,
                    &voter_groups,
                    Asker::Writes(conn, grant),
                    lock_of(holder, grant.key),
                    question,
                );
            }
            turns.extend(fence.take_turns().into_iter().map(|turn| (conn, turn)));
            !fence.is_empty()
        });
        self.polls.send(cx);
        self.read_leases.send(cx);
        turns
    }

    pub fn lane_replaced(&mut self, cx: &Context, which: usize) {
        self.pending_writes.lane_replaced(cx, which);
    }

    /// Comes after the turns that [`Self::advance`] gave have been taken.
    pub fn settle(
        &mut self,
        cx: &mut Context,
        voter: &mut Voter,
        sealed: Ends,
        appended: impl Fn(ConnId) -> Option<Ends>,
    ) {
        self.pending_writes.advance(cx, voter, sealed, |conn, number| {
            let has_it = |fence: &Fence| number.is_none() || fence.pending_write == number;
            let is_fenced = self.fences.get(&conn).is_some_and(|(_, fence)| has_it(fence));
            appended(conn).filter(|_| !is_fenced)
        });
    }

    fn decided(&mut self, cx: &mut Context, voter: &Voter, caller: Caller, decision: Decision) {
        let wanting = match self.calls.remove(&caller) {
            Some(Stage::Looking(_))
                if matches!(decision, Decision::No(_))
                    && voter::are_two_silent(cx, voter::is_missed(cx))
                    && let Some(error) = voter.witness_wait(cx) =>
            {
                return cx.finish(caller, Err(error));
            }
            Some(Stage::Looking(wanting)) => Some(wanting),
            Some(Stage::Polling(wanting)) => wanting,
            _ => return,
        };
        match (decision, wanting) {
            (Decision::Yes(mut handover, floors), Some((basis, ticket, container))) => {
                keep_highest(&mut handover.wrote);
                handover.wrote.iter().for_each(|wrote| cx.hasten(wrote.lane, wrote.end));
                let proof = (handover.proof != Proof::None)
                    .then(|| Box::new(ReadBarrier::proving(cx, Some(container), handover.proof)));
                self.calls.insert(
                    caller,
                    Stage::Granted { basis, ticket, handover, floors, since: cx.now(), proof },
                );
            }
            (Decision::Yes(..), None) => rule(cx, caller, LockResult::Yes { enough: Vec::new() }),
            (Decision::No(lock_result), _) => rule(cx, caller, lock_result),
            (Decision::Failed(error), _) => cx.finish(caller, Err(error)),
        }
    }

    pub fn tick(&mut self, cx: &mut Context, voter: &Voter) {
        self.recent.tick(cx.now());
        if self.voter_groups.is_some() || voter.is_witness(cx) {
            let voter_groups = self.voter_groups(cx);
            self.voter.tick(cx, &voter_groups, voter);
            self.polls.tick(cx, &voter_groups);
            self.read_leases.tick(cx, &voter_groups, self.voter.whole_floor(), self.voter.has_recovered());
        }
    }
}

/// Answers the call if it waits for nothing more, and says whether it has.
fn finish(cx: &mut Context, voter: &mut Voter, caller: Caller, stage: &mut Stage) -> bool {
    if let Stage::Granted { proof, floors, .. } = stage
        && proof.take_if(|proof| proof.advance(cx, voter)).is_some()
    {
        floors.extend(cx.cuts().published.as_ref().map(|&(name, _)| name));
    }
    let result = match stage {
        Stage::Polling(_) | Stage::Looking(_) => return false,
        Stage::Pausing(until) if cx.now() < *until => {
            cx.wake_at(*until);
            return false;
        }
        Stage::Pausing(_) => Ok(Value::Nothing.into()),
        Stage::Granted { proof: Some(proof), .. } if let Some(error) = proof.witness_wait(cx, voter) => {
            Err(error)
        }
        Stage::Granted { proof: Some(_), since, .. } if cx.now() < *since + GIVE_UP_AFTER => return false,
        Stage::Granted { proof: Some(_), .. } if voter.is_stale(cx) => Err(voter.holdup(cx)),
        Stage::Granted { proof: Some(proof), .. } => match proof.holdup(cx) {
            Some(error) => Err(error),
            None => return false,
        },
        Stage::Granted { basis, ticket, handover, floors, .. } => {
            // A stranded write may never show, and whoever followed from it would be stranded too.
            let published = cx.cuts().published.as_ref();
            handover.wrote.retain(|&it| {
                !voter.is_stranded(it.lane, it.log) || published.is_some_and(|(_, cut)| cut.contains(it))
            });
            let suits = |(_, cut): &&(CutName, Arc<plait_model::Cut>)| {
                ticket.is_none_or(|ticket| voter.is_served(ticket))
                    && floors.iter().all(|&floor| cut.covers_name(floor))
                    && handover.wrote.iter().all(|&position| cut.contains(position))
            };
            let response = cx.cuts().published.as_ref().filter(suits).and_then(|&(name, _)| {
                let enough = if handover.wrote.is_empty() { floors.clone() } else { vec![name] };
                cx.cuts().respond(basis, Value::Lock(LockResult::Yes { enough }))
            });
            match response {
                Some(response) => {
                    let (time, decided_by) =
                        (response.time.max(handover.time), std::mem::take(&mut handover.wrote));
                    Ok(Response { time, decided_by, ..response })
                }
                None if voter.is_stale(cx) => Err(voter.holdup(cx)),
                None => return false,
            }
        }
    };
    cx.finish(caller, result);
    true
}
