//! A site that has lost all its disks, and the sessions that outlive them.

use plait_client::Error;
use plait_model::SiteId;
use plait_model::status::Waiting;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::sweep::Sweep;
use plait_sim::{node, noise};

use crate::*;

/// A session that has flushed `f` and read it, long enough ago for the other site to know the cut.
async fn veteran(sim: &Sim) -> Client {
    let client = open(sim, node(0, 0)).await;
    client.put("f", "data").await.unwrap();
    client.flush(SOON).await.unwrap();
    assert_eq!(text(&client, "f").await.unwrap(), "data");
    sim.sleep(ms(500)).await;
    client
}

/// The site waits for what it is known to have published, until an operator says otherwise.
async fn vouch(sim: &Sim) {
    sim.sleep(SOON).await;
    let operator = open(sim, node(0, 1)).await;
    assert!(matches!(operator.status().await.unwrap().waiting, Some(Waiting::ForData { .. })));
    operator.session.vouch().await.unwrap();
}

async fn ends_with(client: &Client, words: &str) {
    for result in [client.get("f").await.map(drop), client.put("later", "data").await] {
        assert!(matches!(&result, Err(Error::Ended(why)) if why.contains(words)), "{result:?}");
    }
}

#[test]
fn a_session_and_its_watch_carry_on_if_another_site_has_their_past() {
    case(&[THREE, THREE], async |sim| {
        let client = veteran(sim).await;
        let mut watcher = client.watch("");
        assert_eq!(watcher.step(SOON).await.unwrap(), 1);
        sim.sleep(ms(500)).await;
        wipe(sim, 0);
        assert_eq!(text(&client, "f").await.unwrap(), "data");
        client.put("g", "more").await.unwrap();
        client.flush(SOON).await.unwrap();
        assert_eq!(watcher.step(SOON).await.unwrap(), 1);
    });
}

#[test]
fn a_session_waits_for_as_long_as_the_other_site_is_out_of_reach() {
    case(&[THREE, THREE], async |sim| {
        let client = veteran(sim).await;
        let partition = sim.world().isolate(SiteId(0));
        wipe(sim, 0);
        for _ in 0..3 {
            assert!(matches!(client.get("f").await, Err(Error::Unavailable(_))));
        }
        sim.world().heal(partition);
        assert_eq!(text(&client, "f").await.unwrap(), "data");
    });
}

#[test]
fn a_wiped_site_that_hears_another_shows_nothing_until_its_data_comes() {
    for writer in [node(0, 0), node(1, 0)] {
        case(&[THREE, THREE], async move |sim| {
            publish(sim, writer, "f", "data").await;
            sees(sim, &open(sim, node(0, 0)).await, "f", "data").await;
            sim.sleep(ms(500)).await;
            let backlog = stop_pulling(sim, |_| true);
            wipe(sim, 0);
            assert!(matches!(open(sim, node(0, 1)).await.get("f").await, Err(Error::Unavailable(_))));
            sim.world().heal([backlog]);
            assert_eq!(read(sim, node(0, 1), "f").await.unwrap(), "data");
        });
    }
}

#[test]
fn a_session_whose_unflushed_write_is_gone_ends_and_others_go_on() {
    unsettled_case(&[THREE, THREE], async |sim| {
        let (writer, bystander) = (veteran(sim).await, veteran(sim).await);
        let unshipped = stop_pulling(sim, |_| true);
        writer.put("f", "unflushed").await.unwrap();
        sim.sleep(ms(500)).await;
        wipe(sim, 0);
        sim.world().heal([unshipped]);
        // For this long after a lane last grew, its holders claim whatever may follow.
        sim.sleep(ms(10_000)).await;
        vouch(sim).await;
        ends_with(&writer, "writes that it had not flushed").await;
        assert_eq!(text(&bystander, "f").await.unwrap(), "data");
    });
}

#[test]
fn a_session_that_read_what_is_gone_ends_rather_than_go_backward() {
    unsettled_case(&[THREE, THREE], async |sim| {
        let reader = veteran(sim).await;
        let unshipped = stop_pulling(sim, |_| true);
        publish(sim, node(0, 1), "f", "unflushed").await;
        sees(sim, &reader, "f", "unflushed").await;
        sim.sleep(ms(500)).await;
        wipe(sim, 0);
        sim.world().heal([unshipped]);
        vouch(sim).await;
        ends_with(&reader, "all that it had read").await;
    });
}

#[test]
fn a_site_with_old_disks_hears_the_prepared_floor_before_it_takes_a_rename() {
    case(&[BRIEF, BRIEF], async |sim| {
        publish(sim, node(0, 0), "f", "v1").await;
        sim.sleep(ms(500)).await;
        let old = [0, 1, 2].map(|number| (node(1, number), sim.world().back_up(node(1, number))));
        publish(sim, node(0, 1), "f", "v2").await;
        sim.sleep(ms(6000)).await;
        let slow = sim.world().isolate(plait_model::SiteId(1));
        for (restored, disk) in old {
            restart_with(sim, restored, Some(disk));
        }
        let healing = async {
            sim.sleep(ms(1000)).await;
            sim.world().heal(slow);
        };
        let renaming = async {
            let renamer = open(sim, node(1, 0)).await;
            renamer.rename("f", "g").await?;
            renamer.session.publish().await.unwrap();
            Ok(())
        };
        match futures::future::join(renaming, healing).await.0 {
            Ok(()) => assert_eq!(read(sim, node(1, 0), "g").await.unwrap(), "v2"),
            Err(error) => assert!(matches!(error, plait_client::Error::Expired(_)), "{error}"),
        }
    });
}

/// Its index is rebuilt with the records of freed versions too, and names those while it doubts the newer ones.
#[test]
fn a_wiped_site_stops_seeking_freed_versions_beside_those_that_replaced_them() {
    case(&[BRIEF, BRIEF], async |sim| {
        let (client, mut queued) = (open(sim, node(1, 0)).await, Vec::new());
        for version in 0..20 {
            queued.push(client.start("f", Effect::Put(noise(version, 100).into())).await.unwrap());
        }
        for put in queued {
            put.acknowledged().await.unwrap();
        }
        sim.sleep(AGES).await;
        // At a busy site the searches never come to an end.
        let searches =
            sim.world().lose(|_, _, message| matches!(message, Message::Sweep(Sweep::Seek { .. })));
        wipe(sim, 0);
        sim.sleep(AGES * 2).await;
        let status = sim.status_of(SiteId(0)).await.unwrap();
        assert!(status.caught_up && status.short_of_copies_bytes == 0, "{status:?}");
        sim.world().heal([searches]);
    });
}

#[test]
fn two_sites_that_have_never_served_start_beside_a_silent_one_once_they_are_vouched_for() {
    Sim::run(0, &[THREE; 3], Trace::Off, async |sim| {
        let apart = [0, 1].map(|site| sim.world().isolate(SiteId(site)));
        sim.world().destroy_site(SiteId(2));
        sim.reshard(SiteId(0), 3).await;
        sim.world().heal(apart.concat());
        sim.sleep(AGES).await;
        // They cannot know that they were not wiped, and that the third has no data.
        for site in [0, 1] {
            assert!(open(&sim, node(site, 0)).await.session.site_is_waiting().await.unwrap());
        }
        assert!(sim.vouch(SiteId(0)).await && sim.vouch(SiteId(1)).await);
        publish(&sim, node(0, 0), "f", "first").await;
        sees(&sim, &open(&sim, node(1, 0)).await, "f", "first").await;
    });
}

/// Two new sites meet, and the third is gone. What the second sends the first is lost for `deaf_for`.
fn beside_a_silent_site(deaf_for: Duration, script: impl AsyncFn(&Sim) + 'static) {
    Sim::run(0, &[THREE; 3], Trace::Off, async move |sim| {
        sim.world().destroy_site(SiteId(2));
        let one_way = sim.world().lose(|from, to, _| (from.site, to.site) == (SiteId(1), SiteId(0)));
        sim.sleep(deaf_for).await;
        sim.world().heal([one_way]);
        sim.sleep(AGES).await;
        for site in [0, 1] {
            assert_eq!(sim.status_of(SiteId(site)).await.unwrap().waiting, Some(Waiting::ForAnotherSite));
        }
        script(&sim).await;
    });
}

#[test]
fn an_empty_site_goes_on_once_the_empty_one_that_answered_it_has_caught_up() {
    beside_a_silent_site(ms(0), async |sim| {
        assert!(sim.vouch(SiteId(0)).await);
        publish(sim, node(0, 0), "f", "data").await;
        sim.sleep(AGES).await;
        assert_eq!(read(sim, node(1, 0), "f").await.unwrap(), "data");
    });
}

#[test]
fn an_empty_site_whose_answers_are_lost_for_a_while_does_not_pass_for_caught_up() {
    beside_a_silent_site(AGES, async |_| {});
}

/// The third site has yet to get "f", and the operator vouches for it. Then the `faults` end.
async fn a_vouch_denies_no_file(sim: &Sim, faults: Vec<u64>) {
    sim.sleep(AGES).await;
    assert!(!sim.vouch(SiteId(2)).await, "a site without the flushed file gives views");
    assert!(matches!(open(sim, node(2, 0)).await.get("f").await, Err(Error::Unavailable(_))));
    sim.world().heal(faults);
    assert_eq!(read(sim, node(2, 0), "f").await.unwrap(), "data");
}

#[test]
fn a_vouch_ends_no_wait_of_an_added_site_that_is_filling() {
    for is_cut_off in [false, true] {
        case(&[THREE, THREE], async move |sim| {
            veteran(sim).await;
            let mut faults = vec![stop_shipping(sim, |_| true)];
            faults.push(
                sim.world().lose(move |from, to, _| is_cut_off && (from.site.0 == 2) != (to.site.0 == 2)),
            );
            sim.add_site(THREE).await;
            a_vouch_denies_no_file(sim, faults).await;
        });
    }
}

#[test]
fn a_vouch_ends_no_wait_of_a_new_clusters_last_site_once_it_has_heard_of_data() {
    Sim::run(0, &[THREE; 3], Trace::Off, async |sim| {
        let apart = sim.world().isolate(SiteId(2));
        sim.sleep(AGES).await;
        assert!(sim.vouch(SiteId(0)).await);
        veteran(&sim).await;
        let backlog = stop_shipping(&sim, |_| true);
        sim.world().heal(apart);
        a_vouch_denies_no_file(&sim, vec![backlog]).await;
    });
}

/// The cut has passed the write and holds its log back, until its input comes.
#[test]
fn a_session_whose_held_back_write_is_gone_has_no_later_one_acknowledged() {
    unsettled_case(&[Shape::of(5), THREE], async |sim| {
        let writer = sim.open_early(node(0, 0)).await.unwrap();
        let unshipped = stop_shipping(sim, |_| true);
        publish(sim, node(1, 0), "input", "data").await;
        sees(sim, &writer, "input", "data").await;
        writer.put("f", "held back").await.unwrap();
        let written = writer.session.token().await.unwrap().position.unwrap();
        sim.sleep(SOON).await;
        [0, 1].into_iter().for_each(|number| restart_with(sim, node(0, number), None));
        assert!(sim.world().nowhere(written.lane, 0..written.end).covers(&(0..written.end)));
        sim.world().heal([unshipped]);
        sim.sleep(AGES * 2).await;
        let result = writer.put("later", "data").await;
        assert!(matches!(&result, Err(Error::Ended(why)) if why.contains("had not flushed")), "{result:?}");
    });
}

/// The site has published a write that has not left it, and is wiped.
#[test]
fn a_wiped_sites_flush_fails_if_another_site_has_heard_of_what_it_lost() {
    for is_heard in [true, false] {
        unsettled_case(&[THREE, THREE], async move |sim| {
            veteran(sim).await.kill();
            let fault = match is_heard {
                true => stop_shipping(sim, |_| true),
                false => sim.world().lose(|from, to, _| from.site != to.site),
            };
            publish(sim, node(0, 0), "unshipped", "data").await;
            sim.sleep(ms(1000)).await;
            wipe(sim, 0);
            sim.sleep(AGES).await;
            sim.world().heal([fault]);
            sim.sleep(AGES).await;
            // If it was not, every disk and process is as it would be without that write.
            assert_eq!(open(sim, node(0, 1)).await.flush_site(SOON).await.is_err(), is_heard);
        });
    }
}
