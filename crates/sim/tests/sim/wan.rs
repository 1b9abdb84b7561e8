//! Caps, thin links and long ones: what crosses between two sites, and in which order.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use plait_model::{NodeId, SiteId, codec};
use plait_protocol::wire::peer::{Channel, Message};
use plait_protocol::wire::round::ToVoter;
use plait_sim::{Client, Effect, Shape, Sim, Trace, ms, node, noise};

use super::{AGES, BRIEF, THREE, case, open};

const MB: usize = 1_000_000;
/// Sends a megabyte a second.
const CAPPED: Shape = Shape { cap_mbit: 8, ..THREE };

/// What the first site has sent to the second.
#[derive(Clone, Default)]
struct Sent {
    bytes: usize,
    /// Batches, by their author's number.
    shipped: [usize; 3],
}

fn count_traffic(sim: &Sim) -> impl Fn() -> Sent + use<> {
    let sent = Rc::new(RefCell::new(Sent::default()));
    let counted = sent.clone();
    sim.world().lose(move |from: NodeId, to: NodeId, message| {
        if (from.site, to.site) == (SiteId(0), SiteId(1)) {
            let mut sent = counted.borrow_mut();
            sent.bytes += codec::size(message);
            if let Message::Shipped { run, .. } = message {
                sent.shipped[usize::from(run.lane.author().number)] += codec::size(run);
            }
        }
        false
    });
    move || sent.borrow().clone()
}

/// Writes that many megabytes at once, in a session of its own at that node of the first site.
async fn hog(sim: &Sim, number: u16, megabytes: u64) -> Client {
    let client = open(sim, node(0, number)).await;
    for file in 0..10 * megabytes {
        let data = noise(file << 2 | u64::from(number), MB / 10);
        client.put(&format!("hog{number}/{file}"), data).await.unwrap();
    }
    client
}

async fn arrives(sim: &Sim, writer: &Client, limit: Duration) {
    let (reader, token) = (open(sim, node(1, 0)).await, writer.token().await.unwrap());
    reader.wait_for(&token, limit).await.unwrap();
}

/// The longest that a small put took to be flushed, in several tries over `time`.
async fn slowest_light_flush(sim: &Sim, time: Duration) -> Duration {
    let (client, end, mut slowest) = (open(sim, node(0, 0)).await, sim.now() + time, ms(0));
    while sim.now() < end {
        let began = sim.now();
        client.put("light", noise(began.as_millis() as u64, 1000)).await.unwrap();
        client.flush(ms(60_000)).await.unwrap();
        slowest = slowest.max(sim.now() - began);
        sim.sleep(ms(200)).await;
    }
    slowest
}

#[test]
fn a_cap_is_filled_and_kept_by_one_node_or_by_all() {
    case(&[CAPPED, THREE], async |sim| {
        let sent = count_traffic(sim);
        for hogs in [0..1, 0..3] {
            let hogs = join_all(hogs.map(|number| hog(sim, number, 7))).await;
            sim.sleep(ms(1000)).await;
            let before = sent();
            sim.sleep(ms(5000)).await;
            let (bytes, after) = (sent().bytes - before.bytes, sent());
            assert!((4_500_000..5_300_000).contains(&bytes), "{bytes} bytes in five seconds");
            for number in 0..hogs.len() {
                assert!(after.shipped[number] - before.shipped[number] > bytes / hogs.len() * 3 / 4);
            }
            sim.sleep(ms(2000)).await;
        }
        sim.reconfigure(|topology| topology.wan.caps.clear()).await;
        sim.sleep(ms(3000)).await;
        let shipped: usize = sent().shipped.iter().sum();
        assert!((28 * MB..28 * MB * 101 / 100).contains(&shipped), "{shipped} bytes for 28 MB");
    });
}

#[test]
fn a_crawling_link_is_sent_each_byte_once() {
    case(&[THREE, THREE, THREE], async |sim| {
        let sent = count_traffic(sim);
        sim.world().set_wan_speed(30_000);
        arrives(sim, &hog(sim, 1, 2).await, ms(80_000)).await;
        assert!(sent().shipped[1] < 2 * MB * 101 / 100, "{} bytes", sent().shipped[1]);
    });
}

#[test]
fn a_lane_that_one_connection_cannot_carry_spreads_over_several() {
    case(&[THREE, THREE], async |sim| {
        sim.world().set_wan_speed(6 * MB as u64);
        arrives(sim, &hog(sim, 0, 60).await, ms(6000)).await;
    });
}

#[test]
fn a_lane_on_several_connections_recovers_from_lost_messages() {
    case(&[THREE, THREE], async |sim| {
        sim.world().set_wan_speed(6 * MB as u64);
        let writer = hog(sim, 0, 50).await;
        sim.sleep(ms(2000)).await;
        let mut runs = 0;
        sim.world().lose(move |_, _, message| {
            runs += u32::from(matches!(message, Message::Shipped { .. }));
            matches!(message, Message::Shipped { .. }) && [2, 9].contains(&runs)
        });
        arrives(sim, &writer, ms(15_000)).await;
    });
}

/// Writes at node 0.0, whose connections are reset. Its runs arrive all the same, as from a source that the puller has left.
async fn bypassed_by_an_earlier_stream<T>(sim: &Sim, write: impl Future<Output = T>) -> T {
    let runs = Rc::new(RefCell::new(Vec::new()));
    let kept = runs.clone();
    let reset = sim.world().lose(move |from, to, message| {
        let is_hit = from == node(0, 0) && to.site != from.site;
        if let (true, Message::Shipped { after, run, head, .. }) = (is_hit, message.clone()) {
            kept.borrow_mut().push((to, Message::Shipped { stream: u64::MAX, after, run, head }));
        }
        is_hit
            && matches!(message, Message::Shipped { .. } | Message::Idle { .. })
            && !kept.borrow().is_empty()
    });
    let written = write.await;
    sim.sleep(ms(300)).await;
    assert!(!runs.borrow().is_empty());
    runs.take().into_iter().for_each(|(to, run)| sim.world().deliver_late(node(0, 1), to, run));
    sim.world().heal([reset]);
    written
}

#[test]
fn a_lane_goes_on_when_an_earlier_stream_brings_the_window_that_a_reset_lost() {
    case(&[THREE, THREE], async |sim| {
        let client = open(sim, node(0, 0)).await;
        bypassed_by_an_earlier_stream(sim, client.put("large", noise(0, 9 * MB))).await.unwrap();
        arrives(sim, &client, ms(5000)).await;
    });
}

#[test]
fn a_light_lanes_lost_run_does_not_starve_the_bulk_lanes() {
    case(&[THREE, THREE], async |sim| {
        let client = open(sim, node(0, 0)).await;
        bypassed_by_an_earlier_stream(sim, client.put("light", "data")).await.unwrap();
        sim.sleep(ms(3000)).await;
        let client = open(sim, node(0, 1)).await;
        client.put("large", noise(0, 9 * MB)).await.unwrap();
        arrives(sim, &client, ms(2000)).await;
    });
}

#[test]
fn runs_that_waited_for_a_slow_connection_are_copied_in_small_messages() {
    case(&[THREE, THREE], async |sim| {
        sim.world().set_wan_speed(6 * MB as u64);
        for to in 0..3 {
            sim.world().crawl(node(0, 0), node(1, to), Channel::Stripe { bulk: true, number: 1 }, ms(2000));
        }
        sim.world().lose(|_, _, message| {
            assert!(message.weight() < 3 * MB, "a message of {} bytes", message.weight());
            false
        });
        arrives(sim, &hog(sim, 0, 40).await, ms(15_000)).await;
    });
}

#[test]
fn light_writers_pass_hogs_on_every_node() {
    case(&[CAPPED, THREE], async |sim| {
        join_all((0..3).map(|number| hog(sim, number, 4))).await;
        sim.sleep(ms(1500)).await;
        assert!(slowest_light_flush(sim, ms(5000)).await < ms(400));
    });
}

#[test]
fn a_light_writer_passes_a_crowd_that_outruns_the_link() {
    case(&[CAPPED, THREE], async |sim| {
        // Each is far below the rate that makes a hog on a wide link, and together they offer three caps.
        let crowd = join_all((0..30).map(async |writer| {
            let client = open(sim, node(0, 0)).await;
            for file in 0..50 {
                let effect = Effect::Put(noise(writer << 8 | file, 10_000).into());
                let queued = client.start(&format!("{writer}/{file}"), effect).await.unwrap();
                join(queued.acknowledged(), sim.sleep(ms(100))).await.0.unwrap();
            }
        }));
        let (_, slowest) = join(crowd, slowest_light_flush(sim, ms(10_000))).await;
        assert!(slowest < ms(2000), "{slowest:?}, of a backlog of 10 s");
    });
}

/// Requires that while `waiting` runs, the first of three hogs gets most of the link.
async fn first_hog_leads(sim: &Sim, waiting: impl AsyncFnOnce(Client)) {
    let sent = count_traffic(sim);
    let mut hogs = join_all((0..3).map(|number| hog(sim, number, 5))).await;
    sim.within(ms(5000), waiting(hogs.swap_remove(0))).await;
    let [first, second, third] = sent().shipped;
    assert!(first > second + third, "{first} bytes against {second} and {third}");
}

#[test]
fn a_bulk_lane_that_a_flush_waits_for_goes_first() {
    case(&[CAPPED, THREE], async |sim| {
        first_hog_leads(sim, async |hog| hog.flush(ms(60_000)).await.unwrap()).await
    });
}

#[test]
fn a_bulk_lane_that_a_reader_waits_for_goes_first() {
    case(&[CAPPED, THREE], async |sim| {
        first_hog_leads(sim, async |hog| arrives(sim, &hog, ms(60_000)).await).await
    });
}

#[test]
fn a_bulk_lane_that_a_reader_watches_goes_first() {
    case(&[CAPPED, THREE], async |sim| {
        let mut watcher = open(sim, node(1, 2)).await.watch("hog0");
        first_hog_leads(sim, async |_| {
            loop {
                watcher.step(ms(1000)).await.unwrap();
            }
        })
        .await
    });
}

/// Puts `size` bytes after each `gap`, without waiting for their acknowledgements.
async fn stream(sim: &Sim, home: NodeId, size: usize, gap: Duration, time: Duration) {
    let (client, end, data) = (open(sim, home).await, sim.now() + time, Bytes::from(noise(1, size)));
    let mut queued = Vec::new();
    while sim.now() < end {
        let put = client.start(&format!("{home}/{}", queued.len()), Effect::Put(data.clone())).await;
        queued.push(put.unwrap());
        sim.sleep(gap).await;
    }
    for put in queued {
        put.acknowledged().await.unwrap();
    }
}

/// The bytes of the shared and of the bulk lanes that leave a node in a stretch of time.
async fn shipped_by(sim: &Sim, sender: NodeId, after: Duration, time: Duration) -> [usize; 2] {
    sim.sleep(after).await;
    let bytes = Rc::new(RefCell::new([0; 2]));
    let counted = bytes.clone();
    let counting = sim.world().lose(move |from, _, message| {
        if let (true, Message::Shipped { run, .. }) = (from == sender, message) {
            counted.borrow_mut()[usize::from(run.lane.is_bulk())] += codec::size(run);
        }
        false
    });
    sim.sleep(time).await;
    sim.world().heal([counting]);
    bytes.take()
}

#[test]
fn a_busy_writer_of_small_files_shares_the_lane_only_on_a_link_that_carries_it() {
    for (shape, is_hog) in [(THREE, false), (CAPPED, true)] {
        case(&[shape, THREE], async move |sim| {
            let writer = stream(sim, node(0, 0), 40_000, ms(10), ms(3000));
            let [shared, bulk] = join(writer, shipped_by(sim, node(0, 0), ms(2200), ms(800))).await.1;
            assert_eq!((shared > 0, bulk > 0), (!is_hog, is_hog));
        });
    }
}

#[test]
fn one_late_node_bandwidth_shares_no_other() {
    case(&[Shape::of(8), THREE], async |sim| {
        (0..3).for_each(|to| sim.world().crawl(node(0, 1), node(1, to), Channel::Prompt, ms(2000)));
        sim.world().lose(|_, _, message| {
            assert!(
                !matches!(message, Message::ToVoter(ToVoter::Poll(poll)) if !poll.bandwidth_shares.is_empty())
            );
            false
        });
        join_all((0..8).map(|number| stream(sim, node(0, number), 1000, ms(100), ms(3000)))).await;
    });
}

#[test]
fn traffic_does_not_grow_with_past_restarts() {
    let traffic_after = |restarts| {
        let bytes = Rc::new(Cell::new(0));
        let counted = bytes.clone();
        Sim::run(0, &[BRIEF; 3], Trace::Off, async move |sim| {
            sim.world().age(restarts);
            sim.sleep(AGES).await;
            let writer = open(&sim, node(0, 0)).await;
            sim.world().take_traffic();
            for _ in 0..60 {
                writer.put("f", "data").await.unwrap();
                sim.sleep(ms(50)).await;
            }
            counted.set(sim.world().take_traffic());
            let known = sim.world().node(node(1, 0)).unwrap().known().clone();
            assert!(known.lanes.len() > 2 * restarts && known.lanes.unshared() <= 18);
            sim.settle().await;
        });
        bytes.get()
    };
    let (few, many) = (traffic_after(3), traffic_after(300));
    assert!(many < 2 * few, "{many} bytes against {few}");
}

#[test]
fn a_digest_that_a_partition_has_held_up_makes_no_site_caught_up() {
    case(&[THREE, THREE], async |sim| {
        let (digests, client) = (Rc::new(RefCell::new(Vec::new())), open(sim, node(0, 0)).await);
        assert!(client.status().await.unwrap().caught_up);
        let held_up = digests.clone();
        sim.world().lose(move |from, to, message| {
            if (from.site, to.site) == (SiteId(1), SiteId(0)) && matches!(message, Message::CutterCall { .. })
            {
                held_up.borrow_mut().push((from, to, message.clone()));
            }
            from.site != to.site
        });
        sim.sleep(ms(300)).await;
        let old = digests.take();
        super::publish(sim, node(1, 0), "f", "new").await;
        sim.sleep(ms(8000)).await;
        old.into_iter().for_each(|(from, to, digest)| sim.world().deliver_late(from, to, digest));
        assert!(!client.status().await.unwrap().caught_up);
    });
}
