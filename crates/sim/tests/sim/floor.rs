//! The floor: what holds it back, what it refuses, and the schedules that broke drafts of reclaiming.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use futures::future::join;
use plait_client::{Error, Reader};
use plait_model::status::HoldCause;
use plait_model::topology::MemberState;
use plait_model::{SiteId, View, limits};
use plait_protocol::wire::peer::{Errand, Message};
use plait_protocol::wire::round::ToVoter;
use plait_sim::{Crash, Effect, Fullness, World, node, noise};

use crate::*;

async fn present(sim: &Sim, home: NodeId) -> View {
    open(sim, home).await.session.view().await.unwrap().view().unwrap().clone()
}

/// The whole cut that a new session beside `home` would read at.
pub async fn published(sim: &Sim, home: NodeId) -> View {
    present(sim, home).await;
    sim.world().node(home).unwrap().published().unwrap().clone().into()
}

pub fn has_passed(world: &World, view: &View) -> bool {
    let mut running = world.nodes().into_iter().filter_map(|node| world.node(node));
    running.all(|node| node.retained().floor.covers(&view.cut))
}

/// Waits until every node's floor has passed all that is published beside `home`.
pub async fn floor_passes(sim: &Sim, home: NodeId) {
    let view = published(sim, home).await;
    assert!(sim.comes_true(AGES, |world| has_passed(world, &view)).await, "progress: the floor stands still");
}

/// The same, and then until the holders have swept. A record that comes sooner still finds its bytes.
pub async fn space_is_freed(sim: &Sim, home: NodeId) {
    floor_passes(sim, home).await;
    sim.sleep(SOON).await;
}

/// Requires that the floor stays short of what is published beside `home`, and gives what holds it.
async fn floor_is_held(sim: &Sim, home: NodeId) -> Vec<(String, HoldCause)> {
    let view = published(sim, home).await;
    let has_passed = |world: &World| world.node(home).unwrap().retained().floor.covers(&view.cut);
    assert!(!sim.comes_true(AGES, has_passed).await, "freed: the floor went on");
    let status = open(sim, home).await.status().await.unwrap();
    status.floor.held_by.into_iter().map(|hold| (hold.by, hold.cause)).collect()
}

pub async fn delete(sim: &Sim, home: NodeId, path: &str) {
    let client = open(sim, home).await;
    client.write(path, Effect::Delete).await.unwrap();
    client.session.close().await.unwrap();
}

async fn text_at(view: &Reader, path: &str) -> Result<String, Error> {
    view.get(path).await.map(|data| String::from_utf8(data.to_vec()).unwrap())
}

fn is_expired<T>(result: Result<T, Error>) -> bool {
    matches!(result, Err(Error::Expired(_)))
}

/// Starts a rename, and lets it read its view but not send its record for `time`.
async fn paused_rename(
    sim: &Sim,
    client: &Client,
    time: Duration,
    meanwhile: impl Future<Output = ()>,
) -> Result<(), Error> {
    client.stop_before_writing(time);
    let later = async {
        sim.sleep(ms(100)).await;
        meanwhile.await;
    };
    join(client.rename("f", "g"), later).await.0
}

/// The second site renames a file that the first deletes. Both come to show the delete, and only the second
/// the rename, while `meanwhile` happens.
async fn rename_outlasts_a_delete(sim: &Sim, meanwhile: impl FnOnce()) {
    publish(sim, node(0, 0), "f", "bytes").await;
    let brisk = open(sim, node(1, 0)).await;
    sees(sim, &brisk, "f", "bytes").await;
    let stuck = stop_pulling(sim, |lane| lane.author().site == SiteId(1));
    join(brisk.rename("f", "g"), delete(sim, node(0, 0), "f")).await.0.unwrap();
    meanwhile();
    floor_is_held(sim, node(0, 0)).await;
    sim.world().heal([stuck]);
    floor_passes(sim, node(1, 1)).await;
    assert_eq!(read(sim, node(0, 1), "g").await.unwrap(), "bytes");
}

#[test]
fn one_site_renames_a_file_while_another_deletes_it() {
    case(&[BRIEF, BRIEF], async |sim| rename_outlasts_a_delete(sim, || ()).await);
}

#[test]
fn a_rename_in_the_lane_of_a_restarted_node_keeps_its_bytes() {
    case(&[BRIEF, BRIEF], async |sim| {
        rename_outlasts_a_delete(sim, || restart_with(sim, node(1, 0), None)).await;
    });
}

#[test]
fn a_put_that_is_resent_long_after_its_delete_stays_deleted() {
    case(&[BRIEF, BRIEF], async |sim| {
        let client = open(sim, node(0, 0)).await;
        let put = client.start("f", Effect::Put("old".into())).await.unwrap();
        sim.sleep(Duration::from_micros(900)).await;
        client.stop_for(ms(5000));
        client.reset();
        sees(sim, &open(sim, node(1, 0)).await, "f", "old").await;
        delete(sim, node(1, 0), "f").await;
        floor_passes(sim, node(1, 0)).await;
        put.acknowledged().await.unwrap();
        client.session.close().await.unwrap();
        floor_passes(sim, node(0, 1)).await;
        assert_eq!(read(sim, node(1, 1), "f").await, None);
    });
}

#[test]
fn a_paused_rename_whose_source_has_been_freed_is_refused() {
    case(&[BRIEF, BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "bytes").await;
        let client = open(sim, node(0, 0)).await;
        let freeing = async {
            delete(sim, node(0, 1), "f").await;
            floor_passes(sim, node(0, 1)).await;
        };
        assert!(is_expired(paused_rename(sim, &client, ms(5000), freeing).await));
        assert_eq!(read(sim, node(0, 0), "g").await, None);
    });
}

#[test]
fn a_node_with_an_empty_disk_refuses_it_too() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "bytes").await;
        let (client, began) = (open(sim, node(0, 0)).await, sim.now());
        let freeing = async {
            delete(sim, node(0, 1), "f").await;
            floor_passes(sim, node(0, 1)).await;
            sim.sleep(began + ms(5000) - sim.now()).await;
            // The session moves there, before the node has heard from the others.
            let deaf = sim.world().lose(|_, to, message| {
                to == node(0, 1)
                    && matches!(message, Message::ToVoter(ToVoter::Survey(_) | ToVoter::Revise { .. }))
            });
            restart_with(sim, node(0, 1), None);
            client.reset();
            sim.sleep(ms(500)).await;
            sim.world().heal([deaf]);
        };
        assert!(paused_rename(sim, &client, ms(5020), freeing).await.is_err());
        assert_eq!(read(sim, node(0, 2), "g").await, None);
    });
}

#[test]
fn an_open_view_holds_the_floor_through_a_failover_and_then_expires() {
    case(&[BRIEF, BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "v1").await;
        let client = open(sim, node(0, 0)).await;
        let view = client.session.view().await.unwrap();
        publish(sim, node(1, 0), "f", "v2").await;
        assert_eq!(floor_is_held(sim, node(1, 0)).await, [("s0-0".into(), HoldCause::Lease("sim".into()))]);
        sim.world().end_process(node(0, 0), Crash::PowerLoss);
        sim.world().start(node(0, 0));
        floor_is_held(sim, node(1, 0)).await;
        assert_eq!(text_at(&view, "f").await.unwrap(), "v1");

        let cut = view.view().unwrap().clone();
        drop(view);
        floor_passes(sim, node(1, 0)).await;
        assert!(is_expired(client.session.view_at(cut, SOON).await));
    });
}

#[test]
fn a_view_and_a_watch_whose_process_was_stopped_for_too_long_fail() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "v1").await;
        let client = open(sim, node(0, 0)).await;
        let (view, mut watcher) = (client.session.view().await.unwrap(), client.watch(""));
        watcher.step(ms(10)).await.unwrap();
        client.stop_for(ms(5000));
        delete(sim, node(0, 1), "f").await;
        floor_passes(sim, node(0, 1)).await;
        assert!(is_expired(text_at(&view, "f").await));
        assert!(is_expired(watcher.step(ms(10)).await));
    });
}

#[test]
fn a_watch_that_is_read_slowly_misses_no_delete() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "v1").await;
        let mut watcher = open(sim, node(0, 0)).await.watch("");
        watcher.step(ms(10)).await.unwrap();
        delete(sim, node(0, 1), "f").await;
        floor_is_held(sim, node(0, 1)).await;
        assert_eq!(watcher.step(ms(10)).await, Ok(1));
        assert!(watcher.known.is_empty());
    });
}

#[test]
fn a_cut_opens_anywhere_within_the_window() {
    const SLOW: Shape = Shape { retention: ms(3000), ..THREE };
    case(&[SLOW, SLOW], async |sim| {
        publish(sim, node(0, 0), "f", "v1").await;
        sim.sleep(ms(4000)).await;
        let cut = present(sim, node(0, 0)).await;
        publish(sim, node(0, 0), "f", "v2").await;
        sim.sleep(ms(2800)).await;
        let view = open(sim, node(1, 0)).await.session.view_at(cut, SOON).await.unwrap();
        sim.sleep(AGES).await;
        assert_eq!(text_at(&view, "f").await.unwrap(), "v1");
    });
}

#[test]
fn staged_data_waits_for_its_commit_and_holds_no_other_lane() {
    case(&[BRIEF], async |sim| {
        let (client, data) = (open(sim, node(0, 0)).await, Bytes::from(noise(1, 3 * limits::BLOCK)));
        let other = async {
            publish(sim, node(0, 1), "other", "file").await;
            sim.sleep(AGES).await;
            let floor = sim.world().node(node(0, 1)).unwrap().retained().floor.clone();
            assert!(floor.lanes.keys().any(|lane| lane.author() == node(0, 1)));
        };
        client.put_slowly("f", data.clone(), other).await.unwrap();
        client.session.close().await.unwrap();
        floor_passes(sim, node(0, 1)).await;
        assert_eq!(open(sim, node(0, 2)).await.get("f").await.unwrap(), Some(data));
    });
}

#[test]
fn a_commit_whose_staged_data_has_been_freed_is_refused() {
    case(&[BRIEF], async |sim| {
        let client = open(sim, node(0, 0)).await;
        let stopped = async {
            sim.sleep(ms(100)).await;
            client.stop_for(ms(5000));
            floor_passes(sim, node(0, 1)).await;
        };
        assert!(is_expired(client.put_slowly("f", noise(1, 3 * limits::BLOCK).into(), stopped).await));
        assert_eq!(read(sim, node(0, 0), "f").await, None);
    });
}

#[test]
fn a_site_frees_without_one_silent_machine() {
    for silent in 0..3 {
        case(&[BRIEF, BRIEF], async move |sim| {
            let home = node(0, (silent + 1) % 3);
            publish(sim, home, "f", "bytes").await;
            sim.world().end_process(node(0, silent), Crash::Kill);
            delete(sim, home, "f").await;
            space_is_freed(sim, home).await;
            for site in [SiteId(0), SiteId(1)] {
                assert!(sim.status_of(site).await.unwrap().nodes.iter().any(|node| node.freed_bytes > 0));
            }
        });
    }
}

#[test]
fn and_that_machine_acknowledges_no_rename_of_what_the_others_have_freed() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 1), "f", "bytes").await;
        publish(sim, node(0, 1), "g", "good").await;
        let client = open(sim, node(0, 0)).await;
        let freeing = async {
            sim.world().lose(|from, to, it| {
                [from, to].contains(&node(0, 0))
                    && !matches!(it, Message::Copy { .. } | Message::Copied { .. })
            });
            delete(sim, node(0, 1), "f").await;
        };
        assert!(paused_rename(sim, &client, AGES * 2, freeing).await.is_err());
        sim.world().heal_all();
        sim.sleep(SOON).await;
        assert_eq!(read(sim, node(0, 1), "g").await.unwrap(), "good");
        let held_back = sim.status_of(SiteId(0)).await.unwrap().held_back;
        assert!(matches!(&held_back[..], [log] if !log.lacks.is_empty()), "{held_back:?}");
    });
}

#[test]
fn two_silent_machines_or_a_silent_site_hold_the_floor_until_they_are_removed() {
    case(&[Shape { nodes: 5, ..BRIEF }, BRIEF, BRIEF], async |sim| {
        [1, 3].into_iter().for_each(|number| sim.world().end_process(node(0, number), Crash::Kill));
        publish(sim, node(1, 0), "f", "v1").await;
        let silent = ["s0-1", "s0-3"].map(|name| (name.into(), HoldCause::Silent));
        assert_eq!(floor_is_held(sim, node(1, 0)).await, silent);
        sim.set_state(node(0, 1), MemberState::Removed).await;
        floor_passes(sim, node(1, 0)).await;

        sim.world().destroy_site(SiteId(2));
        publish(sim, node(1, 0), "f", "v2").await;
        assert_eq!(floor_is_held(sim, node(1, 0)).await, [("s2".into(), HoldCause::Silent)]);
        sim.retire(SiteId(2)).await;
        floor_passes(sim, node(1, 0)).await;
    });
}

#[test]
fn the_floor_passes_the_deletes_of_a_full_site_that_receives_nothing() {
    case(&[BRIEF, BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "v1").await;
        for full in (0..3).map(|number| node(0, number)) {
            sim.world().change(full, |it| it.fullness = Fullness::Nearly);
            sim.world().report_space(full);
        }
        let brisk = open(sim, node(1, 0)).await;
        brisk.put("large", noise(1, 3 * limits::BLOCK)).await.unwrap();
        delete(sim, node(0, 0), "f").await;
        floor_passes(sim, node(0, 0)).await;
    });
}

#[test]
fn a_new_site_reads_nothing_below_the_floor() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "v1").await;
        publish(sim, node(0, 1), "f", "longer").await;
        floor_passes(sim, node(0, 0)).await;
        let stuck = stop_pulling(sim, |lane| lane.author() == node(0, 1));
        // Alone, the site begins to serve before it has caught up.
        let alone = sim.world().lose(|from, to, _| from.site != to.site);
        join(sim.add_site(BRIEF), async {
            sim.sleep(ms(5000)).await;
            sim.world().heal([alone]);
        })
        .await;
        sim.sleep(ms(2000)).await;
        let healing = async {
            sim.sleep(ms(2000)).await;
            sim.world().heal([stuck]);
        };
        let client = open(sim, node(1, 0)).await;
        assert_eq!(join(client.session.stat("f"), healing).await.0.unwrap().size, 6);
    });
}

#[test]
fn a_snapshot_outlasts_the_floor_and_every_restart_until_it_is_deleted() {
    case(&[BRIEF, BRIEF], async |sim| {
        let arden = open(sim, node(0, 0)).await;
        arden.put("f", "v1").await.unwrap();
        arden.session.create_snapshot("first").await.unwrap();
        publish(sim, node(0, 0), "f", "v2").await;
        floor_passes(sim, node(0, 0)).await;
        let nodes = sim.world().nodes();
        nodes.iter().for_each(|&node| sim.world().end_process(node, Crash::PowerLoss));
        sim.world().replace_disk(node(1, 0), None);
        nodes.iter().for_each(|&node| sim.world().start(node));
        publish(sim, node(1, 0), "f", "v3").await;
        floor_passes(sim, node(1, 0)).await;

        let brisk = open(sim, node(1, 0)).await;
        let first = brisk.session.snapshot("first").await.unwrap();
        assert_eq!(text_at(&first, "f").await.unwrap(), "v1");
        brisk.session.delete_snapshot("first").await.unwrap();
        assert!(matches!(brisk.session.snapshot("first").await, Err(Error::NoSnapshot(_))));
        brisk.session.publish().await.unwrap();
        floor_passes(sim, node(1, 0)).await;
        assert!(is_expired(text_at(&first, "f").await));
    });
}

#[test]
fn two_snapshots_that_get_one_name_at_once_both_stay() {
    case(&[BRIEF, BRIEF], async |sim| {
        let apart = sim.world().isolate(SiteId(0));
        let clients = [open(sim, node(0, 0)).await, open(sim, node(1, 0)).await];
        for (client, data) in clients.iter().zip(["earlier", "later"]) {
            client.put("f", data).await.unwrap();
            client.session.create_snapshot("s").await.unwrap();
            client.put("f", "overwritten").await.unwrap();
        }
        sim.world().heal(apart);
        sim.sleep(AGES).await;
        for Client { session, .. } in &clients {
            let names: Vec<_> = session.snapshots().await.unwrap().into_iter().map(|it| it.name).collect();
            assert!(names.len() == 2 && names[0] == "s" && names[1].starts_with("s~"), "{names:?}");
            for (name, data) in names.iter().zip(["earlier", "later"]) {
                assert_eq!(text_at(&session.snapshot(name).await.unwrap(), "f").await.unwrap(), data);
            }
            assert!(matches!(session.create_snapshot("s").await, Err(Error::SnapshotExists(_))));
        }
    });
}

#[test]
fn the_cuts_that_sessions_hold_stay_short_through_restarts() {
    case(&[BRIEF, BRIEF], async |sim| {
        for restarted in (0..12).map(|turn| node(turn % 2, 2 - u16::from(turn) % 3)) {
            sim.world().end_process(restarted, Crash::Kill);
            sim.world().start(restarted);
            publish(sim, restarted, &format!("{:?}", sim.now()), "data").await;
        }
        join(floor_passes(sim, node(0, 0)), floor_passes(sim, node(1, 0))).await;
        publish(sim, node(0, 0), "last", "data").await;
        let view = present(sim, node(0, 0)).await;
        assert!(view.cut.entries() <= 2, "{view:?}");
        let elsewhere = open(sim, node(1, 1)).await.session.view_at(view, SOON).await.unwrap();
        assert_eq!(elsewhere.list("", true).unwrap().collect().await.unwrap().len(), 13);
        drop(elsewhere);

        // What a cut leaves out is never filled in from a later floor.
        floor_passes(sim, node(0, 0)).await;
        let old = present(sim, node(0, 0)).await;
        assert!(old.cut.lanes.is_empty(), "{old:?}");
        delete(sim, node(0, 0), "last").await;
        floor_passes(sim, node(0, 0)).await;
        assert!(is_expired(open(sim, node(1, 1)).await.session.view_at(old, SOON).await));
    });
}

#[test]
fn a_new_site_that_nobody_hears_takes_writes_and_renames_once_it_is_heard() {
    case(&[BRIEF], async |sim| {
        let unheard = sim
            .world()
            .lose(|from, to, message| from.site != to.site && matches!(message, Message::Lasting(_)));
        sim.add_site(BRIEF).await;
        let client = open(sim, node(1, 0)).await;
        client.put("f", "bytes").await.unwrap();
        assert!(matches!(client.rename("f", "g").await, Err(Error::Unavailable(_))));
        sim.world().heal([unheard]);
        client.rename("f", "g").await.unwrap();
    });
}

#[test]
fn a_site_that_was_emptied_while_cut_off_has_the_bar_before_any_old_file() {
    case(&[BRIEF, BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "v1").await;
        publish(sim, node(0, 1), "f", "v2").await;
        floor_passes(sim, node(0, 0)).await;
        let apart = sim.world().isolate(SiteId(1));
        wipe(sim, 1);
        let client = open(sim, node(1, 0)).await;
        client.put("g", "precious").await.unwrap();
        sim.sleep(AGES).await;
        let slow = sim.world().lose(|_, _, message| match message {
            Message::Shipped { run, .. } => run.lane.author() == node(0, 1),
            Message::Errand { errand: Errand::Floor(_), .. } | Message::ToVoter(ToVoter::Survey(_)) => true,
            _ => false,
        });
        sim.world().heal(apart);
        sim.sleep(ms(2000)).await;
        let healing = async {
            sim.sleep(ms(1000)).await;
            sim.world().heal([slow]);
        };
        join(client.rename("f", "g"), healing).await.0.unwrap();
        assert_eq!(text(&client, "g").await.unwrap(), "v2");
    });
}

#[test]
fn a_write_depends_on_a_delete_whose_file_has_left_the_index() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "v1").await;
        delete(sim, node(0, 1), "f").await;
        sim.sleep(AGES).await;
        let client = open(sim, node(0, 2)).await;
        assert_eq!(text(&client, "f").await, None);
        client.put("g", "f is gone").await.unwrap();
        let stuck = stop_pulling(sim, |lane| lane.author() == node(0, 1));
        sim.add_site(BRIEF).await;
        sim.sleep(SOON).await;
        sim.world().heal([stuck]);
    });
}

/// A session of the second site that still sees the file "f", which the first has deleted.
pub async fn unaware_of_a_delete(sim: &Sim) -> Client {
    publish(sim, node(0, 0), "f", "bytes").await;
    let client = open(sim, node(1, 0)).await;
    sees(sim, &client, "f", "bytes").await;
    sim.world().lose(|_, to, it| to.site == SiteId(1) && matches!(it, Message::Shipped { .. }));
    delete(sim, node(0, 0), "f").await;
    sim.sleep(ms(2000)).await;
    client
}

pub async fn lose_second_site(sim: &Sim) {
    sim.sleep(ms(500)).await;
    sim.world().destroy_site(SiteId(1));
    sim.retire(SiteId(1)).await;
}

#[test]
fn a_retired_sites_rename_that_found_no_room_does_not_show_after_its_source_is_freed() {
    case(&[Shape { remote_copies: 1, ..BRIEF }, BRIEF], async |sim| {
        let client = unaware_of_a_delete(sim).await;
        fill(sim, 0, Fullness::Wholly);
        client.rename("f", "g").await.unwrap();
        lose_second_site(sim).await;
        space_is_freed(sim, node(0, 0)).await;
        fill(sim, 0, Fullness::Roomy);
        sim.sleep(ms(1000)).await;
        assert_eq!(read(sim, node(0, 0), "g").await, None);
    });
}

#[test]
fn nor_does_it_if_its_lane_was_an_orphan_already() {
    case(&[Shape { remote_copies: 1, ..BRIEF }, BRIEF], async |sim| {
        orphaned_rename_finds_no_room(sim).await;
        lose_second_site(sim).await;
        space_is_freed(sim, node(0, 0)).await;
        fill(sim, 0, Fullness::Roomy);
        sim.sleep(ms(1000)).await;
        assert_eq!(read(sim, node(0, 0), "g").await, None);
    });
}

#[test]
fn a_wiped_site_that_had_published_it_holds_the_floor_until_it_has_it_back() {
    case(&[Shape { remote_copies: 1, ..BRIEF }, BRIEF], async |sim| {
        orphaned_rename_finds_no_room(sim).await;
        wipe(sim, 1);
        sim.world().heal_all();
        floor_is_held(sim, node(0, 0)).await;
        fill(sim, 0, Fullness::Roomy);
        sees(sim, &open(sim, node(0, 0)).await, "g", "bytes").await;
    });
}

/// The second site's rename is only in a keeper's memory at the first, and its author has been removed.
async fn orphaned_rename_finds_no_room(sim: &Sim) {
    let client = unaware_of_a_delete(sim).await;
    fill(sim, 0, Fullness::Wholly);
    client.rename("f", "g").await.unwrap();
    client.kill();
    sim.world().end_process(node(1, 0), Crash::PowerLoss);
    sim.set_state(node(1, 0), MemberState::Removed).await;
    sim.sleep(ms(2000)).await;
}

#[test]
fn a_retired_sites_rename_behind_a_gap_that_a_third_site_can_fill_keeps_its_bytes() {
    case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        let client = unaware_of_a_delete(sim).await;
        fill(sim, 0, Fullness::Nearly);
        client.put("gap", "finds no room").await.unwrap();
        client.flush(SOON).await.unwrap();
        sim.world().cut(&[node(1, 0), node(1, 1), node(1, 2)], &[node(2, 0), node(2, 1), node(2, 2)]);
        client.rename("f", "g").await.unwrap();
        lose_second_site(sim).await;
        sim.sleep(AGES).await;
        fill(sim, 0, Fullness::Roomy);
        sees(sim, &open(sim, node(0, 0)).await, "g", "bytes").await;
        floor_passes(sim, node(0, 0)).await;
        assert_eq!(read(sim, node(2, 0), "g").await.unwrap(), "bytes");
    });
}

#[test]
fn a_retired_sites_rename_behind_a_gap_holds_the_floor_until_the_gap_is_declared_lost() {
    case(&[BRIEF, BRIEF], async |sim| {
        let client = unaware_of_a_delete(sim).await;
        fill(sim, 0, Fullness::Nearly);
        client.put("gap", "finds no room").await.unwrap();
        sim.sleep(ms(100)).await;
        client.rename("f", "g").await.unwrap();
        lose_second_site(sim).await;
        assert_eq!(floor_is_held(sim, node(0, 0)).await, [("s0".into(), HoldCause::Behind)]);
        fill(sim, 0, Fullness::Roomy);
        sim.declare_lost(&sim.status_of(SiteId(0)).await.unwrap()).await;
        floor_passes(sim, node(0, 0)).await;
        assert_eq!(read(sim, node(0, 0), "g").await.unwrap(), "bytes");
    });
}

#[test]
fn a_late_list_of_snapshots_does_not_stop_the_floor() {
    case(&[Shape { shards: 1, ..BRIEF }], async |sim| {
        let (cutter, answers) = (node(0, 2), Rc::new(RefCell::new(BTreeMap::new())));
        let held = answers.clone();
        let unanswered = sim.world().lose(move |from, to, message| match message {
            Message::Answered { id, .. } if to == cutter => {
                held.borrow_mut().insert(*id, (from, message.clone()));
                true
            }
            _ => false,
        });
        publish(sim, node(0, 0), "f", "bytes").await;
        assert!(sim.comes_true(SOON, |_| answers.borrow().len() == 1).await);
        // A new topology makes the cutter ask afresh, while its first question is still open.
        sim.reconfigure(|_| {}).await;
        assert!(sim.comes_true(SOON, |_| answers.borrow().len() == 2).await);
        sim.world().heal([unanswered]);
        for (from, answer) in answers.take().into_values().rev() {
            sim.world().deliver_late(from, cutter, answer);
        }
        floor_passes(sim, node(0, 0)).await;
    });
}

#[test]
fn a_new_site_whose_source_is_destroyed_before_any_word_starts_empty() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "bytes").await;
        floor_passes(sim, node(0, 0)).await;
        stop_pulling(sim, |_| true);
        sim.add_site(BRIEF).await;
        sim.world().destroy_site(SiteId(0));
        sim.sleep(SOON).await;
        assert!(!sim.status_of(SiteId(1)).await.unwrap().caught_up);
        sim.retire(SiteId(0)).await;
        sim.sleep(SOON).await;
        let status = sim.status_of(SiteId(1)).await.unwrap();
        let has_bar = !sim.world().node(node(1, 0)).unwrap().bar().lanes.is_empty();
        assert!(!has_bar || !(status.caught_up || status.missing.is_empty()), "{status:?}");
        sim.declare_lost(&status).await;
        assert_eq!(read(sim, node(1, 0), "f").await, None);
        publish(sim, node(1, 0), "g", "new").await;
        floor_passes(sim, node(1, 0)).await;
    });
}

#[test]
fn a_new_site_whose_source_is_destroyed_lists_what_it_lacks_of_the_bar() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "bytes").await;
        floor_passes(sim, node(0, 0)).await;
        stop_pulling(sim, |_| true);
        sim.add_site(BRIEF).await;
        assert!(sim.comes_true(SOON, |world| !world.node(node(1, 0)).unwrap().bar().lanes.is_empty()).await);
        sim.world().destroy_site(SiteId(0));
        sim.retire(SiteId(0)).await;
        sim.sleep(SOON).await;
        let status = sim.status_of(SiteId(1)).await.unwrap();
        assert!(!status.caught_up && !status.missing.is_empty(), "{status:?}");
        sim.declare_lost(&status).await;
        assert_eq!(read(sim, node(1, 0), "f").await, None);
    });
}

#[test]
fn it_lists_what_it_lacks_of_the_horizon_too_and_the_floor_then_moves() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "bytes").await;
        let (leased, below) =
            (open(sim, node(0, 0)).await.session.view().await, published(sim, node(0, 0)).await);
        // The horizon takes a finished lane whole.
        publish(sim, node(0, 1), "g", "bytes").await;
        sim.world().end_process(node(0, 1), Crash::Kill);
        sim.world().start(node(0, 1));
        assert!(sim.comes_true(AGES, |world| has_passed(world, &below)).await);
        stop_pulling(sim, |_| true);
        sim.add_site(BRIEF).await;
        sim.sleep(ms(1000)).await;
        sim.world().destroy_site(SiteId(0));
        drop(leased);
        sim.settle().await;
        publish(sim, node(1, 0), "later", "bytes").await;
        floor_passes(sim, node(1, 0)).await;
    });
}

#[test]
fn a_wiped_sites_rename_that_found_no_room_does_not_show_after_its_source_is_freed() {
    case(&[Shape { remote_copies: 1, ..BRIEF }, BRIEF], async |sim| {
        let client = unaware_of_a_delete(sim).await;
        fill(sim, 0, Fullness::Wholly);
        // The second site never publishes the rename.
        sim.world().lose(|_, to, it| to.site == SiteId(1) && matches!(it, Message::ToVoter(_)));
        client.rename("f", "g").await.unwrap();
        client.kill();
        sim.sleep(ms(500)).await;
        (0..3).for_each(|number| sim.world().replace_disk(node(1, number), None));
        sim.world().heal_all();
        (0..3).for_each(|number| sim.world().start(node(1, number)));
        space_is_freed(sim, node(0, 0)).await;
        fill(sim, 0, Fullness::Roomy);
        sim.sleep(ms(1000)).await;
        assert_eq!(read(sim, node(0, 0), "g").await, None);
        // Only the loss of its site excuses an acknowledged write from the final convergence.
        sim.world().destroy_site(SiteId(1));
    });
}
