//! A node starts with batches that no other has.

use super::*;

async fn flush_an_append(sim: &Sim) {
    let writer = open(sim, node(0, 1)).await;
    let born = writer.session.latest().stat("log").await.unwrap().lineage.born.unwrap();
    writer.write("log", Effect::ToFile(born, append(" flushed").into())).await.unwrap();
    writer.flush(AGES).await.unwrap();
    sim.sleep(AGES * 2).await;
}

async fn the_append_stays(sim: &Sim) {
    sim.sleep(AGES).await;
    let log = read(sim, node(1, 0), "log").await;
    assert!(
        log.as_ref().is_some_and(|it| it.ends_with("flushed")),
        "a flushed append is in no file: {log:?}"
    );
}

/// Only the disk of a crashed node has the delete, which was never acknowledged.
fn a_crashed_node_returns_with_a_delete(nodes: u16, meanwhile: impl AsyncFn(&Sim) + Copy + 'static) {
    for has_written in [false, true] {
        unsettled_case(&[Shape { nodes, ..BRIEF }, BRIEF], async move |sim| {
            publish(sim, node(0, 1), "log", "first").await;
            let deleter = open(sim, HOME).await;
            if has_written {
                deleter.put("other", "acknowledged").await.unwrap();
            }
            let disk = one_disk::stored_unsealed(sim, &deleter, deleter.write("log", Effect::Delete)).await;
            sim.world().end_process(HOME, Crash::Kill);
            sim.sleep(AGES).await;
            flush_an_append(sim).await;
            meanwhile(sim).await;
            restart_with(sim, HOME, Some(disk));
            the_append_stays(sim).await;
        });
    }
}

#[test]
fn a_crashed_nodes_unacknowledged_delete_spares_what_was_flushed_since() {
    a_crashed_node_returns_with_a_delete(3, async |_| {});
}

#[test]
fn an_unacknowledged_delete_spares_what_was_flushed_at_a_large_site() {
    a_crashed_node_returns_with_a_delete(30, async |_| {});
}

#[test]
fn an_unacknowledged_delete_spares_what_was_flushed_after_a_second_restart() {
    a_crashed_node_returns_with_a_delete(3, async |sim| {
        for other in [1, 2] {
            cut_power(sim, &[node(0, other)]);
            sim.sleep(AGES).await;
        }
    });
}

#[test]
fn an_unacknowledged_delete_spares_what_was_flushed_after_a_change_of_topology() {
    a_crashed_node_returns_with_a_delete(5, async |sim| {
        sim.reconfigure(|it| it.sites[0].nodes[4].machine = it.sites[0].nodes[3].machine.clone()).await;
        sim.sleep(AGES).await;
    });
}

/// The node goes on with the delete after the fault, which begins just before the job sends that. The job is killed.
fn a_running_node_returns_with_a_delete(is_cut_off: bool, check: impl AsyncFn(&Sim) + Copy + 'static) {
    unsettled_case(&[BRIEF, BRIEF], async move |sim| {
        publish(sim, node(0, 1), "log", "first").await;
        let deleter = open(sim, HOME).await;
        deleter.put("other", "acknowledged").await.unwrap();
        let apart = sim.world().lose(move |from, to, _| is_cut_off && (from == HOME || to == HOME));
        if !is_cut_off {
            sim.world().set_paused(HOME, true);
        }
        assert!(sim.within(ms(100), deleter.write("log", Effect::Delete)).await.is_none());
        deleter.kill();
        sim.sleep(AGES).await;
        flush_an_append(sim).await;
        sim.world().heal([apart]);
        sim.world().set_paused(HOME, false);
        check(sim).await;
    });
}

#[test]
fn a_delete_in_a_paused_nodes_socket_spares_what_was_flushed_since() {
    a_running_node_returns_with_a_delete(false, the_append_stays);
}

#[test]
#[should_panic(expected = "a flushed append is in no file")]
fn a_cut_off_nodes_unacknowledged_delete_spares_what_was_flushed_since() {
    a_running_node_returns_with_a_delete(true, the_append_stays);
}

#[test]
fn an_append_that_a_cut_off_nodes_delete_voids_is_listed_as_lost() {
    a_running_node_returns_with_a_delete(true, async |sim| {
        sim.sleep(AGES * 3).await;
        for home in [HOME, node(1, 0)] {
            crate::lost::lists_only(sim, home, "log", b" flushed").await;
        }
    });
}

#[test]
fn an_acknowledged_write_stays_when_its_partners_disk_is_lost_or_restored() {
    for (partner, is_restored) in [(1, false), (1, true), (2, false), (2, true)] {
        case(&[THREE, THREE], async move |sim| {
            publish(sim, HOME, "f", "old").await;
            sim.sleep(SOON).await;
            let (client, partner) = (open(sim, HOME).await, node(0, partner));
            let backup = is_restored.then(|| sim.world().back_up(partner));
            let unshipped = stop_shipping(sim, |_| true);
            let unpublished = sim.world().lose(|_, _, it| matches!(it, Message::ToVoter(_)));
            client.put("f", "acknowledged").await.unwrap();
            client.kill();
            sim.world().end_process(HOME, Crash::Kill);
            restart_with(sim, partner, backup);
            sim.world().heal([unshipped, unpublished]);
            sim.sleep(SOON).await;
            sim.world().start(HOME);
            sees(sim, &open(sim, node(1, 0)).await, "f", "acknowledged").await;
        });
    }
}

/// The partner is then not among those that are asked.
#[test]
fn an_acknowledged_write_stays_when_its_partner_is_moved_to_its_machine() {
    case(&[Shape::of(5)], async |sim| {
        let (client, partner) = (open(sim, HOME).await, node(0, 4));
        let rack = [HOME, partner];
        let apart = sim.world().lose(move |from, to, _| rack.contains(&from) != rack.contains(&to));
        client.put("f", "acknowledged").await.unwrap();
        client.kill();
        sim.world().end_process(HOME, Crash::PowerLoss);
        restart_with(sim, partner, None);
        sim.world().heal([apart]);
        sim.reconfigure(|it| it.sites[0].nodes[4].machine = it.sites[0].nodes[0].machine.clone()).await;
        sim.sleep(SOON).await;
        sim.world().start(HOME);
        sim.sleep(SOON).await;
        sees(sim, &open(sim, node(0, 1)).await, "f", "acknowledged").await;
    });
}
