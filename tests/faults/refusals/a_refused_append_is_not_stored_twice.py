"""An append in mode "a" that raises `QuotaError` must be stored once when the next flush repeats it.

The file gets a hard link while it is open, so the quota has room for the bytes under only one name. In the control
it gets none, and the quota has no room for them at all.
"""

import os
import sys
import time

import fsspec
import plait
from rig import CLUSTER, MNT, at, attempt, check, mount, refused, run, up, verdict

control = "control" in sys.argv
up()
FIRST, RECORD = b"header\n", b"r" * 60_000
log = fsspec.filesystem("plait").open("c/log", "ab")
log.write(FIRST)
log.flush()
if not control:
    os.link(mount("c") / "log", MNT / "collected")


def quota(size):
    run("plait", "admin", "quota", CLUSTER, "c", "--bytes", size, "--files", "none", check=True)
    time.sleep(3)


quota("50KiB" if control else "100KiB")
log.write(RECORD)
outcome = attempt(log.flush)
print("the first flush:", repr(outcome))
quota("none")
is_refused = isinstance(outcome, plait.QuotaError)
if is_refused:
    size = at().stat("log").size
    check("after QuotaError", size == len(FIRST), f"{size} bytes")
is_closed = not refused(attempt(log.close))
copies = at().get("log").count(RECORD)
check("after close", copies == 1 or (copies == 0 and not is_closed), f"the record is there {copies} times")
verdict("the record once")
