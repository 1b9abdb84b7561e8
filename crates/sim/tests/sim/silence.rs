//! Freeing beside a silent machine, once others of its site have restarted.

use plait_model::SiteId;
use plait_model::status::HoldCause;
use plait_sim::{Crash, node};

use crate::floor::{delete, space_is_freed};
use crate::freeing::{SIZE, freed, frees, put_all};
use crate::*;

fn restart(sim: &Sim, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| sim.world().end_process(node, Crash::Kill));
    nodes.iter().for_each(|&node| sim.world().start(node));
}

#[test]
fn data_from_after_the_restart_is_freed_and_the_rest_once_the_machine_is_back() {
    for restarted in 1..=2 {
        case(&[BRIEF, BRIEF], async move |sim| {
            put_all(&open(sim, node(1, 0)).await, &["old"]).await;
            sim.sleep(SOON).await;
            sim.world().end_process(node(0, 2), Crash::Kill);
            restart(sim, &[node(0, 1), node(0, 0)][..restarted]);
            sim.sleep(AGES).await;
            delete(sim, node(0, 0), "old").await;
            put_all(&open(sim, node(0, 0)).await, &["new"]).await;
            delete(sim, node(0, 0), "new").await;
            space_is_freed(sim, node(0, 0)).await;
            assert_eq!([freed(sim, 0).await, freed(sim, 1).await], [2 * SIZE as u64; 2]);
            let held_by = sim.status_of(SiteId(1)).await.unwrap().floor.held_by;
            assert!(matches!(&held_by[..], [it] if it.by == "s0-2" && it.cause == HoldCause::Silent));

            sim.world().start(node(0, 2));
            frees(sim, 0, 2).await;
            frees(sim, 1, 2).await;
        });
    }
}

/// Only the first two nodes get the rename. One falls silent, and the other comes back without it.
async fn lose_track_of_a_rename(sim: &Sim, renamer: Client) {
    let (pair, older) = ([node(0, 0), node(0, 1)], sim.world().back_up(node(0, 1)));
    let mut rest = sim.world().nodes();
    rest.retain(|node| !pair.contains(node));
    let apart = sim.world().lose(move |from, to, _| pair.contains(&from) && rest.contains(&to));
    renamer.rename("f", "g").await.unwrap();
    renamer.kill();
    sim.world().end_process(pair[0], Crash::Kill);
    sim.world().replace_disk(pair[1], Some(older));
    // Otherwise the site would not trust that disk, and would wait.
    sim.world().end_process(node(0, 2), Crash::PowerLoss);
    sim.sleep(ms(200)).await;
    sim.world().heal([apart]);
    sim.world().start(pair[1]);
    sim.world().start(node(0, 2));
}

#[test]
fn a_rename_that_only_the_silent_machine_has_keeps_its_bytes() {
    for early in [false, true] {
        case(&[BRIEF, BRIEF], async move |sim| {
            let renamer = sim.open_as(node(0, 0), plait_sim::users::admin(), None, early).await.unwrap();
            let backlog = early.then(|| stop_pulling(sim, |_| true));
            publish(sim, node(1, 0), "f", "bytes").await;
            sees(sim, &renamer, "f", "bytes").await;
            lose_track_of_a_rename(sim, renamer).await;
            sim.sleep(AGES).await;
            sim.world().heal(backlog);
            delete(sim, node(1, 0), "f").await;
            space_is_freed(sim, node(1, 0)).await;
            assert_eq!(read(sim, node(1, 0), "g").await, None);
            sim.world().start(node(0, 0));
            sim.sleep(AGES).await;
            assert_eq!(read(sim, node(1, 0), "g").await.unwrap(), "bytes");
        });
    }
}
