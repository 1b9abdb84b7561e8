"""A cluster of one site is backed up whole, with each node's folder. Later Brisk is added, and a job at Arden
flushes a file to it. Arden is then restored from that backup, and starts while the link to Brisk is down. A
job there must find the flushed file, wait or fail, and never be told that it is missing. The control gives
the nodes the present `topology.toml`."""

import shutil
import sys
import time

from rig import (
    CLUSTER,
    TMP,
    A,
    at,
    attempt,
    back_up,
    check,
    config,
    dev,
    kill,
    now,
    restore,
    run,
    start,
    verdict,
)

dev("up", "--sites", "arden")
with at() as s:
    s.put("old", b"x")
kill(*A)
back_up(*A)
shutil.copy(CLUSTER / "topology.toml", TMP / "old.toml")
dev("up")
dev("add", "brisk", "--nodes", "3")
run("plait", "--config", config("brisk"), "health", "--strict", "--wait", "60s", check=True)
with at() as s:
    s.put("done", b"done")
    s.flush()

kill(*A)
restore(*A)
for node in A if "control" not in sys.argv else []:
    shutil.copy(TMP / "old.toml", CLUSTER / node / "topology.toml")
dev("partition", "arden")
start(*A)
began, misses = now(), 0
while now() < began + 12:
    misses += attempt(lambda: at(timeout=2).exists("done")) is False
    time.sleep(0.2)
check("new sessions told that it is missing", misses == 0, misses)
dev("heal")
began = now()
while (found := attempt(lambda: at(timeout=2).exists("done"))) is not True and now() < began + 40:
    time.sleep(0.5)
check("after the link is back", found is True, found)

verdict('no "not found" for a flushed file')
