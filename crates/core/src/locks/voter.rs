//! A node's votes on locks. It stores none, so after a start or a change of the site's nodes it first asks the others
//! what they have granted, and finds a cut with all that earlier holders wrote. It does so once it is a witness, or
//! when it is first asked.
//!
//! That read barrier does without nodes that are down, so that removals and renames go on. Look-ups need all machines but one.
//! Where it may have missed a holder's write, votes ask for a [`Proof`] with each grant, until the voter has finished one of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use plait_model::status::WitnessState;
use plait_model::{Cut, CutName, NodeId, Position, SessionId};
use plait_protocol::wire::locks::*;
use plait_protocol::wire::peer::{Channel, Message, RequestId};
use plait_protocol::{Now, ms};

use super::recovery::Recovery;
use super::table::{HANDED_OVER, Table};
use super::voter_groups::VoterGroups;
use crate::lane::read_barrier::ReadBarrier;
use crate::round::voter::Voter;
use crate::state::context::Context;
use crate::state::pace::Every;

enum Phase {
    Unasked,
    Recovering(Recovery),
    /// From the end of the read barrier with this number.
    Voting(u64),
}

pub struct LockVoter {
    phase: Phase,
    table: Table,
    /// The voter groups under which it last voted, until it votes under the present ones.
    former: Option<Arc<VoterGroups>>,
    /// Their size, until all nodes do.
    former_size: Option<usize>,
    last_left: Option<Former>,
    /// When it last recovered, by its table's clock.
    recovered: Now,
    helped: u64,
    /// The last recovery of each node that it has helped.
    helping: BTreeMap<NodeId, RequestId>,
    /// What it was asked before it could vote.
    waiting: Vec<(NodeId, Vec<Ask>)>,
    /// What home nodes have said meanwhile of their pending writes, which those asks may name.
    settled_meanwhile: BTreeMap<u64, u64>,
    pub read_barrier: Option<ReadBarrier>,
    pub proof: Option<ReadBarrier>,
    /// The number of its first read barrier as a witness.
    witnessed_from: Option<u64>,
    floor: Option<(CutName, Arc<Cut>)>,
    /// The floor trails the published cut by a second or two, so that nearly every view covers it.
    next_floor: Option<(CutName, Arc<Cut>)>,
    sweeping: Every,
    ticked: Now,
}

/// Whether both copies of a write from before this process may be on silent nodes. An operator may vouch that none is.
fn may_hide_a_close(cx: &Context, voter: &Voter, is_silent: impl Fn(NodeId) -> bool) -> bool {
    let may_be_author = |node| is_silent(node) && !cx.attendance().noted.contains(&node);
    !voter.is_witness(cx) && cx.members().any(may_be_author) && are_two_silent(cx, is_silent)
}

/// Tells the nodes that are down, and not excluded.
pub fn is_missed(cx: &Context) -> impl Fn(NodeId) -> bool {
    let excluded = cx.excluded();
    move |node| !cx.directory().is_up(node) && !excluded.contains(&node)
}

/// Whether the silent nodes are on more than one machine.
pub fn are_two_silent(cx: &Context, is_silent: impl Fn(NodeId) -> bool) -> bool {
    !cx.site()
        .hiding(|node| if is_silent(node) { WitnessState::Silent } else { WitnessState::Witness })
        .is_empty()
}

impl LockVoter {
    pub fn new(cx: &Context) -> Self {
        let (mut table, helping, waiting, sweeping): (Table, _, _, _) = Default::default();
        (table.next_read_barrier, table.has_lapse, table.misses_closes) = (1, true, true);
        Self {
            phase: Phase::Unasked,
            table,
            former: None,
            former_size: None,
            last_left: None,
            recovered: Now::ZERO,
            helped: cx.incarnation(),
            helping,
            waiting,
            settled_meanwhile: BTreeMap::new(),
            read_barrier: None,
            proof: None,
            witnessed_from: None,
            floor: None,
            next_floor: None,
            sweeping,
            ticked: cx.now(),
        }
    }

    fn is_voting(&self) -> bool {
        matches!(self.phase, Phase::Voting(from) if from <= self.table.last_read_barrier)
    }

    /// Its floor, once that has all that was closed before it began to vote. It has forgotten which writes were recalled,
    /// so that takes all that the site had acknowledged.
    pub fn whole_floor(&self) -> Option<&(CutName, Arc<Cut>)> {
        let is_witnessed = self.witnessed_from.is_some_and(|from| from <= self.table.last_read_barrier);
        self.floor.as_ref().filter(|_| self.is_voting() && !self.table.misses_closes && is_witnessed)
    }

    pub fn has_recovered(&self) -> bool {
        matches!(self.phase, Phase::Voting(_))
    }

    pub fn leave(&mut self, cx: &mut Context, voter_groups: Arc<VoterGroups>) {
        if self.has_recovered() {
            self.former_size =
                Some(self.former_size.map_or(voter_groups.size(), |size| size.min(voter_groups.size())));
            self.last_left = Some(voter_groups.as_former());
            self.former = Some(voter_groups);
        }
        self.phase = Phase::Unasked;
        // The holds that it has may soon be nowhere else.
        if self.former.is_some() {
            self.recover(cx);
        }
    }

    fn recover(&mut self, cx: &mut Context) {
        self.phase = Phase::Recovering(Recovery::new(cx, self.table.clock));
        cx.wake_now();
    }

    pub fn asked(&mut self, cx: &mut Context, voter_groups: &VoterGroups, from: NodeId, mut asks: Vec<Ask>) {
        const MOST_WAITING: usize = 1024;
        asks.retain(|ask| ask.voter_groups == voter_groups.checksum);
        if matches!(self.phase, Phase::Unasked) {
            self.recover(cx);
        }
        let Some((floor, _)) = self.floor.as_ref().filter(|_| self.is_voting()) else {
            return self.waiting.extend((self.waiting.len() < MOST_WAITING).then_some((from, asks)));
        };
        let vote =
            |ask: Ask| Vote { id: ask.id, verdict: self.table.vote(ask.lock, ask.session, ask.question) };
        let votes = asks.into_iter().map(vote).collect();
        cx.send(from, Message::Locks(LockMessage::Votes { helped: self.helped, floor: *floor, votes }));
        if self.table.needed_read_barrier > self.table.last_read_barrier {
            cx.wake_now();
        }
    }

    pub fn help(&mut self, cx: &mut Context, voter_groups: &VoterGroups, to: NodeId, id: RequestId) {
        if self.helping.insert(to, id) != Some(id) {
            self.helped = self.helped.wrapping_add(1);
        }
        // With what they wrote, since its read barrier misses a write whose two disks are cut off.
        let theirs = self.table.holds().filter(|(lock, ..)| voter_groups.of(*lock).contains(&to));
        let holds: Vec<_> = theirs.map(|(lock, session, hold)| (lock, session, hold.clone())).collect();
        let experience = match (&self.phase, &self.former) {
            (Phase::Voting(_), _) => Experience::Present,
            (_, Some(_)) => Experience::Earlier,
            (_, None) => Experience::None,
        };
        let former_size = self.former.as_ref().map(|former| former.size()).or(self.former_size);
        let former = self.last_left.filter(|_| former_size.is_some());
        let memory = Memory { experience, former_size, former, is_whole: !self.table.has_lapse };
        cx.send_on(to, Channel::Bulk, Message::Locks(LockMessage::Recovered { id, memory, holds }));
    }

    pub fn helped(
        &mut self,
        voter_groups: &VoterGroups,
        answer: (NodeId, RequestId, Memory),
        holds: Vec<(LockId, SessionId, Hold)>,
    ) {
        if let Phase::Recovering(recovery) = &mut self.phase
            && recovery.note(voter_groups, answer, &holds)
        {
            holds.into_iter().for_each(|(lock, session, hold)| self.table.merge(lock, session, hold));
        }
    }

    pub fn settled(&mut self, cx: &mut Context, process: u64, below: u64) {
        if !self.waiting.is_empty() {
            self.settled_meanwhile.entry(process).and_modify(|it| *it = below.max(*it)).or_insert(below);
        }
        self.table.settle(|pending_write| pending_write.process == process && pending_write.number < below);
        if self.table.needed_read_barrier > self.table.last_read_barrier {
            cx.wake_now();
        }
    }

    pub fn advance(&mut self, cx: &mut Context, voter_groups: &VoterGroups, voter: &mut Voter) {
        if let Phase::Recovering(recovery) = &mut self.phase
            && recovery.advance(cx, &self.helping, voter_groups, self.former.as_deref(), self.table.clock)
        {
            // It has heard nothing of those that now fall to others, who may yet ask for them.
            let former = self.former.as_deref();
            self.table.doubt(|hold| {
                !voter_groups.of(hold.0).contains(&cx.me()) || recovery.is_sure(voter_groups, former, hold)
            });
            self.recovered = self.table.clock;
            self.table.needed_read_barrier = self.table.next_read_barrier;
            (self.table.has_lapse, self.proof) =
                (!recovery.is_whole(cx.me(), voter_groups, self.former.as_deref()), None);
            self.table.misses_closes &= self.table.has_lapse;
            self.prove(cx);
            (self.phase, self.former) = (Phase::Voting(self.table.next_read_barrier), None);
        }
        if self.proof.take_if(|proof| proof.advance(cx, voter)).is_some() {
            self.table.proven(self.table.next_proof - 1);
            (self.floor, self.next_floor) = (cx.cuts().published.clone(), None);
        }
        if let Some(read_barrier) = self.read_barrier.take_if(|read_barrier| read_barrier.advance(cx, voter))
        {
            self.table.misses_closes &= may_hide_a_close(cx, voter, |node| read_barrier.did_without(node));
            self.table.last_read_barrier = self.table.next_read_barrier - 1;
            (self.floor, self.next_floor) = (cx.cuts().published.clone(), None);
            for (from, asks) in std::mem::take(&mut self.waiting) {
                self.asked(cx, voter_groups, from, asks);
            }
            for (process, below) in std::mem::take(&mut self.settled_meanwhile) {
                self.settled(cx, process, below);
            }
        }
        if self.read_barrier.is_none() && self.table.needed_read_barrier > self.table.last_read_barrier {
            self.table.next_read_barrier += 1;
            self.read_barrier = Some(ReadBarrier::lenient(cx));
        }
    }

    fn prove(&mut self, cx: &mut Context) {
        let needed = self.table.needed_proof();
        if self.proof.is_none() && needed != Proof::None {
            self.table.next_proof += 1;
            self.proof = Some(ReadBarrier::proving(cx, None, needed));
        }
    }

    pub fn tick(&mut self, cx: &mut Context, voter_groups: &VoterGroups, voter: &Voter) {
        self.table.clock += (cx.now() - std::mem::replace(&mut self.ticked, cx.now())).min(ms(250));
        if matches!(self.phase, Phase::Unasked) && voter.is_witness(cx) && cx.is_caught_up() {
            // The next node may stop before any holder asks.
            self.recover(cx);
        }
        if !voter.is_witness(cx) {
            self.witnessed_from = None;
        } else if self.witnessed_from.is_none() && !matches!(self.phase, Phase::Unasked) {
            self.table.needed_read_barrier = *self.witnessed_from.insert(self.table.next_read_barrier);
        }
        if self.table.misses_closes
            && self.is_voting()
            && self.read_barrier.is_none()
            && !may_hide_a_close(cx, voter, is_missed(cx))
        {
            self.table.needed_read_barrier = self.table.next_read_barrier;
        }
        if self.is_voting() && self.sweeping.due(cx.now(), ms(1000)) {
            let next = std::mem::replace(&mut self.next_floor, cx.cuts().published.clone());
            self.floor = next.or(self.floor.take());
            // Others may yet ask which holds have ended under the former voter groups.
            let is_ours = |lock| self.former_size.is_some() || voter_groups.of(lock).contains(&cx.me());
            let knows_all = voter.is_quorate(cx) && voter.has_recalled_all();
            let published = cx.cuts().published.as_ref().filter(|_| knows_all);
            let is_gone = |at: Position| published.is_some_and(|(_, cut)| cx.is_gone(cut, (at.lane, at.end)));
            self.floor.iter().for_each(|(_, cut)| self.table.sweep(cut, is_ours, is_gone));
            self.table.settle(|pending_write| cx.topology().member(pending_write.home).is_none());
            self.table.give_up_claimed_writes(|home| !cx.directory().is_up(home));
            for (home, process) in self.table.awaited() {
                cx.send(home, Message::Locks(LockMessage::Settle { process }));
            }
            self.prove(cx);
            self.end_transition(cx, voter_groups);
        }
    }

    /// It stops speaking for the holds that have gone to other voter groups, since it would not hear of their end.
    fn end_transition(&mut self, cx: &Context, voter_groups: &VoterGroups) {
        let needs_no_help = |node| {
            let node_report = cx.directory().listings().get(&node).map(|listing| &listing.node_report);
            node_report.is_some_and(|node_report| {
                node_report.has_votes && node_report.topology == cx.topology_stamp()
            }) || (cx.directory().has_node_report(node) && !cx.directory().is_up(node))
        };
        let is_over =
            |_: &mut _| self.table.clock > self.recovered + HANDED_OVER || cx.members().all(needs_no_help);
        if self.former_size.take_if(is_over).is_some() {
            self.table.give_away(|lock| !voter_groups.of(lock).contains(&cx.me()));
        }
    }
}
