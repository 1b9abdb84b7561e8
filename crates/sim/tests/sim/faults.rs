//! Faults that many scripts share.

use plait_model::{LaneId, NodeId, SiteId};
use plait_protocol::wire::peer::Message;
use plait_sim::{Disk, Fullness, Sim};

/// Keeps these lanes from leaving any site.
pub fn stop_shipping(sim: &Sim, stopped: impl Fn(LaneId) -> bool + 'static) -> u64 {
    sim.world().lose(move |from, to, message| {
        from.site != to.site && matches!(message, Message::Shipped { run, .. } if stopped(run.lane))
    })
}

/// Like [`stop_shipping`], and repair cannot copy them inside a site either.
pub fn stop_pulling(sim: &Sim, stopped: impl Fn(LaneId) -> bool + 'static) -> u64 {
    sim.world()
        .lose(move |_, _, message| matches!(message, Message::Shipped { run, .. } if stopped(run.lane)))
}

/// Nobody tells a starting node that its last batches were never sealed, so it keeps them.
pub fn keep_tails(sim: &Sim) {
    sim.world().lose(|_, _, message| matches!(message, Message::Tails(_)));
}

/// Gives the node an older disk, or an empty one.
pub fn restart_with(sim: &Sim, node: NodeId, disk: Option<Disk>) {
    sim.world().replace_disk(node, disk);
    sim.world().start(node);
}

pub fn back_up(sim: &Sim, site: u8) -> Vec<(NodeId, Disk)> {
    let nodes = sim.world().nodes_of(SiteId(site));
    nodes.into_iter().map(|node| (node, sim.world().back_up(node))).collect()
}

pub fn restore(sim: &Sim, disks: Vec<(NodeId, Disk)>) {
    disks.into_iter().for_each(|(node, disk)| restart_with(sim, node, Some(disk)));
}

pub fn wipe(sim: &Sim, site: u8) {
    let nodes = sim.world().nodes_of(SiteId(site));
    nodes.iter().for_each(|&node| sim.world().replace_disk(node, None));
    nodes.iter().for_each(|&node| sim.world().start(node));
}

pub fn fill(sim: &Sim, site: u8, fullness: Fullness) {
    let nodes = sim.world().nodes_of(SiteId(site));
    for node in nodes {
        sim.world().change(node, |it| it.fullness = fullness);
        sim.world().report_space(node);
    }
}

pub fn set_clocks(sim: &Sim, site: u8, hours: i64) {
    let nodes = sim.world().nodes_of(SiteId(site));
    nodes.into_iter().for_each(|node| sim.world().change(node, |it| it.skew = hours * 3_600_000_000_000));
}
