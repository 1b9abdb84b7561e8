//! The rows for files that are committed by a rename.

use anyhow::Result;
use plait_client::Session;

use super::fresh;
use super::rig::Rig;
use super::site::{Files, repeat};
use crate::Latency;
use crate::handoff::Load;

async fn write(session: Session, renames: bool) -> Result<()> {
    let number = rand::random();
    let (path, data) = (Files::SMALL.path(number), Files::SMALL.data(number));
    if !renames {
        return Ok(session.put(path, data).await?);
    }
    let temporary = format!("{path}.tmp");
    session.put(&temporary, data).await?;
    Ok(session.mv(temporary, path).await?)
}

pub async fn against_puts(rig: &Rig<'_>) -> Result<()> {
    let (cluster, time) = (rig.one_site()?, rig.time() / 2);
    let site = cluster.site("arden")?;
    for (who, sessions, tasks) in
        [("one writer", 1, 1), ("96 sessions", 96, 96), ("16 threads of a session", 1, 16)]
    {
        let sessions: Vec<_> = site.sessions(sessions).await?.into_iter().cycle().take(tasks).collect();
        let mut rates = Vec::new();
        for renames in [false, true] {
            let writing = |session: Session, _| repeat(time, move |_| write(session.clone(), renames));
            let calls: Latency = site.with_each(&sessions, writing).await?.into_iter().sum();
            rates.push(calls.count() as f64 / time.as_secs_f64());
        }
        rig.say(format!("put and rename, {who}"), rates[1], "/s")?;
        rig.say(format!("  in puts, of {:.0}/s", rates[0]), rates[0] / rates[1], "x")?;
    }
    Ok(())
}

/// Bisects below the plain fresh rate.
pub async fn workflow(rig: &Rig<'_>) -> Result<()> {
    let plain = f64::from(fresh::load_at(rig, 100).await?.rate);
    let attempt = async |rate| fresh::calm(rig, Load { workflow: true, ..fresh::load(rig, rate) }).await;
    let best = fresh::bisect(rig, "workflow", 0.0..plain, plain / 16.0, attempt).await?;
    rig.say(
        format!("  against {plain}/s plain"),
        best.map_or(0.0, |best| 100.0 * f64::from(best.rate) / plain),
        "%",
    )
}
