# needs root
# also: holder
"""One of seven machines has a disk that hangs: its syncs never return. Its writers move to the others, and go
on. Exclusive creation, `mkdir` and `flock` must go on too, each within 25 s, as they do when the machine is
silent altogether, which is the control. No mount uses that machine.

Variant `holder`: locks were in use before. A holder is killed with its mount, and the next job must get the
lock within 25 s. The node may exit. Needs strace, which holds the syncs."""

import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from rig import (
    CLUSTER,
    TMP,
    A,
    at,
    attempt,
    check,
    config,
    now,
    pid_of,
    refused,
    run,
    spawn,
    timed,
    up,
    verdict,
)
from tracing import hang


def mount_at(node, name):
    """A mount whose client file lists only this node."""
    address = re.search(r'bind = "(.*)"', (CLUSTER / node / "node.toml").read_text())[1]
    path, place = CLUSTER / f"{name}.toml", TMP / name
    path.write_text(
        re.sub(r"nodes = \[.*?\]", f'nodes = ["{address}"]', Path(config()).read_text(), count=1, flags=re.S)
    )
    path.chmod(0o600)
    place.mkdir()
    process = spawn(["plait", "--config", path, "mount", "c", place])
    while not os.path.ismount(place):
        assert process.poll() is None, "the mount did not start"
        time.sleep(0.05)
    return process, place


up("--threads", "1", nodes=7)
sessions = [at(timeout=20) for _ in range(56)]
for session in sessions:
    session.put("lock", b"")
    session.publish()
(first, one), (second, two) = mount_at(A[1], "one"), mount_at(A[2], "two")
if "holder" in sys.argv:
    run("flock", one / "lock", "true", check=True)
time.sleep(2)
if "control" in sys.argv:
    os.kill(pid_of(A[0]), signal.SIGSTOP)
else:
    hang(pid_of(A[0]), "-e", "trace=fdatasync,fsync", "-e", "inject=fdatasync,fsync:delay_enter=230s")
for number, session in enumerate(sessions):
    session.put(f"f{number}", b"data")
time.sleep(5)


def must_succeed(name, call):
    seconds, outcome = timed(call)
    check(name, not refused(outcome) and seconds < 25, f"{outcome!r} after {seconds:.0f} s")


def lock():
    waiter, began = spawn(["flock", two / "lock", "true"], stderr=subprocess.PIPE, text=True), now()
    while waiter.poll() is None and now() < began + 40:
        time.sleep(0.2)
    if waiter.poll() != 0:
        raise OSError("still waiting" if waiter.poll() is None else waiter.stderr.read())


if "holder" in sys.argv:
    holder = spawn(
        ["flock", "-o", one / "lock", "sh", "-c", f"echo data > {one}/out; echo held; exec cat"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    )
    check("the first job gets the lock (control)", holder.stdout.readline() == b"held\n", "it has")
    first.kill()
    holder.kill()
else:
    names = (f"new{number}" for number in range(1000))
    must_succeed("an exclusive creation", lambda: at().create(next(names), b"data"))
    must_succeed("mkdir in a mount", lambda: (two / next(names)).mkdir())
must_succeed("flock", lock)
print(run("plait", "health", "--strict").stdout)
if "control" in sys.argv:  # A node whose disk hangs may have exited.
    attempt(lambda: os.kill(pid_of(A[0]), signal.SIGCONT))

verdict("locks and exclusive creation to go on while one machine's disk hangs")
