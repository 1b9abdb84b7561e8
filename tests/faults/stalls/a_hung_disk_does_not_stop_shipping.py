# needs root
"""A job writes while its site is cut off. Then the disk of the node that took the write hangs: reads of its
stored data never return. The partition heals. The other copy is sound, so the job's flush must succeed within
90 s, and the other site must show the file. That node may exit. In the control it is paused altogether. Needs
strace, which holds the reads."""

import os
import signal
import sys
import time

from rig import (
    CLUSTER,
    A,
    at,
    attempt,
    check,
    dev,
    pid_of,
    refused,
    run,
    timed,
    up,
    verdict,
)
from routes import at_node
from tracing import hang

up(sites="arden,brisk", nodes=3)
session, data = at_node(A[0]), os.urandom(50_000)
dev("partition", "arden")
time.sleep(4)
session.put("f", data)
session.publish()
time.sleep(2)

if "control" in sys.argv:
    os.kill(pid_of(A[0]), signal.SIGSTOP)
else:
    paths = [f"-P{path}" for path in (CLUSTER / A[0] / "data/lanes").glob("*/*.seg")]
    assert paths, "the node has no segments"
    hang(pid_of(A[0]), "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=200s", *paths)
time.sleep(1)
dev("heal")

seconds, outcome = timed(lambda: session.flush(timeout=90))
check("the flush", not refused(outcome), f"{outcome!r} after {seconds:.0f} s")
got = attempt(lambda: at("brisk", timeout=10).get("f"))
check("the file at the other site", got == data, "shows" if got == data else repr(got))
print(run("plait", "health", "--strict").stdout.strip())
if "control" in sys.argv:  # A node whose disk hangs may have exited.
    attempt(lambda: os.kill(pid_of(A[0]), signal.SIGCONT))

verdict("a write to be shipped from its other copy while one disk hangs")
