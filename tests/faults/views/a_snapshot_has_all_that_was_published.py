"""A driver keeps a session open while its site of five nodes is split into two and three. A step publishes
its result on the side of the majority. Ten seconds later the driver makes a snapshot. That must fail, or have
the result. The control has no split."""

import sys
import time

from rig import at, attempt, check, dev, refused, threads, up, verdict

up("--node-links", nodes=5)
with at() as step:
    step.put("input", b"input")
time.sleep(3)
drivers = [at(timeout=10) for _ in range(12)]
for driver in drivers:
    driver.get("input")
nodes = {it["name"]: it["ready_shards"] for it in drivers[0].status()["nodes"]}
pairs = [(one, other) for one in nodes for other in nodes if one < other]
few = max(pairs, key=lambda pair: len({str(shard) for node in pair for shard in nodes[node]}))
for one in () if "control" in sys.argv else few:
    for other in nodes.keys() - set(few):
        dev("partition", one, other)
time.sleep(3)
with at() as step:
    step.get("input")  # A first read finds the majority.
    step.put("result", b"result")
time.sleep(10)
made = {}
threads(lambda k: made.update({k: attempt(lambda: drivers[k].create_snapshot(f"freeze{k}"))}), len(drivers))
dev("heal")
reader, lacking = at(), []
for k, snapshot in made.items():
    if not refused(snapshot):
        reader.wait_for(drivers[k].token())
        lacking += [] if reader.snapshot(snapshot.name).exists("result") else [snapshot.name]
check(
    "snapshots without the published result",
    not lacking,
    f"{len(lacking)} of {sum(not refused(it) for it in made.values())}",
)
verdict("a snapshot is the site's published cut")
