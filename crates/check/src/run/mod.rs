//! A whole check on one machine: a dev cluster, recording processes, faults, and the verdict.

mod access;
mod clocks;
mod disks;
mod faults;
mod handoff;
mod health;
mod members;
mod nemesis;
mod old_disks;
mod recorders;
mod restore;
mod revoked;
mod waiting;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use plait_client::{ClientConfig, Session};
use plait_dev::{Cluster, Program, Settings, interruption};

pub use self::faults::Fault;
use self::nemesis::Nemesis;
use crate::record::{self, Final, Target, Workload};
use crate::verify::{self, Report};

/// Shorter than most faults, so that data is freed while they last.
const RETENTION: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub workload: Workload,
    /// Picks the faults and the workload
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The faults to draw from [default: all]
    #[arg(long, value_delimiter = ',', value_name = "FAULT,...")]
    pub faults: Vec<Fault>,
    /// End by destroying one site under load
    #[arg(long)]
    pub destroy: bool,
    /// End by restoring any set of disks under load, before any destruction
    #[arg(long)]
    pub restore: bool,
    /// Also work through three mounts at each site
    #[arg(long)]
    pub mounts: bool,
    /// Also work through two S3 endpoints at each site
    #[arg(long, conflicts_with = "restore")]
    pub s3: bool,
    /// Keep one node of each site dead, while others are killed and paused
    #[arg(long, conflicts_with_all = ["faults", "destroy", "restore"])]
    pub one_dead: bool,
    /// A call that takes longer than this fails the check, unless a fault or a stall of the machine explains it
    #[arg(long, value_name = "SECONDS", default_value_t = verify::STALL_SECONDS)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub stall: u32,
    /// Nodes at each of the three sites
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(3..))]
    pub nodes: u16,
    /// Send each site's traffic with the others through its first two nodes
    #[arg(long)]
    pub gateways: bool,
    /// A new directory for the cluster and the records, which is kept [default: a temporary one, kept
    /// only if the check fails]
    #[arg(long)]
    pub dir: Option<PathBuf>,
}

pub async fn run(options: &Options, program: &Program) -> Result<Report> {
    let interrupted = interruption()?;
    let dir = match &options.dir {
        Some(dir) => {
            ensure!(!dir.exists(), "{} exists; name a new directory", dir.display());
            std::path::absolute(dir)?
        }
        None => tempfile::Builder::new().prefix("plait-check-").tempdir()?.keep(),
    };
    let outcome = tokio::select! {
        outcome = run_in(&dir, options, program) => outcome,
        _ = interrupted => bail!("interrupted; the records so far are in {}", dir.display()),
    };
    if options.dir.is_none() && outcome.as_ref().is_ok_and(Report::passed) {
        std::fs::remove_dir_all(&dir)?;
    } else {
        eprintln!("The records and the nodes' logs are in {}", dir.display());
    }
    outcome
}

async fn run_in(dir: &Path, options: &Options, program: &Program) -> Result<Report> {
    let records = dir.join("records");
    std::fs::create_dir_all(&records).with_context(|| format!("creating {}", records.display()))?;
    let settings = Settings { gateways: if options.gateways { 2 } else { 0 }, ..node_settings() };
    let shape = plait_dev::Options { nodes: options.nodes, node_links: true, settings, ..Default::default() };
    let cluster = Cluster::create(&dir.join("cluster"), &shape, program.clone())?.down_on_drop();
    if options.s3 {
        cluster.add_s3()?;
    }
    cluster.up()?;

    let destroyed = Nemesis::start(&cluster, &records, options, program)?.run().await?;
    let survivors = shape.sites.iter().filter(|site| !destroyed.contains(site));
    let clients = survivors.map(|site| cluster.client_file(site)).collect();
    let target = Target { clients, output: records.join("final"), seed: options.seed };
    let last = Final { destroyed, patience: Final::PATIENCE };
    record::read_final(&target, &last).await?;
    let freed = freed_bytes(&target.clients).await?;
    drop(cluster);

    let files = std::fs::read_dir(&records)?.map(|file| Ok(file?.path())).collect::<Result<Vec<_>>>()?;
    let mut report = verify::verify(&files, &last.destroyed)?;
    report.tally("Space", "bytes freed, on the disks that remain", freed);
    Ok(report)
}

/// A site that does not answer counts for nothing here, and has broken a rule already.
async fn freed_bytes(clients: &[PathBuf]) -> Result<u64> {
    let mut freed = 0;
    for client in clients {
        let config = ClientConfig::load(client)?;
        let status = async { Session::connect(&config, "check").await?.status().await };
        freed += status.await.as_ref().map_or(0, health::freed_bytes);
    }
    Ok(freed)
}

fn node_settings() -> Settings {
    Settings {
        threads: 2.try_into().ok(),
        // Shorter than the longest faults, so that repair races with nodes that come back.
        repair_after: Some(Duration::from_secs(5)),
        retention: Some(RETENTION),
        ..Settings::default()
    }
}
