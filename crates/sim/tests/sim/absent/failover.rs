//! How long one node's failure holds up writes, by the simulation's clock.

use plait_protocol::wire::peer::Message;
use plait_sim::{Crash, node};

use crate::*;

/// The longest waits for an acknowledgement at `from`, and from then until the write shows beside `to`.
async fn longest_waits(sim: &Sim, from: NodeId, to: NodeId) -> [Duration; 2] {
    let (writer, reader) = (open(sim, from).await, open(sim, to).await);
    let hand_over = async |turn: u32| {
        sim.sleep(ms(40) * turn).await;
        let began = sim.now();
        writer.put(&format!("{from}/{turn}"), "data").await.unwrap();
        let acknowledged = sim.now();
        reader.wait_for(&writer.token().await.unwrap(), SOON).await.unwrap();
        [acknowledged - began, sim.now() - acknowledged]
    };
    let waits = futures::future::join_all((0..75).map(hand_over)).await;
    [0, 1].map(|kind| waits.iter().map(|it| it[kind]).max().unwrap())
}

#[test]
fn a_node_that_dies_or_pauses_holds_writes_up_briefly() {
    // The last node is the cutter.
    for (victim, dies) in [(0, true), (0, false), (2, true), (2, false)] {
        unsettled_case(&[THREE; 3], async move |sim| {
            let victim = node(1, victim);
            let ways = (0..3).flat_map(|it| [(node(1, it), node(2, 0)), (node(2, it), node(1, 1))]);
            let fault = async {
                sim.sleep(ms(800)).await;
                // Its last writes have not left the site, which is 150 ms from the readers and back.
                let unshipped = sim
                    .world()
                    .lose(move |from, _, it| from == victim && matches!(it, Message::Shipped { .. }));
                sim.sleep(ms(50)).await;
                sim.world().heal([unshipped]);
                match dies {
                    true => sim.world().end_process(victim, Crash::Kill),
                    false => sim.world().set_paused(victim, true),
                }
                sim.sleep(ms(1500)).await;
                if dies { sim.world().start(victim) } else { sim.world().set_paused(victim, false) }
            };
            let writers = futures::future::join_all(ways.map(|(from, to)| longest_waits(sim, from, to)));
            let waits = futures::join!(writers, fault).0;
            assert!(
                waits.iter().all(|&[ack, shown]| ack < ms(300) && shown < ms(1000)),
                "progress: {victim}, {waits:.0?}"
            );
        });
    }
}

#[test]
fn flushes_go_on_without_the_node_that_had_the_only_remote_copy() {
    for victim in 0..3 {
        unsettled_case(&[THREE, Shape { remote_copies: 1, ..THREE }], async move |sim| {
            for home in (0..3).map(|it| node(0, it)) {
                publish(sim, home, &home.to_string(), "data").await;
            }
            sim.sleep(SOON).await;
            sim.world().end_process(node(1, victim), Crash::PowerLoss);
            let client = open(sim, node(0, 0)).await;
            client.put("f", "data").await.unwrap();
            client.flush(ms(2000)).await.unwrap();
        });
    }
}
