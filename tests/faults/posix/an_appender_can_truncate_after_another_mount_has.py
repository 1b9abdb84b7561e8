"""A job has a log open with O_WRONLY | O_APPEND, as `open(path, "a")` does. Another mount empties it with `: > log`.
The job appends, and later starts the log over with `ftruncate`. Appenders go on, so that must work, and the mount
must end well. Control: the job opens with O_RDWR | O_APPEND."""

import sys

from rig import TMP, at, check, mount, run, up, verdict

up(nodes=3)
other, work = mount("c", TMP / "other"), TMP / "work"
work.mkdir()
(other / "log").write_text("old\n")
JOB = """
import os, sys
with open(sys.argv[1], sys.argv[3]) as log:
    open(sys.argv[2], "w").close()
    print("one", file=log, flush=True)
    os.fsync(log.fileno())
    log.truncate(0)
    print("two", file=log)
"""
mode = "a+" if "control" in sys.argv else "a"
job = run("plait", "run", "c", work, "--", sys.executable, "-c", JOB, work / "log", other / "log", mode)
got = job.returncode, at().get("log")
check("the job's exit code and log", got == (0, b"two\n"), f"{got} {job.stderr[-200:]}")
verdict("exit code 0, and the last line")
