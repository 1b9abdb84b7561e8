"""A rack with two machines of a five-machine site is cut off, and goes on acknowledging a job's writes, as
promised. Then it is shut down, with its disks sound. The operator sees two nodes down, and does what the
manual says for a dead machine: `drain --wait`, then `remove`, never with `--force`. Later the rack comes
back. Either a command refuses, or the acknowledged files show. The control removes only one of the two."""

import json
import re
import sys
import time
import tomllib
from pathlib import Path

from rig import CLUSTER, TMP, at, attempt, check, config, dev, now, plait, run, start, verdict

YES = ["--yes"] if "--yes" in run("plait", "admin", "remove", "--help", check=True).stdout else []
RACK, REST = ["arden-3", "arden-4"], ["arden-0", "arden-1", "arden-2"]
dev("up", "--sites", "arden,brisk", "--nodes", "5", "--node-links", "--rtt", "20", "--repair-after", "3s")
text, in_rack = Path(config()).read_text(), TMP / "rack.toml"
in_rack.write_text(
    re.sub(r"nodes = \[[^\]]*\]", f"nodes = {json.dumps(tomllib.loads(text)['nodes'][3:])}", text)
)
in_rack.chmod(0o600)
job = plait.connect(in_rack, "c", timeout=10)
job.put("before", b"x")
job.flush()

for node in RACK:
    for other in [*REST, "brisk"]:
        dev("partition", node, other)
names = [f"results/{k}" for k in range(5)]
for name in names:
    job.put(name, b"acknowledged")
job.abort()
for node in RACK:
    dev("stop", node)
dev("heal")
time.sleep(5)
print("missing:", at().status()["missing"])

kept = list(RACK)
for node in RACK[: 1 if "control" in sys.argv else 2]:
    for verb, *options in (["drain", "--wait", "--timeout", "30"], ["remove", *YES]):
        done = run("plait", "admin", verb, CLUSTER, node, *options)
        print(verb, node, "exits", done.returncode, done.stdout.strip(), done.stderr.strip())
    if done.returncode == 0:
        kept.remove(node)
start(*kept)

began = now()
while (seen := attempt(lambda: at(timeout=5).get_many(names))) != [
    b"acknowledged"
] * 5 and now() < began + 20:
    time.sleep(1)
print("caught up:", at().status()["caught_up"])
check("the acknowledged files", seen == [b"acknowledged"] * 5, seen)

verdict("`remove` without `--force` to spare a node that may hold the only copy")
