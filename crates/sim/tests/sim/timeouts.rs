//! Calls that a site can serve end well within a session's time-out.

use plait_model::SiteId;
use plait_sim::{Crash, node};

use crate::*;

#[test]
fn a_new_site_with_a_dead_node_takes_an_older_sites_word() {
    case(&[THREE], async |sim| {
        publish(sim, node(0, 0), "f", "data").await;
        let dead = node(1, 2);
        sim.world().lose(move |from, to, _| from == dead || to == dead);
        sim.add_site(THREE).await;
        assert_eq!(read(sim, node(1, 0), "f").await.unwrap(), "data");
    });
}

#[test]
fn a_first_site_with_a_dead_node_takes_anothers_word_though_the_topology_has_changed() {
    for seed in 0..3 {
        Sim::run(seed, &[THREE, THREE], Trace::Off, async |sim| {
            sim.world().end_process(node(0, 2), Crash::Kill);
            let apart = sim.world().isolate(SiteId(0));
            sim.add_site(THREE).await;
            sim.world().heal(apart);
            assert_eq!(read(&sim, node(0, 0), "f").await, None);
        });
    }
}
