//! Runs a large cluster under a steady load, and reports what each node has to handle.

mod handoff;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fmt::Write;
use std::rc::Rc;
use std::time::Duration;

use clap::{Parser, value_parser};
use futures::future::join_all;
use plait_model::NodeId;

use self::handoff::{Handoff, Watching};
use crate::world::traffic::{Load, Traffic};
use crate::{Shape, Sim, Trace, ms};

#[derive(Clone, Copy, Parser)]
pub struct Plan {
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u16).range(6..=12_000))]
    nodes: u16,
    /// Index shards at each site
    #[arg(long, default_value_t = 64, value_parser = value_parser!(u16).range(1..=1024))]
    shards: u16,
    /// Writes a second, by the one writer on each node
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// The size of each write
    #[arg(long, default_value_t = 4096)]
    bytes: u16,
    /// Run a reader on each node too, and time the hand-off. The oracle does not follow such a run
    #[arg(long)]
    watch: Option<Watching>,
    /// How often a minute each node stands still, for 10 ms or more
    #[arg(long, default_value_t = 0, requires = "watch")]
    stalls: u32,
    /// The longest of those stalls, in milliseconds
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u32).range(10..=5000))]
    longest_stall: u32,
    /// One node in so many is starved: it stands still for 30 to 270 ms after each 20 ms that it runs
    #[arg(long, requires = "watch", value_parser = value_parser!(u16).range(3..))]
    starved: Option<u16>,
    /// Microseconds for which a node is busy after each step
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u64).range(..10_000))]
    step: u64,
    /// Simulated seconds to measure
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u64).range(1..600))]
    seconds: u64,
    /// Restarts of nodes that the cluster has been through
    #[arg(long, default_value_t = 0)]
    restarts: u32,
    /// The retention window, in seconds
    #[arg(long, default_value_t = 600, value_parser = value_parser!(u64).range(1..))]
    retention: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// Gives a table of each node's load, in Markdown, and the readers' figures.
pub fn run(plan: Plan) -> String {
    let (shards, retention) = (plan.shards, Duration::from_secs(plan.retention));
    let shapes = [2, 1, 0].map(|extra| Shape { shards, retention, ..Shape::of((plan.nodes + extra) / 3) });
    let report = Rc::new(Cell::new(String::new()));
    let result = report.clone();
    Sim::run(plan.seed, &shapes, Trace::Off, async move |sim| {
        sim.world().is_checked = plan.watch.is_none();
        if plan.restarts > 0 {
            sim.world().age(plan.restarts as usize);
            // The index has yet to read those lanes.
            sim.sleep(ms(3000 + u64::from(plan.restarts) / 2)).await;
        }
        let nodes = sim.world().nodes();
        let open = async |&node| {
            sim.insist("a session", async || sim.open(node).await.map_err(|e| e.to_string())).await
        };
        let (writers, handoff) = (join_all(nodes.iter().map(open)).await, Handoff::new(&sim, plan));
        if let Some(watching) = plan.watch {
            handoff.read(watching, &writers, join_all(nodes.iter().map(open)).await);
        }
        let settled = handoff.await_directory().await;
        writers.into_iter().for_each(|client| sim.spawn(handoff.clone().write(client)));
        sim.sleep(ms(2500)).await;
        sim.world().traffic = Some(Traffic::default());
        handoff.measure().await;
        let traffic = sim.world().traffic.take().unwrap_or_default();
        let is_cutter = |&node: &NodeId| sim.world().node(node).is_some_and(|it| it.is_cutter());
        let cutters: Vec<_> = nodes.into_iter().filter(is_cutter).collect();
        let table = describe(&traffic, &cutters, plan);
        let start = format!("All sites showed each other's first writes {settled:.2?} after the start.");
        report.set(format!("{table}\n{start}\n{}", handoff.conclude().await));
    });
    result.take()
}

fn describe(Traffic(loads): &Traffic, cutters: &[NodeId], plan: Plan) -> String {
    let seconds = plan.seconds as f64;
    let spread = |measure: &dyn Fn(&Load) -> f64| {
        let sorted = |below: u16| {
            let others = loads.iter().filter(|(node, _)| node.number < below && !cutters.contains(node));
            let mut values: Vec<_> = others.map(|(_, load)| measure(load)).collect();
            values.sort_by(f64::total_cmp);
            values
        };
        let (all, replicas) = (sorted(u16::MAX), sorted(2 * plan.shards));
        let cutter = cutters.iter().map(|node| measure(&loads[node])).fold(0.0, f64::max);
        let (median, replica, worst) = (all[all.len() / 2], replicas[replicas.len() / 2], all[all.len() - 1]);
        format!("{median:.0} | {replica:.0} | {worst:.0} | {cutter:.0}")
    };
    let columns = "median | replica | worst | cutter";
    let mut table = format!("| sent and received | messages/s: {columns} | kB/s: {columns} |\n");
    _ = writeln!(table, "| --- |{}", " ---: |".repeat(8));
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
    _ = writeln!(table, "| connections in use | {connections} | | | | |");
    table
}
