//! `plait dev` and `plait init`, as a user runs them.

use std::fs;
use std::path::Path;
use std::process::Command;

use plait_dev::{Cluster, Program};
use rustix::process::{Pid, Signal, kill_process};

const PLAIT: &str = env!("CARGO_BIN_EXE_plait");

/// Runs `plait` in `cwd`, and gives its output or its error.
fn plait(cwd: &Path, args: &[&str]) -> Result<String, String> {
    let output = Command::new(PLAIT).current_dir(cwd).env_remove("PLAIT_CONFIG").args(args).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

#[test]
fn a_cluster_restarts_grows_and_stops_in_an_awkward_directory() {
    let cwd = tempfile::tempdir().unwrap();
    let dir = format!("my cluster/{}", "x".repeat(150));
    let dev = |verb: &str, rest: &[&str]| plait(cwd.path(), &[&["dev", verb, &dir], rest].concat());
    dev("up", &["--sites", "arden,brisk", "--rtt", "10", "--threads", "2"]).unwrap();
    let cluster = Cluster::open(&cwd.path().join(&dir), Program::new(PLAIT)).unwrap().down_on_drop();
    let pid = |node: &str| fs::read_to_string(cluster.dir().join(node).join("pid")).unwrap();
    let crash =
        |node: &str| kill_process(Pid::from_raw(pid(node).trim().parse().unwrap()).unwrap(), Signal::KILL);

    let (crashed, spared) = (pid("arden-1"), pid("arden-2"));
    crash("arden-1").unwrap();
    dev("start", &["arden-1"]).unwrap();
    assert_ne!(pid("arden-1"), crashed);

    dev("partition", &["brisk"]).unwrap();
    cluster.wipe("brisk-0").unwrap();
    crash("wan").unwrap();
    assert!(dev("up", &[]).unwrap().contains("brisk is cut off"));
    assert_eq!((cluster.pids().unwrap().len(), pid("arden-2")), (6, spared));
    assert!(cluster.traffic().unwrap().iter().all(|traffic| traffic.bytes == 0));

    dev("heal", &[]).unwrap();
    assert_eq!(dev("add", &["corvel", "--nodes", "2"]).unwrap(), "corvel-0\ncorvel-1\n");
    dev("up", &[]).unwrap();
    assert!(dev("up", &["--sites", "dunmore"]).unwrap_err().contains("another shape"));
    assert!(dev("start", &["arden-9"]).unwrap_err().contains("no node"));

    cluster.pause("arden-0").unwrap();
    dev("down", &[]).unwrap();
    assert_eq!((cluster.pids().unwrap(), cluster.wan_pid().unwrap()), (vec![], None));
    dev("heal", &[]).unwrap();
    dev("down", &[]).unwrap();

    fs::write(cluster.dir().join("brisk-1/node.toml"), "colour = 1").unwrap();
    let error = dev("up", &[]).unwrap_err();
    assert!(error.contains("brisk-1 did not start") && error.contains("unknown field `colour`"), "{error}");
}

#[test]
fn bad_options_create_nothing() {
    let cwd = tempfile::tempdir().unwrap();
    for (options, cause) in [
        (["--nodes", "1"], "2 to 100 nodes"),
        (["--rtt", "40,90"], "3 sites make 3"),
        (["--rtt", "nan"], "round trip"),
        (["--sites", "a,a"], "twice"),
        (["--sites", "a,../b"], "lower-case"),
    ] {
        let error = plait(cwd.path(), &[&["dev", "up", "cluster"], &options[..]].concat()).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
    assert!(plait(cwd.path(), &["dev", "down", "cluster"]).unwrap_err().contains("no dev cluster"));
    assert_eq!(fs::read_dir(cwd.path()).unwrap().count(), 0);
}

#[test]
fn init_lists_the_nodes_and_replaces_nothing() {
    let cwd = tempfile::tempdir().unwrap();
    let run = |line: &str| plait(cwd.path(), &line.split(' ').collect::<Vec<_>>());
    fs::write(cwd.path().join("hosts"), "arden a0\narden a1:9\n").unwrap();
    assert_eq!(run("init d --hosts hosts").unwrap(), "arden-0\ta0:7400\narden-1\ta1:9\n");
    assert!(run("init d --hosts hosts").unwrap_err().contains("already"));
    assert_eq!(run("grow d --site arden=a2").unwrap(), "arden-2\ta2:7400\n");
    assert_eq!(run("credential d arden kim --read c").unwrap(), "d/arden.kim.toml\n");
    assert!(run("credential d arden kim --read c").unwrap_err().contains("exists already"));
}
