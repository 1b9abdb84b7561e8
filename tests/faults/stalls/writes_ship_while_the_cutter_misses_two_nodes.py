"""At a site of five, one machine loses its links to two others; it happens to be the cutter. The other four all reach each other, and all five
reach Brisk. Jobs then write, publish and flush. Each flush must succeed within 60 s, and Brisk must show the files.
In the control that machine loses its links to all four."""

import sys
import time

from rig import at, attempt, check, dev, kill, now, refused, run, start, threads, up, verdict

NODES = [f"arden-{k}" for k in range(5)]
up("--node-links", "--threads", "1", sites="arden,brisk", nodes=5)
with at() as job:
    job.put("first", b"x")
    job.flush()
time.sleep(3)
began = now()
while (cutter := at().status()["cutter"]) != NODES[4] and now() < began + 40:
    kill(cutter)
    time.sleep(2)
    start(cutter)
    time.sleep(3)
for other in NODES[: 4 if "control" in sys.argv else 2]:
    dev("partition", NODES[4], other)
time.sleep(10)

flushes, names = [], [f"out/{number}" for number in range(30)]


def work(number):
    job = at()
    job.put(names[number], b"result")
    job.publish()
    flushes.append(attempt(lambda: job.flush(timeout=60)))


threads(work, len(names))
failed = [it for it in flushes if refused(it)]
check("flushes that failed", not failed, f"{len(failed)} of {len(names)} {failed[:1]}")
time.sleep(10)
shown = sum(it is not None for it in at("brisk").stat_many(names))
check("files that brisk shows", shown == len(names), f"{shown} of {len(names)}")
print(f"the cutter was {cutter}", run("plait", "status").stdout, sep="\n")

verdict("published writes to be shipped while every node reaches the other site")
