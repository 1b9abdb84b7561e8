//! An operator vouches for a site that is cut off, and whose disks may be old.

use plait_sim::{Fullness, users};

use super::*;
use crate::access::revocation;
use crate::restarts::restart_site;

const FAR: NodeId = node(1, 0);

/// The second site's disks, which have the record of "f" without its bytes, and all of "g".
async fn disks_with_a_metadata_only_file(sim: &Sim) -> Vec<(NodeId, Disk)> {
    let writer = open(sim, HOME).await;
    writer.put("g", "good").await.unwrap();
    writer.flush(SOON).await.unwrap();
    fill(sim, FAR.site.0, Fullness::Small);
    sim.sleep(SOON).await;
    writer.put("f", "bytes").await.unwrap();
    writer.session.close().await.unwrap();
    sees(sim, &open(sim, FAR).await, "f", "bytes").await;
    back_up(sim, FAR.site.0)
}

/// Restarts the second site on `disks` while it is cut off, vouches for it, and renames "f" over "g" there.
async fn rename_while_apart(sim: &Sim, disks: Vec<(NodeId, Disk)>) -> Vec<u64> {
    let apart = sim.world().isolate(FAR.site);
    restore(sim, disks);
    fill(sim, FAR.site.0, Fullness::Roomy);
    sim.sleep(SOON).await;
    assert!(sim.vouch(FAR.site).await);
    let renamer = open(sim, FAR).await;
    renamer.rename("f", "g").await.unwrap();
    renamer.kill();
    sim.sleep(SOON).await;
    apart.into()
}

async fn rename_after_vouching(sim: &Sim, disks: Vec<(NodeId, Disk)>) {
    let apart = rename_while_apart(sim, disks).await;
    sim.world().heal(apart);
    sim.sleep(AGES).await;
}

#[test]
fn a_vouched_site_publishes_no_rename_of_freed_bytes() {
    case(&[BRIEF, BRIEF], async |sim| {
        let disks = disks_with_a_metadata_only_file(sim).await;
        delete(sim, HOME, "f").await;
        space_is_freed(sim, HOME).await;
        rename_after_vouching(sim, disks).await;
        for reader in [HOME, FAR] {
            assert_eq!(read(sim, reader, "g").await.unwrap(), "good");
        }
        let status = sim.status_of(FAR.site).await.unwrap();
        assert!(status.held_back.iter().any(|log| !log.lacks.is_empty()), "{status:?}");
    });
}

#[test]
fn a_session_goes_on_at_a_full_site_that_loses_power_and_is_rightly_vouched_for() {
    case(&[BRIEF, BRIEF], async |sim| {
        disks_with_a_metadata_only_file(sim).await;
        let client = open(sim, FAR).await;
        let apart = sim.world().isolate(FAR.site);
        // No other site hears of the cut that it reads last.
        let unheard = sim.world().lose(|from, to, _| from.site != to.site);
        delete(sim, FAR, "g").await;
        client.refresh().await.unwrap();
        assert_eq!(text(&client, "g").await, None);
        cut_power(sim, &[0, 1, 2].map(|number| node(FAR.site.0, number)));
        sim.sleep(SOON).await;
        assert!(sim.vouch(FAR.site).await);
        sim.sleep(SOON).await;
        sim.world().heal(apart.into_iter().chain([unheard]));
        fill(sim, FAR.site.0, Fullness::Roomy);
        assert_eq!(text(&client, "f").await.unwrap(), "bytes");
    });
}

/// A site that is added then knows no more of what was freed.
#[test]
fn nor_once_the_site_that_freed_them_is_retired_unheard() {
    for has_successor in [false, true] {
        case(&[BRIEF, BRIEF], async move |sim| {
            let disks = disks_with_a_metadata_only_file(sim).await;
            delete(sim, HOME, "f").await;
            space_is_freed(sim, HOME).await;
            rename_while_apart(sim, disks).await;
            sim.world().destroy_site(HOME.site);
            if has_successor {
                sim.add_site(BRIEF).await;
                sim.sleep(AGES).await;
            }
            sim.retire(HOME.site).await;
            sim.sleep(AGES).await;
            restart_site(sim, FAR.site);
            sim.sleep(AGES).await;
            let status = sim.status_of(FAR.site).await.unwrap();
            assert!(status.held_back.iter().any(|log| !log.lacks.is_empty()), "{status:?}");
            assert_eq!(read(sim, FAR, "g").await.unwrap(), "good");
        });
    }
}

#[test]
fn its_rename_of_bytes_that_another_site_has_shows_once_that_is_heard() {
    case(&[BRIEF, BRIEF], async |sim| {
        rename_after_vouching(sim, disks_with_a_metadata_only_file(sim).await).await;
        for reader in [HOME, FAR] {
            assert_eq!(read(sim, reader, "g").await.unwrap(), "bytes");
        }
    });
}

/// Two nodes are restored and publish a put of a user whose revocation they have forgotten. The third keeps its disk.
#[test]
fn a_vouched_cut_outlasts_a_disk_from_before_the_restore() {
    for absent in 0..3 {
        case(&[BRIEF, BRIEF], async move |sim| {
            let mut disks = back_up(sim, HOME.site.0);
            let (absent, _) = disks.remove(absent);
            let home = disks[0].0;
            assert!(sim.amend(HOME, &revocation()).await);
            publish(sim, FAR, "moves the bar", "").await;
            sees(sim, &open(sim, HOME).await, "moves the bar", "").await;
            floor_passes(sim, HOME).await;

            let apart = sim.world().isolate(HOME.site);
            sim.world().end_process(absent, Crash::PowerLoss);
            restore(sim, disks);
            let kim = sim.open_as(home, users::limited("kim".into()), None, false).await.unwrap();
            kim.put("unchecked", "shown").await.unwrap();
            kim.kill();
            sim.sleep(SOON).await;
            while !sim.vouch(HOME.site).await {}
            publish(sim, home, "plain", "shown").await;
            assert_eq!(read(sim, home, "unchecked").await.unwrap(), "shown");

            restart_site(sim, HOME.site);
            sim.sleep(SOON).await;
            sim.world().heal(apart);
            for path in ["plain", "unchecked"] {
                assert_eq!(read(sim, home, path).await.as_deref(), Some("shown"), "{path}");
            }
        });
    }
}

/// The disk that was not restored has the later floor, so the cut with the rename counts as superseded.
#[test]
fn a_published_rename_shows_at_once_when_the_disk_that_was_not_restored_returns() {
    rename_beside_an_absent_newer_disk(true);
}

#[test]
fn so_it_does_if_no_other_site_has_heard_that_it_was_published() {
    rename_beside_an_absent_newer_disk(false);
}

fn rename_beside_an_absent_newer_disk(is_heard_of: bool) {
    case(&[BRIEF, BRIEF], async move |sim| {
        publish(sim, HOME, "f", "bytes").await;
        let mut disks = back_up(sim, 0);
        let (newer, _) = disks.pop().unwrap();
        publish(sim, newer, "other", "bytes").await;
        delete(sim, newer, "other").await;
        floor_passes(sim, HOME).await;
        sim.sleep(AGES).await;
        let apart = sim.world().isolate(HOME.site);
        let unheard = sim.world().lose(move |from, to, _| !is_heard_of && from.site != to.site);
        sim.world().end_process(newer, Crash::Kill);
        restore(sim, disks);
        sim.sleep(SOON).await;
        assert!(sim.vouch(HOME.site).await);
        let client = open(sim, HOME).await;
        client.rename("f", "g").await.unwrap();
        client.session.close().await.unwrap();
        sim.sleep(SOON).await;
        sim.world().end_process(node(0, 1), Crash::Kill);
        cut_power(sim, &[HOME, newer]);
        sim.world().heal([unheard]);
        let unshipped = stop_shipping(sim, |_| true);
        sim.world().heal(apart);
        assert_eq!(read(sim, HOME, "g").await.as_deref(), Some("bytes"));
        sim.world().heal([unshipped]);
    });
}
