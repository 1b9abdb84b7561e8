//! Times single reads of the container that a finished run has left. It asks the index for no names first,
//! so each read is as cold as the nodes' caches are.

use std::time::Instant;

use anyhow::{Context, Result};
use plait_client::{ClientConfig, Session};

use super::plan::Plan;
use super::workload::{File, Workload, WriteId};
use crate::figure::Figure;
use crate::latency::Latency;

const GETS: usize = 2000;
const SESSIONS: usize = 100;
/// A run that fell behind never sent its last writes, so files are picked from this part of the window.
const SURELY_SENT: f64 = 0.9;

/// Gets one of the run's files at random, and checks its bytes.
async fn get_any(plan: &Plan, workload: &Workload, session: &Session) -> Result<()> {
    let load = &plan.load;
    let writes_each = f64::from(load.rate) * f64::from(load.seconds) / f64::from(load.writers);
    let (path, created) = loop {
        let writer = rand::random_range(0..load.writers);
        let seq = (rand::random::<f64>() * SURELY_SENT * writes_each * plan.weight(writer)) as u32;
        let seq = if plan.is_stopped(writer) { 0 } else { seq };
        if let file @ File::Private(created) = workload.file(WriteId { writer, seq }) {
            break (workload.path(file), created);
        }
    };
    let data = session.get(&path).await.with_context(|| format!("cannot get {path}"))?;
    workload.check_private(created, &data).map(drop).with_context(|| format!("{path} has wrong bytes"))
}

pub async fn probe(plan: &Plan, config: &ClientConfig) -> Result<Vec<Figure>> {
    let (workload, container) = (Workload::new(plan), plan.container());
    let (mut firsts, mut gets) = (Latency::default(), Latency::default());
    for _ in 0..SESSIONS {
        let began = Instant::now();
        let session = Session::connect(config, &container).await?;
        get_any(plan, &workload, &session).await?;
        firsts.record(began.elapsed());
        for _ in 0..GETS / SESSIONS {
            let began = Instant::now();
            get_any(plan, &workload, &session).await?;
            gets.record(began.elapsed());
        }
        session.close().await?;
    }
    let figures = [("get", gets), ("connect and first get", firsts)].into_iter().flat_map(|(what, took)| {
        [("p50", 0.5), ("p99", 0.99)]
            .map(|(name, at)| Figure::new(format!("{what} {name}"), took.ms(at), "ms"))
    });
    Ok(figures.collect())
}
