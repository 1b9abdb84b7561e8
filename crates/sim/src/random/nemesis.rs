//! Injects faults at random, several at once, within the fault model of docs/internals/testing.md.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join, join_all};
use plait_model::NodeId;
use plait_protocol::wire::peer::Channel;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

use super::stage::Stage;
use super::{changes, probe};
use crate::{Conditions, Crash, Fullness, Scope, ms};

const HOUR: i64 = 3_600_000_000_000;

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Kill,
    PowerLoss,
    SitePowerLoss,
    Pause,
    SlowNode,
    SlowDisk,
    SlowIndex,
    FullDisk,
    FullSite,
    FailedSync,
    EmptyDisk,
    OlderDisk,
    DiskReturns,
    OlderDisks,
    FlippedBits,
    DamagedIndex,
    Split,
    OneWay,
    NodeLink,
    Resets,
    CrawlingStream,
    StoppedWriter,
    KilledWriter,
    ClientReset,
    Clock,
    SiteCutOff,
    WanLink,
    WanOneWay,
    WanResets,
    ThinWan,
    Strained,
}

use Fault::*;

/// Those from [`Clock`] on must not make a local call fail.
const FAULTS: [(Fault, &str); 31] = [
    (Kill, "node killed"),
    (PowerLoss, "power loss of a machine"),
    (SitePowerLoss, "power loss of a site"),
    (Pause, "node paused"),
    (SlowNode, "node slowed"),
    (SlowDisk, "slow syncs"),
    (SlowIndex, "slow index"),
    (FullDisk, "full disk"),
    (FullSite, "full site"),
    (FailedSync, "failed sync"),
    (EmptyDisk, "empty disk"),
    (OlderDisk, "older disk"),
    (DiskReturns, "disk replaced, and put back later"),
    (OlderDisks, "older disks at many nodes"),
    (FlippedBits, "flipped bits"),
    (DamagedIndex, "damaged index"),
    (Split, "split inside a site"),
    (OneWay, "one-way fault inside a site"),
    (NodeLink, "link between two nodes down"),
    (Resets, "connection resets inside a site"),
    (CrawlingStream, "crawling stream"),
    (StoppedWriter, "writer stopped"),
    (KilledWriter, "writer killed"),
    (ClientReset, "client's connection reset"),
    (Clock, "clock stepped"),
    (SiteCutOff, "site cut off"),
    (WanLink, "link between two sites down"),
    (WanOneWay, "one-way fault between sites"),
    (WanResets, "connection resets between sites"),
    (ThinWan, "thin links between sites"),
    (Strained, "machines unevenly strained"),
];

fn is_local(fault: Fault) -> bool {
    (fault as u8) < Clock as u8
}

fn strikes_several(fault: Fault) -> bool {
    matches!(fault, SitePowerLoss | FullSite | OlderDisks | Resets)
}

fn harms_a_disk(fault: Fault) -> bool {
    matches!(fault, EmptyDisk | OlderDisk | DiskReturns | OlderDisks | FlippedBits)
}

/// Each run draws from a few kinds of fault only, so that rare ones meet each other.
pub async fn run(stage: &Stage) {
    let sim = &stage.sim;
    let (only_remote, odds) = (sim.one_in(8), sim.pick(&[2, 4, 8]));
    let chosen = |&(fault, _): &(Fault, _)| if only_remote { !is_local(fault) } else { sim.one_in(odds) };
    let mut mix: Vec<_> = FAULTS.into_iter().filter(chosen).collect();
    mix.retain(|&(fault, _)| !(stage.emphasis.lone && strikes_several(fault)));
    mix.retain(|&(fault, _)| !(stage.emphasis.intact && harms_a_disk(fault)));
    let victims = RefCell::new(BTreeMap::new());
    let nodes = sim.world().nodes();
    for node in nodes.into_iter().filter(|_| mix.iter().any(|&(fault, _)| fault == Clock) && sim.one_in(3)) {
        step_clock(stage, &[node]);
    }
    let inject = async |_| {
        sim.sleep(ms(sim.random(0..1500))).await;
        while stage.is_on() && !mix.is_empty() {
            let writer = if sim.one_in(2) { stage.ambush().await } else { None };
            let ((fault, name), node) =
                (sim.pick(&mix), stage.victim(writer.and_then(|writer| writer.home())));
            let first = *victims.borrow_mut().entry(node.site).or_insert(node);
            let node = if stage.emphasis.lone { first } else { node };
            sim.world().faults.count(name);
            sim.world().note(format_args!("fault at {node}: {name}"));
            strike(stage, fault, node).await;
            sim.sleep(sim.a_while(ms(1500))).await;
        }
    };
    sim.world().faults_until = stage.end + stage.longest_fault + ms(2500);
    join(join_all((0..sim.random(1..=4)).map(inject)), changes::run(stage)).await;
    sim.world().faults_until = ms(0);
}

pub fn step_clock(stage: &Stage, nodes: &[NodeId]) {
    let skew = stage.sim.random(-5 * HOUR..5 * HOUR) >> stage.sim.pick(&[0, 0, 12]);
    nodes.iter().for_each(|&node| stage.sim.world().change(node, |conditions| conditions.skew = skew));
}

async fn strike(stage: &Stage, fault: Fault, node: NodeId) {
    let sim = &stage.sim;
    let lasting = sim.pick(&[sim.a_while(ms(1500)), stage.longest_fault.mul_f64(sim.random(0.1..1.0))]);
    let site = sim.world().nodes_of(node.site);
    let crash = async |nodes: &[NodeId], crash| {
        nodes.iter().for_each(|&node| sim.world().end_process(node, crash));
        join_all(nodes.iter().map(async |&node| {
            sim.sleep(lasting.mul_f64(sim.random(0.3..1.0))).await;
            sim.world().start(node);
        }))
        .await;
    };
    let suffer = async |nodes: &[NodeId], set: &dyn Fn(&mut Conditions, Conditions), to| {
        nodes.iter().for_each(|&node| sim.world().change(node, |conditions| set(conditions, to)));
        sim.sleep(lasting).await;
        nodes.iter().for_each(|&node| sim.world().relieve(node, |conditions| set(conditions, stage.usual)));
    };
    let bad = Conditions {
        step: sim.a_while(ms(400)),
        sync: sim.a_while(ms(4000)),
        index: sim.a_while(ms(2000)),
        fullness: sim.pick(&[Fullness::Nearly, Fullness::Wholly]),
        ..Conditions::default()
    };
    let power_loss = sim.pick(&[Crash::PowerLoss, Crash::TornWrites]);
    match fault {
        Kill => crash(&[node], Crash::Kill).await,
        PowerLoss => {
            let topology = sim.world().topology.clone();
            let machine = |node| topology.member(node).map(|member| &member.machine);
            let beside: Vec<_> =
                site.iter().copied().filter(|&other| machine(other) == machine(node)).collect();
            crash(&beside, power_loss).await
        }
        SitePowerLoss => crash(&site, power_loss).await,
        Pause => {
            sim.world().set_paused(node, true);
            sim.sleep(lasting).await;
            sim.world().set_paused(node, false);
        }
        SlowNode => suffer(&[node], &|it, to| it.step = to.step, bad).await,
        SlowDisk => suffer(&[node], &|it, to| it.sync = to.sync, bad).await,
        SlowIndex => suffer(&[node], &|it, to| it.index = to.index, bad).await,
        FullDisk => suffer(&[node], &|it, to| it.fullness = to.fullness, bad).await,
        FullSite => suffer(&site, &|it, to| it.fullness = to.fullness, bad).await,
        FailedSync => {
            sim.world().fail_sync(node);
            crash(&[node], Crash::Kill).await
        }
        EmptyDisk | OlderDisk => {
            let older = (fault == OlderDisk).then(|| sim.world().image(node));
            sim.sleep(older.as_ref().map_or(ms(0), |_| sim.a_while(ms(2000)))).await;
            sim.world().replace_disk(node, older);
            crash(&[node], Crash::PowerLoss).await;
            probe::begin(stage, node)
        }
        DiskReturns => {
            let taken_out = sim.world().back_up(node);
            for (disk, stays) in [(None, ms(sim.random(1500..5000))), (Some(taken_out), ms(0))] {
                sim.world().replace_disk(node, disk);
                sim.world().start(node);
                sim.sleep(stays).await;
            }
        }
        OlderDisks => roll_back(stage, node, lasting).await,
        FlippedBits => (0..sim.random(1..6)).for_each(|_| _ = sim.world().damage_a_batch(node)),
        DamagedIndex => sim.world().damage_index(node),
        Clock => step_clock(stage, &[node]),
        StoppedWriter | KilledWriter | ClientReset => {
            let is_there = |client: &&crate::Client| client.home() == Some(node);
            let Some(client) = stage.clients.borrow().iter().rfind(is_there).cloned() else { return };
            match fault {
                StoppedWriter => client.stop_for(lasting),
                KilledWriter => return client.kill(),
                _ => return client.reset(),
            }
            sim.sleep(lasting).await;
        }
        CrawlingStream => {
            let nodes = sim.world().nodes();
            let to = sim.pick(if sim.one_in(2) { &site } else { &nodes });
            let (channel, delay) = (
                sim.pick(&[Channel::Control, Channel::Own { bulk: false }, Channel::Prompt, Channel::Bulk]),
                sim.a_while(ms(2000)),
            );
            sim.world().crawl(node, to, channel, delay);
            sim.sleep(lasting).await;
            sim.world().crawl(node, to, channel, ms(0));
        }
        Strained => {
            for node in site {
                let busy = sim.pick(&[0.1, 0.1, 0.7, 1.0]);
                sim.world().report_strain(node, busy);
            }
        }
        ThinWan => {
            sim.world().set_wan_speed(if stage.heavy { 1 << 20 } else { 20 << 10 });
            sim.sleep(lasting).await;
            sim.world().set_wan_speed(16 << 20);
        }
        _ => {
            let faults = break_network(stage, fault, node, &site);
            sim.sleep(lasting).await;
            sim.world().heal(faults);
        }
    }
}

/// Gives some or all nodes, of a site or of the cluster, the disks that they had some seconds before. Their
/// clocks may be wrong then, and the site cut off.
async fn roll_back(stage: &Stage, node: NodeId, lasting: Duration) {
    let sim = &stage.sim;
    let (odds, everywhere) = (sim.pick(&[1, 1, 2]), sim.one_in(4));
    let mut nodes = sim.world().nodes();
    nodes.retain(|other| (everywhere || other.site == node.site) && sim.one_in(odds));
    let disks: Vec<_> = nodes.iter().map(|&node| sim.world().back_up(node)).collect();
    sim.sleep(ms(sim.random(500..4000))).await;
    let apart = sim.one_in(2).then(|| sim.world().isolate(node.site));
    if sim.one_in(2) {
        step_clock(stage, &nodes);
    }
    nodes.iter().zip(disks).for_each(|(&node, disk)| sim.world().replace_disk(node, Some(disk)));
    nodes.iter().for_each(|&node| sim.world().start(node));
    probe::begin(stage, node);
    sim.sleep(ms(2000) + lasting).await;
    sim.world().heal(apart.into_iter().flatten());
}

fn break_network(stage: &Stage, fault: Fault, node: NodeId, site: &[NodeId]) -> Vec<u64> {
    let sim = &stage.sim;
    let (some, others): (Vec<_>, Vec<_>) =
        site.iter().partition(|&&other| other == node || (!stage.emphasis.lone && sim.one_in(4)));
    let sites = sim.world().sites();
    let far = Some(sim.pick(&sites)).filter(|&far| far != node.site);
    let (peer, flipped, odds) = (sim.pick(site), sim.one_in(2), sim.pick(&[3, 10, 50]));
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(sim.random(0..u64::MAX));
    let mut world = sim.world();
    let far = far.map(|far| world.nodes_of(far)).unwrap_or_default();
    match fault {
        Split => world.cut(&some, &others).into(),
        OneWay if flipped => vec![world.cut_one_way(&others, &some)],
        OneWay => vec![world.cut_one_way(&some, &others)],
        NodeLink if peer != node => world.cut(&[node], &[peer]).into(),
        SiteCutOff => world.isolate(node.site).into(),
        WanLink => world.cut(site, &far).into(),
        WanOneWay => vec![world.cut_one_way(site, &far)],
        Resets | WanResets => vec![world.lose_in(
            if fault == Resets { Scope::Inside(node.site) } else { Scope::BetweenSites },
            move |from, to, _| {
                from.site == node.site
                    && (to.site == from.site) == (fault == Resets)
                    && rng.random_ratio(1, odds)
            },
        )],
        _ => Vec::new(),
    }
}
