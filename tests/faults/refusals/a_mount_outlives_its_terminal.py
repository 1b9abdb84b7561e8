# also: full
# also: pipe
"""A standing mount was started from a terminal that has since gone, so its standard error gives EIO. One write then passes the quota.
That write must fail, and deletes and smaller writes must go on. With `full`, standard error is on a full disk instead; with `pipe`, its
reader has gone. In the control the terminal stays."""

import os
import sys
import time

from rig import CLUSTER, MNT, at, attempt, check, now, refused, run, spawn, up, verdict

up()
run("plait", "admin", "quota", CLUSTER, "c", "--bytes", "1MiB", check=True)
far, near = os.pipe() if "pipe" in sys.argv else os.openpty()
log = open("/dev/full", "w") if "full" in sys.argv and "control" not in sys.argv else near
process, end = (
    spawn(["plait", "mount", "--timeout", "10", "c", MNT], stderr=log, start_new_session=True),
    now() + 60,
)
while not os.path.ismount(MNT):
    assert now() < end, "the mount did not start"
    time.sleep(0.05)
if "control" not in sys.argv:
    os.close(far)

(MNT / "old").write_bytes(b"x")
outcome = attempt(lambda: (MNT / "big").write_bytes(os.urandom(3 << 20)))
assert refused(outcome), "the quota refused nothing"
print("the large write:", outcome)
outcome = attempt((MNT / "big").unlink)
check("a delete", not refused(outcome), outcome)
for _ in range(20):
    # The quota's room comes back a moment later.
    outcome = attempt(lambda: (MNT / "small").write_bytes(b"x"))
    if not refused(outcome) or outcome.errno != 122:
        break
    time.sleep(1)
check("a small write", not refused(outcome), outcome)
process.terminate()
process.wait(60)
names = [it.path for it in at().list()]
check("the container at the end", names == ["old", "small"], names)

verdict("the mount goes on")
