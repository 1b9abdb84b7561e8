"""A small site keeps its index in one shard. One node of three loses its links to the other two, and clients
can still reach it. A job publishes a second file in each of many folders. Ten seconds later other sessions,
open since before, delete one folder each with `recursive=True`. A delete that succeeds must leave no file
that was published long before. The control kills the node instead."""

import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, kill, refused, run, threads, up, verdict

up("--node-links", nodes=3)
run("plait", "admin", "shards", CLUSTER, "arden", "1", "--wait", check=True)
left = []
for round, node in enumerate(A):
    folders, deleted = [f"round{round}/job{k}" for k in range(24)], []
    with at() as job:
        job.put_many((f"{it}/first", b"x") for it in folders)
    time.sleep(1)
    sessions = [at() for _ in folders]
    for session, folder in zip(sessions, folders):
        session.get(f"{folder}/first")
    kill(node) if "control" in sys.argv else dev("partition", node)
    with at() as job:
        job.put_many((f"{it}/done", b"x") for it in folders)
    time.sleep(10)

    def clean_up(k):
        if not refused(
            attempt(lambda: (sessions[k].delete(folders[k], recursive=True), sessions[k].close()))
        ):
            deleted.append(folders[k])

    threads(clean_up, len(folders))
    dev("heal")
    dev("up")
    run("plait", "health", "--strict", "--wait", "30s", check=True)
    reader = at()
    if left := [it for it in deleted if reader.exists(f"{it}/done")]:
        break
check("deleted folders that still have their marker", not left, f"{len(left)} of {len(deleted)}")

verdict("a recursive delete that succeeds to remove what was published ten seconds earlier")
