"""A job holds a view of a file that has since been replaced. The job is stopped for 50 s, as by Ctrl-Z or a
scheduler, and meanwhile the operator restarts the nodes one at a time, as the manual says. A process loses
its leases only after 60 s, so the job must still read its view. The window is 15 s, the shortest with a term
of 60 s. The control restarts no node."""

import os
import signal
import subprocess
import sys
import time

from rig import A, at, check, config, dev, now, run, spawn, up, verdict

JOB = """
import plait, sys
view = plait.connect(sys.argv[1], "c").view()
print("open", flush=True)
for line in sys.stdin:
    try:
        print("old bytes" if view.get("input") == bytes(range(256)) * 4096 else "other bytes", flush=True)
    except plait.Error as error:
        print(repr(error), flush=True)
"""


def read():
    print(file=job.stdin, flush=True)
    return job.stdout.readline().strip()


up("--retention", "15s", nodes=3)
with at() as s:
    s.put("input", bytes(range(256)) * 4096)
job = spawn([sys.executable, "-c", JOB, config()], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
job.stdout.readline()
with at() as s:
    s.put("input", os.urandom(1 << 20))
time.sleep(25)
check("the view outlasts the window (control)", (got := read()) == "old bytes", got)

job.send_signal(signal.SIGSTOP)
stopped = now()
for node in () if "control" in sys.argv else A:
    dev("stop", node)
    dev("start", node)
    run("plait", "health", "--strict", "--wait", "30s", check=True)
print(f"restarts took {now() - stopped:.0f} s")
assert now() < stopped + 50, "the restarts took too long"
time.sleep(stopped + 50 - now())
job.send_signal(signal.SIGCONT)
check("the view after a stop of 50 s", (got := read()) == "old bytes", got)

verdict("a process that was stopped for under 60 s to keep its view")
