"""A program has `a` open, and writes to it now and then. Another mount links it as `b`. The program takes a `flock`, writes and
unlocks. A reader in a third mount then opens `b` and gets the lock. It must see that write.
Control: the link is made before the program opens the file."""

import fcntl
import os
import time

from _mounts import CONTROL, rounds, site_with_mounts
from rig import attempt, check, verdict

one, two, three = site_with_mounts(3)
old, done = 0, 0
for k in rounds(6):
    a, b = f"{k}.a", f"{k}.b"
    (one / a).write_bytes(b"old")
    if CONTROL:
        os.link(two / a, two / b)
    writer = os.open(one / a, os.O_RDWR)
    time.sleep(0.15)
    os.pwrite(writer, b"old", 0)
    os.fsync(writer)
    if not CONTROL:
        os.link(two / a, two / b)
    fcntl.flock(writer, fcntl.LOCK_EX)
    outcomes = [
        attempt(lambda: os.pwrite(writer, b"new", 0)),
        attempt(lambda: fcntl.flock(writer, fcntl.LOCK_UN)),
    ]
    with open(three / b, "rb") as reader:
        fcntl.flock(reader, fcntl.LOCK_SH)
        done, old = done + 1, old + (attempt(reader.read) == b"old" and outcomes == [3, None])
    attempt(lambda: os.close(writer))
check("takers that read the old bytes", not old, f"{old} of {done}")
verdict("none")
