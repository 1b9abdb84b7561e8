//! Freeing: every holder frees exactly the bytes that nothing names, whatever its sweeps meet.

use plait_model::SiteId;
use plait_protocol::wire::peer::Message;
use plait_sim::{Crash, Fullness, node, noise};

use crate::*;

pub const SIZE: usize = 1000;

/// The bytes that a site's disks have freed.
pub async fn freed(sim: &Sim, site: u8) -> u64 {
    sim.status_of(SiteId(site)).await.map_or(0, |it| it.nodes.iter().map(|node| node.freed_bytes).sum())
}

/// Requires that both copies of so many files come to be freed at a site.
pub async fn frees(sim: &Sim, site: u8, files: u64) {
    let enough =
        async || if freed(sim, site).await >= 2 * files * SIZE as u64 { Ok(()) } else { Err("less".into()) };
    sim.insist("deleted bytes are freed", enough).await;
}

pub async fn put_all(client: &Client, names: &[&str]) {
    for (seed, name) in (0..).zip(names) {
        client.put(name, noise(seed, SIZE)).await.unwrap();
    }
}

#[test]
fn a_snapshot_and_a_rename_keep_bytes_that_a_delete_does_not() {
    case(&[BRIEF, BRIEF], async |sim| {
        let client = open(sim, node(0, 0)).await;
        put_all(&client, &["in-snapshot"]).await;
        client.session.create_snapshot("s").await.unwrap();
        put_all(&client, &["renamed", "deleted"]).await;
        client.rename("renamed", "new").await.unwrap();
        for name in ["in-snapshot", "deleted"] {
            client.write(name, Effect::Delete).await.unwrap();
        }
        frees(sim, 1, 1).await;
        sim.sleep(SOON).await;
        let remote = open(sim, node(1, 0)).await;
        assert_eq!(remote.get("new").await.unwrap().unwrap(), noise(0, SIZE));
        let kept = remote.session.snapshot("s").await.unwrap().get("in-snapshot").await;
        assert_eq!(kept.unwrap(), noise(0, SIZE));

        client.session.delete_snapshot("s").await.unwrap();
        client.write("new", Effect::Delete).await.unwrap();
        frees(sim, 0, 3).await;
        frees(sim, 1, 3).await;
    });
}

#[test]
fn lost_sweeps_only_delay_it_and_a_new_site_gets_what_is_left() {
    case(&[BRIEF], async |sim| {
        let lost = sim.world().lose(|_, _, message| matches!(message, Message::Sweep(_)));
        let client = open(sim, node(0, 0)).await;
        put_all(&client, &["kept", "deleted"]).await;
        client.write("deleted", Effect::Delete).await.unwrap();
        sim.sleep(SOON).await;
        sim.world().heal([lost]);
        frees(sim, 0, 1).await;

        sim.add_site(BRIEF).await;
        sim.sleep(SOON).await;
        assert_eq!(open(sim, node(1, 0)).await.get("kept").await.unwrap().unwrap(), noise(0, SIZE));
        client.flush(SOON).await.unwrap();
    });
}

/// Ends the faults after the floor has had every chance to pass `f`, which must survive as `g`.
async fn outlasts_its_source(sim: &Sim, faults: impl IntoIterator<Item = u64>) {
    sim.sleep(AGES).await;
    sim.world().heal(faults);
    sim.sleep(AGES).await;
    assert_eq!(read(sim, node(0, 1), "g").await.unwrap(), "v1");
}

/// The last of three sites renames `f` and flushes that to the second alone. The first replaces `f`.
async fn rename_that_one_site_lacks(sim: &Sim) -> u64 {
    publish(sim, node(0, 0), "f", "v1").await;
    let client = open(sim, node(2, 0)).await;
    sees(sim, &client, "f", "v1").await;
    let stuck = sim.world().lose(|_, to, message| {
        to.site != SiteId(1)
            && matches!(message, Message::Shipped { run, .. } if run.lane.author().site == SiteId(2))
    });
    client.rename("f", "g").await.unwrap();
    client.flush(SOON).await.unwrap();
    client.kill();
    publish(sim, node(0, 0), "f", "v2").await;
    stuck
}

#[test]
fn a_flushed_rename_keeps_its_bytes_when_its_site_is_retired() {
    case(&[BRIEF; 3], async |sim| {
        let stuck = rename_that_one_site_lacks(sim).await;
        sim.world().destroy_site(SiteId(2));
        sim.retire(SiteId(2)).await;
        outlasts_its_source(sim, [stuck]).await;
    });
}

#[test]
fn a_flushed_rename_keeps_its_bytes_when_its_site_is_wiped() {
    case(&[BRIEF; 3], async |sim| {
        let stuck = rename_that_one_site_lacks(sim).await;
        wipe(sim, 2);
        outlasts_its_source(sim, [stuck]).await;
    });
}

#[test]
fn an_early_rename_keeps_bytes_that_have_not_reached_its_site() {
    case(&[BRIEF, BRIEF], async |sim| {
        let early = sim.open_early(node(1, 0)).await.unwrap();
        let backlog = stop_pulling(sim, |_| true);
        publish(sim, node(0, 0), "f", "v1").await;
        sees(sim, &early, "f", "v1").await;
        early.rename("f", "g").await.unwrap();
        publish(sim, node(0, 0), "f", "v2").await;
        outlasts_its_source(sim, [backlog]).await;
    });
}

#[test]
fn a_snapshot_and_a_rename_late_in_a_long_partition_keep_their_bytes_through_resharding() {
    case(&[BRIEF, BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "v1").await;
        let brisk = open(sim, node(1, 0)).await;
        sees(sim, &brisk, "f", "v1").await;
        let apart = sim.world().isolate(SiteId(1));
        publish(sim, node(0, 0), "f", "v2").await;
        sim.sleep(AGES).await;
        brisk.session.create_snapshot("s").await.unwrap();
        brisk.rename("f", "g").await.unwrap();
        sim.reshard(SiteId(0), 3).await;
        outlasts_its_source(sim, apart).await;
        let arden = open(sim, node(0, 1)).await;
        assert_eq!(arden.session.snapshot("s").await.unwrap().get("f").await.unwrap(), "v1");
    });
}

/// It still counts as ready for a while, and the floor passes it, because cuts wait for only one replica.
#[test]
fn a_replica_that_lacks_records_is_not_taken_to_say_that_their_bytes_are_dead() {
    case(&[BRIEF], async |sim| {
        for number in 0..3 {
            let starved = node(0, number);
            let client = open(sim, node(0, (number + 1) % 3)).await;
            let lost = sim.world().lose(move |_, to, message| {
                to == starved && matches!(message, Message::Feed(_) | Message::ScannedEntries(_))
            });
            for file in 0..30 {
                client.put(&format!("{number}/{file}"), noise(file, SIZE)).await.unwrap();
                sim.sleep(ms(100)).await;
            }
            sim.world().heal([lost]);
            sim.sleep(SOON).await;
            assert_eq!(freed(sim, 0).await, 0, "freed: bytes went although nothing was deleted");
        }
    });
}

/// A cluster whose copies of the first node's lanes are compacted.
async fn thin_the_copies(sim: &Sim) {
    publish(sim, node(0, 0), "dead", "bytes").await;
    crate::floor::delete(sim, node(0, 0), "dead").await;
    crate::floor::space_is_freed(sim, node(0, 0)).await;
}

#[test]
fn renames_of_young_files_in_compacted_regions_hold_up_no_flush_while_the_floor_stands_still() {
    case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        thin_the_copies(sim).await;
        sim.world().isolate(SiteId(2));
        let (writer, renamer) = (open(sim, node(0, 0)).await, open(sim, node(0, 1)).await);
        for turn in 0..30 {
            let path = turn.to_string();
            writer.put(&path, "young").await.unwrap();
            sees(sim, &renamer, &path, "young").await;
            renamer.rename(&path, "g").await.unwrap();
            renamer.flush(ms(1000)).await.unwrap();
        }
    });
}

#[test]
fn a_new_cutter_confirms_flushes_from_compacted_copies_beside_one_slow_replica() {
    for slow in 0..2 {
        case(&[BRIEF, Shape { nodes: 4, ..BRIEF }], async move |sim| {
            thin_the_copies(sim).await;
            sim.world().change(node(1, slow), |it| it.index = ms(8000));
            sim.world().end_process(node(1, 3), Crash::Kill);
            sim.world().start(node(1, 3));
            let writer = open(sim, node(0, 0)).await;
            writer.put("f", "bytes").await.unwrap();
            writer.flush(AGES).await.unwrap();
        });
    }
}

/// A replica rests in proportion to its last pass.
#[test]
fn a_disk_that_fills_up_waits_for_no_replica_that_was_slow_once() {
    for slow in 0..3 {
        case(&[BRIEF], async move |sim| {
            let client = open(sim, node(0, 0)).await;
            sim.world().change(node(0, slow), |it| it.index = ms(3000));
            for turn in 0..20 {
                put_all(&client, &[&turn.to_string()]).await;
                sim.sleep(ms(500)).await;
            }
            sim.heal_everything();
            sim.sleep(AGES).await;
            fill(sim, 0, Fullness::Nearly);
            for turn in 0..20 {
                client.write(&turn.to_string(), Effect::Delete).await.unwrap();
            }
            sim.sleep(AGES).await;
            assert!(freed(sim, 0).await >= 2 * 20 * SIZE as u64, "progress: deletes made no room");
        });
    }
}

#[test]
fn a_minority_with_a_full_node_does_not_say_that_its_site_is_full() {
    case(&[Shape::of(5)], async |sim| {
        let client = open(sim, node(0, 0)).await;
        sim.world().change(node(0, 1), |it| it.fullness = Fullness::Nearly);
        sim.sleep(SOON).await;
        sim.world().lose(|from, to, _| (from.number < 2) != (to.number < 2));
        sim.sleep(SOON).await;
        client.put("f", "bytes").await.unwrap();
    });
}

/// Stores the first part of a rename of nine files on two machines, and the rest only on the first, which dies.
async fn leave_a_rename_unfinished(sim: &Sim) {
    let client = open(sim, node(0, 1)).await;
    fill_large_dir(&client, "from").await;
    client.session.close().await.unwrap();
    sim.sleep(SOON).await;
    let client = open(sim, node(0, 0)).await;
    let lost = sim.world().lose(|from, _, message| {
        from == node(0, 0) && matches!(message, Message::Copy { run, .. } if run.start > 0)
    });
    assert!(sim.within(ms(150), client.rename("from", "to")).await.is_none());
    client.kill();
    sim.world().end_process(node(0, 0), Crash::PowerLoss);
    sim.world().heal([lost]);
}

async fn delete_large_dir(sim: &Sim) {
    let client = open(sim, node(0, 1)).await;
    for file in 0..9 {
        client.write(&format!("from/{file}"), Effect::Delete).await.unwrap();
    }
}

#[test]
fn a_rename_that_is_never_finished_keeps_no_bytes() {
    case(&[BRIEF, BRIEF], async |sim| {
        leave_a_rename_unfinished(sim).await;
        sim.world().replace_disk(node(0, 0), None);
        sim.world().start(node(0, 0));
        delete_large_dir(sim).await;
        sim.sleep(AGES * 2).await;
        assert_eq!(freed(sim, 1).await, 2 * 9 * "data".len() as u64);
    });
}

#[test]
fn the_last_part_of_an_abandoned_rename_shows_nothing_without_its_bytes() {
    case(&[BRIEF, BRIEF], async |sim| {
        leave_a_rename_unfinished(sim).await;
        delete_large_dir(sim).await;
        sim.sleep(AGES * 2).await;
        assert_eq!(freed(sim, 1).await, 2 * 9 * "data".len() as u64);
        keep_tails(sim);
        sim.world().start(node(0, 0));
        sim.sleep(AGES * 2).await;
        for file in 0..9 {
            let text = read(sim, node(1, 0), &format!("to/{file}")).await;
            assert!(text.is_none_or(|text| text == "data"));
        }
    });
}

#[test]
fn a_node_without_any_room_sends_a_delete_on_to_another() {
    case(&[THREE], async |sim| {
        let client = open(sim, node(0, 0)).await;
        client.put("f", "bytes").await.unwrap();
        sim.world().change(node(0, 0), |it| it.fullness = Fullness::Wholly);
        sim.world().report_space(node(0, 0));
        sim.within(ms(500), client.write("f", Effect::Delete)).await.expect("progress").unwrap();
    });
}

#[test]
fn one_full_node_and_one_that_is_silent_for_a_moment_refuse_no_write() {
    for pause in [500, 700, 900] {
        case(&[THREE], async move |sim| {
            let client = open(sim, node(0, 0)).await;
            sim.world().change(node(0, 2), |it| it.fullness = Fullness::Nearly);
            sim.sleep(SOON).await;
            sim.world().set_paused(node(0, 1), true);
            sim.sleep(ms(pause)).await;
            let resume = async {
                sim.sleep(ms(50)).await;
                sim.world().set_paused(node(0, 1), false);
            };
            futures::future::join(client.put("f", "bytes"), resume).await.0.unwrap();
        });
    }
}

#[test]
fn a_full_site_that_has_lost_its_majority_still_says_that_it_is_full() {
    case(&[Shape::of(4)], async |sim| {
        let client = open(sim, node(0, 0)).await;
        fill(sim, 0, Fullness::Nearly);
        (2..4).for_each(|number| sim.world().end_process(node(0, number), Crash::Kill));
        sim.sleep(SOON).await;
        let result = client.put("f", "bytes").await;
        assert!(matches!(result, Err(plait_client::Error::NoSpace(_))), "{result:?}");
    });
}
