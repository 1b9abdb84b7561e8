"""`echo line >> log && sync log` in a mount, where the append is refused and dropped. One of the two must fail.

First a quota refuses it. Then another program's lock does, which ends when two of three nodes restart.
With `control`, there is no quota and no restart."""

import fcntl
import os
import sys
import time

from rig import CLUSTER, TMP, A, at, check, kill, mount, run, start, up, verdict

control = "control" in sys.argv
up(nodes=3)


def append_and_sync(name, top, session):
    done = run("bash", "-c", f"echo second >> {top}/log && sync {top}/log")
    time.sleep(1)
    got = session.get("log")[-13:]
    check(
        name,
        done.returncode or got.endswith(b"second\n"),
        f"exit code {done.returncode}, and the log ends in {got} {done.stderr}",
    )


session = at(container="q")
session.put("log", b"first\n".rjust(1 << 20))
session.publish()
control or run("plait", "admin", "quota", CLUSTER, "q", "--bytes", "1MiB", check=True)
time.sleep(3)
append_and_sync("at a quota", mount("q", TMP / "q"), session)

session = at()
session.put("log", b"first\n")
session.publish()
top = mount("c")
lock = os.open(top / "lock", os.O_CREAT | os.O_RDWR)
fcntl.flock(lock, fcntl.LOCK_EX)
os.fsync(lock)
if not control:
    kill(*A[:2])
    start(*A[:2])
run("plait", "health", "--strict", "--wait", "30s", check=True)
append_and_sync("after a restart", top, session)
verdict("a synced append to be saved")
