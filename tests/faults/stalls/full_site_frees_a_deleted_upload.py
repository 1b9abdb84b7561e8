"""Brisk's disks are smaller than Arden's. A user at Arden puts one file that is too large for Brisk, sees the
mistake, and deletes it. The container is then empty at both sites. After the retention window its room must
come back, and Brisk must take writes again. With `control`, the file fits."""

import os
import sys
import time

from rig import CLUSTER, at, attempt, check, config, dev, now, refused, run, verdict

dev("up", "--sites", "arden,brisk", "--nodes", "2", "--rtt", "20", "--retention", "2s")
dev("down")
for node in "brisk-0", "brisk-1":
    settings = CLUSTER / node / "node.toml"
    settings.write_text('space_limit = "48MiB"\n' + settings.read_text())
dev("up")

with at("arden") as session:
    session.put("big.bam", os.urandom((20 if "control" in sys.argv else 80) << 20))
    time.sleep(5)
    session.delete("big.bam")

began = now()
while refused(outcome := attempt(lambda: at("brisk", "other").put("note", b"x"))) and now() < began + 90:
    time.sleep(2)
print(run("plait", "--config", config("brisk"), "status").stdout)
listed = attempt(lambda: [entry.path for entry in at("brisk").list(recursive=True)])
check(
    "a write at Brisk, long after the delete",
    not refused(outcome),
    f"{outcome or 'taken'}; Brisk lists {listed}",
)
verdict("room again")
