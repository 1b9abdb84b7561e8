//! A record without its bytes is no copy, and takes the place of no version that has its own.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use plait_model::SiteId;
use plait_model::status::inventory;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::sweep::{Refill, Sweep};
use plait_sim::{Conditions, Crash, Fullness, node, noise};

use crate::freeing::{SIZE, freed, frees, put_all};
use crate::*;

const LARGE: SiteId = SiteId(0);
const SMALL: SiteId = SiteId(1);

/// A session at the large site, which has flushed "f" before the small one filled up.
async fn flush_and_fill(sim: &Sim) -> Client {
    let client = open(sim, node(0, 0)).await;
    client.put("f", "flushed").await.unwrap();
    client.flush(SOON).await.unwrap();
    fill(sim, SMALL.0, Fullness::Small);
    sim.sleep(SOON).await;
    client
}

/// Retires the large site once the floor has had every chance, and declares lost what the status lists, once.
async fn lose_the_large_site(sim: &Sim, client: Client) {
    sim.sleep(AGES * 2).await;
    client.kill();
    sim.world().destroy_site(LARGE);
    sim.retire(LARGE).await;
    sim.sleep(AGES).await;
    let status = sim.status_of(SMALL).await.unwrap();
    assert!(!status.caught_up && !status.missing.is_empty(), "{status:?}");
    sim.declare_lost(&status).await;
    sim.sleep(AGES).await;
}

#[test]
fn a_flushed_file_outlasts_replacements_whose_bytes_never_came() {
    case(&[BRIEF, BRIEF], async |sim| {
        let client = flush_and_fill(sim).await;
        for version in ["second", "third", "fourth"] {
            client.put("f", version).await.unwrap();
            sim.sleep(SOON).await;
        }
        client.put("draft", "fifth").await.unwrap();
        client.rename("draft", "f").await.unwrap();
        lose_the_large_site(sim, client).await;
        let reader = open(sim, node(1, 0)).await;
        assert_eq!(text(&reader, "f").await.unwrap(), "flushed");
        let status = sim.status_of(SMALL).await.unwrap();
        assert!(status.gone_bytes > 0 && status.declared_bytes == status.gone_bytes, "{status:?}");

        fill(sim, SMALL.0, Fullness::Roomy);
        sim.sleep(SOON).await;
        reader.rename("f", "g").await.unwrap();
        assert_eq!((text(&reader, "f").await, text(&reader, "g").await), (None, Some("flushed".into())));
    });
}

#[test]
fn and_appends_and_overwrites_whose_bytes_never_came() {
    case(&[BRIEF, BRIEF], async |sim| {
        let client = flush_and_fill(sim).await;
        client.write("f", Effect::WriteAt(0, "changed".into())).await.unwrap();
        client.write("f", append("more")).await.unwrap();
        lose_the_large_site(sim, client).await;
        assert_eq!(read(sim, node(1, 0), "f").await.unwrap(), "flushed");
    });
}

#[test]
fn a_rename_of_a_partly_lost_file_keeps_the_rest_of_it() {
    case(&[BRIEF, BRIEF], async |sim| {
        publish(sim, node(0, 0), "target", "replaced").await;
        let client = flush_and_fill(sim).await;
        client.write("f", append(" and lost")).await.unwrap();
        client.rename("f", "target").await.unwrap();
        lose_the_large_site(sim, client).await;
        let reader = open(sim, node(1, 0)).await;
        assert_eq!(text(&reader, "f").await.unwrap(), "flushed");
        assert_eq!(text(&reader, "target").await.unwrap(), "replaced");
    });
}

#[test]
fn a_flushed_file_outlasts_renames_of_a_replacement_whose_bytes_never_came() {
    case(&[BRIEF, BRIEF], async |sim| {
        let client = flush_and_fill(sim).await;
        client.put("f", "second").await.unwrap();
        client.rename("f", "g").await.unwrap();
        client.rename("g", "h").await.unwrap();
        lose_the_large_site(sim, client).await;
        fill(sim, SMALL.0, Fullness::Roomy);
        sim.sleep(SOON).await;
        let client = open(sim, node(1, 0)).await;
        client.write("f", append(" and more")).await.unwrap();
        assert_eq!(text(&client, "f").await.unwrap(), "flushed and more");
        client.rename("h", "bin").await.unwrap();
        assert_eq!(text(&client, "h").await, None, "a file that is known to be lost moves");
    });
}

#[test]
fn an_append_after_a_declaration_keeps_the_restored_file() {
    append_after_a_declaration(false);
}

#[test]
fn an_append_before_a_declarations_first_round_keeps_the_restored_file() {
    append_after_a_declaration(true);
}

fn append_after_a_declaration(is_prompt: bool) {
    case(&[BRIEF, BRIEF, BRIEF], async move |sim| {
        let fast = SiteId(2);
        let client = open(sim, node(0, 0)).await;
        client.put("f", "flushed").await.unwrap();
        client.flush(SOON).await.unwrap();
        [SMALL, fast].iter().for_each(|site| fill(sim, site.0, Fullness::Small));
        sim.sleep(SOON).await;
        client.write("f", append(" and lost")).await.unwrap();
        client.rename("f", "g").await.unwrap();
        sim.sleep(AGES * 2).await;
        client.kill();
        sim.world().destroy_site(LARGE);
        sim.retire(LARGE).await;
        [SMALL, fast].iter().for_each(|site| fill(sim, site.0, Fullness::Roomy));
        sim.sleep(AGES).await;

        let apart = sim.world().isolate(fast);
        let nodes = sim.world().nodes_of(fast);
        nodes.iter().for_each(|&node| sim.world().change(node, |it| it.skew = 3_600_000_000_000));
        sim.sleep(SOON).await;
        publish(sim, node(2, 0), "other", "").await;
        let declare = async { sim.declare_lost(&sim.status_of(SMALL).await.unwrap()).await };
        let append_at_once = async {
            let client = open(sim, node(1, 0)).await;
            let has_spread = std::rc::Rc::new(std::cell::Cell::new(false));
            let is_declared = has_spread.clone();
            let no_rounds = sim.world().lose(move |from, to, it| {
                let spreads = [from, to].contains(&node(1, 0))
                    && matches!(it, Message::Topology(new) if !new.topology.lost.is_empty());
                has_spread.set(has_spread.get() || spreads);
                is_prompt && has_spread.get() && to.site == SMALL && matches!(it, Message::ToCutter(_))
            });
            while is_prompt && !is_declared.get() {
                sim.sleep(ms(1)).await;
            }
            sim.sleep(ms(10)).await;
            assert_eq!(text(&client, "f").await.unwrap(), "flushed");
            client.write("f", append(" and more")).await.unwrap();
            sim.world().heal([no_rounds]);
            client
        };
        let client = if is_prompt {
            futures::future::join(append_at_once, declare).await.0
        } else {
            declare.await;
            sim.sleep(AGES).await;
            append_at_once.await
        };
        sim.world().heal(apart);
        assert_eq!(text(&client, "f").await.unwrap(), "flushed and more");
    });
}

#[test]
fn a_small_site_frees_what_was_replaced_renamed_and_deleted_without_its_bytes() {
    case(&[BRIEF, BRIEF], async |sim| {
        let client = open(sim, node(0, 0)).await;
        put_all(&client, &["f"]).await;
        client.flush(SOON).await.unwrap();
        fill(sim, SMALL.0, Fullness::Small);
        sim.sleep(SOON).await;
        client.put("f", "second").await.unwrap();
        client.rename("f", "g").await.unwrap();
        sim.sleep(AGES * 2).await;
        assert!(freed(sim, SMALL.0).await < SIZE as u64);
        client.write("g", Effect::Delete).await.unwrap();
        frees(sim, SMALL.0, 1).await;
        client.flush(AGES).await.unwrap();
    });
}

#[test]
fn lost_bytes_in_a_hole_do_not_read_as_zeros() {
    case(&[BRIEF, BRIEF], async |sim| {
        let client = flush_and_fill(sim).await;
        client.write("f", Effect::Truncate(100)).await.unwrap();
        client.write("f", Effect::WriteAt(50, "late".into())).await.unwrap();
        lose_the_large_site(sim, client).await;
        let got = open(sim, node(1, 0)).await.get("f").await;
        assert!(matches!(got, Err(plait_client::Error::Lost(_))), "{got:?}");
    });
}

#[test]
fn the_earlier_version_is_freed_once_its_replacement_has_come() {
    case(&[BRIEF, BRIEF], async |sim| {
        let client = open(sim, node(0, 0)).await;
        put_all(&client, &["f"]).await;
        client.flush(SOON).await.unwrap();
        fill(sim, SMALL.0, Fullness::Small);
        sim.sleep(SOON).await;
        client.put("f", "second").await.unwrap();
        frees(sim, LARGE.0, 1).await;
        sim.sleep(AGES).await;
        // The first version is all that the small site has of the file.
        assert!(freed(sim, SMALL.0).await < SIZE as u64);
        fill(sim, SMALL.0, Fullness::Roomy);
        frees(sim, SMALL.0, 1).await;
    });
}

#[test]
fn a_small_site_frees_what_a_large_one_deletes_behind_data_that_does_not_fit() {
    case(&[BRIEF, BRIEF], async |sim| {
        let client = open(sim, node(0, 0)).await;
        put_all(&client, &["old"]).await;
        client.flush(SOON).await.unwrap();
        fill(sim, SMALL.0, Fullness::Small);
        sim.sleep(SOON).await;
        client.put("new", noise(1, SIZE)).await.unwrap();
        client.write("old", Effect::Delete).await.unwrap();
        frees(sim, SMALL.0, 1).await;
    });
}

#[test]
fn the_status_counts_no_record_without_its_bytes() {
    case(&[BRIEF, BRIEF], async |sim| {
        let client = flush_and_fill(sim).await;
        put_all(&client, &["g"]).await;
        sim.sleep(AGES).await;
        let (large, small) = (sim.status_of(LARGE).await.unwrap(), sim.status_of(SMALL).await.unwrap());
        assert!(!large.caught_up && large.unflushed_bytes >= SIZE as u64, "{large:?}");
        assert!(!small.caught_up && small.short_of_copies_bytes >= SIZE as u64, "{small:?}");
        assert!(small.missing.is_empty(), "{small:?}");
    });
}

#[test]
fn holders_that_have_yet_to_start_after_a_power_cut_make_no_flush_succeed() {
    for first in 0..3 {
        case(&[BRIEF, BRIEF], async move |sim| {
            let client = flush_and_fill(sim).await;
            put_all(&client, &["g"]).await;
            sim.sleep(SOON).await;
            (0..3).for_each(|number| sim.world().end_process(node(0, number), Crash::PowerLoss));
            fill(sim, SMALL.0, Fullness::Roomy);
            sim.world().start(node(0, first));
            sim.sleep(AGES).await;
            assert_eq!(sim.status_of(SMALL).await.unwrap().gone_bytes, 0);
            let no_bytes = sim.world().lose(
                |_, _, it| matches!(it, Message::Sweep(Sweep::Refill(refill)) if !refill.batches.is_empty()),
            );
            (0..3).for_each(|number| sim.world().start(node(0, number)));
            // The oracle checks a flush that succeeds.
            _ = client.flush(AGES).await;
            sim.world().heal([no_bytes]);
            client.flush(AGES * 2).await.unwrap();
        });
    }
}

#[test]
fn deleted_bytes_that_only_a_silent_site_has_hold_up_no_flush() {
    unsettled_case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        (0..2).for_each(|site| fill(sim, site, Fullness::Small));
        sim.sleep(SOON).await;
        publish(sim, node(2, 0), "f", "bytes").await;
        let client = open(sim, node(0, 0)).await;
        sees(sim, &client, "f", "bytes").await;
        sim.sleep(ms(100)).await;
        sim.world().isolate(SiteId(2));
        (0..2).for_each(|site| fill(sim, site, Fullness::Roomy));
        sim.sleep(SOON).await;
        client.put("g", "was written after reading it").await.unwrap();
        assert!(client.flush(AGES).await.is_err(), "only the silent site has what the session saw");
        client.write("f", Effect::Delete).await.unwrap();
        client.flush(AGES).await.unwrap();
    });
}

#[test]
fn a_refill_keeps_to_the_cap() {
    const MB: usize = 1_000_000;
    let capped = Shape { cap_mbit: 8, remote_copies: 1, ..THREE };
    case(&[capped, capped], async |sim| {
        let client = flush_and_fill(sim).await;
        for file in 0..80 {
            client.put(&file.to_string(), noise(file, MB / 10)).await.unwrap();
        }
        sim.sleep(AGES * 3).await;
        let refilled = Rc::new(Cell::new(0));
        let counted = refilled.clone();
        sim.world().lose(move |from, _, message| {
            if let (LARGE, Message::Sweep(Sweep::Refill(refill))) = (from.site, message) {
                counted.set(counted.get() + refill.bytes());
            }
            false
        });
        fill(sim, SMALL.0, Fullness::Roomy);
        let began = sim.now();
        client.flush(AGES * 5).await.unwrap();
        let (bytes, took) = (refilled.get(), sim.now() - began);
        assert!((8 * MB..10 * MB).contains(&bytes) && took > ms(7000), "{bytes} bytes in {took:?}");
    });
}

#[test]
fn a_search_for_bytes_passes_over_holders_that_have_fallen_silent() {
    unsettled_case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        let client = flush_and_fill(sim).await;
        client.put("g", "hollow").await.unwrap();
        sim.sleep(SOON).await;
        let (third, sought) = (SiteId(2), Rc::new([Cell::new(0), Cell::new(0)]));
        let counts = sought.clone();
        sim.world().lose(move |_, to, message| {
            let is_seek = matches!(message, Message::Sweep(Sweep::Seek { .. }));
            counts[usize::from(to.site == third)].update(|count| count + u32::from(is_seek));
            is_seek
        });
        fill(sim, SMALL.0, Fullness::Roomy);
        stop_pulling(sim, |_| true);
        while sought[0].get() == 0 {
            sim.sleep(ms(10)).await;
        }
        sim.world().isolate(third);
        sim.sleep(ms(2900)).await;
        sought.iter().for_each(|count| count.set(0));
        sim.sleep(ms(15_000)).await;
        assert!(sought[0].get() > 0 && sought[1].get() == 0, "{sought:?}");
    });
}

#[test]
#[should_panic(expected = "a site with room shows a file that it cannot read")]
fn a_site_with_room_reads_what_a_full_one_has_relayed() {
    unsettled_case(&[THREE, THREE, THREE], async |sim| {
        let [here, there] = [LARGE, SiteId(2)].map(|site| sim.world().nodes_of(site));
        publish(sim, node(0, 0), "f", "old").await;
        fill(sim, SMALL.0, Fullness::Small);
        sim.sleep(SOON).await;
        sim.world().cut(&here, &there);
        publish(sim, node(0, 0), "f", "new").await;
        sim.sleep(AGES).await;
        let read = open(sim, node(2, 0)).await.get("f").await;
        assert!(read.is_ok(), "a site with room shows a file that it cannot read: {read:?}");
    });
}

#[test]
fn a_silent_sites_rename_keeps_the_write_that_it_missed() {
    case(&[BRIEF, BRIEF, BRIEF], async |sim| {
        let silent = node(2, 0);
        publish(sim, node(1, 0), "f", "").await;
        let (writer, renamer) = (open(sim, node(1, 0)).await, open(sim, silent).await);
        sees(sim, &renamer, "f", "").await;
        let born = writer.session.latest().stat("f").await.unwrap().lineage.born.unwrap();
        let unshipped = stop_shipping(sim, move |lane| lane.author().site == silent.site);
        renamer.rename("f", "g").await.unwrap();
        renamer.session.close().await.unwrap();
        writer.write("f", Effect::ToFile(born, append("missed").into())).await.unwrap();
        writer.write("f", Effect::Delete).await.unwrap();
        writer.session.close().await.unwrap();
        sim.sleep(AGES).await;

        // A site that lacks bytes while another is silent takes its prepared floor for the floor.
        let apart = sim.world().isolate(silent.site);
        fill(sim, SMALL.0, Fullness::Small);
        sim.sleep(SOON).await;
        publish(sim, node(0, 0), "hollow", "data").await;
        sim.sleep(AGES).await;
        fill(sim, SMALL.0, Fullness::Roomy);
        sim.world().heal(apart.into_iter().chain([unshipped]));
        sim.sleep(AGES).await;
        for site in 0..3 {
            let reader = open(sim, node(site, 0)).await;
            let files = reader.list(&reader.session.latest(), "", true).await.unwrap();
            let mut paths = files.iter().map(|file| str::from_utf8(file.path.as_bytes()).unwrap());
            let late = paths.find(|path| path.contains(".late-"));
            assert_eq!(text(&reader, late.expect("a late file shows")).await.unwrap(), "missed");
        }
    });
}

#[test]
fn a_refill_does_not_wait_out_the_rest_after_a_slow_survey() {
    case(&[BRIEF, BRIEF], async |sim| {
        let (client, nodes) = (flush_and_fill(sim).await, sim.world().nodes_of(SMALL));
        client.put("f", "hollow").await.unwrap();
        sim.sleep(SOON).await;
        nodes.iter().for_each(|&node| sim.world().change(node, |it| it.index = ms(1500)));
        sim.sleep(ms(500)).await;
        // No question that was asked while the disks were full is left over.
        let unasked = sim.world().lose(|_, _, it| matches!(it, Message::Sweep(_)));
        sim.sleep(AGES).await;
        nodes.iter().for_each(|&node| sim.world().change(node, |it| *it = Conditions::default()));
        sim.sleep(SOON).await;
        sim.world().heal([unasked]);
        sim.sleep(AGES * 2).await;
        assert_eq!(sim.status_of(SMALL).await.unwrap().short_of_copies_bytes, 0);
    });
}

#[test]
fn a_late_answer_makes_no_search_wait_for_a_dead_holder() {
    for restarts in [false, true] {
        case(&[BRIEF, BRIEF, BRIEF], async move |sim| {
            let client = flush_and_fill(sim).await;
            client.put("g", "hollow").await.unwrap();
            sim.sleep(SOON).await;
            let first_answers = Rc::new(RefCell::new(BTreeMap::new()));
            let held = first_answers.clone();
            let unanswered = sim.world().lose(move |from, to, it| {
                let has_data =
                    matches!(it, Message::Sweep(Sweep::Refill(refill)) if !refill.batches.is_empty());
                if has_data {
                    held.borrow_mut().entry(to).or_insert((from, it.clone()));
                }
                has_data
            });
            fill(sim, SMALL.0, Fullness::Roomy);
            sim.sleep(AGES * 3).await;
            sim.world().heal([unanswered]);
            sim.sleep(AGES).await;
            first_answers
                .take()
                .into_iter()
                .for_each(|(to, (from, it))| sim.world().deliver_late(from, to, it));

            fill(sim, SMALL.0, Fullness::Small);
            sim.sleep(SOON).await;
            client.put("h", "hollow").await.unwrap();
            sim.sleep(SOON).await;
            let holders = Rc::new(RefCell::new(Vec::new()));
            let asked = holders.clone();
            let unasked = sim.world().lose(move |_, to, it| {
                let is_seek = to.site != SMALL && matches!(it, Message::Sweep(Sweep::Seek { .. }));
                asked.borrow_mut().extend(is_seek.then_some(to));
                is_seek
            });
            fill(sim, SMALL.0, Fullness::Roomy);
            sim.sleep(SOON).await;
            assert!(!holders.borrow().is_empty());
            for holder in holders.take() {
                sim.world().end_process(holder, Crash::Kill);
                if restarts {
                    sim.world().start(holder);
                }
            }
            sim.world().heal([unasked]);
            sim.sleep(AGES * 2).await;
            assert_eq!(sim.status_of(SMALL).await.unwrap().short_of_copies_bytes, 0);
        });
    }
}

/// Waits until an answer with bytes is sent, and gives its sender, its receiver and itself. Unless `arrives`, all such are lost.
async fn first_refill(sim: &Sim, arrives: bool) -> (NodeId, NodeId, Refill) {
    let first = Rc::new(RefCell::new(None));
    let seen = first.clone();
    let watch = sim.world().lose(move |from, to, it| match it {
        Message::Sweep(Sweep::Refill(refill)) if !refill.batches.is_empty() => {
            seen.borrow_mut().get_or_insert((from, to, refill.clone()));
            !arrives
        }
        _ => false,
    });
    assert!(sim.comes_true(AGES, |_| first.borrow().is_some()).await);
    sim.world().heal([watch]);
    first.take().unwrap()
}

#[test]
fn an_answer_that_waited_out_a_partition_delays_no_later_search() {
    case(&[BRIEF, Shape { remote_copies: 1, ..BRIEF }], async |sim| {
        let client = flush_and_fill(sim).await;
        client.put("g", "hollow").await.unwrap();
        sim.sleep(SOON).await;
        fill(sim, SMALL.0, Fullness::Roomy);
        let (from, to, refill) = first_refill(sim, false).await;
        let apart = sim.world().isolate(SMALL);
        sim.sleep(AGES * 4).await;
        sim.world().heal(apart);
        sim.sleep(ms(1000)).await;
        sim.world().deliver_late(from, to, Message::Sweep(Sweep::Refill(refill)));

        fill(sim, SMALL.0, Fullness::Small);
        sim.sleep(SOON).await;
        client.put("h", "hollow").await.unwrap();
        sim.sleep(SOON).await;
        let unasked = sim.world().lose(|_, _, it| matches!(it, Message::Sweep(Sweep::Seek { .. })));
        fill(sim, SMALL.0, Fullness::Roomy);
        sim.sleep(SOON).await;
        sim.world().heal([unasked]);
        client.flush(AGES * 2).await.unwrap();
    });
}

#[test]
fn a_refill_of_a_batch_that_has_rotted_since_takes_no_room() {
    case(&[BRIEF, BRIEF], async |sim| {
        let (client, nodes) = (flush_and_fill(sim).await, sim.world().nodes_of(SMALL));
        client.put("g", "hollow").await.unwrap();
        sim.sleep(SOON).await;
        stop_pulling(sim, |_| true);
        // A scrub comes before the sweep that would store the answer.
        nodes.iter().for_each(|&node| sim.world().change(node, |it| it.index = ms(1200)));
        fill(sim, SMALL.0, Fullness::Roomy);
        let (_, holder, refill) = first_refill(sim, true).await;
        let place = (refill.lane, refill.batches[0].0);
        sim.sleep(ms(150)).await;
        sim.world().damage_the_batch(holder, place);
        sim.sleep(AGES).await;
        let inventory = client.session.inventory(SMALL).await.unwrap();
        assert!(!inventory.nodes[&holder].batches.of(place.0).covers(&(place.1..place.1 + 1)));
        assert!(
            sim.world().back_up(holder).sound().all(|it| it != place),
            "room: no sweep knows of this batch"
        );
    });
}

#[test]
fn a_flushed_file_outlasts_a_declaration_that_its_cutter_hears_first() {
    case(&[BRIEF, BRIEF], async |sim| {
        let client = flush_and_fill(sim).await;
        client.put("f", "second").await.unwrap();
        sim.sleep(AGES * 2).await;
        client.kill();
        sim.world().destroy_site(LARGE);
        sim.retire(LARGE).await;
        sim.sleep(AGES).await;
        let status = sim.status_of(SMALL).await.unwrap();
        let mut topology = sim.world().topology.clone();
        let cutter = topology.node_named(&status.cutter).unwrap();
        let operator = open(sim, cutter).await;
        let sites = [operator.session.inventory(SMALL).await.unwrap()];
        let missing = status.missing.iter().map(|gap| (gap.lane.parse().unwrap(), gap.from..gap.to));
        topology.lost = inventory::declaration(&missing.collect(), &sites);
        topology.version += 1;

        let untold = sim.world().lose(|_, _, it| matches!(it, Message::Topology(_)));
        sim.world().configure(topology.clone());
        sim.within(SOON, operator.session.reconfigure(topology)).await;
        sim.world().heal([untold]);
        sim.sleep(SOON).await;
        assert_eq!(read(sim, node(1, 0), "f").await.unwrap(), "flushed");
    });
}

#[test]
fn no_copy_is_short_of_lost_bytes_while_one_holder_is_late_to_sweep() {
    case(&[Shape { nodes: 4, shards: 1, ..BRIEF }; 2], async |sim| {
        let client = flush_and_fill(sim).await;
        for number in 0..4 {
            publish(sim, node(LARGE.0, number), &format!("g{number}"), "never came").await;
        }
        lose_the_large_site(sim, client).await;
        fill(sim, SMALL.0, Fullness::Roomy);
        sim.sleep(SOON).await;
        // This holder has no replica of its own to ask.
        sim.world()
            .lose(|_, to, it| to == node(SMALL.0, 3) && matches!(it, Message::Sweep(Sweep::Answer { .. })));
        for number in 0..4 {
            floor::delete(sim, node(SMALL.0, 0), &format!("g{number}")).await;
        }
        sim.sleep(AGES).await;
        let status = sim.status_of(SMALL).await.unwrap();
        assert!(status.gone_bytes > 0, "the holder has swept");
        assert_eq!(status.short_of_copies_bytes, 0);
    });
}
