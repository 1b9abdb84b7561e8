# heavy
"""Arden's cutter is paused. Brisk writes files, and jobs at Arden read each one and then replace it. The cutter resumes meanwhile.

`plait conflicts` must list none of them. With `control`, nothing is paused.
"""

import json
import os
import signal
import sys
import threading
import time

from rig import at, check, pid_of, run, threads, up, verdict

CONTROL = sys.argv[1:] == ["control"]
JOBS, FILES = 6, 400
up(sites="arden,brisk", nodes=3)
listed = []
for turn in range(8):
    cutter = json.loads(run("plait", "status", "--json").stdout)["cutter"]
    if not CONTROL:
        os.kill(pid_of(cutter), signal.SIGSTOP)
    try:
        time.sleep(1.5)
        names = [[f"{turn}/{job}/{k}" for k in range(FILES)] for job in range(JOBS)]
        with at("brisk") as far:
            threads(lambda job: [far.put(name, b"brisk") for name in names[job]], JOBS)
            token = far.token()
        jobs = [at("arden", after=token) for _ in range(JOBS)]

        def read(job):
            assert all(jobs[job].get(name) == b"brisk" for name in names[job])

        threads(read, JOBS)
        threading.Timer(0.1, os.kill, (pid_of(cutter), signal.SIGCONT)).start()
        threads(lambda job: [(jobs[job].put(name, b"arden"), time.sleep(0.001)) for name in names[job]], JOBS)
    finally:
        os.kill(pid_of(cutter), signal.SIGCONT)
    for job in jobs:
        job.close()
    listed = run("plait", "conflicts", "c", "--json", check=True).stdout.splitlines()
    if listed:
        break
check(
    "conflicts of files that Arden had read first",
    not listed,
    f"{len(listed)} in turn {turn}, such as {listed[:1]}",
)
verdict("no conflict")
