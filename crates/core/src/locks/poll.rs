//! One question to a lock's voter group, and what the votes come to.

use std::time::Duration;

use plait_model::{CutName, NodeId, SessionId};
use plait_protocol::wire::locks::*;
use plait_protocol::{Now, ms};

use super::voter_groups;

/// How long a poll waits for the rest of the voter group, when a majority's votes decide nothing. The second is for
/// when they might confirm a grant.
const STRAGGLERS: Duration = ms(60);
const LAST_HOPE: Duration = ms(1500);

pub struct Poll {
    pub lock: LockId,
    pub session: SessionId,
    pub question: Question,
    pub began: Now,
    pub asked: Now,
    pub votes: Vec<(NodeId, CutName, Verdict)>,
}

pub enum Tally {
    Open,
    /// With the cuts that have what forgotten holders wrote.
    Yes(Handover, Vec<CutName>),
    No(LockResult),
    /// The question has changed, and must be put anew.
    Amended,
}

impl Poll {
    pub fn has_voted(&self, node: NodeId) -> bool {
        self.votes.iter().any(|(voter, ..)| *voter == node)
    }

    fn conflicts(&self) -> impl Iterator<Item = &Conflict> + Clone {
        let lists =
            self.votes.iter().map(|(.., it)| if let Verdict::Conflicts(all) = it { &all[..] } else { &[] });
        lists.flatten()
    }

    /// Adds holds for the voters to end. Whether any is new.
    fn amend(&mut self, mut found: Vec<(SessionId, Version)>) -> bool {
        let Question::Tell { expired, .. } = &mut self.question else { return false };
        found.retain(|(session, version)| !expired.iter().any(|it| it.0 == *session && it.1 >= *version));
        expired.extend(&found);
        !found.is_empty()
    }

    pub fn tally(&mut self, now: Now, voter_group: &[NodeId], is_up: impl Fn(NodeId) -> bool) -> Tally {
        let majority = voter_groups::majority(voter_group);
        if self.votes.len() < majority {
            return Tally::Open;
        }
        let (mut handover, mut floors) = (Handover::default(), Vec::new());
        for (_, floor, verdict) in &self.votes {
            if let Verdict::Yes(Handover { wrote, time, expired, proof }) = verdict {
                handover.wrote.extend(wrote);
                handover.expired.extend(expired);
                (handover.time, handover.proof) = (handover.time.max(*time), handover.proof.max(*proof));
                floors.push(*floor);
            }
        }
        if floors.len() >= majority {
            // All who grant the lock must refuse its expired holders, or a late message could revive one.
            let is_amended = self.amend(std::mem::take(&mut handover.expired));
            return if is_amended { Tally::Amended } else { Tally::Yes(handover, floors) };
        }
        let unknown = self.votes.iter().filter(|(.., it)| matches!(it, Verdict::Unknown)).count();
        let conflicts = self.conflicts();
        let same = |one: &Conflict| {
            let session = one.session;
            conflicts.clone().filter(move |other| other.session == session)
        };
        let is_live = |one: &&Conflict| same(one).any(|it| !it.has_expired);
        let awaits = |node: &NodeId| !self.has_voted(*node);
        if unknown > voter_group.len() - majority || (unknown > 0 && now > self.began + LAST_HOPE) {
            return Tally::No(LockResult::Lost);
        } else if let Some(held) = conflicts.clone().filter(is_live).find(|one| same(one).count() >= majority)
        {
            let closing =
                same(held).max_by_key(|it| it.version).and_then(|it| Some((it.session, it.closing?)));
            return Tally::No(LockResult::Busy(Busy { span: held.span, closing }));
        }
        let expired: Vec<_> =
            conflicts.clone().filter(|it| !is_live(it)).map(|it| (it.session, it.version)).collect();
        let is_free = expired.len() == conflicts.count();
        let waits = match unknown {
            0 => now < self.asked + STRAGGLERS && voter_group.iter().any(|node| awaits(node) && is_up(*node)),
            _ => voter_group.iter().any(awaits),
        };
        if is_free && matches!(self.question, Question::Test(_)) {
            // A rename may be on its way, until someone has ended the claim.
            if self.lock.0.is_on_file() { Tally::Yes(handover, floors) } else { Tally::No(LockResult::Again) }
        } else if self.amend(expired) {
            Tally::Amended
        } else if waits {
            Tally::Open
        } else {
            Tally::No(LockResult::Again)
        }
    }
}
