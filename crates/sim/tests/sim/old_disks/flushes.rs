//! Flushed renames at sites that have not heard of the floor.

use super::*;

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

/// No site hears another's floor.
fn lose_accounts(sim: &Sim) -> u64 {
    sim.world().lose(|_, _, it| matches!(it, Message::CutterCall { cutter_call: CutterCall::Floor(_), .. }))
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
