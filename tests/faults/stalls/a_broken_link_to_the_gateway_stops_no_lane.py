"""Each site has one gateway. At Arden the link between the gateway and one other node breaks; that node happens to be the cutter. The gateway
and the third node still reach each other and Brisk, and are a majority. Jobs at Brisk then write and flush. Each flush must succeed within
60 s, and Arden must show the files. In the control the gateway loses its link to the node that is not the cutter."""

import os
import sys
import time

from rig import A, at, attempt, check, dev, kill, now, refused, run, start, threads, up, verdict

up("--node-links", "--threads", "2", "--gateways", "1", sites="arden,brisk", nodes=3)
with at() as job:
    job.put("first", b"x")
    job.flush()
time.sleep(3)
began = now()
while (cutter := at().status()["cutter"]) != A[2] and now() < began + 40:
    kill(cutter)
    time.sleep(2)
    start(cutter)
    time.sleep(3)
other = A[1] if "control" in sys.argv else A[2]
dev("partition", A[0], other)
time.sleep(10)
print(f"the cutter was {cutter}, and the gateway {A[0]} does not reach {other}")

flushes, names = [], [f"out/{number}" for number in range(36)]


def work(number):
    job = at("brisk")
    job.put(names[number], os.urandom(500_000 if number % 2 else 10))
    flushes.append(attempt(lambda: job.flush(timeout=60)))
    job.close()


threads(work, len(names))
failed = [it for it in flushes if refused(it)]
check("flushes at brisk that failed", not failed, f"{len(failed)} of {len(names)} {failed[:1]}")
time.sleep(10)
shown = sum(it is not None for it in at().stat_many(names))
check("files that arden shows", shown == len(names), f"{shown} of {len(names)}")
print(run("plait", "status").stdout)

verdict("a site to take in all lanes while its gateway is with a majority")
