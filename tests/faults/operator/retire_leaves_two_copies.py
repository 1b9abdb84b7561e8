"""Arden keeps one copy of other sites' data. Brisk, which is running and has flushed all, is retired without `--force`.
`health --strict` passes, and then one disk is replaced at a time, as the manual allows. No file may be lost, unless a
command refused. In the control Arden keeps two copies."""

import shutil
import sys
import time

from rig import CLUSTER, A, at, attempt, check, config, dev, kill, run, start, verdict

dev("up", "--sites", "arden,brisk", "--rtt", "20", "--remote-copies", "2" if "control" in sys.argv else "1")
with at("brisk") as session:
    session.put("f", b"flushed")
    session.flush()
time.sleep(2)
outcome = [run("plait", "admin", "retire", CLUSTER, "brisk", "--yes").returncode]
held = {node["name"]: node["held_bytes"] for node in at().status()["nodes"]}
outcome.append(run("plait", "--config", config(), "health", "--strict", "--wait", "30").returncode)
if not any(outcome):
    node = max(A, key=held.get)
    kill(node)
    shutil.rmtree(CLUSTER / node / "data")
    start(node)
    time.sleep(15)
seen = attempt(lambda: at(timeout=10).get("f"))
check(
    "the file",
    seen == b"flushed",
    f"{seen!r}; retire and health exit {outcome}; missing: {at().status()['missing']}",
)
verdict("a flushed file to outlast an orderly retirement and one disk")
