//! Scripted cases and a few hundred random seeds. The oracle checks every promise throughout each.

mod absent;
mod access;
mod adoption;
mod balancing;
mod catching_up;
mod conflicts;
mod crash_loops;
mod early;
mod early_restarts;
mod faults;
mod floor;
mod forged;
mod freeing;
mod history;
mod known_issues;
mod last_copies;
mod locks;
mod lost;
mod metadata_only;
mod names;
mod no_tokens;
mod old_disks;
mod on_demand;
mod open_files;
mod operations;
mod peak;
mod promises;
mod read_leases;
mod regressions;
mod replicas;
mod restarts;
mod rivals;
mod seeds;
mod silence;
mod stalls;
mod stranded;
mod surplus;
mod timeouts;
mod traces_of_loss;
mod traps;
mod unshown;
mod wan;
mod watching;
mod wiped;
mod woken_cutter;

use std::time::Duration;

use bytes::Bytes;
use plait_client::Attrs;
use plait_model::{NodeId, limits};
use plait_sim::{Client, Effect, Shape, Sim, Trace, ms};

use self::faults::*;

const THREE: Shape = Shape::of(3);
const BRIEF: Shape = Shape { retention: ms(400), ..THREE };
/// Longer than that window, a lease, the floor's own steps and a sweep together.
const AGES: Duration = ms(6000);
const SOON: Duration = ms(3000);

/// Runs `script` on a cluster that has started up, under a few seeds.
/// With `PLAIT_SIM_TRACE` set, it prints all that happens.
#[expect(clippy::disallowed_methods, reason = "printing does not change a run")]
fn unsettled_case(sites: &[Shape], script: impl AsyncFn(&Sim) + Copy + 'static) {
    let trace = if std::env::var_os("PLAIT_SIM_TRACE").is_some() { Trace::Print } else { Trace::Off };
    for seed in 0..3 {
        Sim::run(seed, sites, trace, async move |sim| {
            sim.sleep(ms(1500)).await;
            script(&sim).await;
        });
    }
}

/// The same, and then the cluster must settle, which it cannot if an acknowledged write never shows.
fn case(sites: &[Shape], script: impl AsyncFn(&Sim) + Copy + 'static) {
    unsettled_case(sites, async move |sim| {
        script(sim).await;
        sim.settle().await;
    });
}

async fn open(sim: &Sim, home: NodeId) -> Client {
    sim.open(home).await.unwrap()
}

/// Puts a file in a session of its own, and waits until it is published.
async fn publish(sim: &Sim, home: NodeId, path: &str, data: &'static str) {
    let client = open(sim, home).await;
    client.put(path, data).await.unwrap();
    client.session.close().await.unwrap();
}

async fn text(client: &Client, path: &str) -> Option<String> {
    client.get(path).await.unwrap().map(|data| String::from_utf8(data.to_vec()).unwrap())
}

/// What a new session reads.
async fn read(sim: &Sim, home: NodeId, path: &str) -> Option<String> {
    text(&open(sim, home).await, path).await
}

/// Requires that the client soon reads `data`.
async fn sees(sim: &Sim, client: &Client, path: &str, data: &str) {
    let seen = sim.within(SOON, async {
        while text(client, path).await.as_deref() != Some(data) {
            sim.sleep(ms(20)).await;
        }
    });
    assert!(seen.await.is_some(), "progress: {path} did not become {data:?} beside {}", client.beside);
}

fn append(data: &'static str) -> Effect {
    Effect::Append(Bytes::from(data))
}

/// Fills `dir` with so much metadata that renaming it takes several chunks.
async fn fill_large_dir(client: &Client, dir: &str) {
    let attrs = Attrs { meta: [("note".into(), "x".repeat(limits::META - 4))].into(), ..Attrs::default() };
    for file in 0..9 {
        let path = format!("{dir}/{file}");
        let queued = client.start_with(&path, Effect::Put("data".into()), attrs.clone()).await;
        queued.unwrap().acknowledged().await.unwrap();
    }
}
