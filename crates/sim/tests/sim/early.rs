//! Early views, on links that carry everything but the lanes' data.

use std::cell::Cell;
use std::rc::Rc;

use futures::future::join_all;
use plait_client::Error;
use plait_model::SiteId;
use plait_protocol::wire::peer::Message;
use plait_sim::{Crash, Sim, ms, node};

use crate::*;

const ARDEN: SiteId = SiteId(0);
const BRISK: SiteId = SiteId(1);

fn hold_up_data(sim: &Sim, from: &'static [SiteId]) -> u64 {
    sim.world().lose(move |sender, to, message| {
        from.contains(&sender.site) && sender.site != to.site && matches!(message, Message::Shipped { .. })
    })
}

/// An early session at Brisk that has read a file whose data has not left Arden.
async fn read_ahead(sim: &Sim) -> (Client, u64) {
    let backlog = hold_up_data(sim, &[ARDEN]);
    publish(sim, node(0, 0), "input", "1").await;
    let client = sim.open_early(node(1, 0)).await.unwrap();
    sees(sim, &client, "input", "1").await;
    (client, backlog)
}

#[test]
fn what_is_written_after_an_early_read_is_hidden_and_unflushed_until_the_data_comes() {
    case(&[THREE, THREE], async |sim| {
        let (client, backlog) = read_ahead(sim).await;
        client.put("output", "2").await.unwrap();
        assert_eq!(text(&client, "output").await.unwrap(), "2");
        // Arden has both writes, and would confirm them. Its loss would still take the input.
        sees(sim, &open(sim, node(0, 1)).await, "output", "2").await;
        assert!(matches!(client.flush(SOON).await, Err(Error::Flush(_))));
        assert_eq!(read(sim, node(1, 0), "input").await, None);
        assert_eq!(read(sim, node(1, 0), "output").await, None);
        sim.world().heal([backlog]);
        client.flush(SOON * 2).await.unwrap();
        sim.world().destroy_site(ARDEN);
        assert_eq!(read(sim, node(1, 1), "output").await.unwrap(), "2");
        assert_eq!(read(sim, node(1, 1), "input").await.unwrap(), "1");
    });
}

#[test]
fn a_snapshot_has_what_an_early_session_saw_even_if_it_wrote_nothing() {
    case(&[THREE, THREE], async |sim| {
        let (client, backlog) = read_ahead(sim).await;
        assert!(matches!(client.session.create_snapshot("s").await, Err(Error::Unavailable(_))));
        sim.world().heal([backlog]);
        client.session.create_snapshot("s").await.unwrap();
        assert_eq!(client.session.snapshot("s").await.unwrap().get("input").await.unwrap(), "1");
    });
}

#[test]
fn when_the_data_never_comes_reads_flush_and_close_fail_and_new_sessions_do_not_see_it() {
    case(&[THREE, THREE, THREE], async |sim| {
        let (client, _) = read_ahead(sim).await;
        client.put("output", "2").await.unwrap();
        sim.world().destroy_site(ARDEN);
        assert!(matches!(client.get("input").await, Err(Error::Unavailable(_))));
        assert_eq!(client.session.stat("input").await.unwrap().size, 1);
        assert!(matches!(client.flush(SOON).await, Err(Error::Flush(_))));
        assert!(matches!(client.session.close().await, Err(Error::Unavailable(_))));
        let later = sim.open_early(node(1, 1)).await.unwrap();
        assert_eq!(text(&later, "input").await, None);
        later.put("other", "3").await.unwrap();
        later.flush(SOON).await.unwrap();
    });
}

#[test]
fn one_declaration_of_loss_releases_all_of_an_early_sessions_writes() {
    case(&[THREE, THREE, THREE], async |sim| {
        let (client, _) = read_ahead(sim).await;
        for data in ["2", "3", "4"] {
            publish(sim, node(0, 0), "input", data).await;
            sees(sim, &client, "input", data).await;
            client.put("output", data).await.unwrap();
        }
        sim.world().destroy_site(ARDEN);
        sim.retire(ARDEN).await;
        sim.sleep(SOON).await;
        assert!(matches!(client.flush(SOON).await, Err(Error::Flush(_))));
        assert!(client.get("input").await.unwrap_err().is_ended());
        sim.declare_lost(&sim.status_of(BRISK).await.unwrap()).await;
        sees(sim, &open(sim, node(1, 0)).await, "output", "4").await;
    });
}

#[test]
fn a_new_sessions_first_early_view_has_the_backlog() {
    case(&[THREE, THREE], async |sim| {
        hold_up_data(sim, &[ARDEN]);
        publish(sim, node(0, 0), "f", "old").await;
        sim.sleep(SOON).await;
        assert_eq!(text(&sim.open_early(node(1, 0)).await.unwrap(), "f").await.unwrap(), "old");
    });
}

#[test]
fn an_early_view_and_its_forks_do_not_go_back_when_the_site_restarts_out_of_reach() {
    case(&[THREE, THREE], async |sim| {
        let (client, backlog) = read_ahead(sim).await;
        let cut_off = sim.world().isolate(ARDEN);
        sim.sleep(SOON).await;
        assert_eq!(client.fork().await.unwrap().session.stat("input").await.unwrap().size, 1);
        for number in 0..3 {
            sim.world().end_process(node(1, number), Crash::PowerLoss);
            sim.world().start(node(1, number));
        }
        // The replicas may have lost the record, but must not call the file absent.
        assert!(matches!(client.session.stat("input").await, Ok(_) | Err(Error::Unavailable(_))));
        sim.world().heal(cut_off);
        assert_eq!(text(&client, "input").await.unwrap(), "1");
        sim.world().heal([backlog]);
    });
}

#[test]
fn an_early_watch_and_follow_go_on_while_the_sessions_own_writes_are_hidden() {
    case(&[THREE, THREE], async |sim| {
        hold_up_data(sim, &[ARDEN, BRISK]);
        let (writer, client) = (open(sim, node(0, 0)).await, sim.open_early(node(1, 0)).await.unwrap());
        let (mut watcher, mut follower) = (client.watch(""), client.follow("log"));
        for step in 1..=3 {
            writer.write("log", append("far.")).await.unwrap();
            follower.catch_up(ms(2000)).await.unwrap();
            client.write("log", append("near")).await.unwrap();
            client.put(&format!("out/{step}"), "x").await.unwrap();
            follower.catch_up(ms(100)).await.unwrap();
            while watcher.step(ms(100)).await.unwrap() > 0 {}
            assert_eq!(follower.given, b"far.near".repeat(step));
            assert_eq!(watcher.known.len(), 1 + step);
        }
        assert_eq!(read(sim, node(1, 0), "out/1").await, None);
    });
}

#[test]
fn a_token_is_met_early_only_for_an_early_session() {
    case(&[THREE, THREE], async |sim| {
        hold_up_data(sim, &[ARDEN]);
        let writer = open(sim, node(0, 0)).await;
        writer.put("f", "1").await.unwrap();
        let (token, client) = (writer.token().await.unwrap(), sim.open_early(node(1, 0)).await.unwrap());
        client.wait_for(&token, SOON).await.unwrap();
        assert_eq!(text(&client, "f").await.unwrap(), "1");
        let (passed_on, ordinary) = (client.token().await.unwrap(), open(sim, node(1, 0)).await);
        assert!(matches!(ordinary.wait_for(&passed_on, ms(1000)).await, Err(Error::Timeout(_))));
        let view = client.session.view().await.unwrap();
        assert_eq!(view.view(), None);
        assert!(matches!(view.through(ordinary.session).get("f").await, Err(Error::Invalid(_))));
    });
}

#[test]
fn early_dependencies_on_very_many_logs_collapse_and_still_hold() {
    case(&[THREE, THREE], async |sim| {
        hold_up_data(sim, &[ARDEN]);
        join_all((0..1100).map(async |_| {
            open(sim, node(0, 0)).await.write("log", append("line")).await.unwrap();
        }))
        .await;
        sim.sleep(SOON).await;
        let client = sim.open_early(node(1, 0)).await.unwrap();
        assert_eq!(client.session.stat("log").await.unwrap().size, 4400);
        sim.sleep(ms(50)).await;
        client.put("summary", "done").await.unwrap();
        sim.sleep(ms(500)).await;
        assert_eq!(read(sim, node(1, 0), "summary").await, None);
    });
}

#[test]
fn so_do_those_from_very_many_logs_that_are_read_one_by_one() {
    case(&[THREE, THREE], async |sim| {
        hold_up_data(sim, &[ARDEN]);
        let names: Vec<_> = (0..1025).map(|number| format!("f{number}")).collect();
        join_all(names.iter().map(async |name| open(sim, node(0, 0)).await.put(name, "line").await.unwrap()))
            .await;
        sim.sleep(SOON).await;
        let client = sim.open_early(node(1, 0)).await.unwrap();
        for name in &names {
            client.session.stat(name).await.unwrap();
        }
        sim.sleep(ms(50)).await;
        client.put("summary", "done").await.unwrap();
        sim.sleep(ms(500)).await;
        assert_eq!(read(sim, node(1, 0), "summary").await, None);
    });
}

#[test]
fn no_records_travel_ahead_unless_a_session_asks_and_the_link_is_behind() {
    case(&[THREE, THREE, THREE], async |sim| {
        let scans = Rc::new(Cell::new(0));
        let counted = scans.clone();
        sim.world().lose(move |from, to, message| {
            counted
                .update(|it| it + u32::from(from.site != to.site && matches!(message, Message::Scan { .. })));
            false
        });
        let backlog = hold_up_data(sim, &[ARDEN]);
        publish(sim, node(0, 0), "f", "1").await;
        sim.sleep(SOON).await;
        sim.world().heal([backlog]);
        for site in [1, 2] {
            sim.insist("arrival", async || read(sim, node(site, 0), "f").await.ok_or(String::new())).await;
        }
        let client = sim.open_early(node(1, 0)).await.unwrap();
        for data in ["2", "3", "4"] {
            publish(sim, node(0, 0), "f", data).await;
            sees(sim, &client, "f", data).await;
        }
        assert_eq!(scans.get(), 0);
        hold_up_data(sim, &[ARDEN]);
        publish(sim, node(0, 0), "f", "5").await;
        sees(sim, &client, "f", "5").await;
        assert!(scans.get() > 0);
    });
}

#[test]
fn a_name_that_an_early_session_has_created_stays_taken_through_a_restart_and_a_long_backlog() {
    for restarts in [true, false] {
        case(&[THREE, THREE], async move |sim| {
            let (client, backlog) = read_ahead(sim).await;
            let claim = client.session.claim("task").await.unwrap();
            client.put("task", "first").await.unwrap();
            claim.release().await.unwrap();
            if restarts {
                (0..3).for_each(|number| sim.world().end_process(node(1, number), Crash::PowerLoss));
                (0..3).for_each(|number| sim.world().start(node(1, number)));
            }
            sim.sleep(if restarts { SOON * 2 } else { ms(610_000) }).await;
            let rival = open(sim, node(1, 1)).await;
            assert!(matches!(rival.session.claim("task").await, Err(Error::Unavailable(_))));
            assert!(restarts || rival.session.claim("other").await.is_ok());
            sim.world().heal([backlog]);
            sim.sleep(SOON * 2).await;
            assert!(matches!(rival.session.claim("task").await, Err(Error::Exists(_))));
        });
    }
}
