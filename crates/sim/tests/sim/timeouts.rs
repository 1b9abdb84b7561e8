//! Calls that a site can serve end well within a session's time-out.

use std::cell::Cell;
use std::rc::Rc;

use plait_client::{Error, LockKey, LockKind, Path, Span};
use plait_model::access::{Policy, Quota, QuotaSetting};
use plait_model::{SiteId, codec};
use plait_protocol::wire::peer::{Channel, Message};
use plait_sim::{Crash, Fullness, node, users};

use crate::*;

#[test]
fn a_new_site_with_a_dead_node_takes_an_older_sites_word() {
    case(&[THREE], async |sim| {
        publish(sim, node(0, 0), "f", "data").await;
        let dead = node(1, 2);
        sim.world().lose(move |from, to, _| from == dead || to == dead);
        sim.add_site(THREE).await;
        assert_eq!(read(sim, node(1, 0), "f").await.unwrap(), "data");
    });
}

#[test]
fn a_first_site_with_a_dead_node_takes_anothers_word_though_the_topology_has_changed() {
    for seed in 0..3 {
        Sim::run(seed, &[THREE, THREE], Trace::Off, async |sim| {
            sim.world().end_process(node(0, 2), Crash::Kill);
            let apart = sim.world().isolate(SiteId(0));
            sim.add_site(THREE).await;
            sim.world().heal(apart);
            assert_eq!(read(&sim, node(0, 0), "f").await, None);
        });
    }
}

/// It cannot know that the write was never flushed, which would have taken that data too.
#[test]
fn a_restarted_site_lists_as_missing_what_an_early_session_read_before_it_wrote() {
    case(&[THREE, THREE], async |sim| {
        let backlog = stop_shipping(sim, |lane| lane.author().site == SiteId(0));
        publish(sim, node(0, 0), "input", "1").await;
        let client = sim.open_early(node(1, 0)).await.unwrap();
        sees(sim, &client, "input", "1").await;
        client.put("output", "2").await.unwrap();
        sees(sim, &open(sim, node(0, 1)).await, "output", "2").await;
        client.kill();
        let losing = stop_pulling(sim, |lane| lane.author().site == SiteId(0));
        for number in 0..3 {
            restart_with(sim, node(0, number), None);
            sim.sleep(SOON).await;
        }
        sim.world().heal([backlog, losing]);
        for node in (0..3).map(|number| node(1, number)) {
            sim.world().end_process(node, Crash::PowerLoss);
            sim.world().start(node);
        }
        sim.sleep(AGES).await;
        let status = sim.status_of(SiteId(1)).await.unwrap();
        assert!(status.waiting.is_none() && !status.missing.is_empty(), "{status:?}");
        sim.declare_lost(&status).await;
        sees(sim, &open(sim, node(1, 0)).await, "output", "2").await;
    });
}

/// Slow acknowledgements make a session patient with its node for a long time.
async fn patient(sim: &Sim) -> Client {
    let client = open(sim, node(0, 0)).await;
    for sync in [900, 1900] {
        let nodes = sim.world().nodes();
        nodes.iter().for_each(|&node| sim.world().change(node, |it| it.sync = ms(sync)));
        let put = client.start("f", append("slow")).await.unwrap();
        sim.sleep(ms(100)).await;
        nodes.iter().for_each(|&node| sim.world().change(node, |it| it.sync = ms(1)));
        put.acknowledged().await.unwrap();
    }
    sim.sleep(SOON).await;
    client.put("g", "quick").await.unwrap();
    client
}

#[test]
fn a_patient_session_leaves_a_node_that_reaches_no_partner() {
    for (hears, is_heard) in [(true, false), (false, true), (false, false)] {
        case(&[THREE], async move |sim| {
            let client = patient(sim).await;
            let split = client.home().unwrap();
            sim.world().lose(move |from, to, _| (to == split && !hears) || (from == split && !is_heard));
            let began = sim.now();
            client.put("g", "moved").await.unwrap();
            assert!(sim.now() < began + SOON, "progress: it took {:?}", sim.now() - began);
        });
    }
}

/// One of the second site's nodes is its cutter.
#[test]
fn a_flush_is_confirmed_though_the_other_cutter_cannot_reach_its_node() {
    for far in 0..3 {
        case(&[THREE, THREE], async move |sim| {
            let client = open(sim, node(0, 0)).await;
            client.put("f", "data").await.unwrap();
            sees(sim, &open(sim, node(1, 0)).await, "f", "data").await;
            sim.world().cut(&[node(0, 0)], &[node(1, far)]);
            client.flush(ms(1500)).await.unwrap();
        });
    }
}

#[test]
fn a_write_under_a_quota_does_not_wait_long_for_a_count_that_no_replica_gives() {
    unsettled_case(&[THREE], async |sim| {
        let setting = QuotaSetting { set: 1, quota: Quota { bytes: Some(1 << 20), files: None } };
        let policy = Policy { quotas: [(users::container(), setting)].into(), ..Policy::default() };
        assert!(sim.amend(node(0, 0), &policy).await);
        sim.world().lose(|_, _, message| matches!(message, Message::Query { .. }));
        let (client, began) = (open(sim, node(0, 0)).await, sim.now());
        client.put("f", "data").await.unwrap();
        assert!(sim.now() < began + SOON, "progress: it took {:?}", sim.now() - began);
    });
}

#[test]
fn a_restarted_node_is_let_in_though_anothers_disk_is_stuck() {
    for stuck in [1, 2] {
        unsettled_case(&[THREE], async move |sim| {
            sim.world().change(node(0, stuck), |it| it.sync = ms(60_000));
            sim.world().end_process(node(0, 0), Crash::Kill);
            sim.world().start(node(0, 0));
            let published = sim.within(SOON, publish(sim, node(0, 0), "f", "data")).await;
            assert!(published.is_some(), "progress: two sound nodes of three published nothing");
        });
    }
}

#[test]
fn a_site_token_or_a_lock_ends_a_session_that_read_what_is_gone() {
    for locks in [false, true] {
        unsettled_case(&[THREE, THREE], async move |sim| {
            let (client, unshipped) = (open(sim, node(0, 0)).await, stop_pulling(sim, |_| true));
            publish(sim, node(0, 1), "f", "unflushed").await;
            sees(sim, &client, "f", "unflushed").await;
            wipe(sim, 0);
            sim.world().heal([unshipped]);
            sim.sleep(SOON).await;
            assert!(sim.vouch(SiteId(0)).await);
            let key = LockKey::new(LockKind::File, &Path::file("f").unwrap());
            let result = match locks {
                true => client.session.try_lock(key, Span::whole(true)).await.map(drop),
                false => client.site_token(AGES).await.map(drop),
            };
            assert!(matches!(result, Err(Error::Ended(_))), "{result:?}");
        });
    }
}

#[test]
fn index_entries_for_early_views_keep_to_a_cap() {
    case(&[Shape { cap_mbit: 8, ..THREE }, THREE], async |sim| {
        let (writer, reader) = (open(sim, node(0, 0)).await, sim.open_early(node(1, 0)).await.unwrap());
        let apart = sim.world().isolate(SiteId(1));
        for dir in 0..12 {
            fill_large_dir(&writer, &format!("{dir}")).await;
        }
        sim.world().heal(apart);
        let (sent, end) = (Rc::new(Cell::new(0)), sim.now() + ms(4000));
        let counted = sent.clone();
        sim.world().lose(move |from, to, message| {
            counted.update(|bytes| bytes + if from.site < to.site { codec::size(message) } else { 0 });
            false
        });
        while sim.now() < end {
            sim.within(ms(100), reader.get("absent")).await;
            sim.sleep(ms(50)).await;
        }
        assert!(sent.get() < 5_000_000, "{} bytes in four seconds", sent.get());
        sim.reconfigure(|topology| topology.wan.caps.clear()).await;
    });
}

#[test]
fn a_patient_session_leaves_a_node_whose_disk_is_full() {
    unsettled_case(&[THREE], async |sim| {
        let (client, began) = (patient(sim).await, sim.now());
        sim.world().change(client.home().unwrap(), |it| it.fullness = Fullness::Wholly);
        client.put("g", plait_sim::noise(0, 200_000)).await.unwrap();
        assert!(sim.now() < began + ms(2000), "progress: it took {:?}", sim.now() - began);
    });
}

/// A disk counts as stuck after 3 s.
#[test]
fn a_patient_session_leaves_a_node_whose_disk_is_stuck() {
    unsettled_case(&[THREE], async |sim| {
        let (client, began) = (patient(sim).await, sim.now());
        sim.world().change(client.home().unwrap(), |it| it.sync = ms(60_000));
        client.put("g", plait_sim::noise(0, 200_000)).await.unwrap();
        assert!(sim.now() < began + ms(4000), "progress: it took {:?}", sim.now() - began);
    });
}

#[test]
fn a_patient_session_stays_where_all_disks_are_stuck() {
    unsettled_case(&[THREE], async |sim| {
        let client = patient(sim).await;
        let home = client.home();
        (0..3).for_each(|number| sim.world().change(node(0, number), |it| it.sync = ms(60_000)));
        assert!(sim.within(ms(4500), client.put("g", "data")).await.is_none());
        assert_eq!(client.home(), home);
    });
}

/// The oracle checks the order. The late node's clock, which it sets by its polls, is as far behind as they are.
#[test]
fn a_write_wins_over_older_ones_though_its_nodes_polls_come_late() {
    for gap in [100, 700] {
        case(&[THREE], async move |sim| {
            sim.sleep(SOON).await;
            let late = open(sim, node(0, 0)).await;
            sim.world().crawl(node(0, 2), node(0, 0), Channel::Control, ms(2000));
            for _ in 0..8000 / gap {
                publish(sim, node(0, 1), "f", "other").await;
                late.put("f", "late").await.unwrap();
                sim.sleep(ms(gap)).await;
            }
            sim.world().crawl(node(0, 2), node(0, 0), Channel::Control, ms(0));
        });
    }
}
