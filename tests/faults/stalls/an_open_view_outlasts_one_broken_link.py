"""One link inside a site of three nodes breaks: arden-1 and arden-2 cannot reach each other. Each still reaches arden-0, so every node is
with a majority and serves fresh reads and writes, and clients reach all three. Running jobs hold open views of a file that is then
replaced, and they go on reading and writing. A view's data is kept until it is closed, so each must still read its view, before or after
the heal. In the control no link breaks."""

import os
import sys
import time

from rig import A, at, attempt, check, dev, now, run, up, verdict

up("--node-links", "--retention", "3s", nodes=3)
old = os.urandom(1 << 20)
with at() as s:
    s.put("input", old)
jobs = [at() for _ in range(12)]
views = [job.view() for job in jobs]
with at() as s:
    s.put("input", b"new")
time.sleep(12)
check("views outlast the window (control)", all(view.get("input") == old for view in views), "yes")
for view in views:
    view.close()

if "control" not in sys.argv:
    dev("partition", A[1], A[2])
time.sleep(5)
lost = []
# One job at a time, since any lease that is honoured keeps the others' data too.
for job in jobs[:4]:
    job.put("input", old)
    job.publish()
    view, began = job.view(), now()
    while now() < began + 30 and not lost:
        job.put("input", new := os.urandom(1000))
        job.publish()
        assert job.get("input") == new
        time.sleep(0.5)
        got = attempt(lambda: view.get("input"))
        if got != old and type(got).__name__ != "UnavailableError":
            lost.append(f"after {now() - began:.0f} s: {got!r}"[:200])
    if lost:
        break
    view.close()
print(run("plait", "health").stdout.strip())
check("open views that were lost", not lost, lost)

verdict("a running job to keep its open view while one link is down")
