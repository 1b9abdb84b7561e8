"""Arden flushes `log`. A job appends more than fits at Brisk, renames `log` to `log.old` and begins a new `log`. Arden is
lost, and the operator declares lost what the status lists. The flushed part of the log is then only in `plait lost`. Brisk
gets larger disks. The job is run again there, and rotates its log as before. Nobody dismisses anything, so the flushed part must still be
somewhere: in `plait lost`, a file, a snapshot or history. With `control` the job is not run again."""

import os
import time

from commands import CONTROL, cli, until
from rig import CLUSTER, TMP, at, attempt, check, dev, kill, now, pid_of, refused, run, up, verdict

up(
    "--rtt",
    "20",
    "--mbit",
    "100",
    "--threads",
    "1",
    "--retention",
    "2s",
    "--history",
    "1day",
    sites="arden,brisk",
)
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


def is_whole(path):
    return attempt(lambda: at("brisk").stat(path).size) == len(flushed) + (80 << 20)


assert until(lambda: is_whole("log"), 40), "Brisk did not show the append"
with at() as session:
    session.rename("log", "log.old")
    session.put("log", b"")
assert until(lambda: is_whole("log.old"), 40), "Brisk did not show the rename"
time.sleep(2)
for node in "arden-0", "arden-1":
    os.kill(pid_of(node), 9)
kill("arden-0", "arden-1")
run("plait", "admin", "retire", "--yes", CLUSTER, "arden", check=True)
assert until(lambda: at("brisk").status()["missing"], 40), "nothing is listed as missing"
began = now()
while (missing := at("brisk").status()["missing"]) and now() < began + 40:
    for lane in {it["lane"] for it in missing}:
        run("plait", "admin", "declare-lost", "--yes", CLUSTER, lane)
    time.sleep(4)
assert not missing, "the loss could not be declared"

for node in "brisk-0", "brisk-1":
    dev("stop", node)
    settings = CLUSTER / node / "node.toml"
    settings.write_text(settings.read_text().replace('"48MiB"', '"20GiB"'))
    dev("start", node)
    time.sleep(2)
cli("health", "--wait", "30s", site="brisk", check=True)


def places():
    """Where the flushed bytes can be read."""
    found = []
    with at("brisk", timeout=5) as session:
        for entry in session.lost():
            cli("lost", "c", "--get", entry.id, copy := TMP / "copy", site="brisk")
            found += ["plait lost"] * (copy.exists() and flushed in copy.read_bytes())
            copy.unlink(missing_ok=True)
        names = ["c"] + [f"c@{it.name}" for it in session.snapshots()]
        views = {name: at("brisk", name, timeout=5) for name in names}
        views |= {f"history at {it.time_ns}": attempt(lambda: session.at(it)) for it in session.history("")}
        for name, view in views.items():
            if not refused(view):
                files = attempt(lambda: list(view.list("", recursive=True)))
                for file in [] if refused(files) else files:
                    found += [f"{name}: {file.path}"] * (
                        attempt(lambda: view.get(file.path, 0, len(flushed))) == flushed
                    )
                view.abort()
    return found


check("where the flushed part is after the loss (control)", until(places, 10), first := places())
if "plait lost" not in first:
    verdict("the flushed part somewhere that the job's user can see")
if not CONTROL:
    with at("brisk") as session:
        session.append("log", b"the second run\n")
        session.rename("log", "log.old")
        session.put("log", b"")
until(lambda: "plait lost" not in places(), 25)
check("where it is after the second run", "plait lost" in places(), places() or "nowhere")
verdict("the flushed part to be kept until someone dismisses it")
