//! Acknowledged writes that lie behind something of which every copy is gone.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use plait_model::SiteId;
use plait_protocol::wire::peer::{CutterCall, Message, Run};
use plait_protocol::wire::sweep::Sweep;
use plait_sim::{Crash, Fullness, World, node, noise};

use crate::floor::{delete, space_is_freed};
use crate::*;

const HOME: NodeId = node(0, 0);

/// Lets a site acknowledge writes, and neither index nor publish them.
fn only_acknowledge(sim: &Sim) -> u64 {
    sim.world().lose(|_, _, it| !matches!(it, Message::Copy { .. } | Message::Copied { .. }))
}

/// Two sessions put a file each, one after the other. Then bits flip in every copy of the first.
async fn write_behind_a_rotten_batch(sim: &Sim, home: NodeId) -> u64 {
    let (first, second) = (open(sim, home).await, open(sim, home).await);
    let unpublished = only_acknowledge(sim);
    first.put("gap", "rots").await.unwrap();
    let rotten: Vec<_> = back_up(sim, 0).into_iter().flat_map(|(_, disk)| disk.sound().next()).collect();
    second.put("behind", "is sound").await.unwrap();
    for holder in back_up(sim, 0).into_iter().filter(|(_, disk)| disk.sound().next().is_some()) {
        sim.world().damage_the_batch(holder.0, rotten[0]);
    }
    [first, second].iter().for_each(Client::kill);
    unpublished
}

async fn the_gap_is_listed(sim: &Sim) {
    sim.sleep(AGES * 2).await;
    let status = sim.status_of(HOME.site).await.unwrap();
    assert!(!status.caught_up && status.missing.len() == 1, "{status:?}");
    sim.declare_lost(&status).await;
    sees(sim, &open(sim, HOME).await, "behind", "is sound").await;
}

#[test]
fn a_gap_that_no_cut_has_passed_is_listed_if_two_machines_have_what_follows() {
    case(&[THREE], async |sim| {
        let unpublished = write_behind_a_rotten_batch(sim, HOME).await;
        restore(sim, back_up(sim, 0));
        sim.world().heal([unpublished]);
        the_gap_is_listed(sim).await;
    });
}

#[test]
fn and_if_only_its_author_has_who_knows_that_it_was_sealed() {
    for author in 0..5 {
        case(&[Shape { shards: 1, ..Shape::of(5) }], async move |sim| {
            let author = node(0, author);
            let unpublished = write_behind_a_rotten_batch(sim, author).await;
            let is_partner = |&node: &NodeId| node != author && sim.world().stored_bytes(node) > 0;
            let partner = (0..5).map(|number| node(0, number)).find(is_partner).unwrap();
            restart_with(sim, partner, None);
            sim.world().heal([unpublished]);
            the_gap_is_listed(sim).await;
        });
    }
}

#[test]
fn and_if_one_copy_of_what_follows_says_that_it_was_sealed() {
    case(&[THREE], async |sim| {
        let unpublished = write_behind_a_rotten_batch(sim, HOME).await;
        restore(sim, back_up(sim, 0));
        restart_with(sim, HOME, None);
        sim.world().heal([unpublished]);
        sim.sleep(SOON).await;
        assert!(open(sim, HOME).await.site_token(SOON).await.is_err());
        the_gap_is_listed(sim).await;
    });
}

#[test]
fn a_gap_among_a_lanes_last_batches_raises_an_alarm() {
    unsettled_case(&[THREE], async |sim| {
        let (first, others) =
            (open(sim, HOME).await, futures::future::join_all((0..6).map(|_| open(sim, HOME))).await);
        let unpublished =
            sim.world().lose(|_, _, it| !matches!(it, Message::Copy { .. } | Message::Copied { .. }));
        // The second batch is full, so it is made before the first is sealed.
        let unsealed = sim.world().lose(|_, _, it| matches!(it, Message::Copied { .. }));
        let gap = first.start("gap", Effect::Put("rots".into())).await.unwrap();
        sim.sleep(ms(30)).await;
        let rotten = sim.world().back_up(HOME).sound().next().unwrap();
        let mut behind = Vec::new();
        for (file, client) in (0..).zip(&others) {
            let put = Effect::Put(noise(file, 200_000).into());
            behind.push(client.start(&format!("behind{file}"), put).await.unwrap());
        }
        sim.sleep(ms(200)).await;
        sim.world().heal([unsealed]);
        gap.acknowledged().await.unwrap();
        behind.remove(0).acknowledged().await.unwrap();
        others.iter().chain([&first]).for_each(Client::kill);
        for (holder, _) in back_up(sim, 0).into_iter().filter(|(_, disk)| disk.sound().next().is_some()) {
            sim.world().damage_the_batch(holder, rotten);
        }
        restore(sim, back_up(sim, 0));
        restart_with(sim, HOME, None);
        sim.world().heal([unpublished]);
        sim.sleep(AGES * 2).await;
        // The oracle checks a status that says "caught up".
        let status = sim.status_of(HOME.site).await.unwrap();
        assert!(
            !status.missing.is_empty() || open(sim, HOME).await.get("behind0").await.unwrap().is_some(),
            "an acknowledged write is hidden without an alarm: {status:?}"
        );
    });
}

#[test]
fn a_write_that_can_never_show_is_refused_while_a_node_is_unheard() {
    for until_a_round in [0, 1000] {
        unsettled_case(&[THREE, THREE], async move |sim| {
            let client = open(sim, HOME).await;
            client.put("f", "flushed").await.unwrap();
            client.flush(SOON).await.unwrap();
            sim.sleep(ms(500)).await;
            let disks = back_up(sim, 0);
            let unshipped = stop_pulling(sim, |_| true);
            let apart = sim.world().isolate(HOME.site);
            client.put("f", "lost").await.unwrap();
            restore(sim, disks);
            sim.world().end_process(node(0, 2), Crash::Kill);
            sim.world().heal(apart);
            sim.world().heal([unshipped]);
            let unpolled = sim.world().lose(|_, _, it| matches!(it, Message::ToVoter(_)));
            let first_round = async {
                sim.sleep(ms(until_a_round)).await;
                sim.world().heal([unpolled]);
            };
            let is_acknowledged = futures::join!(client.put("g", "later"), first_round).0.is_ok();
            sim.heal_everything();
            sim.sleep(AGES * 3).await;
            let shows = read(sim, node(1, 0), "g").await.is_some();
            assert!(shows || !is_acknowledged, "an acknowledged write does not show");
        });
    }
}

/// The site may only be split, so it has to acknowledge.
#[test]
fn with_two_machines_unheard_such_a_write_is_acknowledged_and_listed_as_lost() {
    for size in [5, 6] {
        unsettled_case(&[Shape { nodes: size, ..BRIEF }, BRIEF], async move |sim| {
            let client = open(sim, HOME).await;
            client.put("f", "flushed").await.unwrap();
            client.flush(SOON).await.unwrap();
            sim.sleep(ms(500)).await;
            let disks = back_up(sim, 0);
            stop_pulling(sim, |_| true);
            sim.world().isolate(HOME.site);
            client.put("f", "lost").await.unwrap();
            restore(sim, disks);
            (size - 2..size).for_each(|number| sim.world().end_process(node(0, number), Crash::Kill));
            sim.sleep(SOON).await;
            client.put("g", "later").await.unwrap();
            client.kill();
            sim.heal_everything();
            sim.sleep(AGES * 3).await;
            let status = sim.status_of(HOME.site).await.unwrap();
            assert!(!status.caught_up && !status.missing.is_empty(), "{status:?}");
            for home in [HOME, node(1, 0)] {
                assert_eq!(read(sim, home, "g").await, None);
                assert!(crate::lost::lists_only(sim, home, "g", b"later").await.why.starts_with("held back"));
            }
            sim.declare_lost(&status).await;
            sees(sim, &open(sim, node(1, 0)).await, "g", "later").await;
        });
    }
}

#[test]
fn a_lost_range_stays_listed_while_an_emptied_node_seeks_it() {
    for emptied in 0..5 {
        unsettled_case(&[THREE, Shape::of(5)], async move |sim| {
            publish(sim, HOME, "f", "bytes").await;
            sim.sleep(SOON).await;
            sim.world().destroy_site(HOME.site);
            sim.retire(HOME.site).await;
            let holders = back_up(sim, 1).into_iter().filter(|(_, disk)| disk.sound().next().is_some());
            let holders: Vec<_> = holders.map(|(node, _)| node).collect();
            holders.iter().for_each(|&node| sim.world().replace_disk(node, None));
            holders.iter().for_each(|&node| sim.world().start(node));
            sim.sleep(AGES * 2).await;
            let missing = sim.status_of(SiteId(1)).await.unwrap().missing;
            assert_ne!(missing, []);
            restart_with(sim, node(1, emptied), None);
            let began = sim.now();
            while sim.now() < began + AGES * 2 {
                let status = sim.status_of(SiteId(1)).await.unwrap();
                assert!(!status.caught_up && status.missing == missing, "{status:?}");
                sim.sleep(ms(100)).await;
            }
        });
    }
}

#[test]
fn a_partner_that_has_lost_its_disk_since_it_confirmed_is_asked_again() {
    case(&[THREE], async |sim| {
        let client = open(sim, HOME).await;
        let holders = || back_up(sim, 0).into_iter().filter(|(_, disk)| disk.sound().next().is_some());
        // No sync then takes a second, after which the node would give its lane up.
        sim.world().change(HOME, |it| it.sync = ms(600));
        let put = client.start("f", Effect::Put("data".into())).await.unwrap();
        sim.sleep(ms(30)).await;
        let (partner, _) = holders().next().unwrap();
        assert_ne!(partner, HOME);
        restart_with(sim, partner, None);
        put.acknowledged().await.unwrap();
        assert_eq!(client.home(), Some(HOME));
        assert!(holders().count() >= 2, "a write is acknowledged on one disk");
    });
}

#[test]
fn a_file_that_a_loss_brings_back_without_bytes_is_listed() {
    for holders_stop in [false, true] {
        unsettled_case(&[Shape { nodes: 5, ..BRIEF }], async move |sim| {
            let losers = [node(0, 2), node(0, 3)];
            publish(sim, HOME, "f", "first").await;
            publish(sim, losers[0], "f", "second").await;
            space_is_freed(sim, HOME).await;
            losers.iter().for_each(|&node| sim.world().replace_disk(node, None));
            losers.iter().for_each(|&node| sim.world().start(node));
            for round in 0..3 {
                sim.sleep(AGES * 2).await;
                let status = sim.status_of(HOME.site).await.unwrap();
                let stopped = [HOME, node(0, 1)].into_iter().filter(|_| holders_stop && round == 0);
                stopped.clone().for_each(|node| sim.world().end_process(node, Crash::Kill));
                sim.declare_lost(&status).await;
                stopped.for_each(|node| sim.world().start(node));
            }
            let file = open(sim, HOME).await.get("f").await;
            assert!(matches!(file, Err(plait_client::Error::Lost(_))), "{file:?}");
        });
    }
}

#[test]
fn a_node_on_an_older_disk_is_no_witness_while_the_other_holder_is_silent() {
    case(&[Shape::of(5)], async |sim| {
        let (writer, before) = (open(sim, HOME).await, sim.world().back_up(HOME));
        let unpublished = only_acknowledge(sim);
        writer.put("f", "acknowledged").await.unwrap();
        writer.kill();
        let is_partner = |&node: &NodeId| node != HOME && sim.world().stored_bytes(node) > 0;
        let partner = (0..5).map(|number| node(0, number)).find(is_partner).unwrap();
        sim.world().end_process(partner, plait_sim::Crash::Kill);
        restart_with(sim, HOME, Some(before));
        sim.world().heal([unpublished]);
        sim.sleep(SOON).await;
        let client = open(sim, HOME).await;
        let status = client.status().await.unwrap();
        assert!(!status.caught_up && status.hiding == [format!("s0-{}", partner.number)], "{status:?}");
        assert!(client.site_token(SOON).await.is_err());

        sim.world().start(partner);
        sim.sleep(SOON).await;
        sim.world().end_process(partner, plait_sim::Crash::Kill);
        client.site_token(SOON).await.unwrap();
        assert_eq!(text(&client, "f").await.unwrap(), "acknowledged");
    });
}

#[test]
fn a_restart_with_a_backlog_lists_nothing_as_missing() {
    case(&[THREE, THREE], async |sim| {
        let unshipped = stop_shipping(sim, |_| true);
        publish(sim, HOME, "f", "sound").await;
        sim.sleep(SOON).await;
        for site in 0..2 {
            restore(sim, back_up(sim, site));
        }
        let (until, client) = (sim.now() + SOON, open(sim, node(1, 0)).await);
        while sim.now() < until {
            assert_eq!(client.status().await.unwrap().missing, []);
        }
        sim.world().heal([unshipped]);
    });
}

#[test]
fn a_commit_that_waits_in_a_primarys_memory_when_its_site_is_retired_keeps_its_staged_data() {
    case(&[BRIEF, BRIEF], async |sim| {
        let (writer, other) = (open(sim, node(1, 0)).await, open(sim, node(1, 0)).await);
        let (data, unshipped) = (Bytes::from(noise(1, limits::BLOCK + 1)), Cell::new(0));
        // The commit arrives behind a backlog of records, which a primary takes in slowly.
        let pause = async {
            sim.sleep(SOON).await;
            unshipped.set(stop_shipping(sim, |_| true));
            fill_large_dir(&other, "backlog").await;
        };
        writer.put_slowly("g", data.clone(), pause).await.unwrap();
        sim.sleep(ms(1000)).await;
        let stored = |world: &World| (0..3).map(|number| world.stored_bytes(node(0, number))).sum::<u64>();
        let before = stored(&sim.world());
        sim.world().heal([unshipped.get()]);
        assert!(sim.comes_true(SOON, |world| stored(world) > before).await);
        sim.sleep(ms(200)).await;
        sim.world().destroy_site(SiteId(1));
        sim.retire(SiteId(1)).await;
        sim.sleep(AGES * 10).await;
        assert!(open(sim, HOME).await.get("g").await.unwrap() == Some(data));
    });
}

#[test]
fn a_write_behind_a_rename_whose_bytes_are_freed_shows_once_those_are_declared_lost() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 1), "f", "bytes").await;
        publish(sim, node(0, 1), "g", "good").await;
        let client = open(sim, HOME).await;
        let unheard = sim.world().lose(|from, _, it| from == HOME && matches!(it, Message::ToCutter(_)));
        client.rename("f", "g").await.unwrap();
        client.put("behind", "is sound").await.unwrap();
        client.kill();
        let disk = sim.world().back_up(HOME);
        [HOME, node(0, 1)].into_iter().for_each(|holder| restart_with(sim, holder, None));
        // An index that has the rename would keep its bytes.
        restore(sim, back_up(sim, 0));
        sim.world().heal([unheard]);
        sim.sleep(AGES * 2).await;
        delete(sim, node(0, 2), "f").await;
        space_is_freed(sim, node(0, 2)).await;
        restart_with(sim, HOME, Some(disk));
        sim.sleep(AGES).await;
        assert_eq!(read(sim, HOME, "g").await.unwrap(), "good");
        assert_eq!(read(sim, HOME, "behind").await, None);

        sim.declare_lost(&sim.status_of(HOME.site).await.unwrap()).await;
        let reader = open(sim, HOME).await;
        sees(sim, &reader, "behind", "is sound").await;
        assert_eq!(text(&reader, "g").await.unwrap(), "good");
        // The batch that had those bytes is still repaired.
        restart_with(sim, node(0, 2), None);
    });
}

#[test]
fn a_rename_of_a_file_whose_overwritten_bytes_are_freed_holds_up_no_flush_while_a_site_is_silent() {
    case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        let writer = open(sim, HOME).await;
        writer.put("f", "old!").await.unwrap();
        writer.write("f", Effect::WriteAt(0, "new!".into())).await.unwrap();
        writer.flush(SOON).await.unwrap();
        space_is_freed(sim, HOME).await;
        sim.world().destroy_site(SiteId(2));
        writer.rename("f", "g").await.unwrap();
        for _ in 0..5 {
            writer.put("later", "data").await.unwrap();
            writer.flush(SOON).await.unwrap();
            // A new cutter has every compacted copy checked.
            restart_with(sim, node(1, 2), None);
            sim.sleep(SOON).await;
        }
    });
}

#[test]
fn an_early_rename_of_bytes_that_never_left_a_full_site_holds_back_no_later_write() {
    case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        let (writer, early) = (open(sim, node(2, 0)).await, sim.open_early(HOME).await.unwrap());
        let (everywhere, here) = (
            stop_pulling(sim, |_| true),
            sim.world().lose(|from, to, it| {
                (from.site == HOME.site || to.site == HOME.site) && matches!(it, Message::Shipped { .. })
            }),
        );
        writer.put("f", "bytes").await.unwrap();
        sees(sim, &early, "f", "bytes").await;
        early.rename("f", "g").await.unwrap();
        early.put("behind", "is sound").await.unwrap();
        writer.write("f", Effect::Delete).await.unwrap();
        (1..3).for_each(|site| fill(sim, site, Fullness::Nearly));
        sim.sleep(ms(1000)).await;
        // The second site takes the records without their data.
        sim.world().heal([everywhere]);
        sim.sleep(SOON).await;
        sim.world().destroy_site(SiteId(2));
        sim.sleep(AGES).await;
        sim.world().heal([here]);
        sim.sleep(AGES).await;
        assert_eq!(read(sim, HOME, "behind").await.unwrap(), "is sound");
    });
}

#[test]
fn bytes_that_a_silent_site_freed_by_a_floor_that_no_other_remembers_hold_up_no_flush() {
    case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        publish(sim, node(2, 0), "f", "bytes").await;
        delete(sim, node(2, 0), "f").await;
        space_is_freed(sim, node(2, 0)).await;
        let unheard = sim
            .world()
            .lose(|_, _, it| matches!(it, Message::CutterCall { cutter_call: CutterCall::Floor(_), .. }));
        let unanswered = sim.world().lose(|_, _, it| matches!(it, Message::Sweep(Sweep::Refill { .. })));
        (0..2).for_each(|site| wipe(sim, site));
        sim.sleep(AGES).await;
        sim.world().destroy_site(SiteId(2));
        sim.world().heal([unheard, unanswered]);
        let writer = open(sim, HOME).await;
        writer.put("later", "data").await.unwrap();
        writer.flush(AGES * 2).await.unwrap();
    });
}

/// An old disk brings back a record that borrows "f", which is freed. The third site, which for all that the others
/// know may have those bytes, is destroyed. Flushes must work both ways all the same. The status lists
/// the record unless it is given up.
fn flushes_pass_a_late_record(is_given_up: bool, borrow: impl AsyncFn(&Client) + Copy + 'static) {
    unsettled_case(&[BRIEF, BRIEF, BRIEF], async move |sim| {
        publish(sim, node(0, 1), "f", "bytes").await;
        publish(sim, node(0, 1), "g", "good").await;
        let client = open(sim, HOME).await;
        let disk = crate::old_disks::one_disk::stored_once(sim, &client, borrow(&client)).await;
        delete(sim, node(0, 1), "f").await;
        space_is_freed(sim, node(0, 1)).await;
        sim.world().destroy_site(SiteId(2));
        restart_with(sim, HOME, Some(disk));
        sim.sleep(AGES).await;
        for home in [node(0, 1), node(1, 0)] {
            let writer = open(sim, home).await;
            assert_eq!(writer.status().await.unwrap().held_back.len(), usize::from(!is_given_up));
            writer.put("later", "data").await.unwrap();
            writer.flush(AGES).await.unwrap();
            assert_eq!(text(&writer, "g").await.unwrap(), "good");
        }
    });
}

#[test]
fn bytes_that_only_a_late_rename_names_hold_up_no_flush_while_a_site_is_silent() {
    flushes_pass_a_late_record(true, async |client| _ = client.rename("f", "g").await);
}

#[test]
fn nor_do_those_of_a_late_copy() {
    flushes_pass_a_late_record(false, async |client| _ = client.copy("f", "g").await);
}

#[test]
fn nor_do_those_of_a_late_snapshot() {
    flushes_pass_a_late_record(false, async |client| _ = client.session.create_snapshot("late").await);
}

#[test]
fn data_that_a_slow_disk_writes_again_after_it_was_freed_is_freed_again() {
    thread_local!(static REWRITES: std::cell::Cell<u32> = const { std::cell::Cell::new(0) });
    // A sweep must fall between two of the syncs, whose lengths are random.
    for delay in (0..2000).step_by(200) {
        case(&[BRIEF], async move |sim| {
            let (copies, slow) = (Rc::new(RefCell::new(Vec::new())), node(0, 2));
            let seen = copies.clone();
            sim.world().lose(move |from, _, it| {
                if let (HOME, Message::Copy { run, .. }) = (from, it) {
                    seen.borrow_mut().push(run.clone());
                }
                false
            });
            for path in ["f", "g"] {
                publish(sim, HOME, path, "bytes").await;
            }
            for path in ["f", "g"] {
                delete(sim, node(0, 1), path).await;
            }
            space_is_freed(sim, HOME).await;
            let [f, g] = <[Run; 2]>::try_from(copies.take()).unwrap();
            let both = Run { batches: [f.batches.clone(), g.batches.clone()].concat(), ..f.clone() };
            let batches = both.verify();
            sim.sleep(ms(delay)).await;
            sim.world().change(slow, |it| it.sync = ms(2000));
            for run in [f, g, both] {
                sim.world().deliver_late(
                    HOME,
                    slow,
                    Message::Copy {
                        run,
                        after: 0..0,
                        hurried: false,
                        is_spare: false,
                        prepared_floor_checksum: 0,
                        restarts: 0,
                    },
                );
                sim.sleep(ms(900)).await;
            }
            sim.sleep(AGES * 2).await;
            let freed = sim.status_of(HOME.site).await.unwrap().nodes[2].freed_bytes;
            REWRITES.set(REWRITES.get() + u32::from(freed > 2 * "bytes".len() as u64));
            assert!(
                batches.iter().all(|it| sim
                    .world()
                    .nowhere(it.header.lane, it.header.data())
                    .covers(&it.header.data()))
            );
        });
    }
    assert!(REWRITES.get() >= 3, "too little was written again");
}

#[test]
fn a_deleted_snapshot_that_a_held_back_log_shows_on_its_way_names_no_freed_bytes() {
    case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        let (client, far) = (open(sim, HOME).await, node(1, 0));
        publish(sim, far, "f", "old").await;
        sees(sim, &client, "f", "old").await;
        // The second site gets the log that makes and deletes the snapshot, and not what each step has read.
        let unshipped = [0, 1].map(|number| {
            sim.world().lose(move |_, to, it| {
                matches!(it, Message::Shipped { run, .. } if to.site == far.site && run.lane.author() == node(2, number))
            })
        });
        publish(sim, node(2, 0), "first", "cause").await;
        sees(sim, &client, "first", "cause").await;
        client.session.create_snapshot("brief").await.unwrap();
        publish(sim, node(2, 1), "second", "cause").await;
        sees(sim, &client, "second", "cause").await;
        client.session.delete_snapshot("brief").await.unwrap();
        client.session.close().await.unwrap();
        publish(sim, far, "f", "new").await;
        space_is_freed(sim, far).await;
        sim.world().heal([unshipped[0]]);
        for _ in 0..30 {
            publish(sim, far, "later", "data").await;
            assert_eq!(sim.status_of(far.site).await.unwrap().gone_bytes, 0);
            sim.sleep(ms(100)).await;
        }
    });
}

#[test]
fn a_restored_site_lists_what_an_early_write_read_from_the_destroyed_site_that_showed_it() {
    case(&[THREE, THREE, THREE], async |sim| {
        let (early, far) = (sim.open_early(HOME).await.unwrap(), node(1, 0));
        stop_pulling(sim, move |lane| lane.author().site == far.site);
        publish(sim, far, "f", "cause").await;
        sees(sim, &early, "f", "cause").await;
        // No word of the cut that holds the write back leaves the site.
        let unheard = sim.world().lose(|from, _, it| {
            from.site == HOME.site
                && matches!(
                    it,
                    Message::CutterCall { cutter_call: CutterCall::Digest(_), .. } | Message::Lasting(_)
                )
        });
        early.put("g", "effect").await.unwrap();
        sees(sim, &open(sim, far).await, "g", "effect").await;
        // For all that the site knows, it had the cause and flushed the write.
        restore(sim, back_up(sim, 0));
        sim.world().heal([unheard]);
        sim.world().cut(&[HOME, node(0, 1), node(0, 2)], &[node(2, 0), node(2, 1), node(2, 2)]);
        sim.sleep(SOON).await;
        sim.world().destroy_site(far.site);
        sim.sleep(SOON).await;
        let status = sim.status_of(HOME.site).await.unwrap();
        assert!(status.waiting.is_some() && !status.missing.is_empty(), "{status:?}");
    });
}

#[test]
fn an_acknowledged_rename_of_bytes_that_a_restored_site_never_had_again_is_listed() {
    case(&[BRIEF, BRIEF], async |sim| {
        let disks = back_up(sim, 1);
        publish(sim, HOME, "f", "bytes").await;
        let renamer = open(sim, node(1, 0)).await;
        sees(sim, &renamer, "f", "bytes").await;
        renamer.stop_before_writing(ms(5500));
        let restoring = async {
            sim.sleep(ms(100)).await;
            // The rename is superseded from the start.
            publish(sim, HOME, "g", "later").await;
            delete(sim, HOME, "f").await;
            crate::floor::floor_passes(sim, HOME).await;
            sim.sleep(ms(500)).await;
            sim.world().isolate(SiteId(1));
            // A message that is on its way, also from one of its own nodes, would remind it of the prepared floor.
            disks.iter().for_each(|&(node, _)| sim.world().end_process(node, Crash::Kill));
            sim.sleep(ms(200)).await;
            restore(sim, disks);
            while !sim.vouch(SiteId(1)).await {}
        };
        futures::join!(renamer.rename("f", "g"), restoring).0.unwrap();
        sim.world().heal_all();
        sim.sleep(AGES).await;
        let held_back = sim.status_of(HOME.site).await.unwrap().held_back;
        assert!(matches!(&held_back[..], [log] if !log.lacks.is_empty()), "{held_back:?}");
    });
}

/// One node of the other site stores a write, which the writer's site has not published. Gives the nodes that have it, and
/// the fault that keeps them from saying so.
async fn store_unknown_to_the_cutters(sim: &Sim) -> (Vec<NodeId>, u64) {
    let writer = open(sim, HOME).await;
    writer.put("first", "opens the stream").await.unwrap();
    writer.flush(SOON).await.unwrap();
    sim.sleep(ms(1000)).await;
    let (nodes, stored) = (sim.world().nodes(), |node| sim.world().stored_bytes(node));
    let before: Vec<_> = nodes.into_iter().map(|node| (node, stored(node))).collect();
    let mute = sim.world().lose(|from, _, it| match it {
        Message::Copy { .. } | Message::Copied { .. } => from.site != HOME.site,
        _ => !matches!(it, Message::Shipped { .. } | Message::Pull(_)),
    });
    writer.put("f", "acknowledged").await.unwrap();
    writer.kill();
    sim.sleep(ms(200)).await;
    (before.into_iter().filter(|&(node, bytes)| stored(node) > bytes).map(|it| it.0).collect(), mute)
}

/// That node dies before anyone knows what it has, and so does the writer's site.
async fn leave_a_copy_on_a_silent_node(sim: &Sim) -> NodeId {
    let (mut holders, mute) = store_unknown_to_the_cutters(sim).await;
    holders.retain(|node| node.site != HOME.site);
    assert_eq!(holders.len(), 1);
    sim.world().end_process(holders[0], Crash::Kill);
    (0..3).for_each(|number| sim.world().end_process(node(0, number), Crash::Kill));
    sim.world().heal([mute]);
    holders[0]
}

async fn is_not_caught_up_until(sim: &Sim, holder: NodeId) {
    sim.sleep(AGES * 2).await;
    let sites = sim.world().sites();
    for &site in &sites {
        let up = sim.world().nodes_of(site).into_iter().find(|&it| it != holder).unwrap();
        let status = open(sim, up).await.status().await.unwrap();
        assert!(!status.caught_up, "caught up without a write that a silent node has: {status:?}");
    }
    sim.world().start(holder);
    sim.sleep(SOON).await;
    for site in sites {
        assert!(sim.status_of(site).await.unwrap().caught_up);
        assert_eq!(read(sim, sim.any_node_of(site), "f").await.unwrap(), "acknowledged");
    }
}

#[test]
fn no_site_is_caught_up_while_a_silent_node_may_have_what_another_sites_disks_lost() {
    unsettled_case(&[THREE, THREE], async |sim| {
        sim.sleep(ms(1000)).await;
        let holder = leave_a_copy_on_a_silent_node(sim).await;
        sim.sleep(SOON).await;
        wipe(sim, 0);
        // None of the processes that saw the loss is left.
        for number in 0..3 {
            sim.sleep(SOON).await;
            crate::restarts::restart(sim, &[node(0, number)]);
        }
        is_not_caught_up_until(sim, holder).await;
    });
}

/// The writer's site keeps its cutter, and word of the death reaches it only after its doubts have ended.
#[test]
fn nor_if_those_disks_are_replaced_before_its_silence_is_known() {
    for delay in [0, 100, 300].map(ms) {
        unsettled_case(&[Shape::of(5), THREE], async move |sim| {
            sim.sleep(ms(1000)).await;
            let (holders, mute) = store_unknown_to_the_cutters(sim).await;
            let [first, second, far] = holders[..] else { panic!("{holders:?}") };
            sim.world().end_process(far, Crash::Kill);
            [first, second].into_iter().for_each(|node| restart_with(sim, node, None));
            sim.world().heal([mute]);
            let slow = sim.world().lose(|from, to, _| from.site != HOME.site && to.site == HOME.site);
            sim.sleep(delay).await;
            sim.world().heal([slow]);
            is_not_caught_up_until(sim, far).await;
        });
    }
}

#[test]
fn nor_while_it_may_have_what_a_retired_site_wrote() {
    unsettled_case(&[THREE, THREE], async |sim| {
        let holder = leave_a_copy_on_a_silent_node(sim).await;
        sim.sleep(SOON).await;
        sim.world().destroy_site(HOME.site);
        sim.retire(HOME.site).await;
        is_not_caught_up_until(sim, holder).await;
    });
}

#[test]
fn but_a_dead_node_and_a_rolling_restart_elsewhere_hide_nothing() {
    case(&[THREE, THREE], async |sim| {
        sim.sleep(SOON).await;
        sim.world().end_process(node(1, 2), Crash::Kill);
        for number in 0..3 {
            crate::restarts::restart(sim, &[node(0, number)]);
            sim.sleep(SOON).await;
        }
        assert!(sim.status_of(HOME.site).await.unwrap().caught_up);
    });
}
