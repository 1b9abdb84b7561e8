"""Three jobs at one site take turns: open a lock file with O_TRUNC, flock, write the process id, close.
The waiters' truncations meet the holder's write, and every job must succeed."""

import sys

from rig import TMP, at, check, spawn, up, verdict

JOB = """
import fcntl, os, sys
for _ in range(200):
    with open(sys.argv[1] + "/lock", "wb", 0) as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        lock.write(b"%d" % os.getpid())
"""
up(nodes=3)
with at() as session:
    session.put("lock", b"")
    session.publish()
jobs = []
for name in "abc":
    (place := TMP / name).mkdir()
    jobs.append(spawn(["plait", "run", "c", place, "--", sys.executable, "-c", JOB, place]))
check("exit codes", not any(codes := [job.wait(120) for job in jobs]), codes)
verdict("jobs that share a lock file to succeed")
