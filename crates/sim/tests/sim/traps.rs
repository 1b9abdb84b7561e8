//! Schedules that broke earlier drafts of the design.

use futures::future::join;
use plait_client::Error;
use plait_protocol::wire::peer::Message;
use plait_sim::{Crash, Effect, Fullness, Shape, Sim, ms, node};

use crate::*;

/// The node that cuts first at a site of three.
const CUTTER: plait_model::NodeId = node(0, 2);

#[test]
fn a_later_put_wins_through_a_slow_clock() {
    case(&[THREE], async |sim| {
        publish(sim, node(0, 0), "f", "v1").await;
        set_clocks(sim, 0, -3);
        sim.sleep(ms(500)).await;
        publish(sim, node(0, 1), "f", "v2").await;
        assert_eq!(read(sim, CUTTER, "f").await.unwrap(), "v2");
    });
}

#[test]
fn a_later_put_wins_through_a_slow_clock_on_a_node_that_misses_the_rounds() {
    case(&[THREE], async |sim| {
        let late = node(0, 0);
        let deaf =
            sim.world().lose(move |_, to, message| to == late && matches!(message, Message::ToVoter(_)));
        let mute =
            sim.world().lose(move |from, _, message| from == late && matches!(message, Message::ToVoter(_)));
        publish(sim, node(0, 1), "f", "v1").await;
        set_clocks(sim, 0, -3);
        sim.world().end_process(late, Crash::Kill);
        sim.world().start(late);
        let client = open(sim, late).await;
        client.put("f", "v2").await.unwrap();
        sim.world().heal([deaf, mute]);
        client.session.close().await.unwrap();
        assert_eq!(read(sim, CUTTER, "f").await.unwrap(), "v2");
    });
}

#[test]
fn two_failovers_with_no_acknowledgement_between_them_keep_the_prefix() {
    case(&[Shape::of(5), THREE], async |sim| {
        let client = open(sim, node(0, 0)).await;
        let slow = stop_pulling(sim, |lane| lane.author() == node(0, 0));
        client.put("first", "1").await.unwrap();
        let unconfirmed =
            sim.world().lose(|_, to, message| to.number < 2 && matches!(message, Message::Copied { .. }));
        let second = client.start("second", Effect::Put("2".into())).await.unwrap();
        for home in [1, 2] {
            sim.sleep(ms(20)).await;
            client.reset();
            assert!(sim.comes_true(SOON, |_| client.home() == Some(node(0, home))).await);
        }
        second.acknowledged().await.unwrap();
        sim.sleep(ms(1000)).await;
        assert_eq!(read(sim, node(1, 0), "second").await, None);
        sim.world().heal([slow, unconfirmed]);
        sees(sim, &open(sim, node(1, 0)).await, "second", "2").await;
    });
}

#[test]
fn a_refused_put_does_not_block_the_delete_behind_it() {
    case(&[THREE], async |sim| {
        let client = open(sim, node(0, 0)).await;
        client.put("old", "data").await.unwrap();
        (0..3).for_each(|number| sim.world().change(node(0, number), |it| it.fullness = Fullness::Nearly));
        sim.sleep(ms(1500)).await;
        let put = client.start("new", Effect::Put("data".into())).await.unwrap();
        let delete = client.start("old", Effect::Delete).await.unwrap();
        assert!(matches!(put.acknowledged().await, Err(Error::NoSpace(_))));
        delete.acknowledged().await.unwrap();
        assert_eq!((text(&client, "old").await, text(&client, "new").await), (None, None));
    });
}

#[test]
fn a_refusal_of_a_write_that_may_be_stored_ends_the_session() {
    case(&[THREE], async |sim| {
        let client = open(sim, node(0, 0)).await;
        let unconfirmed = sim.world().lose(|_, _, message| matches!(message, Message::Copied { .. }));
        let put = client.start("new", Effect::Put("data".into())).await.unwrap();
        sim.sleep(ms(20)).await;
        fill(sim, 0, Fullness::Nearly);
        assert!(matches!(put.acknowledged().await, Err(Error::EndedNoSpace(_))));
        sim.world().heal([unconfirmed]);
    });
}

async fn views_keep_advancing(sim: &Sim) {
    let (writer, reader) = (open(sim, node(0, 3)).await, open(sim, node(0, 2)).await);
    for step in ["1", "2", "3", "4"] {
        writer.put("f", step).await.unwrap();
        sees(sim, &reader, "f", step).await;
    }
}

#[test]
fn an_overloaded_shard_freezes_no_view() {
    case(&[Shape::of(5)], async |sim| {
        sim.world().change(node(0, 0), |it| it.index = ms(8000));
        views_keep_advancing(sim).await;
    });
}

#[test]
fn a_rebuilding_shard_freezes_no_view() {
    case(&[Shape::of(5)], async |sim| {
        publish(sim, node(0, 3), "old", "data").await;
        sim.world().lose(|from, _, message| from == node(0, 0) && matches!(message, Message::Scan { .. }));
        restart_with(sim, node(0, 0), None);
        views_keep_advancing(sim).await;
    });
}

#[test]
fn a_one_way_fault_at_the_cutter_freezes_no_view() {
    case(&[Shape::of(5)], async |sim| {
        assert!(sim.world().node(node(0, 4)).unwrap().is_cutter());
        sim.world().cut_one_way(&[0, 1, 2, 3].map(|number| node(0, number)), &[node(0, 4)]);
        sim.sleep(SOON).await;
        views_keep_advancing(sim).await;
    });
}

#[test]
fn a_node_that_lost_its_disk_and_is_sent_an_older_cut_does_not_count() {
    case(&[THREE], async |sim| {
        publish(sim, node(0, 0), "f", "old").await;
        let split = sim.world().lose(|from, to, _| from == CUTTER || to == CUTTER);
        publish(sim, node(0, 0), "f", "new").await;
        assert_eq!(read(sim, node(0, 0), "f").await.unwrap(), "new");
        sim.world().replace_disk(node(0, 1), None);
        sim.world().cut(&[node(0, 0)], &[node(0, 1), CUTTER]);
        sim.world().heal([split]);
        sim.world().start(node(0, 1));
        let stale = async { sim.open(CUTTER).await?.session.view().await };
        assert!(matches!(stale.await, Err(Error::Unavailable(_))));
        assert!(sim.world().node(node(0, 1)).unwrap().published().is_none(), "it took the older cut");
    });
}

#[test]
fn an_older_disk_tips_no_majority_while_a_node_with_the_newer_cut_is_only_late() {
    older_disk_tips_no_majority(&[THREE]);
    older_disk_tips_no_majority(&[THREE, THREE]);
}

fn older_disk_tips_no_majority(sites: &[Shape]) {
    case(sites, async |sim| {
        sim.world().isolate(plait_model::SiteId(0));
        publish(sim, node(0, 0), "f", "old").await;
        let older = sim.world().back_up(node(0, 1));
        let split = sim.world().lose(|from, to, _| from == CUTTER || to == CUTTER);
        publish(sim, node(0, 0), "f", "new").await;
        assert_eq!(read(sim, node(0, 0), "f").await.unwrap(), "new");
        sim.world().set_paused(node(0, 0), true);
        restart_with(sim, node(0, 1), Some(older));
        sim.world().heal([split]);
        let waking = async {
            sim.sleep(ms(2500)).await;
            sim.world().set_paused(node(0, 0), false);
        };
        assert_eq!(join(read(sim, CUTTER, "f"), waking).await.0.unwrap(), "new");
    });
}

#[test]
fn a_thread_does_not_add_another_threads_write_to_its_older_cut() {
    case(&[Shape { shards: 1, ..Shape::of(5) }], async |sim| {
        let client = open(sim, node(0, 3)).await;
        let slow = sim.world().lose(|_, _, it| matches!(it, Message::Query { asks, .. } if asks.len() == 2));
        let reader = client.session.latest();
        let (both, ()) = join(reader.get_many(["cause", "effect"]), async {
            sim.sleep(ms(20)).await;
            publish(sim, node(0, 2), "cause", "1").await;
            sees(sim, &client, "cause", "1").await;
            client.put("effect", "2").await.unwrap();
            sim.world().heal([slow]);
        })
        .await;
        assert_eq!(both.unwrap(), [None, None]);
    });
}

#[test]
fn a_resent_operation_neither_replaces_its_original_nor_counts_twice() {
    case(&[THREE], async |sim| {
        let (writer, reader) = (open(sim, node(0, 0)).await, open(sim, CUTTER).await);
        let mut follower = reader.follow("log");
        sim.world().lose(|_, to, message| to == node(0, 0) && matches!(message, Message::Copied { .. }));
        let queued = writer.start("log", append("once")).await.unwrap();
        sim.sleep(ms(20)).await;
        writer.stop_for(SOON);
        sim.world().end_process(node(0, 0), Crash::Kill);
        sees(sim, &reader, "log", "once").await;
        follower.catch_up(ms(10)).await.unwrap();
        let before = reader.session.view().await.unwrap();
        queued.acknowledged().await.unwrap();
        writer.session.close().await.unwrap();
        follower.catch_up(ms(200)).await.unwrap();
        assert_eq!(before.get("log").await.unwrap(), "once");
        assert_eq!(read(sim, CUTTER, "log").await.unwrap(), "once");
        assert_eq!(follower.given, b"once");
    });
}

#[test]
fn a_late_delete_that_loses_is_not_reported_after_the_put_that_wins() {
    case(&[THREE, THREE], async |sim| {
        let partition = sim.world().isolate(node(1, 0).site);
        let loser = open(sim, node(1, 0)).await;
        loser.write("f", Effect::Delete).await.unwrap();
        publish(sim, node(0, 0), "f", "wins").await;
        let watching = open(sim, node(0, 1)).await;
        let mut watcher = watching.watch("");
        assert_eq!(watcher.step(SOON).await, Ok(1));
        sim.world().heal(partition);
        assert_eq!(watcher.step(SOON).await, Ok(0));
        watching.wait_for(&loser.token().await.unwrap(), ms(100)).await.unwrap();
        assert_eq!(watcher.known.len(), 1);
    });
}

#[test]
fn the_first_of_two_puts_does_not_come_back_after_a_rename() {
    case(&[THREE, THREE], async |sim| {
        let partition = sim.world().isolate(node(1, 0).site);
        let (unseen, client) = (open(sim, node(1, 0)).await, open(sim, node(0, 0)).await);
        unseen.put("f", "earlier").await.unwrap();
        client.put("f", "first").await.unwrap();
        client.put("f", "second").await.unwrap();
        client.rename("f", "g").await.unwrap();
        sim.world().heal(partition);
        client.wait_for(&unseen.token().await.unwrap(), SOON).await.unwrap();
        assert_eq!((text(&client, "f").await, text(&client, "g").await), (None, Some("second".into())));
    });
}

#[test]
fn a_rename_takes_a_pipelined_put_along() {
    case(&[THREE], async |sim| {
        let client = open(sim, node(0, 0)).await;
        client.put("f", "first").await.unwrap();
        sim.world().change(node(0, 0), |it| it.sync = ms(100));
        let pipelined = client.start("f", Effect::Put("second".into())).await.unwrap();
        client.rename("f", "g").await.unwrap();
        pipelined.acknowledged().await.unwrap();
        assert_eq!((text(&client, "f").await, text(&client, "g").await), (None, Some("second".into())));
    });
}

#[test]
fn a_replica_that_lacks_a_published_write_answers_no_read() {
    case(&[Shape { shards: 1, ..THREE }], async |sim| {
        for (lagging, data) in [(0, "first"), (1, "second"), (2, "third")] {
            let unfed = sim.world().lose(move |_, to, it| {
                to == node(0, lagging) && matches!(it, Message::Feed(_) | Message::ScannedEntries(_))
            });
            publish(sim, node(0, (lagging + 1) % 3), "f", data).await;
            for home in 0..3 {
                assert_eq!(read(sim, node(0, home), "f").await.as_deref(), Some(data));
            }
            sim.world().heal([unfed]);
            sim.sleep(AGES).await;
        }
    });
}
