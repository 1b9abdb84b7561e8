//! Machines that have long been dead, and the restarts and old disks beside them.

use plait_client::Path;
use plait_model::SiteId;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::round::ToVoter;
use plait_sim::{Crash, Disk, node};

use crate::*;

const HERE: SiteId = SiteId(0);
const HOME: NodeId = node(0, 0);
const RESTARTED: NodeId = node(0, 1);
const DEAD: NodeId = node(0, 2);
const PAIR: [NodeId; 2] = [RESTARTED, DEAD];

async fn restart(sim: &Sim, node: NodeId, crash: Crash) {
    sim.world().end_process(node, crash);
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

async fn gives_no_token(sim: &Sim) {
    assert!(open(sim, HOME).await.site_token(SOON).await.is_err(), "a token lacks an acknowledged write");
}

/// Cuts these nodes and their clients off from the rest of the site. Nothing that they send meanwhile ever arrives.
fn set_apart(sim: &Sim, some: &'static [NodeId]) -> Vec<u64> {
    let mut world = sim.world();
    let others: Vec<_> = world.nodes_of(HERE).into_iter().filter(|node| !some.contains(node)).collect();
    let lost = world.lose(move |from, to, _| some.contains(&from) != some.contains(&to));
    world.cut(some, &others).into_iter().chain([lost]).collect()
}

/// Whether a session beside [`RESTARTED`] gets a write acknowledged. That is not published when this returns.
async fn acknowledges(sim: &Sim) -> bool {
    let Ok(writer) = sim.open(RESTARTED).await else { return false };
    let unpublished = sim.world().lose(|_, _, it| matches!(it, Message::ToVoter(ToVoter::Propose { .. })));
    let outcome = writer.put("hidden", "x").await;
    sim.world().heal([unpublished]);
    writer.kill();
    outcome.is_ok()
}

#[test]
fn a_site_gathers_its_writes_while_two_machines_are_silent() {
    unsettled_case(&[Shape::of(7), THREE], async |sim| {
        // The first is the cutter.
        for number in [6, 2, 4] {
            publish(sim, node(0, number), &number.to_string(), "x").await;
            sim.world().end_process(node(0, number), Crash::PowerLoss);
            sim.sleep(ms(1500)).await;
            let client = open(sim, HOME).await;
            client.session.await_site().await.unwrap();
            client.site_token(SOON).await.unwrap();
            assert_eq!(client.session.status().await.unwrap().hiding, [""; 0]);
        }
    });
}

#[test]
fn two_machines_that_are_cut_off_together_go_on_writing_and_stop_tokens() {
    case(&[Shape::of(5)], async |sim| {
        let apart = set_apart(sim, &PAIR);
        sim.sleep(SOON).await;
        assert!(acknowledges(sim).await);
        futures::future::join_all(PAIR.map(|node| restart(sim, node, Crash::Kill))).await;
        assert!(acknowledges(sim).await);
        gives_no_token(sim).await;
        sim.world().heal(apart);
    });
}

#[test]
fn a_long_absent_node_acknowledges_nothing_apart_from_the_majority() {
    type Befall = fn(&Sim, Disk);
    let faults: [Befall; 5] = [
        |_, _| {},
        |sim, _| sim.world().end_process(RESTARTED, Crash::Kill),
        |sim, _| sim.world().end_process(RESTARTED, Crash::PowerLoss),
        |sim, image| sim.world().replace_disk(RESTARTED, Some(image)),
        |sim, _| sim.world().replace_disk(RESTARTED, None),
    ];
    for (fault, is_told) in faults.into_iter().flat_map(|fault| [(fault, true), (fault, false)]) {
        case(&[Shape::of(5)], async move |sim| {
            let image = sim.world().image(RESTARTED);
            let untold = sim
                .world()
                .lose(move |_, to, it| !is_told && to == DEAD && matches!(it, Message::Absences(_)));
            sim.world().set_paused(DEAD, true);
            sim.sleep(SOON).await;
            let apart = set_apart(sim, &PAIR);
            fault(sim, image);
            sim.world().start(RESTARTED);
            sim.world().set_paused(DEAD, false);
            assert!(!acknowledges(sim).await, "the majority cannot know of this write");
            open(sim, HOME).await.site_token(SOON).await.unwrap();
            sim.world().heal(apart.into_iter().chain([untold]));
        });
    }
}

#[test]
fn a_node_that_has_returned_with_a_majority_is_in_question_again() {
    case(&[Shape::of(5)], async |sim| {
        kill(sim, DEAD).await;
        let apart = set_apart(sim, &const { [RESTARTED, DEAD, node(0, 3)] });
        sim.world().start(DEAD);
        let uncopied = sim.world().lose(|_, to, it| to == node(0, 3) && matches!(it, Message::Copy { .. }));
        assert!(acknowledges(sim).await);
        PAIR.into_iter().for_each(|node| sim.world().end_process(node, Crash::Kill));
        sim.world().heal(apart.into_iter().chain([uncopied]));
        gives_no_token(sim).await;
    });
}

#[test]
fn a_rolling_restart_beside_a_dead_node_stops_nothing() {
    for (shape, crash) in
        [(THREE, Crash::Kill), (Shape::of(4), Crash::PowerLoss), (Shape::of(5), Crash::PowerLoss)]
    {
        unsettled_case(&[shape, THREE], async move |sim| {
            publish(sim, DEAD, "f", "x").await;
            kill(sim, DEAD).await;
            let nodes = sim.world().nodes_of(HERE);
            for &node in nodes.iter().chain(&nodes).filter(|&&node| node != DEAD) {
                restart(sim, node, crash).await;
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
        futures::join!(restart(sim, HOME, Crash::PowerLoss), restart(sim, RESTARTED, Crash::PowerLoss));
        knows_its_writes(sim, "g").await;
    });
}

#[test]
fn a_reboot_beside_a_dead_node_of_three_stops_no_plain_write_and_a_vouch_ends_the_wait() {
    unsettled_case(&[THREE, THREE], async |sim| {
        kill(sim, DEAD).await;
        restart(sim, RESTARTED, Crash::PowerLoss).await;
        assert!(acknowledges(sim).await);
        gives_no_token(sim).await;
        assert!(sim.vouch(HERE).await);
        knows_its_writes(sim, "f").await;
    });
}

#[test]
fn a_restart_beside_two_dead_nodes_stops_no_look_up() {
    unsettled_case(&[Shape::of(5), THREE], async |sim| {
        futures::join!(kill(sim, DEAD), kill(sim, node(0, 4)));
        restart(sim, RESTARTED, Crash::Kill).await;
        let (began, client) = (sim.now(), open(sim, HOME).await);
        client.session.await_closed(&Path::file("f").unwrap()).await.unwrap();
        assert!(sim.now() < began + SOON);
    });
}

/// [`DEAD`] returns, and `majority` acknowledge a write that no other node hears of. It dies again, and [`RESTARTED`] starts on `disk`.
async fn hide_a_write(sim: &Sim, majority: &'static [NodeId], disk: Disk) {
    let apart = set_apart(sim, majority);
    let uncopied = sim.world().lose(|_, to, it| !PAIR.contains(&to) && matches!(it, Message::Copy { .. }));
    sim.world().start(DEAD);
    assert!(acknowledges(sim).await);
    sim.world().end_process(DEAD, Crash::PowerLoss);
    sim.world().replace_disk(RESTARTED, Some(disk));
    sim.world().heal(apart.into_iter().chain([uncopied]));
    sim.world().start(RESTARTED);
    sim.sleep(SOON).await;
}

/// The disk is from this absence of the dead node, or from an earlier one.
#[test]
fn no_old_disk_excuses_a_dead_node() {
    let sites: [(u16, &[NodeId]); 2] = [(3, &PAIR), (4, &const { [RESTARTED, DEAD, node(0, 3)] })];
    for (nodes, majority) in sites {
        for (is_image, has_been_back) in [(false, false), (true, false), (true, true)] {
            case(&[Shape::of(nodes), THREE], async move |sim| {
                kill(sim, DEAD).await;
                let disk =
                    if is_image { sim.world().image(RESTARTED) } else { sim.world().back_up(RESTARTED) };
                if has_been_back {
                    sim.world().start(DEAD);
                    sim.sleep(SOON).await;
                }
                hide_a_write(sim, majority, disk).await;
                gives_no_token(sim).await;
                restart(sim, RESTARTED, Crash::Kill).await;
                gives_no_token(sim).await;
                sim.world().start(DEAD);
                sees(sim, &open(sim, HOME).await, "hidden", "x").await;
            });
        }
    }
}

/// Its disk stays, but for the write.
#[test]
fn a_return_is_stored_before_the_two_acknowledge_more() {
    unsettled_case(&[THREE], async |sim| {
        kill(sim, DEAD).await;
        let apart = set_apart(sim, &PAIR);
        sim.world().start(DEAD);
        assert!(acknowledges(sim).await);
        PAIR.into_iter().for_each(|node| sim.world().end_process(node, Crash::Kill));
        assert!(sim.world().damage_a_batch(RESTARTED));
        sim.world().heal(apart);
        sim.world().start(RESTARTED);
        sim.sleep(AGES).await;
        assert_eq!(open(sim, HOME).await.session.status().await.unwrap().hiding, ["s0-2"]);
    });
}

/// No write is destroyed on the word of an exclusion.
#[test]
fn an_excused_doubt_still_keeps_the_dead_node_from_removal() {
    case(&[Shape::of(4)], async |sim| {
        kill(sim, DEAD).await;
        restart(sim, RESTARTED, Crash::PowerLoss).await;
        sim.sleep(SOON).await;
        let client = open(sim, HOME).await;
        assert_eq!(client.session.status().await.unwrap().hiding, [""; 0]);
        let inventory = client.session.inventory(HERE).await.unwrap();
        assert_eq!(inventory.hiding(&sim.world().topology), [DEAD]);
    });
}

#[test]
fn a_node_that_has_restarted_beside_a_dead_one_gets_ready_unasked() {
    unsettled_case(&[Shape::of(5)], async |sim| {
        kill(sim, DEAD).await;
        restart(sim, RESTARTED, Crash::PowerLoss).await;
        sim.sleep(SOON).await;
        let status = open(sim, HOME).await.session.status().await.unwrap();
        assert!(status.nodes.iter().all(|it| !it.up || !it.in_doubt), "{status:?}");
    });
}

/// It may restart once more after it has heard the third.
#[test]
fn a_snapshot_beside_a_dead_node_denies_no_published_file() {
    case(&[THREE], async |sim| {
        publish(sim, HOME, "f", "old").await;
        let image = sim.world().image(RESTARTED);
        let apart = sim.world().cut(&PAIR, &[HOME]);
        sim.sleep(SOON).await;
        publish(sim, RESTARTED, "f", "new").await;
        sim.world().end_process(DEAD, Crash::PowerLoss);
        restart_with(sim, RESTARTED, Some(image));
        sim.world().heal(apart);
        for _ in 0..2 {
            sim.sleep(AGES).await;
            let seen = open(sim, HOME).await.get("f").await;
            assert!(seen.is_err(), "a published write is missed: {seen:?}");
            restart(sim, RESTARTED, Crash::Kill).await;
        }
        sim.world().start(DEAD);
        sees(sim, &open(sim, HOME).await, "f", "new").await;
    });
}

#[test]
fn no_site_is_caught_up_once_a_disk_has_brought_back_a_writes_only_copy() {
    case(&[THREE, THREE], async |sim| {
        let apart = set_apart(sim, &PAIR);
        let unshipped = stop_shipping(sim, |_| true);
        assert!(acknowledges(sim).await);
        let taken_out = sim.world().back_up(RESTARTED);
        PAIR.into_iter().for_each(|node| restart_with(sim, node, None));
        sim.world().heal(apart);
        sim.sleep(AGES * 2).await;
        let far = open(sim, node(1, 0)).await;
        assert!(far.status().await.unwrap().caught_up);
        let unheard = sim.world().isolate(HERE);
        restart_with(sim, RESTARTED, Some(taken_out));
        sim.sleep(ms(500)).await;
        assert!(!far.status().await.unwrap().caught_up, "the status goes by old news");
        sim.world().heal(unheard.into_iter().chain([unshipped]));
    });
}
