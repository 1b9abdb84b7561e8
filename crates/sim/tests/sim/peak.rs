//! How late a lane at the peak rate shows at a far site when nodes fail or work moves, with TCP's costs.

mod cascade;
mod starved;

use std::cell::RefCell;

use futures::future::{join, join_all};
use plait_sim::{Crash, node, noise};

use crate::*;

const FIVE: Shape = Shape::of(5);
const SEVEN: Shape = Shape::of(7);
/// Their sites are a round trip of 150 ms apart.
const AUTHOR: NodeId = node(1, 0);
const PRIMARY: NodeId = node(2, 1);
const READER: NodeId = node(2, 0);
/// Together they write 10 MB a second.
const WRITERS: u32 = 8;
const GAP: Duration = ms(48);
const BYTES: usize = 60_000;
const WARM_UP: u32 = 4;
const SECONDS: u32 = 8;

/// For each second from the one before `fault`, the longest wait from an acknowledgement until the far site has published it.
async fn delays(sim: &Sim, packet_bytes: u32, fault: impl Future<Output = ()>) -> Vec<Duration> {
    sim.world().is_checked = false;
    sim.world().emulate_tcp(packet_bytes);
    let nodes = sim.world().nodes();
    nodes.into_iter().for_each(|node| sim.world().report_load(node, 0.2));
    sim.sleep(SOON).await;
    let (data, began) = (Bytes::from(noise(7, BYTES)), sim.now());
    let worst = RefCell::new(vec![ms(0); (WARM_UP + SECONDS) as usize]);
    let write = async |writer: u32| {
        let session = open(sim, AUTHOR).await.session;
        let hand_over = async |turn: u32| {
            let due = GAP * turn + GAP * writer / WRITERS;
            sim.sleep((began + due).saturating_sub(sim.now())).await;
            session.put(format!("{writer}/{turn}"), data.clone()).await.unwrap();
            let position = session.token().await.unwrap().position.unwrap();
            let acknowledged = sim.now();
            while !sim.world().node(READER).unwrap().published().unwrap().contains(position) {
                sim.sleep(ms(10)).await;
            }
            let worst = &mut worst.borrow_mut()[due.as_secs() as usize];
            *worst = (sim.now() - acknowledged).max(*worst);
        };
        join_all((0..1000 * (WARM_UP + SECONDS) / GAP.as_millis() as u32).map(hand_over)).await
    };
    let fault = async {
        sim.sleep(ms(1000) * WARM_UP).await;
        fault.await
    };
    join(join_all((0..WRITERS).map(write)), fault).await;
    worst.take().split_off(WARM_UP as usize - 1)
}

/// No write may take longer than `limit`, nor may they take over 700 ms for more than twice as long.
fn stays_within(limit: Duration, packet_bytes: u32, fault: impl AsyncFn(&Sim) + Copy + 'static) {
    for seed in 0..3 {
        Sim::run(seed, &[Shape::of(2), FIVE, SEVEN], Trace::Off, async move |sim| {
            let delays = delays(&sim, packet_bytes, fault(&sim)).await;
            println!("{delays:?}");
            let longest = delays.split(|&it| it < ms(700)).map(<[_]>::len).max();
            let is_brief = longest <= Some(1 + (2 * limit).as_secs() as usize);
            assert!(delays.iter().all(|&it| it < limit) && is_brief, "progress: {delays:?}");
        });
    }
}

async fn kill_for_a_while(sim: &Sim, victim: NodeId) {
    sim.world().end_process(victim, Crash::Kill);
    sim.sleep(SOON).await;
    sim.world().start(victim);
}

async fn pause_for_a_while(sim: &Sim, victim: NodeId) {
    sim.world().set_paused(victim, true);
    sim.sleep(ms(2000)).await;
    sim.world().set_paused(victim, false);
}

#[test]
fn a_busy_lane_moves_off_a_starved_primary_without_a_pause() {
    stays_within(ms(700), 1500, async |sim| {
        for _ in 0..70 {
            sim.world().stall(PRIMARY, ms(70));
            sim.sleep(ms(100)).await;
        }
        let stored = sim.world().stored_bytes(PRIMARY);
        sim.sleep(ms(500)).await;
        assert_eq!(sim.world().stored_bytes(PRIMARY), stored, "the lane has left");
    });
}

#[test]
fn a_busy_lane_waits_briefly_for_a_primary_that_dies_and_not_for_its_return() {
    stays_within(ms(1500), 60_000, async |sim| kill_for_a_while(sim, PRIMARY).await);
}

#[test]
fn and_for_one_that_pauses() {
    stays_within(ms(1500), 60_000, async |sim| pause_for_a_while(sim, PRIMARY).await);
}

#[test]
fn and_for_the_next_one_that_dies() {
    stays_within(ms(1500), 60_000, async |sim| {
        for number in [1, 2] {
            sim.world().end_process(node(2, number), Crash::Kill);
            sim.sleep(ms(4000)).await;
        }
    });
}

#[test]
fn and_for_slow_start_with_small_packets() {
    stays_within(ms(2200), 1500, async |sim| kill_for_a_while(sim, PRIMARY).await);
}

#[test]
fn and_for_an_author_that_dies() {
    stays_within(ms(1000), 60_000, async |sim| kill_for_a_while(sim, AUTHOR).await);
}

#[test]
fn and_for_a_far_cutter_that_pauses() {
    stays_within(ms(1000), 60_000, async |sim| pause_for_a_while(sim, node(2, 6)).await);
}
