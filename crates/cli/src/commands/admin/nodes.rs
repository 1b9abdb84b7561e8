//! Draining and removing nodes, and waiting for a site to restore its copies.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use futures::future::try_join_all;
use indicatif::ProgressBar;
use plait_client::{Error, Session};
use plait_model::status::Status;
use plait_model::topology::{MemberState, Site};
use plait_model::{Cut, NodeId, SiteId, Topology};

use super::cluster::Cluster;
use super::zone::Zone;
use super::{Confirm, Wait, leftovers, proof};
use crate::show;

const POLL: Duration = Duration::from_millis(500);
/// A site must look settled in this many polls running, since nodes learn of a change one by one.
const STEADY_POLLS: u32 = 3;
const SETTLED: &str = "all data has its copies, and the index is complete";

/// A node that takes part, and its site.
fn find(topology: &Topology, name: &str) -> Result<(NodeId, Site)> {
    let id = topology
        .node_named(name)
        .with_context(|| format!("there is no node {name:?}; nodes are named SITE-K"))?;
    ensure!(topology.member(id).is_some(), "{name} has left the cluster for good");
    Ok((id, topology.site(id.site).expect("the node has a site").clone()))
}

pub async fn set_state(cluster: &mut Cluster, name: &str, state: MemberState) -> Result<()> {
    let mut topology = cluster.agreed()?;
    let (id, _) = find(&topology, name)?;
    let members =
        topology.sites.iter_mut().filter(|site| site.id == id.site).flat_map(|site| &mut site.nodes);
    members.filter(|member| member.number == id.number).for_each(|member| member.state = state);
    cluster.change(topology).await?;
    show::line(match state {
        MemberState::Active => format!("{name} is active"),
        MemberState::Draining => format!("{name} is draining"),
        MemberState::Removed => format!("{name} is removed; stop its process and delete its folder"),
    })
}

pub async fn drain(mut cluster: Cluster, name: &str, wait: &Wait) -> Result<()> {
    set_state(&mut cluster, name, MemberState::Draining).await?;
    if !wait.wait {
        return Ok(());
    }
    let (node, site) = find(cluster.written(), name)?;
    let (main, zones) = (cluster.main(), leftovers::zones_of(&cluster, &site, node).await?);
    await_zones(cluster, &zones, Some(&site.name), wait).await?;
    leftovers::check_node(&main, &site, node)
        .await
        .with_context(|| format!("{name} cannot be removed yet"))?;
    show::line(SETTLED)
}

pub async fn remove(mut cluster: Cluster, name: &str, force: bool, confirm: &Confirm) -> Result<()> {
    let (node, site) = find(&cluster.agreed()?, name)?;
    let refusal = || format!("will not remove {name} without --force");
    let zones = match force {
        true => Vec::new(),
        false => leftovers::zones_of(&cluster, &site, node).await.with_context(refusal)?,
    };
    let is_dispensable = async || {
        for zone in &zones {
            zone.blame(check_dispensable(zone, &site.name, name).await)?;
        }
        anyhow::Ok(())
    };
    is_dispensable().await.with_context(refusal)?;
    confirm.ask(&format!("Remove {name}?"))?;
    if !force {
        is_dispensable().await.with_context(refusal)?;
        leftovers::check_node(&cluster.main(), &site, node).await.with_context(refusal)?;
        for zone in &zones {
            let node = NodeId { site: zone.site(&site.name)?.id, ..node };
            zone.blame(proof::removal(zone, node).await).with_context(refusal)?;
        }
    }
    set_state(&mut cluster, name, MemberState::Removed).await
}

async fn check_dispensable(zone: &Zone, site: &str, name: &str) -> Result<()> {
    let mut status = zone.status(zone.site(site)?).await?;
    // Old copies lack for good what was on its way to them.
    status.missing.retain(|gap| zone.departure.is_none() || !gap.unpublished);
    let node = status.nodes.iter().find(|node| node.name == name).context("its site does not know it yet")?;
    match (node.up, node.state, unsettled(&status, zone.cluster.version)) {
        (false, ..) if status.missing.is_empty() => Ok(()),
        (false, ..) => {
            bail!("it is down, and may hold the only copy of what `plait status` shows as missing")
        }
        (true, MemberState::Draining, None) => Ok(()),
        (true, MemberState::Draining, Some(reason)) => bail!("it is still draining: {reason}"),
        (true, ..) => bail!("it is up and not drained; run `plait admin drain --wait` first"),
    }
}

/// What the site has yet to do for the topology's `version`.
fn unsettled(status: &Status, version: u64) -> Option<String> {
    if status.topology_version < version {
        Some(format!("{} still runs version {}", status.site, status.topology_version))
    } else if let Some(waiting) = status.waiting {
        Some(format!("{} gives no views: {waiting}", status.site))
    } else if !status.hiding.is_empty() {
        Some(format!("{} may hold the only copy of an acknowledged write", status.hiding.join(", ")))
    } else if !status.publishing {
        Some(format!("{} publishes no cuts", status.site))
    } else if status.short_of_copies_bytes > 0 {
        Some(format!("{} is short of copies at {}", ByteSize(status.short_of_copies_bytes), status.site))
    } else {
        (!status.index_complete).then(|| format!("{} is building index replicas", status.site))
    }
}

/// If asked to, waits for one site or for all. The directory is unlocked meanwhile.
pub async fn settle(cluster: Cluster, only: Option<&str>, wait: &Wait) -> Result<()> {
    let zones = if wait.wait { cluster.zones(only).await } else { Vec::new() };
    settle_zones(cluster, zones, only, wait).await
}

pub async fn settle_zones(cluster: Cluster, zones: Vec<Zone>, only: Option<&str>, wait: &Wait) -> Result<()> {
    if !wait.wait {
        return Ok(());
    }
    await_zones(cluster, &zones, only, wait).await?;
    show::line(SETTLED)
}

async fn await_zones(cluster: Cluster, zones: &[Zone], only: Option<&str>, wait: &Wait) -> Result<()> {
    drop(cluster);
    try_join_all(zones.iter().map(async |zone| zone.blame(await_copies(zone, only, wait).await)))
        .await
        .map(drop)
}

pub async fn await_copies(zone: &Zone, only: Option<&str>, wait: &Wait) -> Result<()> {
    let version = zone.cluster.version;
    let sites = zone.topology.live_sites().filter(|site| only.is_none_or(|only| only == site.name));
    let sessions =
        try_join_all(sites.map(async |site| anyhow::Ok((site.id, zone.way_to(site).await?)))).await;
    let sessions = sessions.context("the change is made, but its end cannot be awaited")?;
    // A site counts only the copies of what it shows, and a new one shows little.
    let mut goal = Cut::default();
    if only.is_none() {
        proof::inventories(zone, None).await?.iter().for_each(|site| goal.join(&site.cut));
    }
    let (began, bar) = (Instant::now(), ProgressBar::new_spinner());
    for (site, session) in &sessions {
        let (mut steady, mut lag) = (0, Some(&goal).filter(|_| sessions.len() > 1));
        while steady < STEADY_POLLS {
            steady += 1;
            if let Some(reason) = poll(session, *site, version, &mut lag).await? {
                ensure!(
                    wait.timeout.is_none_or(|most| began.elapsed() < most),
                    "timed out, and the work goes on: {reason}"
                );
                bar.set_message(reason);
                bar.tick();
                steady = 0;
            }
            tokio::time::sleep(POLL).await;
        }
    }
    bar.finish_and_clear();
    Ok(())
}

/// Takes `goal` away once the site's cut has reached it.
async fn poll(
    session: &Session,
    site: SiteId,
    version: u64,
    goal: &mut Option<&Cut>,
) -> Result<Option<String>> {
    let reason = async {
        let status = session.status_of(site).await?;
        let (None, Some(wanted)) = (unsettled(&status, version), *goal) else {
            return Ok(unsettled(&status, version));
        };
        let cut = session.inventory(site).await?.cut;
        let lag: u64 = wanted.lanes.iter().map(|(&lane, it)| it.upto.saturating_sub(cut.upto(lane))).sum();
        goal.take_if(|_| lag == 0);
        Ok(Some(format!("{} has yet to receive {}", status.site, ByteSize(lag))).filter(|_| lag > 0))
    };
    match reason.await {
        Err(Error::Unavailable(reason)) => Ok(Some(reason)),
        reason => Ok(reason?),
    }
}
