//! Changes to whole sites, and giving up data.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use plait_model::status::{HeldBack, Status};
use plait_model::topology::{Lost, Site};
use plait_model::{LaneId, Ranges, Topology};
use plait_net::deploy::Deployment;

use super::cluster::{self, Cluster};
use super::{Confirm, proof};
use crate::commands::status::held_back;
use crate::show;

/// How long a site acknowledges nothing from the moment that it says what it holds, so that it is retired by then.
const PAUSE: Duration = Duration::from_secs(60);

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
    let site = find(&mut topology, name)?;
    let id = site.id;
    site.retired = true;
    topology.check().map_err(anyhow::Error::msg)?;
    let refusal = || format!("will not retire {name} without --force");
    if !confirm.yes {
        if !force {
            proof::retirement(&cluster, &cluster.inventory(id, None).await?).await.with_context(refusal)?;
        }
        confirm.ask(&format!("Retire {name}? Whatever only that site holds is lost."))?;
        cluster.reach().await?;
        cluster.agreed()?;
    }
    if force {
        cluster.change(topology).await?;
    } else {
        let (began, leaving) = (Instant::now(), cluster.inventory(id, Some(PAUSE)).await?);
        let proven = proof::retirement(&cluster, &leaving).await.and_then(|()| {
            ensure!(began.elapsed() < PAUSE / 2, "the sites took too long to answer");
            Ok(())
        });
        if proven.is_err() {
            // Failing that, the pause runs out.
            cluster.inventory(id, Some(Duration::ZERO)).await.ok();
        }
        proven.with_context(refusal)?;
        cluster.change(topology).await?;
    }
    show::line(format_args!("{name} is retired"))
}

/// What the sites list of the lane as missing, as gaps or as freed.
fn listed(statuses: &[Status], lane: LaneId, start: Option<u64>) -> Result<Ranges> {
    let freed = statuses.iter().flat_map(|status| &status.held_back).flat_map(|log| &log.lacks);
    let missing = statuses.iter().flat_map(|status| status.missing.iter().chain(&status.gaps)).chain(freed);
    let missing =
        missing.filter(|gap| gap.lane == lane.to_string() && start.is_none_or(|start| start == gap.from));
    let ranges: Ranges = missing.map(|gap| gap.from..gap.to).collect();
    ensure!(!ranges.is_empty(), "no site reports such a range of lane {lane} as missing; see `plait status`");
    Ok(ranges)
}

pub async fn declare_lost(
    mut cluster: Cluster,
    lane: LaneId,
    start: Option<u64>,
    force: bool,
    confirm: &Confirm,
) -> Result<()> {
    let (mut topology, statuses, name) = (cluster.agreed()?, cluster.statuses().await?, lane.to_string());
    let ranges = listed(&statuses, lane, start)?;
    let author = topology.node_name(lane.author());
    for range in ranges.iter() {
        show::line(format_args!("a site finds no copy of {range:?} of lane {lane}, which {author} wrote"))?;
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
        "Declare {} lost? Reads, flushes and sessions that need it will fail.",
        ByteSize(ranges.bytes())
    ))?;
    if !confirm.yes {
        cluster.reach().await?;
        cluster.agreed()?;
    }
    let lost = proof::loss(&cluster, ranges.iter().map(|range| (lane, range)).collect(), force).await?;
    topology.lost.extend(lost.iter().map(|(lane, range)| Lost { lane, range }));
    cluster.change(topology).await?;
    if lost.of(lane).bytes() < ranges.bytes() {
        show::line("some node has a copy of a part of that, which stays")?;
    }
    show::line(format_args!("declared {} of lane {lane} lost", proof::size(&lost)))
}
