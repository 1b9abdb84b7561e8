//! Long runs of a few eras. Each begins with restarts and restores at several sites at once, and has its own
//! partition, dead nodes and wrong clocks. It lasts long enough for the floor to move, or nearly so.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use plait_model::{NodeId, SiteId};

use super::changes::lose_site;
use super::nemesis::step_clock;
use super::probe;
use super::stage::Stage;
use crate::{Crash, Disk, ms};

#[derive(Clone, Copy, PartialEq)]
enum Upheaval {
    None,
    PowerCut,
    RollingRestart,
    /// The nodes that take part get the disks of one earlier moment.
    Restore,
    /// Each gets its own, an empty one, or that of any earlier moment.
    Muddle,
}

use Upheaval::*;

type Backup = BTreeMap<NodeId, Disk>;

pub async fn run(stage: &Stage) {
    let sim = &stage.sim;
    let mut upheavals = vec![None, None, PowerCut, Restore];
    upheavals.extend((0..3).map(|_| sim.pick(&[None, PowerCut, RollingRestart, Restore, Muddle])));
    upheavals.retain(|it| !(stage.emphasis.intact && matches!(it, Restore | Muddle)));
    let (mut backups, mut dead, mut partition) = (Vec::new(), BTreeSet::new(), Vec::new());
    let (has_deaths, has_wrong_clocks) = (!sim.one_in(3), !sim.one_in(3));
    while stage.is_on() {
        let lasting = ms(sim.random(2000..5000));
        let before_its_end = lasting.mul_f64(sim.random(0.0..1.0));
        sim.sleep(lasting - before_its_end).await;
        let nodes = sim.world().nodes();
        backups.push(nodes.into_iter().map(|node| (node, sim.world().back_up(node))).collect());
        sim.sleep(before_its_end).await;

        let sites = sim.world().sites();
        let may_lose_one = !stage.emphasis.intact && sites.len() == sim.world().topology.sites.len();
        if backups.len() > 2 && may_lose_one && sim.one_in(2) {
            lose_site(stage, sim.pick(&sites)).await;
        }
        sim.world().faults.count("new era");
        sim.world().heal(std::mem::take(&mut partition));
        let sites = sim.world().sites();
        if !sim.one_in(3) {
            let site = sim.pick(&sites);
            partition.extend(sim.world().isolate(site));
        }
        let mut restarts = Vec::new();
        for site in sites {
            let upheaval = sim.pick(&upheavals);
            if upheaval != None && sim.one_in(2) {
                dead.retain(|node: &NodeId| node.site != site);
                dead.extend(has_deaths.then(|| sim.any_node_of(site)).filter(|_| !sim.one_in(3)));
            }
            let mut nodes = sim.world().nodes_of(site);
            nodes
                .iter()
                .filter(|node| dead.contains(node))
                .for_each(|&node| sim.world().end_process(node, Crash::Kill));
            nodes.retain(|node| !dead.contains(node));
            if upheaval != None && has_wrong_clocks && sim.one_in(2) {
                step_clock(stage, &nodes);
            }
            restarts.push((site, nodes, upheaval));
        }
        join_all(
            restarts.into_iter().map(|(site, nodes, upheaval)| shake(stage, site, nodes, upheaval, &backups)),
        )
        .await;
    }
    sim.sleep(ms(sim.random(0..3000))).await;
    sim.heal_everything();
}

async fn shake(stage: &Stage, site: SiteId, nodes: Vec<NodeId>, upheaval: Upheaval, backups: &[Backup]) {
    let sim = &stage.sim;
    let any_backup = || &backups[sim.random(0..backups.len())];
    let backup = any_backup();
    for &node in &nodes {
        match upheaval {
            None => return,
            RollingRestart => {
                sim.world().end_process(node, Crash::Kill);
                sim.world().start(node);
                sim.sleep(ms(sim.random(200..800))).await;
            }
            Restore => sim.world().replace_disk(node, backup.get(&node).cloned()),
            Muddle if !sim.one_in(3) => {
                let disk = any_backup().get(&node).filter(|_| !sim.one_in(4)).cloned();
                sim.world().replace_disk(node, disk);
            }
            PowerCut | Muddle => sim.world().end_process(node, Crash::PowerLoss),
        }
    }
    sim.sleep(sim.a_while(ms(1000))).await;
    sim.world().note(format_args!("{site:?} is back"));
    nodes.iter().for_each(|&node| sim.world().start(node));
    if matches!(upheaval, Restore | Muddle) {
        probe::begin(stage, sim.pick(&nodes));
    }
    if sim.one_in(3) {
        sim.world().faults.count("site vouched for, rightly or not");
        sim.sleep(ms(300)).await;
        sim.vouch(site).await;
    }
}
