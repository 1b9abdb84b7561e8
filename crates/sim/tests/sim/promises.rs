//! The five promises, each at its sharpest moment.

use std::cell::RefCell;
use std::rc::Rc;

use futures::future::{join, join_all};
use plait_client::Error;
use plait_model::SiteId;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::round::ToVoter;
use plait_sim::{Crash, Effect, Shape, ms, node};

use crate::*;

#[test]
fn an_acknowledged_write_survives_a_power_loss_and_the_loss_of_its_home() {
    case(&[Shape { nodes_per_machine: 2, ..Shape::of(6) }], async |sim| {
        sim.world().change(node(0, 2), |it| it.sync = ms(50));
        open(sim, node(0, 0)).await.put("f", "safe").await.unwrap();
        (0..6).for_each(|number| sim.world().end_process(node(0, number), Crash::PowerLoss));
        (0..2).for_each(|number| sim.world().replace_disk(node(0, number), None));
        sim.heal_everything();
        sees(sim, &open(sim, node(0, 4)).await, "f", "safe").await;
    });
}

#[test]
fn a_flush_waits_for_its_causal_past_and_survives_the_site() {
    case(&[THREE, THREE, THREE], async |sim| {
        let stopped = stop_shipping(sim, |lane| lane.author() == node(0, 0));
        publish(sim, node(0, 0), "cause", "1").await;
        let client = open(sim, node(0, 1)).await;
        sees(sim, &client, "cause", "1").await;
        client.put("effect", "2").await.unwrap();
        assert!(matches!(client.flush(SOON).await, Err(Error::Flush(_))));
        sim.world().heal([stopped]);
        client.flush(SOON).await.unwrap();
        sim.world().destroy_site(SiteId(0));
        for site in [1, 2] {
            sim.sleep(SOON).await;
            let reader = open(sim, node(site, 0)).await;
            assert_eq!(text(&reader, "effect").await.unwrap(), "2");
            assert_eq!(text(&reader, "cause").await.unwrap(), "1");
        }
    });
}

#[test]
fn a_flush_is_answered_from_the_copies_that_a_site_holds_now() {
    case(&[THREE, Shape { remote_copies: 1, ..THREE }], async |sim| {
        let client = open(sim, node(0, 0)).await;
        client.put("f", "data").await.unwrap();
        sees(sim, &open(sim, node(1, 2)).await, "f", "data").await;
        let stopped = stop_shipping(sim, |_| true);
        restart_with(sim, node(1, 0), None);
        assert!(matches!(client.flush(SOON).await, Err(Error::Flush(_))));
        sim.world().heal([stopped]);
        client.flush(SOON * 2).await.unwrap();
    });
}

#[test]
fn a_repeated_flush_is_not_confirmed_by_copies_that_were_counted_for_the_first() {
    case(&[THREE, Shape { remote_copies: 1, ..THREE }], async |sim| {
        let (client, confirmations) = (open(sim, node(0, 0)).await, Rc::new(RefCell::new(Vec::new())));
        client.put("f", "data").await.unwrap();
        let held = confirmations.clone();
        let unconfirmed = sim.world().lose(move |from, to, message| {
            let is_it = matches!(message, Message::Flushed(_));
            held.borrow_mut().extend(is_it.then(|| (from, to, message.clone())));
            is_it
        });
        assert!(matches!(client.flush(SOON).await, Err(Error::Flush(_))));
        let stopped = stop_shipping(sim, |_| true);
        restart_with(sim, node(1, 0), None);
        sim.world().heal([unconfirmed]);
        let late = async {
            sim.sleep(ms(10)).await;
            assert!(!confirmations.borrow().is_empty());
            for (from, to, message) in confirmations.take() {
                sim.world().deliver_late(from, to, message);
            }
        };
        assert!(matches!(join(client.flush(SOON), late).await.0, Err(Error::Flush(_))));
        sim.world().heal([stopped]);
        client.flush(SOON * 2).await.unwrap();
    });
}

#[test]
fn a_site_that_is_cut_off_writes_and_reads_but_does_not_flush() {
    case(&[THREE, THREE], async |sim| {
        let partition = sim.world().isolate(SiteId(0));
        let client = open(sim, node(0, 0)).await;
        for _ in 0..4 {
            client.write("log", append("line")).await.unwrap();
            assert!(matches!(client.flush(SOON).await, Err(Error::Flush(_))));
        }
        assert_eq!(read(sim, node(0, 1), "log").await.unwrap().len(), 16);
        let status = sim.status_of(SiteId(1)).await.unwrap();
        assert!(!status.caught_up && !status.links[0].reachable);
        assert!(client.status().await.unwrap().unflushed_bytes > 0);
        sim.world().heal(partition);
        client.flush(SOON).await.unwrap();
    });
}

#[test]
fn the_third_site_relays_when_a_link_is_down() {
    case(&[THREE, THREE, THREE], async |sim| {
        let [here, there] = [0, 1].map(|site| sim.world().nodes_of(SiteId(site)));
        sim.world().cut(&here, &there);
        sim.sleep(SOON).await;
        publish(sim, here[0], "f", "relayed").await;
        sees(sim, &open(sim, there[0]).await, "f", "relayed").await;
    });
}

#[test]
fn a_stuck_lane_holds_back_only_the_logs_that_read_from_it() {
    case(&[THREE, THREE], async |sim| {
        stop_shipping(sim, |lane| lane.author() == node(0, 0));
        publish(sim, node(0, 0), "cause", "1").await;
        let (dependent, bystander) = (open(sim, node(0, 1)).await, open(sim, node(0, 1)).await);
        sees(sim, &dependent, "cause", "1").await;
        dependent.put("effect", "2").await.unwrap();
        bystander.put("other", "3").await.unwrap();
        let reader = open(sim, node(1, 0)).await;
        sees(sim, &reader, "other", "3").await;
        assert_eq!(text(&reader, "effect").await, None);
        let status = reader.status().await.unwrap();
        let [held] = &status.held_back[..] else { panic!("{status:?}") };
        assert_eq!((&*held.node, &*held.waits_for[0].node), ("s0-1", "s0-0"));
        sim.sleep(ms(6000)).await;
        let status = reader.status().await.unwrap();
        assert!(!status.caught_up && status.held_back[0].held_s > 5.9, "{status:?}");
    });
}

#[test]
fn a_log_with_more_needs_than_a_primary_remembers_is_released_in_order() {
    case(&[THREE, THREE], async |sim| {
        let stopped = stop_shipping(sim, |lane| lane.author() == node(0, 0));
        let (source, dependent) = (open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
        for _ in 0..150 {
            source.write("cause", append("more")).await.unwrap();
            dependent.wait_for(&source.token().await.unwrap(), SOON).await.unwrap();
            dependent.write("effect", append("more")).await.unwrap();
        }
        sim.world().heal([stopped]);
        open(sim, node(1, 0)).await.wait_for(&dependent.token().await.unwrap(), SOON).await.unwrap();
    });
}

#[test]
fn dependencies_on_very_many_logs_collapse_to_a_cut_and_still_hold() {
    case(&[THREE, THREE], async |sim| {
        let stopped = stop_shipping(sim, |lane| lane.author() == node(0, 0));
        join_all((0..1100).map(async |_| {
            let writer = open(sim, node(0, 0)).await;
            writer.write("log", append("line")).await.unwrap();
            writer.session.close().await.unwrap();
        }))
        .await;
        let client = open(sim, node(0, 1)).await;
        assert_eq!(client.session.stat("log").await.unwrap().size, 4400);
        sim.sleep(ms(50)).await;
        client.put("summary", "done").await.unwrap();
        sim.sleep(ms(500)).await;
        assert_eq!(read(sim, node(1, 0), "summary").await, None);
        sim.world().heal([stopped]);
    });
}

#[test]
fn a_published_write_is_in_the_first_view_on_a_node_that_missed_it() {
    case(&[THREE], async |sim| {
        let late = node(0, 1);
        let missed =
            sim.world().lose(move |_, to, message| to == late && matches!(message, Message::ToVoter(_)));
        publish(sim, node(0, 0), "f", "new").await;
        assert_eq!(read(sim, node(0, 0), "f").await.unwrap(), "new");
        let (found, ()) = join(read(sim, late, "f"), async {
            sim.sleep(ms(50)).await;
            sim.world().heal([missed]);
        })
        .await;
        assert_eq!(found.unwrap(), "new");
    });
}

#[test]
fn a_cut_is_not_published_from_the_cutter_alone() {
    case(&[THREE], async |sim| {
        let cutter = node(0, 2);
        let (writer, reader) = (open(sim, cutter).await, open(sim, cutter).await);
        text(&reader, "f").await;
        sim.world().lose(|_, _, message| matches!(message, Message::ToVoter(ToVoter::Propose { .. })));
        writer.put("f", "new").await.unwrap();
        sim.sleep(ms(300)).await;
        assert_eq!(text(&reader, "f").await, None, "fresh: a cut that no majority has is in use");
    });
}

#[test]
fn a_view_does_not_go_back_when_a_session_moves_to_a_node_that_lags() {
    case(&[THREE], async |sim| {
        let (client, late) = (open(sim, node(0, 0)).await, node(0, 1));
        sim.world().lose(move |_, to, message| to == late && matches!(message, Message::ToVoter(_)));
        publish(sim, node(0, 2), "f", "new").await;
        sees(sim, &client, "f", "new").await;
        client.reset();
        assert_eq!(text(&client, "f").await.unwrap(), "new");
    });
}

#[test]
fn a_large_write_and_a_large_rename_show_whole_through_failovers() {
    case(&[Shape::of(5)], async |sim| {
        let (client, data) = (open(sim, node(0, 0)).await, plait_sim::noise(7, 3 << 20));
        fill_large_dir(&client, "from").await;
        let changes = async {
            client.put("from/large", data.clone()).await.unwrap();
            client.rename("from", "to").await.unwrap();
        };
        let failovers = async {
            for _ in 0..12 {
                sim.sleep(ms(sim.random(3..12))).await;
                client.reset();
            }
        };
        join(changes, failovers).await;
        assert_eq!(client.get("to/large").await.unwrap().unwrap(), data);
        assert_eq!(client.get("from/0").await, Ok(None));
    });
}

#[test]
fn watch_and_follow_carry_on_through_the_loss_of_their_node() {
    case(&[THREE], async |sim| {
        let (writer, reader) = (open(sim, node(0, 0)).await, open(sim, node(0, 2)).await);
        let (mut watcher, mut follower) = (reader.watch("dir"), reader.follow("log"));
        for (step, line) in ["one ", "two ", "six "].into_iter().enumerate() {
            writer.write("log", append(line)).await.unwrap();
            writer.put(&format!("dir/{step}"), line).await.unwrap();
            if step == 1 {
                sim.world().end_process(node(0, 2), Crash::PowerLoss);
            }
            assert_eq!(watcher.step(SOON).await, Ok(1));
            follower.catch_up(ms(100)).await.unwrap();
        }
        assert_eq!((watcher.known.len(), &follower.given[..]), (3, &b"one two six "[..]));
    });
}

#[test]
fn a_watch_reports_a_delete() {
    case(&[THREE], async |sim| {
        let client = open(sim, node(0, 0)).await;
        let mut watcher = client.watch("");
        for effect in [append("data"), Effect::Delete] {
            client.write("f", effect).await.unwrap();
            assert_eq!(watcher.step(SOON).await, Ok(1));
        }
        assert!(watcher.known.is_empty());
    });
}

#[test]
fn a_watch_is_at_no_cut_between_the_pages_of_a_long_difference() {
    case(&[THREE], async |sim| {
        let client = open(sim, node(0, 0)).await;
        let mut watcher = client.watch("");
        assert_eq!(watcher.step(ms(10)).await, Ok(0));
        for dir in 0..16 {
            fill_large_dir(&client, &dir.to_string()).await;
        }
        client.session.publish().await.unwrap();
        assert!(watcher.step(SOON).await.unwrap() < 16 * 9, "the difference fits one page");
        while watcher.known.len() < 16 * 9 {
            assert_ne!(watcher.step(SOON).await, Ok(0));
        }
    });
}
