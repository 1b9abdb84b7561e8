//! Uneven traffic. Each row also shows what it does to bystanders, during and afterwards.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use plait_client::{Session, Write};
use tokio::time::sleep;

use super::bystanders;
use super::rig::Rig;
use super::site::{Files, PATIENCE, Site, count, timed};
use crate::Latency;

pub async fn hot_read(rig: &Rig<'_>) -> Result<()> {
    let read = async |site: &Site, _: &Site| {
        site.fill(Files::SMALL, 0..1, 1).await?;
        let readers = rig.shrunk(2000);
        let gets = site.hammer(readers, rig.time(), |session| Files::SMALL.get_verified(session, 0)).await?;
        let rate = gets.count() as f64 / rig.time().as_secs_f64();
        rig.say(format!("one file read by {readers} sessions"), rate, "/s")
    };
    bystanders::beside(rig, read).await
}

pub async fn hot_append(rig: &Rig<'_>) -> Result<()> {
    const LINE: &[u8] = &[b'x'; 128];
    let append = async |site: &Site, _: &Site| {
        let writers = rig.shrunk(6000);
        let append = |session: Session| async move { Ok(session.append("shared", LINE).await?) };
        let appends = site.hammer(writers, rig.time(), append).await?.count();
        let (session, deadline) = (site.connect().await?, Instant::now() + PATIENCE);
        let size = async || {
            session.latest().stat_many(["shared"]).await.map(|mut stats| stats.pop()?.map(|stat| stat.size))
        };
        while size().await? != Some(appends * LINE.len() as u64) {
            ensure!(Instant::now() < deadline, "the shared file has the wrong size");
            sleep(Duration::from_millis(50)).await;
        }
        rig.say(
            format!("one file appended to by {writers} writers"),
            appends as f64 / rig.time().as_secs_f64(),
            "/s",
        )
    };
    bystanders::beside(rig, append).await
}

pub async fn watchers(rig: &Rig<'_>) -> Result<()> {
    const PACE: Duration = Duration::from_millis(10);
    let watch = async |site: &Site, _: &Site| {
        let (sessions, writer) = (site.sessions(rig.shrunk(2000)).await?, site.connect().await?);
        let (files, began) = (rig.time().div_duration_f64(PACE) as u32, Instant::now());
        // File `n` is due at `n * PACE`, and its size is `n`.
        let watching = site.with_each(&sessions, |session, _| async move {
            let (mut watch, mut lags) = (session.watch("watched")?, Latency::default());
            while lags.count() < files.into() {
                for stat in watch.next_batch(None).await?.into_iter().filter_map(|event| event.stat) {
                    lags.record((began + PACE * stat.size as u32).elapsed());
                }
            }
            Ok(lags)
        });
        let writing = async {
            let writer = writer.in_order();
            for number in 0..files {
                tokio::time::sleep_until((began + PACE * number).into()).await;
                drop(
                    writer.start(format!("watched/{number}"), Write::put(), vec![0; number as usize]).await?,
                );
            }
            Ok(writer.sync().await?)
        };
        let lags: Latency = tokio::try_join!(watching, writing)?.0.into_iter().sum();
        rig.say(
            format!("{} watchers of 100 new files a second: lag p99", sessions.len()),
            lags.ms(0.99),
            "ms",
        )
    };
    bystanders::beside(rig, watch).await
}

/// Writes each file from a session of its own, and returns how many sessions that was a second.
async fn one_shot_writers(site: &Site, sessions: u64) -> Result<f64> {
    let put = |session, number| async move { Files::TINY.put(&session, number..number + 1).await };
    Ok(sessions as f64 / timed(site.steps(0..sessions, put)).await?.1)
}

pub async fn short_sessions(rig: &Rig<'_>) -> Result<()> {
    let visit = async |site: &Site, _: &Site| {
        let sessions = rig.shrunk(100_000);
        rig.say(
            format!("{sessions} sessions that put one file"),
            one_shot_writers(site, sessions).await?,
            "/s",
        )
    };
    bystanders::beside(rig, visit).await
}

pub async fn gather(rig: &Rig<'_>) -> Result<()> {
    let gather = async |site: &Site, remote: &Site| {
        let writers = rig.shrunk(1_000_000);
        one_shot_writers(site, writers).await?;
        let (step, reader) = (site.connect().await?, remote.connect().await?);
        let (listed, seconds) = timed(count(&step, Files::TINY.dir, true)).await?;
        ensure!(listed == writers, "the listing has {listed} of {writers} files");
        rig.say(format!("a step lists the files of {writers} one-shot writers"), seconds * 1e3, "ms")?;
        rig.say("  then its put", timed(step.put("gathered", "done")).await?.1 * 1e3, "ms")?;
        let ((), seconds) = timed(reader.wait_for(&step.token().await?, PATIENCE)).await?;
        ensure!(count(&reader, Files::TINY.dir, true).await? == writers, "the output came before its inputs");
        rig.say("  until Brisk shows it", seconds * 1e3, "ms")
    };
    bystanders::beside(rig, gather).await
}
