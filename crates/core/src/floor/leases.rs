//! The leases of a node's sessions.
//!
//! One outlasts its connection by a term, since the session may be cut off or moving to another node. One that was
//! taken on a cut beyond the window does so only by as long as it had lasted: a run of short commands at that cut
//! would otherwise hold the floor for ever.
//!
//! A session that may not write can name no stored data. So its lease leaves the floor alone, and the site's history keeps
//! what it reads.

use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};

use plait_model::access::Right;
use plait_model::history::Leased;
use plait_model::retained::Claim;
use plait_model::{Container, Cut};
use plait_protocol::Now;

use crate::state::context::Context;
use crate::state::io::{ConnId, Principal};

/// Whose a lease is.
pub struct Holder {
    name: String,
    /// The session's container, if it may only read that.
    reads: Option<Container>,
}

impl Holder {
    pub fn new(principal: &Principal, container: &Container) -> Self {
        let is_reader = principal.credential.terms.right(container) != Some(Right::Write);
        Self { name: principal.name.clone(), reads: is_reader.then(|| container.clone()) }
    }

    pub fn is_reader(&self) -> bool {
        self.reads.is_some()
    }
}

struct Lease {
    claim: Claim,
    holder: Holder,
    /// When the node first heard of it, and when last.
    arrived: Now,
    renewed: Now,
    /// How long it had lasted by then, at any node.
    age: Duration,
    ends: Now,
    /// The window no longer kept its cut when it was taken.
    is_belated: bool,
    /// Its connection has just closed.
    is_orphan: bool,
}

#[derive(Default)]
pub struct Leases {
    sessions: BTreeMap<ConnId, Lease>,
    /// The views of slow reads, oldest first. Their sessions can lease them only once they have the answers.
    reads: Vec<Lease>,
}

impl Leases {
    pub fn renew(&mut self, cx: &Context, conn: ConnId, holder: Holder, mut claim: Claim, age: Duration) {
        if claim.is_empty() {
            self.sessions.remove(&conn);
            return;
        }
        // Lanes that the node does not know are beyond its proposed floor anyway, and a client could invent any number.
        let known = &cx.cuts().known.lanes;
        claim.staged = claim.staged.into_iter().take(known.len() + 64).collect();
        if let Some(cut) = claim.cut.as_mut().filter(|cut| cut.entries() > 2 * known.len() + 64) {
            Arc::make_mut(cut).meet(&cx.cuts().known);
        }
        // The lanes that a session's cut leaves out are at the prepared floor, and so is all that it has lost.
        let abridged = claim.cut.iter_mut().filter(|cut| !holder.is_reader() || cut.retired != 0);
        abridged.for_each(|cut| Arc::make_mut(cut).join(&cx.floor().pledge.prepared_floor));
        // The session may be cut off just before its next renewal.
        let ends = cx.now() + cx.floor().renewal() + cx.floor().lease_term();
        let arrived = self.sessions.get(&conn).map_or(cx.now(), |lease| lease.arrived);
        let is_beyond_window =
            cx.floor().windows.longest().1.goal(cx.now()).is_some_and(|it| !claim.allows(it));
        // A lease that has an age when it arrives was taken at another node.
        let is_belated =
            is_beyond_window && self.sessions.get(&conn).map_or(age.is_zero(), |it| it.is_belated);
        self.sessions.insert(
            conn,
            Lease {
                claim,
                holder,
                arrived,
                renewed: cx.now(),
                age: age.min(cx.floor().lease_term()),
                ends,
                is_belated,
                is_orphan: false,
            },
        );
    }

    /// The node's oldest read is slow. Its view stays for a while after the last such call.
    pub fn cover_read(&mut self, cx: &Context, holder: Holder, cut: &Arc<Cut>) {
        let (renewed, ends) = (cx.now(), cx.now() + cx.floor().lease_term() / 4);
        self.reads.pop_if(|last| {
            last.holder.reads == holder.reads
                && last.claim.cut.as_ref().is_some_and(|it| Arc::ptr_eq(it, cut))
        });
        let claim = Claim { cut: Some(cut.clone()), ..Claim::default() };
        self.reads.push(Lease {
            claim,
            holder,
            arrived: renewed,
            renewed,
            age: Duration::ZERO,
            ends,
            is_belated: false,
            is_orphan: false,
        });
    }

    /// The connections whose leases have been here for a good part of a term.
    pub fn settled(&self, cx: &Context) -> impl Iterator<Item = ConnId> {
        let is_settled = |lease: &Lease| cx.now() > lease.arrived + cx.floor().lease_term() / 4;
        self.sessions.iter().filter(move |(_, lease)| is_settled(lease)).map(|(&conn, _)| conn)
    }

    pub fn orphan(&mut self, conn: ConnId) {
        if let Some(lease) = self.sessions.get_mut(&conn) {
            lease.is_orphan = true;
        }
    }

    pub fn expire(&mut self, now: Now) {
        self.reads.retain(|lease| now < lease.ends);
        self.sessions.retain(|_, lease| {
            if std::mem::take(&mut lease.is_orphan) && lease.is_belated {
                lease.ends = lease.ends.min(now + (now - lease.renewed) + lease.age);
            }
            now < lease.ends
        });
    }

    /// Time in which the node did not run says nothing about its sessions.
    pub fn overslept(&mut self, by: Duration) {
        self.sessions.values_mut().chain(&mut self.reads).for_each(|lease| lease.ends += by);
    }

    /// What readers lease that lacks some of `goal`.
    pub fn of_readers(&self, goal: &Cut) -> Leased {
        let mut leased = Leased::default();
        for Lease { claim, holder, .. } in self.sessions.values().chain(&self.reads) {
            if let (Some(container), Some(cut)) = (&holder.reads, &claim.cut)
                && !cut.covers(goal)
            {
                leased.add(container, cut);
            }
        }
        leased
    }

    /// Lowers `proposed_floor` to what is leased, and names the last holder for whom it had to.
    pub fn lower(&self, proposed_floor: &mut Arc<Cut>) -> Option<&str> {
        let mut holder = None;
        for lease in self.sessions.values().chain(&self.reads) {
            if !lease.holder.is_reader() && !lease.claim.allows(proposed_floor) {
                lease.claim.lower(Arc::make_mut(proposed_floor));
                holder = Some(lease.holder.name.as_str());
            }
        }
        holder
    }
}
