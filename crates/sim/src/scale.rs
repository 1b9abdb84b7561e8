//! Runs a large cluster under a light, steady load, and reports what each node has to handle.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fmt::Write;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use plait_model::NodeId;

use crate::world::traffic::{Load, Traffic};
use crate::{Shape, Sim, Trace, ms};

pub struct Plan {
    /// In all, over three sites.
    pub nodes: u16,
    /// At each site.
    pub shards: u16,
    /// Of 4 KiB, by the one writer on each node.
    pub writes_per_s: u32,
    /// How long to measure, after the cluster has started up.
    pub seconds: u64,
    /// That the cluster has been through.
    pub restarts: u32,
    pub retention: Duration,
}

/// Gives a table of each node's load, in Markdown.
pub fn run(plan: Plan) -> String {
    let (shards, retention) = (plan.shards, plan.retention);
    let shapes = [2, 1, 0].map(|extra| Shape { shards, retention, ..Shape::of((plan.nodes + extra) / 3) });
    let table = Rc::new(Cell::new(String::new()));
    let result = table.clone();
    Sim::run(0, &shapes, Trace::Off, async move |sim| {
        if plan.restarts > 0 {
            sim.world().age(plan.restarts as usize);
            // The index has yet to read those lanes.
            sim.sleep(ms(3000 + u64::from(plan.restarts) / 2)).await;
        }
        let nodes = sim.world().nodes();
        let open = async |&node| {
            sim.insist("a session", async || sim.open(node).await.map_err(|e| e.to_string())).await
        };
        let clients = join_all(nodes.iter().map(open)).await;
        let (gap, data) = (ms(1000) / plan.writes_per_s, bytes::Bytes::from(crate::noise(7, 4096)));
        for client in clients {
            let (sim, data) = (sim.clone(), data.clone());
            sim.clone().spawn(async move {
                for file in 0.. {
                    sim.sleep(gap.mul_f64(sim.random(0.5..1.5))).await;
                    client.put(&format!("{}/{file}", client.beside), data.clone()).await.expect("available");
                }
            });
        }
        sim.sleep(ms(2500)).await;
        sim.world().traffic = Some(Traffic::default());
        sim.sleep(Duration::from_secs(plan.seconds)).await;
        let mut world = sim.world();
        let cutters: Vec<_> =
            nodes.into_iter().filter(|&it| world.node(it).is_some_and(|it| it.is_cutter())).collect();
        table.set(describe(&world.traffic.take().unwrap_or_default(), &cutters, plan.seconds as f64));
    });
    result.take()
}

fn describe(Traffic(loads): &Traffic, cutters: &[NodeId], seconds: f64) -> String {
    let spread = |measure: &dyn Fn(&Load) -> f64| {
        let others = loads.iter().filter(|(node, _)| !cutters.contains(node));
        let mut values: Vec<_> = others.map(|(_, load)| measure(load)).collect();
        values.sort_by(f64::total_cmp);
        let cutter = cutters.iter().map(|node| measure(&loads[node])).fold(0.0, f64::max);
        format!("{:.0} | {:.0} | {cutter:.0}", values[values.len() / 2], values[values.len() - 1])
    };
    let mut table =
        "| sent and received | messages/s: median | worst | cutter | kB/s: median | worst | cutter |\n\
                     | --- | ---: | ---: | ---: | ---: | ---: | ---: |\n"
            .to_string();
    let kinds: BTreeSet<_> = loads.values().flat_map(|load| load.kinds.keys()).collect();
    for kind in kinds.into_iter().map(Some).chain([None]) {
        let rate = |load: &Load, part: fn(&(u64, u64)) -> u64| {
            let counted = load.kinds.iter().filter(|&(other, _)| kind.is_none_or(|kind| kind == other));
            counted.map(|(_, sums)| part(sums)).sum::<u64>() as f64 / seconds
        };
        let (messages, bytes) =
            (spread(&|load| rate(load, |it| it.0)), spread(&|load| rate(load, |it| it.1) / 1e3));
        _ = writeln!(table, "| {} | {messages} | {bytes} |", kind.map_or("all", String::as_str));
    }
    let connections = spread(&|load| (load.peers.len() + load.clients.len()) as f64);
    _ = writeln!(table, "| connections in use | {connections} | | | |");
    table
}
