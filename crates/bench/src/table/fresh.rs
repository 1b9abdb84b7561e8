//! The fresh rate, and hand-offs at a share of it for other rows.

use std::ops::Range;

use anyhow::{Result, ensure};
use plait_dev::Options;

use super::rig::{Rig, Scratch};
use crate::handoff::{self, Load, Report, Size};
use crate::{fresh_name, limit};

pub fn load(rig: &Rig, rate: u32) -> Load {
    Load::new(rig.settings.writers, rate, rig.settings.seconds)
}

/// Runs a hand-off on a new cluster, beside a disturbance.
pub async fn disturbed(
    rig: &Rig<'_>,
    options: &Options,
    load: Load,
    disturbance: impl AsyncFnOnce(&Scratch) -> Result<()>,
) -> Result<Report> {
    let cluster = rig.cluster(options)?;
    beside(rig, &cluster, load, disturbance(&cluster)).await
}

pub async fn beside(
    rig: &Rig<'_>,
    cluster: &Scratch,
    load: Load,
    disturbance: impl Future<Output = Result<()>>,
) -> Result<Report> {
    let report = handoff::on_dev_beside(cluster, &rig.pool, fresh_name(), load, disturbance).await?;
    ensure!(report.is_correct(), "the hand-off went wrong: {}", report.problems.join("; "));
    Ok(report)
}

pub async fn calm(rig: &Rig<'_>, load: Load) -> Result<Report> {
    disturbed(rig, &Options::default(), load, async |_| Ok(())).await
}

/// Reports the fastest run of `attempt` that is within the limits. It halves `rates` until no more than `step` is left.
pub async fn bisect(
    rig: &Rig<'_>,
    name: &str,
    mut rates: Range<f64>,
    step: f64,
    attempt: impl AsyncFn(u32) -> Result<Report>,
) -> Result<Option<Report>> {
    let mut best = None;
    while rates.end - rates.start > step {
        let rate = f64::midpoint(rates.start, rates.end);
        let report = attempt((rate as u32).max(1)).await?;
        let verdict = report.not_fresh_because.first().map_or("fresh", String::as_str);
        rig.say(format!("{name}: tried, {verdict}"), report.rate.into(), "/s")?;
        match report.within_limits {
            true => (rates.start, best) = (rate, Some(report)),
            false => rates.end = rate,
        }
    }
    let flaw = best.as_ref().and_then(|best| best.not_fresh_because.first());
    let what = flaw.map_or("fresh rate".into(), |flaw| format!("rate within the limits, but {flaw}"));
    rig.say(format!("{name}: {what}"), best.as_ref().map_or(0, |best| best.rate).into(), "/s")?;
    Ok(best)
}

/// Bisects between zero and the unpaced rate, until it knows the fresh rate to within 5% of that.
pub async fn search(rig: &Rig<'_>, size: Size) -> Result<u32> {
    let name = size.name();
    let seconds = rig.settings.seconds.div_ceil(6);
    let unpaced = calm(rig, Load { size, seconds, ..load(rig, 0) }).await?.acked_per_s;
    rig.say(format!("{name}: unpaced acknowledgements"), unpaced, "/s")?;
    let attempt = async |rate| calm(rig, Load { size, ..load(rig, rate) }).await;
    let best = bisect(rig, name, 0.0..1.1 * unpaced, unpaced / 20.0, attempt).await?;
    let rate = best.as_ref().map_or(0, |best| best.rate);
    if let Some(best) = best {
        let disk = limit::disk_rates(&rig.settings.dir, 9, rig.window())?;
        let stored = f64::from(rate) * size.mean_bytes() * limit::COPIES;
        for (which, limit) in [("sustained", disk.sustained), ("burst", disk.burst)] {
            rig.say(
                format!("{name}: fresh rate against the disk's {which} limit"),
                100.0 * stored / limit,
                "%",
            )?;
        }
        rig.say(format!("{name}: acknowledgement p99"), best.ack_p99_ms, "ms")?;
        rig.say(format!("{name}: visibility p99"), best.visible_p99_ms, "ms")?;
        rig.say(
            format!("{name}: writes per server CPU-second"),
            best.writes_per_server_cpu_s.unwrap_or(0.0),
            "",
        )?;
        rig.say(format!("{name}: WAN bytes per byte written"), best.wan_bytes_per_byte.unwrap_or(0.0), "")?;
    }
    if size == Size::Small {
        rig.fresh_rate.set(Some(rate));
    }
    Ok(rate)
}

/// The load at a share of the fresh rate.
pub async fn load_at(rig: &Rig<'_>, percent: u32) -> Result<Load> {
    let fresh = match rig.fresh_rate.get() {
        Some(rate) => rate,
        None => search(rig, Size::Small).await?,
    };
    ensure!(fresh > 0, "no rate was fresh; give one with --rate");
    Ok(load(rig, fresh.saturating_mul(percent).div_ceil(100)))
}

pub async fn visibility(rig: &Rig<'_>) -> Result<()> {
    let report = calm(rig, load_at(rig, 10).await?).await?;
    rig.say(
        format!("visibility p99 at {}/s; the longest one-way delay is 75 ms", report.rate),
        report.visible_p99_ms,
        "ms",
    )
}

pub fn compare(rig: &Rig, what: &str, calm: &Report, disturbed: &Report) -> Result<()> {
    rig.say(format!("visibility p99 at {}/s {what}", calm.rate), disturbed.visible_p99_ms, "ms")?;
    rig.say(
        format!("  against {:.0} ms without", calm.visible_p99_ms),
        disturbed.visible_p99_ms / calm.visible_p99_ms,
        "x",
    )
}
