//! Bugs that are open. Each test asserts what should hold, and has a file of its name in journal/bugs.

use plait_client::{LockKey, LockKind, Path, Span};
use plait_model::SiteId;
use plait_protocol::wire::locks::LEASE;
use plait_protocol::wire::peer::Message;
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
#[should_panic(expected = "a look-up misses a closed write")]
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
    });
}

#[test]
#[should_panic(expected = "a published write is missed")]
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
