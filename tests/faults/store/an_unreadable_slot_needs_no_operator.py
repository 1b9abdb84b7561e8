# needs root
"""One machine of three loses its disk, and a second restarts with an unreadable sector in `cut.0`, one of two
slots for a value that its peers have too. All its data is sound. The node must start, as it does when that
file is torn or gone, so that the published files can be read. In the control `cut.0` is overwritten with
noise instead. Needs strace, which makes reads of that one file fail."""

import os
import shutil
import sys
import time

from rig import CLUSTER, TMP, at, attempt, check, dev, spawn, start, up, verdict

up(nodes=3)
data = os.urandom(1000)
with at() as s:
    s.put("f", data)
lost, other = [it.parents[3].name for it in CLUSTER.glob("*/data/lanes/*/*.seg") if data in it.read_bytes()]
dev("stop", other)
slot, fault = CLUSTER / other / "data/cut.0", []
if "control" in sys.argv:
    slot.write_bytes(os.urandom(slot.stat().st_size))
else:
    reads = "read,pread64,preadv2"
    fault = [
        "strace",
        "-Dqf",
        "-o",
        os.devnull,
        "-e",
        f"trace={reads}",
        "-e",
        f"inject={reads}:error=EIO",
        "-P",
        slot,
    ]
dev("stop", lost)
shutil.rmtree(CLUSTER / lost / "data")
start(lost)
for _ in range(3):  # As systemd would.
    node = spawn(
        [*fault, "plait", "node", "--config", CLUSTER / other / "node.toml"], stderr=open(TMP / "log", "w")
    )
    time.sleep(4)
    if node.poll() is None:
        break
check("the node", node.poll() is None, "runs" if node.poll() is None else (TMP / "log").read_text()[-200:])
check(
    "the file",
    (got := attempt(lambda: at(timeout=15).get("f"))) == data,
    "is readable" if got == data else got,
)

verdict("one bad sector in a slot file to need no operator")
