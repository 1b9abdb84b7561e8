//! The row that counts syncs and WAN messages for each write, as the load rises. The kernel does the
//! counting, and `perf` and `ss` read its counters.

use anyhow::{Context, Result, ensure};
use async_process::Command;
use plait_dev::Options;

use super::fresh::{disturbed, load_at};
use super::rig::{Rig, Scratch};

pub async fn each(rig: &Rig<'_>) -> Result<()> {
    for percent in [1, 3, 10, 30, 60, 100] {
        let (mut syncs, mut segments) = (0, 0);
        let count = async |cluster: &Scratch| {
            let before = wan_segments(cluster).await?;
            syncs = syncs_during(cluster, rig.settings.seconds).await?;
            let after = wan_segments(cluster).await?;
            segments = after.checked_sub(before).context("WAN connections closed during the run")?;
            Ok(())
        };
        let report = disturbed(rig, &Options::default(), load_at(rig, percent).await?, count).await?;
        let writes = report.acked_per_s * f64::from(report.seconds);
        rig.say(format!("syncs per write at {}/s", report.rate), syncs as f64 / writes, "")?;
        rig.say(format!("WAN messages per write at {}/s", report.rate), segments as f64 / writes, "")?;
    }
    Ok(())
}

/// The calls of `fsync` and `fdatasync` by all nodes: for lanes, cuts and indexes.
async fn syncs_during(cluster: &Scratch, seconds: u32) -> Result<u64> {
    const EVENTS: &str = "syscalls:sys_enter_fdatasync,syscalls:sys_enter_fsync";
    let pids: Vec<_> = cluster.pids()?.into_iter().map(|(_, pid)| pid.to_string()).collect();
    let (pids, seconds) = (pids.join(","), seconds.to_string());
    let counts =
        run("perf", &["stat", "--log-fd=1", "-x,", "-e", EVENTS, "-p", &pids, "sleep", &seconds]).await?;
    let count = |line: &str| line.split_once(',')?.0.parse::<u64>().ok();
    counts.lines().map(count).sum::<Option<_>>().with_context(|| format!("perf gave no counts: {counts:?}"))
}

/// The TCP segments with data so far, both ways, on the connections between sites. On loopback a segment
/// is one send by a node, or 64 KiB of a longer one.
async fn wan_segments(cluster: &Scratch) -> Result<u64> {
    let (node, _) = cluster.topology()?.sites[0].members().next().context("the site has no nodes")?;
    let (_, route) = cluster.plan()?.routes(node).next().context("the cluster has no WAN")?;
    // All routes have the same port, and addresses other than the one that dials.
    let filter = format!("sport = :{} and not src 127.0.0.1", route.port());
    let sockets = run("ss", &["--tcp", "--info", "--numeric", &filter]).await?;
    let fields = sockets.split_whitespace().filter_map(|field| field.split_once(':'));
    let counts = fields.filter(|(name, _)| matches!(*name, "data_segs_in" | "data_segs_out"));
    Ok(counts.map(|(_, count)| count.parse::<u64>()).sum::<Result<_, _>>()?)
}

async fn run(program: &str, args: &[&str]) -> Result<String> {
    let output = Command::new(program).args(args).kill_on_drop(true).output().await;
    let output = output.with_context(|| format!("this row needs `{program}`"))?;
    ensure!(output.status.success(), "{program} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}
