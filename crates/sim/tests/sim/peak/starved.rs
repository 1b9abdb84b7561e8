//! Every node writes, and some machines can move only a part of the bytes that they should.

use std::cell::RefCell;

use futures::future::{join, join_all};
use plait_sim::{Crash, node, noise};

use crate::*;

const SITE: Shape = Shape::of(8);
const GAP: Duration = ms(25);
const BYTES: usize = 12_000;
/// A node sends or receives ten lanes' worth, which is 4.8 MB a second.
const STARVED_BYTES_PER_S: f64 = 3e6;
const WARM_UP: u32 = 2;
const SECONDS: u32 = 8;

/// For each second from `fault` on, the longest that a write of that second took to be published at all sites.
async fn delays(sim: &Sim, fault: impl Future<Output = ()>) -> Vec<Duration> {
    sim.world().is_checked = false;
    sim.world().emulate_tcp(60_000);
    let nodes = sim.world().nodes();
    for &node in &nodes {
        sim.world().report_load(node, 0.2);
        sim.world().report_strain(node, 0.55);
    }
    sim.sleep(SOON).await;
    let (data, began) = (Bytes::from(noise(7, BYTES)), sim.now());
    let worst = RefCell::new(vec![ms(0); (WARM_UP + SECONDS) as usize]);
    let write = async |&author: &NodeId| {
        let client = open(sim, author).await;
        client.locate();
        let hand_over = async |turn: u32| {
            sim.sleep((began + GAP * turn).saturating_sub(sim.now())).await;
            client.session.put(format!("{author}/{turn}"), data.clone()).await.expect("progress");
            let position = client.session.token().await.unwrap().position.unwrap();
            let shows =
                |site| sim.world().node(node(site, 0)).unwrap().published().unwrap().contains(position);
            while !(0..3).all(shows) {
                sim.sleep(ms(40)).await;
            }
            let worst = &mut worst.borrow_mut()[(GAP * turn).as_secs() as usize];
            *worst = (sim.now() - began - GAP * turn).max(*worst);
        };
        join_all((0..1000 * (WARM_UP + SECONDS) / GAP.as_millis() as u32).map(hand_over)).await
    };
    let fault = async {
        sim.sleep(ms(1000) * WARM_UP).await;
        fault.await
    };
    join(join_all(nodes.iter().map(write)), fault).await;
    worst.take().split_off(WARM_UP as usize)
}

fn starve(sim: &Sim, node: NodeId) {
    sim.world().starve(node, STARVED_BYTES_PER_S);
    sim.world().report_strain(node, 0.85);
}

/// No write may take longer than `limit`, and from the fourth second on none over a second.
fn recovers(limit: Duration, fault: impl AsyncFn(&Sim) + Copy + 'static) {
    for seed in 0..2 {
        Sim::run(seed, &[SITE; 3], Trace::Off, async move |sim| {
            let delays = delays(&sim, fault(&sim)).await;
            println!("{delays:.2?}");
            let is_within = |delays: &[Duration], limit| delays.iter().all(|&it| it < limit);
            assert!(is_within(&delays, limit) && is_within(&delays[3..], ms(1000)), "progress: {delays:.2?}");
        });
    }
}

#[test]
fn a_starved_machine_delays_no_lane_for_long() {
    recovers(ms(2000), async |sim| starve(sim, node(1, 3)));
}

#[test]
fn nor_do_a_starved_author_and_its_starved_primaries() {
    recovers(ms(2500), async |sim| {
        [node(1, 3), node(0, 4), node(2, 4)].into_iter().for_each(|it| starve(sim, it))
    });
}

#[test]
fn nor_do_two_starved_neighbours() {
    recovers(ms(3000), async |sim| [node(1, 3), node(1, 4)].into_iter().for_each(|it| starve(sim, it)));
}

#[test]
fn a_starved_machine_does_not_stand_in_for_a_dead_one() {
    Sim::run(0, &[SITE; 3], Trace::Off, async |sim| {
        let fault = async {
            starve(&sim, node(1, 3));
            sim.sleep(ms(5000)).await;
            sim.world().end_process(node(1, 2), Crash::Kill);
        };
        let delays = delays(&sim, fault).await;
        println!("{delays:.2?}");
        assert!(delays[4..].iter().all(|&it| it < ms(1300)), "progress: {delays:.2?}");
    });
}
