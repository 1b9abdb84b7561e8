//! The guard. Every request of a client passes it on the way to the home role, and every reply on the way
//! back, so credentials, quotas and the audit log are applied in one place.

mod audit;
mod calls;
mod ceiling;
mod client;
mod counter;
mod depth;
mod dismissals;
mod gossip;
mod leftovers;
mod needs;
mod placement;
mod policy_sync;
mod quota;
mod replies;
mod requests;
mod vouchers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use plait_model::access::{Counts, KeyId, Policy};
use plait_model::disk::JobId;
use plait_model::query::Answer;
use plait_model::topology::ZoneId;
use plait_model::{NodeId, SiteId, Time};
use plait_protocol::wire::TopologyStamp;
use plait_protocol::wire::access::Notice;
use plait_protocol::wire::client::Reply;
use plait_protocol::wire::peer::{RequestId, Unanswered};
use plait_protocol::{Now, ms};
use rustc_hash::FxHashMap;

use self::calls::Calls;
use self::ceiling::Ceiling;
pub use self::ceiling::MOST_AHEAD;
use self::client::Client;
use self::counter::Counter;
use self::depth::Depths;
use self::dismissals::Dismissals;
use self::gossip::Gossip;
use self::needs::Need;
use self::quota::Accounts;
use crate::home::Home;
use crate::round::voter::Voter;
use crate::state::caller::{self, Caller};
use crate::state::context::Context;
use crate::state::io::{AuditEvent, ConnId, Principal};
use crate::state::pace::Every;

/// What is left to do when a call is answered.
enum Continuation {
    Vouch,
    Record(String),
}

pub struct Guard {
    /// The node's own.
    pub key: KeyId,
    clients: FxHashMap<ConnId, Client>,
    /// The connections that have requests held.
    holding: BTreeSet<ConnId>,
    expiring: BTreeSet<(Time, ConnId)>,
    continuations: BTreeMap<Caller, Continuation>,
    gossip: Gossip,
    /// The policy that the open connections were last checked against.
    enforced: Arc<Policy>,
    /// Likewise the topology, and how many containers it had heard to be placed.
    placed_by: (TopologyStamp, usize),
    accounts: Accounts,
    counter: Counter,
    calls: Calls,
    reassuring: Every,
    summing_up: Every,
    clock: Time,
    ceiling: Ceiling,
    depths: Depths,
    dismissals: Dismissals,
}

/// Greetings wait for this, since it mostly takes moments. If it does not, writes are checked before they show.
fn is_catching_up(cx: &Context, voter: &Voter) -> bool {
    !cx.is_caught_up() && !voter.site_is_waiting(cx) && !voter.is_stale(cx)
}

impl Guard {
    pub fn new(cx: &mut Context, counts: Counts) -> Self {
        let gossip = Gossip::new(cx);
        let (clients, holding, expiring, continuations, counter, reassuring) = Default::default();
        let (enforced, clock) = (cx.policy().clone(), cx.wall());
        Self {
            key: KeyId::default(),
            clients,
            holding,
            expiring,
            continuations,
            gossip,
            enforced,
            placed_by: (cx.topology_stamp(), 0),
            accounts: Accounts::new(counts),
            counter,
            calls: Calls::new(cx),
            reassuring,
            summing_up: Every::default(),
            clock,
            ceiling: Ceiling::default(),
            depths: Depths::default(),
            dismissals: Dismissals::default(),
        }
    }

    pub fn is_congested(&self, conn: ConnId) -> bool {
        self.holding.contains(&conn) || self.calls.is_congested(conn)
    }

    pub fn has_heard_abroad(&self) -> bool {
        self.gossip.has_heard_abroad
    }

    pub fn can_check(&self, cx: &Context) -> bool {
        self.gossip.can_check(cx)
    }

    pub fn is_informed(&self, now: Now) -> bool {
        self.gossip.is_informed(now)
    }

    pub fn note_stored_zones(&mut self, stored: BTreeSet<(ZoneId, SiteId)>) {
        self.calls.searches.stored_zones = stored;
    }

    pub fn may_read(&self, conn: ConnId) -> bool {
        self.clients.get(&conn).is_some_and(|client| client.check(Need::Read).is_ok())
    }

    pub fn connected(&mut self, conn: ConnId, principal: Principal) {
        self.expiring.extend(principal.credential.terms.expires.map(|expiry| (expiry, conn)));
        self.clients.insert(conn, Client::new(principal));
    }

    pub fn disconnected(&mut self, cx: &mut Context, conn: ConnId) {
        if let Some(client) = self.remove(cx, conn)
            && let Some(session) = &client.session
        {
            client.audit(
                cx,
                AuditEvent::Close { session: format!("{:016x}", session.id), writes: client.writes },
            );
        }
    }

    fn remove(&mut self, cx: &mut Context, conn: ConnId) -> Option<Client> {
        let mut client = self.clients.remove(&conn)?;
        client.sum_up_denials(cx);
        self.holding.remove(&conn);
        self.expiring.remove(&(client.who.credential.terms.expires.unwrap_or(0), conn));
        self.calls.forget(conn);
        self.dismissals.forget(cx, conn);
        for (_, continuation) in self.continuations.extract_if(caller::all_on(conn), |_, _| true) {
            if let Continuation::Record(act) = continuation {
                let error = Some("the connection ended before the outcome was known".into());
                client.audit(cx, AuditEvent::Admin { act, error });
            }
        }
        if let Some(session) = &client.session {
            self.accounts.release(&session.container, &mut client.spender);
        }
        Some(client)
    }

    pub fn receive(&mut self, cx: &mut Context, voter: &Voter, from: NodeId, notice: Notice) {
        match notice {
            Notice::Compare { start, digest } => {
                self.accounts.share(cx, voter, from);
                return self.gossip.compare(cx, from, start, digest);
            }
            Notice::Compared { start, informed, can_check, differing } => {
                if let Some(theirs) = differing {
                    self.gossip.compared(cx, voter, from, &theirs);
                }
                self.gossip.heard(cx, from, start, informed, can_check);
            }
            Notice::Policy(policy) => self.gossip.join(cx, voter, &policy, from),
            Notice::Told(policy) => {
                self.gossip.has_heard_abroad = true;
                self.gossip.join(cx, voter, &policy, from)
            }
            Notice::PolicySync { id, digest } if self.gossip.is_saved() => {
                let differing = (digest != cx.policy_digest()).then(|| cx.policy().clone());
                gossip::tell(cx, from, Notice::Canvassed { id, key: self.key, differing });
            }
            Notice::PolicySync { .. } => {}
            Notice::Canvassed { id, key, differing } => {
                self.calls.policy_syncs.answered(from, id, key, differing.as_deref());
                differing.inspect(|theirs| self.gossip.compared(cx, voter, from, theirs));
            }
            Notice::AskLeftovers { id, with_misplaced } => {
                self.calls.searches.asked(cx, (from, id), with_misplaced)
            }
            Notice::Leftovers { id, old_copies, misplaced } => {
                self.calls.searches.answered((from, id), old_copies, misplaced)
            }
            Notice::Count { container, ticket } => self.counter.request(cx, voter, from, container, ticket),
            Notice::Counted { container, ticket, count } => {
                self.accounts.counted(cx, &container, ticket, count)
            }
            Notice::Stored { container, count } => self.accounts.stored(cx, voter, &container, count),
            Notice::LastCount { container, usage } => self.accounts.overheard(container, usage),
            Notice::LastCounts(counts) => self.accounts.shared(cx, counts),
        }
        cx.wake_now();
    }

    /// Takes in the site's policy, and ends the sessions that it rules out before they can be given a view.
    pub fn catch_up(
        &mut self,
        cx: &mut Context,
        voter: &Voter,
        home: &mut Home,
        from: NodeId,
        policy: &Policy,
    ) {
        self.gossip.join(cx, voter, policy, from);
        self.end_lapsed(cx, home);
    }

    /// Whether the answer to this query is for [`Self::answered`].
    pub fn has_asked(&self, id: RequestId) -> bool {
        self.counter.has_asked(id)
    }

    pub fn answered(&mut self, cx: &mut Context, id: RequestId, answers: Result<Vec<Answer>, Unanswered>) {
        self.counter.answered(cx, id, answers);
    }

    pub fn policy_saved(&mut self, cx: &mut Context, job: JobId) {
        self.gossip.saved(job);
        cx.wake_now();
    }

    /// Ends the sessions whose credentials have been revoked or have expired.
    fn end_lapsed(&mut self, cx: &mut Context, home: &mut Home) {
        let expired = self.expiring.iter().take_while(|&&(expiry, _)| expiry <= self.clock);
        let mut suspects: BTreeSet<_> = expired.map(|&(_, conn)| conn).collect();
        if !Arc::ptr_eq(&self.enforced, cx.policy()) {
            self.enforced = cx.policy().clone();
            suspects.extend(self.clients.keys());
        }
        for conn in suspects {
            let Some(client) = self.clients.get_mut(&conn).filter(|client| client.session.is_some()) else {
                continue;
            };
            let Some(reason) = client.lapse(&self.enforced, self.clock) else { continue };
            let error = client.deny(cx, reason);
            self.disconnected(cx, conn);
            cx.reply(conn, Reply::Rejected(error));
            home.disconnected(conn);
        }
    }

    /// Ends the sessions whose containers have been placed since they opened.
    fn end_misplaced(&mut self, cx: &mut Context, home: &mut Home) {
        if std::mem::replace(&mut self.placed_by, (cx.topology_stamp(), cx.heard_as_placed().len()))
            == self.placed_by
        {
            return;
        }
        let uploaders =
            self.clients.values().filter(|it| it.has_sent_bytes).filter_map(|it| it.session.as_ref());
        cx.note_uploads(uploaders.map(|session| &session.container));
        let dismissal = |(&conn, client): (&ConnId, &Client)| {
            let session = client.session.as_ref()?;
            Some((conn, placement::dismissal(cx, &session.container, session.zone)?))
        };
        for (conn, reply) in self.clients.iter().filter_map(dismissal).collect::<BTreeMap<_, _>>() {
            self.disconnected(cx, conn);
            cx.reply(conn, reply);
            home.disconnected(conn);
        }
    }

    pub fn advance(&mut self, cx: &mut Context, voter: &mut Voter, home: &mut Home) {
        self.end_misplaced(cx, home);
        self.clock = voter.clock(cx);
        self.ceiling.follow(cx, self.clock);
        self.end_lapsed(cx, home);
        for conn in std::mem::take(&mut self.holding) {
            self.release(cx, voter, home, conn);
        }
        self.accounts.advance(cx, voter);
        self.calls.advance(cx, &self.gossip, &self.accounts);
    }

    pub fn tick(&mut self, cx: &mut Context, voter: &Voter) {
        self.gossip.tick(cx, voter);
        self.counter.tick(cx, voter);
        self.accounts.save(cx);
        self.depths.tick(cx.now());
        self.calls.policy_syncs.tick(cx);
        self.calls.searches.tick(cx);
        if self.summing_up.due(cx.now(), ms(1000)) {
            self.clients.values_mut().for_each(|client| client.sum_up_denials(cx));
        }
        if self.reassuring.due(cx.now(), ms(100)) {
            // At a node that was paused or is alone, a session whose greeting is held hears nothing, and so tries another.
            let is_brief = is_catching_up(cx, voter);
            let greeted = |conn: &&ConnId| {
                is_brief || self.clients.get(conn).is_some_and(|client| client.session.is_some())
            };
            self.holding.iter().filter(greeted).for_each(|&conn| cx.reply(conn, Reply::Busy));
        }
    }
}
