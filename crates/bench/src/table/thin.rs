//! Thin links: how well shipping fills one, and who waits when a burst outruns it.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use plait_client::Session;
use plait_dev::Options;
use tokio::time::{interval, sleep, sleep_until, timeout};

use super::fresh::{compare, disturbed, load};
use super::rig::{Rig, Scratch};
use super::site::{Files, PATIENCE, Site, count, timed};
use crate::handoff::Size;
use crate::{Latency, noise};

pub const LINK_MBIT: u32 = 40;
pub const LINK_BYTES: f64 = LINK_MBIT as f64 * 125e3;
const HOG_WRITE: usize = 256 << 10;
const LIGHT_WRITERS: u64 = 30;
const LIGHT_PACE: Duration = Duration::from_millis(500);

/// Two sites 150 ms apart, on a link that is thin or that the operator has capped.
async fn two_sites(rig: &Rig<'_>, by_operator: bool) -> Result<Scratch> {
    let cluster = rig.two_sites(vec![150.0], (!by_operator).then_some(LINK_MBIT.into()))?;
    if by_operator {
        let session = cluster.site("arden")?.connect().await?;
        let mut topology = session.topology().await?;
        topology.version += 1;
        topology.wan.caps.insert((topology.sites[0].id, topology.sites[1].id), LINK_MBIT.try_into()?);
        session.reconfigure(topology).await?;
    }
    Ok(cluster)
}

fn sent_by_arden(cluster: &Scratch) -> Result<f64> {
    Ok(cluster.traffic()?.iter().filter(|link| link.from == "arden").map(|link| link.bytes as f64).sum())
}

/// Has `writers` sessions together offer `rate` bytes a second for `time`. Returns them, and their bytes.
async fn burst(
    site: &Site,
    writers: u64,
    size: usize,
    rate: f64,
    time: Duration,
) -> Result<(Vec<Session>, f64)> {
    let (sessions, gap) = (site.sessions(writers).await?, Duration::from_secs_f64(size as f64 / rate));
    let (began, files) = (Instant::now(), time.div_duration_f64(gap) as u64);
    let file = move |number| (format!("burst/{number}"), noise::make(number, size));
    site.put_paced(&sessions, files, move |number| began + gap * number as u32, file).await?;
    Ok((sessions, (files * size as u64) as f64))
}

/// Light writers each put a small file twice a second. Returns the times until `far` could read them.
async fn light_writes(near: &Site, far: &Site, time: Duration) -> Result<Latency> {
    let (writers, reader) = (near.sessions(LIGHT_WRITERS).await?, &far.connect().await?);
    let (began, gap) = (Instant::now(), LIGHT_PACE / LIGHT_WRITERS as u32);
    let write = async |number: u64| {
        let writer = &writers[(number % LIGHT_WRITERS) as usize];
        sleep_until((began + gap * number as u32).into()).await;
        Files::SMALL.put(writer, number..number + 1).await?;
        let acknowledged = Instant::now();
        reader.wait_for(&writer.token().await?, PATIENCE).await?;
        Files::SMALL.get_verified(reader.clone(), number).await?;
        anyhow::Ok(acknowledged.elapsed())
    };
    let mut lags = Latency::default();
    let writes = (0..time.div_duration_f64(gap) as u64).map(write);
    try_join_all(writes).await?.into_iter().for_each(|lag| lags.record(lag));
    Ok(lags)
}

/// One more light writer puts and flushes a small file twice a second.
async fn flushes(site: &Site, time: Duration) -> Result<Latency> {
    let (session, mut pace, mut times) = (site.connect().await?, interval(LIGHT_PACE), Latency::default());
    let end = Instant::now() + time;
    while times.count() == 0 || Instant::now() < end {
        pace.tick().await;
        session.put("flushed", Files::SMALL.data(times.count())).await?;
        times.record(Duration::from_secs_f64(timed(session.flush(PATIENCE)).await?.1));
    }
    Ok(times)
}

/// The hand-off takes half of each link, and hogs at Arden offer four times it.
pub async fn hogs(rig: &Rig<'_>) -> Result<()> {
    let thin = Options { mbit: Some(LINK_MBIT.into()), ..Options::default() };
    // Each link carries the writes of one of the three sites.
    let load = load(rig, (3.0 * LINK_BYTES / 2.0 / Size::Small.mean_bytes()) as u32);
    let base = disturbed(rig, &thin, load.clone(), async |_| Ok(())).await?;
    for (who, hogs) in [("a hog", 1), ("six hogs", 6)] {
        let flood = async |cluster: &Scratch| {
            let site = cluster.site("arden")?;
            let ((_, bytes), seconds) =
                timed(burst(&site, hogs, HOG_WRITE, 4.0 * LINK_BYTES, rig.window())).await?;
            rig.say(format!("what {who} got to write, against the link"), bytes / seconds / LINK_BYTES, "x")
        };
        let report = disturbed(rig, &thin, load.clone(), flood).await?;
        compare(rig, &format!("beside {who} on {LINK_MBIT} Mbit/s links"), &base, &report)?;
    }
    Ok(())
}

/// A burst of four times the link, from one hog and from all writers alike, each beside light writers.
pub async fn bursts(rig: &Rig<'_>, by_operator: bool) -> Result<()> {
    let time = rig.window();
    let crowd = u64::from(rig.settings.writers).div_ceil(3);
    for (who, writers, size) in [("a hog", 1, HOG_WRITE), ("all writers alike", crowd, 16 << 10)] {
        let cluster = two_sites(rig, by_operator).await?;
        let (arden, brisk) = (cluster.site("arden")?, cluster.site("brisk")?);
        let (before, began) = (sent_by_arden(&cluster)?, Instant::now());
        let use_of_link = async {
            sleep(time).await;
            Ok((sent_by_arden(&cluster)? - before) / began.elapsed().as_secs_f64() / LINK_BYTES)
        };
        let ((sessions, bytes), lags, flushes, use_of_link) = tokio::try_join!(
            burst(&arden, writers, size, 4.0 * LINK_BYTES, time),
            light_writes(&arden, &brisk, time),
            flushes(&arden, time),
            use_of_link,
        )?;
        let reader = brisk.connect().await?;
        for session in &sessions {
            reader.wait_for(&session.token().await?, PATIENCE).await?;
        }
        let (sent, seconds) = (sent_by_arden(&cluster)? - before, began.elapsed().as_secs_f64());
        let files = timeout(PATIENCE, count(&reader, "burst", false)).await??;
        ensure!((files * size as u64) as f64 == bytes, "only {files} files of the burst arrived");
        let light = ((lags.count() + flushes.count()) * Files::SMALL.size as u64) as f64;
        let link = if by_operator { "an operator's cap of" } else { "a link of" };
        rig.say(format!("{who}, four times {link} {LINK_MBIT} Mbit/s: all visible after"), seconds, "s")?;
        rig.say("  use of the link during the burst", 100.0 * use_of_link, "%")?;
        rig.say("  use of the link until all was visible", 100.0 * sent / seconds / LINK_BYTES, "%")?;
        rig.say("  WAN bytes per byte written", sent / (bytes + light), "")?;
        rig.say("  light writers' visibility p50", lags.ms(0.5), "ms")?;
        rig.say("  light writers' visibility p99", lags.ms(0.99), "ms")?;
        rig.say("  a light writer's longest flush", flushes.ms(1.0), "ms")?;
    }
    Ok(())
}
