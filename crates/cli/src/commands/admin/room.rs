//! Refuses to add a site that cannot hold what it would be sent.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use futures::future::join_all;
use plait_model::status::Status;
use plait_model::topology::{ZoneId, room_needed, usable_room};
use plait_net::deploy::{self, Settings};

use super::cluster::connect;
use crate::remote::block_on;

pub const ADVICE: &str =
    "give it more room, or add a site with --placed-only, which keeps only what is placed there";

/// `others` are the statuses of the sites that have the data.
fn check(site: &str, room: u64, copies: u8, others: &[Status]) -> Result<()> {
    let needed = room_needed(others.iter().map(Status::held_bytes).max().unwrap_or(0), copies);
    ensure!(
        room >= needed,
        "{site} has room for {}, and its share takes {} of space",
        ByteSize(room),
        ByteSize(needed)
    );
    Ok(())
}

/// Goes by what its nodes say. One that is down counts as the others do.
pub fn check_running(site: &Status, copies: u8, others: &[Status]) -> Result<()> {
    let up = site.nodes.iter().filter(|node| node.up);
    let room: u64 = up.clone().map(|node| usable_room(node.free_bytes, node.total_bytes)).sum();
    check(&site.site, room / up.count().max(1) as u64 * site.nodes.len() as u64, copies, others)
}

/// Goes by the space limit of a site that is about to be written into the directory, if it is new and the cluster answers.
pub fn check_planned(dir: &Path, site: &str, nodes: usize, settings: &Settings) -> Result<()> {
    let topology = deploy::topology(dir)?;
    let gets_all = topology.site_named(site).is_none() && !settings.placed_only;
    let Some(limit) = settings.space_limit.filter(|_| gets_all) else { return Ok(()) };
    let ask = async |site| anyhow::Ok(connect(dir, site).await?.status().await?);
    let others = block_on(async { Ok(join_all(topology.sites_of(ZoneId::DEFAULT).map(ask)).await) })?;
    let (room, others) = (
        usable_room(limit, limit).saturating_mul(nodes as u64),
        Vec::from_iter(others.into_iter().flatten()),
    );
    check(site, room, settings.remote_copies.unwrap_or(2), &others)
        .with_context(|| format!("{site} was not added; {ADVICE}"))
}
