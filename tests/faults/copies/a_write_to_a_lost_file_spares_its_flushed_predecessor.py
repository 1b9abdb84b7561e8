# also: let-in
"""Arden flushes `result`. One step there replaces it with a large file. The next opens that in a mount and fills in its header
(with `truncate`: cuts it short). Arden is lost before a slow link has carried the large file. The operator retires it, and declares lost
what the status lists. A write through an open file never lands in another file, so Brisk must have the flushed version unchanged, or
the new one. Control: no second step."""

import os
import sys
import time

from rig import CLUSTER, at, attempt, check, kill, mount, pid_of, refused, run, up, verdict

LET_IN = ["--let-in"] if "let-in" in sys.argv else []

up("--rtt", "20", "--threads", "1", "--mbit", "4", sites="arden,brisk")
old, new = b"old header" + os.urandom(100_000), b"?" * 10 + os.urandom(16 << 20)
with at() as s:
    s.put("result", old)
    s.flush(30)
with at() as s:
    s.put("result", new)
if "control" not in sys.argv:
    with open(mount("c") / "result", "r+b", buffering=0) as file:
        check("the mount has opened the new file (control)", file.read(10) == new[:10], "yes")
        os.ftruncate(file.fileno(), 1000) if "truncate" in sys.argv else os.pwrite(
            file.fileno(), b"NEW HEADER", 0
        )
time.sleep(4)
[os.kill(pid_of(node), 9) for node in ("arden-0", "arden-1")]
kill("arden-0", "arden-1")
run("plait", "admin", "retire", "--yes", CLUSTER, "arden", check=True)
time.sleep(8)
print(
    "flushed and whole before the declaration:", attempt(lambda: at("brisk", timeout=10).get("result")) == old
)
for lane in {it["lane"] for it in at("brisk").status()["missing"]}:
    run("plait", "admin", "declare-lost", *LET_IN, "--yes", CLUSTER, lane, check=True)
time.sleep(4)
got = attempt(lambda: at("brisk", timeout=10).get("result"))
allowed = old, new, b"NEW HEADER" + new[10:], new[:1000]
check(
    "the file at Brisk",
    got in allowed,
    got
    if refused(got)
    else f"{len(got)} bytes, {got[:10]}, then the old bytes: {old[10:].startswith(got[10:])}",
)
verdict("the flushed version or the new one")
