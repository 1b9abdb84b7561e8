//! How a node that is about to vote learns what the others have granted.
//!
//! It vouches only for a hold that no majority can have ended without its hearing so. The holder of any other is
//! then known to no majority, and can write no more.

use std::collections::BTreeMap;

use plait_model::{NodeId, SessionId};
use plait_protocol::Now;
use plait_protocol::wire::locks::{Experience, Hold, LEASE, LockId, LockMessage, Memory};
use plait_protocol::wire::peer::{Message, RequestId};

use super::panels::{self, Panels};
use crate::round::absences::Absences;
use crate::state::context::Context;
use crate::state::pace::Every;

#[derive(Default)]
struct Witnesses {
    vouching: usize,
    /// So many meet every majority of the panel that granted it.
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

/// The panels that may have granted what now falls to the node.
fn relevant<'a>(
    me: NodeId,
    panels: &'a Panels,
    former: Option<&'a Panels>,
) -> impl Iterator<Item = &'a Vec<NodeId>> {
    former.unwrap_or(panels).all.iter().filter(move |panel| former.is_some() || panel.contains(&me))
}

impl Recovery {
    pub fn new(cx: &mut Context, clock: Now) -> Self {
        let (asking, heard, witnesses) = Default::default();
        Self { id: cx.next_id(), began: clock, asking, heard, witnesses }
    }

    /// Whether the answer is to this recovery, and new.
    pub fn note(
        &mut self,
        panels: &Panels,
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
            _ => panels.size(),
        };
        for (lock, session, hold) in holds {
            let witnesses = self.witnesses.entry((*lock, *session)).or_default();
            witnesses.vouching += usize::from(hold.grants.is_some());
            witnesses.needed = witnesses.needed.max(size.div_ceil(2));
            witnesses.is_doubted |= hold.grants.is_none() && !hold.spans.is_empty();
        }
        true
    }

    fn count(&self, panel: &[NodeId], test: impl Fn(Memory) -> bool) -> usize {
        panel.iter().filter(|node| self.heard.get(node).is_some_and(|&it| test(it))).count()
    }

    /// Whether each majority of the lock's former and present panels has a node that it has heard, and that has forgotten
    /// nothing since it voted under the former. One of them would know if the hold had ended.
    fn has_heard_both_panels(&self, panels: &Panels, former: &Panels, lock: LockId) -> bool {
        let was_there = |it: Memory| it.former == Some(former.as_former());
        let is_met = |panel: &[NodeId]| panel.len() - self.count(panel, was_there) < panels::majority(panel);
        is_met(former.of(lock)) && is_met(panels.of(lock))
    }

    pub fn is_sure(&self, panels: &Panels, left: Option<&Panels>, hold: &(LockId, SessionId)) -> bool {
        let panel = panels.of(hold.0);
        let voters = self.count(panel, |it| it.experience == Experience::Present);
        // While panels grow, a hold has only the witnesses that it had before. They do, unless the silent nodes and
        // an earlier process of this one could have ended it.
        let is_heard = panel.len() - self.count(panel, |_| true) + 1 < panels::majority(panel);
        let former = self.heard.values().filter_map(|it| it.former_size).max().filter(|_| is_heard);
        self.witnesses.get(hold).is_some_and(|witnesses| {
            let were_enough = former.is_some_and(|size| witnesses.vouching >= size.div_ceil(2));
            // A node that was removed may have been one of a bare majority.
            let is_unended = left.is_some_and(|left| self.has_heard_both_panels(panels, left, hold.0));
            witnesses.vouching >= witnesses.needed
                || ((were_enough || is_unended || voters >= panels.size().div_ceil(2))
                    && !witnesses.is_doubted)
        })
    }

    /// Whether it has heard of every release from a voter whose memory is whole.
    pub fn is_whole(&self, me: NodeId, panels: &Panels, former: Option<&Panels>) -> bool {
        let knows_the_former = self.has_heard_the_former_panels();
        let was_there = |it: Memory| match former {
            Some(_) => it.former_size.is_some(),
            // One that is still recovering has not voted under the present panels, and would know if it had.
            None => it.experience == Experience::Present || (knows_the_former && it.former.is_some()),
        };
        relevant(me, panels, former).all(|panel| {
            panel.len() - self.count(panel, |it| it.is_whole && was_there(it)) < panels::majority(panel)
        })
    }

    /// Whether the whole voters that it has heard meet every majority of the panels that they have all just left.
    fn has_heard_the_former_panels(&self) -> bool {
        let mut left = self.heard.values().filter_map(|it| it.former);
        let whole = self.heard.values().filter(|it| it.is_whole && it.former.is_some()).count();
        left.next().is_some_and(|first| left.all(|it| it == first) && first.nodes < whole + first.majority)
    }

    /// Whether it has heard of every grant that it can hope to. `helped` are the nodes that have recovered while this process ran.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        (absences, helped): (&Absences, &BTreeMap<NodeId, RequestId>),
        panels: &Panels,
        former: Option<&Panels>,
        clock: Now,
    ) -> bool {
        let is_late = clock > self.began + LEASE;
        let is_silent =
            |node: &NodeId| !self.heard.contains_key(node) && cx.topology().member(*node).is_some();
        let is_settled = |panel: &Vec<NodeId>| {
            let silent = panel.iter().filter(|node| is_silent(node)).count();
            let (informed, majority) =
                (self.count(panel, |it| it.experience != Experience::None), panels::majority(panel));
            let were_absent = panel.iter().all(|node| !is_silent(node) || absences.has_noted(*node));
            // After a restart of the whole site, the first to vote knows no more than the rest.
            let is_as_new = |(node, it): (&NodeId, &Memory)| {
                it.experience == Experience::None || (!it.is_whole && helped.contains_key(node))
            };
            let are_as_new = self.heard.iter().filter(|(node, _)| panel.contains(node)).all(is_as_new);
            // Silent nodes that are a majority could go on renewing a lease. Fewer can only outlast one.
            silent == 0
                || panel.len() - informed < majority
                || (silent < majority && (is_late || were_absent || are_as_new))
        };
        let silent: Vec<_> = cx.members().filter(is_silent).collect();
        // Under earlier panels, which a new node does not know, any other may have had its locks.
        let has_asked_all = cx.is_caught_up() && !silent.iter().any(|&node| cx.directory().is_up(node));
        if (is_late || has_asked_all) && relevant(cx.me(), panels, former).all(is_settled) {
            return true;
        } else if self.asking.due(cx.now(), cx.pace().heartbeat * 2) {
            let ask = LockMessage::Recover { id: self.id, panels: panels.checksum };
            silent.into_iter().for_each(|node| cx.send(node, Message::Locks(ask.clone())));
        }
        false
    }
}
