//! What the actors and the nemesis of one run share.

use std::cell::{Cell, RefCell};

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::join_all;
use plait_core::Principal;
use plait_model::{NodeId, View};
use plait_protocol::Now;

use super::emphasis::Emphasis;
use crate::{Client, Conditions, Handoff, Sim, ms, users};

pub struct Stage {
    pub sim: Sim,
    pub emphasis: Emphasis,
    /// No new call or fault starts after this.
    pub end: Now,
    pub longest_fault: Duration,
    /// The longest pause between an actor's calls.
    pub think: Duration,
    /// Whether there are writes of several blocks, and renames of several chunks.
    pub heavy: bool,
    /// Whether some sessions have early views, and links have backlogs.
    pub early: bool,
    /// Whether sessions have limited credentials, which may be revoked, and the container a quota.
    pub guarded: bool,
    /// Users are numbered, and revoked in that order. The next few are at work.
    revoked: Cell<u32>,
    /// How a machine behaves without a fault. Slower ones leave longer moments for faults to hit.
    pub usual: Conditions,
    pub clients: RefCell<Vec<Client>>,
    pub tokens: RefCell<Vec<Handoff>>,
    pub views: RefCell<Vec<View>>,
    words: Cell<u32>,
    visits: RefCell<Vec<oneshot::Receiver<()>>>,
    /// Faults that wait to strike in the middle of a write.
    ambushes: RefCell<Vec<oneshot::Sender<Client>>>,
}

impl Stage {
    pub fn new(sim: &Sim, guarded: bool, emphasis: Emphasis) -> Self {
        let (clients, tokens, views, words, ambushes) = Default::default();
        let (sync, index) = (Duration::from_micros(sim.pick(&[700, 700, 5000, 30_000])), sim.a_while(ms(10)));
        let usual = Conditions { sync, index, ..Conditions::default() };
        let heavy =
            (sim.one_in(if emphasis.intact { 3 } else { 8 }) && !emphasis.eras) || emphasis.large_renames;
        let nodes = sim.world().nodes();
        nodes.into_iter().for_each(|node| sim.world().change(node, |conditions| *conditions = usual));
        let stretch = if sim.one_in(16) || emphasis.long { 4 } else { 1 };
        let (end, think) =
            (ms(sim.random(2500..6000)) * stretch, ms(sim.pick(&[150, 400, 400, 1000])) * stretch);
        let (end, think) =
            if emphasis.eras { (ms(sim.random(7000..16_000)), ms(1500)) } else { (end, think) };
        let longest_fault = ms(4000) * stretch;
        Self {
            sim: sim.clone(),
            emphasis,
            end: sim.now() + end,
            longest_fault,
            think,
            heavy,
            early: sim.one_in(3) || emphasis.early,
            guarded,
            revoked: Cell::default(),
            usual,
            clients,
            tokens,
            views,

            words,
            visits: RefCell::default(),
            ambushes,
        }
    }

    /// Waits a while for a client to be in the middle of a write.
    pub async fn ambush(&self) -> Option<Client> {
        let (trigger, triggered) = oneshot::channel();
        self.ambushes.borrow_mut().push(trigger);
        let client = self.sim.within(ms(500), triggered).await?.ok()?;
        self.sim.sleep(self.sim.a_while(ms(8) + self.usual.sync * 4)).await;
        Some(client)
    }

    /// Cutters and sessions' homes are the likeliest, or else a busy node and its partner.
    pub fn victim(&self, busy: Option<NodeId>) -> NodeId {
        let sim = &self.sim;
        let (role, nodes) = (sim.random(0..3), sim.world().nodes());
        let fits = |&node: &NodeId| match role {
            _ if let Some(busy) = busy => {
                node == NodeId { number: busy.number + u16::from(role == 0), ..busy }
            }
            0 => sim.world().node(node).is_some_and(|node| node.is_cutter()),
            1 => self.clients.borrow().iter().any(|client| client.home() == Some(node)),
            _ => true,
        };
        let fitting: Vec<_> = nodes.iter().copied().filter(fits).collect();
        sim.pick(if fitting.is_empty() { &nodes } else { &fitting })
    }

    pub fn begins_write(&self, client: &Client) {
        self.ambushes.take().into_iter().for_each(|trigger| _ = trigger.send(client.clone()));
    }

    /// Starts a task that outlasts the fault that called for it.
    pub fn spawn_visit(&self, visit: impl Future<Output = ()> + 'static) {
        let (done, ended) = oneshot::channel();
        self.visits.borrow_mut().push(ended);
        self.sim.spawn(visit.map(|()| _ = done.send(())));
    }

    pub async fn until_visits_end(&self) {
        join_all(self.visits.take()).await;
    }

    pub fn revoked_user(&self) -> Option<Principal> {
        Some(self.revoked.get())
            .filter(|&last| last > 0)
            .map(|last| users::limited(self.sim.random(1..=last).to_string()))
    }

    pub fn is_on(&self) -> bool {
        self.sim.now() < self.end
    }

    /// Credentials for a new session: now and then the last that were revoked.
    pub fn user(&self) -> Principal {
        if !self.guarded {
            return users::admin();
        }
        users::limited((self.revoked.get() + self.sim.random(0..4)).max(1).to_string())
    }

    pub fn revoke_a_user(&self) -> String {
        self.revoked.update(|last| last + 1);
        self.revoked.get().to_string()
    }

    pub fn is_revoked(&self, user: &Principal) -> bool {
        user.name.parse().is_ok_and(|number: u32| number <= self.revoked.get())
    }

    /// Bytes that no other write has.
    pub fn data(&self, words: usize) -> Bytes {
        self.words.set(self.words.get() + 1);
        let first = self.words.get();
        [&first.to_be_bytes()[..], &crate::noise(first.into(), 4 * (words - 1))].concat().into()
    }
}
