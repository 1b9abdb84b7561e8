# xfail
"""A site holds one large file and many empty ones, and is full. Each job that fails there cleans up: it opens a session
and deletes its temporary names, which it never got to write. Then a user deletes the large file, as the error advises.
That delete must be taken, and the site must take writes again. With `control`, only one job cleans up."""

import os
import sys
import time

from rig import at, attempt, check, now, refused, run, up, verdict

up("--retention", "2s", "--space-limit", "64MiB", "--threads", "1")
session = at()
session.put("large", os.urandom(32 << 20))
for k in range(2000):
    if refused(
        attempt(lambda: session.put_many((f"marks/{k}/{os.urandom(16).hex()}", b"") for _ in range(2000)))
    ):
        break
attempt(session.close)


def clean_up(count):
    job = at(timeout=3)
    try:
        return attempt(lambda: job.delete_many([f"tmp/{os.urandom(100).hex()}" for _ in range(count)]))
    finally:
        job.abort()


began, jobs, refusals = now(), 0, 0
while refusals < 5 and now() < began + 60 and not (jobs and "control" in sys.argv):
    clean_up(200)
    jobs, refusals = jobs + 2, refusals + 1 if refused(last := clean_up(1)) else 0
    time.sleep(min(refusals, 1))
print(f"{jobs} jobs in {now() - began:.0f} s; the last got: {last}")
print("free:", [node["free_bytes"] for node in at().status()["nodes"]])

began = now()
while (removed := run("plait", "rm", "--timeout", "5", "c/large")).returncode and now() < began + 20:
    time.sleep(2)
check("rm of the large file", removed.returncode == 0, f"exit {removed.returncode} {removed.stderr}")
began = now()
while refused(outcome := attempt(lambda: at(timeout=5).put("new", b"x"))) and now() < began + (
    5 if removed.returncode else 40
):
    time.sleep(2)
check("a write afterwards", not refused(outcome), outcome or "taken")
verdict("a site that recovers by deletes")
