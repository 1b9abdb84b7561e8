//! Word of a write can outlast its every copy. Nothing may then wait for it in silence.

use plait_client::{Error, LockKey, LockKind, Path, Span};
use plait_model::SiteId;
use plait_model::topology::Lost;
use plait_protocol::wire::lasting::Lasting;
use plait_protocol::wire::peer::{CutterCall, Message};
use plait_sim::{Crash, Fullness, node};

use crate::restarts::restart_site;
use crate::*;

const HERE: SiteId = SiteId(0);

#[test]
fn a_loss_that_only_another_sites_disks_know_of_is_listed() {
    case(&[THREE, THREE, THREE], async |sim| {
        let (witness, other) = (SiteId(1), SiteId(2));
        let (disks, witnesses) = (back_up(sim, 0), sim.world().nodes_of(witness));
        let apart = sim.world().lose(move |from, to, _| (from.site == other) != (to.site == other));
        let unshipped = stop_shipping(sim, |_| true);
        publish(sim, node(0, 0), "f", "lost").await;
        sim.sleep(SOON).await;
        witnesses.iter().for_each(|&node| sim.world().end_process(node, Crash::PowerLoss));
        restore(sim, disks);
        sim.world().heal([apart, unshipped]);
        sim.sleep(SOON).await;
        assert_eq!(read(sim, node(0, 0), "f").await, None);
        witnesses.iter().for_each(|&node| sim.world().start(node));
        sim.sleep(AGES).await;
        let status = sim.status_of(witness).await.unwrap();
        assert!(!status.caught_up && !status.missing.is_empty(), "{status:?}");

        sim.declare_lost(&status).await;
        sim.world().isolate(other);
        restart_site(sim, HERE);
        sim.sleep(SOON).await;
        assert_eq!(read(sim, node(0, 0), "f").await, None);
    });
}

#[test]
fn a_wiped_site_lists_what_it_waits_for_and_the_other_has_lost() {
    case(&[THREE, THREE], async |sim| {
        let (there, disks) = (SiteId(1), back_up(sim, 0));
        // Only the answer to its question tells it of the write.
        let untold = sim.world().lose(|from, to, message| match message {
            Message::Lasting(Lasting::Ask(_) | Lasting::Tell(..))
            | Message::CutterCall { cutter_call: CutterCall::Tell(..), .. } => false,
            _ => from.site == HERE && to.site != HERE,
        });
        publish(sim, node(0, 0), "f", "lost").await;
        wipe(sim, there.0);
        sim.sleep(SOON).await;
        restore(sim, disks);
        sim.world().heal([untold]);
        sim.sleep(AGES).await;
        let status = sim.status_of(there).await.unwrap();
        assert!(status.waiting.is_some() && !status.missing.is_empty(), "{status:?}");
    });
}

#[test]
fn a_batch_that_found_no_room_does_not_hold_up_a_declaration() {
    case(&[THREE, THREE], async |sim| {
        let (there, unshipped) = (SiteId(1), stop_shipping(sim, |_| true));
        publish(sim, node(0, 0), "f", "lost").await;
        [HERE, there].into_iter().for_each(|site| fill(sim, site.0, Fullness::Wholly));
        sim.sleep(SOON).await;
        sim.world().heal([unshipped]);
        sim.sleep(SOON).await;
        sim.world().destroy_site(HERE);
        sim.sleep(AGES).await;
        sim.declare_lost(&sim.status_of(there).await.unwrap()).await;
        assert!(!sim.world().topology.lost.is_empty());
    });
}

async fn ship_the_start_of_a_rename(sim: &Sim) {
    let client = open(sim, node(0, 0)).await;
    fill_large_dir(&client, "from").await;
    sim.sleep(SOON).await;
    let mut runs = 0;
    sim.world().lose(move |_, _, message| {
        let is_rename = matches!(message, Message::Shipped { run, .. } if run.lane.is_bulk());
        runs += u32::from(is_rename);
        is_rename && runs > 1
    });
    client.rename("from", "to").await.unwrap();
    client.session.close().await.unwrap();
}

#[test]
fn lost_bytes_are_listed_though_an_unfinished_rename_names_them() {
    case(&[BRIEF, BRIEF], async |sim| {
        let there = SiteId(1);
        fill(sim, there.0, Fullness::Small);
        sim.sleep(SOON).await;
        ship_the_start_of_a_rename(sim).await;
        sim.sleep(SOON).await;
        sim.world().destroy_site(HERE);
        fill(sim, there.0, Fullness::Roomy);
        sim.sleep(AGES).await;
        sim.declare_lost(&sim.status_of(there).await.unwrap()).await;
        sim.retire(HERE).await;
        sim.sleep(AGES * 2).await;
        sim.declare_lost(&sim.status_of(there).await.unwrap()).await;
        sim.sleep(AGES).await;
        let read = open(sim, node(1, 0)).await.get("from/0").await;
        assert!(matches!(read, Err(Error::Lost(_))), "{read:?}");
    });
}

#[test]
fn a_primary_holds_no_log_back_for_records_that_are_declared_lost() {
    for order in [[0, 1, 2], [2, 1, 0]] {
        case(&[THREE, THREE], async move |sim| {
            ship_the_start_of_a_rename(sim).await;
            let dependent = open(sim, node(0, 1)).await;
            dependent.session.create_snapshot("renamed").await.unwrap();
            dependent.put("effect", "data").await.unwrap();
            sim.sleep(SOON).await;
            sim.world().destroy_site(HERE);
            // The primary reads what the log needs from the last holder, which then loses its disk too.
            for number in order {
                restart_with(sim, node(1, number), None);
                sim.sleep(AGES).await;
            }
            sim.settle().await;
            assert_eq!(read(sim, node(1, 0), "effect").await.unwrap(), "data");
        });
    }
}

#[test]
fn a_lock_does_not_wait_for_a_write_that_no_disk_has() {
    case(&[Shape::of(5)], async |sim| {
        let key = LockKey::new(LockKind::File, &Path::file("f").unwrap());
        let holder = open(sim, node(0, 0)).await;
        assert!(holder.session.try_lock(key, Span::whole(true)).await.unwrap().is_none());
        let unpublished = sim.world().lose(|_, _, message| {
            !matches!(message, Message::Copy { .. } | Message::Copied { .. } | Message::Locks(_))
        });
        holder.put("f", "lost").await.unwrap();
        holder.session.unlock(key, Vec::new()).await.unwrap();
        holder.kill();
        for (node, _) in back_up(sim, 0).into_iter().filter(|(_, disk)| disk.sound().next().is_some()) {
            restart_with(sim, node, None);
        }
        sim.world().heal([unpublished]);
        sim.sleep(AGES * 2).await;
        let next = open(sim, node(0, 0)).await;
        assert!(next.session.try_lock(key, Span::whole(true)).await.unwrap().is_none());
    });
}

#[test]
fn a_snapshot_keeps_the_late_file_of_a_partly_lost_rename() {
    case(&[BRIEF, BRIEF], async |sim| {
        let (renamer, writer) = (open(sim, node(0, 0)).await, open(sim, node(1, 0)).await);
        fill_large_dir(&renamer, "from").await;
        sees(sim, &writer, "from/8", "data").await;
        let born = writer.session.latest().stat("from/0").await.unwrap().lineage.born.unwrap();
        let unshipped = stop_shipping(sim, |_| true);
        renamer.rename("from", "to").await.unwrap();
        renamer.session.close().await.unwrap();
        writer.write("from/0", Effect::ToFile(born, append("missed").into())).await.unwrap();
        writer.write("from/0", Effect::Delete).await.unwrap();
        sim.world().heal([unshipped]);
        sees(sim, &writer, "to/8", "data").await;
        writer.session.create_snapshot("late").await.unwrap();
        writer.session.close().await.unwrap();
        sim.sleep(AGES).await;

        let disk = sim.world().back_up(node(0, 0));
        let (lane, second) = disk.sound().filter(|(lane, _)| lane.is_bulk()).nth(1).unwrap();
        let end = sim.world().node(node(0, 0)).unwrap().known().upto(lane);
        sim.reconfigure(|topology| topology.lost.push(Lost { lane, range: second..end, time: 0 })).await;
        sim.sleep(AGES).await;
        let client = open(sim, node(1, 0)).await;
        let files = client.list(&client.session.latest(), "", true).await.unwrap();
        let mut paths = files.iter().map(|file| str::from_utf8(file.path.as_bytes()).unwrap());
        client.write(paths.find(|path| path.contains(".late-")).unwrap(), Effect::Delete).await.unwrap();
        sim.sleep(AGES).await;
    });
}

/// The simulated operator retires a destroyed site only for bytes that went with it.
#[test]
#[should_panic(expected = "progress: a drain")]
fn a_drain_that_waits_for_a_retirement_without_need_is_caught() {
    unsettled_case(&[Shape::of(4), THREE, THREE], async |sim| {
        let (disks, unshipped) = (back_up(sim, 2), stop_shipping(sim, |lane| lane.author().site != HERE));
        publish(sim, node(2, 0), "unrelated", "lost").await;
        publish(sim, node(0, 0), "f", "data").await;
        restore(sim, disks);
        sim.world().heal([unshipped]);
        sim.world().destroy_site(SiteId(1));
        let stall = sim.world().lose(|_, _, message| matches!(message, Message::Repair(_)));
        let end_with_the_retirement = async {
            sim.comes_true(AGES * 4, |world| world.topology.sites[1].retired).await;
            sim.world().heal([stall]);
        };
        futures::join!(sim.drain(node(0, 0)), end_with_the_retirement);
    });
}

#[test]
fn a_write_counts_though_a_lost_one_had_a_later_stamp() {
    case(&[THREE, THREE], async |sim| {
        let disks = back_up(sim, 0);
        (0..3).for_each(|number| sim.world().end_process(node(1, number), Crash::Kill));
        publish(sim, node(0, 0), "f", "lost").await;
        assert_eq!(read(sim, node(0, 0), "f").await.unwrap(), "lost");
        for (node, disk) in back_up(sim, 0) {
            disk.sound().for_each(|place| sim.world().damage_the_batch(node, place));
        }
        restart_site(sim, HERE);
        (0..3).for_each(|number| sim.world().start(node(1, number)));
        sim.sleep(AGES * 2).await;
        (0..2).for_each(|site| set_clocks(sim, site, -1));
        restore(sim, disks);
        restart_site(sim, SiteId(1));
        sim.settle().await;
        sim.sleep(AGES).await;
        publish(sim, node(0, 0), "f", "new").await;
        assert_eq!(read(sim, node(0, 0), "f").await.unwrap(), "new");
    });
}

/// The restore takes a chunk that only names what the parent had read.
#[test]
fn a_fork_waits_with_its_parent_for_what_a_restore_took() {
    case(&[THREE, THREE], async |sim| {
        publish(sim, node(1, 0), "f", "read").await;
        sim.sleep(SOON).await;
        let (disks, parent) = (back_up(sim, 0), open(sim, node(0, 0)).await);
        sees(sim, &parent, "f", "read").await;
        parent.flush(SOON).await.unwrap();
        let apart = sim.world().isolate(HERE);
        restore(sim, disks);
        sim.sleep(AGES).await;
        let (child, began) = (parent.fork().await.unwrap(), sim.now());
        assert!(matches!(child.put("g", "waits").await, Err(Error::Unavailable(_))));
        assert!(parent.may_fail_to_write(began) && child.may_fail_to_write(began));
        assert!(!open(sim, node(0, 0)).await.may_fail_to_write(began));
        sim.world().heal(apart);
        sim.sleep(AGES * 2).await;
        assert_eq!(read(sim, node(1, 0), "g").await.unwrap(), "waits");
    });
}

/// Nothing tells the site that the writer never heard back.
#[test]
fn a_site_token_waits_for_the_cause_of_a_killed_early_sessions_write() {
    case(&[THREE, THREE], async |sim| {
        stop_shipping(sim, |lane| lane.author().site != HERE);
        publish(sim, node(1, 0), "input", "1").await;
        let (early, other) = (sim.open_early(node(0, 0)).await.unwrap(), open(sim, node(0, 1)).await);
        sees(sim, &early, "input", "1").await;
        other.site_token(SOON).await.unwrap();
        assert!(!other.site_awaits_a_backlog());
        let uncopied = sim.world().lose(|_, _, it| matches!(it, Message::Copy { .. }));
        assert!(sim.within(ms(50), early.put("output", "2")).await.is_none());
        early.kill();
        sim.world().heal([uncopied]);
        sim.sleep(SOON).await;
        assert!(matches!(other.site_token(SOON).await, Err(Error::Unavailable(_))));
        assert!(other.site_awaits_a_backlog());
        sim.settle().await;
        assert_eq!(read(sim, node(1, 0), "output").await.unwrap(), "2");
    });
}
