# also: stays_full
"""Brisk is full when a synced append at Arden turns out void, and the job's file is then written anew.

Brisk gets room again and catches up. `retire arden` without `--force` must then refuse, or leave the append in
`plait lost`. In the control Brisk is never full.

With `stays_full` only the files that did not fit are deleted, so Brisk catches up and has no room for the append."""

import json
import os
import sys
import time

from rig import CLUSTER, B, at, attempt, check, config, dev, mount, now, run, up, verdict

APPEND = os.urandom(3 << 20)
FILLERS = [f"filler{k}" for k in range(4 if "control" in sys.argv else 48)]


def cli(site, *args, **options):
    return run("plait", "--config", config(site), *args, **options)


def status(site):
    return json.loads(cli(site, "status", "--json", check=True).stdout)


def until(holds, seconds=60):
    end = now() + seconds
    while not (result := holds()) and now() < end:
        time.sleep(0.3)
    return result


def copies(site):
    entries = map(json.loads, cli(site, "lost", "c", "--json").stdout.splitlines())
    return [cli(site, "lost", "c", "--get", entry["id"], "-", text=False) for entry in entries]


def gives_append(site):
    return any(copy.returncode == 0 and copy.stdout == APPEND for copy in copies(site))


up("--rtt", "10", "--retention", "2s", "--history", "1h", sites="arden,brisk")
dev("down")
for node in B[:2]:
    file = CLUSTER / node / "node.toml"
    file.write_text('space_limit = "32MiB"\n' + file.read_text())
dev("up")
with at() as session:
    session.put("log", b"first\n")
    session.flush()
with at("arden", "other") as session:
    for name in FILLERS:
        session.put(name, os.urandom(1 << 20))
    token = session.token()
cli("brisk", "wait", token, check=True)

folder = mount("c")
log = os.open(folder / "log", os.O_WRONLY | os.O_APPEND)
dev("partition", "brisk")  # Only so that the append surely crosses the delete.
with at("brisk") as session:
    session.delete("log")
assert os.write(log, APPEND) == len(APPEND)
os.fsync(log)
os.close(log)
run("fusermount3", "-u", folder)
dev("heal")
assert until(lambda: gives_append("arden")), "the append is not void"

with at() as session:
    session.put("log", b"the second run\n")
    with session.view() as view:
        cut = view.cut
    session.put("later", b"")
for site in ("arden", "brisk"):
    assert until(lambda: "expired" in cli(site, "cat", "--cut", cut, "c/log").stderr), (
        "the floor stands still"
    )
with at("arden", "other") as session:
    session.delete_many(FILLERS[29:] if "stays_full" in sys.argv else FILLERS)
if "stays_full" not in sys.argv:
    cli("brisk", "health", "--strict", "--wait", "100s", check=True)
assert until(lambda: status("brisk")["caught_up"]), "Brisk does not catch up"
check("the append before the retirement (control)", gives_append("arden"), "at Arden")

done = run("plait", "admin", "retire", CLUSTER, "arden", "--yes")
print(done.stdout, done.stderr)
time.sleep(4)
site = "arden" if done.returncode else "brisk"
is_kept = until(lambda: gives_append(site), 5)
got = "whole" if is_kept else attempt(lambda: [copy.stderr.decode() for copy in copies(site)])
check(f"the append in plait lost at {site}, after retire exits {done.returncode}", is_kept, got)
verdict("a refusal, or the append in plait lost at Brisk")
