//! The history checker, briefly, on real nodes under faults.

use std::process::Command;

fn check(options: &[&str]) {
    let args = ["check", "run", "--seconds", "20", "--seed", "1", "--rate", "100", "--destroy"];
    let output = Command::new(env!("CARGO_BIN_EXE_plait")).args(args).args(options).output().unwrap();
    let (report, faults) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{faults}\n{report}");
    for rule in ["causal", "monotonic", "durable", "flushed", "converge", "access"] {
        let checked =
            report.lines().find_map(|line| line.trim().strip_prefix(rule)?.split_whitespace().next());
        assert!(checked.is_some_and(|count| count != "0"), "{rule} checked nothing:\n{report}");
    }
}

#[test]
fn the_promises_hold_under_faults_and_the_loss_of_a_site() {
    check(&[]);
}

#[test]
fn the_promises_hold_when_nodes_crash_around_changes_of_access() {
    check(&["--faults", "tear-tails,revoke,rotate,quota"]);
}

#[test]
fn the_promises_hold_when_sites_are_restored_under_load() {
    check(&["--restore", "--faults", "restart-alone"]);
}
