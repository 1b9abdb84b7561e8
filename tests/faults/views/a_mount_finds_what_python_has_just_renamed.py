"""A mount has looked for some names. Python renames a file to one, or creates it, and the mount then removes or renames
it. The later change of name must find what the earlier did. The control mounts with `--no-read-leases`."""

import os
import sys
import time
from collections import Counter

from rig import MNT, at, attempt, check, refused, spawn, up, verdict

up(nodes=3)
session, failed = at(), Counter()
for k in range(24):
    session.mkdir(str(k))
    session.put(f"{k}/new", b"x")
session.publish()
spawn(["plait", "mount", *["--no-read-leases"] * ("control" in sys.argv), "c", MNT])
while not os.path.ismount(MNT):
    time.sleep(0.05)
time.sleep(2)
for k in range(24):
    job, first, then = MNT / f"{k}/job", ["rename", "create"][k % 2], ["unlink", "rename", "stat"][k % 3]
    for _ in range(30):
        assert not job.exists()
        time.sleep(0.01)
    session.rename(f"{k}/new", f"{k}/job") if first == "rename" else session.create(f"{k}/job", b"x")
    calls = {"unlink": job.unlink, "rename": lambda: job.rename(f"{job}.taken"), "stat": job.stat}
    failed[f"{then} after {first}"] += refused(attempt(calls[then]))
check("calls that missed the file, of 4 each", not +failed, dict(failed))
verdict("each call to find the file")
