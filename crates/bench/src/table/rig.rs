//! What every row works with: the settings, temporary clusters and somewhere to put figures.

use std::cell::Cell;
use std::fs;
use std::num::NonZeroU16;
use std::ops::Deref;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::value_parser;
use plait_dev::{Cluster, Options, Program};
use tempfile::TempDir;

use super::footprint::largest_node_bytes;
use super::site::Site;
use crate::{Figure, Pool, usage};

#[derive(Clone, Debug, clap::Args)]
pub struct Settings {
    /// A folder on the disk to measure, for temporary clusters
    pub dir: PathBuf,
    /// The length of each hand-off; other timed loops take a third of it
    #[arg(long, value_name = "S", default_value_t = 30, value_parser = value_parser!(u32).range(1..=3600))]
    pub seconds: u32,
    /// Writers in each hand-off
    #[arg(long, value_name = "N", default_value_t = 600, value_parser = value_parser!(u32).range(1..=100_000))]
    pub writers: u32,
    /// Take this as the fresh rate, in the rows that run at a share of it [default: search for it]
    #[arg(long, value_name = "R", value_parser = value_parser!(u32).range(10..))]
    pub rate: Option<u32>,
    /// Divide the numbers of files, appends, sessions and bytes by this, for a quicker and smaller run
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u64).range(1..))]
    pub shrink: u64,
    /// Nodes at each site
    #[arg(long, value_name = "N", default_value_t = 3)]
    pub nodes: u16,
    /// Each node's threads for connections [default: as `plait node` chooses]
    #[arg(long, value_name = "N")]
    pub node_threads: Option<NonZeroU16>,
}

pub struct Rig<'a> {
    pub settings: Settings,
    pub pool: Pool,
    pub print: &'a dyn Fn(Figure) -> Result<()>,
    pub fresh_rate: Cell<Option<u32>>,
    pub program: Program,
}

impl<'a> Rig<'a> {
    pub fn new(
        settings: Settings,
        program: Program,
        pool: Pool,
        print: &'a dyn Fn(Figure) -> Result<()>,
    ) -> Result<Self> {
        fs::create_dir_all(&settings.dir)
            .with_context(|| format!("cannot create {}", settings.dir.display()))?;
        Ok(Self { fresh_rate: settings.rate.into(), settings, pool, print, program })
    }

    pub fn say(&self, what: impl Into<String>, value: f64, unit: &'static str) -> Result<()> {
        (self.print)(Figure::new(what, value, unit))
    }

    /// Reports the CPU time that each of `count` things took since `before`.
    pub fn say_cpu(&self, cluster: &Scratch, before: (f64, f64), count: u64) -> Result<()> {
        let (after, each) = (cluster.cpu_s()?, 1e6 / count as f64);
        self.say("  server CPU for each", (after.0 - before.0) * each, "µs")?;
        self.say("  generator CPU for each", (after.1 - before.1) * each, "µs")
    }

    /// How long a hand-off runs.
    pub fn window(&self) -> Duration {
        Duration::from_secs(self.settings.seconds.into())
    }

    /// How long a timed loop runs.
    pub fn time(&self) -> Duration {
        self.window() / 3
    }

    pub fn shrunk(&self, count: u64) -> u64 {
        (count / self.settings.shrink).max(count.min(10))
    }

    pub fn cluster(&self, options: &Options) -> Result<Scratch> {
        let dir = tempfile::Builder::new().prefix("plait-bench-").tempdir_in(&self.settings.dir)?;
        let mut options = Options { nodes: self.settings.nodes, ..options.clone() };
        options.settings.threads = self.settings.node_threads;
        let cluster = Cluster::create(dir.path(), &options, self.program.clone())?.down_on_drop();
        cluster.up()?;
        Ok(Scratch { cluster, pool: self.pool.clone(), _dir: dir })
    }

    pub fn three_sites(&self) -> Result<Scratch> {
        self.cluster(&Options::default())
    }

    pub fn two_sites(&self, rtt_ms: Vec<f64>, mbit: Option<f64>) -> Result<Scratch> {
        self.cluster(&Options {
            sites: vec!["arden".into(), "brisk".into()],
            rtt_ms,
            mbit,
            ..Options::default()
        })
    }

    pub fn one_site(&self) -> Result<Scratch> {
        self.cluster(&Options { sites: vec!["arden".into()], ..Options::default() })
    }
}

/// A cluster that is killed and deleted when dropped.
pub struct Scratch {
    cluster: Cluster,
    pool: Pool,
    _dir: TempDir,
}

impl Deref for Scratch {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Scratch {
    pub fn site(&self, name: &str) -> Result<Site> {
        Site::of(self, name, &self.pool)
    }

    /// The CPU seconds so far of all nodes, and of this process.
    pub fn cpu_s(&self) -> Result<(f64, f64)> {
        let cpu_s = |pid| usage::sample(pid).map_or(0.0, |(cpu_s, _)| cpu_s);
        Ok((self.pids()?.into_iter().map(|(_, pid)| cpu_s(pid)).sum(), cpu_s(std::process::id())))
    }

    /// The MB so far that all nodes have read from the disk, and written to it.
    pub fn disk_mb(&self) -> Result<[f64; 2]> {
        let nodes: Vec<_> = self.pids()?.into_iter().filter_map(|(_, pid)| usage::disk_bytes(pid)).collect();
        Ok([0, 1].map(|way| nodes.iter().map(|bytes| bytes[way] as f64 / 1e6).sum()))
    }

    /// The resident size of the largest node.
    pub fn node_mib(&self) -> Result<f64> {
        Ok((largest_node_bytes(self)? >> 20) as f64)
    }
}
