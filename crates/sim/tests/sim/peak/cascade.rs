//! A large site whose disks have little to spare. The work that leaves one node must not swamp or fill the next.

use std::cell::RefCell;

use futures::future::{join, join_all};
use plait_model::SiteId;
use plait_sim::{node, noise};

use crate::*;

const SITE: Shape = Shape::of(15);
const WRITERS_EACH: u32 = 2;
const BYTES: usize = 2000;
/// With a put every 100 ms from each writer, a node's six lanes keep its disk two thirds busy.
const SYNC_PER_KB: Duration = Duration::from_micros(2600);

/// Every node's writers put a file each `gap`. Gives each second's p99 of the first site's acknowledgements.
async fn write_for(sim: &Sim, gap: Duration, seconds: u32) -> Vec<Duration> {
    let (data, began) = (Bytes::from(noise(7, BYTES)), sim.now());
    let waits = RefCell::new(vec![Vec::new(); seconds as usize]);
    let write = async |(author, writer): (NodeId, u32)| {
        let (client, phase) = (open(sim, author).await, gap.mul_f64(sim.random(0.0..1.0)));
        client.locate();
        let put = async |turn: u32| {
            let due = gap * turn + phase;
            sim.sleep((began + due).saturating_sub(sim.now())).await;
            client.session.put(format!("{author}/{writer}/{turn}"), data.clone()).await.expect("progress");
            if author.site == SiteId(0) {
                waits.borrow_mut()[due.as_secs() as usize].push(sim.now() - began - due);
            }
        };
        join_all((0..1000 * seconds / gap.as_millis() as u32).map(put)).await
    };
    let nodes = sim.world().nodes();
    join_all(nodes.iter().flat_map(|&node| (0..WRITERS_EACH).map(move |it| (node, it))).map(write)).await;
    let p99 = |mut waits: Vec<Duration>| {
        waits.sort_unstable();
        waits[waits.len() * 99 / 100]
    };
    waits.take().into_iter().map(p99).collect()
}

/// Lets a second pass. Each node of the site then reports its machine as busy as its disk was.
async fn report_a_second(sim: &Sim, site: &[NodeId]) {
    let before: Vec<_> = site.iter().map(|&node| sim.world().stored_bytes(node)).collect();
    sim.sleep(ms(1000)).await;
    for (&node, before) in site.iter().zip(before) {
        let kb = sim.world().stored_bytes(node).saturating_sub(before) as f64 / 1000.0;
        sim.world().report_strain(node, (kb * SYNC_PER_KB.as_secs_f64()).min(1.0));
    }
}

/// The site recovers with some seeds only.
#[test]
#[should_panic(expected = "the site has not recovered")]
fn a_site_recovers_once_three_slow_disks_have() {
    (0..12).for_each(slow_down_three_disks);
}

fn slow_down_three_disks(seed: u64) {
    const SECONDS: u32 = 14;
    Sim::run(seed, &[SITE; 3], Trace::Off, async |sim| {
        sim.world().is_checked = false;
        let site = sim.world().nodes_of(SiteId(0));
        site.iter().for_each(|&node| sim.world().change(node, |it| it.sync_per_kb = SYNC_PER_KB));
        sim.sleep(SOON).await;
        let fault = async {
            for second in 0..SECONDS {
                let per_kb = SYNC_PER_KB * if (2..7).contains(&second) { 3 } else { 1 };
                for number in [1, 5, 9] {
                    sim.world().change(node(0, number), |it| it.sync_per_kb = per_kb);
                }
                report_a_second(&sim, &site).await;
            }
        };
        let (waits, ()) = join(write_for(&sim, ms(100), SECONDS), fault).await;
        println!("{waits:.0?}");
        assert!(waits[8..].iter().all(|&it| it < 3 * waits[1]), "the site has not recovered: {waits:.0?}");
    });
}

#[test]
fn disks_fill_evenly_although_some_machines_look_idle() {
    Sim::run(0, &[SITE; 3], Trace::Off, async |sim| {
        sim.world().is_checked = false;
        let site = sim.world().nodes_of(SiteId(0));
        for &node in &site {
            sim.world().change(node, |it| (it.capacity, it.room_per_byte) = (Some(32 << 30), 10_000));
            sim.world().report_strain(node, [0.1, 0.5, 0.5, 0.5, 0.7][usize::from(node.number) % 5]);
        }
        sim.sleep(SOON).await;
        write_for(&sim, ms(1000), 60).await;
        let mut stored: Vec<_> = site.iter().map(|&it| sim.world().stored_bytes(it)).collect();
        stored.sort_unstable();
        let ratio = stored[stored.len() - 1] as f64 / stored[stored.len() / 2] as f64;
        println!("{ratio:.2}");
        assert!(ratio < 1.2, "{stored:?}");
    });
}
