"""A job overwrites a few files again and again, and the old versions are freed. A site is added meanwhile. Its status must list
no data as missing or on no disk, since none is. In the control each version has a name of its own."""

import itertools
import os
import sys
import threading
import time

from rig import at, attempt, check, dev, now, refused, verdict

dev("up", "--sites", "arden", "--retention", "1s", "--mbit", "100")


def overwrite():
    job = at()
    for k in itertools.count():
        job.put(f"c/{k if 'control' in sys.argv else k % 5}", os.urandom(600_000 if k % 2 else 20_000))
        time.sleep(0.1)


threading.Thread(target=overwrite, daemon=True).start()
began = now()
while "control" not in sys.argv and sum(it["freed_bytes"] for it in at().status()["nodes"]) < 5e6:
    assert now() < began + 40, "nothing was freed"
    time.sleep(0.3)
dev("add", "brisk", "--nodes", "3")
began, statuses = now(), []
while now() < began + 8:
    statuses.append(attempt(lambda: at("brisk", timeout=3).status()))
    time.sleep(0.1)
statuses = [it for it in statuses if not refused(it)]
check("the new site gives views (control)", any(it["publishing"] for it in statuses), len(statuses))
alarms = [(it["gone_bytes"], it["missing"]) for it in statuses if it["gone_bytes"] or it["missing"]]
check("false alarms", not alarms, f"{len(alarms)} {alarms[:1]}")
verdict("a new site to report nothing as gone")
