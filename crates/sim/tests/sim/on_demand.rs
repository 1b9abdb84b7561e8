//! Refreshes and publications that do not wait for the pace of rounds, and what they cost.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use futures::future::join_all;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::round::ToVoter;
use plait_protocol::wire::round::demand::Demand;
use plait_sim::node;

use crate::*;

const LARGE: Shape = Shape { shards: 8, ..Shape::of(36) };

async fn mean(sim: &Sim, call: impl AsyncFn()) -> Duration {
    let began = sim.now();
    for _ in 0..40 {
        call().await;
    }
    (sim.now() - began) / 40
}

fn is_cutter(sim: &Sim, node: NodeId) -> bool {
    sim.world().node(node).is_some_and(|it| it.is_cutter())
}

fn to_voter(message: &Message) -> Option<&ToVoter> {
    let (Message::ToVoter(message) | Message::Relayed { message, .. }) = message else { return None };
    Some(message)
}

#[test]
fn calls_in_a_loop_do_not_wait_for_the_pace_of_rounds() {
    for (shape, round) in [(THREE, ms(8)), (Shape::of(12), ms(9)), (LARGE, ms(27))] {
        unsettled_case(&[shape], async move |sim| {
            let client = open(sim, node(0, 1)).await;
            let refresh = mean(sim, async || client.refresh().await.unwrap()).await;
            let put = mean(sim, async || client.put("f", "data").await.unwrap()).await;
            let both = mean(sim, async || {
                client.put("f", "data").await.unwrap();
                client.session.publish().await.unwrap();
            });
            let publication = both.await - put;
            assert!(publication < ms(7).max(round * 2 / 3), "a publication takes {publication:?}");
            assert!(refresh < round / 3, "a refresh takes {refresh:?}");
        });
    }
}

#[test]
fn a_refresh_has_what_only_a_bare_majority_knows_to_be_published() {
    for (shape, stores) in [(THREE, true), (THREE, false), (Shape::of(7), false), (Shape::of(25), false)] {
        case(&[shape], async move |sim| {
            let nodes = sim.world().nodes();
            let (cutter, mut minority): (Vec<_>, Vec<_>) =
                nodes.into_iter().partition(|&it| is_cutter(sim, it));
            minority.truncate(usize::from(shape.nodes / 2));
            let (reader, writer) = (open(sim, minority[0]).await, open(sim, cutter[0]).await);
            writer.put("f", "old").await.unwrap();
            sees(sim, &reader, "f", "old").await;
            let deafness = sim.world().lose(move |_, to, message| {
                let is_heard = |it: &ToVoter| stores && matches!(it, ToVoter::Propose { .. });
                minority.contains(&to) && to_voter(message).is_some_and(|it| !is_heard(it))
            });
            writer.put("f", "new").await.unwrap();
            writer.session.publish().await.unwrap();
            let heal = async {
                sim.sleep(ms(200)).await;
                sim.world().heal([deafness]);
            };
            futures::join!(reader.refresh(), heal).0.unwrap();
            assert_eq!(text(&reader, "f").await.unwrap(), "new");
        });
    }
}

/// The first refresh's answers are slow, and the news of the publication is lost.
#[test]
fn a_refresh_takes_no_answer_from_before_it_began() {
    case(&[THREE], async |sim| {
        let nodes = sim.world().nodes();
        let (cutter, others): (Vec<_>, Vec<_>) = nodes.into_iter().partition(|&it| is_cutter(sim, it));
        let (home, slow) = (others[0], Rc::new(RefCell::new(Vec::new())));
        let (reader, writer, held) = (open(sim, home).await, open(sim, cutter[0]).await, slow.clone());
        let deafness = sim.world().lose(move |from, to, message| {
            if to == home && matches!(message, Message::Demand(Demand::Newest { .. })) {
                held.borrow_mut().push((from, message.clone()));
                return true;
            }
            to == home && to_voter(message).is_some()
        });
        let later = async {
            writer.put("f", "data").await.unwrap();
            writer.session.publish().await.unwrap();
            let heal = async {
                sim.sleep(ms(2)).await;
                slow.take().into_iter().for_each(|(from, it)| sim.world().deliver_late(from, home, it));
                sim.sleep(ms(20)).await;
                sim.world().heal([deafness]);
            };
            futures::join!(reader.refresh(), heal).0
        };
        futures::try_join!(reader.refresh(), later).unwrap();
        assert_eq!(text(&reader, "f").await.unwrap(), "data");
    });
}

#[test]
fn rounds_serve_the_calls_whose_messages_are_lost() {
    case(&[THREE], async |sim| {
        let reader = open(sim, node(0, 0)).await;
        sim.world().lose(|_, _, message| matches!(message, Message::Demand(_)));
        let hand_off = sim.within(ms(300), async {
            publish(sim, node(0, 1), "f", "data").await;
            reader.refresh().await.unwrap();
            text(&reader, "f").await.unwrap()
        });
        assert_eq!(hand_off.await.unwrap(), "data");
    });
}

#[test]
fn callers_at_every_node_of_a_large_site_stay_within_the_budget() {
    unsettled_case(&[LARGE], async |sim| {
        let nodes = sim.world().nodes();
        let clients = join_all(nodes.into_iter().map(|node| open(sim, node))).await;
        let counts = Rc::new([Cell::new(0), Cell::new(0)]);
        let counting = counts.clone();
        sim.world().lose(move |_, to, message| {
            let kinds = [
                matches!(message, Message::Demand(Demand::Probe { .. })),
                matches!(to_voter(message), Some(ToVoter::Poll(_))),
            ];
            for (count, is_one) in counting.iter().zip(kinds) {
                count.update(|count| count + u32::from(is_one && to == node(0, 0)));
            }
            false
        });
        let end = sim.now() + ms(1000);
        let work = async |client: &Client| {
            while sim.now() < end {
                client.refresh().await.unwrap();
                client.put(&client.beside.to_string(), "data").await.unwrap();
                client.session.publish().await.unwrap();
            }
        };
        join_all(clients.iter().map(work)).await;
        let [probes, rounds] = [counts[0].get(), counts[1].get()];
        assert!((20..135).contains(&probes) && rounds < 330, "{probes} probes and {rounds} rounds");
    });
}
