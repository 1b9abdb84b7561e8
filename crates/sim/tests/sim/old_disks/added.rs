//! An added node whose first disk is lost before the whole site has heard of it.

use super::*;

const SILENT: NodeId = node(0, 2);
const ADDED: NodeId = node(0, 3);

/// The added node's first process reaches only one other, which the rest then stop hearing. Gives a session there.
async fn add_beside_one(sim: &Sim) -> Client {
    sim.world().lose(|from, to, _| from == ADDED && to != SILENT);
    let unheard = sim.world().lose(|from, _, _| from == ADDED);
    add(sim).await;
    let writer = open(sim, SILENT).await;
    sim.world().cut(&[SILENT], &[HOME, node(0, 1)]);
    sim.world().heal([unheard]);
    writer
}

async fn add(sim: &Sim) {
    let mut topology = sim.world().topology.clone();
    topology.sites[0] = Shape::of(4).site(HOME.site);
    topology.version += 1;
    sim.world().configure(topology.clone());
    open(sim, HOME).await.session.reconfigure(topology).await.unwrap();
    sim.sleep(SOON).await;
}

/// Those two are given a write. Then one falls silent, and the other loses its disk. Whether it was acknowledged.
async fn no_token_lacks_their_write(sim: &Sim, writer: Client) -> bool {
    let is_pair = |from, to| [from, to].iter().all(|it| [SILENT, ADDED].contains(it));
    sim.world().lose(move |from, to, it| matches!(it, Message::Copy { .. }) && !is_pair(from, to));
    sim.sleep(SOON).await;
    let is_acknowledged =
        sim.within(SOON, writer.put("f", "acknowledged")).await.is_some_and(|it| it.is_ok());
    writer.kill();
    sim.world().end_process(SILENT, Crash::PowerLoss);
    sim.world().replace_disk(ADDED, None);
    sim.world().heal_all();
    sim.world().start(ADDED);
    sim.sleep(AGES).await;
    let client = open(sim, HOME).await;
    if is_acknowledged && client.site_token(SOON).await.is_ok() {
        assert!(text(&client, "f").await.is_some(), "a token lacks an acknowledged write");
    }
    is_acknowledged
}

#[test]
fn an_added_node_that_lost_its_first_disk_is_no_witness() {
    for restarted in [None, Some(SILENT), Some(ADDED)] {
        unsettled_case(&[THREE], async move |sim| {
            let writer = add_beside_one(sim).await;
            cut_power(sim, restarted.as_slice());
            no_token_lacks_their_write(sim, writer).await;
        });
    }
}

#[test]
fn one_node_that_missed_the_first_process_does_not_clear_the_second() {
    unsettled_case(&[THREE], async |sim| {
        let unheard = sim.world().lose(|from, _, _| from == ADDED);
        add(sim).await;
        sim.world().lose(|from, to, _| (from == HOME) != (to == HOME));
        sim.world().heal([unheard]);
        sim.sleep(AGES).await;
        let writer = open(sim, SILENT).await;
        sim.world().lose(|from, to, _| (from == node(0, 1)) != (to == node(0, 1)));
        assert!(no_token_lacks_their_write(sim, writer).await);
    });
}
