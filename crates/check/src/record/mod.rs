//! Clients that run the randomized workload and log what they send and get back.

mod actor;
mod contender;
mod exchange;
mod last;
mod mounted;
mod reads;
mod s3;
mod siblings;
mod snapshots;
mod stalls;
mod streams;
mod writes;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::StreamExt;
use futures::future::try_join_all;
use plait_client::ClientConfig;
use rand::prelude::*;
use rustix::process::Signal;
use signal_hook_tokio::Signals;
use tokio::task::JoinSet;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::actor::Actor;
use self::contender::Contender;
use self::exchange::Exchange;
pub use self::last::{Final, read_final};
use self::mounted::Mounted;
use crate::history::{Event, Writer};
use crate::log::Log;

/// Those of a session that has several.
const THREADS: usize = 3;

/// What every recording command needs.
#[derive(Clone, Debug, clap::Args)]
pub struct Target {
    /// A client file; with several, the sessions are spread over their sites
    #[arg(required = true, value_name = "CLIENT_FILE")]
    pub clients: Vec<PathBuf>,
    /// The record to write, which must not exist
    #[arg(long, short, value_name = "FILE")]
    pub output: PathBuf,
    /// The same for all processes of one run, which uses the container check-SEED
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Workload {
    /// How long to run
    #[arg(long, default_value_t = 60)]
    pub seconds: u32,
    /// Operations a second in each recording process, at most
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Sessions that each recording process has open at once
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(1..=1024))]
    pub sessions: u16,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Through {
    /// Work through this mount of the container, at the first client file's site
    #[arg(long, value_name = "DIR")]
    pub mount: Option<PathBuf>,
    /// There, contend with other mounts for open files, names and locks
    #[arg(long, requires = "mount")]
    pub contend: bool,
    /// Work through the S3 endpoints of the first client file's site, which a file like SITE.s3.env names
    #[arg(long, value_name = "FILE", conflicts_with = "mount")]
    pub s3: Option<PathBuf>,
}

pub fn container(seed: u64) -> String {
    format!("check-{seed}")
}

/// For what is no part of the history.
pub fn side_container(container: &str) -> String {
    format!("{container}-side")
}

/// What the sessions of one process share.
struct Process {
    log: Log,
    container: String,
    clients: Vec<ClientConfig>,
    exchange: Exchange,
    is_stopping: AtomicBool,
    /// The round from which a snapshot is due.
    next_snapshot: AtomicU32,
}

impl Process {
    fn start(target: &Target) -> Result<Arc<Self>> {
        let clients = target.clients.iter().map(|path| plait_client::load_config(path));
        let clients = clients.collect::<Result<_, _>>()?;
        let (log, container) = (Log::create(&target.output)?, container(target.seed));
        let (exchange, is_stopping, next_snapshot) = (Exchange::new(), false.into(), 0.into());
        Ok(Arc::new(Self { log, container, clients, exchange, is_stopping, next_snapshot }))
    }

    /// Names a session, or a thread of one, that has yet to connect.
    fn enrol(&self, client: usize, early: bool) -> Result<Writer> {
        let writer = rand::random_range(1..=Writer::MAX);
        let open = Event::Open { site: self.clients[client].site.clone() };
        self.log.add(writer, [open].into_iter().chain(early.then_some(Event::Early))).map(|()| writer)
    }

    fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    fn goes_on(&self, until: Instant) -> bool {
        Instant::now() < until && !self.is_stopping()
    }
}

/// Runs the workload until its time is up or SIGTERM comes. Failed calls are recorded; an error means
/// that the record could not be written.
pub async fn record(target: &Target, workload: &Workload, through: &Through) -> Result<()> {
    let mut terminate = Signals::new([Signal::TERM.as_raw()])?;
    let process = Process::start(target)?;
    stalls::watch_the_machine(&process);
    let end = Instant::now() + Duration::from_secs(workload.seconds.into());
    let pace = Duration::from_secs(workload.sessions.into()) / workload.rate;
    let name = [
        target.output.file_name().unwrap_or_default().as_encoded_bytes(),
        rustix::system::uname().nodename().to_bytes(),
    ]
    .concat();
    let mut seeds = StdRng::seed_from_u64(xxh3_64_with_seed(&name, target.seed));
    let courier = tokio::spawn(exchange::courier(process.clone()));
    let mut workers = JoinSet::new();
    if let Some(dir) = through.mount.as_ref().filter(|_| through.contend) {
        for program in Contender::programs(&process, dir, &mut seeds)? {
            workers.spawn_blocking(move || program.work(end));
        }
    } else if let Some(dir) = &through.mount {
        let pace = Duration::from_secs(mounted::PROGRAMS.into()) / workload.rate;
        for program in Mounted::programs(&process, dir, &mut seeds)? {
            workers.spawn_blocking(move || program.work(pace, end));
        }
        workers.spawn(contend(process.clone(), seeds, end));
    } else if let Some(file) = &through.s3 {
        for _ in 0..workload.sessions {
            workers.spawn(s3::work(process.clone(), file.clone(), StdRng::from_rng(&mut seeds), pace, end));
        }
    } else {
        for number in 0..usize::from(workload.sessions) {
            workers.spawn(work(process.clone(), number, StdRng::from_rng(&mut seeds), pace, end));
        }
    }
    while !workers.is_empty() {
        tokio::select! {
            Some(outcome) = workers.join_next() => outcome??,
            _ = terminate.next() => process.is_stopping.store(true, Ordering::Relaxed),
        }
    }
    courier.abort();
    process.log.finish()
}

/// One session after another. Every third worker keeps its sessions for minutes. One session in four has
/// early views, and one in five has several threads.
async fn work(
    process: Arc<Process>,
    number: usize,
    mut rng: StdRng,
    pace: Duration,
    end: Instant,
) -> Result<()> {
    let is_long = number.is_multiple_of(3);
    while process.goes_on(end) {
        let (client, early) = (rng.random_range(..process.clients.len()), rng.random_ratio(1, 4));
        let others = if rng.random_ratio(1, 5) { THREADS - 1 } else { 0 };
        let others = (0..others).map(|_| process.enrol(client, early)).collect::<Result<Vec<_>>>()?;
        let Some(mut actor) = Actor::open(&process, client, early, StdRng::from_rng(&mut rng)).await? else {
            tokio::time::sleep(Duration::from_millis(200)).await;
            continue;
        };
        let lasts = |millis| end.min(Instant::now() + Duration::from_millis(millis));
        match rng.random_range(0..8) {
            0 if !is_long => actor.watch(lasts(rng.random_range(500..8000)), pace).await?,
            1 if !is_long => actor.follow(lasts(rng.random_range(500..8000)), pace).await?,
            _ => {}
        }
        let until =
            lasts(if is_long { rng.random_range(20_000..300_000) } else { rng.random_range(0..2000) });
        let mut others: Vec<_> = others.into_iter().map(|writer| actor.sibling(writer)).collect();
        while actor.goes_on(until) {
            // Threads act back to back, so that their calls overlap.
            let (began, actions) = (Instant::now(), 1 + 2 * others.len());
            let threads = others.iter_mut().chain([&mut actor]).map(|thread| thread.act_often(actions));
            let operations: u32 = try_join_all(threads.collect::<Vec<_>>()).await?.into_iter().sum();
            tokio::time::sleep_until(until.min(began + pace * operations).into()).await;
        }
        actor.leave().await?;
    }
    Ok(())
}

/// Replaces one file again and again during each rush, from outside the mount.
async fn contend(process: Arc<Process>, mut rng: StdRng, end: Instant) -> Result<()> {
    while process.goes_on(end) {
        if process.exchange.is_rush()
            && let Some(mut actor) = Actor::open(&process, 0, false, StdRng::from_rng(&mut rng)).await?
        {
            while process.exchange.is_rush() && actor.replace_contested().await? {
                tokio::time::sleep(Duration::from_millis(rng.random_range(0..4))).await;
            }
            actor.leave().await?;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok(())
}
