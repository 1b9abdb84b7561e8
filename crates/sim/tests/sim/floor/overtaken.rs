//! Renames that were never acknowledged, and come after the floor has passed a write that they missed.

use plait_protocol::wire::peer::Run;

use super::*;

/// Leaves a rename of "f" with the first node, which stands still: in its socket, or on its disk alone if it `dies`.
async fn strand_a_rename(sim: &Sim, dies: bool) {
    let home = node(0, 0);
    let client = open(sim, home).await;
    let uncopied = sim.world().lose(move |from, _, it| from == home && matches!(it, Message::Copy { .. }));
    client.stop_before_writing(ms(if dies { 0 } else { 100 }));
    assert!(sim.within(ms(50), client.rename("f", "g")).await.is_none());
    sim.world().set_paused(home, true);
    sim.sleep(ms(100)).await;
    client.kill();
    if dies {
        sim.world().end_process(home, Crash::Kill);
    }
    sim.world().heal([uncopied]);
}

/// `meanwhile` runs once another session has opened "f". That one later appends, and deletes the file.
async fn overtake_a_rename(sim: &Sim, dies: bool, meanwhile: impl AsyncFnOnce()) {
    let writer = open(sim, node(0, 1)).await;
    let born = writer.session.latest().stat("f").await.unwrap().lineage.born.unwrap();
    meanwhile().await;
    strand_a_rename(sim, dies).await;
    writer.write("f", Effect::ToFile(born, Effect::Append(noise(0, 100_000).into()).into())).await.unwrap();
    writer.write("f", Effect::Delete).await.unwrap();
    writer.session.close().await.unwrap();
    sim.sleep(AGES * 2).await;
}

async fn brings_nothing_back(sim: &Sim, dies: bool, meanwhile: impl AsyncFnOnce()) {
    overtake_a_rename(sim, dies, meanwhile).await;
    for _ in 0..2 {
        sim.heal_everything();
        keep_tails(sim);
        sim.sleep(AGES).await;
        for site in [SiteId(0), SiteId(1)] {
            let status = sim.status_of(site).await.unwrap();
            assert!(status.caught_up && status.gone_bytes == 0, "{status:?}");
        }
        for home in [node(0, 2), node(1, 0)] {
            let client = open(sim, home).await;
            let files = client.list(&client.session.latest(), "", true).await.unwrap();
            assert!(files.iter().all(|file| file.path.as_bytes() == b"copy"), "{files:?}");
            client.site_token(SOON).await.unwrap();
            client.flush(AGES).await.unwrap();
        }
        sim.world().end_process(node(0, 0), Crash::Kill);
    }
}

#[test]
fn a_late_rename_of_an_empty_file_brings_back_no_freed_write() {
    for dies in [false, true] {
        case(&[BRIEF, BRIEF], async move |sim| {
            publish(sim, node(0, 1), "f", "").await;
            brings_nothing_back(sim, dies, async || ()).await;
        });
    }
}

#[test]
fn a_late_rename_whose_own_bytes_are_kept_brings_back_no_freed_write() {
    for dies in [false, true] {
        case(&[BRIEF, BRIEF], async move |sim| {
            publish(sim, node(0, 1), "f", "bytes").await;
            let copier = open(sim, node(0, 1)).await;
            copier.copy("f", "copy").await.unwrap();
            copier.session.close().await.unwrap();
            brings_nothing_back(sim, dies, async || ()).await;
        });
    }
}

/// The other site lacks those bytes, so the floor passes only what came after them.
#[test]
fn a_late_rename_whose_own_bytes_are_above_the_floor_brings_back_no_freed_write() {
    for dies in [false, true] {
        case(&[BRIEF, BRIEF], async move |sim| {
            publish(sim, node(0, 1), "f", "").await;
            let append_unshipped = async || {
                stop_shipping(sim, |lane| lane.author() == node(0, 2));
                let appender = open(sim, node(0, 2)).await;
                appender.write("f", append("bytes")).await.unwrap();
                appender.session.close().await.unwrap();
            };
            brings_nothing_back(sim, dies, append_unshipped).await;
        });
    }
}

/// The first site is lost with a later write in the rename's lane, which is declared lost. Some sites then restart.
async fn lose_the_rest_of_its_lane(sim: &Sim, restarting: &[u8]) {
    stop_shipping(sim, |lane| lane.author() == node(0, 0));
    publish(sim, node(0, 0), "unrelated", "data").await;
    let remover = open(sim, node(0, 1)).await;
    sees(sim, &remover, "unrelated", "data").await;
    remover.write("unrelated", Effect::Delete).await.unwrap();
    remover.session.close().await.unwrap();
    sim.sleep(ms(1000)).await;
    sim.world().destroy_site(SiteId(0));
    sim.retire(SiteId(0)).await;
    sim.sleep(AGES).await;
    sim.declare_lost(&sim.status_of(SiteId(1)).await.unwrap()).await;
    assert!(!sim.world().topology.lost.is_empty());
    for &site in restarting {
        (0..3).for_each(|number| sim.world().end_process(node(site, number), Crash::Kill));
    }
    sim.heal_everything();
    sim.sleep(SOON).await;
}

async fn survivors_list_no_files(sim: &Sim) {
    sim.sleep(AGES).await;
    for home in [node(1, 1), node(2, 1)] {
        let client = open(sim, home).await;
        assert_eq!(client.list(&client.session.latest(), "", true).await.unwrap(), []);
        client.flush(AGES).await.unwrap();
    }
}

/// While a view holds the floor below the rename, no disk says that it was given up.
#[test]
fn a_dropped_rename_stays_dropped_when_a_later_range_is_declared_lost() {
    for is_forgotten in [false, true] {
        case(&[BRIEF, BRIEF, BRIEF], async move |sim| {
            publish(sim, node(0, 1), "f", "").await;
            overtake_a_rename(sim, false, async || ()).await;
            let reader = open(sim, node(1, 0)).await;
            let view = Some(reader.session.view().await.unwrap()).filter(|_| is_forgotten);
            sim.heal_everything();
            sim.sleep(AGES).await;
            lose_the_rest_of_its_lane(sim, &[2]).await;
            drop(view);
            survivors_list_no_files(sim).await;
        });
    }
}

#[test]
fn a_dropped_rename_stays_dropped_when_the_batch_that_did_not_clear_it_is_declared_lost() {
    for is_forgotten in [false, true] {
        case(&[BRIEF, BRIEF, BRIEF], async move |sim| {
            publish(sim, node(0, 1), "f", "").await;
            overtake_a_rename(sim, false, async || ()).await;
            let reader = open(sim, node(1, 0)).await;
            let view = Some(reader.session.view().await.unwrap()).filter(|_| is_forgotten);
            sim.heal_everything();
            let follows =
                |run: &Run| run.verify().iter().any(|it| it.outline().decode().unwrap().chunks.is_empty());
            // The rename is shipped by itself.
            let uncopied =
                sim.world().lose(move |_, _, it| matches!(it, Message::Copy { run, .. } if follows(run)));
            sim.world().lose(move |_, _, it| {
            matches!(it, Message::Shipped { run, .. } if run.lane.author() == node(0, 0) && follows(run))
        });
            sim.sleep(ms(1000)).await;
            sim.world().heal([uncopied]);
            sim.sleep(AGES).await;
            lose_the_rest_of_its_lane(sim, if is_forgotten { &[1, 2] } else { &[2] }).await;
            drop(view);
            survivors_list_no_files(sim).await;
        });
    }
}

/// One survivor has the rename without the batch that clears it, and the other its cause. They meet after the floor has passed.
fn a_lost_sites_rename_shows(is_its_cut_heard: bool) {
    unsettled_case(&[BRIEF, BRIEF, BRIEF], async move |sim| {
        let (home, survivor) = (node(0, 0), node(1, 0));
        let clears =
            |run: &Run| run.verify().iter().any(|it| !it.outline().decode().unwrap().cleared.is_empty());
        let uncopied =
            sim.world().lose(move |_, _, it| matches!(it, Message::Copy { run, .. } if clears(run)));
        sim.world().lose(move |_, _, it| matches!(it, Message::Shipped { run, .. } if clears(run)));
        let apart = sim.world().lose(move |_, to, message| {
            let withheld = [None, Some(node(0, 1)), Some(home)][usize::from(to.site.0)];
            matches!(message, Message::Shipped { run, .. } if Some(run.lane.author()) == withheld)
        });
        publish(sim, node(0, 1), "f", "bytes").await;
        sim.world().lose(move |from, to, message| {
            let is_shipping = matches!(message, Message::Shipped { .. } | Message::Idle { .. });
            from.site == home.site && to.site != home.site && !is_shipping && !is_its_cut_heard
        });
        let renamer = open(sim, home).await;
        let clearing = async {
            sim.sleep(ms(300)).await;
            sim.world().heal([uncopied]);
        };
        join(renamer.rename("f", "g"), clearing).await.0.unwrap();
        renamer.kill();
        sim.world().destroy_site(home.site);
        sim.retire(home.site).await;
        publish(sim, survivor, "later", "data").await;
        sim.sleep(AGES).await;
        sim.world().heal([apart]);
        sees(sim, &open(sim, survivor).await, "g", "bytes").await;
        sim.settle().await;
    });
}

/// No batch follows it in its lane. While a view holds the floor below it, no disk says that it was given up.
#[test]
fn a_dropped_rename_at_the_end_of_its_lane_stays_dropped_when_its_site_is_retired() {
    for (is_forgotten, restarts) in [(false, true), (true, false), (true, true)] {
        case(&[BRIEF, BRIEF, BRIEF], async move |sim| {
            publish(sim, node(0, 1), "f", "").await;
            overtake_a_rename(sim, true, async || ()).await;
            let reader = open(sim, node(1, 0)).await;
            let view = Some(reader.session.view().await.unwrap()).filter(|_| is_forgotten);
            sim.heal_everything();
            keep_tails(sim);
            sim.sleep(AGES).await;
            assert_eq!(sim.status_of(SiteId(1)).await.unwrap().dropped.len(), 1);
            sim.world().destroy_site(SiteId(0));
            sim.retire(SiteId(0)).await;
            if restarts {
                crate::restarts::restart_site(sim, SiteId(2));
            }
            sim.sleep(AGES).await;
            drop(view);
            survivors_list_no_files(sim).await;
        });
    }
}

#[test]
fn a_dropped_rename_is_listed_until_it_is_dismissed() {
    unsettled_case(&[BRIEF, BRIEF, BRIEF], async move |sim| {
        let survivor = node(1, 0);
        publish(sim, node(0, 1), "f", "bytes").await;
        strand_a_rename(sim, true).await;
        publish(sim, survivor, "later", "data").await;
        sim.sleep(AGES * 2).await;
        sim.heal_everything();
        keep_tails(sim);
        sim.sleep(AGES).await;
        sim.world().destroy_site(SiteId(0));
        sim.retire(SiteId(0)).await;
        sim.sleep(AGES).await;
        for home in [survivor, node(2, 0)] {
            assert_eq!(read(sim, home, "f").await.as_deref(), Some("bytes"));
            assert!(crate::lost::lists_only(sim, home, "g", b"bytes").await.why.starts_with("dropped"));
        }
        publish(sim, survivor, "f", "a second run").await;
        sim.sleep(AGES * 2).await;
        let entry = crate::lost::lists_only(sim, survivor, "g", b"bytes").await;
        let freed = crate::freeing::freed(sim, 1).await;
        open(sim, survivor).await.session.dismiss(&[entry]).await.unwrap();
        sim.sleep(AGES * 2).await;
        assert!(crate::freeing::freed(sim, 1).await > freed);
    });
}

#[test]
fn a_lost_sites_acknowledged_rename_shows_without_the_batch_that_cleared_it() {
    a_lost_sites_rename_shows(true);
}

#[test]
fn a_lost_sites_rename_shows_though_no_survivor_knows_that_it_was_published() {
    a_lost_sites_rename_shows(false);
}
