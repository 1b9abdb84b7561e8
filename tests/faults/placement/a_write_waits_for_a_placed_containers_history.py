"""A third of each disk is the history of a placed container. A put into another container needs that room.

History gives way before a site fills, and the put must wait for that. In the control no container is placed."""

import json
import os
import sys
import time

from rig import CLUSTER, TMP, at, check, now, run, up, verdict


def history_mib():
    status = json.loads(run("plait", "status", "--json", check=True).stdout)
    zones = [status, *(placed["status"] for placed in status["placed"] if placed["status"])]
    return sum(zone["floor"]["history_bytes"] for zone in zones) >> 20


up("--space-limit", "128MiB", "--retention", "5s", "--history", "1h")
if "control" not in sys.argv:
    run("plait", "admin", "place", CLUSTER, "genomes", "--sites", "arden", check=True)
with at("arden", "genomes") as session:
    for _ in range(44):
        session.put("draft", os.urandom(1 << 20))
    session.delete("draft")
end = now() + 120
while history_mib() < 80:
    assert now() < end, "the versions do not become history"
    time.sleep(0.5)

(TMP / "result").write_bytes(os.urandom(85 << 20))
done = run("plait", "put", TMP / "result", "c/result")
got = f"exit {done.returncode} {done.stderr}"
check("a put of 85 MiB on disks of 128 MiB that have no file", done.returncode == 0, got)
verdict("the put to wait for the room that history has")
