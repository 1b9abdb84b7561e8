//! `plait bench`: the benchmarks of docs/benchmarks.md.

use std::fmt::Display;
use std::fs::File;
use std::io::{Write, stdout};
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context as _, Result};
use clap::{Args, value_parser};
use plait_bench::handoff::{self, Assignment, Bare, Load, Outcome, Plan, Report, SiteParts, Size};
use plait_bench::{Pool, fresh_name, limit, s3, table};
use plait_dev::{Cluster, Options, interruptible};
use serde::Serialize;
use tokio::runtime::Runtime;

use crate::Context;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Time the cross-site hand-off on a dev cluster
    Handoff {
        /// The dev cluster, which is created or started if need be
        #[arg(long, value_name = "DIR")]
        dev: PathBuf,
        /// Names the run and its container, handoff-ID [default: a new one]
        #[arg(long, value_name = "ID")]
        run: Option<String>,
        #[command(flatten)]
        load: Load,
        #[command(flatten)]
        threads: Threads,
        #[command(flatten)]
        output: Output,
    },
    /// Run this machine's part of a hand-off on many machines
    Part(Part),
    /// Add up the result files of a hand-off's parts
    Merge {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[command(flatten)]
        output: Output,
    },
    /// Time single gets, and new sessions' first ones, in what a hand-off on many machines has written
    Probe {
        #[command(flatten)]
        whole: Run,
        #[command(flatten)]
        output: Output,
    },
    /// Measure the bare limit of a disk, of a machine in a ring (--listen) or of acknowledgements (--hosts)
    Limit(Limit),
    /// Measure rows of the one-machine table, each on temporary clusters
    Table {
        #[command(flatten)]
        settings: table::Settings,
        /// The rows [default: all]
        rows: Vec<table::Row>,
        #[command(flatten)]
        threads: Threads,
        #[command(flatten)]
        output: Output,
    },
    /// Write and delete many times what a small cluster holds, and report its disks, memory and cuts
    Soak {
        #[command(flatten)]
        soak: table::Soak,
        #[command(flatten)]
        threads: Threads,
        #[command(flatten)]
        output: Output,
    },
    /// Time puts, gets and listings through S3 endpoints, of Plait or of another store
    S3 {
        #[command(flatten)]
        settings: s3::Settings,
        #[command(flatten)]
        threads: Threads,
        #[command(flatten)]
        output: Output,
    },
    /// Run one of a part's processes
    #[command(hide = true)]
    Process { file: PathBuf },
}

#[derive(Args)]
pub struct Threads {
    /// The generator's threads in each process [default: one for every four cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

#[derive(Args)]
pub struct Output {
    /// Print JSON: an object for a hand-off, and otherwise one a line for each figure
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct Run {
    /// Names the run; the same on every machine, and new each time
    #[arg(long, value_name = "ID")]
    run: String,
    /// How many machines take part at each site, such as arden=10,brisk=10,corvel=10
    #[arg(long, value_delimiter = ',', value_name = "SITE=N,...", required = true)]
    sites: Vec<SiteParts>,
    /// Divide each machine's writers among this many processes
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..=256))]
    processes: u32,
    #[command(flatten)]
    load: Load,
}

#[derive(Args)]
pub struct Part {
    #[command(flatten)]
    whole: Run,
    /// This machine's number, counting from 0 through the sites in their order
    #[arg(long, value_name = "K")]
    part: u32,
    /// When the window opens, in seconds since the Unix epoch; leave time to connect
    #[arg(long, value_name = "TIME")]
    start: u32,
    /// Where to write the result
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Report the CPU time and memory of these local nodes
    #[arg(long, value_delimiter = ',', value_name = "PID,...")]
    server_pid: Vec<u32>,
    #[command(flatten)]
    threads: Threads,
}

#[derive(Args)]
pub struct Limit {
    /// A folder on the disk to measure
    dir: PathBuf,
    /// How long to write; as long as the run that it is compared with
    #[arg(long, value_name = "S", default_value_t = 30, value_parser = value_parser!(u32).range(1..=3600))]
    seconds: u32,
    /// Files written at once
    #[arg(long, value_name = "N", default_value_t = 9, value_parser = value_parser!(u16).range(1..=256))]
    streams: u16,
    /// Offer this many MB a second instead, and report how far the writes fall behind
    #[arg(long, value_name = "MB", conflicts_with = "listen", value_parser = value_parser!(u32).range(1..))]
    steady: Option<u32>,
    /// Receive here, from the machine before this one in the ring
    #[arg(long, value_name = "IP:PORT", requires = "to")]
    listen: Option<SocketAddr>,
    /// Send to this machine, the next in the ring
    #[arg(long, value_name = "HOST:PORT", requires = "listen")]
    to: Option<String>,
    #[command(flatten)]
    acks: Option<Acks>,
    #[command(flatten)]
    output: Output,
}

#[derive(Args)]
#[group(requires_all = ["hosts", "part", "start", "rate", "out"], conflicts_with_all = ["steady", "listen", "streams"])]
#[command(
    next_help_heading = "This machine's part of a hand-off's bare acknowledgements, for `plait bench merge`"
)]
pub struct Acks {
    /// Every machine: three equal sites, in order
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...", required = false)]
    hosts: Vec<String>,
    /// This machine's place among them, from 0
    #[arg(long, value_name = "K", required = false)]
    part: u32,
    /// When the window opens, in seconds since the Unix epoch
    #[arg(long, value_name = "TIME", required = false)]
    start: u32,
    /// Writes a second, from all machines together
    #[arg(long, value_name = "R", required = false, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// Writers on each machine
    #[arg(long, value_name = "N", default_value_t = 12, value_parser = value_parser!(u32).range(1..=1000))]
    writers_each: u32,
    /// Milliseconds between a machine's batches
    #[arg(long, value_name = "MS", default_value_t = 3, value_parser = value_parser!(u64).range(1..=20))]
    batch_gap: u64,
    /// The size of each write
    #[arg(long, default_value = "4k")]
    size: Size,
    /// Copies that each site keeps of the other sites' data
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = value_parser!(u8).range(1..=2))]
    remote_copies: u8,
    /// Where to write the result
    #[arg(long, value_name = "FILE", required = false)]
    out: PathBuf,
}

impl Command {
    /// Returns the exit code: 1 if anything was wrong or failed, however fast the run was.
    pub fn run(self, context: &Context) -> Result<u8> {
        match self {
            Self::Handoff { dev, run, load, threads, output } => {
                let cluster = match Cluster::exists(&dev) {
                    true => Cluster::open(&dev, context.program.clone()),
                    false => Cluster::create(&dev, &Options::default(), context.program.clone()),
                }?;
                cluster.up()?;
                let (pool, run) = (Pool::new(threads.threads)?, run.unwrap_or_else(fresh_name));
                output.report(&runtime()?.block_on(handoff::on_dev(&cluster, &pool, run, load))?)
            }
            Self::Part(part) => part.run(context).map(|()| 0),
            Self::Probe { whole: Run { run, sites, processes, load }, output } => {
                let (mut plan, config) = (Plan { run, load, sites }, context.client_config()?);
                plan.divide(processes);
                let figures = runtime()?.block_on(handoff::probe(&plan, &config))?;
                figures.iter().try_for_each(|figure| output.print(figure)).map(|()| 0)
            }
            Self::Limit(Limit { dir, seconds, acks: Some(acks), .. }) => acks.run(dir, seconds).map(|()| 0),
            Self::Limit(Limit { dir, seconds, streams, steady, listen, to, output, acks: None }) => {
                let time = Duration::from_secs(seconds.into());
                let figures = match (listen.zip(to), steady) {
                    (Some((listen, to)), _) => limit::ring(&dir, listen, &to, time),
                    (None, Some(mb)) => limit::steady(&dir, streams.into(), time, f64::from(mb) * 1e6),
                    (None, None) => limit::disk(&dir, streams.into(), time),
                }?;
                figures.iter().try_for_each(|figure| output.print(figure)).map(|()| 0)
            }
            Self::Table { settings, rows, threads, output } => {
                let (pool, print) = (Pool::new(threads.threads)?, |figure| output.print(&figure));
                let measuring = table::run(settings, &rows, context.program.clone(), pool, &print);
                runtime()?.block_on(interruptible(measuring))
            }
            Self::Soak { soak, threads, output } => {
                let (pool, print) = (Pool::new(threads.threads)?, |figure| output.print(&figure));
                runtime()?.block_on(interruptible(soak.run(context.program.clone(), pool, &print)))
            }
            Self::S3 { settings, threads, output } => {
                let (pool, print) = (Pool::new(threads.threads)?, |figure| output.print(&figure));
                runtime()?.block_on(s3::run(settings, pool, &print)).map(|()| 0)
            }
            Self::Process { file } => runtime()?.block_on(Assignment::perform_file(&file)).map(|()| 0),
            Self::Merge { files, output } => {
                let outcome = Outcome::merge(files.iter().map(|file| Outcome::load(file)))?;
                output.report(&Report::new(outcome, None))
            }
        }
    }
}

/// For coordination only: the load runs on a [`Pool`].
fn runtime() -> Result<Runtime> {
    Ok(tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build()?)
}

impl Output {
    fn print(&self, figures: &(impl Serialize + Display)) -> Result<()> {
        let text = if self.json { serde_json::to_string(figures)? } else { figures.to_string() };
        Ok(writeln!(stdout(), "{text}")?)
    }

    fn report(&self, report: &Report) -> Result<u8> {
        self.print(report)?;
        Ok((!report.is_correct()).into())
    }
}

fn unix_time(seconds: u32) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.into())
}

/// So that a run fails before it begins rather than after.
fn check_writable(file: &Path) -> Result<()> {
    File::create(file).map(drop).with_context(|| format!("cannot write {}", file.display()))
}

impl Acks {
    fn run(self, dir: PathBuf, seconds: u32) -> Result<()> {
        let Self { hosts, part, start, rate, writers_each, batch_gap, size, remote_copies, out } = self;
        check_writable(&out)?;
        let load = Load { size, ..Load::new(writers_each * hosts.len() as u32, rate, seconds) };
        let batch_gap = Duration::from_millis(batch_gap);
        let bare = Bare { dir, hosts, part, start: unix_time(start), load, batch_gap, remote_copies };
        runtime()?.block_on(bare.perform())?.save(&out)
    }
}

impl Part {
    fn run(self, context: &Context) -> Result<()> {
        context.client_config()?;
        check_writable(&self.out)?;
        let Run { run, sites, processes, load } = self.whole;
        let assignment = Assignment {
            plan: Plan { run, load, sites },
            part: self.part,
            client_file: context.config.clone().unwrap_or_default(),
            start: unix_time(self.start),
            threads: self.threads.threads,
            servers: self.server_pid,
        };
        runtime()?.block_on(assignment.perform_in(processes, &context.program))?.save(&self.out)
    }
}
