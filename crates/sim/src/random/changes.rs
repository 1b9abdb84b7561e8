//! In some runs the operator changes the cluster, one step at a time, or a site is lost for good.

use plait_model::topology::MemberState;
use plait_model::{NodeId, SiteId};

use super::stage::Stage;
use crate::{Client, Crash, Shape, ms};

pub async fn run(stage: &Stage) {
    let sim = &stage.sim;
    let odds = if stage.emphasis.losses { 1 } else { sim.pick(&[1, 1000, 1000]) };
    sim.sleep(ms(sim.random(500..3000))).await;
    while stage.is_on() && sim.one_in(odds) {
        let node = stage.victim(None);
        change_cluster(stage, node).await;
        sim.sleep(sim.a_while(ms(3000))).await;
    }
}

async fn change_cluster(stage: &Stage, node: NodeId) {
    let sim = &stage.sim;
    let count = |name| sim.world().faults.count(name);
    let sites = sim.world().sites();
    let sites_ever = sim.world().topology.sites.len();
    let dispensable = sim.world().can_do_without(node) && !stage.emphasis.intact;
    let choice = if stage.emphasis.losses && sim.one_in(2) { 4 } else { sim.random(0..7) };
    match choice {
        0 => {
            count("node added");
            sim.add_node(node.site).await;
        }
        1 if dispensable => {
            count("dead node removed");
            sim.world().end_process(node, Crash::PowerLoss);
            sim.set_state(node, MemberState::Removed).await;
        }
        1 | 2 if dispensable => {
            count("node drained");
            let began = sim.now();
            if sim.drain(node).await {
                let world = sim.world();
                let last = world.only_on(node).filter(|_| !world.oracle.has_been_damaged_since(began));
                require_eq!(last, None, "status: {node} is drained, yet has the last copy");
            }
            count("drained node removed");
            sim.set_state(node, MemberState::Removed).await;
        }
        3 if sites.len() < 4 => {
            count("site added");
            sim.add_site(Shape::of(sim.random(2..=3))).await;
        }
        4 | 5 if sites.len() > 1 && sites.len() == sites_ever && !stage.emphasis.intact => {
            lose_site(stage, node.site).await
        }
        _ => {
            count("index resharded");
            sim.reshard(node.site, sim.pick(&[1, 2, 3, 4, 8])).await;
        }
    }
}

/// Destroys the site at the instant that a flush ends there: of a session at work, or of one that has read all.
pub async fn lose_site(stage: &Stage, site: SiteId) {
    let sim = &stage.sim;
    let is_there = |client: &&Client| client.home().is_some_and(|home| home.site == site);
    let at_work = stage.clients.borrow().iter().rfind(is_there).cloned().filter(|_| sim.one_in(2));
    let flush = async {
        let client = match at_work {
            Some(client) => client,
            None => {
                let client = sim.open(sim.any_node_of(site)).await?;
                client.list(&client.session.latest(), "", true).await?;
                client.put("last", "words").await?;
                client
            }
        };
        client.flush(ms(1500)).await
    };
    sim.within(ms(2500), flush).await;
    sim.world().faults.count("site destroyed");
    sim.world().destroy_site(site);
    if sim.one_in(2) && !stage.emphasis.eras {
        sim.retire(site).await;
    }
}
