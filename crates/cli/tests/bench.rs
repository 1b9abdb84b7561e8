//! `plait bench` and `plait demo` run, and tell right from wrong. Nothing here depends on speed.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, SystemTime};

use plait_client::Session;
use plait_dev::{Cluster, Options, Program};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const PLAIT: &str = env!("CARGO_BIN_EXE_plait");
const LOAD: &str = "--writers 12 --rate 200 --size mixed --seconds 2 --readers 2 --threads 1";

/// Starts `plait` in `dir`, which also takes its temporary files.
fn start(dir: &Path, line: &str) -> Child {
    let mut command = Command::new(PLAIT);
    command.current_dir(dir).env("TMPDIR", dir).args(line.split(' ')).stdout(Stdio::piped()).spawn().unwrap()
}

fn finish(child: Child) -> (Option<i32>, String) {
    let output = child.wait_with_output().unwrap();
    (output.status.code(), String::from_utf8(output.stdout).unwrap())
}

fn report(child: Child) -> (Option<i32>, Value) {
    let (code, text) = finish(child);
    (code, serde_json::from_str(&text).unwrap())
}

fn cluster(dir: &Path) -> Cluster {
    Cluster::create(dir, &Options::default(), Program::new(PLAIT)).unwrap().down_on_drop()
}

fn assert_all_verified((code, report): &(Option<i32>, Value)) {
    assert_eq!((*code, &report["wrong"], &report["errors"]), (Some(0), &0.into(), &0.into()), "{report}");
    assert_eq!(report["verified"], report["acked"], "{report}");
    for field in ["acked", "sampled", "dependencies_checked", "ack_p99_ms", "visible_p99_ms", "drain_s"] {
        assert!(report[field].as_f64().unwrap() > 0.0, "{field} in {report}");
    }
}

#[test]
fn the_handoff_starts_its_cluster_and_verifies_every_write() {
    let dir = tempfile::tempdir().unwrap();
    let _cluster = cluster(dir.path());
    let run = report(start(dir.path(), &format!("bench handoff --dev . --json {LOAD}")));
    assert_all_verified(&run);
    assert_eq!(run.1["stages"].as_array().unwrap().len(), 12, "{}", run.1);
    assert!(run.1["machines"][0]["switches_per_s"].as_f64() > Some(0.0), "{}", run.1);
    assert!(run.1["not_fresh_because"].to_string().contains("shorter than 30 s"), "{}", run.1);
    // Each of the other two sites needs every byte.
    assert!(run.1["wan_bytes_per_byte"].as_f64().unwrap() >= 2.0, "{}", run.1);
}

#[tokio::test]
async fn a_planted_wrong_byte_is_counted() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = cluster(dir.path());
    cluster.up().unwrap();
    // No site can begin its final check until the heal.
    cluster.partition("corvel", None).unwrap();
    let run = start(dir.path(), &format!("bench handoff --dev . --json --run planted {LOAD}"));

    let session =
        Session::connect(&cluster.client_config("arden").unwrap(), "handoff-planted").await.unwrap();
    let mut watch = session.watch("data").unwrap();
    let path = loop {
        let path = watch.next(Some(Duration::from_secs(120))).await.unwrap().unwrap().path;
        if path.as_bytes().ends_with(b".dat") {
            break path;
        }
    };
    let byte = session.get(&path).await.unwrap()[1000];
    session.write_at(&path, 1000, vec![byte ^ 1]).await.unwrap();
    session.close().await.unwrap();
    cluster.heal().unwrap();

    let (code, report) = report(run);
    assert_eq!((code, &report["fresh"], &report["errors"]), (Some(1), &false.into(), &0.into()), "{report}");
    assert!(report["wrong"].as_u64().unwrap() > 0, "{report}");
    assert!(report["verified"].as_u64() < report["acked"].as_u64(), "{report}");
    assert!(report["problems"].to_string().contains(str::from_utf8(path.as_bytes()).unwrap()), "{report}");
}

#[test]
fn a_workflow_commits_by_rename_and_its_readers_find_every_write_in_their_folders() {
    let dir = tempfile::tempdir().unwrap();
    let _cluster = cluster(dir.path());
    let run = report(start(dir.path(), &format!("bench handoff --dev . --workflow --json {LOAD}")));
    assert_all_verified(&run);
    assert_eq!(run.1["workflow"], true);
}

#[test]
fn parts_in_separate_processes_merge_into_one_report() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = cluster(dir.path());
    cluster.up().unwrap();
    let at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 15;
    let part = |(part, site): (usize, &str)| {
        let plan = format!("--run r --sites arden=2,brisk=1,corvel=1 --processes 2 --start {at} {LOAD}");
        start(dir.path(), &format!("bench part --config {site}.toml --part {part} --out {part}.out {plan}"))
    };
    let parts: Vec<_> = ["arden", "arden", "brisk", "corvel"].into_iter().enumerate().map(part).collect();
    parts.into_iter().for_each(|part| assert_eq!(finish(part).0, Some(0)));

    let merge = |files: &str| start(dir.path(), &format!("bench merge --json {files}"));
    let whole = report(merge("0.out 1.out 2.out 3.out"));
    assert_all_verified(&whole);
    assert_eq!((&whole.1["processes"], whole.1["machines"].as_array().unwrap().len()), (&8.into(), 4));
    let (code, partial) = report(merge("0.out 1.out 2.out"));
    assert_eq!((code, &partial["fresh"]), (Some(1), &false.into()));
    assert_eq!(finish(merge("0.out 0.out")), (Some(1), String::new()));

    // At this rate it asks only for each writer's first few files, which are sent however slow the run.
    let probe = |size: &str| {
        let plan =
            "--run r --sites arden=2,brisk=1,corvel=1 --processes 2 --writers 12 --rate 50 --seconds 1";
        finish(start(dir.path(), &format!("bench probe --config brisk.toml {plan} --size {size}")))
    };
    let (code, text) = probe("mixed");
    assert!(code == Some(0) && text.contains("connect and first get p99"), "{text}");
    assert_eq!(probe("4k"), (Some(1), String::new()));
}

#[test]
fn rows_of_the_table_run_and_leave_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let (code, text) =
        finish(start(dir.path(), "bench table . --seconds 1 --shrink 1000 --json gets operations commit"));
    assert_eq!(code, Some(0));
    let figures: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(figures.len() > 2 && figures.iter().all(|figure| figure["value"].as_f64() > Some(0.0)), "{text}");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

/// Each checks the bytes or names that it reads.
#[test]
fn the_rows_of_long_files_and_long_pasts_run() {
    let dir = tempfile::tempdir().unwrap();
    let rows = "deleted-names filled patched shared-log long-rename copy-again backlog";
    let (code, text) = finish(start(dir.path(), &format!("bench table . --seconds 1 --shrink 1000 {rows}")));
    assert_eq!(code, Some(0), "{text}");
    assert_eq!(text.lines().filter(|line| !line.starts_with(' ')).count(), 7, "{text}");
}

#[test]
fn steady_writes_add_up_to_the_offer_and_leave_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let (code, text) = finish(start(dir.path(), "bench limit . --seconds 1 --streams 2 --steady 3 --json"));
    assert_eq!(code, Some(0));
    let written: Value = serde_json::from_str(text.lines().last().unwrap()).unwrap();
    assert_eq!(written["value"], 0.003, "{text}");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[test]
fn the_demo_tells_its_story_and_leaves_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let (code, text) = finish(start(dir.path(), "demo"));
    assert_eq!(code, Some(0), "{text}");
    assert!(text.contains("flush failed") && text.contains("Verified") && !text.contains('\x1b'), "{text}");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[test]
fn an_interrupted_demo_leaves_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let mut demo = start(dir.path(), "demo");
    let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines();
    lines.find(|line| line.as_ref().unwrap().starts_with("1. ")).unwrap().unwrap();
    let scratch = fs::read_dir(dir.path()).unwrap().next().unwrap().unwrap().path();
    let nodes = Cluster::open(&scratch, Program::new(PLAIT)).unwrap().pids().unwrap();
    assert_eq!(nodes.len(), 9);

    kill_process(Pid::from_child(&demo), Signal::INT).unwrap();
    assert_eq!(demo.wait().unwrap().code(), Some(130));
    assert!(!scratch.exists());
    for (node, pid) in nodes {
        assert!(fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default().is_empty(), "{node} still runs");
    }
}

#[test]
fn the_bare_path_acknowledges_every_write_of_the_load_and_is_never_fresh() {
    let dir = tempfile::tempdir().unwrap();
    let free = [(); 18].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let hosts = free.map(|port| port.local_addr().unwrap().to_string()).join(",");
    let at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 10;
    let line = format!("bench limit . --hosts {hosts} --start {at} --rate 540 --seconds 2");
    let parts: Vec<_> =
        (0..18).map(|part| start(dir.path(), &format!("{line} --part {part} --out {part}"))).collect();
    parts.into_iter().for_each(|part| assert_eq!(finish(part).0, Some(0)));

    let files: String = (0..18).map(|part| format!(" {part}")).collect();
    let (code, whole) = report(start(dir.path(), &format!("bench merge --json{files}")));
    assert_eq!((code, &whole["fresh"], &whole["errors"]), (Some(0), &false.into(), &0.into()), "{whole}");
    // One of the 108 writers is hot. The others each have nine writes due, and perhaps a tenth.
    assert!((107 * 9 + 100..=107 * 10 + 100).contains(&whole["acked"].as_u64().unwrap()), "{whole}");
    assert_eq!(whole["machines"].as_array().unwrap().len(), 18);
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 18);
    assert_eq!(finish(start(dir.path(), &line)).0, Some(2));
}
