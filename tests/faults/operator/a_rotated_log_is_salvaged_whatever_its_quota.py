"""Arden flushes a log, appends more than fits at Brisk, rotates it, and is lost. The container has as many files as its quota allows.
Once the loss is declared, the flushed part of the log must be in some file or snapshot at Brisk.
So it must after a second run of the command, if the first has left no such file. With `control`, there is no quota."""

import os
import sys
import time

from rig import CLUSTER, at, attempt, check, dev, kill, now, pid_of, refused, run, up, verdict

up("--rtt", "20", "--threads", "1", "--retention", "2s", sites="arden,brisk")
dev("down")
for node in "brisk-0", "brisk-1":
    settings = CLUSTER / node / "node.toml"
    settings.write_text('space_limit = "48MiB"\n' + settings.read_text())
dev("up")

flushed = os.urandom(100_000)
with at() as session:
    session.put("log.old", b"an older log")
    session.put("log", flushed)
    session.flush(30)
    session.append("log", os.urandom(80 << 20))


def await_whole(path):
    began = now()
    while attempt(lambda: at("brisk").stat(path).size) != len(flushed) + (80 << 20):
        assert now() < began + 40, f"Brisk did not show {path}: {at('brisk').status()['held_back']}"
        time.sleep(0.5)


await_whole("log")
with at() as session:
    session.rename("log", "log.old")
    session.put("log", b"")
await_whole("log.old")
if "control" not in sys.argv:
    run("plait", "admin", "quota", CLUSTER, "c", "--files", "2", check=True)
time.sleep(2)
for node in "arden-0", "arden-1":
    os.kill(pid_of(node), 9)
kill("arden-0", "arden-1")
run("plait", "admin", "retire", "--yes", CLUSTER, "arden", check=True)

began = now()
while not (missing := at("brisk").status()["missing"]):
    assert now() < began + 40, "nothing is listed as missing"
    time.sleep(1)
while missing and now() < began + 60:
    for lane in {it["lane"] for it in missing}:
        done = run("plait", "admin", "declare-lost", "--yes", CLUSTER, lane)
        print(done.stdout.splitlines()[-1:], done.stderr.strip())
    time.sleep(4)
    missing = at("brisk").status()["missing"]
assert not missing, "the loss could not be declared"


def look():
    session, found = at("brisk", timeout=5), {}
    views = {"": session} | {f"@{it.name}/": session.snapshot(it.name) for it in session.snapshots()}
    for prefix, view in views.items():
        for file in view.list("", recursive=True):
            got = attempt(lambda: view.get(file.path, 0, len(flushed)))
            found[prefix + file.path] = (
                "the flushed part" if got == flushed else got if refused(got) else got[:20]
            )
    return found


began = now()
while "the flushed part" not in (found := look()).values() and now() < began + 10:
    time.sleep(1)
listed = [(it.path, it.size) for it in at("brisk").lost()]
check(
    "Brisk's files and snapshots", "the flushed part" in found.values(), f"{found}; `plait lost` has {listed}"
)

with at("brisk") as session:
    for path in (it for it in found if ".salvaged-" in it and not it.startswith("@")):
        session.delete(path)
again = run("plait", "admin", "declare-lost", "--yes", CLUSTER, lane)
found = look()
check(
    "a second run",
    again.returncode == 0 and "the flushed part" in found.values(),
    f"{found}; {again.stderr}",
)
verdict("the flushed part of the log in some file or snapshot")
