//! What a cluster takes of its disks and of memory.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;

use anyhow::Result;
use plait_dev::Cluster;
use walkdir::WalkDir;

use crate::usage;

/// Adds up a measure of all files `below` the nodes' data folders, where they come and go meanwhile.
fn measure(cluster: &Cluster, below: &str, bytes: fn(Metadata) -> u64) -> Result<u64> {
    let dirs = cluster.nodes()?.into_iter().map(|node| cluster.data_dir(&node).join(below));
    Ok(dirs.flat_map(WalkDir::new).filter_map(|entry| entry.ok()?.path().metadata().ok()).map(bytes).sum())
}

/// What `du` says.
pub fn disk_use(cluster: &Cluster, below: &str) -> Result<u64> {
    measure(cluster, below, |file| file.blocks() * 512)
}

/// What `du` says of the lanes, without the blocks that are set aside ahead of a growing file.
pub fn lane_bytes(cluster: &Cluster) -> Result<u64> {
    measure(cluster, "lanes", |file| file.len().min(file.blocks() * 512))
}

pub fn largest_node_bytes(cluster: &Cluster) -> Result<u64> {
    let samples = cluster.pids()?.into_iter().filter_map(|(_, pid)| usage::sample(pid));
    Ok(samples.map(|(_, rss)| rss).max().unwrap_or(0))
}
