# also: restart
# also: slow
"""An operator adds a site to a cluster that holds flushed files, over a slow link. While the new site fills,
the link drops for 4 s. Variants: `restart` (instead, one of the new site's nodes is restarted), `slow` (no
fault, and a link of 2 Mbit/s). Jobs there look for a file that every other site showed long before. They must
find it, wait or fail, and never be told that it is missing. The control has no fault."""

import os
import sys
import time

from rig import CLUSTER, at, attempt, check, config, dev, now, run, spawn, start, verdict

dev("up", "--sites", "arden,brisk", "--rtt", "20")
with at("arden") as s:
    s.put_many((f"d/{k}", os.urandom(1 << 16)) for k in range(600))
    s.put("done", b"done")
    s.flush(timeout=60)
    token = s.token()
at("brisk", after=token).close()
time.sleep(2)

dev("up", "--mbit", "2" if "slow" in sys.argv and "control" not in sys.argv else "10")
spawn(["plait", "dev", "add", CLUSTER, "corvel", "--nodes", "3"])
time.sleep(6)
first = attempt(lambda: at("corvel", timeout=1).exists("done"))
print("before the fault:", first)

if "restart" in sys.argv and "control" not in sys.argv:
    dev("stop", "corvel-0")
    start("corvel-0")
elif not {"control", "slow"} & set(sys.argv):
    dev("partition", "corvel")
    time.sleep(4)
    dev("heal")

began, misses, found = now(), int(first is False), first
while now() < began + 90 and (found := attempt(lambda: at("corvel", timeout=2).exists("done"))) is not True:
    if found is False and not misses:
        print("health:", run("plait", "--config", config("corvel"), "health").stdout.strip())
    misses += found is False
    time.sleep(0.5)
check("new sessions told that the file is missing", misses == 0, f"{misses} in {now() - began:.0f} s")

verdict("a new site to give no view until it has all that the others showed when it started")
