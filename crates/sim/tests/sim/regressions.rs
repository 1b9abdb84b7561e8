//! Bugs that random seeds have found.

use std::{cell::Cell, rc::Rc};

use futures::future::join;
use plait_model::{SiteId, codec::encode, topology::MemberState};
use plait_protocol::wire::peer::{Channel, Message};
use plait_protocol::wire::round::ToCutter;
use plait_protocol::wire::round::ToVoter;
use plait_sim::{Crash, Effect, Fullness, Shape, ms, node};

use crate::access::{is_denied, revocation};
use crate::floor::floor_passes;
use crate::*;

#[test]
fn a_restarted_author_seals_the_tail_that_only_it_holds() {
    case(&[THREE], async |sim| {
        let client = open(sim, node(0, 0)).await;
        let uncopied = sim.world().lose(|_, _, message| matches!(message, Message::Copy { .. }));
        drop(client.start("f", Effect::Put("tail".into())).await);
        sim.sleep(ms(20)).await;
        client.kill();
        sim.world().end_process(node(0, 0), Crash::Kill);
        sim.world().heal([uncopied]);
        keep_tails(sim);
        sim.world().start(node(0, 0));
        sees(sim, &open(sim, node(0, 1)).await, "f", "tail").await;
    });
}

#[test]
fn a_lane_resumes_soon_after_a_long_spell_without_room() {
    case(&[THREE, Shape::of(2)], async |sim| {
        let set =
            |fullness| (0..2).for_each(|it| sim.world().change(node(1, it), |it| it.fullness = fullness));
        set(Fullness::Wholly);
        publish(sim, node(0, 0), "f", "data").await;
        sim.sleep(ms(8000)).await;
        set(Fullness::Roomy);
        sim.sleep(ms(1000)).await;
        sees(sim, &open(sim, node(1, 0)).await, "f", "data").await;
    });
}

#[test]
fn an_abandoned_large_rename_does_not_keep_a_site_from_catching_up() {
    case(&[THREE, THREE], async |sim| {
        let client = open(sim, node(0, 0)).await;
        fill_large_dir(&client, "from").await;
        let is_held = |world: &plait_sim::World| {
            let cut = world.node(node(0, 0)).and_then(|node| node.published());
            cut.is_some_and(|cut| cut.lanes.values().any(|lane| !lane.held.is_empty()))
        };
        sim.sleep(ms(500)).await;
        let begun = Rc::new(Cell::new(false));
        let seen = begun.clone();
        sim.world().lose(move |_, _, message| {
            seen.update(|seen| seen || matches!(message, Message::Copy { .. }));
            false
        });
        let (renamed, ()) = join(client.rename("from", "to"), async {
            while !begun.get() {
                sim.sleep(ms(1) / 4).await;
            }
            client.kill();
        })
        .await;
        assert!(renamed.is_err() && sim.comes_true(SOON, is_held).await);
        sim.sleep(ms(1000)).await;
        assert!(sim.status_of(SiteId(1)).await.unwrap().caught_up);
        assert_eq!(read(sim, node(1, 0), "to/0").await, None);
    });
}

#[test]
fn an_unacknowledged_batch_behind_a_gap_is_not_missing_data() {
    case(&[THREE], async |sim| {
        let client = open(sim, node(0, 0)).await;
        sim.world().change(node(0, 0), |it| it.sync = ms(500));
        sim.world().lose(|_, _, it| matches!(it, Message::Copy { run, .. } if run.start == 0));
        for _ in 0..12 {
            let writer = open(sim, node(0, 0)).await;
            sim.spawn(async move { drop(writer.put("large", plait_sim::noise(7, 200 << 10)).await) });
        }
        sim.sleep(ms(100)).await;
        sim.world().end_process(node(0, 0), Crash::PowerLoss);
        sim.world().change(node(0, 0), |it| it.sync = ms(1));
        sim.heal_everything();
        sim.sleep(SOON).await;
        let status = client.status().await.unwrap();
        assert!(status.caught_up && status.missing.is_empty(), "{status:?}");
    });
}

#[test]
fn a_site_is_not_caught_up_while_another_has_writes_that_it_cannot_publish() {
    case(&[THREE, THREE], async |sim| {
        let client = open(sim, node(1, 0)).await;
        stop_pulling(sim, |_| true);
        (0..3).for_each(|number| sim.world().change(node(1, number), |it| it.index = ms(15_000)));
        client.put("f", "data").await.unwrap();
        sim.sleep(ms(6000)).await;
        assert!(!sim.status_of(SiteId(0)).await.unwrap().caught_up);
    });
}

#[test]
fn a_backlog_drains_over_a_thin_link_without_being_sent_twice() {
    const MIB: usize = 1 << 20;
    case(&[THREE, THREE], async |sim| {
        let partition = sim.world().isolate(SiteId(0));
        let client = open(sim, node(0, 0)).await;
        client.put("large", plait_sim::noise(7, 12 * MIB)).await.unwrap();
        sim.sleep(SOON).await;
        sim.world().heal(partition);
        sim.world().set_wan_speed(MIB as u64 / 4);
        let shipped = Rc::new(Cell::new(0));
        let counter = shipped.clone();
        sim.world().lose(move |from, to, message| {
            counter.update(|bytes| bytes + if from.site == to.site { 0 } else { encode(message).len() });
            false
        });
        client.flush(ms(60_000)).await.unwrap();
        assert!((12 * MIB..14 * MIB).contains(&shipped.get()), "{} bytes crossed the link", shipped.get());
    });
}

#[test]
fn a_primary_that_cannot_reach_the_author_stays_with_another_holder() {
    case(&[THREE, THREE], async |sim| {
        let (writer, reader) = (open(sim, node(0, 0)).await, open(sim, node(1, 2)).await);
        sim.world().cut(&[node(0, 0)], &[node(1, 0)]);
        sim.sleep(ms(10_000)).await;
        for step in ["1", "2", "3", "4", "5", "6"] {
            writer.put("f", step).await.unwrap();
            reader.wait_for(&writer.token().await.unwrap(), ms(1000)).await.unwrap();
            sim.sleep(ms(700)).await;
        }
    });
}

/// Destroys a site that has shipped the start of a large rename, and a write that follows from it.
async fn lose_the_end_of_a_rename(sim: &Sim, before: impl AsyncFn(&Client)) {
    let client = open(sim, node(0, 0)).await;
    fill_large_dir(&client, "from").await;
    sim.sleep(ms(2000)).await;
    let mut runs = 0;
    sim.world().lose(move |_, _, message| {
        let is_rename = matches!(message, Message::Shipped { run, .. } if run.lane.is_bulk());
        runs += u32::from(is_rename);
        is_rename && runs > 1
    });
    before(&client).await;
    client.rename("from", "to").await.unwrap();
    let dependent = open(sim, node(0, 1)).await;
    sees(sim, &dependent, "to/0", "data").await;
    dependent.put("effect", "data").await.unwrap();
    sim.sleep(ms(500)).await;
    sim.world().destroy_site(SiteId(0));
}

#[test]
fn a_lost_end_of_a_large_rename_releases_the_logs_that_wait_for_it() {
    case(&[THREE, THREE], async |sim| {
        lose_the_end_of_a_rename(sim, async |_| {}).await;
        sim.settle().await;
        let reader = open(sim, node(1, 0)).await;
        assert_eq!((text(&reader, "effect").await, text(&reader, "to/0").await), (Some("data".into()), None));
    });
}

#[test]
fn also_if_that_rename_is_late_and_waits_for_bytes_that_are_gone() {
    case(&[BRIEF, BRIEF], async |sim| {
        lose_the_end_of_a_rename(sim, async |client| {
            stop_shipping(sim, |lane| lane.author() == node(0, 2));
            publish(sim, node(0, 2), "from/00", "unshipped").await;
            sees(sim, client, "from/00", "unshipped").await;
        })
        .await;
        sim.retire(SiteId(0)).await;
        publish(sim, node(1, 0), "later", "data").await;
        floor_passes(sim, node(1, 0)).await;
        sim.settle().await;
        assert_eq!(read(sim, node(1, 0), "effect").await.unwrap(), "data");
    });
}

#[test]
fn a_session_that_has_had_slow_writes_still_leaves_a_dead_node_in_time() {
    case(&[THREE], async |sim| {
        let (client, nodes) = (open(sim, node(0, 0)).await, sim.world().nodes());
        for sync in [500, 1000, 2000, 3000, 3000, 1] {
            nodes.iter().for_each(|&node| sim.world().change(node, |it| it.sync = ms(sync)));
            client.put("f", "slow").await.unwrap();
        }
        let home = client.home().unwrap();
        sim.world().end_process(home, plait_sim::Crash::PowerLoss);
        client.put("f", "elsewhere").await.unwrap();
    });
}

#[test]
fn a_fork_inherits_what_a_session_had_seen_though_it_has_ended() {
    case(&[THREE, THREE], async |sim| {
        stop_pulling(sim, |lane| lane.author() == node(0, 0));
        publish(sim, node(0, 0), "cause", "1").await;
        let parent = open(sim, node(0, 1)).await;
        sees(sim, &parent, "cause", "1").await;
        drop(parent.start("pending", Effect::Delete).await);
        parent.kill();
        parent.fork().await.unwrap().put("effect", "2").await.unwrap();
        sim.sleep(ms(500)).await;
        assert_eq!(read(sim, node(1, 0), "effect").await, None);
    });
}

#[test]
fn a_slow_cutter_does_not_keep_deposing_its_successor() {
    case(&[THREE], async |sim| {
        sim.world().change(node(0, 2), |it| it.step = ms(1500));
        sim.sleep(ms(5000)).await;
        for _ in 0..30 {
            assert!(sim.within(ms(100), publish(sim, node(0, 0), "f", "data")).await.is_some());
            sim.sleep(ms(100)).await;
        }
    });
}

#[test]
fn a_primary_whose_only_partner_is_behind_a_crawling_stream_hands_over() {
    case(&[THREE, Shape { nodes_per_machine: 2, ..THREE }], async |sim| {
        let (writer, reader) = (open(sim, node(0, 0)).await, open(sim, node(1, 2)).await);
        sim.world().crawl(node(1, 0), node(1, 2), Channel::Bulk, ms(60_000));
        writer.put("f", "data").await.unwrap();
        reader.wait_for(&writer.token().await.unwrap(), ms(5000)).await.unwrap();
    });
}

#[test]
fn a_session_outlives_all_the_nodes_that_its_site_had_when_it_opened() {
    case(&[THREE], async |sim| {
        let client = open(sim, node(0, 0)).await;
        client.put("f", "before").await.unwrap();
        for _ in 0..3 {
            sim.add_node(SiteId(0)).await;
        }
        for old in [node(0, 2), node(0, 1), node(0, 0)] {
            sim.drain(old).await;
            sim.set_state(old, MemberState::Removed).await;
        }
        client.put("f", "after").await.unwrap();
    });
}

#[test]
fn a_replica_that_stays_slow_has_a_stand_in_until_it_recovers() {
    case(&[Shape { shards: 1, ..Shape::of(4) }], async |sim| {
        let client = open(sim, node(0, 3)).await;
        let ready_after_load = async || {
            for _ in 0..100 {
                client.write("f", append("data")).await.unwrap();
                sim.sleep(ms(100)).await;
            }
            let status = client.status().await.unwrap();
            assert!(status.index_complete, "{status:?}");
            status.nodes.iter().map(|node| node.ready_shards.len()).collect::<Vec<_>>()
        };
        sim.world().change(node(0, 0), |it| it.index = ms(8000));
        assert_eq!(ready_after_load().await, [0, 1, 1, 0]);
        sim.world().end_process(node(0, 1), Crash::PowerLoss);
        assert_eq!(text(&client, "f").await.unwrap().len(), 400);
        sim.heal_everything();
        ready_after_load().await;
        assert_eq!(ready_after_load().await, [1, 1, 0, 0]);
    });
}

#[test]
fn a_new_site_goes_on_without_a_node_that_fails_just_as_it_has_caught_up() {
    case(&[THREE], async |sim| {
        publish(sim, node(0, 0), "f", "data").await;
        let mut failed = false;
        sim.world().lose(move |from, to, message| {
            if let Message::ToVoter(ToVoter::Publish { tickets, .. }) = message {
                failed |= from.site == SiteId(1) && !tickets.is_empty();
            }
            failed && [from, to].contains(&node(1, 0))
        });
        sim.add_site(THREE).await;
        sim.sleep(SOON).await;
        publish(sim, node(0, 0), "f", "later").await;
        sees(sim, &open(sim, node(1, 1)).await, "f", "later").await;
    });
}

#[test]
fn sessions_open_one_after_another_at_an_empty_site_that_cannot_catch_up() {
    case(&[THREE, THREE], async |sim| {
        publish(sim, node(0, 0), "f", "data").await;
        stop_pulling(sim, |_| true);
        wipe(sim, 1);
        let later = async {
            sim.sleep(ms(1000)).await;
            open(sim, node(1, 0)).await.put("g", "data").await.unwrap();
        };
        join(open(sim, node(1, 0)), later).await;
    });
}

#[test]
fn a_new_site_that_hears_another_but_gets_none_of_its_data_takes_writes_and_gives_no_view() {
    case(&[THREE], async |sim| {
        publish(sim, node(0, 0), "far", "data").await;
        let stopped = stop_shipping(sim, |_| true);
        sim.add_site(THREE).await;
        let client = open(sim, node(1, 0)).await;
        client.put("near", "data").await.unwrap();
        for restarted in [&[][..], &[node(1, 0)], &[0, 1, 2].map(|number| node(1, number))] {
            restarted.iter().for_each(|&node| sim.world().end_process(node, Crash::PowerLoss));
            restarted.iter().for_each(|&node| sim.world().start(node));
            sim.sleep(SOON).await;
            assert!(matches!(client.get("far").await, Err(plait_protocol::Error::Unavailable(_))));
        }
        sim.world().heal([stopped]);
        sim.sleep(SOON).await;
        for path in ["far", "near"] {
            assert_eq!(text(&client, path).await.unwrap(), "data");
        }
    });
}

/// Only the session's write in the second lane depends on the put, and that lane is lost too.
#[test]
fn the_bytes_of_a_rename_that_outlives_its_site_are_listed_as_missing() {
    case(&[THREE, THREE], async |sim| {
        stop_shipping(sim, |lane| lane.author().number < 2);
        publish(sim, node(0, 0), "f", "data").await;
        let client = open(sim, node(0, 1)).await;
        assert_eq!(text(&client, "f").await.unwrap(), "data");
        client.put("note", "seen").await.unwrap();
        client.reset();
        client.rename("f", "g").await.unwrap();
        assert_eq!(client.home(), Some(node(0, 2)));
        sim.sleep(ms(500)).await;
        sim.world().destroy_site(SiteId(0));
        // Until it has been forgotten, that site's last cut names the bytes too.
        sim.retire(SiteId(0)).await;
        sim.sleep(SOON).await;
        sim.settle().await;
        assert!(matches!(open(sim, node(1, 0)).await.get("g").await, Err(plait_client::Error::Lost(_))));
    });
}

#[test]
fn two_sites_carry_on_when_their_cutters_cannot_reach_each_other() {
    for both_ways in [false, true] {
        case(&[BRIEF, BRIEF], async move |sim| {
            let cutters = [node(0, 2), node(1, 2)];
            assert!(cutters.iter().all(|&it| sim.world().node(it).unwrap().is_cutter()));
            sim.world().cut_one_way(&cutters[..1], &cutters[1..]);
            sim.sleep(SOON).await;
            if both_ways {
                sim.world().cut_one_way(&cutters[1..], &cutters[..1]);
            }
            // Only digests tell of a restarted node's new lanes.
            sim.world().end_process(node(0, 0), Crash::Kill);
            sim.world().start(node(0, 0));
            sim.sleep(SOON).await;
            let client = open(sim, node(0, 0)).await;
            client.put("f", "data").await.unwrap();
            client.flush(SOON).await.unwrap();
            client.session.close().await.unwrap();
            floor_passes(sim, node(0, 0)).await;
            assert!(sim.amend(node(0, 0), &revocation()).await);
            sim.sleep(SOON).await;
            assert!(is_denied(sim, node(1, 0)).await);
        });
    }
}

/// The primary is also the cutter, so to it and to the node beside it the only other machine seems down.
#[test]
fn a_primary_that_cannot_reach_the_only_other_machine_leaves_its_lanes_to_one_that_can() {
    case(&[Shape { nodes_per_machine: 2, ..Shape::of(4) }, THREE], async |sim| {
        sim.drain(node(0, 1)).await;
        sim.set_state(node(0, 1), MemberState::Removed).await;
        sim.world().cut(&[node(0, 0)], &[node(0, 3)]);
        sim.sleep(SOON).await;
        for number in 0..3 {
            let client = open(sim, node(1, number)).await;
            client.put("f", "data").await.unwrap();
            client.flush(AGES).await.unwrap();
        }
    });
}

#[test]
fn a_site_whose_cutter_goes_deaf_as_it_starts_has_heard_another_within_two_seconds() {
    for seed in 0..3 {
        Sim::run(seed, &[THREE, Shape::of(4)], Trace::Off, async |sim| {
            let cutter = node(1, 3);
            // Its first round is answered, and nothing after that.
            sim.world().lose(move |from, to, it| {
                let is_first =
                    matches!(it, Message::ToCutter(ToCutter::Report(report)) if report.round.round == 1);
                to == cutter && from.site == to.site && !is_first
            });
            sim.sleep(ms(2200)).await;
            sim.world().destroy_site(SiteId(0));
            assert_eq!(read(&sim, node(1, 0), "f").await, None);
        });
    }
}
