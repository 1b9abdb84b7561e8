//! The rows that time single operations of the Rust client.

use anyhow::{Result, ensure};
use futures::{TryStreamExt, future::try_join_all};
use plait_client::{Session, Write};
use xxhash_rust::xxh3::Xxh3;

use super::rig::Rig;
use super::site::{Files, PATIENCE, any_below, count, repeat, timed};
use crate::{Latency, limit, noise};

const SMALL: Files = Files::SMALL;

/// Each site writes a third of the files, and has a third of the readers, who read the other two thirds.
pub async fn gets(rig: &Rig<'_>) -> Result<()> {
    let (cluster, third) = (rig.three_sites()?, rig.shrunk(1_000_000).div_ceil(3));
    let (sites, files) =
        ([cluster.site("arden")?, cluster.site("brisk")?, cluster.site("corvel")?], 3 * third);
    let firsts = || sites.iter().zip([0, third, 2 * third]);
    try_join_all(firsts().map(|(site, first)| site.fill(SMALL, first..first + third, 24))).await?;
    for writer in &sites {
        let session = writer.connect().await?;
        count(&session, SMALL.dir, true).await?;
        let token = session.token().await?;
        for reader in &sites {
            reader.connect().await?.wait_for(&token, PATIENCE).await?;
        }
    }
    let cpu = cluster.cpu_s()?;
    let reading = firsts().map(|(site, first)| {
        let remote = move || (first + third + any_below(2 * third)) % files;
        site.hammer(64, rig.time(), move |session| SMALL.get_verified(session, remote()))
    });
    let gets: Latency = try_join_all(reading).await?.into_iter().sum();
    let what = format!("verified 4k gets over {files} files, 192 readers");
    rig.say(what, gets.count() as f64 / rig.time().as_secs_f64(), "/s")?;
    rig.say("  p99", gets.ms(0.99), "ms")?;
    rig.say_cpu(&cluster, cpu, gets.count())
}

pub async fn lone(rig: &Rig<'_>) -> Result<()> {
    let (cluster, sync) = (rig.three_sites()?, limit::sync_ms(&rig.settings.dir)?);
    let (site, time) = (cluster.site("arden")?, rig.time() / 2);
    let put = |session: Session| async move {
        let number = rand::random();
        Ok(session.put(SMALL.path(number), SMALL.data(number)).await?)
    };
    let ack = site.hammer(1, time, put).await?.ms(0.5);
    rig.say("a lone writer's acknowledgement, p50", ack, "ms")?;
    rig.say(format!("  against a bare sync of {sync} ms"), ack / sync, "x")?;
    let flush = move |session: Session| async move {
        put(session.clone()).await?;
        Ok(session.flush(PATIENCE).await?)
    };
    let flushed = site.hammer(1, time, flush).await?.ms(0.5);
    rig.say("put and flush, p50; the nearest round trip is 40 ms", flushed, "ms")
}

pub async fn each(rig: &Rig<'_>) -> Result<()> {
    let cluster = rig.three_sites()?;
    let (site, files) = (cluster.site("arden")?, rig.shrunk(100_000));
    let session = site.connect().await?;
    in_bulk(rig, &session, files).await?;

    let (time, say) = (rig.time() / 8, |what: &str, calls: Latency| {
        rig.say(format!("{what}, p50"), calls.ms(0.5), "ms")?;
        rig.say(format!("{what}, p99"), calls.ms(0.99), "ms")
    });
    let (reader, data) = (session.latest(), |number| SMALL.data(number));
    say("get", repeat(time, |_| SMALL.get_verified(session.clone(), any_below(files))).await?)?;
    say("stat", repeat(time, |_| session.stat(SMALL.path(any_below(files)))).await?)?;
    say("stat of a missing file", repeat(time, |n| reader.stat_many([SMALL.path(files + n)])).await?)?;
    say("put", repeat(time, |n| session.put(format!("put/{n}"), data(n))).await?)?;
    say("append", repeat(time, |n| session.append("appended", data(n))).await?)?;
    let visit = async |_| anyhow::Ok(site.connect().await?.close().await?);
    say("connect and close", repeat(time, visit).await?)?;
    let watch = tokio::sync::Mutex::new(site.connect().await?.watch("watched")?);
    let announce = async |n| {
        session.put(format!("watched/{n}"), data(n)).await?;
        watch.lock().await.next(None).await
    };
    say("put, until a watcher at the same site has it", repeat(time, announce).await?)?;

    let ((), seconds) = timed(session.rename(SMALL.dir, "renamed")).await?;
    ensure!(count(&session, "renamed", true).await? == files, "the rename lost files");
    rig.say(format!("rename of a folder of {files} files"), seconds * 1e3, "ms")?;
    drop(cluster);
    large_file(rig).await
}

async fn in_bulk(rig: &Rig<'_>, session: &Session, files: u64) -> Result<()> {
    let say =
        |what: &str, seconds: f64| rig.say(format!("{what}, {files} files"), files as f64 / seconds, "/s");
    say("put_many", timed(SMALL.put(session, 0..files)).await?.1)?;
    session.publish().await?;
    let (read, seconds) =
        timed(session.latest().get_many((0..files).map(|number| SMALL.path(number)))).await?;
    let is_right =
        (0..files).zip(read).all(|(number, data)| data.is_some_and(|data| data == SMALL.data(number)));
    ensure!(is_right, "get_many gave wrong bytes");
    say("get_many", seconds)?;
    let (listed, seconds) = timed(count(session, SMALL.dir, true)).await?;
    ensure!(listed == files, "the listing has {listed} of {files} files");
    say("list", seconds)?;
    let (mut watch, mut events) = (session.watch(SMALL.dir)?, 0);
    let watching = async {
        while events < files {
            events += watch.next_batch(None).await?.len() as u64;
        }
        anyhow::Ok(())
    };
    say("watch from the start", timed(watching).await?.1)
}

/// On one site, where it takes two copies and not six.
async fn large_file(rig: &Rig<'_>) -> Result<()> {
    const MB: usize = 1_000_000;
    let (cluster, megabytes) = (rig.one_site()?, rig.shrunk(5000));
    let (session, mut sent, mut received) =
        (cluster.site("arden")?.connect().await?, Xxh3::new(), Xxh3::new());
    let sending = async {
        let mut upload = session.upload();
        for block in (0..megabytes).map(|number| noise::make(number, MB)) {
            sent.update(&block);
            upload.write(block.into()).await?;
        }
        upload.commit("large", Write::put()).await?.await
    };
    rig.say(format!("put of {megabytes} MB"), megabytes as f64 / timed(sending).await?.1, "MB/s")?;
    let receiving = async {
        let mut chunks = session.latest().download("large", 0, None).await?.chunks;
        while let Some(chunk) = chunks.try_next().await? {
            received.update(&chunk);
        }
        anyhow::Ok(())
    };
    let ((), seconds) = timed(receiving).await?;
    ensure!(sent.digest() == received.digest(), "the large file has wrong bytes");
    rig.say(format!("get of {megabytes} MB"), megabytes as f64 / seconds, "MB/s")
}
