//! Buggy clients against real nodes. No node may panic, stop or lose an index replica, and a correct
//! session beside them must get right answers in time.
#![no_main]

#[path = "../../../crates/core/tests/clients/bystander.rs"]
mod bystander;
#[expect(dead_code, reason = "the tests that share it use more")]
#[path = "../../../crates/core/tests/clients/cluster.rs"]
mod cluster;
mod forger;

use std::time::Duration;

use arbitrary::{Result, Unstructured};

use self::bystander::Bystander;
use self::cluster::{Cluster, NODES};
use self::forger::Forger;

const MOST_STEPS: usize = 120;

fn misbehave(forger: &mut Forger, cluster: &mut Cluster, bystander: &mut Bystander) -> Result<()> {
    let mut conns = [0, 1, 2].map(|node| cluster.connect(node));
    for conn in conns {
        forger.opening(conn).into_iter().for_each(|request| cluster.send(conn, request));
    }
    cluster.run_for(Duration::from_millis(50));
    for _ in 0..MOST_STEPS {
        conns.iter().flat_map(|&conn| cluster.replies(conn)).for_each(|reply| forger.learn(reply));
        if forger.input.is_empty() {
            break;
        }
        let conn = &mut conns[forger.input.choose_index(3)?];
        match forger.input.int_in_range(0..=15)? {
            0..=10 if cluster.is_congested(*conn) => cluster.run_for(Duration::from_secs(3)),
            0..=9 => cluster.send(*conn, forger.request()?),
            10 => {
                let request = forger.request()?;
                (0..30).for_each(|_| cluster.send(*conn, request.clone()));
            }
            11 => {
                cluster.disconnect(*conn);
                *conn = cluster.connect(forger.input.choose_index(NODES)?);
            }
            12 => bystander.append(cluster),
            _ => cluster
                .run_for(Duration::from_millis(*forger.input.choose(&[0, 0, 10, 10, 30, 30, 30, 400])?)),
        }
    }
    Ok(())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut cluster = Cluster::start();
    let mut bystander = Bystander::open(&mut cluster, 0);
    // Enough for the index to keep summaries of the file, which a forged view might spoil.
    (0..26).for_each(|_| bystander.append(&mut cluster));
    _ = misbehave(&mut Forger::new(Unstructured::new(input)), &mut cluster, &mut bystander);
    cluster.run_for(Duration::from_millis(50));
    bystander.check(&mut cluster);
});
