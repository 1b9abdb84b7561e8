"""A standing mount is busy, so it is unmounted lazily, and its process lingers. A job then runs on the same directory, and somebody
ends the old process with SIGTERM. The job's mount must stay. In the control the old process is left alone."""

import os
import sys
import time

from rig import MNT, TMP, at, check, now, run, spawn, up, verdict

up()
with at(container="old") as s:
    s.put("f", b"x")
old, end = spawn(["plait", "mount", "old", MNT]), now() + 60
while not os.path.ismount(MNT):
    assert now() < end, "the mount did not start"
    time.sleep(0.05)
busy = os.open(MNT / "f", os.O_RDONLY)
run("fusermount3", "-uz", MNT, check=True)

started, go, token = TMP / "started", TMP / "go", TMP / "token"
script = (
    f"echo 1 > {MNT}/first; touch {started}; until [ -e {go} ]; do sleep 0.05; done; echo 2 > {MNT}/result"
)
job = spawn(["plait", "run", "--token-file", token, "c", MNT, "--", "sh", "-c", script])
while not started.exists():
    assert now() < end and job.poll() is None, "the job did not start"
    time.sleep(0.05)
if "control" not in sys.argv:
    old.terminate()
    old.wait(60)
is_mounted = os.path.ismount(MNT)
go.touch()
code = job.wait(90)
saved = at().get_many(["result"]) == [b"2\n"]
check(
    "the job",
    is_mounted and saved,
    f"still mounted {is_mounted}, exit {code}, token {token.exists()}, result in the container {saved}",
)

verdict("the job's mount stays, and its result is saved")
