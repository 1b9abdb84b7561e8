//! Faults of a node's disk. They treat its data directory as opaque files.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use plait_net::config::NodeFile;
use rand::prelude::*;
use walkdir::WalkDir;

use super::Fault;
use super::nemesis::Nemesis;
use crate::history::Event;

const NO_LIMIT: u64 = 1 << 50;

/// The files that are not empty, with their lengths, by the top-level entry that they are under.
fn files_by_kind(data: &Path) -> BTreeMap<PathBuf, Vec<(PathBuf, u64)>> {
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    // A running node deletes files during the walk.
    for entry in WalkDir::new(data).sort_by_file_name().into_iter().flatten() {
        if let Some(metadata) =
            entry.metadata().ok().filter(|metadata| metadata.is_file() && metadata.len() > 0)
        {
            let kind = entry.path().components().take(data.components().count() + 1).collect();
            kinds.entry(kind).or_default().push((entry.into_path(), metadata.len()));
        }
    }
    kinds
}

fn flip_bit(file: &File, len: u64, rng: &mut StdRng) -> Result<()> {
    let (offset, mut byte) = (rng.random_range(..len), [0]);
    if file.read_at(&mut byte, offset)? == 1 {
        file.write_all_at(&[byte[0] ^ (1 << rng.random_range(0..8))], offset)?;
    }
    Ok(())
}

/// Cuts off the end, and half of the time leaves garbage in its place.
fn tear_tail(file: &File, len: u64, rng: &mut StdRng) -> Result<()> {
    let kept = len - rng.random_range(1..=len.min(20_000));
    file.set_len(kept)?;
    if rng.random() {
        let mut garbage = vec![0; rng.random_range(1..8192)];
        rng.fill_bytes(&mut garbage);
        file.write_all_at(&garbage, kept)?;
    }
    Ok(())
}

impl Nemesis<'_> {
    /// A site is only promised to survive harm to one copy at a time. It has recovered from the last
    /// fault, but flipped bits may lie unnoticed, so the same node is hit until its disk is replaced.
    pub fn expendable(&self, site: &str, node: String) -> String {
        self.damaged.get(site).cloned().unwrap_or(node)
    }

    pub async fn damage(&mut self, fault: Fault, site: &str, node: String) -> Result<()> {
        let node = self.expendable(site, node);
        let (cluster, data) = (self.cluster, self.cluster.data_dir(&node));
        self.announce(fault, &node)?;
        match fault {
            Fault::EmptyDisk => {
                cluster.wipe(&node)?;
                self.damaged.remove(site);
                self.endure().await?;
            }
            _ => {
                self.damaged.insert(site.into(), node.clone());
                if fault == Fault::TearTails || self.rng.random() {
                    cluster.kill(&node)?;
                }
                self.corrupt(&data, if fault == Fault::FlipBits { flip_bit } else { tear_tail })?;
                self.hold().await;
            }
        }
        cluster.start(&node)
    }

    /// Leaves a site with a majority that has forgotten the recent past: one node lags, another loses its
    /// disk, and those that know better return last.
    pub async fn amnesia(&mut self, site: &str, node: String) -> Result<()> {
        let wiped = self.damaged.remove(site).unwrap_or(node);
        let mut others: Vec<_> = self.nodes_at(site)?.into_iter().filter(|other| *other != wiped).collect();
        others.shuffle(&mut self.rng);
        self.announce(Fault::Amnesia, &format!("{} lags, {wiped} is wiped", others[0]))?;
        self.cluster.kill(&others[0])?;
        self.hold().await;
        self.cluster.kill_all(&self.nodes_at(site)?)?;
        self.cluster.wipe(&wiped)?;
        self.cluster.start_all(&[&wiped, &others[0]])?;
        self.hold().await;
        self.cluster.start_all(&others)
    }

    /// Loses nothing, since the other sites have it all.
    pub async fn wipe_site(&mut self, site: &str) -> Result<()> {
        self.level().await?;
        self.announce(Fault::WipeSite, site)?;
        let nodes = self.nodes_at(site)?;
        self.cluster.kill_all(&nodes)?;
        nodes.iter().try_for_each(|node| self.cluster.wipe(node))?;
        self.damaged.remove(site);
        self.record(Event::Reverted { site: site.into() })?;
        self.resume_recorders()?;
        self.hold().await;
        self.cluster.start_all(&nodes)
    }

    fn corrupt(&mut self, data: &Path, harm: fn(&File, u64, &mut StdRng) -> Result<()>) -> Result<()> {
        // A generator of its own keeps the later faults of a seed independent of the files that exist now.
        let mut rng = StdRng::from_rng(&mut self.rng);
        let mut kinds = files_by_kind(data);
        // By design, a node refuses a directory that it cannot tell to be its own.
        kinds.remove(&data.join("identity"));
        for files in kinds.values() {
            let count = rng.random_range(0..=3);
            for (path, len) in files.sample(&mut rng, count) {
                if let Ok(file) = File::options().read(true).write(true).open(path) {
                    eprintln!("    {}", path.strip_prefix(data)?.display());
                    harm(&file, *len, &mut rng)?;
                }
            }
        }
        Ok(())
    }

    /// Leaves one node, or all at a site, with almost no room, or with less than reclaiming can make.
    pub async fn fill_disks(&mut self, site: &str, node: String) -> Result<()> {
        let nodes = self.one_or_all(site, node)?;
        self.announce(Fault::FullDisk, &nodes.join(" "))?;
        let is_overfull = self.rng.random();
        for node in &nodes {
            // The limit counts only lanes.
            let files = files_by_kind(&self.cluster.data_dir(node).join("lanes"));
            let used: u64 = files.values().flatten().map(|(_, len)| len).sum();
            self.limit(
                node,
                if is_overfull { used.div_ceil(2).max(NodeFile::LEAST_LIMIT) } else { used + (1 << 20) },
            )?;
        }
        self.hold().await;
        nodes.iter().try_for_each(|node| self.limit(node, NO_LIMIT))
    }

    fn limit(&self, node: &str, bytes: u64) -> Result<()> {
        let path = plait_net::deploy::node_file(self.cluster.dir(), node);
        let mut file = NodeFile::load(&path)?;
        file.set_space_limit(bytes);
        file.save(&path)?;
        self.cluster.kill(node)?;
        self.cluster.start(node)
    }
}
