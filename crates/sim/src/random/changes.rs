//! In some runs the operator changes the cluster, one step at a time, or a site is lost for good.

use plait_model::topology::MemberState;
use plait_model::{NodeId, SiteId};

use super::stage::Stage;
use crate::{Crash, Shape, ms};

pub async fn run(stage: &Stage) {
    let sim = &stage.sim;
    let odds = if stage.emphasis.losses { 1 } else { sim.pick(&[1, 1000, 1000]) };
    sim.sleep(ms(sim.random(500..3000))).await;
    while stage.is_on() && sim.one_in(odds) {
        let node = stage.victim(None);
        stage.troubling(node.site, change_cluster(stage, node)).await;
        sim.sleep(sim.a_while(ms(3000))).await;
    }
}

async fn change_cluster(stage: &Stage, node: NodeId) {
    let sim = &stage.sim;
    let count = |name| sim.world().faults.count(name);
    let sites = sim.world().sites();
    let sites_ever = sim.world().topology.sites.len();
    let dispensable = sim.world().can_do_without(node);
    let choice = if stage.emphasis.losses && sim.one_in(2) { 4 } else { sim.random(0..7) };
    match choice {
        0 => {
            count("node added");
            sim.add_node(node.site).await;
        }
        1 if dispensable && sim.world().can_lose_disk(node) => {
            count("dead node removed");
            sim.world().end_process(node, Crash::PowerLoss);
            sim.set_state(node, MemberState::Removed).await;
        }
        1 | 2 if dispensable => {
            count("node drained");
            sim.drain(node).await;
            if sim.world().can_spare(&[node]) {
                count("drained node removed");
                sim.set_state(node, MemberState::Removed).await;
            } else {
                sim.set_state(node, MemberState::Active).await;
            }
        }
        3 if sites.len() < 4 => {
            count("site added");
            let added = SiteId(sites_ever as u8);
            stage.troubling(added, sim.add_site(Shape::of(sim.random(2..=3)))).await;
        }
        4 | 5 if sites.len() > 1 && sites.len() == sites_ever => lose_site(stage, node.site).await,
        _ => {
            count("index resharded");
            sim.reshard(node.site, sim.random(1..=4)).await;
        }
    }
}

/// Destroys the site at the instant that a flush returns there.
async fn lose_site(stage: &Stage, site: SiteId) {
    let sim = &stage.sim;
    let client =
        stage.clients.borrow().iter().rfind(|it| it.home().is_some_and(|home| home.site == site)).cloned();
    if let Some(client) = client {
        _ = client.flush(ms(1000)).await;
    }
    let nodes = sim.world().nodes_of(site);
    if sim.world().can_spare(&nodes) {
        sim.world().faults.count("site destroyed");
        sim.world().destroy_site(site);
        if sim.one_in(2) {
            sim.retire(site).await;
        }
    }
}
