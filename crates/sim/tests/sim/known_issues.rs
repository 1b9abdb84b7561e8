//! Bugs that are open. Each test asserts what should hold, and has a file of its name in journal/bugs.

use plait_client::{LockKey, LockKind, Path, Span};
use plait_model::SiteId;
use plait_protocol::wire::locks::LEASE;
use plait_protocol::wire::peer::Message;
use plait_protocol::wire::round::ToCutter;
use plait_sim::{Crash, node, users};

use crate::access::revocation;
use crate::freeing::{SIZE, freed, frees, put_all};
use crate::restarts::restart_site;
use crate::*;

const HERE: SiteId = SiteId(0);
const HOME: NodeId = node(0, 0);

#[test]
#[should_panic(expected = "a dead holder keeps its lock")]
fn a_lock_is_freed_while_its_holder_and_its_node_are_silent() {
    unsettled_case(&[THREE], async |sim| {
        let (holder, rival) = (open(sim, HOME).await, open(sim, node(0, 1)).await);
        let takes = async |client: &Client| {
            let key = LockKey::new(LockKind::File, &Path::file("lock").unwrap());
            matches!(client.session.try_lock(key, Span::whole(true)).await, Ok(None))
        };
        assert!(takes(&holder).await);
        let uncopied =
            sim.world().lose(|_, _, it| matches!(it, Message::Copy { run, .. } if run.lane.author() == HOME));
        assert!(sim.within(ms(50), holder.put("f", "halfway")).await.is_none());
        sim.world().end_process(HOME, Crash::PowerLoss);
        holder.kill();
        sim.world().heal([uncopied]);
        let taken = sim.within(LEASE * 6, async {
            while !takes(&rival).await {
                sim.sleep(ms(500)).await;
            }
        });
        assert!(taken.await.is_some(), "a dead holder keeps its lock");
    });
}

#[test]
#[should_panic(expected = "bytes that no file has are kept")]
fn bytes_that_a_withheld_record_names_are_freed() {
    unsettled_case(&[BRIEF, BRIEF], async |sim| {
        let apart = sim.world().isolate(HERE);
        restart_site(sim, HERE);
        assert!(sim.amend(node(1, 0), &revocation()).await);
        let kim = sim.open_as(HOME, users::limited("kim".into()), None, false).await.unwrap();
        put_all(&kim, &["f"]).await;
        kim.kill();
        sim.world().heal(apart);
        sim.sleep(SOON).await;
        let client = open(sim, HOME).await;
        assert_eq!(client.get("f").await.unwrap(), None);
        client.write("f", Effect::Delete).await.unwrap();
        // Other bytes are freed meanwhile.
        put_all(&client, &["g"]).await;
        client.write("g", Effect::Delete).await.unwrap();
        frees(sim, HERE.0, 1).await;
        sim.sleep(AGES * 10).await;
        assert!(freed(sim, HERE.0).await >= 4 * SIZE as u64, "bytes that no file has are kept");
    });
}

#[test]
#[should_panic(expected = "the time-outs add up")]
fn renames_to_one_name_time_out_together() {
    unsettled_case(&[THREE], async |sim| {
        let (client, names) = (open(sim, HOME).await, ["a", "b", "c", "d"]);
        put_all(&client, &names).await;
        let nodes = sim.world().nodes();
        nodes.into_iter().for_each(|node| sim.world().set_paused(node, true));
        let began = sim.now();
        let fails_after = async |name| {
            assert!(client.session.rename(name, "head").await.is_err());
            sim.now() - began
        };
        let mut waits = futures::future::join_all(names.map(fails_after)).await;
        waits.sort();
        assert!(waits[3] < waits[0] * 3 / 2, "the time-outs add up: {waits:?}");
    });
}

#[test]
#[should_panic(expected = "the directory grows with each restart")]
fn finished_lanes_leave_the_directory() {
    unsettled_case(&[BRIEF], async |sim| {
        sim.world().age(100);
        sim.sleep(AGES).await;
        sim.world().lose(|_, _, message| {
            if let Message::ToCutter(ToCutter::Report(report)) = message {
                let lanes = report.node_report.as_ref().map_or(0, |it| it.holdings.len());
                assert!(lanes < 50, "the directory grows with each restart: a node lists {lanes} lanes");
            }
            false
        });
        restart_site(sim, HERE);
        sim.sleep(SOON).await;
    });
}

#[test]
#[should_panic(expected = "its site has all its disks, yet the session has ended: its early view")]
fn an_early_session_outlasts_a_retired_sites_write_that_it_never_saw() {
    unsettled_case(&[THREE, THREE, THREE], async |sim| {
        let lost = node(1, 0);
        let (writer, reader) =
            (sim.open_early(lost).await.unwrap(), sim.open_early(node(2, 0)).await.unwrap());
        let unshipped = stop_shipping(sim, |_| true);
        publish(sim, HOME, "input", "data").await;
        sees(sim, &writer, "input", "data").await;
        // Its site's cut passes it, and holds its log back.
        writer.put("output", "data").await.unwrap();
        for _ in 0..10 {
            sim.sleep(ms(100)).await;
            assert_eq!(text(&reader, "output").await, None);
        }
        sim.world().destroy_site(lost.site);
        sim.world().heal([unshipped]);
        sim.retire(lost.site).await;
        sim.sleep(AGES).await;
        assert_eq!(text(&reader, "input").await.unwrap(), "data");
    });
}
