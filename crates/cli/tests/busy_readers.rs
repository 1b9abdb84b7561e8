//! Readers who are busy enough to open side links and to form a crowd, while nodes pause and die.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use plait_bench::noise;
use plait_client::Session;
use plait_dev::{Cluster, Options, Program};

const FILES: u64 = 23;

/// Write number `n` replaces file `n % FILES`.
async fn write(session: &Session, number: u64) {
    let data = [&number.to_le_bytes()[..], &noise::make(number, 2000)].concat();
    session.put(format!("{}", number % FILES), data).await.unwrap();
}

/// Once it has seen a write, no file may be older than it was then.
async fn read(session: Session, stride: u64, gets: &AtomicU64) {
    let mut newest = FILES - 1;
    for file in (0..).map(|step| step * stride % FILES) {
        let data = session.get(format!("{file}")).await.unwrap();
        let (number, rest) = data.split_first_chunk().unwrap();
        let number = u64::from_le_bytes(*number);
        assert!(number % FILES == file && rest == noise::make(number, 2000), "file {file} has wrong bytes");
        assert!(number + FILES > newest, "write {number} showed after write {newest}");
        newest = newest.max(number);
        gets.fetch_add(1, Relaxed);
    }
}

#[tokio::test]
async fn gets_stay_right_through_a_pause_and_a_death() {
    let dir = tempfile::tempdir().unwrap();
    let options = Options { sites: vec!["arden".into()], nodes: 5, ..Options::default() };
    let program = Program::new(env!("CARGO_BIN_EXE_plait"));
    let cluster = Cluster::create(dir.path(), &options, program).unwrap().down_on_drop();
    cluster.up().unwrap();
    let config = cluster.client_config("arden").unwrap();
    let connect = async || Session::connect(&config, "busy").await.unwrap();
    let (writer, gets) = (connect().await, AtomicU64::new(0));
    for number in 0..FILES {
        write(&writer, number).await;
    }
    writer.publish().await.unwrap();

    let writing = async {
        for number in FILES.. {
            write(&writer, number).await;
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    // Most stay at one file.
    let strides = (0..240).map(|reader| if reader < 40 { 1 + reader % 7 } else { 0 });
    let reading = join_all(strides.map(async |stride| read(connect().await, stride, &gets).await));
    let some_more_gets = async || {
        let goal = gets.load(Relaxed) + 10_000;
        while gets.load(Relaxed) < goal {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let faults = async {
        some_more_gets().await;
        cluster.pause("arden-1").unwrap();
        some_more_gets().await;
        cluster.resume("arden-1").unwrap();
        some_more_gets().await;
        cluster.kill("arden-2").unwrap();
        some_more_gets().await;
    };
    tokio::select! { () = faults => {}, _ = reading => {}, () = writing => {} }
}
