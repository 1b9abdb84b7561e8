//! A whole run from one seed: a cluster's shape, a workload and a mix of faults.

mod absences;
mod backlog;
mod changes;
mod emphasis;
mod eras;
mod lasting;
pub mod leasers;
mod lockers;
mod nemesis;
mod policy;
mod probe;
mod retention;
mod room;
mod stage;
mod workload;

use std::rc::Rc;

use futures::future::{join, join_all, join5};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

pub use self::absences::ABSENT;
use self::emphasis::Emphasis;
pub use self::emphasis::{EMPHATIC, INTACT};
pub use self::room::deletes_free_everything;
use self::stage::Stage;
use crate::{Record, Shape, Sim, Trace, ms};

fn shapes(seed: u64, emphasis: Emphasis) -> Vec<Shape> {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(!seed);
    let large = rng.random_ratio(1, 40) && !emphasis.eras;
    let sites =
        if large { rng.random_range(1..=2) } else { [1, 2, 2, 2, 3, 3, 3, 4][rng.random_range(0..8)] };
    let sites = if emphasis.eras && sites != 2 { 3 } else { sites };
    let shape = |site| {
        let nodes = match site {
            _ if emphasis.eras && !rng.random_ratio(1, 8) => 3,
            0 if large => rng.random_range(26..=36),
            _ => [2, 3, 3, 3, 3, 3, 4, 4, 5, 7]
                [rng.random_range(0..if sites > 2 && site > 0 { 7 } else { 10 })],
        };
        Shape {
            nodes,
            nodes_per_machine: if nodes > 2 && rng.random_ratio(1, 5) { 2 } else { 1 },
            // Watches take another path from five on.
            shards: if large || rng.random_ratio(1, 6) {
                rng.random_range(5..=8)
            } else {
                rng.random_range(1..=3)
            },
            cap_mbit: if seed.is_multiple_of(3) && !emphasis.large_renames { 8 } else { 0 },
            remote_copies: if rng.random_ratio(1, 4) { 1 } else { 2 },
            retention: ms([200, 200, 200, 500, 1500][seed as usize % 5]),
            history: ms([0, 0, 0, 600, 2000, 5000, 3_600_000][seed as usize % 7]),
        }
    };
    (0..sites).map(shape).collect()
}

/// Busy nodes slow their pace.
fn load_nodes(sim: &Sim) {
    let (odds, nodes) = (sim.pick(&[1, 2]), sim.world().nodes());
    for node in nodes.into_iter().filter(|_| sim.one_in(odds)) {
        let load = sim.random(0.1..0.3);
        sim.world().report_load(node, load);
    }
}

/// # Panics
/// When a promise is broken.
pub fn run(seed: u64, trace: Trace) -> Record {
    if seed >= ABSENT {
        return absences::run(seed, trace);
    }
    let emphasis = Emphasis::of(seed);
    let shapes = shapes(seed, emphasis);
    Sim::run(seed, &shapes.clone(), trace, async move |sim| {
        sim.world().note(format_args!("seed {seed}: {shapes:?}, {emphasis:?}"));
        if seed % 7 == 3 {
            load_nodes(&sim);
        }
        if emphasis.lone {
            sim.sleep(ms(2500)).await;
        }
        let stage = Rc::new(Stage::new(&sim, seed % 4 == 1, emphasis));
        let actors = (0..sim.random(3..=7)).map(|_| workload::act(stage.clone()));
        let faults =
            async { if emphasis.eras { eras::run(&stage).await } else { nemesis::run(&stage).await } };
        let sizes = async {
            if seed % 6 == 2 {
                room::be_small(&stage).await
            }
        };
        let caches = async {
            if seed % 8 == 7 {
                let sites = sim.world().sites();
                let opened = |client: &crate::Client| stage.clients.borrow_mut().push(client.clone());
                leasers::Leasers::run(&sim, sim.pick(&sites), || stage.is_on(), opened).await;
            }
        };
        let faults = join(join(faults, sizes), caches);
        let (_, lockers, ..) =
            join5(join_all(actors), lockers::run(&stage), faults, backlog::run(&stage), policy::run(&stage))
                .await;
        stage.until_visits_end().await;
        if stage.guarded {
            policy::make_room(&sim).await;
        }
        if sim.one_in(2) {
            lasting::run(&sim).await;
        }
        sim.settle().await;
        let sites = sim.world().sites();
        for site in sites {
            sim.check_history(site).await;
        }
        if let Some(lockers) = lockers {
            lockers.check_free().await;
        }
        if seed.is_multiple_of(4) {
            retention::floor_catches_up(&sim).await;
            room::deletes_free_everything(&sim).await;
        } else if stage.guarded {
            policy::revocations_have_spread(&sim).await;
            policy::withheld_writes_can_be_admitted(&sim).await;
            policy::quota_is_exact(&sim).await;
        }
        assert!(
            !emphasis.intact || !sim.world().oracle.has_been_damaged_since(ms(0)),
            "a fault has harmed a disk"
        );
    })
}

pub fn how_to_replay(seed: u64) -> String {
    format!("replay it with a trace: cargo run --release -p plait-sim -- replay --story {seed}")
}
