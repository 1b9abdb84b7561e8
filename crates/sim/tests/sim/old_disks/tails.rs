//! A node starts with batches that no other has.

use super::*;

/// Only the disk of a crashed node has the delete, which was never acknowledged.
fn a_crashed_node_returns_with_a_delete(another_restarts: bool) {
    unsettled_case(&[BRIEF, BRIEF], async move |sim| {
        publish(sim, node(0, 1), "log", "first").await;
        let deleter = open(sim, HOME).await;
        let disk = one_disk::stored_unsealed(sim, &deleter, deleter.write("log", Effect::Delete)).await;
        sim.world().end_process(HOME, Crash::Kill);
        sim.sleep(AGES).await;
        let writer = open(sim, node(0, 1)).await;
        let born = writer.session.latest().stat("log").await.unwrap().lineage.born.unwrap();
        writer.write("log", Effect::ToFile(born, append(" flushed").into())).await.unwrap();
        writer.flush(AGES).await.unwrap();
        sim.sleep(AGES * 2).await;
        if another_restarts {
            cut_power(sim, &[node(0, 2)]);
            sim.sleep(AGES).await;
        }
        restart_with(sim, HOME, Some(disk));
        sim.sleep(AGES).await;
        if another_restarts {
            // Nothing rules the delete out, so it shows.
            sim.sleep(AGES * 2).await;
            for home in [HOME, node(1, 0)] {
                crate::lost::lists_only(sim, home, "log", b" flushed").await;
            }
            return;
        }
        let log = read(sim, node(1, 0), "log").await;
        assert!(
            log.as_ref().is_some_and(|it| it.ends_with("flushed")),
            "a flushed append is in no file: {log:?}"
        );
    });
}

#[test]
fn a_crashed_nodes_unacknowledged_delete_spares_what_was_flushed_since() {
    a_crashed_node_returns_with_a_delete(false);
}

#[test]
fn an_unacknowledged_delete_spares_what_was_flushed_after_a_second_restart() {
    a_crashed_node_returns_with_a_delete(true);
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
