"""The history checker, through mounts."""

import re

import pytest
from harness import run

pytestmark = pytest.mark.timed


def test_open_files_names_and_locks_hold_while_nodes_die_and_holders_stall():
    options = ["--seconds=25", "--rate=50", "--mounts", "--faults=kill-node,pause-holder"]
    done = run("check", "run", *options, code=None)
    report = done.stdout.decode()
    assert done.returncode == 0, done.stderr.decode() + report
    for rule in "incarnation", "creators", "exclusive", "locks", "kept", "close-to-open":
        assert re.search(rf"^  {rule} +[1-9]\d* +0$", report, re.MULTILINE), report


def test_s3_clients_get_a_sessions_promises_while_nodes_die_and_sites_are_cut_off():
    done = run(
        "check", "run", "--seconds=15", "--rate=50", "--s3", "--faults=kill-node,isolate-site", code=None
    )
    assert done.returncode == 0, done.stderr.decode() + done.stdout.decode()
