//! Leaves one fault in place for good, and requires steady progress of all that it does not cut off.

use std::time::Duration;

use plait_model::{NodeId, SiteId};
use plait_protocol::wire::peer::Channel;

use crate::{Crash, Fullness, Sim, World, ms};

/// The longest that a hand-off between all sites may take, once the cluster has adapted to the fault.
const STEADY: Duration = ms(5000);

/// The choice of [`strike`] that cuts off a site.
const CUT_OFF: u8 = 1;

type NodeFault = fn(&mut World, NodeId, &[NodeId]);

/// Each is given the victim and the rest of its site.
const OF_A_NODE: [(&str, NodeFault); 8] = [
    ("lasting: node down", |world, node, _| world.end_process(node, Crash::PowerLoss)),
    ("lasting: node paused", |world, node, _| world.set_paused(node, true)),
    ("lasting: node unheard", |world, node, rest| _ = world.cut_one_way(&[node], rest)),
    ("lasting: node deaf", |world, node, rest| _ = world.cut_one_way(rest, &[node])),
    ("lasting: node slow", |world, node, _| world.change(node, |it| it.step = ms(1500))),
    ("lasting: slow index", |world, node, _| world.change(node, |it| it.index = ms(8000))),
    ("lasting: slow syncs", |world, node, _| world.change(node, |it| it.sync = ms(8000))),
    ("lasting: full disk", |world, node, _| world.change(node, |it| it.fullness = Fullness::Wholly)),
];

pub async fn run(sim: &Sim) {
    sim.heal_everything();
    sim.rescue_sites().await;
    let mut sites = sim.world().sites();
    for &site in &sites {
        let began = sim.now();
        let restored = async || match sim.status_of(site).await? {
            status if status.publishing && status.index_complete && status.short_of_copies_bytes == 0 => {
                Ok(())
            }
            status => {
                if sim.retire_if_awaited(site, began).await {
                    sim.tend(site).await?;
                }
                Err(format!("{status:?}"))
            }
        };
        sim.insist("recovery", restored).await;
    }
    let (site, choice) = (sim.pick(&sites), sim.random(0..10));
    // A node that has started counts towards no majority until it has caught up.
    sim.sleep(ms(2000)).await;
    let victim = sim.any_node_of(site);
    let rest: Vec<_> = sim.world().nodes_of(site).into_iter().filter(|&node| node != victim).collect();
    let Some(fault) = strike(sim, choice, victim, &rest, &mut sites) else { return };
    sim.world().faults.count(fault);
    sim.world().note(format_args!("fault at {victim}: {fault}"));
    let beside = |other| if other == site { sim.pick(&rest) } else { sim.any_node_of(other) };
    let nodes: Vec<_> = sites.into_iter().map(beside).collect();
    sim.hand_around(&nodes).await;
    let began = sim.now();
    sim.hand_around(&nodes).await;
    require!(sim.now() < began + STEADY, "progress: a hand-off took {:?} with {fault}", sim.now() - began);
}

/// Removes from `sites` one that the fault cuts off.
fn strike(
    sim: &Sim,
    choice: u8,
    victim: NodeId,
    rest: &[NodeId],
    sites: &mut Vec<SiteId>,
) -> Option<&'static str> {
    let (name, fault) = sim.pick(&OF_A_NODE);
    let (peer, channel) = (
        sim.any_node_of(sim.pick(sites)),
        sim.pick(&[Channel::Control, Channel::Own { bulk: false }, Channel::Prompt, Channel::Bulk]),
    );
    let mut world = sim.world();
    let dispensable = world.can_do_without(victim);
    match choice {
        0 if sites.len() > 2 && peer.site != victim.site => {
            let [here, there] = [victim, peer].map(|node| world.nodes_of(node.site));
            world.cut(&here, &there);
            Some("lasting: link between two sites down")
        }
        CUT_OFF if sites.len() > 1 => {
            world.isolate(victim.site);
            sites.retain(|&site| site != victim.site);
            Some("lasting: site cut off")
        }
        2 if dispensable && peer != victim => {
            world.cut(&[victim], &[peer]);
            Some("lasting: link between two nodes down")
        }
        3 if dispensable => {
            world.crawl(victim, peer, channel, ms(8000));
            Some("lasting: crawling stream")
        }
        4 if sites.len() > 1 && dispensable => {
            let everyone = world.nodes();
            everyone.iter().for_each(|&node| world.end_process(node, Crash::PowerLoss));
            everyone.iter().filter(|&&node| node != victim).for_each(|&node| world.start(node));
            Some("lasting: all restart but one node")
        }
        5 if sites.len() > 2 => {
            let everyone = world.nodes();
            everyone.iter().for_each(|&node| world.end_process(node, Crash::PowerLoss));
            everyone.iter().filter(|node| node.site != victim.site).for_each(|&node| world.start(node));
            sites.retain(|&site| site != victim.site);
            Some("lasting: all restart but one site")
        }
        _ => dispensable.then(|| fault(&mut world, victim, rest)).map(|()| name),
    }
}
