//! The rows of files that very many writes have made, each against the same bytes put at once.

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use plait_client::{Session, Write};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::rig::Rig;
use super::site::{Site, any_below, repeat, timed};
use crate::noise;

const WRITERS: u64 = 64;

/// The seconds that it takes to read the file, whose bytes must be `data`.
async fn read_whole(session: &Session, path: &str, data: &[u8]) -> Result<f64> {
    let reading = async {
        let (mut chunks, mut hash) = (session.latest().download(path, 0, None).await?.chunks, Xxh3::new());
        while let Some(chunk) = chunks.try_next().await? {
            hash.update(&chunk);
        }
        anyhow::Ok(hash.digest())
    };
    let (hash, seconds) = timed(reading).await?;
    ensure!(hash == xxh3_64(data), "{path} has wrong bytes");
    Ok(seconds)
}

/// The file `made` should have `data`.
async fn against_a_put(rig: &Rig<'_>, site: &Site, what: String, data: Vec<u8>) -> Result<()> {
    let (session, data) = (site.connect().await?, bytes::Bytes::from(data));
    let first = read_whole(&session, "made", &data).await?;
    rig.say(format!("{what}: first read"), first * 1e3, "ms")?;
    rig.say("  second read", read_whole(&session, "made", &data).await? * 1e3, "ms")?;
    session.put("put", data.clone()).await?;
    rig.say("  the same bytes put at once", read_whole(&session, "put", &data).await? * 1e3, "ms")?;
    let (reader, places) = (session.latest(), data.len() as u64);
    for (what, path) in [("  a read of 4 KiB, p50", "made"), ("    put at once", "put")] {
        let reads = repeat(rig.time() / 10, |_| reader.read(path, any_below(places), Some(4096))).await?;
        rig.say(what, reads.ms(0.5), "ms")?;
    }
    Ok(())
}

/// Has each writer send its own `count` writes, which `write` gives for a writer and a number.
async fn write_side_by_side(
    site: &Site,
    count: u64,
    write: impl Fn(u64, u64) -> (u64, Vec<u8>) + Copy + Send + 'static,
) -> Result<()> {
    let writer = |session: Session, index| async move {
        for (offset, data) in (0..count).map(move |number| write(index, number)) {
            session.write_at("made", offset, data).await?;
        }
        Ok(session.close().await?)
    };
    site.with_each(&site.sessions(WRITERS).await?, writer).await.map(drop)
}

pub async fn filled(rig: &Rig<'_>) -> Result<()> {
    const BLOCK: u64 = 4096;
    let (cluster, each) = (rig.one_site()?, rig.shrunk(1_900_000_000 / BLOCK / WRITERS));
    let (site, block) = (cluster.site("arden")?, |number| noise::make(number, BLOCK as usize));
    let write = move |writer, number| ((writer * each + number) * BLOCK, block(writer * each + number));
    write_side_by_side(&site, each, write).await?;
    let data: Vec<_> = (0..WRITERS * each).flat_map(block).collect();
    against_a_put(rig, &site, format!("{} MB from {WRITERS} writers", data.len() / 1_000_000), data).await
}

/// Each writer has slots of its own, so the order between writers does not matter.
pub async fn patched(rig: &Rig<'_>) -> Result<()> {
    const SLOT: u64 = 64;
    const SLOTS_EACH: u64 = 1024;
    let (cluster, each) = (rig.one_site()?, rig.shrunk(300_000).div_ceil(WRITERS));
    let (site, mut data) = (cluster.site("arden")?, noise::make(0, (SLOT * SLOTS_EACH * WRITERS) as usize));
    let first = site.connect().await?;
    first.put("made", data.clone()).await?;
    first.close().await?;
    let patch = move |writer: u64, number: u64| {
        let patch = noise::make(1 + writer * each + number, SLOT as usize);
        ((xxh3_64(&patch) % SLOTS_EACH * WRITERS + writer) * SLOT, patch)
    };
    write_side_by_side(&site, each, patch).await?;
    for (offset, patch) in (0..WRITERS * each).map(|number| patch(number / each, number % each)) {
        data[offset as usize..][..patch.len()].copy_from_slice(&patch);
    }
    against_a_put(rig, &site, format!("4 MiB with {} patches", WRITERS * each), data).await
}

pub async fn shared(rig: &Rig<'_>) -> Result<()> {
    const LINE: &[u8] = &[b'x'; 64];
    let (cluster, sessions) = (rig.one_site()?, rig.shrunk(100_000));
    let site = cluster.site("arden")?;
    site.steps(0..sessions, |session, _| async move { Ok(session.append("made", LINE).await?) }).await?;
    against_a_put(rig, &site, format!("a log of {sessions} sessions"), LINE.repeat(sessions as usize))
        .await?;
    let session = site.connect().await?;
    for (what, path) in [("  an append and a stat, p50", "made"), ("    put at once", "put")] {
        let round = async |_| {
            session.append(path, LINE).await?;
            session.stat(path).await
        };
        rig.say(what, repeat(rig.time() / 10, round).await?.ms(0.5), "ms")?;
    }
    let size = session.stat("made").await?.size;
    rig.say("  its rename", timed(session.rename("made", "renamed")).await?.1 * 1e3, "ms")?;
    let left = session.latest().stat_many(["made", "renamed"]).await?;
    ensure!(
        left.into_iter().map(|it| it.map(|it| it.size)).eq([None, Some(size)]),
        "the rename left lines behind"
    );
    Ok(())
}

pub async fn renamed(rig: &Rig<'_>) -> Result<()> {
    let (cluster, appends, mut data) = (rig.one_site()?, rig.shrunk(1_100_000), Vec::new());
    let session = cluster.site("arden")?.connect().await?;
    for line in (0..appends).map(|number| format!("{number}\n")) {
        data.extend(line.as_bytes());
        drop(session.start("run/log", Write::Append, line).await?);
    }
    session.publish().await?;
    let ms = timed(session.copy("run/log", "copy")).await?.1 * 1e3;
    rig.say(format!("a log of {appends} appends: copy"), ms, "ms")?;
    rig.say("  rename", timed(session.rename("run/log", "run/log.1")).await?.1 * 1e3, "ms")?;
    rig.say("  rename of its folder", timed(session.rename("run", "done")).await?.1 * 1e3, "ms")?;
    read_whole(&session, "copy", &data).await?;
    rig.say("  a read afterwards", read_whole(&session, "done/log.1", &data).await? * 1e3, "ms")
}
