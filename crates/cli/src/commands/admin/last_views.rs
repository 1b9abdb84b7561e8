//! Keeps what the sites show just before a loss is declared.
//!
//! The declaration lets in logs without what they had read. One may replace or delete a flushed file in the belief that
//! its bytes have moved on, by a rename or a copy that is lost. Nothing tells that from a write that was meant to end it.
//!
//! A site that gives no views, or that the operator cannot reach, has another site name its cut. That snapshot shows
//! once the cut's records have arrived or are declared lost. If no site gives views, the cuts wait in the deployment directory.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use plait_client::Error;
use plait_model::status::{Inventory, Status};
use plait_model::topology::{Lost, Site, ZoneId};
use plait_model::{Cut, LaneId, Offset, codec};
use plait_net::config;
use serde::{Deserialize, Serialize};

use super::cluster::Cluster;
use super::proof;
use super::zone::Zone;
use crate::show;

/// How long a site's nodes may take to read the rest of a lane. They go on for the next try.
const READING: Duration = Duration::from_secs(30);
const UNNAMED: &str = "before-loss.pending";

/// The cuts of sites that can take no snapshot themselves.
#[derive(Serialize, Deserialize)]
struct Unnamed {
    zone: ZoneId,
    /// What is about to be declared lost.
    lost: Vec<Lost>,
    containers: BTreeSet<String>,
    cuts: Vec<(String, Arc<Cut>)>,
}

/// Takes snapshots of each container that has a held-back log, or a record beyond what is `lost`. Unless `force`, a failure
/// is a refusal. If no site gives views, it saves the cuts for [`resume`] to name after the declaration.
pub async fn keep(zone: &Zone, lost: &[Lost], force: bool) -> Result<()> {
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
    let inventories = proof::inventories(zone, None).await?;
    let stop = |lost: &Lost| {
        let ends = inventories.iter().filter(|it| !it.nodes.is_empty()).map(|it| it.cut.upto(lost.lane));
        Some((lost.lane, ends.min().filter(|&end| end < lost.range.end)?))
    };
    let stop = lost.iter().find_map(stop);
    for (site, inventory) in zone.topology.live_sites().zip(&inventories).filter(|it| !it.1.nodes.is_empty())
    {
        if let Some(stop) = stop {
            insist(survey(zone, inventory, stop, &mut containers).await)?;
        }
        insist(zone.status(site).await.map(|status| {
            let logs = status.held_back.iter().chain(&status.stranded);
            containers.extend(logs.filter_map(|log| log.container.clone()));
            match gives_views(site, &status) && zone.sessions.contains_key(&site.id) {
                true => takers.push((site, &inventory.cut)),
                false => others.push((site.name.clone(), inventory.cut.clone())),
            }
        }))?;
    }
    containers.retain(|container| zone.cluster.zone_of(container) == zone.id);
    for (site, _) in &takers {
        insist(keep_at(zone, site, &containers).await)?;
    }
    others.retain(|(_, cut)| !cut.lanes.is_empty() && !takers.iter().any(|(_, theirs)| theirs.covers(cut)));
    let unnamed = Unnamed { zone: zone.id, lost: lost.into(), containers, cuts: others };
    match takers.first() {
        Some((site, _)) => insist(unnamed.name_at(zone, site).await),
        None => insist(save(&zone.dir, load(&zone.dir)?.into_iter().chain([unnamed]).collect())),
    }
}

/// Names the saved cuts whose loss has been declared, and forgets the others. Nothing that they show is freed until a retention
/// window after their sites give views.
pub async fn resume(cluster: &Cluster) -> Result<()> {
    let (mut left, mut outcome) = (Vec::new(), Ok(()));
    for unnamed in load(cluster.dir())? {
        let zone = cluster.zone(unnamed.zone).await;
        let name = async {
            let reached = zone.topology.live_sites().find(|site| zone.sessions.contains_key(&site.id));
            unnamed.name_at(&zone, reached.context("no site answers")?).await
        };
        if unnamed.lost.iter().all(|it| zone.topology.lost.contains(it))
            && let Err(error) = name.await
        {
            outcome = Err(error);
            left.push(unnamed);
        }
    }
    save(cluster.dir(), left)?;
    outcome.context("what the sites showed before a declared loss is in no snapshot yet: run this again once one gives views")
}

fn load(dir: &Path) -> Result<Vec<Unnamed>> {
    match std::fs::read_to_string(dir.join(UNNAMED)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        read => Ok(codec::decode(&BASE64_STANDARD.decode(read?)?, UNNAMED)?),
    }
}

fn save(dir: &Path, all: Vec<Unnamed>) -> Result<()> {
    let file = dir.join(UNNAMED);
    if !all.is_empty() {
        config::save(&file, &BASE64_STANDARD.encode(codec::encode(&all)))?;
    } else if file.exists() {
        std::fs::remove_file(file)?;
    }
    Ok(())
}

impl Unnamed {
    async fn name_at(&self, zone: &Zone, at: &Site) -> Result<()> {
        for (site, cut) in &self.cuts {
            let name = new_name()?;
            for container in &self.containers {
                match zone.session_in(at, container).await?.create_snapshot_of(&name, cut.clone()).await {
                    // The cut is from old disks, and the other sites have gone on for a whole window since.
                    Err(Error::Expired(_)) => {
                        eprintln!("plait: what {site} showed of {container} is too old for a snapshot")
                    }
                    made => report(made.map_err(Into::into), site, container, &name)?,
                }
            }
        }
        Ok(())
    }
}

fn gives_views(site: &Site, status: &Status) -> bool {
    let ready: BTreeSet<_> = status.nodes.iter().filter(|it| it.up).flat_map(|it| &it.ready_shards).collect();
    status.waiting.is_none() && ready.len() >= usize::from(site.shards)
}

/// Adds the containers that the nodes of `inventory` have in a lane beyond `stop`, where some site's cut ends.
async fn survey(
    zone: &Zone,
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
            zone.topology.node_name(node)
        );
        for (node, holdings) in zone.inventory_with(inventory.site, Some(stop)).await?.nodes {
            containers.extend(holdings.containers.iter().map(ToString::to_string));
            unheard.remove(&node);
        }
    }
    Ok(())
}

async fn keep_at(zone: &Zone, site: &Site, containers: &BTreeSet<String>) -> Result<()> {
    let name = new_name()?;
    for container in containers {
        let create = async {
            let session = zone.session_in(site, container).await?;
            session.create_snapshot(&name).await?;
            anyhow::Ok(session.close().await?)
        };
        report(create.await, &site.name, container, &name)?;
    }
    Ok(())
}

fn new_name() -> Result<String> {
    Ok(format!("before-loss-{}", SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros()))
}

fn report(made: Result<()>, site: &str, container: &str, name: &str) -> Result<()> {
    made.with_context(|| {
        format!("{site} took no snapshot of {container}, where waiting logs may replace flushed files")
    })?;
    show::line(format_args!(
        "{container}@{name} keeps what {site} shows now, since waiting logs may replace flushed files. \
         Copy what you need, and free it with `plait snapshot delete {container} {name}`"
    ))
}
