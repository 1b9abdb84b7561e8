//! Questions about the writes that have returned at a site, and what they cost.

use std::cell::Cell;
use std::rc::Rc;

use futures::future::join_all;
use plait_model::Path;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::read_barrier::ReadBarrier;
use plait_protocol::wire::unpublished::Unpublished;
use plait_sim::{Crash, node};

use crate::*;

const LARGE: Shape = Shape { shards: 8, ..Shape::of(36) };

async fn ask(client: &Client, name: &str) {
    client.session.await_returned(&[Path::dir(name).unwrap()]).await.unwrap();
}

/// One that has had its first view.
async fn reader_at(sim: &Sim, home: NodeId) -> Client {
    let reader = open(sim, home).await;
    ask(&reader, "").await;
    reader
}

/// Counts the messages of a kind from now on.
fn count(sim: &Sim, is_one: impl Fn(NodeId, &Message) -> bool + 'static) -> Rc<Cell<u32>> {
    let count = Rc::new(Cell::new(0));
    let counting = count.clone();
    sim.world().lose(move |_, to, message| {
        counting.update(|count| count + u32::from(is_one(to, message)));
        false
    });
    count
}

fn is_barrier(_: NodeId, message: &Message) -> bool {
    matches!(message, Message::ReadBarrier(ReadBarrier::Ask { .. }))
}

#[test]
fn a_question_finds_a_put_that_has_returned_at_above_or_below_the_name() {
    for shape in [THREE, Shape::of(7), LARGE] {
        unsettled_case(&[shape], async |sim| {
            let (writer, reader) = (open(sim, node(0, 0)).await, reader_at(sim, node(0, 2)).await);
            for (round, name) in ["a/b", "a", "", "a/b/c"].repeat(3).into_iter().enumerate() {
                writer.put("a/b", round.to_string()).await.unwrap();
                ask(&reader, name).await;
                assert_eq!(text(&reader, "a/b").await.unwrap(), round.to_string(), "{name}");
            }
        });
    }
}

#[test]
fn a_question_waits_for_no_cut_unless_another_session_has_written_the_name() {
    case(&[THREE], async |sim| {
        let (writer, reader) = (open(sim, node(0, 0)).await, reader_at(sim, node(0, 2)).await);
        sim.sleep(ms(200)).await;
        let barriers = count(sim, is_barrier);
        let standstill = sim.world().lose(|_, _, message| matches!(message, Message::ToCutter(_)));
        writer.put("d/theirs", "data").await.unwrap();
        reader.put("d/own", "data").await.unwrap();
        for name in ["d/own", "d/new"] {
            assert!(sim.within(ms(20), ask(&reader, name)).await.is_some(), "{name}");
        }
        assert!(sim.within(ms(20), ask(&reader, "d/theirs")).await.is_none());
        assert_eq!(barriers.get(), 0);
        sim.world().heal([standstill]);
    });
}

#[test]
fn a_question_finds_a_put_whose_node_has_just_died_restarted_or_paused() {
    for (shape, fault) in
        [THREE, Shape::of(7)].into_iter().flat_map(|it| (0..3).map(move |fault| (it, fault)))
    {
        case(&[shape], async move |sim| {
            let (writer, reader) = (open(sim, node(0, 0)).await, reader_at(sim, node(0, 2)).await);
            writer.put("f", "data").await.unwrap();
            let home = writer.home().unwrap();
            match fault {
                0 => sim.world().set_paused(home, true),
                _ => sim.world().end_process(home, Crash::PowerLoss),
            }
            if fault == 1 {
                sim.world().start(home);
            }
            ask(&reader, "f").await;
            assert_eq!(text(&reader, "f").await.unwrap(), "data");
        });
    }
}

#[test]
fn questions_beside_a_dead_node_take_no_barrier() {
    case(&[Shape::of(7)], async |sim| {
        open(sim, node(0, 0)).await.put("old", "data").await.unwrap();
        sim.world().end_process(node(0, 0), Crash::PowerLoss);
        sim.sleep(SOON).await;
        let (writer, reader) = (open(sim, node(0, 1)).await, reader_at(sim, node(0, 2)).await);
        let barriers = count(sim, is_barrier);
        for round in 0..10 {
            writer.put("f", round.to_string()).await.unwrap();
            ask(&reader, "f").await;
            assert_eq!(text(&reader, "f").await.unwrap(), round.to_string());
        }
        assert_eq!(barriers.get(), 0);
    });
}

#[test]
fn a_new_session_leaves_a_node_that_two_others_do_not_answer() {
    unsettled_case(&[Shape::of(5)], async |sim| {
        publish(sim, node(0, 2), "f", "data").await;
        sim.world().lose(|from, to, message| {
            let is_question = matches!(message, Message::Unpublished(_) | Message::ReadBarrier(_));
            is_question && from == node(0, 4) && to.number < 2
        });
        let writer = open(sim, node(0, 4)).await;
        writer.put("g", "data").await.unwrap();
        sim.within(ms(300), writer.session.publish()).await.unwrap().unwrap();
        assert_eq!(text(&writer, "f").await.unwrap(), "data");
    });
}

#[test]
fn a_barrier_serves_the_questions_that_are_lost() {
    case(&[THREE], async |sim| {
        let (writer, reader) = (open(sim, node(0, 0)).await, reader_at(sim, node(0, 2)).await);
        sim.world().lose(|_, _, message| matches!(message, Message::Unpublished(_)));
        writer.put("f", "data").await.unwrap();
        sim.within(ms(300), ask(&reader, "f")).await.unwrap();
        assert_eq!(text(&reader, "f").await.unwrap(), "data");
    });
}

#[test]
fn callers_at_every_node_of_a_large_site_share_their_questions() {
    unsettled_case(&[LARGE], async |sim| {
        let nodes = sim.world().nodes();
        let clients = join_all(nodes.into_iter().map(|node| reader_at(sim, node))).await;
        let questions = count(sim, |to, message| {
            to == node(0, 0) && matches!(message, Message::Unpublished(Unpublished::AskNode { .. }))
        });
        let (barriers, calls, end) = (count(sim, is_barrier), &Cell::new(0), sim.now() + ms(1000));
        let work = async |(number, client): (usize, &Client)| {
            while sim.now() < end {
                ask(client, &format!("{number}")).await;
                client.put(&format!("{number}"), "data").await.unwrap();
                calls.update(|calls| calls + 1);
            }
        };
        join_all(clients.iter().enumerate().map(work)).await;
        let (questions, barriers, calls) = (questions.get(), barriers.get(), calls.get());
        assert!(questions < 135 && calls > 1000 && barriers == 0, "{questions} for {calls}; {barriers}");
    });
}
