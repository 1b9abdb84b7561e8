//! Two sites put one path. The oracle decides whether that must be listed as a conflict, or must not.

use plait_sim::node;

use crate::restarts::restart_site;
use crate::*;

const SITE: Shape = Shape { history: ms(60_000), ..THREE };
const HOME: NodeId = node(0, 0);
const ABROAD: NodeId = node(1, 0);

async fn put_abroad_and_check(sim: &Sim) {
    open(sim, ABROAD).await.put("f", "later").await.unwrap();
    sim.settle().await;
    sim.check_history(HOME.site).await;
}

#[test]
fn a_put_has_no_conflict_with_the_last_write_that_its_site_has_seen() {
    unsettled_case(&[SITE; 2], async |sim| {
        publish(sim, HOME, "f", "earlier").await;
        let client = open(sim, ABROAD).await;
        sees(sim, &client, "f", "earlier").await;
        client.put("f", "later").await.unwrap();
        sim.settle().await;
        sim.check_history(HOME.site).await;
    });
}

#[test]
fn it_has_one_with_a_write_that_its_site_holds_back() {
    unsettled_case(&[SITE; 2], async |sim| {
        stop_shipping(sim, |lane| lane.author() == node(0, 1));
        publish(sim, node(0, 1), "cause", "unshipped").await;
        let client = open(sim, HOME).await;
        sees(sim, &client, "cause", "unshipped").await;
        client.put("f", "earlier").await.unwrap();
        sim.sleep(ms(1000)).await;
        put_abroad_and_check(sim).await;
    });
}

#[test]
fn and_with_one_from_before_its_cut_off_site_restarted() {
    unsettled_case(&[SITE; 2], async |sim| {
        publish(sim, HOME, "g", "seen").await;
        sees(sim, &open(sim, ABROAD).await, "g", "seen").await;
        sim.world().isolate(ABROAD.site);
        publish(sim, HOME, "f", "earlier").await;
        publish(sim, ABROAD, "h", "moves the cut's time").await;
        restart_site(sim, ABROAD.site);
        sim.sleep(SOON).await;
        assert!(sim.vouch(ABROAD.site).await);
        put_abroad_and_check(sim).await;
    });
}
