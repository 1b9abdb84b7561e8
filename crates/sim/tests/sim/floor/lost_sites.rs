//! Renames whose site is retired or wiped before the others have them.

use super::*;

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

/// The second site's rename is only in a primary's memory at the first, and its author has been removed.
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

#[test]
fn the_last_site_shows_a_snapshot_and_what_follows_while_the_only_holder_of_some_bytes_is_down() {
    for number in 0..3 {
        case(&[Shape { remote_copies: 1, ..THREE }, THREE], async move |sim| {
            let writer = open(sim, node(1, 0)).await;
            writer.put("f", "bytes").await.unwrap();
            writer.flush(SOON).await.unwrap();
            sim.world().destroy_site(SiteId(1));
            sim.retire(SiteId(1)).await;
            crate::restarts::restart_site(sim, SiteId(0));
            sim.sleep(SOON).await;
            sim.world().end_process(node(0, number), plait_sim::Crash::PowerLoss);
            sim.sleep(ms(1000)).await;
            let home = node(0, (number + 1) % 3);
            let client = open(sim, home).await;
            client.session.create_snapshot("s").await.unwrap();
            client.put("g", "later").await.unwrap();
            sees(sim, &open(sim, home).await, "g", "later").await;
        });
    }
}

#[test]
fn a_write_that_only_a_lost_sites_unshipped_put_would_void_is_freed() {
    unsettled_case(&[BRIEF, BRIEF], async |sim| {
        let writer = open(sim, node(0, 0)).await;
        let put = writer.start("f", Effect::Put("first".into())).await.unwrap();
        let born = put.key();
        put.acknowledged().await.unwrap();
        stop_shipping(sim, |lane| lane.author().site != SiteId(0));
        publish(sim, node(1, 0), "f", "unshipped").await;
        let early = sim.open_early(node(0, 0)).await.unwrap();
        sees(sim, &early, "f", "unshipped").await;
        writer.write("f", Effect::ToFile(born, append("more").into())).await.unwrap();
        [writer, early].iter().for_each(Client::kill);
        sim.world().destroy_site(SiteId(1));
        sim.settle().await;
        plait_sim::random::deletes_free_everything(sim).await;
    });
}
