//! The slowest requests of light users while a site compacts its disks and its index, and while it repairs them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use plait_client::Session;
use plait_dev::Options;
use tokio::task::block_in_place;
use tokio::time::{Instant, interval, sleep, sleep_until};

use super::footprint::{disk_use, lane_bytes};
use super::rig::Rig;
use super::site::{Files, PATIENCE, Site, any_below};
use crate::Latency;

const VICTIM: &str = "arden-1";
/// Half of them put and half get, each at this pace.
const SESSIONS: u64 = 12;
const PACE: Duration = Duration::from_millis(20);
const PROBES: Files = Files { dir: "probes", ..Files::SMALL };

pub async fn each(rig: &Rig<'_>) -> Result<()> {
    let mut options = Options { sites: vec!["arden".into()], ..Options::default() };
    options.settings.retention = Some(rig.window());
    let cluster = rig.cluster(&options)?;
    let (site, small, tiny) = (cluster.site("arden")?, rig.shrunk(500_000), rig.shrunk(5_000_000));
    site.fill(Files::SMALL, 0..small, 16).await?;
    site.fill(Files::TINY, 0..tiny, 24).await?;
    sleep(rig.time()).await;
    let calm = Instant::now() + rig.time();
    probe(rig, &site, small, "calm", async || Ok(Instant::now() > calm)).await?;

    // Every file of the lanes with 4 KiB files is rewritten, and the index is pruned in one merge.
    let (session, window_ends) = (site.connect().await?, Instant::now() + rig.window());
    let lanes = lane_bytes(&cluster)? - small * Files::SMALL.size as u64 * 9 / 10;
    for (files, count) in [(Files::SMALL, small), (Files::TINY, tiny)] {
        for numbers in Vec::from_iter((1..count).step_by(2)).chunks(4096) {
            files.delete(&session, numbers).await?;
        }
    }
    let index = disk_use(&cluster, "index")?;
    sleep_until(window_ends).await;
    let is_compact = async || Ok(lane_bytes(&cluster)? < lanes && disk_use(&cluster, "index")? < index);
    probe(rig, &site, small, "during compaction", is_compact).await?;

    block_in_place(|| cluster.wipe(VICTIM).and_then(|()| cluster.start(VICTIM)))?;
    let (session, noticed) = (site.connect().await?, Instant::now() + Duration::from_secs(2));
    let is_whole = async || {
        let status = session.status().await?;
        Ok(Instant::now() > noticed && status.index_complete && status.short_of_copies_bytes == 0)
    };
    probe(rig, &site, small, "during repair", is_whole).await
}

/// Times puts, and gets of the even ones among the first `files`, from their intended starts until `is_over`.
async fn probe(
    rig: &Rig<'_>,
    site: &Site,
    files: u64,
    what: &str,
    is_over: impl AsyncFn() -> Result<bool>,
) -> Result<()> {
    let (sessions, stop, began) =
        (site.sessions(SESSIONS).await?, Arc::new(AtomicBool::new(false)), Instant::now());
    let user = |session: Session, index| {
        let stop = stop.clone();
        async move {
            sleep(PACE * index as u32 / SESSIONS as u32).await;
            let (mut pace, mut latency) = (interval(PACE), Latency::default());
            while latency.count() == 0 || !stop.load(Relaxed) {
                let intended = pace.tick().await;
                match index < SESSIONS / 2 {
                    true => PROBES.put(&session, [any_below(u64::MAX)].into_iter()).await?,
                    false => Files::SMALL.get_verified(session.clone(), 2 * any_below(files / 2)).await?,
                }
                latency.record(intended.elapsed());
            }
            Ok(latency)
        }
    };
    let watch = async {
        while !is_over().await? {
            ensure!(began.elapsed() < PATIENCE, "the time {what} did not end");
            sleep(Duration::from_millis(250)).await;
        }
        stop.store(true, Relaxed);
        Ok(())
    };
    let (latencies, ()) = tokio::try_join!(site.with_each(&sessions, user), watch)?;
    rig.say(format!("{what}: for"), began.elapsed().as_secs_f64(), "s")?;
    for (call, users) in ["put", "get"].iter().zip(latencies.chunks(SESSIONS as usize / 2)) {
        let mut sum = Latency::default();
        users.iter().for_each(|each| sum.add(each));
        rig.say(format!("  {call} p99"), sum.ms(0.99), "ms")?;
        rig.say(format!("  the slowest {call}"), sum.ms(1.0), "ms")?;
    }
    Ok(())
}
