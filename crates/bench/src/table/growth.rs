//! The rows that show what does not grow with the writers, the files or the appends.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use plait_client::{Session, Write};
use tokio::time::sleep;

use super::rig::{Rig, Scratch};
use super::site::{Files, PATIENCE, any_below, count, repeat, timed};

/// Times verified gets of random files among the first `files`, and returns the p99.
async fn look_up(rig: &Rig<'_>, cluster: &Scratch, files: u64, what: String) -> Result<f64> {
    let get = move |session| Files::TINY.get_verified(session, any_below(files));
    let (cpu, before) = (cluster.cpu_s()?, cluster.disk_mb()?);
    let (gets, after) = (cluster.site("arden")?.hammer(8, rig.time(), get).await?, cluster.disk_mb()?);
    rig.say(format!("look-up p99: {what}"), gets.ms(0.99), "ms")?;
    rig.say("  p50", gets.ms(0.5), "ms")?;
    rig.say_cpu(cluster, cpu, gets.count())?;
    rig.say("  read from the disk meanwhile", after[0] - before[0], "MB")?;
    rig.say("  written to it", after[1] - before[1], "MB")?;
    Ok(gets.ms(0.99))
}

/// Waits until the index has no merges left, when the nodes write next to nothing.
async fn merged(cluster: &Scratch) -> Result<()> {
    let (mut written, deadline) = (f64::NEG_INFINITY, Instant::now() + PATIENCE);
    while std::mem::replace(&mut written, cluster.disk_mb()?[1]) + 1.0 < written {
        ensure!(Instant::now() < deadline, "the nodes keep writing");
        sleep(Duration::from_secs(2)).await;
    }
    Ok(())
}

pub async fn writers(rig: &Rig<'_>) -> Result<()> {
    let (files, mut p99s) = (rig.shrunk(1_000_000), Vec::new());
    for writers in [6, 60, 600, 6000].map(|writers| files.min(writers)) {
        let cluster = rig.one_site()?;
        cluster.site("arden")?.fill(Files::TINY, 0..files, writers).await?;
        p99s.push(look_up(rig, &cluster, files, format!("{files} files from {writers} writers")).await?);
    }
    rig.say("  most writers against fewest", p99s[3] / p99s[0], "x")
}

pub async fn files(rig: &Rig<'_>) -> Result<()> {
    let (cluster, mut filled, mut steps) = (rig.one_site()?, 0, Vec::new());
    let site = cluster.site("arden")?;
    for files in [1_000_000, 10_000_000, 100_000_000].map(|files| rig.shrunk(files)) {
        site.fill(Files::TINY, filled..files, 24).await?;
        filled = files;
        let (p99, memory) =
            (look_up(rig, &cluster, files, format!("{files} files")).await?, cluster.node_mib()?);
        rig.say(format!("node memory: {files} files"), memory, "MiB")?;
        steps.push((p99, memory));
    }
    rig.say("  look-up p99, most files against a tenth", steps[2].0 / steps[1].0, "x")?;
    rig.say("  node memory, most files against a tenth", steps[2].1 / steps[1].1, "x")?;
    merged(&cluster).await?;
    look_up(rig, &cluster, filled, format!("{filled} files, once merges have ended")).await?;
    rig.say("node memory then", cluster.node_mib()?, "MiB")
}

pub async fn appends(rig: &Rig<'_>) -> Result<()> {
    const LINE: &[u8] = &[b'x'; 64];
    let (cluster, mut medians) = (rig.one_site()?, Vec::new());
    let session = cluster.site("arden")?.connect().await?;
    // One file grows, because another might belong to a shard that is a hop further away.
    let (path, mut made) = ("log", 0);
    for appends in [10, rig.shrunk(1_000_000)] {
        let size = appends * LINE.len() as u64;
        for _ in std::mem::replace(&mut made, appends)..appends {
            drop(session.start(path, Write::Append, LINE).await?);
        }
        session.publish().await?;
        ensure!(session.stat(path).await?.size == size, "{path} has the wrong size");
        let stat = repeat(rig.time() / 4, |_| session.stat(path)).await?.ms(0.5);
        let (reader, from) = (session.latest(), size - 10 * LINE.len() as u64);
        let tail = repeat(rig.time() / 4, |_| reader.read(path, from, None)).await?.ms(0.5);
        rig.say(format!("a file of {appends} appends: stat p50"), stat, "ms")?;
        rig.say(format!("a file of {appends} appends: read of the last ten, p50"), tail, "ms")?;
        medians.push((stat, tail));
    }
    rig.say("  stat, most appends against fewest", medians[1].0 / medians[0].0, "x")?;
    rig.say("  tail read, most appends against fewest", medians[1].1 / medians[0].1, "x")
}

pub async fn folder(rig: &Rig<'_>) -> Result<()> {
    for files in [1_000_000, 3_000_000, 10_000_000] {
        folder_of(rig, rig.shrunk(files)).await?;
    }
    Ok(())
}

async fn folder_of(rig: &Rig<'_>, files: u64) -> Result<()> {
    const DIR: &str = "tiny/0";
    let cluster = rig.one_site()?;
    let site = cluster.site("arden")?;
    site.fill(Files { folders: 1, ..Files::TINY }, 0..files, 24).await?;
    let (session, before) = (site.connect().await?, cluster.node_mib()?);
    let first_page = async |session: &Session| session.latest().list(DIR, false)?.next_page().await;
    let (_, first_s) = timed(first_page(&session)).await?;
    let cpu = cluster.cpu_s()?;
    let (listed, all_s) = timed(count(&session, DIR, false)).await?;
    ensure!(listed == files, "the folder lists {listed} of its {files} files");
    rig.say(format!("a folder of {files} files: first page"), first_s * 1e3, "ms")?;
    rig.say("  the whole listing", files as f64 / all_s, "names/s")?;
    rig.say_cpu(&cluster, cpu, files)?;
    rig.say(format!("  growth of node memory, from {before} MiB"), cluster.node_mib()? - before, "MiB")
}
