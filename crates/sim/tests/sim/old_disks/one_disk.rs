//! One disk brings back a record that no floor has counted.

use super::*;

/// Lets `write` reach only the disk of [`HOME`], and gives that disk. The node goes on with an empty one.
pub async fn stored_unsealed<T>(sim: &Sim, client: &Client, write: impl Future<Output = T>) -> Disk {
    let unheard = sim.world().lose(|from, _, it| from == HOME && matches!(it, Message::Copy { .. }));
    let before = sim.world().stored_bytes(HOME);
    assert!(sim.within(ms(100), write).await.is_none() && sim.world().stored_bytes(HOME) > before);
    client.kill();
    let disk = sim.world().back_up(HOME);
    restart_with(sim, HOME, None);
    sim.world().heal([unheard]);
    disk
}

/// Then another node restarts. Nobody can prove that the write was never sealed, so the disk keeps it.
pub async fn stored_once<T>(sim: &Sim, client: &Client, write: impl Future<Output = T>) -> Disk {
    let disk = stored_unsealed(sim, client, write).await.without_terms();
    sim.sleep(ms(600)).await;
    cut_power(sim, &[node(0, 2)]);
    sim.sleep(ms(600)).await;
    disk
}

async fn disk_with_a_rename(sim: &Sim) -> Disk {
    disk_with_a_relocation(sim, true).await
}

/// A disk that alone has a rename or a copy of "f" over "g". Then "f" is deleted.
async fn disk_with_a_relocation(sim: &Sim, renames: bool) -> Disk {
    publish(sim, node(0, 1), "f", "bytes").await;
    publish(sim, node(0, 1), "g", "good").await;
    let client = open(sim, HOME).await;
    let relocation =
        async { if renames { client.rename("f", "g").await } else { client.copy("f", "g").await } };
    let disk = stored_once(sim, &client, relocation).await;
    delete(sim, node(0, 1), "f").await;
    disk
}

async fn g_stays_good(sim: &Sim) {
    sim.sleep(SOON).await;
    assert_eq!(read(sim, node(0, 1), "g").await.unwrap(), "good");
    publish(sim, HOME, "later", "data").await;
    floor_passes(sim, HOME).await;
    assert_eq!(read(sim, HOME, "g").await.unwrap(), "good");
}

#[test]
fn an_old_disks_rename_does_not_show_after_its_source_is_freed() {
    case(&[BRIEF, BRIEF], async |sim| {
        let disk = disk_with_a_rename(sim).await;
        space_is_freed(sim, node(0, 1)).await;
        restart_with(sim, HOME, Some(disk));
        g_stays_good(sim).await;
        for site in [SiteId(0), SiteId(1)] {
            let status = sim.status_of(site).await.unwrap();
            assert!(status.caught_up, "it was never acknowledged, yet {status:?}");
        }
        let later = open(sim, HOME).await;
        later.put("flushed", "in spite of it").await.unwrap();
        later.flush(SOON).await.unwrap();
    });
}

#[test]
fn an_old_disks_copy_that_races_with_the_sweep_shows_whole_or_not_at_all() {
    assert_eq!(outcomes_of_a_race_with_the_sweep(false), ["bytes", "good"]);
}

#[test]
fn an_old_disks_rename_that_races_with_the_sweep_never_shows() {
    assert_eq!(outcomes_of_a_race_with_the_sweep(true), ["good"]);
}

fn outcomes_of_a_race_with_the_sweep(renames: bool) -> Vec<String> {
    thread_local!(static OUTCOMES: RefCell<BTreeSet<String>> = RefCell::default());
    for delay in [0, 10, 30, 60, 100, 150, 220, 300, 450, 700, 1200, 3000] {
        case(&[BRIEF, BRIEF], async move |sim| {
            let disk = disk_with_a_relocation(sim, renames).await;
            floor_passes(sim, node(0, 1)).await;
            sim.sleep(ms(delay)).await;
            restart_with(sim, HOME, Some(disk));
            sim.sleep(AGES).await;
            space_is_freed(sim, HOME).await;
            let g = read(sim, HOME, "g").await.unwrap();
            assert_eq!(read(sim, node(1, 0), "g").await.unwrap(), g);
            OUTCOMES.with_borrow_mut(|seen| seen.insert(g));
        });
    }
    Vec::from_iter(OUTCOMES.take())
}

#[test]
fn a_hopeless_one_stays_unshown_whenever_the_node_loses_power_again() {
    case(&[BRIEF], async |sim| {
        let disk = disk_with_a_rename(sim).await;
        space_is_freed(sim, node(0, 1)).await;
        for life in (0..400).step_by(7) {
            restart_with(sim, HOME, Some(disk.clone()));
            sim.sleep(ms(life)).await;
            cut_power(sim, &[HOME]);
            sim.sleep(ms(600)).await;
        }
        g_stays_good(sim).await;
    });
}

#[test]
fn a_copy_shows_with_its_bytes_when_the_site_has_promised_a_prepared_floor_that_is_not_yet_the_floor() {
    comes_after_a_promise(false);
}

/// The other site may prune by that promise before it has the rename.
#[test]
fn a_rename_does_not_show_when_the_site_has_promised_a_prepared_floor_that_is_not_yet_the_floor() {
    comes_after_a_promise(true);
}

fn comes_after_a_promise(renames: bool) {
    case(&[BRIEF, BRIEF], async move |sim| {
        // The accounts that the first site gets are stripped of their promises, and it sends none of its own.
        floor_passes(sim, HOME).await;
        let mut lost = Vec::new();
        let promised = Rc::new(Cell::new(None));
        let (seen, late) = (promised.clone(), Rc::new(Cell::new(Vec::new())));
        let passed_on = late.clone();
        lost.push(sim.world().lose(move |from, to, message| {
            let Message::CutterCall { cutter_call: CutterCall::Floor(account), .. } = message else {
                return false;
            };
            if from.site == SiteId(0) {
                seen.set(
                    account
                        .promise
                        .clone()
                        .map(|promise| (from, to, message.clone(), promise.prepared_floor)),
                );
            }
            let cutter_call = CutterCall::Floor(Box::new(Account { promise: None, ..*account.clone() }));
            let mut all = passed_on.take();
            all.push((from, to, Message::CutterCall { from, forwarded: false, cutter_call }));
            passed_on.set(all);
            true
        }));
        let disk = disk_with_a_relocation(sim, renames).await;
        let view = published(sim, node(0, 1)).await;
        let (from, to, promise) = loop {
            sim.sleep(ms(20)).await;
            late.take().into_iter().for_each(|(from, to, it)| sim.world().deliver_late(from, to, it));
            if let Some((from, to, promise, _)) = promised.take().filter(|it| it.3.covers(&view.cut)) {
                break (from, to, promise);
            }
        };
        restart_with(sim, HOME, Some(disk));
        sim.sleep(SOON).await;
        sim.world().deliver_late(from, to, promise);
        sim.sleep(SOON).await;
        sim.world().heal(lost);
        if renames { g_stays_good(sim).await } else { the_rename_is_back(sim).await }
    });
}

#[test]
fn an_old_disks_snapshot_does_not_show_after_its_files_are_freed() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 1), "f", "bytes").await;
        let client = open(sim, HOME).await;
        let disk = stored_once(sim, &client, client.session.create_snapshot("s")).await;
        delete(sim, node(0, 1), "f").await;
        space_is_freed(sim, node(0, 1)).await;
        restart_with(sim, HOME, Some(disk));
        sim.sleep(SOON).await;
        assert_eq!(open(sim, HOME).await.session.snapshots().await.unwrap(), []);
    });
}

#[test]
fn an_old_disks_commit_brings_back_its_staged_data() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 1), "g", "good").await;
        let (client, is_staged) = (open(sim, HOME).await, Cell::new(false));
        let pause = async {
            sim.sleep(ms(100)).await;
            is_staged.set(true);
            sim.sleep(ms(20)).await;
        };
        let mut put = Box::pin(client.put_slowly("g", noise(1, 3 * limits::BLOCK).into(), pause));
        while !is_staged.get() {
            sim.within(ms(5), &mut put).await;
        }
        let disk = stored_once(sim, &client, put).await;
        space_is_freed(sim, node(0, 1)).await;
        restart_with(sim, HOME, Some(disk));
        sim.sleep(SOON).await;
        space_is_freed(sim, HOME).await;
        restart_with(sim, HOME, None);
        let data = open(sim, node(0, 1)).await.get("g").await.unwrap();
        assert_eq!(data.unwrap(), noise(1, 3 * limits::BLOCK));
    });
}

#[test]
fn an_old_disks_copy_of_a_destroyed_sites_rename_leaves_its_target_whole() {
    case(&[BRIEF, BRIEF], async |sim| {
        publish(sim, node(0, 1), "g", "good").await;
        let client = unaware_of_a_delete(sim).await;
        let unsealed =
            sim.world().lose(|_, to, it| to.site == SiteId(0) && matches!(it, Message::Copy { .. }));
        let stored = |&(node, _): &(NodeId, Disk)| sim.world().stored_bytes(node);
        let before: Vec<_> = back_up(sim, 0).iter().map(stored).collect();
        client.rename("f", "g").await.unwrap();
        sim.sleep(ms(100)).await;
        sim.world().destroy_site(SiteId(1));
        let mut disks = back_up(sim, 0).into_iter().zip(before);
        let ((primary, disk), _) = disks.find(|(now, before)| stored(now) > *before).unwrap();
        restart_with(sim, primary, None);
        sim.world().heal([unsealed]);
        lose_second_site(sim).await;
        space_is_freed(sim, HOME).await;
        restart_with(sim, primary, Some(disk));
        sim.sleep(SOON).await;
        space_is_freed(sim, HOME).await;
        // Of the first node's lanes, only it and its partner had a copy.
        let expected = if primary == node(0, 2) { "good" } else { "bytes" };
        assert_eq!(read(sim, HOME, "g").await.unwrap(), expected);
    });
}

#[test]
fn an_old_disk_gives_back_what_names_no_freed_data() {
    case(&[BRIEF], async |sim| {
        let client = open(sim, HOME).await;
        let disk = stored_once(sim, &client, client.put("g", "the last copy")).await;
        publish(sim, node(0, 1), "f", "bytes").await;
        floor_passes(sim, node(0, 1)).await;
        restart_with(sim, HOME, Some(disk));
        sees(sim, &open(sim, node(0, 1)).await, "g", "the last copy").await;
    });
}

#[test]
fn a_rename_of_old_data_that_was_acknowledged_just_before_a_power_loss_shows() {
    case(&[BRIEF, BRIEF], async |sim| {
        publish(sim, node(0, 1), "0", "bytes").await;
        floor_passes(sim, HOME).await;
        let site = sim.world().nodes_of(SiteId(0));
        for turn in 0..12 {
            publish(sim, node(0, 1), "other", "data").await;
            sim.sleep(ms(600 + 70 * turn)).await;
            let (from, to) = (turn.to_string(), (turn + 1).to_string());
            // The other site must not be able to give it back.
            let unshipped = stop_shipping(sim, |_| true);
            open(sim, HOME).await.rename(&from, &to).await.unwrap();
            cut_power(sim, &site);
            sim.sleep(SOON).await;
            sim.world().heal([unshipped]);
            sees(sim, &open(sim, HOME).await, &to, "bytes").await;
        }
    });
}

#[test]
fn a_rename_that_outlives_its_node_in_the_network_does_not_show() {
    case(&[BRIEF], async |sim| {
        publish(sim, node(0, 1), "f", "bytes").await;
        publish(sim, node(0, 1), "g", "good").await;
        let (client, delayed) = (open(sim, HOME).await, Rc::new(RefCell::new(Vec::new())));
        let caught = delayed.clone();
        let slow = sim.world().lose(move |from, to, message| {
            if from == HOME && matches!(message, Message::Copy { .. }) {
                caught.borrow_mut().push((to, message.clone()));
            }
            false
        });
        stored_once(sim, &client, client.rename("f", "g")).await;
        sim.world().heal([slow]);
        delete(sim, node(0, 1), "f").await;
        space_is_freed(sim, node(0, 1)).await;
        assert!(!delayed.borrow().is_empty());
        delayed.take().into_iter().for_each(|(to, copy)| sim.world().deliver_late(HOME, to, copy));
        g_stays_good(sim).await;
    });
}
