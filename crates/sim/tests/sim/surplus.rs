//! A scarce disk gives up a third copy, and never one that the site needs.

use plait_model::SiteId;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::sweep::Sweep;
use plait_sim::{Crash, Fullness, node};

use crate::freeing::put_all;
use crate::*;

fn stored(sim: &Sim) -> [u64; 3] {
    [0, 1, 2].map(|number| sim.world().stored_bytes(node(0, number)))
}

/// Leaves all three nodes with the lane of the first, and gives its size.
async fn repair_for_a_node_that_returns(sim: &Sim) -> u64 {
    let client = open(sim, node(0, 0)).await;
    put_all(&client, &["a", "b", "c"]).await;
    client.session.close().await.unwrap();
    let size = stored(sim)[0];
    sim.world().end_process(node(0, 1), Crash::Kill);
    assert!(sim.comes_true(AGES, |world| world.stored_bytes(node(0, 2)) == size).await);
    sim.world().start(node(0, 1));
    floor::floor_passes(sim, node(0, 0)).await;
    assert_eq!(stored(sim), [size; 3]);
    size
}

#[test]
fn of_three_full_holders_one_gives_up_its_copy() {
    case(&[BRIEF], async |sim| {
        let size = repair_for_a_node_that_returns(sim).await;
        fill(sim, 0, Fullness::Small);
        sim.sleep(AGES).await;
        assert_eq!(stored(sim).iter().sum::<u64>(), 2 * size);
        assert_eq!(sim.world().short_of_copies(SiteId(0)), None);
    });
}

#[test]
fn a_copy_stays_while_one_witness_is_silent() {
    case(&[BRIEF], async |sim| {
        let size = repair_for_a_node_that_returns(sim).await;
        sim.world()
            .lose(|from, _, it| from == node(0, 1) && matches!(it, Message::Sweep(Sweep::Proved { .. })));
        fill(sim, 0, Fullness::Small);
        sim.sleep(AGES).await;
        assert_eq!(stored(sim)[2], size);
    });
}

#[test]
fn a_whole_copy_stays_beside_two_without_their_bytes() {
    for roomy in 0..3 {
        case(&[BRIEF, BRIEF], async move |sim| {
            fill(sim, 0, Fullness::Small);
            sim.sleep(SOON).await;
            put_all(&open(sim, node(1, 0)).await, &["a", "b", "c"]).await;
            sim.sleep(SOON).await;
            sim.world().change(node(0, roomy), |it| it.fullness = Fullness::Roomy);
            sim.sleep(AGES).await;
            fill(sim, 0, Fullness::Small);
            sim.sleep(AGES).await;
        });
    }
}
