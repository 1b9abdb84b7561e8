"""A rack with two machines of a five-machine site is cut off, acknowledges a job's writes, and loses power.
The second machine is dead for good, with its disk. The operator gives its node a new, empty disk in the first
machine, says so in `topology.toml`, and runs `plait admin apply`. One disk was lost, so the acknowledged
files must show once both nodes run. Control: the topology stays as it was."""

import json
import re
import shutil
import sys
import time
import tomllib
from pathlib import Path

from rig import CLUSTER, TMP, at, attempt, check, config, dev, kill, now, plait, run, start, verdict

RACK, REST = ["arden-3", "arden-4"], ["arden-0", "arden-1", "arden-2"]
dev("up", "--sites", "arden", "--nodes", "5", "--node-links")
text, in_rack = Path(config()).read_text(), TMP / "rack.toml"
in_rack.write_text(
    re.sub(r"nodes = \[[^\]]*\]", f"nodes = {json.dumps(tomllib.loads(text)['nodes'][3:4])}", text)
)
in_rack.chmod(0o600)
job = plait.connect(in_rack, "c", timeout=10)
job.put("before", b"x")
job.publish()
time.sleep(2)

for node in RACK:
    for other in REST:
        dev("partition", node, other)
names = [f"results/{k}" for k in range(5)]
for name in names:
    job.put(name, b"acknowledged")
job.abort()
kill(*RACK)
dev("heal")
shutil.rmtree(CLUSTER / "arden-4" / "data")
time.sleep(3)

if "control" not in sys.argv:
    file = CLUSTER / "topology.toml"
    text = file.read_text()
    kept, dead = (node["machine"] for node in tomllib.loads(text)["site"][0]["node"][3:])
    text = text.replace(f'machine = "{dead}"', f'machine = "{kept}"')
    file.write_text(re.sub(r"(?m)^version = (\d+)", lambda it: f"version = {int(it[1]) + 1}", text))
    print(run("plait", "admin", "apply", CLUSTER, check=True).stdout.strip())
start(*RACK)

began, wanted = now(), [b"acknowledged"] * 5
while (seen := attempt(lambda: at(timeout=5).get_many(names))) != wanted and now() < began + 15:
    time.sleep(1)
print(*(line for line in (CLUSTER / "arden-3" / "log").read_text().splitlines() if "discarded" in line))
status = at().status()
print("caught up:", status["caught_up"], "missing:", status["missing"])
check("the acknowledged files", seen == wanted, seen)
verdict("acknowledged files that outlast the loss of one disk")
