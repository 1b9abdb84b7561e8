"""A program has a log open. Two of three nodes restart, which ends another program's lock, so `rm log` in that mount fails
and the log stays. The lock is closed. The program then appends, syncs and closes: the line must be saved, or a call fail.

With `control`, nobody tries to remove the log."""

import fcntl
import os
import sys
import time

from rig import MNT, A, at, attempt, check, kill, refused, run, spawn, start, up, verdict

up(nodes=3)
with at() as session:
    session.put("log", b"first\n")
server = spawn(["plait", "mount", "c", MNT])
assert any(os.path.ismount(MNT) or time.sleep(0.05) for _ in range(200))
log = os.open(MNT / "log", os.O_WRONLY | os.O_APPEND)
lock = os.open(MNT / "lock", os.O_CREAT | os.O_RDWR)
fcntl.flock(lock, fcntl.LOCK_EX)
os.fsync(lock)
kill(*A[:2])
start(*A[:2])
run("plait", "health", "--strict", "--wait", "30s", check=True)
removal = "control" in sys.argv or attempt(lambda: os.unlink(MNT / "log"))
attempt(lambda: os.close(lock))
time.sleep(2)
outcomes = [
    attempt(call)
    for call in (lambda: os.write(log, b"second\n"), lambda: os.fsync(log), lambda: os.close(log))
]
run("fusermount3", "-u", MNT, check=True)
code, got = server.wait(40), at().get_many(["log"])[0]
is_right = got in (None, b"first\nsecond\n") or any(map(refused, outcomes))
check(
    "the log",
    is_right,
    f"{got}; rm gave {removal!r}; write, fsync and close gave {outcomes}; the mount's exit code is {code}",
)
verdict("a synced append to a file that still exists to be saved")
