//! What a site can and cannot tell while nodes are absent.

mod failover;
mod interrupted;

use plait_client::Path;
use plait_model::SiteId;
use plait_protocol::wire::peer::Message;
use plait_sim::{Crash, Disk, node};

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

const DEAD: NodeId = node(0, 2);
const RESTARTED: NodeId = node(0, 1);

async fn restart(sim: &Sim, node: NodeId) {
    sim.world().end_process(node, Crash::PowerLoss);
    sim.sleep(ms(1000)).await;
    sim.world().start(node);
}

async fn kill(sim: &Sim, node: NodeId) {
    sim.world().end_process(node, Crash::PowerLoss);
    sim.sleep(SOON).await;
}

/// What needs all that the site has acknowledged works soon.
async fn knows_its_writes(sim: &Sim, name: &str) {
    let (began, client) = (sim.now(), open(sim, HOME).await);
    client.session.claim(name).await.unwrap().release().await.unwrap();
    client.put(name, "x").await.unwrap();
    client.site_token(SOON).await.unwrap();
    assert!(sim.now() < began + SOON, "progress: {name} took {:?}", sim.now() - began);
}

#[test]
fn a_rolling_restart_beside_a_dead_node_stops_nothing() {
    for shape in [THREE, Shape::of(5)] {
        unsettled_case(&[shape, THREE], async |sim| {
            publish(sim, DEAD, "f", "x").await;
            kill(sim, DEAD).await;
            let nodes = sim.world().nodes_of(HERE);
            for &node in nodes.iter().chain(&nodes).filter(|&&node| node != DEAD) {
                restart(sim, node).await;
                knows_its_writes(sim, &format!("{:?}", sim.now())).await;
            }
        });
    }
}

#[test]
fn a_power_cut_beside_a_dead_node_stops_nothing() {
    unsettled_case(&[THREE, THREE], async |sim| {
        publish(sim, DEAD, "f", "x").await;
        kill(sim, DEAD).await;
        futures::join!(restart(sim, HOME), restart(sim, RESTARTED));
        knows_its_writes(sim, "g").await;
    });
}

#[test]
fn a_restart_beside_two_dead_nodes_stops_no_look_up() {
    unsettled_case(&[Shape::of(5), THREE], async |sim| {
        futures::join!(kill(sim, DEAD), kill(sim, node(0, 4)));
        restart(sim, RESTARTED).await;
        let (began, client) = (sim.now(), open(sim, HOME).await);
        client.session.await_closed(&Path::file("f").unwrap()).await.unwrap();
        assert!(sim.now() < began + SOON);
    });
}

/// The two acknowledge a write that no other node hears of. One dies, and the other starts on `disk`.
async fn hide_a_write(sim: &Sim, disk: Disk) {
    let pair = [RESTARTED, DEAD];
    let apart = sim.world().lose(move |from, to, _| pair.contains(&from) != pair.contains(&to));
    sim.world().start(DEAD);
    let writer = open(sim, RESTARTED).await;
    writer.put("hidden", "x").await.unwrap();
    assert_eq!(writer.home(), Some(RESTARTED));
    writer.kill();
    sim.world().end_process(DEAD, Crash::PowerLoss);
    sim.world().replace_disk(RESTARTED, Some(disk));
    sim.world().heal([apart]);
    sim.world().start(RESTARTED);
    sim.sleep(SOON).await;
}

async fn gives_no_token(sim: &Sim) {
    assert!(open(sim, HOME).await.site_token(SOON).await.is_err(), "a token lacks an acknowledged write");
}

#[test]
fn a_backup_from_beside_a_dead_node_excuses_nothing() {
    unsettled_case(&[Shape::of(4)], async |sim| {
        kill(sim, DEAD).await;
        let backup = sim.world().back_up(RESTARTED);
        hide_a_write(sim, backup).await;
        gives_no_token(sim).await;
    });
}

#[test]
fn an_image_from_an_earlier_absence_excuses_nothing() {
    unsettled_case(&[Shape::of(4)], async |sim| {
        kill(sim, DEAD).await;
        let image = sim.world().image(RESTARTED);
        sim.world().start(DEAD);
        sim.sleep(SOON).await;
        hide_a_write(sim, image).await;
        gives_no_token(sim).await;
    });
}

/// Only one node has run all the time, and it is not the cutter.
#[test]
fn an_image_excuses_nothing_while_any_node_knows_that_its_note_was_erased() {
    unsettled_case(&[Shape::of(5)], async |sim| {
        kill(sim, DEAD).await;
        let image = sim.world().image(RESTARTED);
        sim.world().start(DEAD);
        sim.sleep(SOON).await;
        let pair = [RESTARTED, DEAD];
        let writer = open(sim, RESTARTED).await;
        let apart = sim.world().lose(move |from, to, _| pair.contains(&from) != pair.contains(&to));
        writer.put("hidden", "x").await.unwrap();
        assert_eq!(writer.home(), Some(RESTARTED));
        writer.kill();
        futures::join!(kill(sim, DEAD), kill(sim, RESTARTED));
        sim.world().heal([apart]);
        sim.world().replace_disk(RESTARTED, Some(image));
        sim.world().start(RESTARTED);
        sim.sleep(SOON).await;
        futures::join!(restart(sim, HOME), restart(sim, node(0, 3)));
        sim.sleep(SOON).await;
        sim.world().set_paused(node(0, 4), true);
        sim.sleep(SOON).await;
        sim.world().set_paused(node(0, 4), false);
        sim.sleep(SOON).await;
        gives_no_token(sim).await;
    });
}

/// No fix exists: see journal/restarts-beside-a-dead-node.md.
#[test]
#[should_panic(expected = "a token lacks an acknowledged write")]
fn an_image_that_no_node_can_tell_from_a_restart_excuses_nothing() {
    unsettled_case(&[Shape::of(4)], async |sim| {
        kill(sim, DEAD).await;
        let image = sim.world().image(RESTARTED);
        hide_a_write(sim, image).await;
        gives_no_token(sim).await;
    });
}

/// The site cannot tell this from a restart, so it gives tokens. The write must not be destroyed for that.
#[test]
fn an_excused_doubt_still_keeps_the_dead_node_from_removal() {
    case(&[Shape::of(4)], async |sim| {
        kill(sim, DEAD).await;
        let image = sim.world().image(RESTARTED);
        hide_a_write(sim, image).await;
        let client = open(sim, HOME).await;
        assert_eq!(client.session.status().await.unwrap().hiding, [""; 0]);
        let inventory = client.session.inventory(HERE).await.unwrap();
        assert_eq!(inventory.hiding(&sim.world().topology), [DEAD]);
        sim.world().start(DEAD);
        sees(sim, &client, "hidden", "x").await;
    });
}

/// Its disk stays, but for the write.
#[test]
fn a_note_is_erased_before_the_two_acknowledge_more() {
    unsettled_case(&[Shape::of(4)], async |sim| {
        kill(sim, DEAD).await;
        let pair = [RESTARTED, DEAD];
        let apart = sim.world().lose(move |from, to, _| pair.contains(&from) != pair.contains(&to));
        // Neither hears of the other in a round.
        let silent =
            sim.world().lose(move |from, _, it| pair.contains(&from) && matches!(it, Message::ToVoter(_)));
        sim.world().start(DEAD);
        let writer = open(sim, RESTARTED).await;
        writer.put("hidden", "x").await.unwrap();
        assert_eq!(writer.home(), Some(RESTARTED));
        writer.kill();
        pair.into_iter().for_each(|node| sim.world().end_process(node, Crash::PowerLoss));
        assert!(sim.world().damage_a_batch(RESTARTED));
        sim.world().heal([apart, silent]);
        sim.world().start(RESTARTED);
        sim.sleep(SOON).await;
        assert_eq!(open(sim, HOME).await.session.status().await.unwrap().hiding, ["s0-2"]);
    });
}

#[test]
fn a_node_that_has_restarted_beside_a_dead_one_gets_ready_unasked() {
    unsettled_case(&[Shape::of(5)], async |sim| {
        kill(sim, DEAD).await;
        restart(sim, RESTARTED).await;
        sim.sleep(SOON).await;
        let status = open(sim, HOME).await.session.status().await.unwrap();
        assert!(status.nodes.iter().all(|it| !it.up || !it.in_doubt), "{status:?}");
    });
}
