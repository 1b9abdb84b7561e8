"""While Arden is cut off, jobs there rename drafts over flushed reports, and others read the result and write
a note. A nightly backup is taken. Arden is then restored from the backup of the night before, which lacks all
that, and a user deletes the drafts. Later one node alone is refilled from the newer backup, as the manual
allows for a backup of any age. Every report must stay readable at both sites, in its flushed version or as
its draft. With `control`, that node gets an empty disk."""

import os
import shutil
import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, kill, start, verdict

COUNT = 18


def save(name):
    for node in A:
        shutil.copytree(CLUSTER / node / "data", CLUSTER / node / name)


def load(name, *nodes):
    for node in nodes:
        shutil.rmtree(CLUSTER / node / "data")
        if name:
            shutil.copytree(CLUSTER / node / name, CLUSTER / node / "data")


dev("up", "--sites", "arden,brisk", "--rtt", "20", "--retention", "1s")
reports, drafts = ([os.urandom(200_000) for _ in range(COUNT)] for _ in range(2))
for k in range(COUNT):
    with at("arden") as session:
        session.put(f"reports/{k}", reports[k])
        session.put(f"drafts/{k}", drafts[k])
        session.flush(30)
kill(*A)
save("older")
dev("up")
at("arden").exists("reports/0")

dev("partition", "arden")
for k in range(COUNT):
    with at("arden") as job:
        job.rename(f"drafts/{k}", f"reports/{k}")
        job.publish()
        with at("arden") as reader:
            reader.put(f"notes/{k}", reader.get(f"reports/{k}")[:10])
kill(*A)
save("newer")
load("older", *A)
dev("heal")
dev("up")
with at("arden") as user:
    user.delete("drafts", recursive=True)
    user.flush(30)
time.sleep(20)

kill("arden-0")
load(None if "control" in sys.argv else "newer", "arden-0")
start("arden-0")
time.sleep(25)
for site in "arden", "brisk":
    session, bad = at(site, timeout=5), {}
    for k in range(COUNT):
        got = attempt(lambda: session.get(f"reports/{k}"))
        if got not in (reports[k], drafts[k]) and len(bad := bad | {k: repr(got)[:150]}) == 2:
            break
    status = session.status()
    check(
        f"the flushed reports at {site}",
        not bad,
        f"{bad or 'all readable'}; {len(status['held_back'])} logs held back",
    )
verdict("every report readable")
