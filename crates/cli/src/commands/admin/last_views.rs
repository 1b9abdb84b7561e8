//! Keeps what the sites show just before a loss is declared.
//!
//! The declaration lets in logs without what they had read. One may replace or delete a flushed file in the belief that
//! its bytes have moved on, by a rename or a copy that is lost. Nothing tells that from a write that was meant to end it.

use std::collections::BTreeSet;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use plait_model::topology::Site;

use super::cluster::Cluster;
use super::proof;
use crate::show;

/// Takes snapshots of each container that has a held-back log. Unless `force`, they
/// must have all that any site shows.
pub async fn keep(cluster: &Cluster, force: bool) -> Result<()> {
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
    for (site, inventory) in
        cluster.written().live_sites().zip(&inventories).filter(|it| !it.1.nodes.is_empty())
    {
        insist(cluster.status(&site.name).await.map(|status| {
            containers.extend(status.held_back.into_iter().filter_map(|log| log.container));
            match status.waiting.is_none() && cluster.session(&site.name).is_ok() {
                true => takers.push(site),
                false => others.push((site, &*inventory.cut)),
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
