//! What operators do, and what repair does without them.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use plait_client::Error;
use plait_model::SiteId;
use plait_model::topology::{Lost, MemberState};
use plait_protocol::wire::peer::Message;
use plait_sim::{Crash, Shape, ms, node};

use crate::*;

#[test]
fn a_drained_node_holds_no_last_copy() {
    case(&[THREE, Shape { remote_copies: 1, ..THREE }], async |sim| {
        for number in 0..3 {
            publish(sim, node(0, number), &format!("f{number}"), "data").await;
        }
        sim.sleep(ms(500)).await;
        for site in [0, 1] {
            sim.add_node(SiteId(site)).await;
            sim.drain(node(site, 0)).await;
            sim.set_state(node(site, 0), MemberState::Removed).await;
            assert_eq!(sim.world().short_of_copies(SiteId(site)), None);
        }
    });
}

#[test]
fn a_drained_node_holds_no_last_copy_of_what_no_cut_has_taken() {
    case(&[Shape::of(5)], async |sim| {
        let client = open(sim, node(0, 3)).await;
        let unindexed =
            sim.world().lose(|_, _, it| matches!(it, Message::Feed(_) | Message::ScannedEntries(_)));
        client.put("f", "data").await.unwrap();
        let uncopied =
            sim.world().lose(|_, _, it| matches!(it, Message::Copy { .. } | Message::Shipped { .. }));
        sim.world().end_process(node(0, 3), Crash::PowerLoss);
        sim.set_state(node(0, 3), MemberState::Removed).await;
        let heal = async {
            sim.sleep(SOON * 3).await;
            sim.world().heal([unindexed, uncopied]);
        };
        let remove = async {
            assert!(sim.drain(node(0, 4)).await);
            sim.set_state(node(0, 4), MemberState::Removed).await;
        };
        futures::join!(heal, remove);
        sees(sim, &open(sim, node(0, 0)).await, "f", "data").await;
    });
}

#[test]
fn copies_and_replicas_of_a_node_that_stays_down_are_replaced() {
    case(&[Shape::of(4)], async |sim| {
        publish(sim, node(0, 0), "f", "data").await;
        sim.world().end_process(node(0, 0), Crash::PowerLoss);
        sim.sleep(ms(6000)).await;
        let status = open(sim, node(0, 1)).await.status().await.unwrap();
        assert!(status.index_complete && status.short_of_copies_bytes == 0, "{status:?}");
        sim.world().replace_disk(node(0, 0), None);
        assert_eq!(sim.world().short_of_copies(SiteId(0)), None);
    });
}

#[test]
fn reads_go_on_while_the_index_is_split_anew() {
    case(&[Shape::of(5)], async |sim| {
        let client = open(sim, node(0, 4)).await;
        for (shards, step) in [(5, "a"), (1, "b"), (3, "c")] {
            client.put(step, step).await.unwrap();
            sim.reshard(SiteId(0), shards).await;
            for _ in 0..20 {
                assert_eq!(text(&client, "a").await.unwrap(), "a");
                sim.sleep(ms(20)).await;
            }
        }
    });
}

#[test]
fn a_new_site_catches_up_before_it_serves() {
    case(&[THREE], async |sim| {
        publish(sim, node(0, 0), "f", "data").await;
        sim.add_site(THREE).await;
        assert_eq!(read(sim, node(1, 0), "f").await.unwrap(), "data");
    });
}

#[test]
fn declaring_a_range_lost_releases_the_logs_that_wait_for_it() {
    case(&[THREE, THREE], async |sim| {
        stop_pulling(sim, |lane| lane.author() == node(0, 0));
        publish(sim, node(0, 0), "cause", "1").await;
        let dependent = open(sim, node(0, 1)).await;
        sees(sim, &dependent, "cause", "1").await;
        dependent.put("effect", "2").await.unwrap();
        sim.sleep(ms(500)).await;
        sim.world().destroy_site(SiteId(0));
        sim.retire(SiteId(0)).await;
        let reader = open(sim, node(1, 0)).await;
        assert_eq!(text(&reader, "effect").await, None);
        sim.sleep(ms(500)).await;
        sim.declare_lost(&reader.status().await.unwrap()).await;
        sees(sim, &reader, "effect", "2").await;
        assert_eq!(text(&reader, "cause").await, None);
    });
}

#[test]
fn one_declaration_releases_all_that_waits_for_a_lane() {
    for is_large in [true, false] {
        case(&[THREE, THREE], async move |sim| {
            stop_pulling(sim, move |lane| lane.author() == node(0, 0) && lane.is_bulk() == is_large);
            let (producer, dependent) = (open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
            for number in 0..4 {
                let cause = format!("cause{number}");
                producer.put(&cause, vec![number; if is_large { 600_000 } else { 1 }]).await.unwrap();
                dependent.wait_for(&producer.token().await.unwrap(), SOON).await.unwrap();
                dependent.put("effect", number.to_string()).await.unwrap();
            }
            sim.sleep(ms(500)).await;
            sim.world().destroy_site(SiteId(0));
            sim.retire(SiteId(0)).await;
            sim.sleep(SOON).await;
            sim.declare_lost(&sim.status_of(SiteId(1)).await.unwrap()).await;
            sim.sleep(SOON).await;
            let status = sim.status_of(SiteId(1)).await.unwrap();
            assert!(status.missing.is_empty(), "another round: {:?}", status.missing);
            assert_eq!(read(sim, node(1, 0), "effect").await.unwrap(), "3");
        });
    }
}

#[test]
fn all_replicas_show_the_earlier_file_when_a_put_below_the_floor_is_declared_lost() {
    case(&[Shape { nodes: 7, shards: 3, ..BRIEF }], async |sim| {
        let (first, second) = (open(sim, node(0, 3)).await, open(sim, node(0, 0)).await);
        let names: Vec<_> = (0..9).map(|number| format!("f{number}")).collect();
        for (client, data) in [(&first, "first"), (&second, "the second")] {
            for name in &names {
                client.put(name, data).await.unwrap();
            }
            client.session.close().await.unwrap();
            sim.sleep(AGES).await;
        }
        (0..2).for_each(|number| restart_with(sim, node(0, number), None));
        sim.sleep(ms(2000)).await;
        sim.declare_lost(&sim.status_of(SiteId(0)).await.unwrap()).await;
        sim.sleep(ms(500)).await;
        let reader = open(sim, node(0, 3)).await;
        let stats = reader.stat_many(&reader.session.latest(), &names).await.unwrap();
        assert!(stats.iter().all(|stat| stat.as_ref().is_some_and(|stat| stat.size == 5)), "{stats:?}");
    });
}

#[test]
fn reads_of_bytes_that_were_declared_lost_fail_and_others_go_on() {
    case(&[Shape::of(5)], async |sim| {
        publish(sim, node(0, 0), "f", "gone").await;
        let client = open(sim, node(0, 3)).await;
        client.rename("f", "g").await.unwrap();
        client.put("h", "kept").await.unwrap();
        client.session.publish().await.unwrap();
        for number in 0..2 {
            restart_with(sim, node(0, number), None);
        }
        sim.sleep(ms(1000)).await;
        let status = client.status().await.unwrap();
        assert_eq!(status.missing.len(), 1);
        sim.declare_lost(&status).await;
        sim.sleep(ms(500)).await;
        // It has seen a record that is gone.
        assert!(client.get("h").await.unwrap_err().is_ended());
        assert!(client.fork().await.is_err_and(|error| error.is_ended()));
        let client = open(sim, node(0, 3)).await;
        assert!(matches!(client.get("g").await, Err(Error::Lost(_))));
        assert_eq!(text(&client, "h").await.unwrap(), "kept");
    });
}

/// Renames nine files from "from" to "to" beside the first node, and gives the three batches of that.
async fn rename_in_three_batches(sim: &Sim) -> [Lost; 3] {
    let (client, batches) = (open(sim, node(0, 0)).await, Rc::new(RefCell::new(Vec::new())));
    fill_large_dir(&client, "from").await;
    sim.sleep(ms(2000)).await;
    let noted = batches.clone();
    let listening = sim.world().lose(move |_, _, message| {
        if let Message::Copy { run, .. } = message {
            let end = run.start + run.batches.iter().map(|batch| batch.len() as u64).sum::<u64>();
            noted.borrow_mut().push(Lost { lane: run.lane, range: run.start..end, time: 0 });
        }
        false
    });
    // Parts that arrive together would share a batch.
    let spacing = async {
        for _ in 0..100 {
            client.stop_before_writing(ms(50));
            sim.sleep(ms(10)).await;
        }
    };
    futures::future::join(client.rename("from", "to"), spacing).await.0.unwrap();
    sim.world().heal([listening]);
    client.session.close().await.unwrap();
    let [first, second, third, _clears_them]: [Lost; 4] = batches.take().try_into().unwrap();
    [first, second, third]
}

async fn files_in(client: &Client, dir: &str) -> usize {
    client.session.latest().list(dir, true).unwrap().collect().await.unwrap().len()
}

#[test]
fn a_large_rename_does_not_show_when_its_start_is_lost_and_the_rest_never_comes() {
    case(&[THREE, THREE], async |sim| {
        stop_shipping(sim, |lane| lane.is_bulk());
        let [first, ..] = rename_in_three_batches(sim).await;
        sim.world().destroy_site(SiteId(0));
        sim.reconfigure(|topology| topology.lost.push(Lost { range: 0..first.range.end, ..first })).await;
        sim.sleep(SOON).await;
        assert_eq!(files_in(&open(sim, node(1, 0)).await, "to").await, 0);
    });
}

#[test]
fn the_files_in_a_lost_part_of_a_published_rename_go_back() {
    for part in 0..3 {
        case(&[THREE], async move |sim| {
            let lost = rename_in_three_batches(sim).await[part].clone();
            sim.reconfigure(|topology| topology.lost.push(lost)).await;
            sim.sleep(ms(500)).await;
            let reader = open(sim, node(0, 1)).await;
            assert_eq!((files_in(&reader, "from").await, files_in(&reader, "to").await), (3, 6));
        });
    }
}

#[test]
fn a_new_site_serves_reads_though_the_end_of_a_rename_below_its_prepared_floor_is_lost() {
    case(&[BRIEF], async |sim| {
        let [first, ..] = rename_in_three_batches(sim).await;
        floor::floor_passes(sim, node(0, 0)).await;
        sim.world().lose(move |_, _, message| {
            let Message::Shipped { run, .. } = message else { return false };
            run.lane == first.lane && (run.start >= first.range.end || run.batches.len() > 1)
        });
        sim.add_site(BRIEF).await;
        sim.sleep(AGES * 3).await;
        sim.world().destroy_site(SiteId(0));
        sim.settle().await;
        assert!(!sim.world().topology.lost.is_empty());
        assert!(files_in(&open(sim, node(1, 0)).await, "to").await >= 3);
    });
}

#[test]
fn a_large_site_publishes_through_the_loss_of_group_heads_and_its_cutter() {
    case(&[Shape::of(30)], async |sim| {
        for (number, data) in [(24, "1"), (27, "2"), (29, "3")] {
            sim.world().end_process(node(0, number), Crash::PowerLoss);
            publish(sim, node(0, 6), "f", data).await;
            assert_eq!(read(sim, node(0, 11), "f").await.unwrap(), data);
        }
    });
}

#[test]
fn a_large_site_publishes_although_its_feed_relays_deliver_nothing() {
    case(&[Shape::of(30)], async |sim| {
        let lost = Rc::new(Cell::new(0));
        let counted = lost.clone();
        sim.world().lose(move |_, _, message| {
            let is_for_feed_relay = matches!(message, Message::PassOn(_));
            counted.set(counted.get() + u32::from(is_for_feed_relay));
            is_for_feed_relay
        });
        for (number, data) in [(6, "1"), (7, "2"), (8, "3")] {
            let published = sim.within(SOON, publish(sim, node(0, number), "f", data)).await;
            assert!(published.is_some(), "progress: replicas did not pull what a feed relay lost");
            assert_eq!(read(sim, node(0, 11), "f").await.unwrap(), data);
        }
        assert!(lost.get() >= 3, "the primaries did not use feed relays");
    });
}

#[test]
fn a_site_that_returns_wholly_empty_catches_up_before_it_serves() {
    case(&[THREE, THREE], async |sim| {
        let client = open(sim, node(0, 0)).await;
        client.put("f", "data").await.unwrap();
        client.flush(SOON).await.unwrap();
        sim.sleep(ms(500)).await;
        (0..3).for_each(|number| sim.world().replace_disk(node(0, number), None));
        sim.heal_everything();
        assert_eq!(read(sim, node(0, 1), "f").await.unwrap(), "data");
    });
}

#[test]
fn a_strained_machine_is_relieved_of_all_lanes_but_its_own() {
    case(&[Shape::of(4), Shape::of(4)], async |sim| {
        let strained = node(0, 1);
        for number in 0..4 {
            sim.world().report_strain(node(0, number), if number == 1 { 0.95 } else { 0.3 });
        }
        // It has three duties, and sheds one every two seconds.
        sim.sleep(ms(8000)).await;
        let before = sim.world().stored_bytes(strained);
        let nodes = sim.world().nodes();
        for home in nodes.into_iter().filter(|&home| home != strained) {
            publish(sim, home, &home.to_string(), "data").await;
        }
        sim.sleep(ms(1000)).await;
        assert_eq!(sim.world().stored_bytes(strained), before);
        assert_eq!(sim.world().short_of_copies(SiteId(0)), None);
    });
}

#[test]
fn a_drained_node_takes_no_write_whose_copy_would_go_with_it() {
    case(&[Shape::of(4)], async |sim| {
        assert!(sim.drain(node(0, 0)).await);
        sim.sleep(ms(500)).await;
        for file in 0..20 {
            open(sim, node(0, 0)).await.put(&format!("f{file}"), "data").await.unwrap();
        }
        sim.world().end_process(node(0, 0), Crash::PowerLoss);
        sim.world().replace_disk(node(0, 0), None);
        assert_eq!(sim.world().short_of_copies(SiteId(0)), None);
        sim.set_state(node(0, 0), MemberState::Removed).await;
    });
}
