//! A wiped site gets a rename back, with its bytes or without.

use super::*;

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

fn restore_beside_empty_disks(sim: &Sim, disks: Vec<(NodeId, Disk)>, disk: usize) {
    wipe(sim, 1);
    restore(sim, disks.into_iter().skip(disk).take(1).collect());
}

/// The site is cut off and vouched for beside an absent node, which may have what its other disks lack. So it publishes all
/// that their cut has. That node then gets an empty disk.
async fn vouch_without_one_old_disk(sim: &Sim, mut disks: Vec<(NodeId, Disk)>, disk: usize) {
    let apart = sim.world().isolate(SiteId(1));
    let (absent, _) = disks.remove(disk);
    sim.world().replace_disk(absent, None);
    restore(sim, disks);
    sim.sleep(SOON).await;
    assert!(sim.vouch(SiteId(1)).await);
    sim.world().start(absent);
    sim.world().heal(apart);
}

/// The disk comes back to a site that runs, or else with a power cut, after which its node is the cutter or is not.
#[test]
fn one_old_disk_brings_no_rename_over_a_file_without_its_bytes() {
    thread_local!(static HELD: Cell<u32> = const { Cell::new(0) });
    for (disk, has_power) in (0..3).flat_map(|disk| [(disk, true), (disk, false)]) {
        case(&[BRIEF, Shape { remote_copies: 1, ..BRIEF }], async move |sim| {
            let disks = disks_from_before_a_wipe(sim).await;
            restore(sim, disks.into_iter().skip(disk).take(1).collect());
            if !has_power {
                cut_power(sim, &[0, 1, 2].map(|number| node(1, number)));
            }
            sim.sleep(AGES).await;
            let g = read(sim, HOME, "g").await.unwrap();
            assert_eq!(read(sim, node(1, disk as _), "g").await.unwrap(), g);
            let status = sim.status_of(SiteId(1)).await.unwrap();
            HELD.set(HELD.get() + u32::from(g == "good" && !status.held_back.is_empty()));
            flush_a_write(sim).await.unwrap();
            sim.declare_lost(&status).await;
            sim.sleep(SOON).await;
            assert_eq!(read(sim, node(1, 1), "g").await.unwrap(), g);
        });
    }
    assert!(HELD.get() > 0, "every disk with the rename had its bytes too");
}

/// No other disk has a later cut, so only the first site can tell that this one is superseded. It may be out of reach at first.
#[test]
fn nor_does_an_old_disk_beside_empty_ones() {
    for (disk, is_cut_off) in (0..3).flat_map(|disk| [(disk, false), (disk, true)]) {
        case(&[BRIEF, Shape { remote_copies: 1, ..BRIEF }], async move |sim| {
            let disks = disks_from_before_a_wipe(sim).await;
            let apart = is_cut_off.then(|| sim.world().isolate(SiteId(1)));
            restore_beside_empty_disks(sim, disks, disk);
            if let Some(apart) = apart {
                sim.sleep(SOON).await;
                cut_power(sim, &[0, 1, 2].map(|number| node(1, number)));
                sim.sleep(SOON).await;
                sim.world().heal(apart);
            }
            sim.sleep(AGES).await;
            let g = read(sim, node(1, 1), "g").await.unwrap();
            assert!(g == "good" || g == "bytes", "{g:?}");
            assert_eq!(read(sim, HOME, "g").await.unwrap(), g);
        });
    }
}

#[test]
fn a_published_rename_that_comes_back_without_its_bytes_is_reported_and_holds_no_floor() {
    thread_local!(static GONE: Cell<u32> = const { Cell::new(0) });
    for disk in 0..3 {
        case(&[BRIEF, Shape { remote_copies: 1, ..BRIEF }], async move |sim| {
            let disks = disks_from_before_a_wipe(sim).await;
            vouch_without_one_old_disk(sim, disks, disk).await;
            sim.sleep(AGES).await;
            // One of the disks has only the cut.
            sim.declare_lost(&sim.status_of(SiteId(1)).await.unwrap()).await;
            sim.sleep(SOON).await;
            let outcome = async |reader| {
                let g = read(sim, reader, "g").await.unwrap();
                let is_gone = sim.status_of(reader.site).await.unwrap().gone_bytes > 0;
                assert!(!is_gone || g == "good", "{g:?}");
                (g, is_gone)
            };
            let g = outcome(HOME).await;
            assert_eq!(outcome(node(1, 1)).await, g);
            GONE.set(GONE.get() + u32::from(g.1));
            publish(sim, node(1, 1), "g", "again").await;
            space_is_freed(sim, node(1, 1)).await;
            assert_eq!(outcome(HOME).await, ("again".into(), false));
        });
    }
    assert!(GONE.get() > 0, "every disk with the rename had its bytes too");
}

/// Runs `script` on three sites, after such a rename has come back to the second without each disk in turn. It says
/// whether that left the rename without its bytes, which at least one must.
fn after_a_rename_came_back(searches_end: bool, script: impl AsyncFn(&Sim) -> bool + Copy + 'static) {
    thread_local!(static METADATA_ONLY: Cell<u32> = const { Cell::new(0) });
    METADATA_ONLY.set(0);
    for disk in 0..3 {
        unsettled_case(&[BRIEF, Shape { remote_copies: 1, ..BRIEF }, BRIEF], async move |sim| {
            let disks = disks_from_before_a_wipe(sim).await;
            sim.world().lose(move |from, _, it| {
                !searches_end && from.site.0 == 2 && matches!(it, Message::Sweep(Sweep::Refill { .. }))
            });
            vouch_without_one_old_disk(sim, disks, disk).await;
            sim.sleep(AGES).await;
            sim.declare_lost(&sim.status_of(SiteId(1)).await.unwrap()).await;
            sim.sleep(SOON).await;
            let is_metadata_only = script(sim).await;
            METADATA_ONLY.set(METADATA_ONLY.get() + u32::from(is_metadata_only));
        });
    }
    assert!(METADATA_ONLY.get() > 0, "every disk with the rename had its bytes too");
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
fn bytes_that_only_a_silent_site_may_have_hold_up_flushes_until_they_are_declared_lost() {
    after_a_rename_came_back(false, async |sim| {
        sim.world().destroy_site(SiteId(2));
        sim.sleep(AGES).await;
        let is_held_up = flush_a_write(sim).await.is_err();
        sim.retire(SiteId(2)).await;
        sim.sleep(AGES).await;
        assert_eq!(flush_a_write(sim).await.is_err(), is_held_up, "the cut shows bytes that no site has");
        sim.declare_lost(&sim.status_of(HOME.site).await.unwrap()).await;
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
        sim.sleep(ms(2000)).await;
        sim.vouch(SiteId(1)).await;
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
