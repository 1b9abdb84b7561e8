//! Sites that start below the prepared floor.

use super::*;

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
fn a_site_that_was_emptied_while_cut_off_has_the_prepared_floor_before_any_old_file() {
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
            Message::CutterCall { cutter_call: CutterCall::Floor(_), .. }
            | Message::ToVoter(ToVoter::Survey(_)) => true,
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
        let has_prepared_floor = !sim.world().node(node(1, 0)).unwrap().prepared_floor().lanes.is_empty();
        assert!(!has_prepared_floor || !(status.caught_up || status.missing.is_empty()), "{status:?}");
        sim.declare_lost(&status).await;
        assert_eq!(read(sim, node(1, 0), "f").await, None);
        publish(sim, node(1, 0), "g", "new").await;
        floor_passes(sim, node(1, 0)).await;
    });
}

#[test]
fn a_new_site_whose_source_is_destroyed_lists_what_it_lacks_of_the_prepared_floor() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "bytes").await;
        floor_passes(sim, node(0, 0)).await;
        stop_pulling(sim, |_| true);
        sim.add_site(BRIEF).await;
        assert!(
            sim.comes_true(SOON, |world| !world.node(node(1, 0)).unwrap().prepared_floor().lanes.is_empty())
                .await
        );
        sim.world().destroy_site(SiteId(0));
        sim.retire(SiteId(0)).await;
        sim.sleep(SOON).await;
        let status = sim.status_of(SiteId(1)).await.unwrap();
        assert!(!status.caught_up && !status.missing.is_empty() && status.floor.unreached, "{status:?}");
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
