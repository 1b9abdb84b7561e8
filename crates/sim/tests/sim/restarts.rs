//! Nodes and sites that have started give no view until they know what was published, however long that takes.

use plait_client::Error;
use plait_model::SiteId;
use plait_model::status::Waiting;
use plait_protocol::wire::lasting::Lasting;
use plait_protocol::wire::peer::Message;
use plait_sim::{Crash, node, users};

use crate::access::revocation;
use crate::*;

const HERE: SiteId = SiteId(0);

fn restart(sim: &Sim, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| sim.world().end_process(node, Crash::PowerLoss));
    nodes.iter().for_each(|&node| sim.world().start(node));
}

fn restart_site(sim: &Sim, site: SiteId) {
    let nodes = sim.world().nodes_of(site);
    restart(sim, &nodes);
}

/// Requires that reads beside `home` fail for far longer than any of the nodes' time-outs, and gives the reason.
async fn waits(sim: &Sim, home: NodeId) -> Waiting {
    let client = open(sim, home).await;
    for _ in 0..3 {
        assert!(matches!(client.get("f").await, Err(Error::Unavailable(_))));
    }
    assert_eq!(client.session.site_is_waiting().await, Ok(true));
    let status = client.status().await.unwrap();
    assert!(!status.floor.sure && !status.publishing);
    status.waiting.unwrap()
}

#[test]
fn a_restored_site_waits_for_another_and_then_for_its_data() {
    for is_empty in [false, true] {
        case(&[THREE, THREE], async move |sim| {
            let disks = back_up(sim, 0);
            let client = open(sim, node(0, 0)).await;
            client.put("f", "flushed").await.unwrap();
            client.flush(SOON).await.unwrap();
            client.kill();
            let apart = sim.world().isolate(HERE);
            let backlog = stop_pulling(sim, |_| true);
            if is_empty {
                wipe(sim, 0)
            } else {
                restore(sim, disks)
            }
            assert_eq!(waits(sim, node(0, 1)).await, Waiting::ForAnotherSite);
            sim.world().heal(apart);
            assert!(matches!(waits(sim, node(0, 1)).await, Waiting::ForData { bytes: 1.. }));
            sim.world().heal([backlog]);
            assert_eq!(read(sim, node(0, 1), "f").await.unwrap(), "flushed");
        });
    }
}

#[test]
fn two_restarted_nodes_do_not_outvote_the_one_that_is_up_to_date() {
    for is_empty in [false, true] {
        case(&[THREE, THREE], async move |sim| {
            let older = sim.world().back_up(node(0, 0));
            sim.world().isolate(HERE);
            sim.world().end_process(node(0, 2), Crash::Kill);
            publish(sim, node(0, 0), "f", "published").await;
            sim.world().set_paused(node(0, 1), true);
            restart_with(sim, node(0, 0), (!is_empty).then_some(older));
            sim.world().start(node(0, 2));
            assert_eq!(waits(sim, node(0, 0)).await, Waiting::ForAnotherSite);
        });
    }
}

#[test]
fn a_site_that_is_cut_off_gets_over_the_restart_of_each_node_in_turn() {
    case(&[THREE, THREE], async |sim| {
        sim.world().isolate(HERE);
        publish(sim, node(0, 0), "f", "data").await;
        for number in 0..3 {
            restart(sim, &[node(0, number)]);
            assert_eq!(read(sim, node(0, number), "f").await.unwrap(), "data");
        }
    });
}

#[test]
fn a_site_tells_from_its_disks_what_another_published_though_it_waits_itself() {
    unsettled_case(&[THREE, THREE], async |sim| {
        let disks = back_up(sim, 0);
        stop_pulling(sim, |_| true);
        publish(sim, node(0, 0), "f", "unshipped").await;
        sim.sleep(ms(1000)).await;
        sim.world()
            .lose(|from, _, it| from.site == HERE && matches!(it, Message::Lasting(Lasting::Tell(..))));
        restart_site(sim, SiteId(1));
        restore(sim, disks);
        assert!(matches!(waits(sim, node(0, 0)).await, Waiting::ForData { .. }));
        assert_eq!(waits(sim, node(1, 0)).await, Waiting::ForAnotherSite);
        assert_ne!(sim.status_of(HERE).await.unwrap().missing, []);
    });
}

#[test]
fn sites_of_different_wire_versions_tell_each_other_enough() {
    unsettled_case(&[THREE, THREE], async |sim| {
        sim.world().lose(|from, to, it| from.site != to.site && !matches!(it, Message::Lasting(_)));
        publish(sim, node(0, 0), "f", "old").await;
        restart_site(sim, HERE);
        assert_eq!(read(sim, node(0, 0), "f").await.unwrap(), "old");
        let disks = back_up(sim, 0);
        publish(sim, node(0, 0), "f", "new").await;
        sim.sleep(ms(4000)).await;
        restore(sim, disks);
        assert!(matches!(waits(sim, node(0, 0)).await, Waiting::ForData { .. }));
    });
}

#[test]
fn an_answer_from_before_a_restart_does_not_count_after_it() {
    case(&[THREE, THREE], async |sim| {
        let (sender, answers) = std::sync::mpsc::channel();
        sim.world().lose(move |from, to, message| {
            if matches!(message, Message::Lasting(Lasting::Tell(..))) {
                drop(sender.send((from, to, message.clone())));
            }
            false
        });
        restart_site(sim, HERE);
        publish(sim, node(0, 0), "f", "data").await;
        let answers: Vec<_> = answers.try_iter().collect();
        assert!(!answers.is_empty());
        sim.world().isolate(HERE);
        // The cutter that asked runs on.
        let others = sim.world().nodes_of(HERE).into_iter();
        let others: Vec<_> = others.filter(|&it| !sim.world().node(it).unwrap().is_cutter()).collect();
        restart(sim, &others);
        sim.sleep(ms(1000)).await;
        answers.into_iter().for_each(|(from, to, message)| sim.world().deliver_late(from, to, message));
        assert_eq!(waits(sim, node(0, 0)).await, Waiting::ForAnotherSite);
    });
}

#[test]
fn a_waiting_site_takes_writes_and_an_operators_word_holds_for_one_start() {
    case(&[THREE, THREE], async |sim| {
        sim.world().isolate(HERE);
        for data in ["first", "second"] {
            restart_site(sim, HERE);
            let client = open(sim, node(0, 0)).await;
            client.put("f", data).await.unwrap();
            assert_eq!(waits(sim, node(0, 1)).await, Waiting::ForAnotherSite);
            client.session.vouch().await.unwrap();
            client.session.close().await.unwrap();
            assert_eq!(read(sim, node(0, 2), "f").await.unwrap(), data);
        }
    });
}

#[test]
fn a_rename_that_a_waiting_site_cannot_take_ends_its_session_rather_than_hold_up_its_writes() {
    case(&[THREE, THREE], async |sim| {
        publish(sim, node(0, 0), "f", "data").await;
        let client = open(sim, node(0, 0)).await;
        sim.world().isolate(HERE);
        client.stop_before_writing(ms(500));
        let restarting = async {
            sim.sleep(ms(200)).await;
            restart_site(sim, HERE);
        };
        let refused = futures::future::join(client.rename("f", "g"), restarting).await.0.unwrap_err();
        assert!(refused.is_ended(), "{refused}");
    });
}

#[test]
fn a_view_that_a_restored_site_cannot_judge_holds_up_none_of_its_sessions_writes() {
    case(&[BRIEF, BRIEF], async |sim| {
        let disks = back_up(sim, 0);
        // The view leaves out the lanes that have ended below the floor.
        for _ in 0..40 {
            publish(sim, node(1, 0), "f", "data").await;
            restart(sim, &[node(1, 0)]);
        }
        sim.sleep(AGES).await;
        let client = open(sim, node(0, 0)).await;
        let view = client.session.view().await.unwrap();
        assert_ne!(view.view().unwrap().cut.retired, 0);
        sim.world().isolate(HERE);
        restore(sim, disks);
        let (read, written) = futures::future::join(view.stat_many(["f"]), client.put("g", "data")).await;
        assert!(matches!(read, Err(Error::Unavailable(_))));
        written.unwrap();
    });
}

#[test]
fn the_only_site_does_not_wait_for_a_dead_node() {
    case(&[THREE], async |sim| {
        publish(sim, node(0, 0), "f", "data").await;
        sim.sleep(ms(500)).await;
        sim.world().end_process(node(0, 2), Crash::PowerLoss);
        restart(sim, &[node(0, 0), node(0, 1)]);
        assert_eq!(read(sim, node(0, 0), "f").await.unwrap(), "data");
    });
}

#[test]
fn a_revoked_users_write_stays_unshown_though_its_node_dies_before_it_finds_out() {
    case(&[THREE, THREE], async |sim| {
        publish(sim, node(0, 0), "f", "good").await;
        let disks = back_up(sim, 0);
        let nodes = sim.world().nodes();
        for node in nodes {
            assert!(sim.amend(node, &revocation()).await);
        }
        let apart = sim.world().isolate(HERE);
        restore(sim, disks);
        let open_as = async |name: &str| {
            sim.open_as(node(0, 0), users::limited(name.into()), None, false).await.unwrap()
        };
        let (kim, ada) = (open_as("kim").await, open_as("ada").await);
        kim.put("f", "revoked").await.unwrap();
        ada.put("g", "allowed").await.unwrap();
        assert!(matches!(kim.session.vouch().await, Err(Error::Denied(_))));
        assert!(matches!(kim.get("f").await, Err(Error::Unavailable(_))));
        restart_site(sim, HERE);
        sim.world().heal(apart);
        assert!(matches!(kim.flush(SOON).await, Err(Error::Flush(_))));
        ada.flush(SOON).await.unwrap();
        for home in [node(0, 1), node(1, 1)] {
            let client = open(sim, home).await;
            sees(sim, &client, "g", "allowed").await;
            assert_eq!(text(&client, "f").await.unwrap(), "good");
            let unshown = client.status().await.unwrap().unshown;
            assert_eq!(unshown.iter().map(|log| &log.principal).collect::<Vec<_>>(), ["kim"]);
            client.session.site_token(SOON).await.unwrap();
        }
    });
}

#[test]
fn a_log_that_carries_on_from_an_unshown_one_is_listed_with_it() {
    case(&[Shape::of(5), THREE], async |sim| {
        let (apart, holders) = (sim.world().isolate(HERE), [node(0, 0), node(0, 1)]);
        restart_site(sim, HERE);
        let kim = sim.open_as(holders[0], users::limited("kim".into()), None, false).await.unwrap();
        kim.put("f", "unchecked").await.unwrap();
        holders.iter().for_each(|&holder| sim.world().end_process(holder, Crash::Kill));
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        assert!(sim.status_of(HERE).await.unwrap().floor.sure);
        kim.put("g", "behind it").await.unwrap();
        assert!(sim.amend(node(0, 2), &revocation()).await);
        holders.iter().for_each(|&holder| sim.world().start(holder));
        sim.sleep(SOON).await;
        let client = open(sim, node(0, 1)).await;
        let status = client.status().await.unwrap();
        assert_eq!((status.unshown.len(), status.held_back.len()), (2, 0));
        client.session.site_token(SOON).await.unwrap();
    });
}

#[test]
fn what_was_read_before_its_writer_was_revoked_holds_back_no_reader() {
    case(&[THREE, THREE], async |sim| {
        let apart = sim.world().isolate(HERE);
        restart_site(sim, HERE);
        let kim = sim.open_as(node(0, 0), users::limited("kim".into()), None, false).await.unwrap();
        kim.put("f", "in time").await.unwrap();
        // The other site can adopt no cut that has this.
        open(sim, node(0, 2)).await.put("other", "data").await.unwrap();
        let stuck = stop_shipping(sim, |lane| lane.author() == node(0, 2));
        let backlog = stop_shipping(sim, |lane| lane.author().site == HERE);
        sim.world().heal(apart);
        let reader = open(sim, node(0, 1)).await;
        sees(sim, &reader, "f", "in time").await;
        reader.put("g", "derived").await.unwrap();
        assert!(sim.amend(node(1, 0), &revocation()).await);
        sim.world().heal([backlog]);
        let there = open(sim, node(1, 1)).await;
        sees(sim, &there, "g", "derived").await;
        assert_eq!(text(&there, "f").await.unwrap(), "in time");
        sim.world().heal([stuck]);
    });
}

#[test]
fn a_site_catches_up_with_what_it_had_shown_of_a_user_who_was_revoked_later() {
    case(&[THREE, THREE], async |sim| {
        let disks = back_up(sim, 0);
        let apart = sim.world().isolate(HERE);
        restart_site(sim, HERE);
        let kim = sim.open_as(node(0, 0), users::limited("kim".into()), None, false).await.unwrap();
        kim.put("f", "in time").await.unwrap();
        sim.world().heal(apart);
        kim.flush(SOON).await.unwrap();
        sim.sleep(ms(1000)).await;
        assert!(sim.amend(node(1, 0), &revocation()).await);
        sim.sleep(ms(1000)).await;
        // The other site's cut would release the log too, if this one could adopt it.
        let backlog = stop_pulling(sim, |lane| lane.author().site != HERE);
        publish(sim, node(1, 0), "g", "data").await;
        restore(sim, disks);
        assert_eq!(read(sim, node(0, 1), "f").await.unwrap(), "in time");
        sim.world().heal([backlog]);
    });
}

#[test]
fn what_a_revoked_user_had_shown_is_listed_with_the_lost_range_that_it_waits_for() {
    case(&[THREE, THREE], async |sim| {
        let kim = sim.open_as(node(0, 0), users::limited("kim".into()), None, false).await.unwrap();
        stop_shipping(sim, |lane| lane.author() == node(0, 2));
        publish(sim, node(0, 2), "cause", "unshipped").await;
        sees(sim, &kim, "cause", "unshipped").await;
        let apart = sim.world().isolate(HERE);
        restart_site(sim, HERE);
        kim.put("f", "in time").await.unwrap();
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        sees(sim, &open(sim, node(0, 1)).await, "f", "in time").await;
        assert!(sim.amend(node(1, 0), &revocation()).await);
        let status = sim.status_of(SiteId(1)).await.unwrap();
        assert_eq!((status.unshown.len(), status.held_back.len()), (0, 1));
        sim.world().destroy_site(HERE);
        sim.settle().await;
        assert_eq!(read(sim, node(1, 0), "f").await.unwrap(), "in time");
    });
}

#[test]
fn a_flush_outlasts_its_site_its_users_revocation_and_a_power_cut_where_it_was_confirmed() {
    case(&[THREE, THREE], async |sim| {
        let there = sim.world().nodes_of(SiteId(1));
        // The writer's site waits throughout, so only the other ever lets the log in.
        sim.world().lose(|_, to, it| to.site == HERE && matches!(it, Message::Lasting(Lasting::Tell(..))));
        restart_site(sim, HERE);
        there.iter().for_each(|&node| sim.world().change(node, |it| it.sync = ms(150)));
        let kim = sim.open_as(node(0, 0), users::limited("kim".into()), None, false).await.unwrap();
        kim.put("f", "flushed").await.unwrap();
        kim.flush(SOON).await.unwrap();
        sim.world().destroy_site(HERE);
        restart_site(sim, SiteId(1));
        assert!(sim.amend(node(1, 0), &revocation()).await);
        sim.settle().await;
        assert_eq!(read(sim, node(1, 0), "f").await.unwrap(), "flushed");
    });
}

#[test]
fn a_session_that_only_writes_wins_over_what_was_published_a_second_before() {
    for is_split in [false, true] {
        case(&[THREE, THREE], async move |sim| {
            let writer = open(sim, node(0, 0)).await;
            if is_split {
                sim.world().lose(|from, to, _| from.site == to.site && [from, to].contains(&node(0, 0)));
            }
            set_clocks(sim, 1, 1);
            sim.sleep(SOON).await;
            publish(sim, node(1, 0), "ahead", "data").await;
            sees(sim, &open(sim, node(0, 1)).await, "ahead", "data").await;
            publish(sim, node(0, 1), "f", "first").await;
            sim.sleep(ms(1000)).await;
            writer.put("f", "second").await.unwrap();
            assert_eq!(text(&writer, "f").await.unwrap(), "second");
        });
    }
}

#[test]
fn a_node_that_is_split_from_its_site_sends_new_sessions_on() {
    let split = node(0, 0);
    for (hears, is_heard) in [(true, false), (false, true), (false, false)] {
        case(&[THREE], async move |sim| {
            sim.world().lose(move |from, to, _| (to == split && !hears) || (from == split && !is_heard));
            sim.sleep(SOON).await;
            publish(sim, node(0, 1), "f", "data").await;
            let began = sim.now();
            assert_eq!(read(sim, split, "f").await.unwrap(), "data");
            publish(sim, split, "g", "data").await;
            assert!(sim.now() < began + SOON, "progress: it took {:?}", sim.now() - began);
        });
    }
}

#[test]
fn a_site_that_is_added_does_not_end_the_wait_for_the_one_disk_that_knows() {
    case(&[THREE], async |sim| {
        let older = sim.world().back_up(node(0, 0));
        publish(sim, node(0, 0), "f", "published").await;
        sim.world().set_paused(node(0, 2), true);
        restart_with(sim, node(0, 0), Some(older));
        restart_with(sim, node(0, 1), None);
        sim.add_site(THREE).await;
        assert_eq!(waits(sim, node(0, 0)).await, Waiting::ForNodes);
        sim.world().set_paused(node(0, 2), false);
        sim.sleep(SOON).await;
        let status = sim.status_of(HERE).await.unwrap();
        assert!(!status.missing.is_empty() || read(sim, node(0, 0), "f").await.is_some(), "{status:?}");
        sim.declare_lost(&status).await;
    });
}
