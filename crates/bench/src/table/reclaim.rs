//! How soon deleted bytes come back, and what that costs the writers.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use plait_dev::Options;
use tokio::time::sleep;

use super::churn::{self, Churn, FILES, lane_bytes};
use super::fresh;
use super::rig::Rig;
use super::site::count;
use crate::limit::COPIES;

const WINDOW: Duration = Duration::from_secs(5);
/// Longer than any run, so that nothing is reclaimed.
const FOREVER: Duration = Duration::from_secs(86_400);
const GIVE_UP: Duration = Duration::from_secs(300);

fn retaining(window: Duration) -> Options {
    let mut options = Options::default();
    options.settings.retention = Some(window);
    options
}

/// Deletes a share of a million files at random, and watches the disks.
pub async fn delay(rig: &Rig<'_>) -> Result<()> {
    let (cluster, files) = (rig.cluster(&retaining(WINDOW))?, rig.shrunk(1_000_000));
    let arden = cluster.site("arden")?;
    arden.fill(FILES, 0..files, 16).await?;
    let stored = |files: u64| (files * FILES.size as u64) as f64 * COPIES;
    let began = Instant::now();
    for site in churn::sites(&cluster, &rig.pool)? {
        let session = site.connect().await?;
        while count(&session, FILES.dir, true).await? < files {
            ensure!(began.elapsed() < GIVE_UP, "the files did not reach every site");
        }
    }
    let (session, mut live) = (arden.connect().await?, Vec::from_iter(0..files));
    for (percent, share) in [(10, 0.1), (50, 0.5), (100, 1.0)] {
        let doomed: Vec<_> = live.extract_if(.., |_| rand::random_bool(share)).collect();
        let goal = lane_bytes(&cluster)? as f64 - 0.9 * stored(doomed.len() as u64);
        for numbers in doomed.chunks(4096) {
            churn::delete(&session, FILES, numbers).await?;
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
    let rate = u64::from(load.rate);
    let handoff = async |window| {
        let report = fresh::disturbed(rig, &retaining(window), load.clone(), async |_| Ok(())).await?;
        Ok(1e6 / report.writes_per_server_cpu_s.unwrap_or(f64::NAN))
    };
    compare(rig, &format!("hand-off at {rate}/s"), handoff).await?;

    let files = rate * u64::from(rig.settings.seconds);
    let churn = Churn { writers: u64::from(rig.settings.writers).min(96), rate, files, live: rate };
    let churned = async |window| {
        let cluster = rig.cluster(&retaining(window))?;
        let before = cluster.cpu_s()?.0;
        churn.run(&churn::sites(&cluster, &rig.pool)?, &Default::default()).await?;
        let each = (cluster.cpu_s()?.0 - before) * 1e6 / files as f64;
        let kept = lane_bytes(&cluster)? as f64 / ((files * FILES.size as u64) as f64 * COPIES);
        rig.say(format!("  on disk at the end, with a window of {} s", window.as_secs()), 100.0 * kept, "%")?;
        Ok(each)
    };
    compare(rig, &format!("a put and a delete at {rate}/s"), churned).await
}

async fn compare(rig: &Rig<'_>, what: &str, cpu_us: impl AsyncFn(Duration) -> Result<f64>) -> Result<()> {
    let (without, with) = (cpu_us(FOREVER).await?, cpu_us(WINDOW).await?);
    rig.say(format!("{what}: server CPU for each, reclaiming"), with, "µs")?;
    rig.say(format!("  against {without:.0} µs without"), with / without, "x")
}
