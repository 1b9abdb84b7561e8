# xfail soon
# timed
"""Twelve jobs have sessions at a site of three nodes. One node then takes 0.5 s longer for every sync, and each job puts one tiny file
after another. The other two nodes can acknowledge those, so all jobs must soon be quick. In the control the files have 4 KiB."""

import os
import statistics
import sys
import time

from rig import A, at, check, forks, now, pid_of, timed, up, verdict
from tracing import hang

JOBS, DELAY, PATIENCE = 12, 0.5, 30
DATA = os.urandom(4096 if "control" in sys.argv else 10)
up("--threads", "1", nodes=3)
usual, gate = forks.Array("d", [float("inf")] * JOBS, lock=False), forks.Barrier(JOBS + 1)


def job(k):
    session, times = at(timeout=90), []
    session.put(f"f{k}", DATA)
    gate.wait()
    gate.wait()
    while True:
        times.append(timed(lambda: session.put(f"f{k}", DATA))[0])
        usual[k] = statistics.median(times[-5:])
        time.sleep(0.02)


for k in range(JOBS):
    forks.Process(target=job, args=(k,), daemon=True).start()
gate.wait(120)
time.sleep(2)
hang(pid_of(A[0]), "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={DELAY}s")
gate.wait(120)
end = now() + PATIENCE
while (slow := [round(it, 2) for it in usual if it > 0.9 * DELAY]) and now() < end:
    time.sleep(0.1)
check(f"seconds for a put of the jobs that are slow after {PATIENCE} s", not slow, slow)
verdict("every job to leave the slow disk")
