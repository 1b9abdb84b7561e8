"""`latest` is a link to a log, and `out` is a directory. The only site in reach has restarted and waits.
`plait append`, `plait put` and fsspec follow links and never swap a file and a directory: they must do so, or
fail. The control has no restart."""

import sys
import time

import fsspec
from rig import A, at, attempt, check, dev, kill, refused, run, start, up, verdict

CONTROL = "control" in sys.argv
up(sites="arden,brisk", nodes=3)
with at() as s:
    s.put("run7.log", b"first\n")
    s.symlink("run7.log", "latest")
    s.symlink("run7.log", "current")
    s.mkdir("out")
    s.flush()
dev("partition", "arden")
if not CONTROL:
    kill(*A)
    start(*A)
time.sleep(3)
appended = run("plait", "append", "--timeout", "10", "-", "c/latest", input="second\n").returncode == 0
put = run("plait", "put", "--timeout", "10", "-", "c/out", input="x").returncode == 0


def append():
    with fsspec.open("plait://c/current", "ab", timeout=10) as file:
        file.write(b"third\n")


through_fsspec = not refused(attempt(append))
dev("heal")
time.sleep(8)
s = at(timeout=60)
log = s.get("run7.log")
check(
    "plait append",
    not appended or b"second" in log,
    f"the log is {log}, and latest is a {s.stat('latest').kind}",
)
check(
    "fsspec",
    not through_fsspec or b"third" in log,
    f"the log is {log}, and current is a {s.stat('current').kind}",
)
check("plait put", s.stat("out").is_dir, f"out is a {s.stat('out').kind}")

verdict("links followed and the directory kept, or a failure")
