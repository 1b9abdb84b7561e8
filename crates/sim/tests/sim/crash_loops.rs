//! A node that keeps crashing and starting again holds back no more than one that stays dead.

use std::cell::Cell;
use std::rc::Rc;

use plait_model::SiteId;
use plait_protocol::Now;
use plait_protocol::wire::peer::Message;
use plait_sim::{Crash, node};

use crate::*;

const LOOP_LASTS: Duration = ms(4000);

/// Hands one write after another from `from` to a reader beside `to`, and keeps the `longest` wait.
async fn hand_over(sim: Sim, (from, to): (NodeId, NodeId), until: Now, longest: Rc<Cell<Duration>>) {
    let (writer, reader) = (open(&sim, from).await, open(&sim, to).await);
    while sim.now() < until {
        let began = sim.now();
        writer.put(&format!("from/{from}"), "data").await.unwrap();
        reader.wait_for(&writer.token().await.unwrap(), LOOP_LASTS * 2).await.unwrap();
        assert_eq!(text(&reader, &format!("from/{from}")).await.as_deref(), Some("data"));
        longest.set(longest.get().max(sim.now() - began));
    }
}

/// Has `victim` crash after each `life`, and start again after `gap`. Writes to and from its site must keep showing.
async fn holds_nothing_back(sim: &Sim, victim: NodeId, life: Duration, gap: Duration) {
    let (until, longest) = (sim.now() + LOOP_LASTS, Rc::<Cell<Duration>>::default());
    let (neighbour, far) = (node(0, (victim.number + 1) % 3), sim.world().nodes_of(SiteId(2)));
    let ways = far.iter().map(|&from| (from, neighbour)).chain([(victim, far[0])]);
    let writers = ways.map(|way| hand_over(sim.clone(), way, until, longest.clone()));
    let crashes = async {
        sim.sleep(ms(500)).await;
        while sim.now() < until {
            sim.world().end_process(victim, Crash::Kill);
            sim.sleep(gap).await;
            sim.world().start(victim);
            sim.sleep(life).await;
        }
    };
    futures::join!(futures::future::join_all(writers), crashes);
    let longest = longest.get();
    assert!(longest < ms(1500), "progress: a write took {longest:?} while {victim} lived {life:?} at a time");
}

/// Each node keeps a lane and holds an index replica, and the last is the cutter. None is ever silent for long enough
/// to count as down, and no process lasts for a round trip to the writers' site.
#[test]
fn a_node_in_a_crash_loop_holds_back_no_writes() {
    for (victim, life, gap) in [(0, 100, 100), (1, 30, 300), (2, 100, 300)] {
        case(&[THREE; 3], async move |sim| {
            holds_nothing_back(sim, node(0, victim), ms(life), ms(gap)).await;
        });
    }
}

#[test]
fn nor_does_one_that_keeps_the_only_copy_of_remote_lanes() {
    case(&[Shape { remote_copies: 1, ..Shape::of(5) }, THREE, THREE], async |sim| {
        holds_nothing_back(sim, node(0, 3), ms(100), ms(200)).await;
    });
}

#[test]
fn nor_does_one_that_lives_long_enough_to_become_the_cutter() {
    case(&[THREE; 3], async |sim| {
        holds_nothing_back(sim, node(0, 2), ms(600), ms(0)).await;
    });
}

#[test]
fn its_lanes_return_to_it_once_a_process_has_lasted() {
    case(&[THREE; 3], async |sim| {
        let (victim, pulls) = (node(0, 0), Rc::new(Cell::new(0)));
        holds_nothing_back(sim, victim, ms(100), ms(100)).await;
        let counted = pulls.clone();
        sim.world().lose(move |from, to, message| {
            let keeps = matches!(message, Message::Pull(pull) if !pull.repairs && pull.upto > 0);
            counted.set(counted.get() + u32::from(keeps && from == victim && to.site != from.site));
            false
        });
        sim.sleep(ms(1000)).await;
        pulls.set(0);
        sim.sleep(ms(2000)).await;
        assert_eq!(pulls.get(), 0, "it got its lanes back too soon");
        sim.sleep(ms(3000)).await;
        assert!(pulls.get() > 0, "it never got its lanes back");
    });
}
