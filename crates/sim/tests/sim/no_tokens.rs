//! A site asks another how far it has come.

use std::cell::Cell;
use std::rc::Rc;

use futures::future::{join, join_all};
use plait_client::{Error, Path};
use plait_model::SiteId;
use plait_model::unfinished::Sites;
use plait_protocol::wire::catch_up::{CatchUpMessage, SILENT_AFTER};
use plait_protocol::wire::peer::Message;
use plait_sim::{Crash, node};

use crate::*;

const PATIENCE: Duration = ms(30_000);

fn count_questions(sim: &Sim) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counted = count.clone();
    sim.world().lose(move |_, _, message| {
        let is_question =
            matches!(message, Message::CatchUp(it) if matches!(**it, CatchUpMessage::Ask { .. }));
        counted.set(counted.get() + usize::from(is_question));
        false
    });
    count
}

async fn await_file(client: &Client, path: &str, site: u8) -> Vec<String> {
    let (paths, sites) = (vec![Path::file(path).unwrap()], Sites::default().with(SiteId(site)));
    client.session.await_rest(paths, sites).await.unwrap()
}

#[test]
fn it_takes_about_one_round_trip() {
    case(&[THREE, THREE], async |sim| {
        let (writer, reader) = (open(sim, node(0, 1)).await, open(sim, node(1, 2)).await);
        for is_idle in [true, false] {
            writer.put("f", "data").await.unwrap();
            sim.sleep(if is_idle { SOON } else { Duration::ZERO }).await;
            let began = sim.now();
            reader.session.catch_up(None, PATIENCE).await.unwrap();
            let took = sim.now() - began;
            assert!(ms(40) <= took && took < ms(if is_idle { 60 } else { 80 }), "it took {took:?}");
        }
    });
}

#[test]
fn thousands_of_callers_share_their_questions() {
    case(&[THREE, THREE], async |sim| {
        let readers = join_all((0..12).map(|number| open(sim, node(1, number % 3)))).await;
        publish(sim, node(0, 0), "f", "data").await;
        let questions = count_questions(sim);
        let call = async |number: usize| {
            sim.sleep(ms(number as u64 / 30)).await;
            readers[number % readers.len()].session.catch_up(None, PATIENCE).await.unwrap();
        };
        join_all((0..3000).map(call)).await;
        assert!((3..=36).contains(&questions.get()), "{} questions", questions.get());
    });
}

/// A caller that shared a question which had gone out already would miss the write just before its call.
#[test]
fn every_caller_gets_what_was_acknowledged_before_its_call_while_nodes_fail() {
    case(&[THREE, THREE, THREE], async |sim| {
        let end = sim.now() + ms(20_000);
        let hand_off = async |number: u8| {
            let from = number % 3;
            let (writer, reader) =
                (open(sim, sim.any_node_of(SiteId(from))).await, open(sim, node((from + 1) % 3, 0)).await);
            let (path, mut count) = (format!("f{number}"), 0);
            while sim.now() < end {
                count += 1;
                writer.put(&path, count.to_string()).await.unwrap();
                match sim.one_in(2) {
                    true => reader.session.catch_up(None, PATIENCE).await.unwrap(),
                    false => assert_eq!(await_file(&reader, &path, from).await, [""; 0]),
                }
                assert_eq!(text(&reader, &path).await, Some(count.to_string()));
                sim.sleep(sim.a_while(ms(100))).await;
            }
            assert!(count > 10);
        };
        let faults = async {
            while sim.now() < end {
                sim.sleep(ms(2500)).await;
                let victim = sim.any_node_of(SiteId(sim.random(0..3)));
                let crash = sim.pick(&[Crash::Kill, Crash::PowerLoss]);
                sim.world().end_process(victim, crash);
                sim.sleep(ms(sim.random(100..3000))).await;
                sim.world().start(victim);
            }
        };
        join(join_all((0..6).map(hand_off)), faults).await;
    });
}

#[test]
fn a_silent_site_is_named_and_holds_up_only_the_first_reader() {
    case(&[THREE, THREE, THREE], async |sim| {
        let reader = open(sim, node(1, 0)).await;
        let name = reader.session.topology().await.unwrap().sites[0].name.clone();
        let cut = sim.world().lose(|from, to, _| (from.site == SiteId(0)) != (to.site == SiteId(0)));
        for most in [SILENT_AFTER + ms(700), ms(10)] {
            let began = sim.now();
            assert_eq!(await_file(&reader, "f", 0).await, std::slice::from_ref(&name));
            assert!(sim.now() - began < most);
        }
        let failure = Error::Timeout(format!("the site {name} did not answer within 5s"));
        assert_eq!(reader.session.catch_up(None, ms(5000)).await, Err(failure));
        sim.world().heal([cut]);
        reader.session.catch_up(None, PATIENCE).await.unwrap();
    });
}

#[test]
fn a_third_site_passes_the_question_on() {
    case(&[THREE, THREE, THREE], async |sim| {
        let (writer, reader) = (open(sim, node(0, 0)).await, open(sim, node(1, 0)).await);
        let cut = sim.world().lose(|from, to, _| from.site.0 + to.site.0 == 1);
        for data in ["at once", "once the link is known to be down", "and later"] {
            writer.put("f", data).await.unwrap();
            assert_eq!(await_file(&reader, "f", 0).await, [""; 0]);
            assert_eq!(text(&reader, "f").await.as_deref(), Some(data));
            sim.sleep(AGES).await;
        }
        sim.world().heal([cut]);
    });
}

#[test]
fn a_site_that_cannot_tell_says_why() {
    case(&[THREE, THREE], async |sim| {
        let reader = open(sim, node(1, 0)).await;
        let down = [node(0, 1), node(0, 2)];
        down.iter().for_each(|&node| sim.world().end_process(node, Crash::Kill));
        let failure = reader.session.catch_up(None, ms(8000)).await.unwrap_err().to_string();
        assert!(failure.contains("not with a majority"), "{failure}");
        assert_eq!(await_file(&reader, "f", 0).await.len(), 1);
        down.iter().for_each(|&node| sim.world().start(node));
        reader.session.catch_up(None, PATIENCE).await.unwrap();
    });
}
