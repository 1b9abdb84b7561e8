# also: let-in
"""Arden flushes a large `log` to Brisk while its link to Corvel is down. Then the link to Brisk fails instead. One job
appends to the log and renames it. After other jobs have written 10 MB, the next finds no log and writes a new one, which
reaches Corvel. Arden is lost and
retired. While a slow link between the survivors still carries the backlogs, the operator declares lost what the status
lists, without --force. The flushed bytes must be in a file or a snapshot. Control: that link is fast."""

import os
import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, kill, now, pid_of, plait, refused, run, up, verdict

LET_IN = ["--let-in"] if "let-in" in sys.argv else []
from routes import at_node

up("--rtt", "20", "--threads", "1", sites="arden,brisk,corvel")


def cap(*words):
    run("plait", "admin", "cap", CLUSTER, *words, check=True)


cap("brisk", "corvel", "0" if "control" in sys.argv else "1")
cap("arden", "corvel", "60")
dev("partition", "arden", "corvel")
with at_node(A[0]) as s:
    s.put("log", b"flushed\n" + os.urandom(60 << 20))
    s.flush(60)
dev("heal")
dev("partition", "arden", "brisk")
with at_node(A[0]) as s:
    s.append("log", os.urandom(32 << 20))
    s.rename("log", "log.done")
at_node(A[1]).close()
for k in range(150):
    with plait.connect(CLUSTER / f"only-{A[1]}.toml", "other") as s:
        s.put(str(k), os.urandom(64 << 10))
with at_node(A[1]) as s:
    assert refused(attempt(lambda: s.stat("log")))
    s.put("log", b"new\n")
deadline = now() + 30
while not at("corvel").status()["held_back"]:
    assert now() < deadline
    time.sleep(0.1)
[os.kill(pid_of(node), 9) for node in A[:2]]
kill(*A[:2])
run("plait", "admin", "retire", "--yes", CLUSTER, "arden", check=True)
time.sleep(3)
got = at("brisk").get("log")[:8]
check("Brisk before the declaration (control)", got == b"flushed\n", got)
for lane in {it["lane"] for it in at("corvel").status()["missing"]}:
    done = run("plait", "admin", "declare-lost", *LET_IN, "--yes", CLUSTER, lane)
    print(done.stdout, done.stderr, "exit code", done.returncode)
cap("brisk", "corvel", "0")
time.sleep(15)
for site in "brisk", "corvel":
    s = at(site)
    files = {it.path: attempt(lambda: s.get(it.path)[:8]) for it in s.list("")}
    for snapshot in s.snapshots():
        files[f"@{snapshot.name}/log"] = attempt(lambda: s.snapshot(snapshot.name).get("log")[:8])
    check(site, b"flushed\n" in files.values(), files)
verdict("the flushed log in some file or snapshot")
