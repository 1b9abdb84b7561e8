//! A cutter that wakes from a pause knows nothing of the time in which it stood still.

use plait_model::SiteId;
use plait_sim::node;

use crate::*;

/// The cutter, and another node.
async fn cutter_and_other(sim: &Sim) -> (NodeId, NodeId) {
    let name = sim.status_of(SiteId(0)).await.unwrap().cutter;
    let number = (0..3).find(|number| name == format!("s0-{number}")).unwrap();
    (node(0, number), node(0, (number + 1) % 3))
}

#[test]
fn a_later_put_wins_though_its_node_wakes_cut_off() {
    for delay in [50, 150, 250, 350] {
        case(&[THREE], async move |sim| {
            let (cutter, other) = cutter_and_other(sim).await;
            let idle = open(sim, cutter).await;
            idle.put("f", "first").await.unwrap();
            sim.sleep(ms(500)).await;
            sim.world().set_paused(cutter, true);
            idle.stop_for(ms(4000));
            let woken = sim.now() + ms(4000);
            let apart = sim.world().lose(move |from, to, _| (from == cutter) != (to == cutter));
            sim.sleep(ms(1000)).await;
            publish(sim, other, "f", "earlier").await;
            sim.sleep(woken - sim.now()).await;
            sim.world().set_paused(cutter, false);
            sim.sleep(ms(delay)).await;
            idle.put("f", "later").await.unwrap();
            sim.world().heal([apart]);
            idle.session.close().await.unwrap();
            assert_eq!(read(sim, other, "f").await.unwrap(), "later");
        });
    }
}
