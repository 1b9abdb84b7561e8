"""A job under `plait run` has a log open. Another mount at the same, healthy site rotates the log with `mv`.
After that `mv` has returned, the job writes a line, calls `fsync` and closes the file. Either the line is in
some file afterwards, or one of those calls fails, or `plait run` fails. Control: no `mv`."""

import sys
import threading
import time

from rig import TMP, check, leave, mount, run, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

JOB = """
import os, sys, time
mine, theirs, how = sys.argv[1:]
log = os.open(mine, os.O_WRONLY | os.O_APPEND)
time.sleep(0.1)
if how == "mv":
    os.rename(theirs, theirs + ".1")
os.write(log, b"result\\n")
os.fsync(log)
os.close(log)
"""
how = "none" if CONTROL else "mv"
up(nodes=3)
other, work = mount("c", TMP / "other"), TMP / "work"
work.mkdir()
saved = []
for k in range(30):
    (other / f"{k}").mkdir()
    (other / f"{k}/log").write_text("first\n")
    job = run(
        "plait", "run", "c", work, "--", sys.executable, "-c", JOB, work / f"{k}/log", other / f"{k}/log", how
    )
    assert job.returncode == 0 or not CONTROL, job.stderr
    if job.returncode == 0:
        saved.append(k)
time.sleep(2)
lost = [k for k in saved if not any("result" in file.read_text() for file in (other / f"{k}").iterdir())]
check(
    "lines in no file though write, fsync, close and `plait run` succeeded",
    not lost,
    f"{len(lost)} of 30 jobs",
)
verdict("each line kept, or an error")
