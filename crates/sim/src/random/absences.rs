//! Runs in which machines stay away for long, and pairs of them write apart from their site. Each token of the site
//! must have those writes. At the end machines die one after another, and that must stop no token.

use std::collections::BTreeSet;

use futures::future::join_all;
use plait_model::{NodeId, SiteId};
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::round::ToVoter;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

use crate::{Client, Crash, Disk, Record, Shape, Sim, Trace, ms};

/// The first seed of such a run.
pub const ABSENT: u64 = 10_000_000_000;

const HERE: SiteId = SiteId(0);

struct Run {
    sim: Sim,
    nodes: Vec<NodeId>,
    /// The one node whose disk goes back, if any. No other reboots then.
    forgetful: Option<NodeId>,
    images: Vec<Option<Disk>>,
    split: Vec<u64>,
}

impl Run {
    fn stop(&mut self, node: NodeId) {
        let may_reboot = self.forgetful.is_none_or(|it| it == node);
        let crash = if may_reboot && self.sim.one_in(2) { Crash::PowerLoss } else { Crash::Kill };
        self.sim.world().end_process(node, crash);
        if self.forgetful == Some(node) && !self.sim.one_in(3) {
            let image = self.sim.pick(&self.images);
            self.sim.world().replace_disk(node, image);
        }
    }

    fn resume(&self, node: NodeId) {
        self.sim.world().start(node);
        self.sim.world().set_paused(node, false);
    }

    fn split_off(&mut self, some: &[NodeId]) {
        let others: Vec<_> = self.nodes.iter().copied().filter(|it| !some.contains(it)).collect();
        self.heal();
        self.split = self.sim.world().cut(some, &others).into();
    }

    fn heal(&mut self) {
        self.sim.world().heal(std::mem::take(&mut self.split));
    }

    fn running(&self) -> Vec<NodeId> {
        self.nodes.iter().copied().filter(|&it| self.sim.world().is_running(it)).collect()
    }

    /// No write is published when it returns.
    async fn write_at(&self, nodes: &[NodeId]) {
        let sim = &self.sim;
        let writers = join_all(nodes.iter().map(|&node| sim.within(ms(3000), sim.open(node)))).await;
        let unpublished =
            sim.world().lose(|_, _, it| matches!(it, Message::ToVoter(ToVoter::Propose { .. })));
        let write = async |writer: Client| {
            let path = format!("{}/{:?}", writer.beside, sim.now());
            // Without a majority, a session first waits for the time.
            if let Some(Ok(_)) = sim.within(ms(5000), writer.put(&path, "data")).await {
                sim.world().oracle.checks.count("writes beside absent nodes");
            }
            writer.kill();
        };
        join_all(writers.into_iter().flatten().flatten().map(write)).await;
        sim.world().heal([unpublished]);
    }

    /// Whether the site gave one.
    async fn check_token(&self, node: NodeId) -> bool {
        let Some(Ok(client)) = self.sim.within(ms(1500), self.sim.open(node)).await else { return false };
        let token = self.sim.within(ms(1500), client.site_token(ms(1500))).await.and_then(Result::ok);
        if let Some(token) = &token {
            let read = async { client.wait_for(token, ms(1000)).await.and(client.get("any").await) };
            self.sim.within(ms(1000), read).await;
        }
        client.kill();
        token.is_some()
    }

    /// Two or more write apart from the rest. Some then fail before they are heard.
    async fn hide_a_write(&mut self) {
        let (sim, running) = (self.sim.clone(), self.running());
        let stopped: Vec<_> = self.nodes.iter().copied().filter(|it| !running.contains(it)).collect();
        let mut some = BTreeSet::from([sim.pick(if stopped.is_empty() { &self.nodes } else { &stopped })]);
        some.extend(self.forgetful.filter(|_| !sim.one_in(3)));
        let size = if sim.one_in(2) { 2 } else { sim.random(2..self.nodes.len()) };
        while some.len() < size {
            some.insert(sim.pick(&self.nodes));
        }
        let some = Vec::from_iter(some);
        self.split_off(&some);
        some.iter().filter(|_| sim.one_in(3)).for_each(|&node| self.stop(node));
        // A node that hears of its exclusion holds back by itself.
        let is_mute = sim.one_in(2);
        let untold = sim.world().lose(move |_, _, it| is_mute && matches!(it, Message::Absences(_)));
        some.iter().for_each(|&node| self.resume(node));
        self.write_at(&some).await;
        sim.world().heal([untold]);
        for &node in some.iter().filter(|_| !sim.one_in(4)) {
            self.stop(node);
            if sim.one_in(3) {
                self.resume(node);
            }
        }
        self.heal();
    }

    async fn strike(&mut self) {
        let (sim, node) = (self.sim.clone(), self.sim.pick(&self.nodes));
        match sim.random(0..12) {
            0..2 => self.stop(node),
            2 => sim.world().set_paused(node, true),
            3..5 => self.resume(node),
            5 => {
                self.stop(node);
                self.resume(node);
            }
            6 => self.split_off(&[node, sim.pick(&self.nodes)]),
            7..9 => {
                self.heal();
                self.nodes.iter().for_each(|&node| self.resume(node));
                sim.sleep(ms(1500)).await;
                self.stop(node);
            }
            _ => self.hide_a_write().await,
        }
    }

    async fn lose_machines_in_turn(&self) {
        let sim = &self.sim;
        let topology = sim.world().topology.clone();
        let machine = |node| topology.member(node).map(|it| &it.machine);
        loop {
            let victim = machine(sim.pick(&self.running()));
            let (victims, left): (Vec<_>, Vec<_>) =
                self.running().iter().partition(|&&it| machine(it) == victim);
            if 2 * left.len() <= self.nodes.len() || left.iter().all(|&it| machine(it) == machine(left[0])) {
                return;
            }
            victims.into_iter().for_each(|node| sim.world().end_process(node, Crash::PowerLoss));
            sim.sleep(ms(2000)).await;
            let restarted = sim.pick(&left);
            let is_outvoted = 2 * (left.len() - 1) >= self.nodes.len();
            sim.world().end_process(restarted, if is_outvoted { Crash::PowerLoss } else { Crash::Kill });
            sim.world().start(restarted);
            sim.sleep(ms(2000)).await;
            self.write_at(&left).await;
            require!(self.check_token(sim.pick(&left)).await, "available: no token with {left:?} left");
            sim.world().oracle.checks.count("tokens beside dead machines");
        }
    }
}

pub fn run(seed: u64, trace: Trace) -> Record {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(!seed);
    let nodes = [3, 3, 4, 5, 5, 5, 6, 7][rng.random_range(0..8)];
    let nodes_per_machine = if nodes > 4 && rng.random_ratio(1, 5) { 2 } else { 1 };
    let shapes = [Shape { nodes_per_machine, ..Shape::of(nodes) }, Shape::of(2)];
    Sim::run(seed, &shapes, trace, async move |sim| {
        sim.world().note(format_args!("seed {seed}: {shapes:?}"));
        sim.sleep(ms(1500)).await;
        let nodes = sim.world().nodes_of(HERE);
        let forgetful = sim.one_in(2).then(|| sim.pick(&nodes));
        let mut run = Run { sim: sim.clone(), nodes, forgetful, images: vec![None], split: Vec::new() };
        for _ in 0..sim.random(4..12) {
            run.images.extend(forgetful.map(|node| Some(sim.world().image(node))));
            run.strike().await;
            sim.sleep(sim.pick(&[sim.a_while(ms(1000)), ms(1200)])).await;
            run.check_token(sim.pick(&run.nodes)).await;
        }
        sim.settle().await;
        sim.sleep(ms(2000)).await;
        run.lose_machines_in_turn().await;
    })
}
