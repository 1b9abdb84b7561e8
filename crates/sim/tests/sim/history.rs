//! History, beside freeing, restarts, old disks and full sites.

use plait_client::Error;
use plait_model::access::Right;
use plait_model::{SiteId, Time};
use plait_sim::{Fullness, node, noise, users};

use crate::restarts::restart_site;
use crate::*;

const LONG: Shape = Shape { history: ms(60_000), ..BRIEF };
const HOME: NodeId = node(0, 0);
const ABROAD: NodeId = node(1, 0);

/// Gives a time at which `f` existed.
async fn put_and_delete(sim: &Sim) -> Time {
    let client = open(sim, HOME).await;
    client.put("f", "earlier").await.unwrap();
    let time = client.session.stat("f").await.unwrap().last.unwrap().time;
    client.write("f", Effect::Delete).await.unwrap();
    client.session.close().await.unwrap();
    time
}

async fn has_it(sim: &Sim, home: NodeId, time: Time) -> bool {
    match sim.read_as_of(home, time).await {
        Err(Error::Expired(_)) => false,
        files => files.unwrap().len() == 1,
    }
}

#[test]
fn history_lasts_its_length_through_restarts_and_is_then_freed() {
    case(&[LONG, LONG], async |sim| {
        let time = put_and_delete(sim).await;
        for _ in 0..4 {
            restart_site(sim, SiteId(0));
            sim.sleep(ms(15_000)).await;
            assert!(has_it(sim, HOME, time).await && has_it(sim, ABROAD, time).await);
        }
        sim.sleep(ms(30_000)).await;
        assert!(!has_it(sim, HOME, time).await && !has_it(sim, ABROAD, time).await);
        assert_eq!(sim.leftover(), None);
    });
}

#[test]
fn history_has_a_deleted_file_that_was_written_before_it_begins() {
    case(&[Shape { history: AGES * 2, ..BRIEF }], async |sim| {
        publish(sim, HOME, "old", "from long ago").await;
        sim.sleep(AGES * 4).await;
        let time = put_and_delete(sim).await;
        floor::delete(sim, HOME, "old").await;
        floor::space_is_freed(sim, HOME).await;
        assert_eq!(sim.read_as_of(HOME, time).await.unwrap().len(), 2);
    });
}

#[test]
#[ignore = "a day takes minutes"]
fn history_lasts_a_day_at_the_default_settings() {
    const HOUR: Duration = ms(3_600_000);
    let shape = Shape { retention: HOUR / 6, history: HOUR * 24, ..Shape::of(2) };
    Sim::run(0, &[shape], Trace::Off, async |sim| {
        sim.sleep(SOON).await;
        let time = put_and_delete(&sim).await;
        for _ in 0..3 {
            sim.sleep(HOUR * 8).await;
            assert!(has_it(&sim, HOME, time).await);
        }
        sim.sleep(HOUR * 2).await;
        assert!(!has_it(&sim, HOME, time).await);
        assert_eq!(sim.leftover(), None);
    });
}

#[test]
fn a_full_site_keeps_a_history_that_takes_no_room_and_confirms_flushes() {
    case(&[LONG, LONG], async |sim| {
        let time = put_and_delete(sim).await;
        sim.sleep(AGES).await;
        fill(sim, 1, Fullness::Small);
        sim.sleep(AGES).await;
        fill(sim, 1, Fullness::Roomy);
        assert!(has_it(sim, HOME, time).await && has_it(sim, ABROAD, time).await);
        sim.sleep(AGES).await;
        let time = put_and_delete(sim).await;
        open(sim, HOME).await.session.flush_site(SOON).await.unwrap();
        sim.sleep(AGES).await;
        assert!(has_it(sim, ABROAD, time).await);
    });
}

fn shrink_disks(sim: &Sim, site: u8, bytes: u64) {
    (0..3).for_each(|number| sim.world().change(node(site, number), |it| it.capacity = Some(bytes)));
}

#[test]
fn a_site_that_writers_fill_keeps_its_history_until_deletes_need_the_room() {
    unsettled_case(&[Shape { history: ms(3_600_000), ..BRIEF }], async |sim| {
        let (client, data) = (open(sim, HOME).await, |seed| noise(seed, 200 << 10));
        shrink_disks(sim, 0, 4 << 20);
        client.put("f", data(0)).await.unwrap();
        let time = put_and_delete(sim).await - 1;
        let mut files = 0;
        while client.put(&format!("{files}"), data(files + 1)).await.is_ok() {
            sim.sleep(ms(1000)).await;
            files += 1;
        }
        sim.sleep(AGES).await;
        assert!(has_it(sim, HOME, time).await);
        open(sim, HOME).await.write("0", Effect::Delete).await.unwrap();
        restart_site(sim, SiteId(0));
        sim.sleep(AGES * 2).await;
        assert!(freeing::freed(sim, 0).await >= 800 << 10);
    });
}

#[test]
fn a_site_keeps_its_history_when_anothers_gives_way() {
    case(&[LONG, LONG], async |sim| {
        open(sim, HOME).await.put("f", noise(0, 200 << 10)).await.unwrap();
        let time = put_and_delete(sim).await - 1;
        sim.sleep(AGES).await;
        shrink_disks(sim, 1, 256 << 10);
        sim.sleep(AGES * 2).await;
        assert_eq!((has_it(sim, HOME, time).await, has_it(sim, ABROAD, time).await), (true, false));
    });
}

#[test]
fn the_longest_history_holds_while_the_site_restarts_without_its_node() {
    unsettled_case(&[BRIEF], async |sim| {
        sim.world().history = LONG.history;
        sim.world().end_process(HOME, plait_sim::Crash::Kill);
        sim.world().start(HOME);
        sim.world().history = ms(0);
        let time = put_and_delete(sim).await;
        sim.sleep(AGES).await;
        (0..3).for_each(|number| sim.world().end_process(node(0, number), plait_sim::Crash::Kill));
        (1..3).for_each(|number| sim.world().start(node(0, number)));
        sim.sleep(SOON).await;
        sim.vouch(SiteId(0)).await;
        sim.sleep(AGES * 3).await;
        assert!(has_it(sim, node(0, 1), time).await);
        sim.sleep(LONG.history).await;
        assert!(!has_it(sim, node(0, 1), time).await);
    });
}

#[test]
fn a_wiped_site_fails_only_the_reads_of_versions_that_are_freed() {
    case(&[LONG, LONG], async |sim| {
        let freed = put_and_delete(sim).await;
        sim.sleep(ms(75_000)).await;
        let kept = put_and_delete(sim).await;
        sim.sleep(AGES).await;
        (0..3).for_each(|number| sim.world().end_process(node(1, number), plait_sim::Crash::Kill));
        (0..3).for_each(|number| sim.world().replace_disk(node(1, number), None));
        restart_site(sim, SiteId(1));
        sim.sleep(AGES * 2).await;
        assert!(!has_it(sim, ABROAD, freed).await && has_it(sim, ABROAD, kept).await);
        let client = open(sim, HOME).await;
        client.put("g", "later").await.unwrap();
        client.flush(SOON).await.unwrap();
    });
}

#[test]
fn a_readers_view_outlasts_the_floor_and_its_node() {
    case(&[BRIEF, BRIEF], async |sim| {
        publish(sim, HOME, "f", "earlier").await;
        let mut kim = users::limited("kim".into());
        kim.credential.terms.grants = Some([(users::container(), Right::Read)].into());
        let kim = sim.open_as(HOME, kim, None, false).await.unwrap();
        let view = kim.session.view().await.unwrap();
        sim.note_readers_view(&view);
        put_and_delete(sim).await;
        sim.sleep(AGES).await;
        let home = kim.home().unwrap();
        sim.world().end_process(home, plait_sim::Crash::Kill);
        sim.sleep(AGES * 2).await;
        assert_eq!(sim.status_of(SiteId(0)).await.unwrap().floor.overdue_bytes, 0);
        assert_eq!(view.get("f").await.unwrap(), "earlier");
        drop(view);
        sim.world().start(home);
        sim.sleep(AGES * 3).await;
        assert_eq!(sim.leftover(), None);
    });
}

#[test]
fn a_write_at_a_restored_site_has_no_conflict_with_what_that_site_had_shown() {
    case(&[Shape { history: LONG.history, ..THREE }; 2], async |sim| {
        let (disks, client) = (back_up(sim, 1), open(sim, ABROAD).await);
        publish(sim, HOME, "f", "earlier").await;
        sees(sim, &client, "f", "earlier").await;
        sim.sleep(SOON).await;
        let unshipped = stop_shipping(sim, |_| true);
        restore(sim, disks);
        sim.sleep(ms(1500)).await;
        open(sim, ABROAD).await.put("f", "later").await.unwrap();
        sim.world().heal([unshipped]);
        sees(sim, &open(sim, HOME).await, "f", "later").await;
        assert_eq!(open(sim, HOME).await.session.latest().conflicts().await.unwrap().len(), 0);
    });
}

#[test]
fn a_conflict_is_listed_though_other_lanes_have_overtaken_its_first_side() {
    case(&[LONG; 2], async |sim| {
        let unshipped = stop_shipping(sim, |lane| lane.author() == HOME);
        publish(sim, HOME, "f", "earlier").await;
        publish(sim, node(0, 1), "g", "overtakes it").await;
        let client = open(sim, ABROAD).await;
        sees(sim, &client, "g", "overtakes it").await;
        sim.sleep(ms(500)).await;
        client.put("f", "later").await.unwrap();
        client.put("g", "has seen it").await.unwrap();
        sim.world().heal([unshipped]);
        sim.settle().await;
        let conflicts = open(sim, HOME).await.session.latest().conflicts().await.unwrap();
        assert_eq!(Vec::from_iter(conflicts.iter().map(|it| it.path.as_bytes())), [b"f"]);
    });
}

#[test]
fn a_conflict_is_listed_though_its_first_side_was_overtaken_just_now() {
    case(&[LONG; 2], async |sim| {
        let (client, near) = (open(sim, ABROAD).await, open(sim, node(0, 1)).await);
        let unshipped = stop_shipping(sim, |lane| lane.author() == HOME);
        open(sim, HOME).await.put("f", "earlier").await.unwrap();
        near.put("g", "overtakes it").await.unwrap();
        while client.session.get("g").await.is_err() {
            client.put("busy", "").await.unwrap();
        }
        client.put("f", "later").await.unwrap();
        sim.world().heal([unshipped]);
        sim.settle().await;
        let conflicts = open(sim, HOME).await.session.latest().conflicts().await.unwrap();
        assert_eq!(Vec::from_iter(conflicts.iter().map(|it| it.is_possible)), [true], "a conflict is missed");
    });
}

/// With two nodes down, the site takes the session's write though it lacks the one before.
#[test]
fn a_session_that_outlives_a_restore_has_no_conflict_with_what_it_had_read() {
    case(&[Shape { history: LONG.history, ..Shape::of(5) }; 2], async |sim| {
        let (mut disks, client) = (back_up(sim, 1), open(&sim.with_timeout(AGES * 5), ABROAD).await);
        publish(sim, HOME, "f", "earlier").await;
        sees(sim, &client, "f", "earlier").await;
        client.put("g", "names that cause").await.unwrap();
        client.flush(SOON).await.unwrap();
        sim.sleep(SOON).await;
        let apart = sim.world().isolate(ABROAD.site);
        disks.drain(3..).for_each(|(node, _)| sim.world().end_process(node, plait_sim::Crash::Kill));
        restore(sim, disks);
        client.put("f", "later").await.unwrap();
        sim.world().heal(apart);
        sim.settle().await;
        assert_eq!(read(sim, HOME, "f").await.unwrap(), "later");
        assert_eq!(open(sim, HOME).await.session.latest().conflicts().await.unwrap().len(), 0);
    });
}

#[test]
#[should_panic(expected = "the view holds the floor of all containers")]
fn a_writers_view_holds_back_only_its_container() {
    unsettled_case(&[BRIEF], async |sim| {
        publish(sim, HOME, "f", "earlier").await;
        let writer = open(sim, HOME).await;
        let view = writer.session.view().await.unwrap();
        sim.note_readers_view(&view);
        put_and_delete(sim).await;
        sim.sleep(AGES * 2).await;
        let floor = sim.status_of(SiteId(0)).await.unwrap().floor;
        assert_eq!(floor.overdue_bytes, 0, "the view holds the floor of all containers");
    });
}

#[test]
#[should_panic(expected = "history keeps a full site's room")]
fn history_gives_way_after_a_restart_while_another_site_is_silent() {
    for restarts in [false, true] {
        unsettled_case(&[Shape { history: ms(3_600_000), ..BRIEF }; 3], async move |sim| {
            let client = open(sim, HOME).await;
            client.put("f", noise(0, 200 << 10)).await.unwrap();
            client.write("f", Effect::Delete).await.unwrap();
            sim.sleep(AGES).await;
            sim.world().isolate(SiteId(2));
            if restarts {
                restart_site(sim, SiteId(0));
            }
            sim.sleep(SOON).await;
            shrink_disks(sim, 0, 256 << 10);
            sim.sleep(AGES * 2).await;
            let why = if restarts { "history keeps a full site's room" } else { "the control frees nothing" };
            assert!(freeing::freed(sim, 0).await > 0, "{why}");
        });
    }
}

#[test]
fn a_site_that_has_heard_no_other_since_its_start_calls_no_version_expired() {
    case(&[LONG, LONG], async |sim| {
        fill(sim, 1, Fullness::Small);
        sim.sleep(SOON).await;
        let time = put_and_delete(sim).await;
        sim.sleep(SOON).await;
        let apart = sim.world().isolate(SiteId(1));
        restart_site(sim, SiteId(1));
        sim.sleep(ms(500)).await;
        assert!(sim.vouch(SiteId(1)).await);
        let read = sim.read_as_of(ABROAD, time).await;
        assert!(matches!(read, Err(Error::Unavailable(_))), "{read:?}");
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        assert!(has_it(sim, ABROAD, time).await);
    });
}
