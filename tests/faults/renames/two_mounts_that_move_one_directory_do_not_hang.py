"""Two workers at one site, each in its own mount, race for a job by renaming its directory from todo/ to doing/.
One calls renameat2(RENAME_NOREPLACE), as coreutils' `mv` does, and the other rename(2). Meanwhile one node pauses for 0.3 s.
Both must return promptly. Control: both call rename(2)."""

import os
import random
import signal
import sys
import time

from rig import TMP, A, attempt, check, forks, mount, no_replace, now, pid_of, up, verdict

CONTROL = "control" in sys.argv
up(nodes=3)
places = [mount("c", TMP / name) for name in "ab"]
barrier, results = forks.Barrier(3), forks.Queue()


def worker(place, rename, delay):
    for k in range(1000):
        barrier.wait()
        time.sleep(delay)
        began = now()
        outcome = attempt(lambda: rename(place / f"todo/{k}", place / f"doing/{k}"))
        results.put((round(now() - began, 2), repr(outcome)))


for name in ("todo", "doing"):
    (places[0] / name).mkdir()
for args in zip(places, (os.rename if CONTROL else no_replace, os.rename), (0, 0.07)):
    forks.Process(target=worker, args=args, daemon=True).start()
for k in range(90):
    (places[0] / f"todo/{k}").mkdir()
    pid = pid_of(A[k % 3])
    time.sleep(0.05)
    barrier.wait()
    time.sleep(random.random() * 0.008)
    os.kill(pid, signal.SIGSTOP)
    time.sleep(0.3)
    os.kill(pid, signal.SIGCONT)
    both = [results.get(timeout=70), results.get(timeout=70)]
    if max(both)[0] > 10:
        break
check(f"race {k}", max(both)[0] <= 10, both)
verdict("both renames return within 10 s")
