"""A site of two gets a third node. One old node is cut off before the new one starts, and the other two publish a file. Then the
second old node stops, the new node's disk is replaced, and the link comes back. The site may refuse reads, but must not deny
the published file, which the stopped node's disk still has. In the control the new node keeps its disk."""

import os
import shutil
import signal
import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, kill, pid_of, refused, run, start, verdict

dev("up", "--sites", "arden", "--nodes", "2", "--node-links")
with at() as s:
    s.put("f", b"old")
# `dev add` starts the new node at once. This keeps it from joining before the topology is applied.
for node in A[:2]:
    os.kill(pid_of(node), signal.SIGSTOP)
try:
    dev("add", "arden", "--nodes", "1")
    kill(A[2])
finally:
    for node in A[:2]:
        os.kill(pid_of(node), signal.SIGCONT)
shutil.rmtree(CLUSTER / A[2] / "data")
run("plait", "admin", "apply", CLUSTER, check=True)
time.sleep(1)
dev("partition", A[0])
time.sleep(2)
start(A[2])
time.sleep(5)
written = attempt(lambda: (s := at(timeout=10), s.put("f", b"published"), s.close()))
kill(A[1], A[2])
if "control" not in sys.argv:
    shutil.rmtree(CLUSTER / A[2] / "data")
dev("heal")
start(A[2])
time.sleep(6)
seen = attempt(lambda: at(timeout=5).get("f"))
check(
    "a new session's read",
    refused(written) or refused(seen) or seen == b"published",
    f"{seen!r}, written: {written}",
)
start(A[1])
time.sleep(4)
print("once the node is back:", attempt(lambda: at(timeout=5).get("f")))
verdict("a grown site to show what it has published, or to wait")
