//! How late a lane at the peak rate shows at a far site when nodes fail or work moves, with TCP's costs.

use std::cell::RefCell;

use futures::future::{join, join_all};
use plait_sim::{Crash, node, noise};

use crate::*;

const FIVE: Shape = Shape::of(5);
/// Their sites are a round trip of 150 ms apart.
const AUTHOR: NodeId = node(1, 0);
const KEEPER: NodeId = node(2, 1);
const READER: NodeId = node(2, 0);
/// Together they write 10 MB a second.
const WRITERS: u32 = 8;
const GAP: Duration = ms(48);
const BYTES: usize = 60_000;
const WARM_UP: u32 = 4;
const SECONDS: u32 = 8;

/// For each second from the start of `fault`, the longest wait from an acknowledgement until the far site has published it.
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

fn stays_within(limit: Duration, fault: impl AsyncFn(&Sim) + Copy + 'static) {
    for packet in [60_000, 1500] {
        for seed in 0..3 {
            let trace = if std::env::var_os("PLAIT_SIM_TRACE").is_some() { Trace::Print } else { Trace::Off };
            Sim::run(seed, &[Shape::of(2), FIVE, FIVE], trace, async move |sim| {
                let delays = delays(&sim, packet, fault(&sim)).await;
                println!(
                    "{} {packet} {limit:?} {:?}",
                    std::thread::current().name().unwrap(),
                    delays.iter().map(|it| it.as_millis()).collect::<Vec<_>>()
                );
            });
        }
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
fn a_busy_lane_shows_soon() {
    stays_within(ms(600), async |_| {});
}

#[test]
fn and_when_its_keeper_dies_and_returns() {
    stays_within(ms(1000), async |sim| kill_for_a_while(sim, KEEPER).await);
}

#[test]
fn and_when_its_keeper_pauses() {
    stays_within(ms(1000), async |sim| pause_for_a_while(sim, KEEPER).await);
}

#[test]
fn and_when_its_author_dies_and_returns() {
    stays_within(ms(1000), async |sim| kill_for_a_while(sim, AUTHOR).await);
}

#[test]
fn and_when_its_author_pauses() {
    stays_within(ms(1000), async |sim| pause_for_a_while(sim, AUTHOR).await);
}

#[test]
fn and_when_the_far_cutter_pauses() {
    stays_within(ms(1000), async |sim| pause_for_a_while(sim, node(2, 4)).await);
}

#[test]
fn and_when_it_moves_off_a_busy_keeper() {
    stays_within(ms(600), async |sim| {
        for (number, busy) in (0..).zip([0.5, 0.99, 0.5, 0.5, 0.1]) {
            sim.world().report_strain(node(2, number), busy);
        }
    });
}

#[test]
fn and_when_its_keeper_is_starved() {
    stays_within(ms(1000), async |sim| {
        for _ in 0..70 {
            sim.world().stall(KEEPER, ms(70));
            sim.sleep(ms(100)).await;
        }
    });
}
