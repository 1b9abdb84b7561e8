"""An operator sets `space_limit`, "the most that `data` may hold". Jobs write small files until the site has
no space. No node's data directory may then be more than a quarter over the limit. With `control`, the files
are large."""

import os
import sys
import time

from rig import CLUSTER, at, attempt, check, refused, run, up, verdict

up("--space-limit", "64MiB")
session, size = at(), 50_000 if "control" in sys.argv else 20
for k in range(2000):
    files = ((f"calls/{k}/{os.urandom(16).hex()}", os.urandom(size)) for _ in range(2000))
    if refused(attempt(lambda: session.put_many(files))):
        break
time.sleep(15)
sizes = [int(run("du", "-sm", data).stdout.split()[0]) for data in CLUSTER.glob("*/data")]
check("the data directories, under a limit of 64 MiB", max(sizes) <= 80, f"{sizes} MiB")
verdict("at most 80 MiB")
