"""A program opens a file for reading, takes a shared `fcntl` lock, starts a child that inherits the
descriptor, and exits. Such locks are not inherited, and end with their process. Three seconds later a writer
must get the exclusive lock. Control: the program opens the file for reading and writing."""

import fcntl
import os
import subprocess
import sys
import threading
import time

from rig import TMP, attempt, check, leave, mount, refused, spawn, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

HOLDER = """
import fcntl, os, subprocess, sys
file = os.open(sys.argv[1], int(sys.argv[2]))
fcntl.lockf(file, fcntl.LOCK_SH)
subprocess.Popen(["cat"], pass_fds=[file])
"""
up(nodes=3)
one, two = (mount("c", TMP / name) for name in "ab")
(one / "db").write_text("x")
holder = spawn(
    [sys.executable, "-c", HOLDER, one / "db", str(os.O_RDWR if CONTROL else os.O_RDONLY)],
    stdin=subprocess.PIPE,
)
assert holder.wait(60) == 0
time.sleep(3)
for name, place in {"the same mount": one, "another mount": two}.items():
    with open(place / "db", "r+") as file:
        outcome = attempt(lambda: fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB))
    check(f"the lock in {name}", not refused(outcome), outcome or "granted")
holder.stdin.close()
verdict("the lock to be free")
