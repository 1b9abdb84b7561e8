//! A backlog after a partition, or a repair, takes only what the site's writers leave, and still ends soon.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use plait_client::Attrs;
use plait_model::ranges::LaneRanges;
use plait_model::status::Holdings;
use plait_model::{NodeId, SiteId};
use plait_protocol::Now;
use plait_protocol::wire::peer::Message;
use plait_sim::{Client, Conditions, Effect, Shape, Sim, ms, node, noise};

use super::{
    AGES, SOON, THREE, back_up, case, fill_large_dir, open, read, restart_with, restore, stop_shipping,
};

const PARTITION: Duration = ms(15_000);
/// Each node's writer puts this often.
const GAP: Duration = ms(50);

/// What each put carries.
#[derive(Clone, Copy)]
struct Size {
    data: usize,
    meta: usize,
}

/// Puts at a steady pace, and returns the longest wait for an acknowledgement.
async fn write_until(sim: &Sim, home: NodeId, size: Size, end: Now) -> Duration {
    let (client, mut slowest) = (open(sim, home).await, ms(0));
    let attrs = Attrs { meta: [("note".into(), "x".repeat(size.meta))].into(), ..Attrs::default() };
    while sim.now() < end {
        let began = sim.now();
        let put = async {
            let data = Effect::Put(noise(sim.random(0..1 << 60), size.data).into());
            let queued = client.start_with(&format!("{home}/{began:?}"), data, attrs.clone()).await;
            queued.unwrap().acknowledged().await.unwrap();
            assert!(!client.is_held_back(), "the index held back a writer at {began:?}");
            sim.now() - began
        };
        slowest = slowest.max(join(put, sim.sleep(GAP)).await.0);
    }
    slowest
}

/// Cuts two sites apart under load. Requires that they catch up in as long again, and that no writer waits long.
async fn catches_up(sim: &Sim, size: Size, machine: fn(&mut Conditions)) {
    let nodes = sim.world().nodes();
    nodes.iter().for_each(|&node| sim.world().change(node, machine));
    let end = sim.now() + 2 * PARTITION;
    let writers = join_all(nodes.iter().map(|&home| write_until(sim, home, size, end)));
    let partition = async {
        let cut = sim.world().isolate(SiteId(1));
        sim.sleep(PARTITION).await;
        sim.world().heal(cut);
    };
    let slowest = join(writers, partition).await.0.into_iter().max().unwrap();
    assert!(slowest < ms(250), "a writer waited {slowest:?}");
    for home in nodes {
        let last = open(sim, home).await;
        last.put("last", "word").await.unwrap();
        last.flush(ms(1000)).await.unwrap();
    }
}

#[test]
fn a_backlog_leaves_the_disks_to_local_writers() {
    // Each disk writes four lanes of 100 kB/s, and could write 1 MB/s.
    let size = Size { data: 5000, meta: 0 };
    case(&[THREE, THREE], async move |sim| catches_up(sim, size, |it| it.sync_per_kb = ms(1)).await);
}

#[test]
fn a_backlog_leaves_the_index_to_local_writers() {
    // Each site's index takes six lanes of 40 kB/s, and could take 500 kB/s.
    let size = Size { data: 10, meta: 2000 };
    case(&[THREE, THREE], async move |sim| catches_up(sim, size, |it| it.index_per_kb = ms(2)).await);
}

#[test]
fn a_lane_catches_up_though_its_primary_is_late_to_every_tick() {
    case(&[THREE, THREE], async |sim| {
        (0..3).for_each(|number| sim.world().change(node(1, number), |it| it.step = ms(70)));
        let writer = write_until(sim, node(0, 0), Size { data: 30_000, meta: 1000 }, sim.now() + ms(16_000));
        let check = async {
            let unshipped = stop_shipping(sim, |_| true);
            sim.sleep(ms(2000)).await;
            sim.world().heal([unshipped]);
            sim.sleep(ms(12_000)).await;
            let last = open(sim, node(0, 0)).await;
            last.put("last", "word").await.unwrap();
            last.flush(ms(1700)).await.unwrap();
        };
        join(writer, check).await;
    });
}

/// Writes 3 MB of records and next to no data.
async fn write_records(client: &Client) {
    for dir in 0..5 {
        fill_large_dir(client, &format!("{dir}")).await;
    }
}

#[test]
fn an_inventory_counts_a_backlog_that_is_only_in_memory() {
    case(&[THREE, THREE], async |sim| {
        let unshipped = stop_shipping(sim, |_| true);
        write_records(&open(sim, node(0, 0)).await).await;
        let (operator, shipped) = (open(sim, node(1, 0)).await, Rc::new(RefCell::new(LaneRanges::default())));
        let noted = shipped.clone();
        sim.world().heal([unshipped]);
        sim.world().lose(move |_, _, message| {
            if let Message::Shipped { run, .. } = message {
                noted
                    .borrow_mut()
                    .extend(run.verify().iter().map(|it| (run.lane, it.header.start..it.header.end())));
            }
            false
        });
        sim.sleep(ms(1500)).await;
        let sent = shipped.borrow().clone();
        sim.sleep(ms(300)).await;
        let inventory = operator.session.inventory(SiteId(1)).await.unwrap();
        let unstored = sent.without(&inventory.copies(None));
        assert!(!unstored.is_empty(), "the backlog is paced");
        let is_known = |holdings: &Holdings| !holdings.may_have(&unstored).is_empty();
        assert!(inventory.nodes.values().any(is_known), "{unstored:?} could be declared lost");
    });
}

#[test]
fn a_site_that_gives_no_views_takes_in_records_eagerly() {
    case(&[THREE], async |sim| {
        write_records(&open(sim, node(0, 0)).await).await;
        sim.add_site(THREE).await;
        let first_read = sim.within(SOON, read(sim, node(1, 0), "4/8")).await;
        assert_eq!(first_read, Some(Some("data".into())));
    });
}

/// The other site has stored them and not indexed them, so the restored one gives views without them.
#[test]
fn a_restored_site_takes_back_its_own_records_eagerly() {
    case(&[THREE, THREE], async |sim| {
        let (disks, writer) = (back_up(sim, 0), open(sim, node(0, 0)).await);
        (0..3).for_each(|number| sim.world().change(node(1, number), |it| it.index = ms(15_000)));
        let unheard = sim.world().lose(|from, _, it| {
            from.site == SiteId(0) && matches!(it, Message::Lasting(_) | Message::CutterCall { .. })
        });
        write_records(&writer).await;
        sim.sleep(ms(1000)).await;
        restore(sim, disks);
        sim.world().heal([unheard]);
        assert_eq!(sim.within(SOON, writer.session.close()).await, Some(Ok(())));
    });
}

#[test]
fn a_small_write_in_a_backlog_does_not_wait_long_for_the_large_one_before_it() {
    case(&[THREE, THREE], async |sim| {
        let writer = open(sim, node(0, 0)).await;
        let partition = sim.world().isolate(SiteId(1));
        // Syncs that vary so much look like a queue now and then.
        (0..3).for_each(|number| sim.world().change(node(1, number), |it| it.sync = ms(30)));
        for file in 0..6 {
            writer.write("large", Effect::Delete).await.unwrap();
            writer.put("large", noise(file, 256 << 10)).await.unwrap();
        }
        sim.sleep(SOON).await;
        sim.world().heal(partition);
        writer.flush(ms(600)).await.unwrap();
    });
}

/// Wipes a node of all that its disk, with these syncs, can write in a second. Returns when its repair has begun.
async fn begin_repair(sim: &Sim, sync: Duration) {
    let (client, wiped) = (open(sim, node(0, 0)).await, node(0, 1));
    for file in 0..250 {
        client.put(&format!("{file}"), noise(file, 200_000)).await.unwrap();
    }
    client.session.close().await.unwrap();
    restart_with(sim, wiped, None);
    sim.world().change(wiped, |it| (it.sync, it.sync_per_kb) = (sync, Duration::from_micros(20)));
    assert!(sim.comes_true(SOON, |world| world.stored_bytes(wiped) > 0).await);
}

async fn time_to_refill(sim: &Sim) -> Duration {
    let began = sim.now();
    assert!(sim.comes_true(AGES, |world| world.stored_bytes(node(0, 1)) > 50_000_000).await);
    sim.now() - began
}

#[test]
fn a_repair_leaves_the_disk_to_writers() {
    case(&[Shape::of(2)], async |sim| {
        begin_repair(sim, ms(1)).await;
        let writer = write_until(sim, node(0, 0), Size { data: 100, meta: 0 }, sim.now() + SOON);
        let (took, slowest) = join(time_to_refill(sim), writer).await;
        assert!(slowest < ms(80), "a writer waited {slowest:?}");
        assert!(took < ms(1500), "the repair took {took:?}");
    });
}

#[test]
fn a_repair_keeps_an_idle_disk_busy() {
    for sync in [ms(1), ms(30)] {
        case(&[Shape::of(2)], async move |sim| {
            begin_repair(sim, sync).await;
            let took = time_to_refill(sim).await;
            assert!(took < ms(1500), "the repair took {took:?} with syncs of {sync:?}");
        });
    }
}

#[test]
fn a_light_writer_passes_while_the_index_holds_back_busy_ones() {
    case(&[THREE], async |sim| {
        (0..3).for_each(|number| sim.world().change(node(0, number), |it| it.index_per_kb = ms(80)));
        let end = sim.now() + ms(6000);
        let was_held_back = async |gap: Duration| {
            let (client, mut was_held_back) = (open(sim, node(0, 0)).await, false);
            while sim.now() < end {
                client.put(&format!("{}", sim.random(0..u64::MAX)), "data").await.unwrap();
                was_held_back |= client.is_held_back();
                sim.sleep(gap).await;
            }
            was_held_back
        };
        assert_eq!(join_all([ms(1), ms(1), ms(200)].map(was_held_back)).await, [true, true, false]);
    });
}
