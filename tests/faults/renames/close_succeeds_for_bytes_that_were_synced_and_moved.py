"""A job under `plait run` appends to a file and calls `fsync`. Another mount at the site renames the file,
with all those bytes. The job writes no more and closes it. Nothing is void, so `close` and `plait run` must
succeed. Control: no rename."""

import sys
import threading

from rig import TMP, check, leave, mount, run, up, verdict

threading.Timer(200, leave, (2, "expected the experiment to end; got a call that hangs")).start()
CONTROL = "control" in sys.argv

JOB = """
import os, sys, time
mine, theirs, how = sys.argv[1:]
file = os.open(mine, os.O_WRONLY | os.O_APPEND)
os.write(file, b"result\\n")
os.fsync(file)
if how == "mv":
    os.rename(theirs, theirs + ".moved")
time.sleep(1)
os.close(file)
"""
up(nodes=3)
other, work = mount("c", TMP / "other"), TMP / "work"
work.mkdir()
(other / "out").write_text("first\n")
job = run(
    "plait",
    "run",
    "c",
    work,
    "--",
    sys.executable,
    "-c",
    JOB,
    work / "out",
    other / "out",
    "none" if CONTROL else "mv",
)
found = (other / ("out" if CONTROL else "out.moved")).read_text()
check("the bytes (control)", found == "first\nresult\n", "are saved")
check("the job", job.returncode == 0, f"exit code {job.returncode} {job.stderr.strip().splitlines()[-1:]}")
verdict("exit code 0")
