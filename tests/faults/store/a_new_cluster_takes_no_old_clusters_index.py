"""Machines are used again for a new cluster. Of the old cluster's data directories only `index/` is left, as when that is a volume of
its own, or when the operator removes just what the node complains of. The nodes must refuse those directories, or the new cluster
must serve its own files and no others. The control leaves nothing of the old directories."""

import shutil
import subprocess
import sys
import time

from rig import CLUSTER, TMP, A, at, attempt, check, dev, now, run, spawn, up, verdict

up("--retention", "2s", nodes=3)
for _ in range(25):  # Long enough for the index to be pruned, and to have a checkpoint of that.
    with at() as s:
        s.put_many({f"old/{k}": b"old" for k in range(20)})
    time.sleep(1)
dev("down")
old = CLUSTER.rename(TMP / "old")

up("--retention", "2s", nodes=3)
dev("down")
for node in A:
    shutil.rmtree(CLUSTER / node / "data")
    (CLUSTER / node / "data").mkdir()
    if "control" not in sys.argv:
        (old / node / "data/index").rename(CLUSTER / node / "data/index")
nodes = [
    spawn(["plait", "node", "--config", CLUSTER / node / "node.toml"], stderr=subprocess.DEVNULL)
    for node in A
]
time.sleep(5)
if all(node.poll() for node in nodes):
    check("the nodes", "control" not in sys.argv, "refuse their directories")
else:
    attempt(lambda: at(timeout=10).put("new", b"new"))
    end = now() + 30
    while (listed := attempt(lambda: [it.path for it in at(timeout=5).list(recursive=True)])) != [
        "new"
    ] and now() < end:
        time.sleep(1)
    health = run("plait", "health", "--strict")
    check(
        "the new cluster's files",
        listed == ["new"],
        f"{str(listed)[:200]}; health --strict says {health.stdout}{health.stderr}",
    )

verdict("a node to refuse or ignore another cluster's index")
