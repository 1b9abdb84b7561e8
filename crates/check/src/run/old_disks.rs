//! Disks that come back from the past.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::prelude::*;
use tokio::time::sleep;
use walkdir::WalkDir;

use super::Fault;
use super::nemesis::Nemesis;
use crate::history::Event;
use crate::log;

/// The longest wait for space to be freed. A lease may hold it back for longer.
const AGING: Duration = Duration::from_secs(40);

fn copy_tree(from: &Path, to: &Path) -> Result<()> {
    for entry in WalkDir::new(from) {
        let entry = entry?;
        let target = to.join(entry.path().strip_prefix(from)?);
        if entry.file_type().is_dir() {
            fs::create_dir_all(target)?
        } else {
            fs::copy(entry.path(), target).map(drop)?
        }
    }
    Ok(())
}

impl Nemesis<'_> {
    fn shelf(&self, node: &str) -> PathBuf {
        self.cluster.data_dir(node).with_extension("old")
    }

    /// Copies the disks as a crash leaves them.
    pub fn back_up(&self, nodes: &[String]) -> Result<()> {
        self.cluster.kill_all(nodes)?;
        nodes.iter().try_for_each(|node| copy_tree(&self.cluster.data_dir(node), &self.shelf(node)))?;
        self.cluster.start_all(nodes)
    }

    pub fn restore(&self, nodes: &[String]) -> Result<()> {
        self.swap_in_backups(nodes).and_then(|()| self.cluster.start_all(nodes))
    }

    /// Leaves the nodes down.
    pub fn swap_in_backups(&self, nodes: &[String]) -> Result<()> {
        self.cluster.kill_all(nodes)?;
        for node in nodes {
            fs::remove_dir_all(self.cluster.data_dir(node))?;
            fs::rename(self.shelf(node), self.cluster.data_dir(node))?;
        }
        Ok(())
    }

    pub async fn old_disk(&mut self, site: &str, node: String) -> Result<()> {
        let node = [self.expendable(site, node)];
        self.announce(Fault::OldDisk, &node[0])?;
        self.back_up(&node)?;
        self.hold().await;
        self.restore(&node)
    }

    /// A disk is swapped for an empty one, and returns once what it names has been freed. It has the only
    /// copy of some writes, since its node was cut off and their writers die.
    pub async fn stale_disk(&mut self, site: &str, node: String) -> Result<()> {
        let node = self.expendable(site, node);
        self.announce(Fault::StaleDisk, &node)?;
        self.cluster.partition(&node, None)?;
        sleep(Duration::from_millis(200)).await;
        for recorder in &mut self.recorders {
            recorder.kill().await?;
        }
        self.cluster.kill(&node)?;
        fs::rename(self.cluster.data_dir(&node), self.shelf(&node))?;
        self.cluster.heal()?;
        self.cluster.start(&node)?;
        self.recorders.iter_mut().try_for_each(|recorder| recorder.start())?;
        self.age(site).await?;
        self.restore(&[node])
    }

    /// A site that is cut off gets disks that name what has been freed, and must wait. It loses nothing, since the
    /// other sites have it all. Either those disks miss a revocation, or an operator wrongly vouches for them.
    pub async fn stale_site(&mut self, site: &str) -> Result<()> {
        let (nodes, vouches) = (self.nodes_at(site)?, self.rng.random::<bool>());
        self.announce(Fault::StaleSite, site)?;
        let name = format!("revoked-{}", log::now());
        let clients = self.operator().issue(&name)?;
        self.back_up(&nodes)?;
        if !vouches {
            self.operator().revoke(&name)?;
        }
        self.age(site).await?;
        self.level().await?;
        self.partition(Fault::IsolateSite, site)?;
        self.swap_in_backups(&nodes)?;
        self.record(Event::Reverted { site: site.into() })?;
        self.start_alone(site).await?;
        if !vouches {
            return self.intrude(site, clients).await;
        }
        let since = log::now();
        self.vouch(site).await?;
        self.endure_for(Duration::from_secs(5)).await?;
        self.heal(false)?;
        self.recover().await?;
        self.level().await?;
        self.resume_recorders()?;
        // The recorders have yet to log the answers that they got before they were stopped.
        self.hold().await;
        self.record(Event::Forgot { site: site.into(), since })
    }

    /// Waits until the site is whole, and has freed space twice since then.
    pub async fn age(&self, site: &str) -> Result<()> {
        sleep(Duration::from_secs(1)).await;
        self.recover().await?;
        let (deadline, mut amounts) = (Instant::now() + AGING, Vec::new());
        while amounts.len() < 3 && Instant::now() < deadline {
            sleep(Duration::from_secs(3)).await;
            let status = self.status(site).await.ok().filter(|status| status.floor.held_by.is_empty());
            amounts.extend(status.as_ref().map(super::health::freed_bytes));
            amounts.dedup();
        }
        eprintln!("    space was freed {} times meanwhile", amounts.len().saturating_sub(1));
        self.recover().await
    }
}
