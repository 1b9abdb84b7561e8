"""A site holds one large file and many empty ones, and is full. A user deletes the folder of empty files, and
then the large file. Deletes must go on, and the site must take writes again once the large file's room has
come back. With `control`, the large file is deleted first."""

import os
import sys
import time

from rig import at, attempt, check, now, refused, run, up, verdict

up("--retention", "2s", "--space-limit", "64MiB")
session = at()
session.put("large", os.urandom(16 << 20))
for k in range(2000):
    if refused(
        attempt(lambda: session.put_many((f"marks/{k}/{os.urandom(16).hex()}", b"") for _ in range(2000)))
    ):
        break
attempt(session.close)

if "control" not in sys.argv:
    print("rm -r:", run("plait", "rm", "--timeout", "10", "-r", "c/marks").stderr)
    time.sleep(10)
removed = run("plait", "rm", "--timeout", "20", "c/large")
check("rm of the large file", removed.returncode == 0, f"exit {removed.returncode} {removed.stderr}")
began = now()
while refused(outcome := attempt(lambda: at(timeout=5).put("new", b"x"))) and now() < began + 30:
    time.sleep(2)
check("a write afterwards", not refused(outcome), outcome or "taken")
verdict("a site that recovers by deletes")
