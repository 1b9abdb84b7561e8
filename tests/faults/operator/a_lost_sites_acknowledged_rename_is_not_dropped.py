"""Jobs at Arden have seen a large file that a slow link has yet to carry, and rename flushed files. Arden is lost
meanwhile. The operator retires it and ends its lanes. A window later she lets in the hidden logs. Each acknowledged rename
that has reached Brisk must then show, and none may be listed as dropped. One that never arrived is simply absent.
With `control`, the jobs stop 3 s before the loss."""

import os
import sys
import threading
import time

from rig import CLUSTER, at, attempt, check, dev, kill, now, refused, run, up, verdict

JOBS, FILES = 40, 150
up("--rtt", "400", "--retention", "2s", "--threads", "1", "--mbit", "16", sites="arden,brisk")
with at() as session:
    session.put_many({f"{job}/f{k}": b"bytes" for job in range(JOBS) for k in range(FILES)})
    session.flush(30)
with at() as session:
    session.put("large", os.urandom(48 << 20))
acknowledged, stop = set(), threading.Event()


def work(job):
    session = at(timeout=5)
    session.get("large", 0, 10)
    for k in range(FILES):
        if stop.is_set() or refused(attempt(lambda: session.rename(f"{job}/f{k}", f"{job}/g{k}"))):
            break
        acknowledged.add(f"{job}/g{k}")
    session.abort()


jobs = [threading.Thread(target=work, args=(job,), daemon=True) for job in range(JOBS)]
for job in jobs:
    job.start()
began = now()
while len(acknowledged) < JOBS * FILES // 2 and now() < began + 4:
    time.sleep(0.01)
if "control" in sys.argv:
    stop.set()
    time.sleep(3)
dev("partition", "arden")
time.sleep(0.3)
stop.set()
for job in jobs:
    job.join()
kill("arden-0", "arden-1")
run("plait", "admin", "retire", "--yes", CLUSTER, "arden", check=True)

survivor, began = at("brisk"), now()
while not (lanes := {it["lane"] for it in survivor.status()["missing"]}):
    assert now() < began + 30, "nothing is listed as missing"
    time.sleep(1)
for lane in lanes:
    run("plait", "admin", "declare-lost", "--yes", CLUSTER, lane, check=True)
for k in range(20):
    survivor.put(f"later/{k}", b"x")
    time.sleep(1)
for lane in lanes:
    run("plait", "admin", "declare-lost", "--yes", "--let-in", CLUSTER, lane, check=True)
time.sleep(10)

survivor = at("brisk")
shown = acknowledged & {it.path for it in survivor.list("", recursive=True)}
check("renames that show (control)", shown, f"{len(shown)} of {len(acknowledged)}")
hidden = [it for it in survivor.lost() if it.path in acknowledged - shown]
check(
    "acknowledged renames that arrived and do not show",
    not hidden,
    hidden and f"{[it.path for it in hidden]}: {hidden[0].why}",
)
verdict("each acknowledged rename that arrived to show")
