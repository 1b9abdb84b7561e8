# timed
"""A user who may write to one container changes a file and makes a snapshot, up to 30,000 times, and leaves.
No document limits their number, and a refusal is fine. Once the retention window has passed them, a user of
another container must still be served within a second, also after all nodes have restarted. With `control`
there are 320 snapshots."""

import sys
import time

from rig import (
    CLUSTER,
    A,
    at,
    attempt,
    bystander,
    config,
    dev,
    kill,
    now,
    parallel,
    plait,
    refused,
    run,
    threads,
    up,
    verdict,
)

WINDOW = 40
up("--retention", f"{WINDOW}s", nodes=3)
run("plait", "credential", CLUSTER, "arden", "kim", "--write", "c", check=True)
began = now()


def make(process):
    with plait.connect(config("arden.kim"), "c") as s:

        def some(thread):
            for k in range(10 if "control" in sys.argv else 940):
                s.put("f", b"%d" % k)
                if now() > began + WINDOW or refused(
                    attempt(lambda: s.create_snapshot(f"s-{process}-{thread}-{k}"))
                ):
                    return

        threads(some, 16)


parallel(make, 2)
print(len(at().snapshots()), f"snapshots in {now() - began:.0f} s")
with bystander():
    time.sleep(WINDOW + 20)
kill(*A)
dev("up")
with bystander():
    time.sleep(WINDOW + 20)
verdict("a bystander is served within a second")
