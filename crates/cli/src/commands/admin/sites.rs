//! Changes to whole sites, and giving up data.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use plait_model::status::HeldBack;
use plait_model::topology::{Lost, Site};
use plait_model::{LaneId, Ranges, Topology};
use plait_net::deploy::Deployment;

use super::Confirm;
use super::cluster::{self, Cluster};
use crate::commands::status::held_back;
use crate::show;

pub fn find<'a>(topology: &'a mut Topology, name: &str) -> Result<&'a mut Site> {
    let site = topology.sites.iter_mut().find(|site| site.name == name);
    site.filter(|site| !site.retired).with_context(|| format!("there is no site {name:?}, or it is retired"))
}

pub async fn set_shards(cluster: &mut Cluster, name: &str, count: u16) -> Result<()> {
    let mut topology = cluster.agreed()?;
    find(&mut topology, name)?.shards = count;
    cluster.change(topology).await?;
    show::line(format_args!("{name} is splitting its index {count} ways"))
}

pub async fn vouch(dir: &Path, name: &str) -> Result<()> {
    let mut topology = Deployment::open(dir)?.topology().clone();
    let session = cluster::connect(dir, find(&mut topology, name)?).await?;
    session.vouch().await.with_context(|| format!("{name} needs a majority of its nodes to give views"))?;
    show::line(format_args!("{name} gives views"))
}

pub async fn retire(mut cluster: Cluster, name: &str, force: bool, confirm: &Confirm) -> Result<()> {
    let mut topology = cluster.agreed()?;
    find(&mut topology, name)?.retired = true;
    topology.check().map_err(anyhow::Error::msg)?;
    if !force && cluster.session(name).is_ok() {
        let unflushed = cluster.status(name).await?.unflushed_bytes;
        ensure!(
            unflushed == 0,
            "{name} has {} that no other site has: stop its writers and let it catch up, or pass --force",
            ByteSize(unflushed)
        );
    }
    confirm.ask(&format!("Retire {name}? Whatever only that site holds is lost."))?;
    cluster.change(topology).await?;
    show::line(format_args!("{name} is retired"))
}

pub async fn declare_lost(
    mut cluster: Cluster,
    lane: LaneId,
    start: Option<u64>,
    confirm: &Confirm,
) -> Result<()> {
    let (mut topology, statuses, name) = (cluster.agreed()?, cluster.statuses().await?, lane.to_string());
    let freed = statuses.iter().flat_map(|status| &status.held_back).flat_map(|log| &log.lacks);
    let missing = statuses.iter().flat_map(|status| status.missing.iter().chain(&status.gaps)).chain(freed);
    let missing = missing.filter(|gap| gap.lane == name && start.is_none_or(|start| start == gap.from));
    let ranges: Ranges = missing.map(|gap| gap.from..gap.to).collect();
    ensure!(!ranges.is_empty(), "no site reports such a range of lane {lane} as missing; see `plait status`");

    let author = topology.node_name(lane.author());
    for range in ranges.iter() {
        show::line(format_args!("no live node holds {range:?} of lane {lane}, which {author} wrote"))?;
        topology.lost.push(Lost { lane, range });
    }
    for status in &statuses {
        let down = status.nodes.iter().filter(|node| !node.up).map(|node| &node.name);
        for absent in down.chain(status.links.iter().filter(|link| !link.reachable).map(|link| &link.site)) {
            show::line(format_args!("{} does not hear {absent}, which may still hold a copy", status.site))?;
        }
        let waits = |log: &&HeldBack| {
            log.waits_for
                .iter()
                .map(|it| &it.lane)
                .chain(log.lacks.iter().map(|it| &it.lane))
                .any(|it| *it == name)
        };
        match status.held_back.iter().filter(waits).count() {
            0 => show::line(format_args!("no log at {} waits for this lane", status.site))?,
            count => show::line(format_args!(
                "{count} logs at {} wait for this lane, and would appear without what they read from it:\n{}",
                status.site,
                held_back(status.held_back.iter().filter(waits))
            ))?,
        }
    }
    confirm.ask(&format!(
        "Declare {} lost? Reads and flushes that need it will fail.",
        ByteSize(ranges.bytes())
    ))?;
    cluster.change(topology).await?;
    show::line(format_args!("declared {} of lane {lane} lost", ByteSize(ranges.bytes())))
}
