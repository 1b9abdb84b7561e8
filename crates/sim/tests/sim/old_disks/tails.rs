//! A node starts or returns with batches that no other has.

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

#[test]
fn an_unacknowledged_delete_spares_what_was_flushed_though_its_partner_has_died_since() {
    for partner in [1, 2] {
        a_crashed_node_returns_with_a_delete(3, async move |sim| {
            sim.world().end_process(node(0, partner), Crash::PowerLoss)
        });
    }
}

#[test]
#[should_panic(expected = "a flushed append is in no file")]
fn a_crashed_nodes_delete_spares_what_was_flushed_beside_a_silent_partner() {
    a_crashed_node_returns_with_a_delete(3, async |sim| crate::faults::keep_tails(sim));
}

/// `fault` has a job send the delete, and gives the network faults to heal. The job is killed.
fn a_running_node_returns_with_a_delete(
    nodes: u16,
    fault: impl AsyncFn(&Sim, &Client) -> Vec<u64> + Copy + 'static,
) {
    case(&[Shape { nodes, ..BRIEF }, BRIEF], async move |sim| {
        publish(sim, node(0, 1), "log", "first").await;
        let (deleter, bystander) = (open(sim, HOME).await, open(sim, HOME).await);
        deleter.put("other", "acknowledged").await.unwrap();
        bystander.write("kept", append("before")).await.unwrap();
        let faults = fault(sim, &deleter).await;
        deleter.kill();
        sim.sleep(AGES).await;
        flush_an_append(sim).await;
        sim.world().heal(faults);
        sim.world().set_paused(HOME, false);
        the_append_stays(sim).await;
        bystander.write("kept", append(" and after")).await.unwrap();
        bystander.flush(AGES).await.unwrap();
        sees(sim, &open(sim, node(1, 0)).await, "kept", "before and after").await;
    });
}

async fn send_the_delete(sim: &Sim, deleter: &Client) {
    assert!(sim.within(ms(100), deleter.write("log", Effect::Delete)).await.is_none());
}

#[test]
fn a_delete_in_a_paused_nodes_socket_spares_what_was_flushed_since() {
    a_running_node_returns_with_a_delete(3, async |sim, deleter| {
        sim.world().set_paused(HOME, true);
        send_the_delete(sim, deleter).await;
        Vec::new()
    });
}

#[test]
fn a_cut_off_nodes_unacknowledged_delete_spares_what_was_flushed_since() {
    a_running_node_returns_with_a_delete(3, async |sim, deleter| {
        let apart = sim.world().lose(|from, to, _| from == HOME || to == HOME);
        send_the_delete(sim, deleter).await;
        vec![apart]
    });
}

/// Above 24 nodes, rounds pass through a tree.
#[test]
fn a_cut_off_node_of_a_large_site_discards_its_unacknowledged_delete() {
    unsettled_case(&[Shape::of(26)], async |sim| {
        publish(sim, HOME, "log", "first").await;
        let deleter = open(sim, HOME).await;
        let others = Vec::from_iter(sim.world().nodes().into_iter().filter(|&it| it != HOME));
        let apart = sim.world().cut(&[HOME], &others);
        send_the_delete(sim, &deleter).await;
        deleter.kill();
        sim.sleep(ms(2500)).await;
        sim.world().heal(apart);
        sim.sleep(ms(2500)).await;
        assert_eq!(read(sim, HOME, "log").await.as_deref(), Some("first"));
    });
}

/// The connections stall, and deliver the copies when they heal.
#[test]
fn a_delete_on_its_way_to_a_partner_spares_what_was_flushed_since() {
    for is_one_way in [false, true] {
        a_running_node_returns_with_a_delete(5, async move |sim, deleter| {
            let others = Vec::from_iter(sim.world().nodes().into_iter().filter(|&it| it != HOME));
            let faults = match is_one_way {
                true => vec![sim.world().cut_one_way(&[HOME], &others)],
                false => sim.world().cut(&[HOME], &others).into(),
            };
            send_the_delete(sim, deleter).await;
            faults
        });
    }
}

#[test]
fn a_cut_off_nodes_delete_spares_what_was_flushed_after_restarts_and_a_change_of_topology() {
    a_running_node_returns_with_a_delete(5, async |sim, deleter| {
        let others = Vec::from_iter(sim.world().nodes().into_iter().filter(|&it| it != HOME));
        let faults = sim.world().cut(&[HOME], &others);
        send_the_delete(sim, deleter).await;
        deleter.kill();
        for other in 1..5 {
            sim.sleep(AGES).await;
            cut_power(sim, &[node(0, other)]);
        }
        sim.reconfigure(|it| it.sites[0].nodes[4].machine = it.sites[0].nodes[3].machine.clone()).await;
        faults.into()
    });
}

#[test]
fn a_delete_that_a_hung_node_had_stored_spares_what_was_flushed_since() {
    a_running_node_returns_with_a_delete(3, async |sim, deleter| {
        let unsent = sim.world().lose(|from, _, it| from == HOME && matches!(it, Message::Copy { .. }));
        send_the_delete(sim, deleter).await;
        sim.world().set_paused(HOME, true);
        vec![unsent]
    });
}

/// The node runs just long enough to send its challenge, so the answer lies in its socket.
#[test]
fn a_delete_at_a_node_that_hangs_twice_spares_what_was_flushed_since() {
    a_running_node_returns_with_a_delete(3, async |sim, deleter| {
        sim.world().set_paused(HOME, true);
        deleter.stop_before_writing(ms(800));
        let blink = async {
            sim.sleep(ms(820)).await;
            sim.world().set_paused(HOME, false);
            sim.world().set_paused(HOME, true);
        };
        let delete = sim.within(ms(850), deleter.write("log", Effect::Delete));
        assert!(futures::future::join(delete, blink).await.0.is_none());
        Vec::new()
    });
}

/// The partner hangs while it syncs the delete, or an earlier write that the delete waits for.
fn a_partner_returns_with_a_delete(is_queued: bool) {
    case(&[Shape { nodes: 2, ..BRIEF }, BRIEF, BRIEF], async move |sim| {
        publish(sim, HOME, "log", "first").await;
        let (deleter, writer, partner) = (open(sim, HOME).await, open(sim, node(1, 0)).await, node(0, 1));
        sees(sim, &writer, "log", "first").await;
        // A busy node has several batches under way.
        sim.world().report_load(HOME, 0.2);
        sim.sleep(SOON).await;
        sim.world().change(partner, |it| it.sync = ms(600));
        if is_queued {
            assert!(sim.within(ms(20), deleter.put("other", "data")).await.is_none());
        }
        send_the_delete(sim, &deleter).await;
        sim.world().set_paused(partner, true);
        sim.world().relieve(partner, |it| it.sync = ms(1));
        deleter.kill();
        sim.sleep(AGES).await;
        let born = writer.session.latest().stat("log").await.unwrap().lineage.born.unwrap();
        writer.write("log", Effect::ToFile(born, append(" flushed").into())).await.unwrap();
        writer.flush(AGES).await.unwrap();
        sim.world().set_paused(partner, false);
        the_append_stays(sim).await;
    });
}

#[test]
fn a_delete_that_a_hung_partner_had_queued_spares_what_was_flushed_since() {
    a_partner_returns_with_a_delete(true);
}

#[test]
fn a_delete_that_a_hung_partner_was_syncing_spares_what_was_flushed_since() {
    a_partner_returns_with_a_delete(false);
}

/// The partner has the delete, so it shows without waiting for that disk.
#[test]
fn a_delete_does_not_wait_for_its_nodes_hung_disk() {
    case(&[BRIEF, BRIEF], async |sim| {
        publish(sim, node(0, 1), "log", "first").await;
        let deleter = open(sim, HOME).await;
        deleter.put("other", "acknowledged").await.unwrap();
        sim.world().change(HOME, |it| it.sync = ms(60_000));
        send_the_delete(sim, &deleter).await;
        deleter.kill();
        sim.sleep(ms(5000)).await;
        assert_eq!(read(sim, node(0, 1), "log").await, None);
        sim.world().relieve(HOME, |it| it.sync = ms(1));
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
