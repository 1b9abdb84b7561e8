"""Locks hold through one node's death and restart, so no holder is told that its lock has expired.

Programs in two mounts take turns with `flock`. A node is killed only once `health --strict` passes. The control kills none.
"""

import fcntl
import os
import time

from _mounts import CONTROL, site_with_mounts
from rig import A, attempt, check, kill, now, refused, run, start, threads, verdict

FILES = 6

places, errors, kills = site_with_mounts(2, limit=280), [], []
for k in range(FILES):
    (places[0] / f"f{k}").write_bytes(b"x")
end = now() + 60


def goes_on():
    return now() < end and not errors


def take_turns(k):
    file = os.open(places[k % 2] / f"f{k // 4}", os.O_RDWR)
    while goes_on():
        if not refused(attempt(lambda: fcntl.flock(file, fcntl.LOCK_EX))):
            written = attempt(lambda: os.pwrite(file, b"y", 0))
            if refused(unlocked := attempt(lambda: fcntl.flock(file, fcntl.LOCK_UN))) or refused(written):
                errors.append(f"write: {written!r}, unlock: {unlocked!r}")
        time.sleep(0.01)


def kill_nodes():
    while goes_on() and not CONTROL:
        if run("plait", "health", "--strict").returncode == 0:
            time.sleep(0.3)
            kills.append(node := A[len(kills) % 3])
            kill(node)
            time.sleep(0.4)
            start(node)


threads(lambda k: take_turns(k) if k < 4 * FILES else kill_nodes(), 4 * FILES + 1)
check("errors of holders", not errors, f"{errors} after {len(kills)} kills")
verdict("no error")
