//! Views, cuts and staged data, within the window and past it.

use super::*;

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
        // The session's cut leaves out this lane.
        floor_passes(sim, node(0, 0)).await;
        let client = open(sim, node(0, 0)).await;
        let (view, mut watcher) = (client.session.view().await.unwrap(), client.watch(""));
        watcher.step(ms(10)).await.unwrap();
        client.stop_for(ms(5000));
        delete(sim, node(0, 1), "f").await;
        // Its node could otherwise still tell which cut that is short for.
        floor_passes(sim, node(0, 0)).await;
        assert!(is_expired(text_at(&view, "f").await));
        assert!(is_expired(watcher.step(ms(10)).await));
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
fn a_rename_whose_look_up_outlasts_the_window_goes_through() {
    for home in 0..5 {
        case(&[Shape { nodes: 5, shards: 1, ..BRIEF }], async move |sim| {
            publish(sim, node(0, 0), "dir/f", "v1").await;
            floor_passes(sim, node(0, 0)).await;
            let (renamer, writer) = (open(sim, node(0, home)).await, open(sim, node(0, 1)).await);
            // A floor would end the read, and have it begin again.
            sim.world().lose(|_, _, it| matches!(it, Message::ToVoter(ToVoter::Revise { .. })));
            let slow = sim.world().lose(|_, _, it| matches!(it, Message::Answered { .. }));
            let meanwhile = async {
                sim.sleep(ms(20)).await;
                writer.put("other", "bytes").await.unwrap();
                sim.sleep(ms(900)).await;
                sim.world().heal([slow]);
            };
            join(renamer.rename("dir/f", "g"), meanwhile).await.0.unwrap();
        });
    }
}

#[test]
fn so_does_an_early_one_whose_view_is_ahead_of_its_site() {
    for home in 2..5 {
        case(&[Shape { nodes: 5, shards: 1, ..BRIEF }, BRIEF], async move |sim| {
            let renamer = sim.open_early(node(0, home)).await.unwrap();
            publish(sim, node(1, 0), "f", "v1").await;
            floor_passes(sim, node(1, 0)).await;
            let backlog = stop_pulling(sim, |_| true);
            publish(sim, node(1, 0), "ahead", "bytes").await;
            sees(sim, &renamer, "ahead", "bytes").await;
            sim.world().lose(|_, _, it| matches!(it, Message::ToVoter(ToVoter::Revise { .. })));
            let slow = sim.world().lose(|_, _, it| matches!(it, Message::Answered { .. }));
            let meanwhile = async {
                sim.sleep(ms(20)).await;
                sim.world().heal([backlog]);
                sim.sleep(ms(1800)).await;
                sim.world().heal([slow]);
            };
            join(renamer.rename("f", "g"), meanwhile).await.0.unwrap();
        });
    }
}

#[test]
fn a_run_of_short_sessions_at_one_cut_does_not_hold_the_floor() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "v1").await;
        let cut = present(sim, node(0, 0)).await;
        publish(sim, node(0, 0), "f", "v2").await;
        let began = sim.now();
        loop {
            let client = open(sim, node(0, 0)).await;
            let Ok(_view) = client.session.view_at(cut.clone(), SOON).await else { break };
            sim.sleep(ms(45)).await;
            client.session.abort();
            sim.sleep(ms(1000)).await;
            assert!(sim.now() < began + AGES, "progress: the cut never expires");
        }
    });
}

#[test]
fn the_longest_window_holds_through_restarts_of_the_others() {
    case(&[Shape { nodes: 5, ..BRIEF }], async |sim| {
        let restart = async |number, retention| {
            sim.world().end_process(node(0, number), Crash::Kill);
            sim.world().retention = retention;
            sim.world().start(node(0, number));
            sim.sleep(ms(3000)).await;
        };
        restart(4, ms(600_000)).await;
        publish(sim, node(0, 0), "f", "v1").await;
        sim.world().end_process(node(0, 4), Crash::Kill);
        for number in 0..4 {
            restart(number, BRIEF.retention).await;
        }
        let holds = floor_is_held(sim, node(0, 0)).await;
        assert_eq!(holds.iter().filter(|it| **it == ("s0-4".into(), HoldCause::LongerWindow)).count(), 1);
        restart(4, BRIEF.retention).await;
        floor_passes(sim, node(0, 0)).await;
    });
}

#[test]
fn a_view_that_closely_follows_another_outlasts_a_stop_within_the_term() {
    case(&[Shape { retention: ms(3000), ..THREE }], async |sim| {
        publish(sim, node(0, 0), "f", "v1").await;
        sim.sleep(ms(13_000)).await;
        let client = open(sim, node(0, 0)).await;
        let first = client.session.view().await.unwrap();
        sim.sleep(ms(100)).await;
        drop(first);
        sim.sleep(ms(100)).await;
        let view = client.session.view().await.unwrap();
        sim.sleep(ms(100)).await;
        client.stop_for(ms(11_000));
        delete(sim, node(0, 1), "f").await;
        sim.sleep(ms(11_000)).await;
        assert_eq!(text_at(&view, "f").await.unwrap(), "v1");
    });
}
