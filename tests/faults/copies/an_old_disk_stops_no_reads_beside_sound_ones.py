# xfail
# also: two-sites; xfail soon
"""Jobs at Arden rename drafts over reports, and a backup is taken. Arden is restored from an earlier backup,
and the drafts are deleted and freed. Then one node is refilled from the newer backup, while the other two run
on sound disks. The reports and a file in another container must stay readable.

By default Arden is the only site. With `two-sites`, Brisk deletes the drafts while Arden can only receive, so
the newer backup has that delete. With `control`, the node gets an empty disk."""

import os
import shutil
import sys
import time

from rig import CLUSTER, A, at, attempt, check, dev, kill, leave, run, start, threads, up, verdict

COUNT, TWO = 12, "two-sites" in sys.argv


def save(name):
    for node in A:
        shutil.copytree(CLUSTER / node / "data", CLUSTER / node / name)


def load(name, *nodes):
    for node in nodes:
        shutil.rmtree(CLUSTER / node / "data")
        if name:
            shutil.copytree(CLUSTER / node / name, CLUSTER / node / "data")


up("--rtt", "20", "--retention", "1s", sites="arden,brisk" if TWO else "arden", nodes=3)
with at("arden", "unrelated") as session:
    session.put("file", b"x")
reports, drafts = ([os.urandom(200_000) for _ in range(COUNT)] for _ in range(2))
for k in range(COUNT):
    with at() as session:
        session.put(f"reports/{k}", reports[k])
        session.put(f"drafts/{k}", drafts[k])
        if TWO:
            session.flush(30)
kill(*A)
save("older")
dev("up")
at().exists("reports/0")

if TWO:
    # Brisk sends for under a second without an answer, and only on a stream that it has begun.
    jobs, user = [at() for _ in range(COUNT)], at("brisk")
    for k, session in enumerate([*jobs, user]):
        session.create(f"notes/{k}", b"")
    at().wait_for(user.token(), 90)
    dev("partition", "arden", "brisk", "--one-way")
    threads(lambda k: jobs[k].rename(f"drafts/{k}", f"reports/{k}"), COUNT)
    user.delete_many(f"drafts/{k}" for k in range(COUNT))
    try:
        at().wait_for(user.token(), timeout=10)
    except TimeoutError:
        leave(3, "the delete did not get through")
    for session in *jobs, user:
        session.close()
else:
    for k in range(COUNT):
        with at() as job:
            job.rename(f"drafts/{k}", f"reports/{k}")
    time.sleep(6)
kill(*A)
save("newer")
load("older", *A)
dev("heal")
dev("up")
if not TWO:
    run("plait", "admin", "vouch", CLUSTER, "arden", check=True)
    with at() as user:
        user.delete("drafts", recursive=True)
time.sleep(20)

kill("arden-0")
load(None if "control" in sys.argv else "newer", "arden-0")
start("arden-0")
time.sleep(25)
bad = {}
for k in range(COUNT):
    got = attempt(lambda: at(timeout=5).get(f"reports/{k}"))
    if got not in (reports[k], drafts[k]) and len(bad := bad | {k: repr(got)[:70]}) == 2:
        break
check("the reports", not bad, bad or "all readable")
got = attempt(lambda: at("arden", "unrelated", timeout=5).get("file"))
check("a file in another container", got == b"x", got)
verdict("readable files")
