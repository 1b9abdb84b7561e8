//! Puts that are renamed before they are acknowledged.

use futures::future::{join, join_all};
use plait_client::Error;
use plait_model::SiteId;
use plait_protocol::wire::peer::Message;
use plait_sim::{Crash, node};

use super::files_below;
use crate::restarts::restart_site;
use crate::*;

const HOME: NodeId = node(0, 0);

fn is_copy_from_home(_: NodeId, _: NodeId, message: &Message) -> bool {
    matches!(message, Message::Copy { run, .. } if run.lane.author() == HOME)
}

#[test]
fn a_commit_and_the_append_behind_it_are_queued_before_the_put_is_acknowledged() {
    case(&[THREE], async |sim| {
        let client = open(sim, HOME).await;
        client.commit("d/first.tmp", "d/first", "data").await.unwrap();
        let uncopied = sim.world().lose(is_copy_from_home);
        let appending = async {
            let queued = sim.within(ms(20), client.start("d/f", append("tail"))).await;
            sim.world().heal([uncopied]);
            queued.expect("the append waited for a seal").unwrap().acknowledged().await
        };
        assert_eq!(join(client.commit("d/f.tmp", "d/f", "put "), appending).await, (Ok(()), Ok(())));
        assert_eq!(text(&client, "d/f").await.unwrap(), "put tail");
        assert_eq!(files_below(&client, "d").await, ["f", "first"]);
    });
}

#[test]
fn a_commit_keeps_its_bytes_through_a_fault_at_any_moment() {
    for (fault, step) in
        ["reset", "power cut", "restart"].into_iter().flat_map(|it| (0..10).map(move |k| (it, k)))
    {
        case(&[THREE, THREE], async move |sim| {
            let client = open(&sim.with_timeout(ms(30_000)), HOME).await;
            client.commit("d/f.tmp", "d/f", "old ").await.unwrap();
            let began = sim.now();
            client.commit("d/f.tmp", "d/f", "next").await.unwrap();
            let usual = sim.now() - began;
            let striking = async {
                sim.sleep(usual * step / 10).await;
                match fault {
                    "reset" => client.reset(),
                    "power cut" => sim.world().end_process(HOME, Crash::PowerLoss),
                    _ => restart_site(sim, SiteId(0)),
                }
            };
            join(client.commit("d/f.tmp", "d/f", "data"), striking).await.0.unwrap();
            assert_eq!(text(&client, "d/f.tmp").await, None);
            sees(sim, &open(sim, node(1, 0)).await, "d/f", "data").await;
        });
    }
}

#[test]
fn a_commit_replaces_no_directory() {
    case(&[THREE], async |sim| {
        publish(sim, HOME, "d/dir/f", "data").await;
        let outcome = open(sim, HOME).await.commit("d/tmp", "d/dir", "data").await;
        assert!(matches!(outcome, Err(Error::IsDirectory(_))), "{outcome:?}");
    });
}

#[test]
fn a_rename_of_an_own_put_finds_what_another_session_has_done_to_it() {
    case(&[THREE], async |sim| {
        let (client, other) = (open(sim, HOME).await, open(sim, node(0, 1)).await);
        client.commit("d/first.tmp", "d/first", "data").await.unwrap();
        let show =
            async |from: &Client, to: &Client| to.wait_for(&from.token().await.unwrap(), SOON).await.unwrap();
        client.put("d/tmp", "put ").await.unwrap();
        show(&client, &other).await;
        other.write("d/tmp", append("tail")).await.unwrap();
        show(&other, &client).await;
        client.mv("d/tmp", "d/f").await.unwrap();
        assert_eq!(text(&client, "d/f").await.unwrap(), "put tail");

        client.put("d/tmp", "data").await.unwrap();
        show(&client, &other).await;
        other.mv("d/tmp", "d/taken").await.unwrap();
        assert!(matches!(client.mv("d/tmp", "d/g").await, Err(Error::NotFound(_))));
    });
}

#[test]
fn sessions_that_end_after_their_commits_hold_up_no_rename_above() {
    case(&[THREE], async |sim| {
        let (crowd, mover) = (join_all((0..30).map(|_| open(sim, HOME))).await, open(sim, node(0, 1)).await);
        for round in 0..3 {
            let commit = async |(number, client): (usize, &Client)| {
                let name = format!("d/{number}/{round}");
                client.commit(&format!("{name}.tmp"), &name, "data").await.unwrap();
            };
            join_all(crowd.iter().enumerate().map(commit)).await;
        }
        sim.sleep(ms(5)).await;
        crowd[1..].iter().for_each(Client::kill);
        let began = sim.now();
        mover.mv("d", "e").await.unwrap();
        assert!(sim.now() < began + ms(500));
        assert_eq!(files_below(&mover, "e").await.len(), 90);
        assert!(matches!(crowd[0].mv("d/0/0", "d/0/late").await, Err(Error::NotFound(_))));
    });
}
