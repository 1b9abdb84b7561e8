"""A job runs a program from a mount. Through another mount, a larger build is copied over that program, and closed. The job then runs it
again, and must get the new build. The control mounts with --no-read-leases."""

import os
import shutil
import sys
import time

from rig import MNT, TMP, at, check, mount, run, spawn, up, verdict

up(nodes=3)
with at() as s:
    s.put("first", b"")
there = mount("c", TMP / "there")
process = spawn(["plait", "mount", *["--no-read-leases"] * ("control" in sys.argv), "c", MNT])
while not os.path.ismount(MNT):
    assert process.poll() is None, "the mount did not start"
    time.sleep(0.05)

small, large = shutil.which("true"), shutil.which("bash")
names = [f"{k}/tool" for k in range(10)]
for name in names:
    (there / name).parent.mkdir()
    shutil.copy(small, there / name)
time.sleep(3)
codes = []
for name in names:
    run(MNT / name, check=True)
    time.sleep(0.2)
    run(MNT / name, check=True)
    shutil.copyfile(large, there / name)
    codes.append(run(MNT / name, "-c", "exit 7").returncode)
check("the new build's exit codes", set(codes) == {7}, codes)

verdict("a program to run as it was last closed")
