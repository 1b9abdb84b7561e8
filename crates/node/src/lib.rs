//! A Plait node: the state machine of `plait-core` with real sockets, disks and clocks.

mod audit;
mod busy_poll;
mod clients;
mod cpu;
mod crowd;
mod descriptors;
mod disk_watchdog;
mod fast_path;
mod forwarder;
mod gateway;
mod gathering;
mod inbound;
mod inbox;
mod keys;
mod lookups;
mod metrics;
mod moved;
mod naps;
mod new_address;
mod outbound;
mod process;
mod receipts;
mod replicas;
mod reverse_dial;
mod router;
mod runs;
mod shared;
mod sides;
mod spares;
mod systemd;
mod threads;
mod timer;
pub mod upgrade;
mod version;
mod zones;

use std::sync::Arc;

use anyhow::{Context, anyhow};
use futures::StreamExt;
use plait_net::config::NodeConfig;
use plait_net::tls;
use plait_store::{Options, original};
use rustix::process::Signal;
use signal_hook_tokio::Signals;

use crate::audit::AuditLog;
use crate::descriptors::Descriptors;
use crate::new_address::NewAddress;
use crate::process::Process;
use crate::router::Router;
use crate::threads::Threads;

/// Runs a node until it is told to stop or can no longer serve.
pub fn run(config: NodeConfig) -> anyhow::Result<()> {
    // A virtual machine can take 10 ms or more to provide a huge page, and acknowledgements would wait for that.
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "cannot turn off huge pages, so acknowledgements may stall while memory grows");
    }
    let cores = cores();
    let (threads, main, spare) = Threads::start(
        config.id.site,
        config.threads.unwrap_or(if cores < 4 { 1 } else { (cores / 6).clamp(3, 8) }),
    )?;
    // Dials resolve names on the other runtimes' threads, and in a partition that can block them all.
    let mut lookups = tokio::runtime::Builder::new_current_thread();
    let lookups =
        lookups.max_blocking_threads(lookup_threads()).on_thread_start(plait_index::give_way).build()?;
    let result = main.block_on(serve(config, threads, lookups.handle().clone()));
    spare.into_iter().chain([main, lookups]).for_each(tokio::runtime::Runtime::shutdown_background);
    result
}

async fn serve(config: NodeConfig, threads: Threads, lookups: tokio::runtime::Handle) -> anyhow::Result<()> {
    let mut signals = Signals::new([Signal::TERM, Signal::INT].map(Signal::as_raw))?;
    NewAddress::in_directory(&config.data).arrive(config.bind).await?;
    let (descriptors, usual) = (Descriptors::of_process(), Options::default());
    let open_files = usual.open_files.min(descriptors.for_store());
    let options = Options { space_limit: config.space_limit, open_files, ..usual };
    let audit_limit = config.audit_limit.unwrap_or(audit::default_limit(config.space_limit));
    let (halt, mut halted) = tokio::sync::mpsc::unbounded_channel();
    let process = Process {
        config: config.clone(),
        router: Arc::new(Router::new(&config)),
        threads: Arc::new(threads),
        main_runtime: tokio::runtime::Handle::current(),
        lookups: (lookups, lookup_threads()),
        audit: AuditLog::open(&config.audit, audit_limit, config.topology.node_name(config.id))?,
        store: options,
        is_restored: original::is_copy(&config.data),
        halt,
    };
    let shared = process.start_main()?;
    zones::follow(process, shared.clone())?;
    keys::follow(config.key_file.clone(), config.identity.clone(), shared.clone())?;
    disk_watchdog::watch(shared.clone())?;
    let listener = tls::listen(config.bind).with_context(|| format!("cannot listen on {}", config.bind))?;
    let (node, version) = (config.topology.node_name(config.id), env!("CARGO_PKG_VERSION"));
    tracing::info!(node, address = %config.bind, version, "serving");
    tokio::spawn(inbound::accept(shared.clone(), listener, config.identity.clone(), descriptors));
    tokio::spawn(shared.router.clone().ask_neighbours());
    tokio::spawn(reverse_dial::keep_spares_open(shared.clone()));
    tokio::spawn(cpu::meter(shared.clone(), cores()));
    tokio::spawn(systemd::report(shared.clone()));
    let result = tokio::select! {
        reason = halted.recv() => Err(anyhow!(reason.unwrap_or_default())),
        _ = signals.next() => Ok(()),
    };
    tracing::info!("stopping");
    systemd::tell(sd_notify::NotifyState::Stopping);
    shared.stop();
    shared.zones.all().iter().for_each(|node| node.stop());
    shared.audit.drain();
    result
}

fn lookup_threads() -> usize {
    cores().clamp(4, 16) + 1
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
