//! A site restarts while an early session's write waits for a backlog.

use plait_model::SiteId;
use plait_protocol::wire::peer::{CutterCall, Message};
use plait_sim::node;

use crate::restarts::restart_site;
use crate::*;

const HERE: SiteId = SiteId(1);
const HOME: NodeId = node(1, 0);

/// The session and the backlog, once the other site shows the write and has heard that this one does not.
async fn write_ahead(sim: &Sim) -> (Client, u64) {
    publish(sim, HOME, "local", "old").await;
    let backlog = stop_shipping(sim, |lane| lane.author().site != HERE);
    publish(sim, node(0, 0), "input", "1").await;
    let client = sim.open_early(HOME).await.unwrap();
    sees(sim, &client, "input", "1").await;
    client.put("output", "2").await.unwrap();
    sees(sim, &open(sim, node(0, 1)).await, "output", "2").await;
    sim.sleep(ms(1000)).await;
    (client, backlog)
}

#[test]
fn it_gives_views_without_that_write() {
    case(&[THREE, THREE], async |sim| {
        write_ahead(sim).await.0.kill();
        restart_site(sim, HERE);
        sim.sleep(SOON).await;
        let client = open(sim, HOME).await;
        assert_eq!(text(&client, "local").await.unwrap(), "old");
        assert_eq!(text(&client, "output").await, None);
    });
}

#[test]
fn unless_it_was_flushed_before_word_of_its_cut_had_left() {
    case(&[THREE, THREE], async |sim| {
        let (client, backlog) = write_ahead(sim).await;
        let disks = back_up(sim, HERE.0);
        let unheard = sim.world().lose(|from, _, it| {
            from.site == HERE
                && matches!(
                    it,
                    Message::CutterCall { cutter_call: CutterCall::Digest(_), .. } | Message::Lasting(_)
                )
        });
        sim.world().heal([backlog]);
        client.flush(AGES).await.unwrap();
        client.kill();
        let backlog = stop_shipping(sim, |lane| lane.author().site != HERE);
        restart_site(sim, SiteId(0));
        restore(sim, disks);
        sim.world().heal([unheard]);
        sim.sleep(SOON).await;
        assert!(sim.status_of(HERE).await.unwrap().waiting.is_some());
        sim.world().heal([backlog]);
        assert_eq!(read(sim, HOME, "output").await.unwrap(), "2");
    });
}
