//! Work leaves the machines that are strained or slow, and stays with those that are not.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use plait_model::{NodeId, SiteId};
use plait_protocol::wire::peer::Message;
use plait_sim::{Client, Conditions, Crash, Shape, Sim, ms, node, noise};

use super::{SOON, THREE, case, open, read, unsettled_case};

/// Its first four nodes start with a replica each.
const SIX: Shape = Shape::of(6);

/// Puts steadily for a time. Returns the nodes that it was at, in turn.
async fn write_for(sim: &Sim, client: &Client, time: Duration) -> Vec<NodeId> {
    let (end, mut homes) = (sim.now() + time, Vec::new());
    while sim.now() < end {
        let key = sim.random(0..1 << 60);
        client.put(&format!("{key}"), noise(key, 500)).await.unwrap();
        homes.extend(client.home());
        sim.sleep(ms(100)).await;
    }
    homes.dedup();
    homes
}

/// The numbers of the nodes that are fed index entries while `client` writes.
async fn holders(sim: &Sim, client: &Client) -> Vec<u16> {
    let fed = Rc::new(RefCell::new(BTreeSet::new()));
    let noted = fed.clone();
    let watching = sim.world().lose(move |_, to, message| {
        noted.borrow_mut().extend(matches!(message, Message::Feed(_)).then_some(to.number));
        false
    });
    write_for(sim, client, ms(2000)).await;
    sim.world().heal([watching]);
    fed.take().into_iter().collect()
}

fn report_strains(sim: &Sim, busy: [f64; 7]) {
    (0..).zip(busy).for_each(|(number, busy)| sim.world().report_strain(node(0, number), busy));
}

#[test]
fn a_replica_leaves_a_strained_machine_for_good() {
    case(&[Shape::of(7)], async |sim| {
        let client = open(sim, node(0, 6)).await;
        client.put("early", "data").await.unwrap();
        assert_eq!(holders(sim, &client).await, [0, 1, 2, 3]);
        report_strains(sim, [0.4, 0.95, 0.4, 0.4, 0.5, 0.1, 0.9]);
        sim.world().change(node(0, 5), |it| it.index = ms(300));
        for _ in 0..45 {
            write_for(sim, &client, ms(200)).await;
            assert!(client.session.status().await.unwrap().index_complete, "a move is no cause for alarm");
        }
        sim.world().change(node(0, 5), |it| *it = Conditions::default());
        assert_eq!(holders(sim, &client).await, [0, 2, 3, 5]);

        report_strains(sim, [0.4, 0.1, 0.4, 0.4, 0.5, 0.5, 0.9]);
        sim.world().end_process(node(0, 6), Crash::Kill);
        sim.sleep(ms(1000)).await;
        sim.world().start(node(0, 6));
        let client = open(sim, node(0, 4)).await;
        write_for(sim, &client, ms(9000)).await;
        assert_eq!(holders(sim, &client).await, [0, 2, 3, 5], "a new cutter keeps it there");
        sim.world().set_paused(node(0, 0), true);
        assert_eq!(read(sim, node(0, 4), "early").await.as_deref(), Some("data"));
        sim.world().set_paused(node(0, 0), false);
    });
}

#[test]
fn replicas_stay_when_they_strain_every_machine_alike() {
    case(&[Shape::of(7)], async |sim| {
        let client = open(sim, node(0, 6)).await;
        report_strains(sim, [0.9, 0.95, 0.85, 0.9, 0.1, 0.1, 0.1]);
        write_for(sim, &client, ms(12_000)).await;
        assert_eq!(holders(sim, &client).await, [0, 1, 2, 3]);
    });
}

/// Where each of four sessions that start at node 4 has been, with a session at each other node too.
async fn journeys(sim: &Sim) -> Vec<Vec<NodeId>> {
    let clients = join_all([4, 4, 4, 4, 0, 1, 2, 3, 5].map(|number| open(sim, node(0, number)))).await;
    let mut journeys = join_all(clients.iter().map(|client| write_for(sim, client, ms(25_000)))).await;
    assert!(journeys.drain(4..).all(|homes| homes.len() == 1), "a writer left a healthy node");
    journeys
}

#[test]
fn writers_leave_a_slow_node_once() {
    case(&[SIX], async |sim| {
        (0..6).for_each(|number| sim.world().report_strain(node(0, number), 1.0));
        sim.world().change(node(0, 4), |it| it.sync = ms(80));
        let stored = || sim.world().stored_bytes(node(0, 4));
        let journeys = journeys(sim).await;
        assert!(journeys.iter().all(|homes| homes.len() == 2), "{journeys:?}");
        let (before, neighbour) = (stored(), open(sim, node(0, 3)).await);
        write_for(sim, &neighbour, ms(1000)).await;
        assert_eq!(stored(), before, "it still takes second copies");
    });
}

#[test]
fn writers_stay_with_a_node_that_is_only_busy() {
    case(&[SIX], async |sim| {
        sim.world().report_strain(node(0, 4), 1.0);
        assert_eq!(journeys(sim).await, [[node(0, 4)]; 4]);
    });
}

#[test]
fn writers_stay_when_the_whole_site_is_slow() {
    case(&[SIX], async |sim| {
        let nodes = sim.world().nodes_of(SiteId(0));
        nodes.into_iter().for_each(|node| sim.world().change(node, |it| it.sync = ms(80)));
        assert_eq!(journeys(sim).await, [[node(0, 4)]; 4]);
    });
}

/// Writes at all nodes of the first site. Returns when the last write began that took `slow` or more, counted from
/// the start, and the nodes that lost a writer.
async fn last_slow_write(
    sim: &Sim,
    fault: impl Future,
    slow: Duration,
    time: Duration,
) -> (Duration, Vec<u16>) {
    let numbers = [0, 1, 2, 3, 4, 4, 4, 4, 4, 4, 5, 6, 7];
    let clients = join_all(numbers.map(|number| open(sim, node(0, number)))).await;
    join_all(clients.iter().map(|client| write_for(sim, client, ms(1000)))).await;
    let start = sim.now();
    let write = async |client: &Client| {
        let mut last = start;
        while sim.now() < start + time {
            let (key, began) = (sim.random(0..1 << 60), sim.now());
            client.put(&format!("{key}"), noise(key, 2000)).await.unwrap();
            last = if sim.now() >= began + slow { began } else { last };
            sim.sleep(ms(sim.random(50..150))).await;
        }
        last - start
    };
    let (lasts, _) = join(join_all(clients.iter().map(write)), fault).await;
    let moved = clients.iter().filter(|it| it.home() != Some(it.beside)).map(|it| it.beside.number);
    (lasts.into_iter().max().unwrap(), moved.collect())
}

/// Stops node 4 for `time` in each `period`.
async fn throttle(sim: &Sim, time: Duration, period: Duration, times: u32) {
    throttle_node(sim, node(0, 4), time, period, times).await
}

async fn throttle_node(sim: &Sim, node: NodeId, time: Duration, period: Duration, times: u32) {
    for _ in 0..times {
        sim.world().set_paused(node, true);
        sim.sleep(time).await;
        sim.world().set_paused(node, false);
        sim.sleep(period - time).await;
    }
}

#[test]
fn a_slow_disk_holds_up_writers_only_briefly() {
    case(&[Shape::of(8), THREE], async |sim| {
        let fault = async { sim.world().change(node(0, 4), |it| it.sync = ms(80)) };
        let (last, moved) = last_slow_write(sim, fault, ms(60), ms(4000)).await;
        assert!(last < ms(2000), "{last:?}");
        assert_eq!(moved, [4; 6]);
    });
}

#[test]
fn a_throttled_machine_holds_up_writers_only_briefly() {
    case(&[Shape::of(8), THREE], async |sim| {
        let (last, moved) = last_slow_write(sim, throttle(sim, ms(70), ms(100), 40), ms(45), ms(4000)).await;
        assert!(last < ms(2000), "{last:?}");
        assert_eq!(moved, [4; 6]);
    });
}

#[test]
fn so_does_one_that_loses_its_processor_in_short_slices() {
    case(&[Shape::of(8), THREE], async |sim| {
        let (last, moved) = last_slow_write(sim, throttle(sim, ms(35), ms(42), 95), ms(25), ms(4000)).await;
        assert!(last < ms(2500), "{last:?}");
        assert_eq!(moved, [4; 6]);
    });
}

#[test]
fn a_busy_writer_of_small_files_leaves_it_too() {
    unsettled_case(&[SIX], async |sim| {
        sim.world().is_checked = false;
        let (client, data) = (open(sim, node(0, 4)).await, bytes::Bytes::from(noise(7, 60_000)));
        // At 4 MB a second it is in the bulk lane.
        let put = async |turn: u64| {
            sim.sleep(ms(15 * turn)).await;
            client.session.put(format!("{turn}"), data.clone()).await.unwrap();
        };
        join(join_all((0..200).map(put)), throttle(sim, ms(70), ms(100), 30)).await;
        assert_ne!(client.home(), Some(node(0, 4)));
    });
}

/// Each node has a writer that puts every 20 ms. Gives the numbers of those that are away from it after each stretch.
async fn away_after<const N: usize>(sim: &Sim, fault: impl Future, stretches: [u64; N]) -> Vec<Vec<u16>> {
    let clients = join_all((0..4).map(|number| open(sim, node(0, number)))).await;
    clients.iter().for_each(Client::locate);
    clients.iter().for_each(|client| sim.world().report_load(client.beside, 0.2));
    let write = async |client: &Client, time: u64| {
        for _ in 0..time / 20 {
            let name = format!("{}", sim.random(0..1u64 << 60));
            join(client.put(&name, "x"), sim.sleep(ms(20))).await.0.unwrap();
        }
    };
    let stretches = async {
        let mut away = Vec::new();
        for time in stretches {
            join_all(clients.iter().map(|client| write(client, time))).await;
            let moved = clients.iter().filter(|it| it.home() != Some(it.beside));
            away.push(moved.map(|it| it.beside.number).collect());
        }
        away
    };
    join(stretches, fault).await.0
}

#[test]
fn steady_writers_leave_a_node_that_only_lags_and_come_back() {
    unsettled_case(&[Shape::of(4)], async |sim| {
        let fault = async {
            sim.world().change(node(0, 2), |it| it.sync = ms(14));
            sim.sleep(ms(1500)).await;
            sim.world().change(node(0, 2), |it| *it = Conditions::default());
        };
        assert_eq!(away_after(sim, fault, [1500, 8500]).await, [vec![2], vec![]]);
    });
}

#[test]
fn they_stay_through_one_stall() {
    unsettled_case(&[Shape::of(4)], async |sim| {
        let fault = async {
            sim.sleep(ms(700)).await;
            throttle_node(sim, node(0, 2), ms(130), ms(130), 1).await
        };
        assert_eq!(away_after(sim, fault, [2000]).await, [[0; 0]]);
    });
}

/// The numbers of the nodes that a writer beside node 4 is at, in turn.
async fn journey(sim: &Sim, fault: impl Future, time: Duration) -> Vec<u16> {
    let client = open(sim, node(0, 4)).await;
    client.locate();
    join(write_for(sim, &client, time), fault).await.0.into_iter().map(|node| node.number).collect()
}

#[test]
fn a_writer_comes_home_once_its_machine_has_recovered() {
    case(&[SIX], async |sim| {
        let starved = journey(sim, throttle(sim, ms(70), ms(100), 30), ms(16_000)).await;
        let dead = async {
            sim.world().end_process(node(0, 4), Crash::Kill);
            sim.sleep(ms(1000)).await;
            sim.world().start(node(0, 4));
        };
        let dead = journey(sim, dead, ms(9000)).await;
        assert!(matches!((&starved[..], &dead[..]), ([4, _, 4], [_, 4])), "{starved:?}, {dead:?}");
    });
}

#[test]
fn it_stays_away_for_longer_from_one_that_relapses() {
    case(&[SIX], async |sim| {
        let faults = async {
            throttle(sim, ms(70), ms(100), 30).await;
            sim.sleep(ms(13_000)).await;
            throttle(sim, ms(70), ms(100), 30).await;
        };
        let homes = journey(sim, faults, ms(36_000)).await;
        assert!(matches!(homes[..], [4, _, 4, _]), "{homes:?}");
    });
}

const LARGE: Shape = Shape { shards: 4, ..Shape::of(30) };

#[test]
fn a_large_site_does_not_keep_a_starved_cutter() {
    case(&[LARGE], async |sim| {
        let cutters = || {
            let world = sim.world();
            Vec::from_iter(world.nodes().into_iter().filter(|&it| world.node(it).unwrap().is_cutter()))
        };
        let [starved] = cutters()[..] else { panic!("{:?}", cutters()) };
        throttle_node(sim, starved, ms(70), ms(100), 40).await;
        assert!(matches!(cutters()[..], [other] if other != starved), "{:?}", cutters());
    });
}

#[test]
fn a_silent_feed_relay_leaves_each_shard_a_current_replica() {
    case(&[LARGE], async |sim| {
        let (mut silent, client) = (None, open(sim, node(0, 10)).await);
        sim.world().lose(move |_, to, message| match message {
            Message::PassOn(_) => *silent.get_or_insert(to) == to,
            _ => matches!(message, Message::Scan { .. }),
        });
        assert_eq!(Vec::from_iter(holders(sim, &client).await.iter().map(|number| number / 2)), [0, 1, 2, 3]);
    });
}

#[test]
fn writers_stay_through_short_stalls() {
    case(&[Shape::of(8), THREE], async |sim| {
        let faults = async {
            throttle(sim, ms(120), ms(400), 2).await;
            sim.world().change(node(0, 4), |it| it.sync = ms(80));
            sim.sleep(ms(600)).await;
            sim.world().change(node(0, 4), |it| *it = Conditions::default());
        };
        assert_eq!(last_slow_write(sim, faults, ms(60), ms(3500)).await.1, [0; 0]);
    });
}

#[test]
fn second_copies_of_other_sites_data_can_be_put_off() {
    let lean = Shape { remote_copies: 1, ..THREE };
    case(&[THREE, lean], async |sim| {
        let client = open(sim, node(0, 0)).await;
        write_for(sim, &client, ms(1000)).await;
        client.flush(SOON).await.unwrap();
        let stored = || (0..3).map(|number| sim.world().stored_bytes(node(1, number))).sum::<u64>();
        let once = stored();
        assert_eq!(once, sim.world().stored_bytes(node(0, 0)));
        sim.reconfigure(|topology| topology.sites[1].remote_copies = 2).await;
        sim.sleep(SOON).await;
        assert_eq!(stored(), 2 * once);
    });
}
