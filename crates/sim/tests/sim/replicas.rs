//! A node closes a shard's replica and opens another, while jobs of the first are still under way.

use futures::future::join;
use plait_model::SiteId;
use plait_protocol::wire::peer::Message;
use plait_sim::{Fullness, node};

use crate::*;

/// With one shard it has no replica.
const HOME: NodeId = node(0, 2);
const SITE: Shape = Shape { shards: 2, ..Shape::of(5) };
const NAMES: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];

async fn begin(sim: &Sim) -> Client {
    let writer = open(sim, node(0, 0)).await;
    for name in NAMES {
        writer.put(name, "data").await.unwrap();
    }
    sim.sleep(ms(500)).await;
    writer
}

async fn reshard_and_back(sim: &Sim) {
    for shards in [1, 2] {
        sim.reshard(SiteId(0), shards).await;
        sim.sleep(ms(400)).await;
    }
}

async fn sees_all(client: &Client) {
    let files = client.list(&client.session.latest(), "", true).await.unwrap();
    assert_eq!(files.len(), NAMES.len());
}

#[test]
fn a_replica_does_not_take_over_how_far_the_closed_one_had_got() {
    case(&[SITE], async |sim| {
        let writer = begin(sim).await;
        sim.world().change(HOME, |it| it.index = ms(2000));
        writer.put("a", "more").await.unwrap();
        sim.sleep(ms(50)).await;
        // The job that is under way fails, and says how far its replica has got.
        sim.world().change(HOME, |it| it.fullness = Fullness::Wholly);
        join(reshard_and_back(sim), sim.sleep(ms(3000))).await;
        sim.heal_everything();
        sim.sleep(AGES).await;
        sees_all(&open(sim, HOME).await).await;
    });
}

#[test]
fn a_replica_does_not_answer_what_the_closed_one_was_asked() {
    case(&[SITE], async |sim| {
        begin(sim).await;
        let reader = open(sim, HOME).await;
        let alone = sim.world().lose(|from, to, message| match message {
            Message::Answered { .. } => from == node(0, 3),
            Message::ScannedEntries(_) => to == HOME,
            _ => false,
        });
        sim.world().change(HOME, |it| it.index = ms(2400));
        let meanwhile = async {
            sim.sleep(ms(20)).await;
            sim.world().change(HOME, |it| it.index = ms(1));
            sim.world().damage_index(HOME);
            sim.sleep(ms(3700)).await;
            sim.world().heal([alone]);
        };
        join(sees_all(&reader), meanwhile).await;
    });
}
