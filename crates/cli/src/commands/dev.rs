//! `plait dev`: a cluster on this machine.

use std::io::{Write, stdout};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::Args;
use plait_dev::{Cluster, Options, wan};
use plait_net::config::parse_history;
use plait_net::deploy::Settings;

use super::admin::room;
use super::deploy::Tuning;
use crate::Context;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a cluster, or start whatever is down, and wait until it serves
    Up(Up),
    /// Start one stopped node again
    Start { dir: PathBuf, node: String },
    /// Stop one node
    Stop {
        dir: PathBuf,
        node: String,
        /// End it at once, as a crash would
        #[arg(long)]
        kill: bool,
    },
    /// Add nodes to a site, or a new site, and start them
    Add {
        dir: PathBuf,
        site: String,
        /// How many [default: 1, or 3 for a new site]
        #[arg(long, value_name = "N")]
        nodes: Option<u16>,
        #[command(flatten)]
        tuning: Tuning,
    },
    /// Cut a site off from the others, or only from OTHER; partitions add up
    Partition {
        dir: PathBuf,
        /// A site or, in a cluster made with --node-links, a node
        site: String,
        other: Option<String>,
        /// Lose only what SITE sends
        #[arg(long)]
        one_way: bool,
    },
    /// End all partitions
    Heal { dir: PathBuf },
    /// Show the processes, the partitions and the traffic between sites
    Status { dir: PathBuf },
    /// Stop every process and keep the data
    Down { dir: PathBuf },
    /// Run the emulated WAN
    #[command(hide = true)]
    Wan { dir: PathBuf },
}

#[derive(Args)]
pub struct Up {
    /// Where the cluster keeps everything
    dir: PathBuf,
    /// The sites' names [default: arden,brisk,corvel]
    #[arg(long, value_delimiter = ',', value_name = "NAME,...")]
    sites: Option<Vec<String>>,
    /// Nodes at each site [default: 3]
    #[arg(long, value_name = "N")]
    nodes: Option<u16>,
    /// Round trips: one for all pairs of sites, or one each for 1-2, 1-3, ..., 2-3, ... [default: 40,90,150]
    #[arg(long, value_delimiter = ',', value_name = "MS,...")]
    rtt: Vec<f64>,
    /// Cap each pair of sites, each way, in Mbit/s; 0 for no cap
    #[arg(long, value_name = "N")]
    mbit: Option<f64>,
    /// Relay the traffic inside sites too, so that single nodes can be cut off
    #[arg(long)]
    node_links: bool,
    /// Also run two S3 endpoints at each site, and write DIR/SITE.s3.env for their clients
    #[arg(long)]
    s3: bool,
    /// How long replaced and deleted versions stay beyond the window; 0 for none [default: --retention, or else 1day]
    #[arg(long, value_name = "TIME", value_parser = parse_history)]
    history: Option<std::time::Duration>,
    #[command(flatten)]
    tuning: Tuning,
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        let open = |dir: &Path| Cluster::open(dir, context.program.clone());
        match self {
            Self::Up(up) => up.run(context),
            Self::Start { dir, node } => open(&dir)?.start(&node),
            Self::Stop { dir, node, kill: false } => open(&dir)?.stop(&node),
            Self::Stop { dir, node, kill: true } => open(&dir)?.kill(&node),
            Self::Add { dir, site, nodes, tuning } => {
                let cluster = open(&dir)?;
                let usual = if cluster.sites()?.contains(&site) { 1 } else { Options::default().nodes };
                let (nodes, settings) = (nodes.unwrap_or(usual), tuning.into());
                room::check_planned(&dir, &site, nodes.into(), &settings)?;
                let added = cluster.add_nodes(&site, nodes, &settings)?;
                cluster.start_all(&added)?;
                Ok(writeln!(stdout(), "{}", added.join("\n"))?)
            }
            Self::Partition { dir, site, other, one_way } => {
                let partition = if one_way { Cluster::partition_one_way } else { Cluster::partition };
                partition(&open(&dir)?, &site, other.as_deref())
            }
            Self::Heal { dir } => open(&dir)?.heal(),
            Self::Status { dir } => status(&open(&dir)?),
            Self::Down { dir } => open(&dir)?.down(),
            Self::Wan { dir } => wan::serve(&dir),
        }
    }
}

impl Up {
    fn run(self, context: &Context) -> Result<()> {
        let (dir, fresh, s3) = (self.dir.clone(), !Cluster::exists(&self.dir), self.s3);
        let cluster = if fresh { self.create(context) } else { self.reopen(context) }?;
        if s3 {
            cluster.add_s3()?;
        }
        if let Err(error) = cluster.up() {
            if fresh {
                cluster.down()?;
            }
            return Err(error);
        }
        let mut out = stdout().lock();
        writeln!(out, "{} nodes are up. To use a site:", cluster.nodes()?.len())?;
        for site in cluster.sites()? {
            let file = cluster.client_file(&site).display().to_string();
            writeln!(out, "  export PLAIT_CONFIG={}", shlex::try_quote(&file)?)?;
        }
        for file in cluster.sites()?.iter().map(|site| cluster.s3_env_file(site)).filter(|it| it.exists()) {
            writeln!(
                out,
                "  set -a; . {}; set +a    # for S3 clients",
                shlex::try_quote(&file.display().to_string())?
            )?;
        }
        writeln!(out, "To stop it:\n  plait dev down {}", shlex::try_quote(&dir.display().to_string())?)?;
        show_partitions(&cluster)
    }

    fn create(self, context: &Context) -> Result<Cluster> {
        let usual = Options::default();
        let options = Options {
            mbit: self.cap(),
            sites: self.sites.unwrap_or(usual.sites),
            nodes: self.nodes.unwrap_or(usual.nodes),
            rtt_ms: self.rtt,
            node_links: self.node_links,
            settings: Settings { history: self.history, ..self.tuning.into() },
        };
        Cluster::create(&self.dir, &options, context.program.clone())
    }

    /// Applies the options that can change, and refuses those that ask for another cluster.
    fn reopen(self, context: &Context) -> Result<Cluster> {
        let cluster = Cluster::open(&self.dir, context.program.clone())?;
        let (sites, relayed) = (cluster.topology()?.sites, cluster.plan()?.node_links);
        let has_site = |name: &String| sites.iter().any(|site| site.name == *name);
        ensure!(
            self.sites.iter().flatten().all(has_site)
                && self.nodes.is_none_or(|nodes| usize::from(nodes) <= sites[0].nodes.len())
                && (relayed || !self.node_links),
            "{} holds a cluster of another shape; use `plait dev add`, or a new directory",
            self.dir.display()
        );
        if !self.rtt.is_empty() {
            cluster.set_round_trips(&self.rtt)?;
        }
        if self.mbit.is_some() {
            cluster.set_cap(self.cap())?;
        }
        cluster.tune_nodes(&Settings { history: self.history, ..self.tuning.into() })?;
        Ok(cluster)
    }

    fn cap(&self) -> Option<f64> {
        self.mbit.filter(|&mbit| mbit != 0.0)
    }
}

fn status(cluster: &Cluster) -> Result<()> {
    let mut out = stdout().lock();
    let state = |pid: Option<u32>| pid.map_or("down".into(), |pid| format!("pid {pid}"));
    for node in cluster.nodes()? {
        writeln!(out, "{node:<12} {}", state(cluster.pid(&node)?))?;
    }
    for (endpoint, pid) in cluster.s3_pids()? {
        writeln!(out, "{endpoint:<12} {}", state(pid))?;
    }
    let wan = cluster.wan_pid()?;
    writeln!(out, "{:<12} {}", "WAN", state(wan))?;
    for wan::Traffic { from, to, bytes } in wan.map_or(Ok(Vec::new()), |_| cluster.traffic())? {
        writeln!(out, "{from} -> {to}: {bytes} bytes")?;
    }
    show_partitions(cluster)
}

fn show_partitions(cluster: &Cluster) -> Result<()> {
    for wan::Partition { side, other, one_way } in cluster.plan()?.partitions {
        let state = if one_way { "cannot send to" } else { "is cut off from" };
        writeln!(
            stdout(),
            "{side} {state} {} until `plait dev heal`",
            other.as_deref().unwrap_or("the others")
        )?;
    }
    Ok(())
}
