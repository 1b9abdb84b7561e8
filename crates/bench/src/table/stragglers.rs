//! What stopped writers, a slow lane and a failing node do to the hand-off.

use std::time::Duration;

use anyhow::{Context, Result};
use plait_client::Write;
use plait_dev::{Options, wan::Throttle};
use tokio::time::{interval, sleep};

use super::fresh::{beside, calm, compare, disturbed, load_at};
use super::rig::{Rig, Scratch};
use super::site::Files;
use crate::handoff::Load;

/// The node that the faults hit.
const VICTIM: &str = "brisk-1";

pub async fn stopped(rig: &Rig<'_>) -> Result<()> {
    let load = load_at(rig, 50).await?;
    let base = calm(rig, load.clone()).await?;
    rig.say(
        format!("visibility p99 at {}/s with 0% of the writers stopped", base.rate),
        base.visible_p99_ms,
        "ms",
    )?;
    for stopped in [1, 10, 50] {
        let report = calm(rig, Load { stopped, ..load.clone() }).await?;
        compare(rig, &format!("with {stopped}% of the writers stopped"), &base, &report)?;
    }
    Ok(())
}

/// The hand-off's writers use the other nodes, and one more fills the victim's lane.
pub async fn crawl(rig: &Rig<'_>) -> Result<()> {
    /// Of 4 KiB writes, which makes 3.3 Mbit/s.
    const PACE: Duration = Duration::from_millis(10);
    let load = load_at(rig, 50).await?;
    let at = async |mbit| {
        let cluster = rig.cluster(&Options { node_links: true, ..Options::default() })?;
        let topology = cluster.topology()?;
        let node = topology.node_named(VICTIM).context("the row needs two nodes at each site")?;
        cluster.set_throttle(Some(Throttle { node, mbit }))?;
        let mut site = cluster.site("brisk")?;
        site.config.nodes = topology.member(node).map(|member| member.address.clone()).into_iter().collect();
        let session = site.connect().await?;
        let writing = async {
            let mut pace = interval(PACE);
            for number in 0..rig.window().div_duration_f64(PACE) as u64 {
                pace.tick().await;
                drop(
                    session.start(Files::SMALL.path(number), Write::put(), Files::SMALL.data(number)).await?,
                );
            }
            // The final check waits for whatever its readers' views held.
            cluster.set_throttle(None)
        };
        beside(rig, &cluster, load.clone(), writing).await
    };
    compare(rig, "with one lane throttled to 0.5 Mbit/s", &at(1000.0).await?, &at(0.5).await?)
}

pub async fn flapping(rig: &Rig<'_>) -> Result<()> {
    let throttle = async |cluster: &Scratch| {
        for _ in 0..rig.settings.seconds / 2 {
            cluster.pause(VICTIM)?;
            sleep(Duration::from_millis(1900)).await;
            cluster.resume(VICTIM)?;
            sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    };
    let load = load_at(rig, 50).await?;
    let base = calm(rig, load.clone()).await?;
    let report = disturbed(rig, &Options::default(), load, throttle).await?;
    compare(rig, "with a node paused 95% of the time", &base, &report)
}

pub async fn failover(rig: &Rig<'_>) -> Result<()> {
    let victims = [("a node", Some(VICTIM)), ("the cutter", None)];
    for ((who, victim), (dies, what)) in
        victims.iter().flat_map(|it| [(it, (true, "dies")), (it, (false, "pauses"))])
    {
        let fault = async |cluster: &Scratch| {
            sleep(rig.window() / 3).await;
            let session = plait_client::Session::connect(&cluster.client_config("brisk")?, "bench").await?;
            let cutter = session.status().await?.cutter;
            let victim = victim.unwrap_or(&cutter);
            if dies {
                cluster.kill(victim)?
            } else {
                cluster.pause(victim)?
            }
            sleep(rig.window() / 3).await;
            cluster.start(victim)
        };
        let report = disturbed(rig, &Options::default(), load_at(rig, 70).await?, fault).await?;
        let what = format!("{who} {what} at {}/s: longest gap in", report.rate);
        rig.say(format!("{what} acknowledgements"), report.ack_gap_ms.into(), "ms")?;
        rig.say(format!("{what} visibility"), report.visible_gap_ms.into(), "ms")?;
    }
    Ok(())
}
