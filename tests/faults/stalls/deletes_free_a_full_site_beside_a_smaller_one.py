"""Three sites have disks of different sizes. A job at Corvel, which has room, writes so much that Arden is
full and Brisk cannot take it all. A user at Arden does what the manual says, and deletes every file there.
After the retention window Arden must take writes again. With `control`, Brisk is as large as Arden."""

import os
import sys
import time

from rig import CLUSTER, at, attempt, check, config, dev, now, refused, run, verdict

dev("up", "--nodes", "2", "--rtt", "20", "--retention", "2s")
dev("down")
for site, limit in ("arden", "64MiB"), ("brisk", "64MiB" if "control" in sys.argv else "48MiB"):
    for k in range(2):
        settings = CLUSTER / f"{site}-{k}" / "node.toml"
        settings.write_text(f'space_limit = "{limit}"\n' + settings.read_text())
dev("up")

with at("corvel") as job:
    for k in range(58 * 8):
        job.put(f"results/{k}", os.urandom(128 << 10))
    token = job.token()
with at("arden", after=token) as user:
    time.sleep(2)
    check("Arden is full (control)", refused(outcome := attempt(lambda: user.put("note", b"x"))), outcome)
    user.delete("results", recursive=True)

began = now()
while refused(outcome := attempt(lambda: at("arden").put("note", b"x"))) and now() < began + 60:
    time.sleep(2)
print(run("plait", "--config", config("arden"), "status").stdout)
check("a write at Arden, long after all was deleted there", not refused(outcome), outcome or "taken")
verdict("room again")
