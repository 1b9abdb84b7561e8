//! The floor beside silent machines and full sites.

use super::*;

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
        assert!(sim.status_of(SiteId(0)).await.unwrap().caught_up);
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
fn it_takes_the_records_of_another_sites_renames_for_that_and_no_more() {
    case(&[BRIEF, BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "v1").await;
        fill(sim, 0, Fullness::Nearly);
        let brisk = open(sim, node(1, 0)).await;
        brisk.put("draft", "bytes").await.unwrap();
        brisk.rename("draft", "g").await.unwrap();
        delete(sim, node(0, 0), "f").await;
        floor_passes(sim, node(0, 0)).await;
        assert_eq!(read(sim, node(0, 0), "g").await.unwrap(), "bytes");

        sim.sleep(SOON).await;
        brisk.put("draft", "more").await.unwrap();
        brisk.rename("draft", "h").await.unwrap();
        sim.sleep(AGES).await;
        assert_eq!(read(sim, node(0, 0), "h").await, None);
    });
}
