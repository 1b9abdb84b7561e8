//! What a site can and cannot tell while nodes are absent.

mod dead;
mod failover;
mod interrupted;

use plait_client::Path;
use plait_model::SiteId;
use plait_protocol::wire::peer::Message;
use plait_sim::{Crash, node};

use crate::*;

const HERE: SiteId = SiteId(0);
const HOME: NodeId = node(0, 0);

#[test]
fn a_look_up_misses_no_closed_write_whose_two_disks_are_absent() {
    unsettled_case(&[Shape::of(5)], async |sim| {
        let (writer, absent) = (open(sim, node(0, 4)).await, [node(0, 3), node(0, 4)]);
        let apart = sim.world().lose(move |from, to, message| {
            absent.contains(&from) != absent.contains(&to) && !matches!(message, Message::Locks(_))
        });
        let path = Path::file("f").unwrap();
        writer.put("f", "closed").await.unwrap();
        writer.session.announce(&path).await.unwrap();
        (0..5).for_each(|number| sim.world().end_process(node(0, number), Crash::PowerLoss));
        writer.kill();
        sim.world().heal([apart]);
        (0..3).for_each(|number| sim.world().start(node(0, number)));
        sim.sleep(SOON * 2).await;
        let reader = open(sim, HOME).await;
        let is_answered = reader.session.await_announced(&path).await.is_ok();
        assert!(!is_answered || text(&reader, "f").await.is_some(), "a look-up misses a closed write");
        sim.sleep(AGES).await;
        let began = sim.now();
        let refusal = reader.session.await_closed(&path).await.unwrap_err().to_string();
        assert!(
            refusal.contains("`plait admin remove DIR s0-3 --force`") && sim.now() < began + ms(200),
            "{refusal}"
        );
        sim.world().start(absent[0]);
        sim.sleep(ms(500)).await;
        reader.session.await_closed(&path).await.unwrap();
        assert_eq!(text(&reader, "f").await.as_deref(), Some("closed"));
    });
}

#[test]
fn a_grown_site_of_two_that_was_cut_off_does_not_trust_an_emptied_newcomer() {
    unsettled_case(&[Shape::of(2), THREE], async |sim| {
        let (other, added) = (node(0, 1), node(0, 2));
        publish(sim, HOME, "f", "old").await;
        sim.sleep(SOON).await;
        let unheard = sim.world().lose(move |from, to, _| from == added || to == added);
        sim.add_node(HERE).await;
        sim.sleep(SOON).await;
        let apart = sim.world().lose(move |from, to, _| (from == HOME) != (to == HOME));
        sim.world().heal([unheard]);
        sim.sleep(AGES).await;
        let afar = sim.world().lose(|from, to, _| from.site != to.site);
        let writer = open(sim, other).await;
        writer.put("f", "published").await.unwrap();
        writer.session.close().await.unwrap();
        sim.world().end_process(other, Crash::PowerLoss);
        sim.world().replace_disk(added, None);
        sim.sleep(SOON).await;
        sim.world().heal([apart, afar]);
        sim.world().start(added);
        sim.sleep(AGES).await;
        let seen = open(sim, HOME).await.get("f").await;
        assert!(!seen.is_ok_and(|it| it.unwrap() == "old"), "a published write is missed");
    });
}

#[test]
fn a_rename_is_not_repeated_while_a_dead_node_has_its_first_attempt() {
    case(&[THREE, THREE], async |sim| {
        publish(sim, node(0, 1), "f", "data").await;
        let renamer = open(sim, HOME).await;
        let uncopied = sim.world().lose(|from, _, it| from == HOME && matches!(it, Message::Copy { .. }));
        let faults = async {
            sim.sleep(ms(50)).await;
            sim.world().end_process(HOME, Crash::Kill);
            for other in [node(0, 1), node(0, 2)] {
                sim.world().end_process(other, Crash::PowerLoss);
                sim.world().start(other);
            }
            // So the first attempt cannot be sent again.
            publish(sim, node(1, 0), "g", "newer").await;
            sim.sleep(ms(400)).await;
            assert!(sim.vouch(HERE).await);
        };
        let outcome = futures::future::join(renamer.mv("f", "g"), faults).await.0;
        assert!(outcome.is_err_and(|error| error.to_string().contains("may have taken effect")));
        assert!(renamer.put("later", "data").await.is_err_and(|error| error.is_ended()));
        sim.world().heal([uncopied]);
    });
}
