//! A retired site's lane ends where the survivors' copies do, and what waits for its rest stays held back.

use plait_model::status::Status;

use super::*;
use crate::lost::lists_only;
use crate::restarts::restart_site;

const LOST: SiteId = SiteId(0);
const HOME: NodeId = node(1, 0);
const THIRD: NodeId = node(2, 0);

async fn retire(sim: &Sim) {
    sim.sleep(SOON).await;
    sim.world().destroy_site(LOST);
    sim.retire(LOST).await;
    sim.sleep(SOON).await;
}

async fn end_lanes(sim: &Sim) -> Status {
    let status = sim.status_of(HOME.site).await.unwrap();
    assert!(!status.caught_up && sim.end_lanes(&status).await, "{status:?}");
    sim.sleep(SOON).await;
    sim.status_of(HOME.site).await.unwrap()
}

/// A flushed log is renamed, and that never leaves its site. Sessions at its other nodes then begin a new log, and
/// write what follows from that, and those do.
async fn rotate_unshipped(sim: &Sim) {
    let renamer = open(sim, node(0, 0)).await;
    renamer.put("log", "flushed").await.unwrap();
    renamer.flush(SOON).await.unwrap();
    sim.sleep(SOON).await;
    stop_shipping(sim, |lane| lane.author() == node(0, 0));
    renamer.rename("log", "log.old").await.unwrap();
    renamer.session.close().await.unwrap();
    for (home, seen, path) in [(node(0, 1), None, "log"), (node(0, 2), Some("new".to_owned()), "marker")] {
        let client = open(sim, home).await;
        assert_eq!(text(&client, "log").await, seen);
        client.put(path, "new").await.unwrap();
        client.session.close().await.unwrap();
    }
}

async fn shows_the_flushed_log(sim: &Sim, home: NodeId) {
    assert_eq!(
        (read(sim, home, "log").await, read(sim, home, "marker").await),
        (Some("flushed".into()), None)
    );
    let status = sim.status_of(home.site).await.unwrap();
    assert!(status.caught_up && status.missing.is_empty() && status.held_back.is_empty(), "{status:?}");
    assert_eq!((status.stranded.len(), status.ended.len()), (2, 1), "{status:?}");
}

#[test]
fn logs_whose_cause_is_lost_stay_hidden_and_stop_nothing() {
    unsettled_case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        rotate_unshipped(sim).await;
        retire(sim).await;
        let client = open(sim, HOME).await;
        end_lanes(sim).await;
        client.put("later", "data").await.unwrap();
        client.flush(SOON).await.unwrap();
        space_is_freed(sim, HOME).await;
        sim.world().heal_all();
        restart_site(sim, HOME.site);
        sim.sleep(SOON).await;
        wipe(sim, THIRD.site.0);
        sim.add_site(BRIEF).await;
        sim.sleep(AGES).await;
        for home in [HOME, THIRD, node(3, 0)] {
            shows_the_flushed_log(sim, home).await;
        }
    });
}

#[test]
fn they_can_be_let_in_long_afterwards() {
    case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        rotate_unshipped(sim).await;
        retire(sim).await;
        end_lanes(sim).await;
        publish(sim, HOME, "moves the floor", "").await;
        space_is_freed(sim, HOME).await;
        sim.declare_lost(&sim.status_of(HOME.site).await.unwrap()).await;
        sees(sim, &open(sim, THIRD).await, "marker", "new").await;
        assert_eq!(read(sim, THIRD, "log").await.unwrap(), "new");
    });
}

#[test]
fn they_show_with_their_cause_if_a_silent_site_has_it() {
    case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        sim.world().lose(|from, to, _| from.site.0 + to.site.0 == 3);
        sim.world().lose(|_, to, it| {
            to.site == HOME.site
                && matches!(it, Message::Shipped { run, .. } if run.lane.author() == node(0, 0))
        });
        publish(sim, node(0, 0), "input", "1").await;
        let client = open(sim, node(0, 1)).await;
        sees(sim, &client, "input", "1").await;
        client.put("output", "2").await.unwrap();
        retire(sim).await;
        sim.sleep(AGES).await;
        assert_eq!(end_lanes(sim).await.stranded.len(), 1);
        sim.world().heal_all();
        let reader = open(sim, HOME).await;
        sees(sim, &reader, "output", "2").await;
        assert_eq!(text(&reader, "input").await.unwrap(), "1");
    });
}

#[test]
fn batches_behind_the_gap_hold_no_floor_once_the_lane_has_ended() {
    unsettled_case(&[BRIEF, BRIEF], async |sim| {
        let client = open(sim, node(0, 0)).await;
        fill(sim, HOME.site.0, Fullness::Nearly);
        client.put("gap", "finds no room").await.unwrap();
        sim.sleep(ms(100)).await;
        client.write("other", Effect::Delete).await.unwrap();
        sim.sleep(ms(500)).await;
        sim.world().destroy_site(LOST);
        sim.retire(LOST).await;
        sim.sleep(AGES).await;
        fill(sim, HOME.site.0, Fullness::Roomy);
        let status = end_lanes(sim).await;
        assert!(status.caught_up && status.ended[0].unindexed_bytes > 0, "{status:?}");
        publish(sim, HOME, "moves the floor", "").await;
        floor_passes(sim, HOME).await;
    });
}

#[test]
fn an_early_sessions_new_file_does_not_mix_with_a_restored_one() {
    unsettled_case(&[THREE, THREE, THREE], async |sim| {
        let renamer = open(sim, node(0, 0)).await;
        renamer.put("f", "flushed").await.unwrap();
        renamer.flush(SOON).await.unwrap();
        stop_shipping(sim, |lane| lane.author().site == LOST);
        renamer.rename("f", "g").await.unwrap();
        let client = sim.open_early(HOME).await.unwrap();
        sees(sim, &client, "g", "flushed").await;
        client.write("f", Effect::WriteAt(0, "NEW".into())).await.unwrap();
        renamer.kill();
        retire(sim).await;
        assert!(client.put("more", "").await.unwrap_err().is_ended());

        let status = end_lanes(sim).await;
        assert!(status.caught_up && status.stranded.len() == 1, "{status:?}");
        assert_eq!(read(sim, node(1, 1), "f").await.unwrap(), "flushed");
        let kept = open(sim, node(1, 1)).await.lost().await.unwrap();
        assert!(kept.len() == 1 && kept[0].1 == Some("NEW".into()), "{kept:?}");
        open(sim, node(1, 1)).await.flush_site(SOON).await.unwrap();
    });
}

#[test]
fn an_early_session_outlasts_a_retirement_if_a_survivor_has_all_that_it_saw() {
    case(&[THREE, THREE, THREE], async |sim| {
        sim.world().lose(|_, to, it| to.site == HOME.site && matches!(it, Message::Shipped { .. }));
        publish(sim, node(0, 0), "input", "1").await;
        let client = sim.open_early(HOME).await.unwrap();
        sees(sim, &client, "input", "1").await;
        retire(sim).await;
        client.put("output", "2").await.unwrap();
        sim.world().heal_all();
        client.flush(AGES).await.unwrap();
    });
}

#[test]
fn and_if_that_survivor_is_heard_only_afterwards() {
    case(&[THREE, THREE, THREE], async |sim| {
        sim.world().lose(|_, to, it| to.site == HOME.site && matches!(it, Message::Shipped { .. }));
        let unheard = sim.world().lose(|from, to, _| from.site == THIRD.site && to.site == HOME.site);
        publish(sim, node(0, 0), "input", "1").await;
        let client = sim.open_early(HOME).await.unwrap();
        sees(sim, &client, "input", "1").await;
        sim.world().destroy_site(LOST);
        sim.retire(LOST).await;
        sim.sleep(SOON).await;
        sim.world().heal([unheard]);
        sim.sleep(SOON).await;
        client.put("output", "2").await.unwrap();
        sim.world().heal_all();
        client.flush(AGES).await.unwrap();
    });
}

/// An early session that has read `input`, which never leaves its site.
async fn early_reader(sim: &Sim) -> Client {
    stop_shipping(sim, |lane| lane.author().site == LOST);
    publish(sim, node(0, 0), "input", "lost").await;
    let client = sim.open_early(HOME).await.unwrap();
    sees(sim, &client, "input", "lost").await;
    client
}

async fn strand(sim: &Sim, client: Client) -> Client {
    client.kill();
    retire(sim).await;
    assert_eq!(end_lanes(sim).await.stranded.len(), 1);
    open(sim, node(1, 1)).await
}

#[test]
fn the_copy_of_a_stranded_rename_has_the_bytes_that_are_left() {
    unsettled_case(&[THREE, THREE], async |sim| {
        let client = early_reader(sim).await;
        client.write("input", append("kept")).await.unwrap();
        client.rename("input", "output").await.unwrap();
        strand(sim, client).await;
        let write = lists_only(sim, HOME, "output", b"\0\0\0\0kept").await;
        assert!(write.why.contains("some of its bytes are lost"), "{write:?}");
    });
}

#[test]
fn a_stranded_write_keeps_no_name_from_the_next_creator() {
    unsettled_case(&[THREE, THREE], async |sim| {
        let create = async |client: &Client, data: &'static str| {
            let claim = client.session.claim("output").await.unwrap();
            client.put("output", data).await.unwrap();
            claim.release().await.unwrap();
        };
        let client = early_reader(sim).await;
        create(&client, "first run").await;
        create(&strand(sim, client).await, "second run").await;
        sees(sim, &open(sim, HOME).await, "output", "second run").await;
        lists_only(sim, HOME, "output", b"first run").await;
    });
}

#[test]
fn what_only_a_retired_site_has_shown_is_unpublished_at_once() {
    unsettled_case(&[THREE, THREE], async |sim| {
        let client = early_reader(sim).await;
        client.put("output", "2").await.unwrap();
        sim.sleep(SOON).await;
        sim.world().destroy_site(LOST);
        sim.sleep(AGES).await;
        sim.retire(LOST).await;
        let missing = sim.status_of(HOME.site).await.unwrap().missing;
        assert!(!missing.is_empty() && missing.iter().all(|range| range.unpublished), "{missing:?}");
    });
}
