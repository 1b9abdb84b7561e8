//! The rows that show what a cluster's past costs: deleted names, restarts, a backlog and an earlier copy.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use plait_client::{Session, Write};
use tokio::time::sleep;

use super::footprint::lane_bytes;
use super::rig::{Rig, Scratch};
use super::site::{CONTAINER, Files, PATIENCE, any_below, count, repeat, timed};
use crate::{Latency, noise};

pub async fn deleted_names(rig: &Rig<'_>) -> Result<()> {
    const WRITERS: u64 = 24;
    let (cluster, files) = (rig.one_site()?, rig.shrunk(10_000_000));
    let site = cluster.site("arden")?;
    let session = site.connect().await?;
    session.put("results/first", "x").await?;
    let list = async |_| {
        ensure!(count(&session, "", false).await? == 1, "the listing has other names");
        Ok(())
    };
    let stat = async |_| {
        ensure!(session.latest().stat_many([Files::TINY.dir]).await? == [None], "the folder exists");
        Ok(())
    };
    let before = [repeat(rig.time() / 10, list).await?.ms(0.5), repeat(rig.time() / 10, stat).await?.ms(0.5)];
    site.fill(Files::TINY, 0..files, WRITERS).await?;
    let delete = |session: Session, first| async move {
        let numbers: Vec<_> = (first..files).step_by(WRITERS as usize).collect();
        for numbers in numbers.chunks(4096) {
            Files::TINY.delete(&session, numbers).await?;
        }
        Ok(session.close().await?)
    };
    site.with_each(&site.sessions(WRITERS).await?, delete).await?;
    rig.say(format!("{files} deleted names: first ls of their parent"), timed(list(0)).await?.1 * 1e3, "ms")?;
    rig.say("  later ones, p50", repeat(rig.time() / 10, list).await?.ms(0.5), "ms")?;
    rig.say("    before they were made", before[0], "ms")?;
    for what in ["  first stat of their folder", "  second", "  third"] {
        rig.say(what, timed(stat(0)).await?.1 * 1e3, "ms")?;
    }
    rig.say("  later ones, p50", repeat(rig.time() / 10, stat).await?.ms(0.5), "ms")?;
    rig.say("    before they were made", before[1], "ms")?;
    let step = |session: Session, index| async move {
        session.put(format!("results/{index}"), "x").await?;
        Ok(timed(count(&session, "", false)).await?.1)
    };
    let seconds = site.with_each(&site.sessions(200).await?, step).await?;
    rig.say("  slowest ls of 200 steps at once", seconds.into_iter().fold(0.0, f64::max) * 1e3, "ms")
}

/// The kB between sites and the nodes' milliseconds of CPU, each second, beside one light writer.
async fn at_ease(rig: &Rig<'_>, cluster: &Scratch, what: String) -> Result<()> {
    sleep(rig.time() / 2).await;
    let session = cluster.site("arden")?.connect().await?;
    let sent = || anyhow::Ok(cluster.traffic()?.iter().map(|link| link.bytes).sum::<u64>());
    let (bytes, cpu, began) = (sent()?, cluster.cpu_s()?.0, Instant::now());
    while began.elapsed() < rig.time() / 2 {
        session.put("light", "x").await?;
        sleep(Duration::from_millis(50)).await;
    }
    let seconds = began.elapsed().as_secs_f64();
    rig.say(format!("{what}: between sites"), (sent()? - bytes) as f64 / 1e3 / seconds, "kB/s")?;
    rig.say("  CPU of all nodes", (cluster.cpu_s()?.0 - cpu) * 1e3 / seconds, "ms/s")
}

pub async fn restarts(rig: &Rig<'_>) -> Result<()> {
    let (cluster, restarts) = (rig.three_sites()?, rig.shrunk(120));
    at_ease(rig, &cluster, "no restarts".into()).await?;
    let (sites, session) = (cluster.sites()?, cluster.site("arden")?.connect().await?);
    for (number, site) in (0..restarts).zip(sites.iter().cycle()) {
        let node = format!("{site}-{}", number / sites.len() as u64 % u64::from(rig.settings.nodes));
        cluster.kill(&node)?;
        cluster.start(&node)?;
        session.append("log", "x").await?;
        let step = cluster.site(site)?.connect().await?;
        step.put(format!("step/{number}"), "x").await?;
        step.close().await?;
    }
    at_ease(rig, &cluster, format!("{restarts} restarts")).await
}

/// The link is so thin that the upload outlasts the steps.
pub async fn held_back(rig: &Rig<'_>) -> Result<()> {
    const UPLOAD: Files = Files { dir: "in", folders: 1, size: 1 << 20 };
    let (cluster, steps) = (rig.two_sites(vec![90.0], Some(20.0))?, rig.shrunk(20_000));
    let (arden, brisk, last) = (cluster.site("arden")?, cluster.site("brisk")?, 399);
    let uploader = arden.connect().await?;
    UPLOAD.put(&uploader, 0..=last).await?;
    uploader.close().await?;
    let step = move |session: Session, number| async move {
        session.stat(UPLOAD.path(last)).await?;
        Ok(session.put(format!("out/{number}"), "x").await?)
    };
    arden.steps(0..steps, step).await?;
    sleep(rig.time() / 5).await;
    let (mut delays, there) = (Latency::default(), brisk.connect().await?);
    for _ in 0..9 {
        let here = arden.connect().await?;
        here.put("unrelated", "x").await?;
        let (token, began) = (here.token().await?, Instant::now());
        there.wait_for(&token, rig.window()).await?;
        delays.record(began.elapsed());
    }
    ensure!(there.latest().stat_many([UPLOAD.path(last)]).await? == [None], "the upload ended too soon");
    rig.say(format!("an unrelated write behind {steps} held-back steps, p50"), delays.ms(0.5), "ms")?;
    rig.say("  worst of nine", delays.ms(1.0), "ms")
}

/// Each session reads and writes shared files, so nearly every log waits for others.
pub async fn backlog(rig: &Rig<'_>) -> Result<()> {
    let (cluster, sessions) = (rig.two_sites(vec![40.0], None)?, rig.shrunk(128_000));
    let (arden, nodes) = (cluster.site("arden")?, cluster.nodes()?);
    let behind: Vec<_> = nodes.iter().filter(|node| node.starts_with("brisk")).collect();
    cluster.kill_all(&behind)?;
    let step = |session: Session, number| async move {
        for _ in 0..2 {
            session.latest().stat_many([any_below(8).to_string()]).await?;
            session.start(any_below(8).to_string(), Write::put(), noise::make(number, 2000)).await?.await?;
        }
        Ok(())
    };
    arden.steps(0..sessions, step).await?;
    let last = arden.connect().await?;
    count(&last, "", true).await?;
    let (token, cpu, began) = (last.token().await?, cluster.cpu_s()?.0, Instant::now());
    cluster.start_all(&behind)?;
    cluster.site("brisk")?.connect().await?.wait_for(&token, PATIENCE).await?;
    rig.say(format!("a backlog of {sessions} dependent sessions shows"), began.elapsed().as_secs_f64(), "s")?;
    rig.say("  CPU of all nodes", cluster.cpu_s()?.0 - cpu, "s")
}

pub async fn copy_again(rig: &Rig<'_>) -> Result<()> {
    const FILES: Files = Files { dir: "in", folders: 100, size: 32 << 10 };
    let (cluster, files) = (rig.one_site()?, rig.shrunk(10_000));
    for number in 0..files {
        let path = cluster.dir().join(FILES.path(number));
        fs::create_dir_all(path.parent().expect("it is in a folder"))?;
        fs::write(path, FILES.data(number))?;
    }
    for what in [format!("cp -r of {files} files"), "  again".into()] {
        let (mut command, before) = (rig.program.command(), lane_bytes(&cluster)?);
        command.env("PLAIT_CONFIG", cluster.client_file("arden")).args(["cp", "-r"]);
        let began = Instant::now();
        let output =
            command.arg(cluster.dir().join(FILES.dir)).arg(format!("plait://{CONTAINER}/d")).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        rig.say(what, began.elapsed().as_secs_f64() * 1e3, "ms")?;
        rig.say("    stored", lane_bytes(&cluster)?.saturating_sub(before) as f64 / 1e6, "MB")?;
    }
    ensure!(count(&cluster.site("arden")?.connect().await?, "d", true).await? >= files, "files are missing");
    Ok(())
}
