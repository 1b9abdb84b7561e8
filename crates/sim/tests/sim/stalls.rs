//! One fault, or one message out of turn, stops nothing for good.

use plait_model::SiteId;
use plait_model::access::{Policy, Quota, QuotaSetting};
use plait_model::topology::Lost;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::round::{ToCutter, ToVoter};
use plait_sim::{Crash, Fullness, Shape, ms, node, noise, users};

use crate::adoption::position;
use crate::floor::published;
use crate::freeing::{frees, put_all};
use crate::*;

/// Each node of the second site in turn cannot reach the author, whose partner is gone. One of them keeps its lanes.
#[test]
fn a_lane_arrives_though_its_primary_cannot_reach_its_only_holder() {
    case(&[THREE, THREE], async |sim| {
        let author = node(0, 0);
        for (primary, path) in (0..3).map(|number| node(1, number)).zip(["a", "b", "c"]) {
            let link = sim.world().cut(&[author], &[primary]);
            // No other node of the first site gives the lane away.
            let others = sim.world().lose(move |from, to, message| {
                from != author && from.site != to.site && matches!(message, Message::Shipped { .. })
            });
            publish(sim, author, path, "data").await;
            sees(sim, &open(sim, primary).await, path, "data").await;
            sim.world().heal(link.into_iter().chain([others]));
            sim.sleep(ms(3000)).await;
        }
    });
}

#[test]
fn a_restored_site_gets_a_finished_lane_whose_only_holder_its_primary_cannot_reach() {
    for primary in 0..3 {
        case(&[THREE, Shape { remote_copies: 1, ..THREE }], async move |sim| {
            let disks = back_up(sim, 0);
            publish(sim, node(0, 0), "f", "data").await;
            sees(sim, &open(sim, node(1, 0)).await, "f", "data").await;
            sim.world().cut(&[node(0, primary)], &[node(1, 0)]);
            restore(sim, disks);
            sim.sleep(ms(5000)).await;
            assert_eq!(read(sim, node(0, primary), "f").await.as_deref(), Some("data"));
        });
    }
}

#[test]
fn a_range_is_repaired_though_the_chosen_node_cannot_reach_its_only_holder() {
    case(&[Shape::of(5)], async |sim| {
        publish(sim, node(0, 1), "f", "data").await;
        sim.sleep(ms(500)).await;
        sim.world().cut(&[node(0, 1)], &[node(0, 2)]);
        restart_with(sim, node(0, 2), None);
        sim.sleep(ms(2000)).await;
        let whole = async || match sim.status_of(SiteId(0)).await? {
            status if status.short_of_copies_bytes == 0 && status.nodes[1].up => Ok(()),
            status => Err(format!("{status:?}")),
        };
        sim.insist("a repair", whole).await;
    });
}

#[test]
fn word_of_a_new_node_may_come_before_the_topology_that_adds_it() {
    case(&[THREE, THREE], async |sim| {
        let late = sim
            .world()
            .lose(|from, to, message| from.site != to.site && matches!(message, Message::Topology(_)));
        let mut topology = sim.world().topology.clone();
        let nodes = &mut topology.sites[0].nodes;
        for number in [3, 4] {
            let (address, machine) = (format!("s0-{number}"), format!("m0.{number}"));
            nodes.push(plait_model::topology::Member { number, address, machine, ..nodes[0].clone() });
        }
        topology.version += 1;
        sim.world().configure(topology.clone());
        open(sim, node(0, 0)).await.session.reconfigure(topology).await.unwrap();
        sim.sleep(ms(3000)).await;
        sim.world().heal([late]);
        sim.sleep(ms(3000)).await;
        assert!(sim.status_of(SiteId(1)).await.unwrap().caught_up);
    });
}

/// The only site that has not restarted is gone, and nobody has retired it.
#[test]
fn a_restarted_site_and_a_new_one_confirm_each_others_flushes() {
    unsettled_case(&[BRIEF, BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "data").await;
        sim.sleep(AGES).await;
        sim.world().destroy_site(SiteId(1));
        let nodes = sim.world().nodes_of(SiteId(0));
        nodes.iter().for_each(|&node| sim.world().end_process(node, Crash::PowerLoss));
        nodes.iter().for_each(|&node| sim.world().start(node));
        sim.add_site(BRIEF).await;
        sim.sleep(ms(5000)).await;
        sim.hand_around(&[node(0, 0), node(2, 0)]).await;
    });
}

#[test]
fn a_status_never_shows_a_node_that_stopped_before_it_was_asked_for() {
    case(&[THREE], async |sim| {
        for number in 0..3 {
            let (stopped, asker) = (node(0, number), open(sim, node(0, (number + 1) % 3)).await);
            sim.world().end_process(stopped, Crash::Kill);
            assert!(!asker.status().await.unwrap().nodes[usize::from(number)].up);
            sim.world().start(stopped);
            sim.sleep(ms(3000)).await;
        }
    });
}

/// Leaves both sites full, each with a backlog of `SITE/kept` and `SITE/deleted` that the other has no room for.
async fn fill_up_apart(sim: &Sim) -> [Client; 2] {
    let partition = sim.world().isolate(SiteId(0));
    let clients = [open(sim, node(0, 0)).await, open(sim, node(1, 0)).await];
    for (site, client) in (0..).zip(&clients) {
        put_all(client, &[&format!("{site}/kept"), &format!("{site}/deleted")]).await;
        fill(sim, site, Fullness::Nearly);
    }
    sim.world().heal(partition);
    clients
}

#[test]
fn sites_that_are_all_full_free_what_is_deleted_and_then_fetch_the_rest() {
    case(&[BRIEF, BRIEF], async |sim| {
        let clients = fill_up_apart(sim).await;
        for (site, client) in (0..).zip(&clients) {
            client.write(&format!("{site}/deleted"), Effect::Delete).await.unwrap();
        }
        frees(sim, 0, 1).await;
        frees(sim, 1, 1).await;
        sim.sleep(AGES).await;
        assert_eq!(clients[1].get("0/kept").await.unwrap().unwrap(), noise(0, 1000));
        assert!(clients[0].flush(SOON).await.is_err(), "no other site has the data");

        (0..2).for_each(|site| fill(sim, site, Fullness::Roomy));
        clients[0].flush(AGES).await.unwrap();
        sim.world().isolate(SiteId(0));
        assert_eq!(clients[1].get("0/kept").await.unwrap().unwrap(), noise(0, 1000));
    });
}

#[test]
fn a_flush_waits_until_its_own_site_has_the_data_of_what_it_saw() {
    case(&[BRIEF, BRIEF], async |sim| {
        let [_, client] = fill_up_apart(sim).await;
        sim.sleep(SOON).await;
        assert!(client.get("0/kept").await.unwrap().is_some());
        fill(sim, 0, Fullness::Roomy);
        client.write("1/deleted", Effect::Delete).await.unwrap();
        assert!(client.flush(AGES).await.is_err(), "only the first site has what the session saw");
        fill(sim, 1, Fullness::Roomy);
        client.flush(AGES).await.unwrap();
    });
}

/// Of the simulator: the jobs that queued up meanwhile are not slow any more.
#[test]
fn an_index_that_was_slow_catches_up_at_its_usual_speed() {
    case(&[Shape { shards: 8, ..Shape::of(2) }], async |sim| {
        sim.world().change(node(0, 1), |it| it.index = ms(1500));
        publish(sim, node(0, 0), "f", "data").await;
        sim.heal_everything();
        sim.sleep(SOON).await;
        assert!(sim.status_of(SiteId(0)).await.unwrap().index_complete);
    });
}

/// The replicas have pruned what the lost puts superseded, and only one node has the lane with the earlier ones.
#[test]
fn a_declared_loss_rebuilds_the_index_before_anybody_reads() {
    case(&[Shape { nodes: 5, shards: 4, remote_copies: 1, ..BRIEF }, BRIEF], async |sim| {
        let mut sole_holders = Vec::new();
        for (author, data) in [(0, "first"), (2, "the second")] {
            let writer = open(sim, node(1, author)).await;
            for name in ["a", "b", "c", "d", "e", "f", "g", "h"] {
                writer.put(name, data).await.unwrap();
            }
            writer.session.close().await.unwrap();
            sim.sleep(AGES).await;
            sole_holders.push(node(0, author + 1));
        }
        sim.world().destroy_site(SiteId(1));
        restart_with(sim, sole_holders[1], None);
        sim.sleep(ms(11_000)).await;
        sim.declare_lost(&sim.status_of(SiteId(0)).await.unwrap()).await;
        sim.sleep(SOON).await;
        assert!(sim.status_of(SiteId(0)).await.unwrap().index_complete);

        sim.world().end_process(sole_holders[0], Crash::PowerLoss);
        let reader = open(sim, node(0, 0)).await;
        let files = reader.list(&reader.session.latest(), "", true).await.unwrap();
        assert_eq!(files.iter().map(|file| file.size).collect::<Vec<_>>(), [5; 8]);
    });
}

/// It could not show the flushed file if the first site were lost now.
#[test]
fn a_new_site_confirms_no_flush_until_it_has_all_below_the_floor() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 0), "old", "data").await;
        sim.sleep(AGES).await;
        let backlog = stop_shipping(sim, |lane| lane.author() == node(0, 0));
        sim.add_site(BRIEF).await;
        sim.sleep(AGES).await;
        let writer = open(sim, node(0, 1)).await;
        writer.put("new", "data").await.unwrap();
        assert!(writer.flush(SOON).await.is_err());
        sim.world().heal([backlog]);
        writer.flush(AGES).await.unwrap();
        sim.world().destroy_site(SiteId(0));
        assert_eq!(read(sim, node(1, 0), "new").await.as_deref(), Some("data"));
    });
}

/// The other site has all of the lane before that range, and still expects more.
#[test]
fn a_lost_range_at_the_end_of_a_lane_is_not_repaired() {
    case(&[THREE, THREE], async |sim| {
        let writer = open(sim, node(0, 0)).await;
        let put = async |path| {
            writer.put(path, "data").await.unwrap();
            position(&writer).await
        };
        let kept = put("kept").await;
        sees(sim, &open(sim, node(1, 0)).await, "kept", "data").await;
        let unshipped = stop_shipping(sim, |_| true);
        let lost = Lost { lane: kept.lane, range: kept.end..put("lost").await.end, time: 0 };
        writer.session.close().await.unwrap();
        (0..2).for_each(|number| restart_with(sim, node(0, number), None));
        sim.world().heal([unshipped]);
        sim.sleep(ms(1000)).await;
        sim.reconfigure(|topology| topology.lost.push(lost)).await;
        sim.sleep(SOON).await;
        let status = sim.status_of(SiteId(0)).await.unwrap();
        assert_eq!((status.missing.len(), status.short_of_copies_bytes), (0, 0));
    });
}

/// Each round that fails gives the next twice as long, as if the disks were slow.
#[test]
fn cuts_resume_soon_after_many_rounds_have_lost_a_message() {
    let kinds: [fn(&Message) -> bool; 2] = [
        |it| matches!(it, Message::ToVoter(ToVoter::Propose { .. })),
        |it| matches!(it, Message::ToCutter(ToCutter::Stored { .. })),
    ];
    for is_lost in kinds {
        case(&[THREE], async move |sim| {
            let writer = open(sim, node(0, 0)).await;
            let lost = sim.world().lose(move |_, _, message| is_lost(message));
            writer.put("f", "data").await.unwrap();
            sim.sleep(ms(7000)).await;
            sim.world().heal([lost]);
            assert_eq!(sim.within(ms(1000), writer.session.close()).await, Some(Ok(())));
        });
    }
}

#[test]
fn later_writes_do_not_keep_a_new_site_waiting_for_data_that_does_not_come() {
    for site in 0..2 {
        case(&[THREE], async move |sim| {
            publish(sim, node(0, 0), "old", "data").await;
            stop_shipping(sim, |lane| lane.author() == node(0, 1));
            let slow = stop_shipping(sim, |lane| lane.author() == node(0, 0));
            sim.add_site(THREE).await;
            sim.sleep(ms(1000)).await;
            let writer = open(sim, node(site, 1)).await;
            let writes = async {
                for _ in 0..16 {
                    writer.put("new", "data").await.unwrap();
                    sim.sleep(ms(400)).await;
                }
            };
            let first_read = async {
                sim.sleep(ms(1000)).await;
                sim.world().heal([slow]);
                sim.within(ms(4000), read(sim, node(1, 0), "old")).await
            };
            assert_eq!(futures::future::join(first_read, writes).await.0, Some(Some("data".into())));
        });
    }
}

/// Of any three reads, one takes the node's last fast path but one.
#[test]
fn a_read_that_an_old_fast_path_began_below_the_floor_takes_a_newer_view() {
    case(&[Shape { shards: 1, ..BRIEF }], async |sim| {
        publish(sim, node(0, 0), "f", "old").await;
        sim.sleep(SOON).await;
        let mut readers = Vec::new();
        for _ in 0..3 {
            readers.push(open(sim, node(0, 0)).await);
            sees(sim, &readers[readers.len() - 1], "f", "old").await;
        }
        publish(sim, node(0, 0), "f", "new").await;
        sim.sleep(SOON).await;
        for reader in &readers {
            assert_eq!(sim.within(ms(500), text(reader, "f")).await, Some(Some("new".into())));
        }
    });
}

/// The node wakes with a rename whose bytes have been freed, or has died with the only copy. If the rename is still in its
/// socket, it never stores it. One that wakes discards it.
#[test]
fn a_late_rename_that_its_node_did_not_acknowledge_needs_no_operator() {
    for (is_stored, dies) in [(false, false), (true, false), (true, true)] {
        case(&[BRIEF, BRIEF], async move |sim| {
            let home = node(0, 0);
            publish(sim, node(0, 1), "f", "bytes").await;
            let client = open(sim, home).await;
            let uncopied =
                sim.world().lose(move |from, _, it| from == home && matches!(it, Message::Copy { .. }));
            client.stop_before_writing(ms(if is_stored { 0 } else { 100 }));
            assert!(sim.within(ms(50), client.rename("f", "g")).await.is_none());
            sim.world().set_paused(home, true);
            sim.sleep(ms(100)).await;
            client.kill();
            if dies {
                sim.world().end_process(home, Crash::Kill);
            }
            sim.world().heal([uncopied]);
            let deleter = open(sim, node(0, 1)).await;
            deleter.write("f", Effect::Delete).await.unwrap();
            deleter.session.close().await.unwrap();
            sim.sleep(AGES * 2).await;
            for _ in 0..2 {
                sim.heal_everything();
                keep_tails(sim);
                sim.sleep(AGES).await;
                let other = open(sim, node(0, 2)).await;
                assert_eq!(
                    published(sim, home).await.cut.lanes.values().any(|lane| !lane.held.is_empty()),
                    is_stored && dies
                );
                for site in [SiteId(0), SiteId(1)] {
                    let status = sim.status_of(site).await.unwrap();
                    assert!(status.caught_up && status.gone_bytes == 0, "{status:?}");
                }
                other.site_token(SOON).await.unwrap();
                assert_eq!(text(&other, "g").await, None);
                sim.world().end_process(home, Crash::Kill);
            }
        });
    }
}

/// The read fails at each of the two nodes that are left, and takes its session to the other.
async fn write_beside_a_read_without_a_majority(sim: &Sim, has_written: bool) {
    (2..5).for_each(|number| sim.world().end_process(node(0, number), Crash::Kill));
    sim.sleep(SOON).await;
    let client = open(sim, node(0, 0)).await;
    if has_written {
        client.write("f", Effect::Delete).await.unwrap();
    }
    let (read, written) = futures::join!(client.get("f"), client.put("f", "data"));
    assert!(read.is_err());
    written.unwrap();
}

#[test]
fn a_first_write_is_acknowledged_while_a_read_seeks_a_majority() {
    case(&[Shape::of(5)], async |sim| write_beside_a_read_without_a_majority(sim, false).await);
}

#[test]
fn a_write_under_a_quota_is_acknowledged_while_a_read_seeks_a_majority() {
    case(&[Shape::of(5)], async |sim| {
        let setting = QuotaSetting { set: 1, quota: Quota { bytes: None, files: Some(100) } };
        let quotas = [(users::container(), setting)].into();
        assert!(sim.amend(node(0, 0), &Policy { quotas, ..Policy::default() }).await);
        sim.sleep(SOON).await;
        write_beside_a_read_without_a_majority(sim, true).await;
    });
}
