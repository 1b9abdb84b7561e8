//! Nodes and sites that have started give no view until they know what was published, however long that takes.

use std::cell::RefCell;
use std::rc::Rc;

use plait_client::Error;
use plait_model::SiteId;
use plait_model::access::Policy;
use plait_model::status::Waiting;
use plait_protocol::wire::lasting::Lasting;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::read_barrier::ReadBarrier;
use plait_sim::{Crash, node, noise};

use crate::*;

const HERE: SiteId = SiteId(0);

pub fn restart(sim: &Sim, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| sim.world().end_process(node, Crash::PowerLoss));
    nodes.iter().for_each(|&node| sim.world().start(node));
}

pub fn restart_site(sim: &Sim, site: SiteId) {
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

/// The upload begins at `home`, which dies before the commit.
async fn put_across_nodes(sim: &Sim, home: NodeId, meanwhile: impl FnOnce()) -> plait_client::Result<()> {
    let client = open(sim, home).await;
    let lose_its_node = async {
        sim.sleep(ms(500)).await;
        sim.world().end_process(client.home().unwrap(), Crash::Kill);
        meanwhile();
        sim.sleep(ms(500)).await;
    };
    client.put_slowly("f", noise(1, 3 << 20).into(), lose_its_node).await
}

#[test]
fn a_large_put_that_changes_nodes_at_a_waiting_site_succeeds() {
    for (number, starts_again) in [(0, false), (2, false), (0, true)] {
        case(&[THREE, THREE], async move |sim| {
            let (apart, home) = (sim.world().isolate(SiteId(0)), node(0, number));
            restart_site(sim, SiteId(0));
            if starts_again {
                sim.sleep(SOON).await;
                restart(sim, &[home]);
            }
            put_across_nodes(sim, home, || {}).await.unwrap();
            sim.world().heal(apart);
            sim.sleep(AGES).await;
            assert_eq!(open(sim, node(1, 0)).await.get("f").await.unwrap().unwrap(), noise(1, 3 << 20));
        });
    }
}

#[test]
fn but_not_at_a_node_that_has_started_since_its_blocks_were_staged() {
    case(&[THREE, THREE], async |sim| {
        sim.world().isolate(SiteId(0));
        let put = put_across_nodes(sim, node(0, 0), || restart_site(sim, SiteId(0))).await;
        assert!(matches!(put, Err(Error::Unavailable(_))), "{put:?}");
    });
}

#[test]
fn an_operator_vouches_through_another_site_and_only_for_that_moment() {
    case(&[THREE, THREE], async |sim| {
        let words = Rc::new(RefCell::new(Vec::new()));
        let seen = words.clone();
        let untold = sim.world().lose(move |from, to, message| {
            if matches!(message, Message::ReadBarrier(ReadBarrier::Vouch { .. })) {
                seen.borrow_mut().push((from, to, message.clone()));
            }
            matches!(message, Message::Lasting(Lasting::Tell(..)))
        });
        restart_site(sim, HERE);
        waits(sim, node(0, 0)).await;
        open(sim, node(1, 0)).await.session.vouch_for(HERE, Policy::default()).await.unwrap();
        assert_eq!(read(sim, node(0, 0), "f").await, None);
        let (_, taker, _) = words.borrow().last().cloned().unwrap();
        let mut others = sim.world().nodes_of(HERE);
        others.retain(|&it| it != taker);
        restart(sim, &others);
        sim.sleep(AGES * 2).await;
        words.take().into_iter().for_each(|(from, to, word)| sim.world().deliver_late(from, to, word));
        waits(sim, others[0]).await;
        sim.world().heal([untold]);
    });
}
