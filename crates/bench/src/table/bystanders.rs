//! Light sessions that are timed before, during and after a crowd.

use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::sync::watch;
use tokio::time::sleep;

use super::rig::Rig;
use super::site::{Files, Site};
use crate::{Latency, Pool};

const PAUSE: Duration = Duration::from_millis(2);
/// How many files a newcomer puts in each session.
const VISIT: u64 = 16;

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Before,
    During,
    Settling,
    After,
    Over,
}

#[derive(Default)]
struct Times {
    puts: Latency,
    gets: Latency,
    both: Latency,
}

/// Puts and gets files in `dir`, with a new session for every `visit` of them. It returns the times by phase.
async fn stand_by(
    site: Site,
    dir: &'static str,
    visit: u64,
    phase: watch::Receiver<Phase>,
) -> Result<[Times; 4]> {
    let (files, mut times, mut number) = (Files { dir, ..Files::SMALL }, <[Times; 4]>::default(), 0);
    loop {
        let session = site.connect().await?;
        session.view().await?;
        for _ in 0..visit {
            let Some(times) = times.get_mut(*phase.borrow() as usize) else { return Ok(times) };
            let began = Instant::now();
            files.put(&session, number..number + 1).await?;
            let put = began.elapsed();
            files.get_verified(session.clone(), number).await?;
            times.puts.record(put);
            times.gets.record(began.elapsed() - put);
            times.both.record(began.elapsed());
            number += 1;
            sleep(PAUSE).await;
        }
    }
}

/// Runs `work` at Arden in a new cluster, beside three bystanders. The one at Brisk shares only the machine
/// with a crowd of readers, and the index's work with one of writers.
pub async fn beside(rig: &Rig<'_>, work: impl AsyncFnOnce(&Site, &Site) -> Result<()>) -> Result<()> {
    let cluster = rig.three_sites()?;
    let (arden, brisk) = (cluster.site("arden")?, cluster.site("brisk")?);
    let (pool, phase) = (Pool::new(Some(NonZeroUsize::MIN))?, watch::Sender::new(Phase::Before));
    let bystanders = [
        ("bystander", &arden, u64::MAX),
        ("newcomer", &arden, VISIT),
        ("bystander at Brisk", &brisk, u64::MAX),
    ]
    .map(|(name, site, visit)| (name, pool.spawn(0, stand_by(site.clone(), name, visit, phase.subscribe()))));
    let rest_until = async |next| {
        sleep(rig.time() / 4).await;
        phase.send_replace(next);
    };
    rest_until(Phase::During).await;
    let memory = cluster.node_mib()?;
    work(&arden, &brisk).await?;
    phase.send_replace(Phase::Settling);
    rest_until(Phase::After).await;
    rest_until(Phase::Over).await;
    for (name, timing) in bystanders {
        let [before, during, _, after] = timing.await??;
        rig.say(format!("  a {name}: put and get, p99 before"), before.both.ms(0.99), "ms")?;
        rig.say("    during", during.both.ms(0.99), "ms")?;
        rig.say("      p50", during.both.ms(0.5), "ms")?;
        rig.say("      the put's p99", during.puts.ms(0.99), "ms")?;
        rig.say("      the get's p99", during.gets.ms(0.99), "ms")?;
        rig.say("    after", after.both.ms(0.99), "ms")?;
    }
    rig.say(format!("  growth of node memory, from {memory} MiB"), cluster.node_mib()? - memory, "MiB")?;
    let view = arden.connect().await?.view().await?.view().map(ToString::to_string).unwrap_or_default();
    rig.say("  a cut's string afterwards", view.len() as f64, "bytes")
}
