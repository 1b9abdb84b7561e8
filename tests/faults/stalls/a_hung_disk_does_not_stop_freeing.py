# needs root
"""One of three machines has a disk that hangs: its syncs never return. Its writers move to the other two, and
go on. A file that is then written and deleted must be freed on the sound disks, as it is when that machine is
silent altogether, which is the control. The window is 2 s, and so is a lease's term; the case waits for 90 s.
The node may exit. Needs strace, which holds the syncs."""

import os
import signal
import sys
import time

from rig import CLUSTER, A, at, attempt, check, now, pid_of, run, up, verdict
from tracing import hang

up("--retention", "2s", nodes=3)
sessions = [at(timeout=20) for _ in range(24)]


def write():
    for number, session in enumerate(sessions):
        session.put(f"f{number}", b"data")


def used_mib():
    paths = [path for node in A[1:] for path in (CLUSTER / node / "data/lanes").glob("*/*")]
    return sum(getattr(attempt(path.stat), "st_size", 0) for path in paths) / 2**20


def is_freed(seconds):
    sessions[0].put("scratch", os.urandom(20 << 20))
    sessions[0].delete("scratch")
    deadline = now() + seconds
    while used_mib() > 10 and now() < deadline:
        time.sleep(0.5)
    return used_mib() <= 10


write()
check("freeing works at first (control)", is_freed(45), f"{used_mib():.0f} MiB")
if "control" in sys.argv:
    os.kill(pid_of(A[0]), signal.SIGSTOP)
else:
    hang(pid_of(A[0]), "-e", "trace=fdatasync,fsync", "-e", "inject=fdatasync,fsync:delay_enter=200s")
write()
check("a deleted file of 20 MiB is freed", is_freed(90), f"the sound disks hold {used_mib():.0f} MiB")
print(run("plait", "status").stdout)
if "control" in sys.argv:  # A node whose disk hangs may have exited.
    attempt(lambda: os.kill(pid_of(A[0]), signal.SIGCONT))

verdict("one machine to stop freeing only for a lease's term")
