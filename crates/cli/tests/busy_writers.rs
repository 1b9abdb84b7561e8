//! Writers who are busy enough for their nodes to spread them over threads, while one node pauses and another dies.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::try_join_all;
use plait_bench::noise;
use plait_client::{Session, Write};
use plait_dev::{Cluster, Options, Program};

const WRITERS: u64 = 48;
const APPENDS: u64 = 2000;
const SIZE: usize = 2048;

/// Writes go by a busy node's inbox and reads by its lock, so it mixes the two.
async fn write(session: Session, writer: u64, written: Arc<AtomicU64>) {
    let (path, mut pending) = (format!("{writer}"), Vec::new());
    let record = |number| noise::make(writer * APPENDS + number, SIZE);
    for number in 1..=APPENDS {
        pending.push(session.start(&path, Write::Append, record(number)).await.unwrap());
        if number % (10 + 4 * writer) == 0 || number == APPENDS {
            written.fetch_add(try_join_all(pending.drain(..)).await.unwrap().len() as u64, Relaxed);
            assert_eq!(session.latest().stat(&path).await.unwrap().size, number * SIZE as u64);
        }
    }
    let file = session.get(&path).await.unwrap();
    assert!((1..=APPENDS).map(record).eq(file.chunks(SIZE)), "file {writer} has wrong bytes");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn appends_keep_their_order_through_a_pause_and_a_death() {
    let dir = tempfile::tempdir().unwrap();
    let options = Options { sites: vec!["arden".into()], ..Options::default() };
    let program = Program::new(env!("CARGO_BIN_EXE_plait"));
    let cluster = Cluster::create(dir.path(), &options, program).unwrap().down_on_drop();
    cluster.up().unwrap();
    let (config, written) = (cluster.client_config("arden").unwrap(), Arc::new(AtomicU64::new(0)));
    let sessions = try_join_all((0..WRITERS).map(|_| Session::connect(&config, "busy"))).await.unwrap();
    let start = |(session, writer)| tokio::spawn(write(session, writer, written.clone()));
    let writing = try_join_all(sessions.into_iter().zip(0..).map(start));
    let after_quarters = async |quarters| {
        while written.load(Relaxed) < quarters * WRITERS * APPENDS / 4 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let faults = async {
        after_quarters(1).await;
        cluster.pause("arden-1").unwrap();
        after_quarters(2).await;
        cluster.resume("arden-1").unwrap();
        after_quarters(3).await;
        cluster.kill("arden-2").unwrap();
        Ok(())
    };
    tokio::try_join!(writing, faults).unwrap();
}
