//! The row for `du` and `find`: how fast they scan, and what that costs a writer.

use anyhow::{Result, ensure};
use futures::TryStreamExt;
use plait_client::{Last, Session};
use plait_model::search::Filter;

use super::rig::Rig;
use super::site::{Files, repeat, timed};

pub async fn row(rig: &Rig<'_>) -> Result<()> {
    let (cluster, files) = (rig.one_site()?, rig.shrunk(10_000_000));
    let site = cluster.site("arden")?;
    site.fill(Files::TINY, 0..files, 24).await?;
    let (session, writer) = (site.connect().await?, site.connect().await?);
    let (cpu, memory) = (cluster.cpu_s()?, cluster.node_mib()?);
    let ((), seconds) = timed(add_up(&session, files)).await?;
    rig.say(format!("du of {files} files"), files as f64 / seconds, "files/s")?;
    rig.say_cpu(&cluster, cpu, files)?;
    let ((), seconds) = timed(find_by_name(&session, files)).await?;
    rig.say("find of one name in a thousand", files as f64 / seconds, "files/s")?;
    rig.say(format!("  growth of node memory, from {memory} MiB"), cluster.node_mib()? - memory, "MiB")?;

    let puts = || repeat(rig.time() / 2, |number| writer.put(format!("other/{number}"), &b"bytes"[..]));
    rig.say("a lone writer's p99", puts().await?.ms(0.99), "ms")?;
    let scans = async {
        loop {
            add_up(&session, files).await?;
        }
    };
    let beside = tokio::select! { puts = puts() => puts, failure = scans => failure };
    rig.say("  beside du", beside?.ms(0.99), "ms")
}

async fn add_up(session: &Session, files: u64) -> Result<()> {
    let view = session.view().await?;
    let top = view.find(Files::TINY.dir, Last::Keep).await?;
    let sum = view.sums(&top, 0, drop).await?[&top.path];
    ensure!((sum.files, sum.bytes) == (files, files * Files::TINY.size as u64), "du gave {sum:?}");
    Ok(())
}

async fn find_by_name(session: &Session, files: u64) -> Result<()> {
    let (view, filter) =
        (session.view().await?, Filter { name: Some("*999.dat".into()), ..Filter::default() });
    let pages = view.search(view.find(Files::TINY.dir, Last::Keep).await?, filter, None).await?;
    let found = pages.try_fold(0, async |found, (page, _)| Ok(found + page.len() as u64)).await?;
    ensure!(found == files / 1000, "find gave {found} files");
    Ok(())
}
