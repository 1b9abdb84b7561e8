//! Keeps what the sites show just before a loss is declared.
//!
//! The declaration lets in logs without what they had read. One may replace or delete a flushed file in the belief that
//! its bytes have moved on, by a rename or a copy that is lost. Nothing tells that from a write that was meant to end it.

use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use plait_model::status::{Inventory, Status};
use plait_model::topology::{Lost, Site};
use plait_model::{LaneId, Offset};

use super::cluster::Cluster;
use super::proof;
use crate::show;

/// How long a site's nodes may take to read the rest of a lane. They go on for the next try.
const READING: Duration = Duration::from_secs(30);

/// Takes snapshots of each container that has a held-back log, or a record beyond what is `lost`. Unless `force`, they
/// must have all that any site shows.
pub async fn keep(cluster: &Cluster, lost: &[Lost], force: bool) -> Result<()> {
    let insist = |outcome: Result<()>| match outcome {
        Err(error) if force => {
            eprintln!("plait: {error:#}");
            Ok(())
        }
        _ => {
            outcome.context("nothing was declared lost: try again, or save what can be read and pass --force")
        }
    };
    let (mut containers, mut takers, mut others) = (BTreeSet::new(), Vec::new(), Vec::new());
    let inventories = proof::inventories(cluster, None).await?;
    let stop = |lost: &Lost| {
        let ends = inventories.iter().filter(|it| !it.nodes.is_empty()).map(|it| it.cut.upto(lost.lane));
        Some((lost.lane, ends.min().filter(|&end| end < lost.range.end)?))
    };
    let stop = lost.iter().find_map(stop);
    for (site, inventory) in
        cluster.written().live_sites().zip(&inventories).filter(|it| !it.1.nodes.is_empty())
    {
        if let Some(stop) = stop {
            insist(survey(cluster, inventory, stop, &mut containers).await)?;
        }
        insist(cluster.status(&site.name).await.map(|status| {
            let logs = status.held_back.iter().chain(&status.stranded);
            containers.extend(logs.filter_map(|log| log.container.clone()));
            match gives_views(site, &status) {
                true if cluster.session(&site.name).is_ok() => takers.push(site),
                false if has_published_a_loss(inventory, &status) => {}
                _ => others.push((site, &*inventory.cut)),
            }
        }))?;
    }
    if containers.is_empty() {
        return Ok(());
    }
    for (site, cut) in others {
        insist(proof::shown_elsewhere(cluster, site, cut, &takers).await)?;
    }
    for site in takers {
        insist(keep_at(cluster, site, &containers).await)?;
    }
    Ok(())
}

fn gives_views(site: &Site, status: &Status) -> bool {
    let ready: BTreeSet<_> = status.nodes.iter().filter(|it| it.up).flat_map(|it| &it.ready_shards).collect();
    status.waiting.is_none() && ready.len() >= usize::from(site.shards)
}

/// No site can show such a cut before the declaration, unless it does already.
fn has_published_a_loss(inventory: &Inventory, status: &Status) -> bool {
    status.missing.iter().any(|gap| gap.lane.parse().is_ok_and(|lane| gap.from < inventory.cut.upto(lane)))
}

/// Adds the containers that the nodes of `inventory` have in a lane beyond `stop`, where some site's cut ends.
async fn survey(
    cluster: &Cluster,
    inventory: &Inventory,
    stop: (LaneId, Offset),
    containers: &mut BTreeSet<String>,
) -> Result<()> {
    let holders = inventory.nodes.iter().filter(|(_, holdings)| holdings.batches.of(stop.0).end() > stop.1);
    let (mut unheard, deadline) =
        (BTreeSet::from_iter(holders.map(|(&node, _)| node)), Instant::now() + READING);
    while let Some(&node) = unheard.first() {
        ensure!(
            Instant::now() < deadline,
            "{} is still reading what follows the loss",
            cluster.written().node_name(node)
        );
        for (node, holdings) in cluster.inventory_with(inventory.site, Some(stop)).await?.nodes {
            containers.extend(holdings.containers.iter().map(ToString::to_string));
            unheard.remove(&node);
        }
    }
    Ok(())
}

async fn keep_at(
    cluster: &Cluster,
    Site { name: site, .. }: &Site,
    containers: &BTreeSet<String>,
) -> Result<()> {
    let name = format!("before-loss-{}", SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros());
    for container in containers {
        let create = async {
            let session = cluster.session_in(site, container).await?;
            session.create_snapshot(&name).await?;
            anyhow::Ok(session.close().await?)
        };
        create.await.with_context(|| {
            format!("{site} took no snapshot of {container}, where waiting logs may replace flushed files")
        })?;
        show::line(format_args!(
            "{container}@{name} keeps what {site} shows now, since waiting logs may replace flushed files. \
             Copy what you need, and free it with `plait snapshot delete {container} {name}`"
        ))?;
    }
    Ok(())
}
