//! The hand-off: writers at every site create and append files, while readers at the others find them.
//!
//! A run is made of parts, each at one site. On a dev cluster one process runs a part for each site.

mod bare;
mod exchange;
mod finder;
mod machine;
mod outcome;
mod part;
mod plan;
mod probe;
mod reader;
mod reckon;
mod report;
mod run;
mod stages;
mod verify;
mod workload;
mod writer;

use std::time::Duration;

use anyhow::Result;
pub use bare::Bare;
use futures::future::try_join_all;
pub use machine::Assignment;
pub use outcome::Outcome;
pub(crate) use outcome::{Ends, Tally};
use part::Part;
use plait_dev::Cluster;
pub use plan::{Load, Plan, SiteParts, Size};
pub use probe::probe;
pub(crate) use report::ACK_P99_MS;
pub use report::{Moment, Report};

use crate::Pool;
use crate::clock::Clock;
use crate::usage::{Usage, Whole};

/// Runs the hand-off on a dev cluster that is up.
pub async fn on_dev(cluster: &Cluster, pool: &Pool, run: String, load: Load) -> Result<Report> {
    on_dev_beside(cluster, pool, run, load, async { Ok(()) }).await
}

/// Like [`on_dev`], and starts `disturbance` when the window opens. The load keeps off a throttled node.
pub(crate) async fn on_dev_beside(
    cluster: &Cluster,
    pool: &Pool,
    run: String,
    load: Load,
    disturbance: impl Future<Output = Result<()>>,
) -> Result<Report> {
    let sites = cluster.sites()?.into_iter().map(|name| SiteParts { name, parts: 1 }).collect();
    let plan = &Plan { run, load, sites };
    let topology = cluster.topology()?;
    let throttled = cluster.plan()?.throttle.and_then(|throttle| topology.member(throttle.node));
    let connect = async |(number, site): (u32, &SiteParts)| {
        let mut config = cluster.client_config(&site.name)?;
        config.nodes.retain(|address| throttled.is_none_or(|node| node.address != *address));
        Part::connect(plan.clone(), number, config, pool.clone()).await
    };
    let parts = try_join_all((0..).zip(&plan.sites).map(connect)).await?;
    let servers: Vec<_> = cluster.pids()?.into_iter().map(|(_, pid)| pid).collect();
    let wan_bytes = || anyhow::Ok(cluster.traffic()?.iter().map(|link| link.bytes).sum::<u64>());
    let (wan, wan_before) = (cluster.wan_pid()?, wan_bytes()?);

    let clock = Clock::starting_in(Duration::from_millis(200));
    let running = try_join_all(parts.into_iter().map(|part| tokio::spawn(part.run(clock))));
    let (outcomes, usage, whole, ()) = tokio::try_join!(
        async { Ok(running.await?) },
        async { Ok(Usage::measure(clock, plan.window(), &servers, wan).await) },
        Whole::measure(clock, plan.window()),
        async {
            clock.until(Duration::ZERO).await;
            disturbance.await
        },
    )?;
    let mut outcome = Outcome::merge(outcomes.into_iter().map(Ok))?;
    outcome.processes = 1;
    outcome.tally.on_machine(0, usage, whole);
    Ok(Report::new(outcome, wan_bytes()?.checked_sub(wan_before)))
}
