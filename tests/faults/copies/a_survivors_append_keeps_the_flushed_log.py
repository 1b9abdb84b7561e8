# also: rm
# also: put
# also: rm let-in
"""Arden flushes `log`, appends to it, renames it, and is lost before a slow link has carried the append.
The operator retires Arden. At Brisk the rename is held back, and `log` shows its flushed part. The job is
run again there, appends a line, reads both parts back, and flushes. Then the operator declares lost what
the status lists. Nobody has made a new file at `log`, so its flushed part must be readable. With `rm`,
there is no append at Brisk, but Arden's job ends with `plait rm c/log`, which is missing by then, and with
`put` it finds no log and begins one. That write must stay hidden, and `plait lost` must list it. With
`let-in` it shows, so the flushed part may instead be in a snapshot that the command has named. Control: none of those."""

import json
import os
import re
import sys
import time

from rig import CLUSTER, A, at, attempt, check, config, kill, pid_of, refused, run, up, verdict

CONTROL, RM, PUT = "control" in sys.argv, "rm" in sys.argv, "put" in sys.argv
FLAGS = ["--let-in"] if "let-in" in sys.argv else []
up("--rtt", "20", "--threads", "1", "--mbit", "4", sites="arden,brisk,corvel")
with at() as s:
    s.put("log", b"flushed\n")
    s.flush(30)
time.sleep(1)
with at() as s:
    s.append("log", os.urandom(16 << 20))
with at() as s:
    s.rename("log", "log.done")
if RM and not CONTROL:
    run("plait", "rm", "c/log", check=True)
if PUT and not CONTROL:
    with at() as s:
        assert refused(attempt(lambda: s.stat("log")))
        s.put("log", b"new\n")
time.sleep(3)
[os.kill(pid_of(node), 9) for node in A[:2]]
kill(*A[:2])
run("plait", "admin", "retire", "--yes", CLUSTER, "arden", check=True)
with at("brisk") as s:
    if not (CONTROL or RM or PUT):
        s.append("log", b"more\n")
    s.flush(10)
    check("before the declaration (control)", s.get("log").startswith(b"flushed\n"), s.get("log"))
while not (missing := at("brisk").status()["missing"]):
    time.sleep(1)
said = ""
for lane in {it["lane"] for it in missing}:
    said += run("plait", "admin", "declare-lost", "--yes", *FLAGS, CLUSTER, lane, check=True).stdout
time.sleep(4)
for site in "brisk", "corvel":
    s = at(site)
    files = {it.path: attempt(lambda: s.get(it.path)) for it in s.list("", recursive=True)}
    for name in re.findall(r"^c@(\S+)", said, re.MULTILINE) if FLAGS else []:
        files[f"@{name}/log"] = attempt(lambda: s.snapshot(name).get("log"))
    check(site, any(not refused(it) and it.startswith(b"flushed\n") for it in files.values()), files)
    if not FLAGS:
        check(f"{site} is caught up", (status := s.status())["caught_up"], status["held_back"])
        lines = run("plait", "--config", config(site), "lost", "c", "--json", check=True).stdout.splitlines()
        paths = sorted(json.loads(line)["path"] for line in lines)
        check(
            f"the hidden writes at {site}",
            paths == ["log"] * ((RM or PUT) and not CONTROL) + ["log.done"],
            paths,
        )
print(said)
verdict("the flushed part in some readable file")
