//! A cutter that loses its links to only some of its site's nodes.

use plait_model::SiteId;
use plait_sim::node;

use crate::*;

fn cutters(sim: &Sim) -> Vec<NodeId> {
    let nodes = sim.world().nodes_of(SiteId(0));
    nodes.into_iter().filter(|&it| sim.world().node(it).is_some_and(|it| it.is_cutter())).collect()
}

async fn flushes_at_every_node(sim: &Sim) {
    let nodes = sim.world().nodes();
    for home in nodes {
        let client = open(sim, home).await;
        client.put(&format!("from/{home}"), "data").await.unwrap();
        client.flush(AGES).await.unwrap();
    }
}

#[test]
fn a_node_that_hears_all_takes_over_from_cutters_that_miss_each_other() {
    for (nodes, missed) in [(3, 1), (5, 2), (5, 3)] {
        case(&[Shape::of(nodes), THREE], async move |sim| {
            let (cutter, mut others) = (cutters(sim)[0], sim.world().nodes_of(SiteId(0)));
            others.retain(|&it| it != cutter);
            sim.world().cut(&[cutter], &others[..missed]);
            sim.sleep(AGES).await;
            let successor = cutters(sim);
            assert!(matches!(successor[..], [it] if others[missed..].contains(&it)), "{successor:?} cut");
            flushes_at_every_node(sim).await;
            sim.sleep(AGES).await;
            assert_eq!(cutters(sim), successor);
        });
    }
}

#[test]
fn the_job_moves_on_until_it_reaches_such_a_node() {
    case(&[Shape::of(5), THREE], async |sim| {
        assert_eq!(cutters(sim), [node(0, 4)]);
        sim.world().cut(&[node(0, 4)], &[node(0, 0)]);
        sim.world().cut(&[node(0, 3)], &[node(0, 1)]);
        sim.sleep(AGES * 2).await;
        assert_eq!(cutters(sim), [node(0, 2)]);
        flushes_at_every_node(sim).await;
    });
}
