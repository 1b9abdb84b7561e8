//! Keeps what the sites show just before a loss is declared.
//!
//! The declaration lets in logs without what they had read. One may replace or delete a flushed file in the belief that
//! its bytes have moved on, by a rename or a copy that is lost. Nothing tells that from a write that was meant to end it.

use std::collections::BTreeSet;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use plait_model::LaneId;
use plait_model::status::{HeldBack, Status};

use super::cluster::Cluster;
use crate::show;

/// The containers of the logs that are in `lane`, or wait for it or for one of those.
fn containers(status: &Status, lane: LaneId) -> BTreeSet<&str> {
    let (lane, mut containers) = (lane.to_string(), BTreeSet::new());
    let (mut lanes, mut logs) = (vec![&lane], Vec::from_iter(&status.held_back));
    while let Some(lane) = lanes.pop() {
        for log in logs.extract_if(.., |log: &mut &HeldBack| log.lane == *lane || log.awaits(lane)) {
            containers.extend(log.container.as_deref());
            lanes.push(&log.lane);
        }
    }
    containers
}

/// Takes a snapshot of each container in which a loss in `lane` may let logs in. Unless `force`, it must succeed.
pub async fn keep(cluster: &Cluster, lane: LaneId, force: bool) -> Result<()> {
    for status in cluster.statuses().await? {
        match keep_at(cluster, &status, lane).await {
            Err(error) if force => eprintln!("plait: {error:#}"),
            kept => kept
                .context("nothing was declared lost: try again, or save what can be read and pass --force")?,
        }
    }
    Ok(())
}

async fn keep_at(cluster: &Cluster, status @ Status { site, .. }: &Status, lane: LaneId) -> Result<()> {
    let name = format!("before-loss-{}", SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros());
    for container in containers(status, lane) {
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
