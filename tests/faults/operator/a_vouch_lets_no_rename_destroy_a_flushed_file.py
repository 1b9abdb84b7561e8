# also: starts_last
# also: absent
"""Reports and drafts are flushed. While Brisk is cut off, jobs there rename the drafts over the reports, and a backup
is taken. Brisk then loses its disks and refills, and a user deletes the drafts, whose bytes are freed. Later Brisk is
cut off again and gets one node's backup beside two empty disks, and the operator vouches for it. Once the link is back,
every report must be readable at Arden, which had no fault: in its flushed version, or as its draft. A vouch that is
refused is fine. With `control`, nobody vouches.

With `starts_last` the empty disks form a majority before the old one starts. With `absent` it starts after the vouch."""

import os
import shutil
import sys
import time

from rig import (
    CLUSTER,
    B,
    at,
    attempt,
    back_up,
    check,
    config,
    dev,
    kill,
    now,
    restore,
    run,
    start,
    up,
    verdict,
)

COUNT = 18


def wipe(*nodes):
    for node in nodes:
        shutil.rmtree(CLUSTER / node / "data")


up("--rtt", "20", "--retention", "1s", "--threads", "1", sites="arden,brisk", nodes=3)
reports, drafts = ([os.urandom(200_000) for _ in range(COUNT)] for _ in range(2))
for k in range(COUNT):
    with at() as session:
        session.put(f"reports/{k}", reports[k])
        session.put(f"drafts/{k}", drafts[k])
        session.flush(30)
time.sleep(6)

dev("partition", "brisk")
for k in range(COUNT):
    with at("brisk") as job:
        job.rename(f"drafts/{k}", f"reports/{k}")
# The node that holds least lacks the most drafts.
kept = min(at("brisk").status()["nodes"], key=lambda node: node["held_bytes"])["name"]
kill(*B)
back_up(kept)
wipe(*B)
dev("heal")
dev("up")
with at() as user:
    user.delete("drafts", recursive=True)
    user.flush(30)
began = now()
while sum(node["freed_bytes"] for node in at().status()["nodes"]) < 2 * COUNT * 200_000:
    assert now() < began + 40, "the drafts were not freed"
    time.sleep(1)

dev("partition", "brisk")
kill(*B)
restore(kept)
wipe(*(node for node in B if node != kept))
if {"starts_last", "absent"} & set(sys.argv):
    start(*(node for node in B if node != kept))
    began = now()
    while "waits to hear" not in run("plait", "--config", config("brisk"), "status").stdout:
        assert now() < began + 60, "the empty disks form no majority"
        time.sleep(0.3)
    if "starts_last" in sys.argv:
        start(kept)
else:
    start(*B)
time.sleep(3)
if "control" not in sys.argv:
    vouched = run("plait", "admin", "vouch", CLUSTER, "brisk")
    print("vouch:", vouched.returncode, vouched.stdout.strip(), vouched.stderr.strip())
if "absent" in sys.argv:
    start(kept)
    time.sleep(3)
dev("heal")
time.sleep(8)
# The old disk's cut names ranges that only Brisk's other two disks had. Its site has the id 1.
for lane in {it["lane"] for it in at("brisk").status()["missing"] if int(it["lane"], 16) >> 58 == 1}:
    done = run("plait", "admin", "declare-lost", "--yes", CLUSTER, lane)
    print(done.stdout.splitlines()[-1:], done.stderr.strip())
time.sleep(15)

session, bad = at(timeout=5), {}
for k in range(COUNT):
    got = attempt(lambda: session.get(f"reports/{k}"))
    if got not in (reports[k], drafts[k]) and len(bad := bad | {k: repr(got)[:150]}) == 2:
        break
check("the flushed reports at Arden", not bad, bad or "all readable")
verdict("every report readable")
