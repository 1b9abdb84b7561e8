# needs root
"""A job writes to a placed container while its site is cut off. Then the disk of the node that took the write hangs: reads of its stored
data never return. The partition heals. The other copy is sound, so the job's flush must succeed within 70 s, and the other site must show
the file. That node may exit. In the control the container is an ordinary one, and the disk hangs likewise. Needs strace, which holds the reads."""

import os
import time

from _placed import CONTROL, admin, cli, only, said
from rig import CLUSTER, A, at, attempt, check, dev, pid_of, refused, timed, up, verdict
from tracing import hang

up("--rtt", "10", sites="arden,brisk", nodes=3)
assert admin("place", "other" if CONTROL else "genomes", "--sites", "arden,brisk")
session, data = at(only(A[0]), "genomes", timeout=15), os.urandom(50_000)
dev("partition", "arden")
time.sleep(4)
session.put("f", data)
session.publish()
time.sleep(2)

paths = [f"-P{path}" for path in (CLUSTER / A[0] / "data").rglob("*.seg")]
assert paths, "the node has no segments"
hang(pid_of(A[0]), "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=200s", *paths)
time.sleep(1)
dev("heal")

seconds, outcome = timed(lambda: session.flush(timeout=70))
check("the flush", not refused(outcome), f"{outcome!r} after {seconds:.0f} s")
got = attempt(lambda: (time.sleep(2), at("brisk", "genomes", timeout=10).get("f"))[1])
check("the file at the other site", got == data, "shows" if got == data else repr(got))
print("health --strict:", said(cli("arden", "health", "--strict")))
verdict("a write to be shipped from its other copy while one disk hangs")
