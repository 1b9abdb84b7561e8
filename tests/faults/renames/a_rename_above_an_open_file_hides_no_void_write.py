"""A job has `d/log` open. Another mount at the site removes it. The job then writes a line, renames `d` and closes the file.
The line was void, so a call must fail. Control: the job does not rename `d`."""

import os
import sys

from rig import TMP, attempt, check, mount, refused, up, verdict

up(nodes=3)
mine, other = mount("c", TMP / "mine"), mount("c", TMP / "other")
unreported = 0
for number in range(10):
    top = mine / f"d{number}"
    top.mkdir()
    log = open(top / "log", "ab", buffering=0)
    os.fsync(log.fileno())
    os.unlink(other / top.name / "log")
    written = attempt(lambda: log.write(b"line\n"))
    if "control" not in sys.argv:
        os.rename(top, f"{top}.done")
    unreported += not refused(attempt(log.close)) and not refused(written)
check("void writes that no call reported", not unreported, f"{unreported} of 10")
verdict("none")
