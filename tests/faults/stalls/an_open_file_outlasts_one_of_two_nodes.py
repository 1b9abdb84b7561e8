# xfail
"""A job reads a file that it has open in a mount, at a site of two nodes. One node dies. The other has all bytes and every
shard, and release 0.4.0 reads on. In the control no node dies."""

import os
import sys
import time

from rig import A, at, attempt, check, kill, mount, refused, up, verdict

up(nodes=2)
data = os.urandom(30 << 20)
with at() as s:
    s.put("big", data)
file = open(mount("c") / "big", "rb", buffering=0)
first = file.read(10)
if "control" not in sys.argv:
    kill(A[0])
time.sleep(3)
rest = attempt(file.read)
check(
    "the rest of the open file",
    not refused(rest) and first + rest == data,
    repr(rest) if refused(rest) else len(rest),
)
verdict("an open file to stay readable")
