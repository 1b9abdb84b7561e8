//! The faults. Each is injected, held for a while and undone; partitions are healed by the caller.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::ValueEnum;
use rand::prelude::*;
use rustix::process::Signal;
use tokio::time::sleep;

use super::nemesis::Nemesis;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    KillNode,
    KillCutter,
    KillSite,
    PauseNode,
    SlowNode,
    EmptyDisk,
    OldDisk,
    FlipBits,
    TearTails,
    FullDisk,
    IsolateSite,
    CutLink,
    OneWay,
    SplitSite,
    PauseWriter,
    KillWriter,
    Clock,
    AddNode,
    RemoveNode,
    Reshard,
    Storm,
    Amnesia,
    ThinLinks,
    StaleDisk,
    StaleSite,
    WipeSite,
    Revoke,
    Rotate,
    Quota,
    RestartAlone,
    PauseHolder,
}

impl Fault {
    pub(super) fn is_wan_partition(self) -> bool {
        matches!(self, Self::IsolateSite | Self::CutLink | Self::OneWay | Self::ThinLinks)
    }

    pub(super) fn stops_one_node(self) -> bool {
        matches!(self, Self::KillNode | Self::KillCutter | Self::PauseNode)
    }

    /// Whether it leaves the nodes of a site alone, if it is or is not the one at which it is aimed.
    pub(super) fn spares_nodes(self, is_aimed_at: bool) -> bool {
        match self {
            Self::Storm | Self::Rotate => false,
            Self::PauseWriter | Self::KillWriter | Self::PauseHolder => true,
            _ => self.is_wan_partition() || !is_aimed_at,
        }
    }

    /// Whether a site must serve every call all the same, if it is or is not the one at which it is aimed.
    pub(super) fn leaves_sound(self, is_aimed_at: bool) -> bool {
        match self {
            Self::Storm | Self::Rotate => false,
            // These stop recorders.
            Self::PauseWriter | Self::KillWriter | Self::PauseHolder | Self::StaleSite | Self::WipeSite => {
                false
            }
            // These may strike several nodes.
            Self::KillSite | Self::FullDisk | Self::Clock | Self::Amnesia | Self::RestartAlone => {
                !is_aimed_at
            }
            _ => true,
        }
    }

    /// Whether it may strike during a WAN partition.
    pub(super) fn mixes(self) -> bool {
        let needs_all_sites =
            matches!(self, Self::StaleDisk | Self::StaleSite | Self::WipeSite | Self::RestartAlone);
        let changes_topology = matches!(self, Self::AddNode | Self::RemoveNode | Self::Reshard);
        !self.is_wan_partition() && !needs_all_sites && !changes_topology
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}

impl Nemesis<'_> {
    pub async fn inject(&mut self, fault: Fault, site: &str) -> Result<()> {
        let (cluster, node) = (self.cluster, self.any_node(site).await?);
        match fault {
            Fault::KillNode => self.crash(fault, &[node]).await?,
            Fault::KillCutter => self.crash(fault, &[self.cutter(site).await.unwrap_or(node)]).await?,
            Fault::KillSite => self.crash(fault, &self.nodes_at(site)?).await?,
            Fault::PauseNode => {
                self.announce(fault, &node)?;
                cluster.pause(&node)?;
                self.endure().await?;
                cluster.resume(&node)?;
            }
            Fault::SlowNode => {
                self.announce(fault, &node)?;
                let end = Instant::now() + self.duration();
                let stall = Duration::from_millis(self.rng.random_range(50..600));
                while Instant::now() < end {
                    cluster.pause(&node)?;
                    sleep(stall).await;
                    cluster.resume(&node)?;
                    sleep(Duration::from_millis(10)).await;
                }
            }
            Fault::EmptyDisk | Fault::FlipBits | Fault::TearTails => self.damage(fault, site, node).await?,
            Fault::OldDisk => self.old_disk(site, node).await?,
            Fault::StaleDisk => self.stale_disk(site, node).await?,
            Fault::StaleSite => self.stale_site(site).await?,
            Fault::WipeSite => self.wipe_site(site).await?,
            Fault::Revoke => self.revoke(site, node).await?,
            Fault::Rotate => self.rotate(site, node).await?,
            Fault::Quota => self.squeeze(site, node).await?,
            Fault::FullDisk => self.fill_disks(site, node).await?,
            Fault::IsolateSite | Fault::CutLink | Fault::OneWay | Fault::ThinLinks => {
                self.partition(fault, site)?;
                let duration = self.duration().max(Duration::from_millis(4500));
                self.endure_for(duration).await?;
            }
            Fault::SplitSite => self.split(site, &node).await?,
            Fault::PauseWriter | Fault::KillWriter => self.harm_writer(fault).await?,
            Fault::RestartAlone => self.restart_alone(site).await?,
            Fault::PauseHolder => self.pause_holders().await?,
            Fault::Clock => self.skew_clock(site, node).await?,
            // A long run uses up a site's node numbers, and goes on with the other faults.
            Fault::AddNode | Fault::RemoveNode if !cluster.has_room(site)? => {}
            Fault::AddNode => self.add_node(site).await?,
            Fault::RemoveNode => self.remove_node(site).await?,
            Fault::Reshard => self.reshard(site).await?,
            Fault::Storm => self.storm().await?,
            Fault::Amnesia => self.amnesia(site, node).await?,
        }
        Ok(())
    }

    async fn crash(&mut self, fault: Fault, nodes: &[String]) -> Result<()> {
        self.announce(fault, &nodes.join(" "))?;
        self.cluster.kill_all(nodes)?;
        match fault {
            Fault::KillSite => self.hold().await,
            _ => self.endure().await?,
        }
        self.cluster.start_all(nodes)
    }

    /// Kills, pauses and revives nodes at all sites, with no time to recover in between.
    async fn storm(&mut self) -> Result<()> {
        self.announce(Fault::Storm, "all sites")?;
        let (nodes, mut harmed) = (self.cluster.nodes()?, Vec::new());
        for _ in 0..self.rng.random_range(10..40) {
            let node = &nodes[self.rng.random_range(..nodes.len())];
            harmed.push(node);
            if self.rng.random_ratio(2, 3) {
                self.cluster.kill(node)?
            } else {
                self.cluster.pause(node)?
            }
            sleep(Duration::from_millis(self.rng.random_range(0..400))).await;
            if harmed.len() > 3 || self.rng.random() {
                self.cluster.start(harmed.swap_remove(self.rng.random_range(..harmed.len())))?;
            }
        }
        harmed.into_iter().try_for_each(|node| self.cluster.start(node))
    }

    /// Cuts a node off from one of its site's other nodes or from all, one way or both.
    async fn split(&mut self, site: &str, node: &str) -> Result<()> {
        let mut others: Vec<_> = self.nodes_at(site)?.into_iter().filter(|other| other != node).collect();
        others.shuffle(&mut self.rng);
        others.truncate(if self.rng.random_ratio(1, 3) { 1 } else { usize::MAX });
        let way = self.rng.random_range(0..4);
        let arrow = ["to", "from", "and", "and"][way];
        self.announce(Fault::SplitSite, &format!("{node} {arrow} {}", others.join(" ")))?;
        for other in &others {
            match way {
                0 => self.cluster.partition_one_way(node, Some(other))?,
                1 => self.cluster.partition_one_way(other, Some(node))?,
                _ => self.cluster.partition(node, Some(other))?,
            }
        }
        self.endure().await
    }

    /// Stops one of the two mounts that contend at each site, for longer than a lock's lease.
    async fn pause_holders(&mut self) -> Result<()> {
        self.announce(Fault::PauseHolder, "all sites")?;
        let which = self.rng.random_range(0..2);
        let contenders = self.mounts.iter().filter(|mount| mount.contends());
        contenders.skip(which).step_by(2).try_for_each(|mount| mount.signal(Signal::STOP))?;
        sleep(Duration::from_millis(self.rng.random_range(9_000..15_000))).await;
        self.resume_recorders()
    }

    async fn harm_writer(&mut self, fault: Fault) -> Result<()> {
        let number = self.rng.random_range(..self.recorders.len());
        self.announce(fault, self.sites.get(number).map_or("everywhere", String::as_str))?;
        // Half of the kills come after a pause, which leaves time for its unread answers to pile up.
        if fault == Fault::PauseWriter || self.rng.random() {
            self.recorders[number].signal(Signal::STOP)?;
            self.endure().await?;
        }
        let recorder = &mut self.recorders[number];
        if fault == Fault::PauseWriter {
            return recorder.signal(Signal::CONT);
        }
        recorder.kill().await?;
        recorder.start()
    }
}
