//! How soon deleted bytes come back, and what that costs the writers.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use plait_client::Session;
use plait_dev::Options;
use plait_model::Change;
use tokio::time::{interval, sleep};

use super::churn::{Churn, FILES};
use super::footprint::lane_bytes;
use super::fresh;
use super::rig::{Rig, Scratch};
use super::site::{Site, count};
use crate::limit::COPIES;

const WINDOW: Duration = Duration::from_secs(5);
/// Short enough that freeing goes on through most of a hand-off.
const SHORT_WINDOW: Duration = Duration::from_secs(2);
const PACE: Duration = Duration::from_millis(10);
/// Longer than any run, so that nothing is reclaimed.
const FOREVER: Duration = Duration::from_secs(86_400);
const GIVE_UP: Duration = Duration::from_secs(300);

fn retaining(window: Duration) -> Options {
    let mut options = Options::default();
    options.settings.retention = Some(window);
    options
}

/// Writes files at Arden and waits until every site has them. Returns a session there.
async fn stock(rig: &Rig<'_>, cluster: &Scratch, files: u64) -> Result<Session> {
    let arden = cluster.site("arden")?;
    arden.fill(FILES, 0..files, 16).await?;
    let began = Instant::now();
    for site in Site::all_of(cluster, &rig.pool)? {
        let session = site.connect().await?;
        while count(&session, FILES.dir, true).await? < files {
            ensure!(began.elapsed() < GIVE_UP, "the files did not reach every site");
        }
    }
    arden.connect().await
}

/// Deletes a share of a million files at random, and watches the disks.
pub async fn delay(rig: &Rig<'_>) -> Result<()> {
    let (cluster, files) = (rig.cluster(&retaining(WINDOW))?, rig.shrunk(1_000_000));
    let stored = |files: u64| (files * FILES.size as u64) as f64 * COPIES;
    let (session, mut live) = (stock(rig, &cluster, files).await?, Vec::from_iter(0..files));
    for (percent, share) in [(10, 0.1), (50, 0.5), (100, 1.0)] {
        let doomed: Vec<_> = live.extract_if(.., |_| rand::random_bool(share)).collect();
        let goal = lane_bytes(&cluster)? as f64 - 0.9 * stored(doomed.len() as u64);
        for numbers in doomed.chunks(4096) {
            FILES.delete(&session, numbers).await?;
        }
        let window_ends = Instant::now() + WINDOW;
        while lane_bytes(&cluster)? as f64 > goal {
            ensure!(window_ends.elapsed() < GIVE_UP, "the deleted bytes did not come back");
            sleep(Duration::from_millis(200)).await;
        }
        let what =
            format!("{percent}% of {} files deleted: 90% free after the window", live.len() + doomed.len());
        rig.say(what, window_ends.elapsed().as_secs_f64(), "s")?;
    }
    Ok(())
}

/// Compares the servers' CPU time for the same work with and without reclaiming.
pub async fn cost(rig: &Rig<'_>) -> Result<()> {
    let load = fresh::load_at(rig, 50).await?;
    let rate = load.rate;
    let handoff = async |window| {
        let report = fresh::disturbed(rig, &retaining(window), load.clone(), async |_| Ok(())).await?;
        Ok(1e6 / report.writes_per_server_cpu_s.unwrap_or(f64::NAN))
    };
    compare(rig, &format!("hand-off at {rate}/s"), handoff).await
}

/// The same where all that is written is freed.
pub async fn churn_cost(rig: &Rig<'_>) -> Result<()> {
    let rate = u64::from(fresh::load_at(rig, 50).await?.rate);
    let files = rate * u64::from(rig.settings.seconds);
    let churn = Churn { writers: u64::from(rig.settings.writers).min(96), rate, files, live: rate };
    let churned = async |window| {
        let cluster = rig.cluster(&retaining(window))?;
        let before = cluster.cpu_s()?.0;
        churn.run(&Site::all_of(&cluster, &rig.pool)?, &Default::default()).await?;
        let each = (cluster.cpu_s()?.0 - before) * 1e6 / files as f64;
        let kept = lane_bytes(&cluster)? as f64 / ((files * FILES.size as u64) as f64 * COPIES);
        rig.say(format!("  on disk at the end, with a window of {} s", window.as_secs()), 100.0 * kept, "%")?;
        Ok(each)
    };
    compare(rig, &format!("a put and a delete at {rate}/s"), churned).await
}

/// Compares the fresh rates with and without reclaiming, while an older file is deleted for every second write.
pub async fn fresh_rates(rig: &Rig<'_>) -> Result<()> {
    let (most, mut rates) = (f64::from(fresh::load_at(rig, 100).await?.rate), Vec::new());
    for (name, window) in [("beside deletes", FOREVER), ("beside deletes, reclaiming", SHORT_WINDOW)] {
        let attempt = async |rate| {
            let (cluster, steps) =
                (rig.cluster(&retaining(window))?, rig.window().div_duration_f64(PACE) as u64);
            let each = (f64::from(rate) / 2.0 * PACE.as_secs_f64()).ceil() as u64;
            let session = stock(rig, &cluster, steps * each).await?;
            let deleting = async {
                let mut pace = interval(PACE);
                for number in 0..steps * each {
                    if number % each == 0 {
                        pace.tick().await;
                    }
                    drop(session.start_change(FILES.path(number), Change::Delete).await?);
                }
                Ok(())
            };
            let report = fresh::beside(rig, &cluster, fresh::load(rig, rate), deleting).await?;
            let freed = session.status().await?.nodes.iter().map(|node| node.freed_bytes).sum::<u64>() as f64;
            let deleted = (steps * each * FILES.size as u64) as f64 * COPIES / 3.0;
            rig.say("  of the deleted bytes, free at the end", 100.0 * freed / deleted, "%").map(|()| report)
        };
        let best = fresh::bisect(rig, name, most / 2.0..most, most / 20.0, attempt).await?;
        rates.push(best.map_or(0.0, |best| best.rate.into()));
    }
    rig.say("  with reclaiming against without", rates[1] / rates[0], "x")
}

async fn compare(rig: &Rig<'_>, what: &str, cpu_us: impl AsyncFn(Duration) -> Result<f64>) -> Result<()> {
    let (without, with) = (cpu_us(FOREVER).await?, cpu_us(WINDOW).await?);
    rig.say(format!("{what}: server CPU for each, reclaiming"), with, "µs")?;
    rig.say(format!("  against {without:.0} µs without"), with / without, "x")
}
