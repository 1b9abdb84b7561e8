//! Disks that come back after the floor has moved on without them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use plait_model::SiteId;
use plait_protocol::wire::floor::Account;
use plait_protocol::wire::peer::{Errand, Message};
use plait_protocol::wire::round::ToVoter;
use plait_protocol::wire::sweep::Sweep;
use plait_sim::{Crash, Disk, node, noise};

use crate::floor::{delete, floor_passes, lose_second_site, published, space_is_freed, unaware_of_a_delete};
use crate::*;

const HOME: NodeId = node(0, 0);

fn cut_power(sim: &Sim, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| sim.world().end_process(node, Crash::PowerLoss));
    nodes.iter().for_each(|&node| sim.world().start(node));
}

/// Lets `write` reach only the disk of [`HOME`], and gives that disk. The node goes on with an empty one.
async fn stored_once<T>(sim: &Sim, client: &Client, write: impl Future<Output = T>) -> Disk {
    let unheard = sim.world().lose(|from, _, it| from == HOME && matches!(it, Message::Copy { .. }));
    let before = sim.world().stored_bytes(HOME);
    assert!(sim.within(ms(100), write).await.is_none() && sim.world().stored_bytes(HOME) > before);
    client.kill();
    let disk = sim.world().back_up(HOME);
    restart_with(sim, HOME, None);
    sim.world().heal([unheard]);
    disk
}

/// A disk with the only copy of a rename of "f" over "g". Then "f" is deleted.
async fn disk_with_a_rename(sim: &Sim) -> Disk {
    publish(sim, node(0, 1), "f", "bytes").await;
    publish(sim, node(0, 1), "g", "good").await;
    let client = open(sim, HOME).await;
    let disk = stored_once(sim, &client, client.rename("f", "g")).await;
    delete(sim, node(0, 1), "f").await;
    disk
}

async fn g_stays_good(sim: &Sim) {
    sim.sleep(SOON).await;
    assert_eq!(read(sim, node(0, 1), "g").await.unwrap(), "good");
    publish(sim, HOME, "later", "data").await;
    floor_passes(sim, HOME).await;
    assert_eq!(read(sim, HOME, "g").await.unwrap(), "good");
}

#[test]
fn an_old_disks_rename_does_not_show_after_its_source_is_freed() {
    case(&[BRIEF, BRIEF], async |sim| {
        let disk = disk_with_a_rename(sim).await;
        space_is_freed(sim, node(0, 1)).await;
        restart_with(sim, HOME, Some(disk));
        g_stays_good(sim).await;
        for site in [SiteId(0), SiteId(1)] {
            let held_back = sim.status_of(site).await.unwrap().held_back;
            assert!(matches!(&held_back[..], [log] if !log.lacks.is_empty()), "{held_back:?}");
        }
        let later = open(sim, HOME).await;
        later.put("flushed", "in spite of it").await.unwrap();
        later.flush(SOON).await.unwrap();
    });
}

#[test]
fn an_old_disks_rename_that_races_with_the_sweep_shows_whole_or_not_at_all() {
    thread_local!(static OUTCOMES: RefCell<BTreeSet<String>> = RefCell::default());
    for delay in [0, 10, 30, 60, 100, 150, 220, 300, 450, 700, 1200, 3000] {
        case(&[BRIEF, BRIEF], async move |sim| {
            let disk = disk_with_a_rename(sim).await;
            floor_passes(sim, node(0, 1)).await;
            sim.sleep(ms(delay)).await;
            restart_with(sim, HOME, Some(disk));
            sim.sleep(AGES).await;
            space_is_freed(sim, HOME).await;
            let g = read(sim, HOME, "g").await.unwrap();
            assert_eq!(read(sim, node(1, 0), "g").await.unwrap(), g);
            OUTCOMES.with_borrow_mut(|seen| seen.insert(g));
        });
    }
    assert_eq!(Vec::from_iter(OUTCOMES.take()), ["bytes", "good"]);
}

#[test]
fn a_hopeless_one_stays_unshown_whenever_the_node_loses_power_again() {
    case(&[BRIEF], async |sim| {
        let disk = disk_with_a_rename(sim).await;
        space_is_freed(sim, node(0, 1)).await;
        for life in (0..400).step_by(7) {
            restart_with(sim, HOME, Some(disk.clone()));
            sim.sleep(ms(life)).await;
            cut_power(sim, &[HOME]);
            sim.sleep(ms(600)).await;
        }
        g_stays_good(sim).await;
    });
}

#[test]
fn it_shows_with_its_bytes_when_the_site_has_promised_a_bar_that_is_not_yet_the_floor() {
    case(&[BRIEF, BRIEF], async |sim| {
        // The accounts that the first site gets are stripped of their promises, and it sends none of its own.
        floor_passes(sim, HOME).await;
        let mut lost = Vec::new();
        let promised = Rc::new(Cell::new(None));
        let (seen, late) = (promised.clone(), Rc::new(Cell::new(Vec::new())));
        let passed_on = late.clone();
        lost.push(sim.world().lose(move |from, to, message| {
            let Message::Errand { errand: Errand::Floor(account), .. } = message else { return false };
            if from.site == SiteId(0) {
                seen.set(account.promise.clone().map(|promise| (from, to, message.clone(), promise.bar)));
            }
            let errand = Errand::Floor(Box::new(Account { promise: None, ..*account.clone() }));
            let mut all = passed_on.take();
            all.push((from, to, Message::Errand { from, forwarded: false, errand }));
            passed_on.set(all);
            true
        }));
        let disk = disk_with_a_rename(sim).await;
        let view = published(sim, node(0, 1)).await;
        let (from, to, promise) = loop {
            sim.sleep(ms(20)).await;
            late.take().into_iter().for_each(|(from, to, it)| sim.world().deliver_late(from, to, it));
            if let Some((from, to, promise, _)) = promised.take().filter(|it| it.3.covers(&view.cut)) {
                break (from, to, promise);
            }
        };
        restart_with(sim, HOME, Some(disk));
        sim.sleep(SOON).await;
        sim.world().deliver_late(from, to, promise);
        sim.sleep(SOON).await;
        sim.world().heal(lost);
        the_rename_is_back(sim).await;
    });
}

#[test]
fn an_old_disks_snapshot_does_not_show_after_its_files_are_freed() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 1), "f", "bytes").await;
        let client = open(sim, HOME).await;
        let disk = stored_once(sim, &client, client.session.create_snapshot("s")).await;
        delete(sim, node(0, 1), "f").await;
        space_is_freed(sim, node(0, 1)).await;
        restart_with(sim, HOME, Some(disk));
        sim.sleep(SOON).await;
        assert_eq!(open(sim, HOME).await.session.snapshots().await.unwrap(), []);
    });
}

#[test]
fn an_old_disks_commit_brings_back_its_staged_data() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 1), "g", "good").await;
        let (client, is_staged) = (open(sim, HOME).await, Cell::new(false));
        let pause = async {
            sim.sleep(ms(100)).await;
            is_staged.set(true);
            sim.sleep(ms(20)).await;
        };
        let mut put = Box::pin(client.put_slowly("g", noise(1, 3 * limits::BLOCK).into(), pause));
        while !is_staged.get() {
            sim.within(ms(5), &mut put).await;
        }
        let disk = stored_once(sim, &client, put).await;
        space_is_freed(sim, node(0, 1)).await;
        restart_with(sim, HOME, Some(disk));
        sim.sleep(SOON).await;
        space_is_freed(sim, HOME).await;
        restart_with(sim, HOME, None);
        let data = open(sim, node(0, 1)).await.get("g").await.unwrap();
        assert_eq!(data.unwrap(), noise(1, 3 * limits::BLOCK));
    });
}

#[test]
fn an_old_disks_copy_of_a_destroyed_sites_rename_leaves_its_target_whole() {
    case(&[BRIEF, BRIEF], async |sim| {
        publish(sim, node(0, 1), "g", "good").await;
        let client = unaware_of_a_delete(sim).await;
        let unsealed =
            sim.world().lose(|_, to, it| to.site == SiteId(0) && matches!(it, Message::Copy { .. }));
        let stored = |&(node, _): &(NodeId, Disk)| sim.world().stored_bytes(node);
        let before: Vec<_> = back_up(sim, 0).iter().map(stored).collect();
        client.rename("f", "g").await.unwrap();
        sim.sleep(ms(100)).await;
        sim.world().destroy_site(SiteId(1));
        let mut disks = back_up(sim, 0).into_iter().zip(before);
        let ((keeper, disk), _) = disks.find(|(now, before)| stored(now) > *before).unwrap();
        restart_with(sim, keeper, None);
        sim.world().heal([unsealed]);
        lose_second_site(sim).await;
        space_is_freed(sim, HOME).await;
        restart_with(sim, keeper, Some(disk));
        sim.sleep(SOON).await;
        space_is_freed(sim, HOME).await;
        // Of the first node's lanes, only it and its partner had a copy.
        let expected = if keeper == node(0, 2) { "good" } else { "bytes" };
        assert_eq!(read(sim, HOME, "g").await.unwrap(), expected);
    });
}

#[test]
fn an_old_disk_gives_back_what_names_no_freed_data() {
    case(&[BRIEF], async |sim| {
        let client = open(sim, HOME).await;
        let disk = stored_once(sim, &client, client.put("g", "the last copy")).await;
        publish(sim, node(0, 1), "f", "bytes").await;
        floor_passes(sim, node(0, 1)).await;
        restart_with(sim, HOME, Some(disk));
        sees(sim, &open(sim, node(0, 1)).await, "g", "the last copy").await;
    });
}

#[test]
fn a_rename_of_old_data_that_was_acknowledged_just_before_a_power_loss_shows() {
    case(&[BRIEF, BRIEF], async |sim| {
        publish(sim, node(0, 1), "0", "bytes").await;
        floor_passes(sim, HOME).await;
        let site = sim.world().nodes_of(SiteId(0));
        for turn in 0..12 {
            publish(sim, node(0, 1), "other", "data").await;
            sim.sleep(ms(600 + 70 * turn)).await;
            let (from, to) = (turn.to_string(), (turn + 1).to_string());
            // The other site must not be able to give it back.
            let unshipped = stop_shipping(sim, |_| true);
            open(sim, HOME).await.rename(&from, &to).await.unwrap();
            cut_power(sim, &site);
            sim.sleep(SOON).await;
            sim.world().heal([unshipped]);
            sees(sim, &open(sim, HOME).await, &to, "bytes").await;
        }
    });
}

/// Cuts off the first site, which has freed "f", and gives the others disks on which that file exists.
async fn restore_two_sites(sim: &Sim, data: Bytes) -> [u64; 2] {
    let writer = open(sim, HOME).await;
    writer.put("f", data).await.unwrap();
    writer.flush(SOON).await.unwrap();
    writer.session.close().await.unwrap();
    sim.sleep(ms(1000)).await;
    let disks = [back_up(sim, 1), back_up(sim, 2)];
    delete(sim, HOME, "f").await;
    space_is_freed(sim, HOME).await;
    let apart = sim.world().isolate(SiteId(0));
    disks.into_iter().for_each(|disks| restore(sim, disks));
    sim.sleep(SOON).await;
    apart
}

/// Leaves the first site alone with the second.
fn swap_the_third_for_the_first(sim: &Sim, apart: [u64; 2]) {
    sim.world().destroy_site(SiteId(2));
    sim.world().heal(apart);
}

#[test]
fn a_site_fetches_back_what_a_restored_one_has_renamed_before_it_confirms_the_flush() {
    unsettled_case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        let data = Bytes::from(noise(1, 20 * limits::BLOCK));
        let apart = restore_two_sites(sim, data.clone()).await;
        let client = open(sim, node(1, 0)).await;
        let before = sim.world().stored_bytes(node(1, 0));
        client.rename("f", "g").await.unwrap();
        client.put("h", "written behind it").await.unwrap();
        assert!(
            sim.world().stored_bytes(node(1, 0)) < before + limits::BLOCK as u64,
            "the rename copied its bytes"
        );
        let unshipped = sim
            .world()
            .lose(|_, to, it| to.site == SiteId(0) && matches!(it, Message::Sweep(Sweep::Refill { .. })));
        swap_the_third_for_the_first(sim, apart);
        assert!(client.flush(SOON).await.is_err());
        assert_eq!(read(sim, HOME, "g").await, None);
        sim.world().heal([unshipped]);
        client.flush(AGES * 3).await.unwrap();
        sim.world().destroy_site(SiteId(1));
        assert_eq!(open(sim, HOME).await.get("g").await.unwrap(), Some(data));
    });
}

#[test]
fn a_write_that_depends_on_a_rename_whose_bytes_went_with_its_site_shows_all_the_same() {
    unsettled_case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        let apart = restore_two_sites(sim, "bytes".into()).await;
        let (renamer, reader) = (open(sim, node(1, 0)).await, open(sim, node(1, 1)).await);
        renamer.rename("f", "g").await.unwrap();
        sees(sim, &reader, "g", "bytes").await;
        reader.put("h", "written after reading it").await.unwrap();
        sim.world()
            .lose(|from, to, it| from.site != to.site && matches!(it, Message::Sweep(Sweep::Refill { .. })));
        swap_the_third_for_the_first(sim, apart);
        sim.sleep(SOON).await;
        assert_eq!(read(sim, HOME, "h").await, None);
        sim.world().destroy_site(SiteId(1));
        for site in [SiteId(1), SiteId(2)] {
            sim.retire(site).await;
        }
        sim.sleep(AGES * 2).await;
        assert_eq!(read(sim, HOME, "h").await.unwrap(), "written after reading it");
        let status = sim.status_of(SiteId(0)).await.unwrap();
        assert!(status.caught_up && status.gone_bytes > 0, "{status:?}");
    });
}

#[test]
fn a_site_fetches_back_what_a_restored_one_has_kept_in_a_snapshot() {
    unsettled_case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        let apart = restore_two_sites(sim, "bytes".into()).await;
        let client = open(sim, node(1, 0)).await;
        client.session.create_snapshot("s").await.unwrap();
        swap_the_third_for_the_first(sim, apart);
        client.flush(AGES * 2).await.unwrap();
        sim.world().destroy_site(SiteId(1));
        sim.sleep(SOON).await;
        let snapshot = open(sim, HOME).await.session.snapshot("s").await.unwrap();
        assert_eq!(snapshot.get("f").await.unwrap(), "bytes");
    });
}

#[test]
fn a_restored_sites_rename_outlasts_restarts_and_later_floors() {
    case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        let apart = restore_two_sites(sim, "bytes".into()).await;
        let unshipped = stop_shipping(sim, |lane| lane.author().site == SiteId(1));
        open(sim, node(1, 0)).await.rename("f", "g").await.unwrap();
        cut_power(sim, &[0, 1, 2].map(|number| node(1, number)));
        sim.world().heal(apart);
        sim.sleep(AGES).await;
        sim.world().heal([unshipped]);
        sim.sleep(SOON).await;
        floor_passes(sim, HOME).await;
        for site in 0..3 {
            assert_eq!(read(sim, node(site, 0), "g").await.unwrap(), "bytes");
        }
    });
}

#[test]
fn a_copy_that_repair_takes_from_a_site_that_has_freed_the_bytes_counts_for_no_flush() {
    unsettled_case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        let apart = restore_two_sites(sim, "bytes".into()).await;
        let client = open(sim, node(1, 0)).await;
        client.rename("f", "g").await.unwrap();
        // The third site starts again from nothing, and can take the file's lane only from the first.
        let poor = sim.world().lose(|from, to, it| match it {
            Message::Shipped { run, .. } => from.site == SiteId(1) && run.lane.author().site == SiteId(0),
            Message::Sweep(Sweep::Refill { .. }) => from.site != to.site,
            _ => false,
        });
        wipe(sim, 2);
        sim.world().heal(apart);
        sim.sleep(AGES).await;
        assert!(client.flush(SOON).await.is_err());
        sim.world().heal([poor]);
        client.flush(AGES * 3).await.unwrap();
        sim.world().destroy_site(SiteId(1));
        sim.sleep(AGES * 2).await;
        for site in [0, 2] {
            assert_eq!(read(sim, node(site, 0), "g").await.unwrap(), "bytes");
        }
    });
}

#[test]
fn a_site_that_restarts_borrows_again_once_it_hears_one_that_did_not() {
    case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        sim.world().destroy_site(SiteId(2));
        let site = sim.world().nodes_of(SiteId(0));
        cut_power(sim, &site);
        open(sim, HOME).await.session.create_snapshot("s").await.unwrap();
    });
}

#[test]
fn a_rename_that_outlives_its_node_in_the_network_does_not_show() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 1), "f", "bytes").await;
        publish(sim, node(0, 1), "g", "good").await;
        let (client, delayed) = (open(sim, HOME).await, Rc::new(RefCell::new(Vec::new())));
        let caught = delayed.clone();
        let slow = sim.world().lose(move |from, to, message| {
            if from == HOME && matches!(message, Message::Copy { .. }) {
                caught.borrow_mut().push((to, message.clone()));
            }
            false
        });
        stored_once(sim, &client, client.rename("f", "g")).await;
        sim.world().heal([slow]);
        delete(sim, node(0, 1), "f").await;
        space_is_freed(sim, node(0, 1)).await;
        assert!(!delayed.borrow().is_empty());
        delayed.take().into_iter().for_each(|(to, copy)| sim.world().deliver_late(HOME, to, copy));
        g_stays_good(sim).await;
    });
}

#[test]
fn a_majority_of_old_disks_keeps_what_it_renames_when_the_newer_one_returns() {
    case(&[BRIEF], async |sim| {
        publish(sim, HOME, "f", "bytes").await;
        let mut disks = back_up(sim, 0);
        let (newer, _) = disks.pop().unwrap();
        delete(sim, newer, "f").await;
        floor_passes(sim, HOME).await;
        sim.world().end_process(newer, Crash::Kill);
        restore(sim, disks);
        sim.sleep(AGES).await;
        open(sim, HOME).await.rename("f", "g").await.unwrap();
        sim.world().start(newer);
        sim.sleep(SOON).await;
        assert_eq!(read(sim, newer, "g").await.unwrap(), "bytes");
    });
}

/// The second site's disks, with a published rename of "f" over "g" that never left it. The site is then
/// wiped and rejoins, and "f" is freed.
async fn disks_from_before_a_wipe(sim: &Sim) -> Vec<(NodeId, Disk)> {
    publish(sim, HOME, "f", "bytes").await;
    publish(sim, HOME, "g", "good").await;
    let client = open(sim, node(1, 0)).await;
    sees(sim, &client, "g", "good").await;
    floor_passes(sim, HOME).await;
    let apart = [sim.world().lose(|from, to, _| from.site != to.site)];
    client.rename("f", "g").await.unwrap();
    client.session.close().await.unwrap();
    sim.sleep(ms(100)).await;
    let disks = back_up(sim, 1);
    wipe(sim, 1);
    sim.world().heal(apart);
    delete(sim, HOME, "f").await;
    space_is_freed(sim, HOME).await;
    disks
}

#[test]
fn a_published_rename_that_comes_back_without_its_bytes_is_reported_and_holds_no_floor() {
    thread_local!(static GONE: Cell<u32> = const { Cell::new(0) });
    for disk in 0..3 {
        case(&[BRIEF, Shape { remote_copies: 1, ..BRIEF }], async move |sim| {
            let disks = disks_from_before_a_wipe(sim).await;
            restore(sim, disks.into_iter().skip(disk).take(1).collect());
            sim.sleep(AGES).await;
            // One of the disks has only the cut.
            sim.declare_lost(&sim.status_of(SiteId(1)).await.unwrap()).await;
            sim.sleep(SOON).await;
            let outcome = async |reader| {
                let g = open(sim, reader).await.get("g").await;
                let is_gone = sim.status_of(reader.site).await.unwrap().gone_bytes > 0;
                assert_eq!(matches!(g, Err(plait_client::Error::Unavailable(_))), is_gone, "{g:?}");
                g.ok()
            };
            let g = outcome(HOME).await;
            assert_eq!(outcome(node(1, 1)).await, g);
            GONE.set(GONE.get() + u32::from(g.is_none()));
            publish(sim, node(1, 1), "g", "again").await;
            space_is_freed(sim, node(1, 1)).await;
            assert_eq!(outcome(HOME).await, Some(Some("again".into())));
        });
    }
    assert!(GONE.get() > 0, "every disk with the rename had its bytes too");
}

/// Runs `script` on three sites, after each disk in turn has brought such a rename back to the second. It says
/// whether that disk left the rename without its bytes, which at least one must.
fn after_a_rename_came_back(searches_end: bool, script: impl AsyncFn(&Sim) -> bool + Copy + 'static) {
    thread_local!(static HOLLOW: Cell<u32> = const { Cell::new(0) });
    HOLLOW.set(0);
    for disk in 0..3 {
        unsettled_case(&[BRIEF, Shape { remote_copies: 1, ..BRIEF }, BRIEF], async move |sim| {
            let disks = disks_from_before_a_wipe(sim).await;
            sim.world().lose(move |from, _, it| {
                !searches_end && from.site.0 == 2 && matches!(it, Message::Sweep(Sweep::Refill { .. }))
            });
            restore(sim, disks.into_iter().skip(disk).take(1).collect());
            sim.sleep(AGES).await;
            sim.declare_lost(&sim.status_of(SiteId(1)).await.unwrap()).await;
            sim.sleep(SOON).await;
            let is_hollow = script(sim).await;
            HOLLOW.set(HOLLOW.get() + u32::from(is_hollow));
        });
    }
    assert!(HOLLOW.get() > 0, "every disk with the rename had its bytes too");
}

async fn flush_a_write(sim: &Sim) -> plait_client::Result<()> {
    let writer = open(sim, HOME).await;
    writer.put("later", "data").await.unwrap();
    writer.flush(AGES).await
}

#[test]
fn a_holder_that_cannot_ask_every_site_takes_anothers_word_that_bytes_are_gone() {
    after_a_rename_came_back(true, async |sim| {
        let is_gone = sim.status_of(HOME.site).await.unwrap().gone_bytes > 0;
        sim.world().destroy_site(SiteId(2));
        wipe(sim, 1);
        sim.sleep(AGES).await;
        flush_a_write(sim).await.unwrap();
        is_gone
    });
}

#[test]
fn bytes_that_only_a_silent_site_may_have_hold_up_flushes_until_it_is_retired() {
    after_a_rename_came_back(false, async |sim| {
        sim.world().destroy_site(SiteId(2));
        sim.sleep(AGES).await;
        let is_held_up = flush_a_write(sim).await.is_err();
        sim.retire(SiteId(2)).await;
        sim.sleep(AGES).await;
        flush_a_write(sim).await.unwrap();
        is_held_up
    });
}

#[test]
fn a_rename_that_a_wiped_site_gets_back_from_one_disk_shows_everywhere_with_the_bytes_from_that_disk() {
    case(&[BRIEF, BRIEF], async |sim| {
        let disks = disks_from_before_a_wipe(sim).await;
        // The site keeps the first site's lanes on its second and third nodes.
        restore(sim, disks.into_iter().skip(1).take(1).collect());
        the_rename_is_back(sim).await;
    });
}

async fn the_rename_is_back(sim: &Sim) {
    sim.sleep(AGES).await;
    floor_passes(sim, HOME).await;
    for reader in [HOME, node(1, 1)] {
        assert_eq!(read(sim, reader, "g").await.unwrap(), "bytes");
    }
}

#[test]
fn so_does_one_that_it_gets_back_with_all_its_disks_while_it_is_cut_off() {
    case(&[BRIEF, BRIEF], async |sim| {
        let disks = disks_from_before_a_wipe(sim).await;
        let apart = sim.world().isolate(SiteId(1));
        restore(sim, disks);
        sim.sleep(AGES).await;
        cut_power(sim, &[node(1, 0)]);
        sim.sleep(SOON).await;
        sim.world().heal(apart);
        the_rename_is_back(sim).await;
    });
}

#[test]
fn and_one_that_repair_is_writing_to_another_disk_when_the_site_hears_the_others() {
    case(&[BRIEF, BRIEF], async |sim| {
        let (mut disks, emptied) = (disks_from_before_a_wipe(sim).await, node(1, 1));
        disks.retain(|&(node, _)| node != emptied);
        let apart = sim.world().isolate(SiteId(1));
        restart_with(sim, emptied, None);
        sim.world().change(emptied, |it| it.sync_per_kb = ms(15_000));
        restore(sim, disks);
        sim.sleep(SOON).await;
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        sim.world().change(emptied, |it| it.sync_per_kb = ms(0));
        the_rename_is_back(sim).await;
    });
}

#[test]
fn a_wiped_site_that_restarts_while_it_catches_up_keeps_a_rename_that_it_confirmed() {
    unsettled_case(&[BRIEF, BRIEF], async |sim| {
        publish(sim, HOME, "f", "bytes").await;
        floor_passes(sim, HOME).await;
        let apart = sim.world().isolate(SiteId(1));
        let (renamer, other) = (open(sim, HOME).await, open(sim, node(0, 1)).await);
        renamer.rename("f", "g").await.unwrap();
        other.put("other", "data").await.unwrap();
        let slow = other.session.token().await.unwrap().position.unwrap().lane;
        stop_shipping(sim, move |lane| lane == slow);
        wipe(sim, 1);
        sim.world().heal(apart);
        renamer.flush(SOON).await.unwrap();
        sim.sleep(ms(500)).await;
        sim.world().destroy_site(SiteId(0));
        cut_power(sim, &[0, 1, 2].map(|number| node(1, number)));
        sim.sleep(AGES).await;
        sim.vouch(SiteId(1)).await;
        assert_eq!(sim.status_of(SiteId(1)).await.unwrap().missing, []);
        assert_eq!(read(sim, node(1, 0), "g").await.unwrap(), "bytes");
    });
}

/// A session that has renamed an old file "f" to "g" while the first site is cut off, and that fault. The lane
/// of the rename is finished, and reaches no site but the second.
async fn unshipped_rename(sim: &Sim) -> (Client, [u64; 2]) {
    publish(sim, HOME, "f", "bytes").await;
    floor_passes(sim, HOME).await;
    let (renamer, apart) = (open(sim, HOME).await, sim.world().isolate(SiteId(0)));
    sim.world().lose(|_, to, it| to.site == SiteId(2) && matches!(it, Message::Shipped { .. }));
    renamer.rename("f", "g").await.unwrap();
    cut_power(sim, &[HOME]);
    (renamer, apart)
}

/// Destroys the first site as soon as the flush returns. `faults` end then, or once it has failed.
async fn flushed_rename_outlives_its_site(sim: &Sim, renamer: &Client, faults: &[u64]) {
    if renamer.flush(SOON).await.is_err() {
        sim.world().heal(faults.to_vec());
        renamer.flush(AGES).await.unwrap();
    }
    sim.world().destroy_site(SiteId(0));
    sim.world().heal(faults.to_vec());
    rename_is_at_the_second_site(sim).await;
}

async fn rename_is_at_the_second_site(sim: &Sim) {
    sim.sleep(SOON).await;
    cut_power(sim, &[0, 1, 2].map(|number| node(1, number)));
    sim.sleep(AGES).await;
    sim.vouch(SiteId(1)).await;
    assert_eq!(sim.status_of(SiteId(1)).await.unwrap().missing, []);
    assert_eq!(read(sim, node(1, 0), "g").await.unwrap(), "bytes");
}

/// No site hears another's floor.
fn lose_accounts(sim: &Sim) -> u64 {
    sim.world().lose(|_, _, it| matches!(it, Message::Errand { errand: Errand::Floor(_), .. }))
}

#[test]
fn a_flushed_rename_outlives_its_site_at_one_that_has_yet_to_hear_of_the_floor() {
    unsettled_case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        let disks = back_up(sim, 1);
        let (renamer, apart) = unshipped_rename(sim).await;
        let unheard = lose_accounts(sim);
        restore(sim, disks);
        sim.sleep(SOON).await;
        sim.world().heal(apart);
        flushed_rename_outlives_its_site(sim, &renamer, &[unheard]).await;
    });
}

#[test]
fn and_at_one_that_has_heard_it_from_a_site_that_restarted() {
    unsettled_case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        let disks = back_up(sim, 1);
        let (renamer, apart) = unshipped_rename(sim).await;
        let silent = sim.world().isolate(SiteId(2));
        cut_power(sim, &[0, 1, 2].map(|number| node(0, number)));
        restore(sim, disks);
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        flushed_rename_outlives_its_site(sim, &renamer, &silent).await;
    });
}

#[test]
fn and_at_one_that_hears_it_from_neither_of_the_others() {
    unsettled_case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        let disks = back_up(sim, 1);
        let (renamer, apart) = unshipped_rename(sim).await;
        let [to, from] = sim.world().isolate(SiteId(2));
        let unheard = lose_accounts(sim);
        cut_power(sim, &[0, 1, 2].map(|number| node(0, number)));
        restore(sim, disks);
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        flushed_rename_outlives_its_site(sim, &renamer, &[to, from, unheard]).await;
    });
}

#[test]
fn and_on_empty_disks_that_lose_power_before_they_have_heard_of_the_floor() {
    unsettled_case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        let (renamer, apart) = unshipped_rename(sim).await;
        let unheard = sim.world().lose(|_, to, it| {
            to.site == SiteId(1)
                && matches!(it, Message::ToVoter(ToVoter::Survey(_) | ToVoter::Revise { .. }))
        });
        wipe(sim, 1);
        sim.world().heal(apart);
        if renamer.flush(SOON).await.is_err() {
            sim.world().heal([unheard]);
            renamer.flush(AGES).await.unwrap();
        }
        sim.world().destroy_site(SiteId(0));
        cut_power(sim, &[0, 1, 2].map(|number| node(1, number)));
        sim.world().heal([unheard]);
        rename_is_at_the_second_site(sim).await;
    });
}

#[test]
fn and_at_a_site_with_a_majority_of_old_disks_whose_newer_one_returns_in_a_restart() {
    unsettled_case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        let mut disks = back_up(sim, 1);
        let (newer, _) = disks.pop().unwrap();
        let (renamer, apart) = unshipped_rename(sim).await;
        sim.world().end_process(newer, Crash::Kill);
        restore(sim, disks);
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        renamer.flush(SOON).await.unwrap();
        sim.world().destroy_site(SiteId(0));
        cut_power(sim, &[0, 1, 2].map(|number| node(1, number)));
        rename_is_at_the_second_site(sim).await;
    });
}

#[test]
fn two_sites_that_have_merely_restarted_flush_a_rename_without_the_third() {
    unsettled_case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        let (renamer, apart) = unshipped_rename(sim).await;
        sim.world().destroy_site(SiteId(2));
        cut_power(sim, &[0, 1, 2].map(|number| [node(0, number), node(1, number)]).concat());
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        renamer.flush(SOON).await.unwrap();
        sim.world().destroy_site(SiteId(0));
        rename_is_at_the_second_site(sim).await;
    });
}
