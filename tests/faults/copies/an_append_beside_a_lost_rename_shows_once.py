"""Arden flushes `log`, appends to it, renames it, and is lost with the append. At Brisk, which never
showed the rename, a job does `echo more >> log` in a mount. The operator declares the range lost, so
the rename never shows. The line must then be in one file. In the control it is appended by path."""

import os
import sys
import time

from rig import CLUSTER, A, at, attempt, check, kill, mount, pid_of, refused, run, up, verdict

up("--rtt", "20", "--threads", "1", "--mbit", "4", sites="arden,brisk")
with at() as s:
    s.put("log", b"flushed\n")
    s.flush(30)
time.sleep(1)
top = mount("c", site="brisk")
with at() as s:
    s.append("log", os.urandom(16 << 20))
with at() as s:
    s.rename("log", "log.done")
time.sleep(3)
[os.kill(pid_of(node), 9) for node in A[:2]]
kill(*A[:2])
run("plait", "admin", "retire", "--yes", CLUSTER, "arden", check=True)
if "control" in sys.argv:
    with at("brisk") as s:
        s.append("log", b"more\n")
else:
    with open(top / "log", "ab") as file:
        file.write(b"more\n")
while not (missing := at("brisk").status()["missing"]):
    time.sleep(1)
while missing:
    for lane in {it["lane"] for it in missing}:
        run("plait", "admin", "declare-lost", "--yes", CLUSTER, lane, check=True)
    time.sleep(3)
    missing = at("brisk").status()["missing"]
s = at("brisk")
files = {it.path: attempt(lambda: s.get(it.path)) for it in s.list("", recursive=True)}
files = {path: data for path, data in files.items() if not refused(data)}
check("the appended line", sum(data.count(b"more\n") for data in files.values()) == 1, files)
verdict("the line once")
