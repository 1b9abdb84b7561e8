"""After a power cut two of three nodes come back. `mv -n` must not guess that its target is free, and the mount must say whom it waits for."""

import os
import subprocess
import time

from rig import MNT, A, at, check, kill, run, spawn, start, up, verdict

up(nodes=3)
with at() as s:
    s.put("a", b"x")
kill(*A)
start(*A[:2])
mount = spawn(["plait", "mount", "--timeout", "6", "c", MNT], stderr=subprocess.PIPE, text=True)
while not os.path.ismount(MNT):
    assert mount.poll() is None, "the mount did not start"
    time.sleep(0.05)
moved = run("mv", "-n", MNT / "a", MNT / "b")
check("mv", moved.returncode != 0 and os.listdir(MNT) == ["a"], moved.stderr)
mount.terminate()
log = mount.communicate(timeout=30)[1]
check("the mount's log", A[2] in log, log)
verdict("a failure that names the absent node")
