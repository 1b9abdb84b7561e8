//! Asking a cluster whether it serves, and waiting until it does.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use plait_client::{Error, Session};
use plait_model::access::ANY_CONTAINER;
use plait_model::status::Waiting;
use plait_model::topology::ZoneId;
use plait_model::{NodeId, Topology};
use plait_net::config::ClientConfig;
use plait_net::tls::Dialer;
use rustix::process::Signal;
use tokio::time::timeout;

use crate::daemon::{Daemon, POLL};

const ATTEMPT: Duration = Duration::from_secs(10);
/// How long a cluster may take to serve.
const STARTING: Duration = Duration::from_secs(120);
/// How long nodes that have just started get to become witnesses.
const WITNESSING: Duration = Duration::from_secs(5);
/// Only ever read, so it never comes to exist.
const CONTAINER: &str = "plait-dev";

/// Runs `work` on a thread of its own, so that the caller may be inside a runtime or not.
fn ask<T: Send>(work: impl Future<Output = Result<T>> + Send) -> Result<T> {
    let work = async { timeout(ATTEMPT, work).await.context("no answer")? };
    let run = || tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work);
    std::thread::scope(|scope| scope.spawn(run).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Succeeds if `node` completes a handshake at `address`.
pub fn greet(client: &ClientConfig, node: NodeId, address: &str) -> Result<()> {
    ask(async { Ok(Dialer::new(&client.identity).to_node(address, node).await.map(drop)?) })
}

/// Succeeds if the site answers a read and hears every other site. Unless `linked`, it may wait for them instead.
pub fn serves(client: &ClientConfig, linked: bool) -> Result<()> {
    ask(async {
        let session = match Session::connect(client, CONTAINER).await {
            // The site keeps only placed containers.
            Err(Error::Denied(_)) => Session::connect(client, ANY_CONTAINER).await?,
            session => session?,
        };
        serves_in(&session, linked).await?;
        for zone in session.placed_zones().await? {
            serves_in(&zone, linked).await?;
        }
        Ok(())
    })
}

async fn serves_in(session: &Session, linked: bool) -> Result<()> {
    let mut status = session.status().await?;
    if let Some(waiting) = status.waiting {
        // The only site of a cluster that was copied waits for `plait admin vouch`.
        let needs_operator = waiting == Waiting::ForPlacement
            && (session.zone().is_placed() || session.topology().await?.live_sites().count() == 1);
        ensure!(!linked || needs_operator, "{waiting}");
        if needs_operator && !session.zone().is_placed() {
            eprintln!("plait: {} gives no views: {waiting}", status.site);
        }
        return Ok(());
    }
    if session.zone() != ZoneId::EMPTY {
        session.latest().stat_many(["probe"]).await?;
    }
    for link in &status.links {
        ensure!(link.reachable || !linked, "it does not hear {}", link.site);
    }
    // Until then the site cannot do without any machine. Lost data or full disks can put that off for good.
    let deadline = Instant::now() + WITNESSING;
    while status.nodes.iter().all(|node| node.up)
        && status.nodes.iter().any(|node| node.in_doubt)
        && status.missing.is_empty()
        && Instant::now() < deadline
    {
        tokio::time::sleep(POLL).await;
        status = session.status().await?;
    }
    Ok(())
}

/// The topology that the site's nodes follow.
pub fn topology(client: &ClientConfig) -> Result<Topology> {
    ask(async { Ok(Session::connect(client, ANY_CONTAINER).await?.topology().await?) })
}

/// Waits until `daemon` passes `probe`. Unless `started`, it may be down or dying, and is started once.
pub fn supervise(
    name: &str,
    daemon: &Daemon,
    mut started: bool,
    command: impl Fn() -> Command,
    probe: impl Fn() -> Result<()>,
) -> Result<()> {
    retry(|| {
        if !started {
            started = daemon.start(command())?;
            daemon.signal(Signal::CONT)?;
        } else if daemon.pid()?.is_none() {
            bail!("it exited");
        }
        Ok(probe())
    })
    .map_err(|error| anyhow!("{name} did not start: {error:#}\n{}", daemon.last_words()))
}

/// Repeats `attempt` while its inner result is an error. An outer error is final.
pub fn retry(mut attempt: impl FnMut() -> Result<Result<()>>) -> Result<()> {
    let deadline = Instant::now() + STARTING;
    loop {
        match attempt()? {
            Err(_) if Instant::now() < deadline => std::thread::sleep(POLL),
            outcome => return outcome,
        }
    }
}
