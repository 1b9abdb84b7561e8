//! A restored site borrows what the others have freed.

use super::*;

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
        assert!(!status.caught_up && !status.missing.is_empty() && status.gone_bytes > 0, "{status:?}");
        sim.declare_lost(&status).await;
        sim.sleep(SOON).await;
        assert!(sim.status_of(SiteId(0)).await.unwrap().caught_up);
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

/// With this window the nodes are surveyed only every 5 s.
#[test]
fn a_site_that_was_wrongly_vouched_for_gives_no_more_views_once_it_hears_the_prepared_floor() {
    for pause in [0, 1700, 3400] {
        case(&[Shape { retention: ms(80_000), ..THREE }; 2], async move |sim| {
            publish(sim, node(0, 0), "f", "v1").await;
            sim.sleep(SOON).await;
            let disks = back_up(sim, 1);
            publish(sim, node(0, 0), "f", "v2").await;
            sim.sleep(ms(110_000)).await;
            let apart = sim.world().isolate(SiteId(1));
            restore(sim, disks);
            sim.sleep(SOON).await;
            assert!(sim.vouch(SiteId(1)).await);
            let mut readers = Vec::new();
            for number in 0..3 {
                readers.push(open(sim, node(1, number)).await);
                assert_eq!(text(&readers[usize::from(number)], "f").await.unwrap(), "v1");
            }
            sim.sleep(ms(pause)).await;
            let backlog = stop_pulling(sim, |_| true);
            sim.world().heal(apart);
            sim.sleep(ms(1500)).await;
            for reader in &readers {
                assert!(sim.within(ms(100), reader.session.view()).await.is_none(), "a view below the bar");
            }
            sim.world().heal([backlog]);
        });
    }
}

#[test]
fn new_writes_sort_above_a_floor_whose_own_writes_are_lost() {
    case(&[BRIEF, BRIEF], async |sim| {
        publish(sim, HOME, "first", "").await;
        sim.sleep(SOON).await;
        let disks = back_up(sim, 0);
        set_clocks(sim, 1, 3);
        sim.sleep(SOON).await;
        publish(sim, node(1, 0), "ahead", "").await;
        sim.sleep(AGES).await;
        let floor = sim.world().node(HOME).unwrap().retained().floor.time;
        stop_shipping(sim, |_| true);
        restore(sim, disks);
        sim.sleep(SOON).await;
        sim.world().destroy_site(SiteId(1));
        sim.settle().await;
        let queued = open(sim, HOME).await.start("new", append("")).await.unwrap();
        assert!(queued.key().time > floor, "a rename with this stamp would pass for late");
        queued.acknowledged().await.unwrap();
    });
}

#[test]
fn a_write_waits_for_a_cause_that_only_its_nodes_dropped_cut_had() {
    unsettled_case(&[BRIEF], async |sim| {
        let disks = back_up(sim, 0);
        let client = open(&sim.with_timeout(AGES * 5), HOME).await;
        client.put("cause", "data").await.unwrap();
        client.session.publish().await.unwrap();
        sim.sleep(ms(50)).await;
        let lane = client.session.token().await.unwrap().position.unwrap().lane;
        let newer = sim.world().back_up(HOME);
        restore(sim, disks);
        sim.world().end_process(HOME, Crash::Kill);
        sim.sleep(AGES).await;
        publish(sim, node(0, 1), "other", "data").await;
        floor_passes(sim, node(0, 1)).await;

        // The node seals the write before any round has made it drop its cut.
        let uncut = sim.world().lose(|from, to, it| {
            (from == HOME) != (to == HOME) && matches!(it, Message::ToVoter(_) | Message::ToCutter(_))
        });
        sim.world().lose(move |_, _, it| {
            matches!(it, Message::Copy { run, .. } | Message::Shipped { run, .. } if run.lane == lane)
        });
        restart_with(sim, HOME, Some(newer));
        sim.sleep(ms(1200)).await;
        client.put("effect", "data").await.unwrap();
        assert_eq!(client.home(), Some(HOME));
        sim.world().heal([uncut]);
        sim.sleep(SOON).await;
        assert_eq!(read(sim, node(0, 1), "effect").await, read(sim, node(0, 1), "cause").await);
    });
}
