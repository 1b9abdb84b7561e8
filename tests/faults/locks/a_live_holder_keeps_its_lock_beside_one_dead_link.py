# xfail soon
"""One of a site's three nodes can no longer send to the cutter. Jobs in mounts at that node then each lock a file of their own, and
write it. All nodes run and nobody else wants the locks, so no job may lose its lock. `control` leaves the link up."""

import fcntl
import os
import time

from rig import MNT, A, at, attempt, check, dev, mount, now, refused, run, threads, up, verdict
from triggers import CONTROL, client_file

JOBS = 4

up("--node-links", nodes=3)
with at() as session:
    session.put_many({f"lock{k}": b"" for k in range(JOBS)})
run("plait", "health", "--strict", "--wait", "90s", check=True)
cutter = run("plait", "status", check=True).stdout.split("cutter")[1].split()[0]
node = next(node for node in A if node != cutter)
tops = [mount("c", MNT / str(k), client_file(node).stem) for k in range(JOBS)]
files = [os.open(top / f"lock{k}", os.O_RDWR) for k, top in enumerate(tops)]
if not CONTROL:
    dev("partition", node, cutter, "--one-way")
began, failures = now(), []


def work(file):
    fcntl.flock(file, fcntl.LOCK_EX)
    while now() < began + 8:
        os.pwrite(file, b"x", 0)
        os.fsync(file)
        time.sleep(0.05)


def job(k):
    if refused(outcome := attempt(lambda: work(files[k]))):
        failures.append(f"{outcome!r} after {now() - began:.1f} s")


threads(job, JOBS)
check("jobs that failed", not failures, failures)
dev("heal")
verdict("every job to keep its lock and go on writing")
