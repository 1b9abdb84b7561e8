# timed
"""Threads share a session with `timeout=1`. Half call `create` in a loop, and half `put`. The site's nodes hang. Every call must end within
a few time-outs, with its result or an error. Variant: `rename` (they rename directories instead). Control: all threads call `put`."""

import itertools
import os
import signal
import sys
import threading
import time

from rig import A, at, attempt, check, now, pid_of, up, verdict

up(nodes=3)
session, began, going = at(timeout=1), {}, threading.Event()


def work(k):
    for n in itertools.count():
        going.wait()
        began[k] = now()
        if "rename" in sys.argv and k % 2:
            attempt(lambda: (session.put(f"{k}/{n}/f", b"x"), session.rename(f"{k}/{n}", f"{k}/{n}.done")))
        else:
            call = session.put if "control" in sys.argv or k % 2 == 0 else session.create
            attempt(lambda: call(f"{k}/{n}", b"x"))
        del began[k]


for k in range(32):
    threading.Thread(target=work, args=(k,), daemon=True).start()
pids, stuck = [pid_of(node) for node in A], []
# An outage must begin between a call's last two steps, as many do.
for _ in range(10):
    going.set()
    time.sleep(0.7)
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    going.clear()
    until = now() + 12
    while began and now() < until:
        time.sleep(0.1)
    stuck = [round(now() - since) for since in list(began.values())]
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    if stuck:
        break
check("calls that are still waiting, by their age in seconds", not stuck, stuck)
verdict("every call to end, with a time-out of 1 s")
