"""One machine of three at Arden loses its route to the other sites, as with a wrong firewall rule. It still reaches its own site, and the
other two reach every node everywhere. It happens to be the cutter. Jobs at Arden then write and flush. Each flush must succeed within 60 s,
and the other sites must show the files. In the control the same happens to a node that is not the cutter."""

import sys
import time

from rig import A, B, C, at, attempt, check, dev, refused, run, threads, up, verdict

up("--node-links", "--threads", "2", sites="arden,brisk,corvel", nodes=3)
with at() as job:
    job.put("first", b"x")
    job.flush()
time.sleep(3)
cutter = at().status()["cutter"]
node = next(it for it in A if (it != cutter) == ("control" in sys.argv))
for far in B + C:
    dev("partition", node, far)
time.sleep(10)
print(f"the cutter was {cutter}, and {node} has no WAN")

flushes = []


def work(number):
    job = at()
    job.put(f"out/{number}", b"result")
    flushes.append(attempt(lambda: job.flush(timeout=60)))
    job.close()


threads(work, 12)
failed = [it for it in flushes if refused(it)]
check("flushes that failed", not failed, f"{len(failed)} of 12 {failed[:1]}")
time.sleep(10)
for site in ("brisk", "corvel"):
    shown = sum(it == b"result" for it in at(site).get_many([f"out/{number}" for number in range(12)]))
    check(f"files that {site} shows", shown == 12, f"{shown} of 12")
health = run("plait", "health", "--strict")
print("health --strict at arden:", health.returncode, (health.stdout + health.stderr).strip())
print(run("plait", "status").stdout)

verdict("a site to ship and flush while two of its three nodes reach every other site")
