# heavy
"""Arden flushes some files, writes far more than fits on Brisk's three nodes, replaces the files, rotates a log, and is lost. Once it is retired, and
all that the status lists as missing is declared lost, every file at Brisk must be readable or fail as lost. With `control`, Brisk's
nodes get room before the declaration."""

import os
import sys
import time

import plait
from rig import CLUSTER, A, B, at, attempt, check, dev, kill, now, run, start, threads, up, verdict

LIMIT, PATHS = 'space_limit = "30MiB"\n', [f"f{k}" for k in range(40)]
up("--rtt", "10", "--threads", "1", "--retention", "1s", "--history", "1day", sites="arden,brisk", nodes=3)
dev("down")
settings = {(file := CLUSTER / node / "node.toml"): file.read_text() for node in B}
for file, text in settings.items():
    file.write_text(LIMIT + text)
dev("up")
with at(timeout=90) as session:
    session.put("log.old", b"older")
    session.put("log", os.urandom(100_000))
    session.put_many(dict.fromkeys(PATHS, b"flushed"))
    session.flush(60)
    for _ in range(5):
        session.append("log", os.urandom(20 << 20))
    session.put_many({path: os.urandom(500_000) for path in PATHS})
    time.sleep(4)
    session.rename("log", "log.old")
    session.put("log", b"")
    token = session.token()
attempt(lambda: at("brisk").wait_for(token, 20))
time.sleep(6)
kill(*A)
run("plait", "admin", "retire", "--yes", CLUSTER, "arden", check=True)
if "control" in sys.argv:
    kill(*B)
    for file, text in settings.items():
        file.write_text(text)
    start(*B)


def read(k):
    outcome = attempt(lambda: at("brisk", timeout=8).get(paths[k]))
    if isinstance(outcome, plait.UnavailableError):
        unavailable[paths[k]] = outcome


declared = now()
while True:
    for lane in {it["lane"] for it in at("brisk", timeout=90).status()["missing"]}:
        done = run("plait", "admin", "declare-lost", "--yes", CLUSTER, lane)
        print("declare-lost exits", done.returncode, done.stderr.strip())
        declared = now() if done.returncode == 0 else declared
    unavailable, paths = {}, [it.path for it in at("brisk", timeout=90).list()]
    threads(read, len(paths))
    if not unavailable or now() > declared + 25:
        break
missing = at("brisk", timeout=90).status()["missing"]
check("the files", not unavailable, f"{len(unavailable)} are unavailable, and {len(missing)} ranges missing")
verdict("no unavailable file once all that is listed is declared lost")
