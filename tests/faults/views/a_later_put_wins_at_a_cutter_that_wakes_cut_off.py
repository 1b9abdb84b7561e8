"""The cutter's machine is paused, and its network comes back later than its processes. Meanwhile a job elsewhere publishes a put. Three
seconds after that, and just after the cutter has woken, a job that has been idle there puts the same file. That put must fail or win, since
all clocks are right. With `control`, the machine is not the cutter's."""

import time

from rig import A, at, attempt, check, dev, refused, up, verdict
from triggers import CONTROL, at_node, pause, resume

up("--threads", "1", "--node-links", nodes=3)
for number, delay in enumerate([0.2, 0.15, 0.3]):
    path = f"f{number}"
    cutter = at(timeout=90).status()["cutter"]
    away = next(node for node in A if (node == cutter) != CONTROL)
    job = at_node(away, timeout=60)
    job.put(path, b"first")
    job.publish()
    time.sleep(0.5)
    pause(away)
    dev("partition", away)
    with at_node(next(node for node in A if node != away), timeout=90) as other:
        other.put(path, b"earlier")
    time.sleep(3)
    resume(away)
    time.sleep(delay)
    outcome = attempt(lambda: job.put(path, b"later"))
    dev("heal")
    attempt(job.close)
    got = at(timeout=90, after=at(timeout=90).site_token(90)).get(path)
    ok = refused(outcome) or got == b"later"
    check("the file", ok, f"{got!r}; the later put gave {outcome or 'success'}")
    if not ok:
        break
    time.sleep(2)
verdict("the later put's bytes")
