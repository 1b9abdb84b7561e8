"""All three sites fill up during a partition, and the link heals. Corvel then goes down. At Arden a user
deletes the files that filled the disks, and the operator gives Arden and Brisk more room. A new file at
Arden, in another container, must then flush to Brisk: both are healthy, and no view shows a byte that they
lack. With `control`, Corvel has not filled up."""

import os
import sys
import time

from rig import CLUSTER, at, attempt, check, dev, kill, refused, start, verdict


def fill(session, folder):
    for k in range(2000):
        if refused(attempt(lambda: session.put(f"{folder}/{k}", os.urandom(128 << 10)))):
            return


dev("up", "--nodes", "2", "--rtt", "20", "--space-limit", "48MiB", "--retention", "2s")
dev("partition", "corvel")
with at("arden") as arden, at("corvel") as corvel:
    fill(arden, "bulk/arden")
    corvel.put("bulk/first", b"x")
    if "control" not in sys.argv:
        fill(corvel, "bulk/corvel")
    token = corvel.token()
dev("heal")
for site in "arden", "brisk":
    print(site, "shows Corvel's files:", attempt(lambda: at(site).wait_for(token, 30)) or "yes")
kill("corvel-0", "corvel-1")
with at("arden") as user:
    user.delete("bulk", recursive=True)
for node in "arden-0", "arden-1", "brisk-0", "brisk-1":
    kill(node)
    settings = CLUSTER / node / "node.toml"
    lines = [line for line in settings.read_text().splitlines() if not line.startswith("space_limit")]
    settings.write_text("\n".join(lines) + "\n")
    start(node)
    time.sleep(3)

session = at("arden", "other")
session.put("result", b"new")
outcome = attempt(lambda: session.flush(60))
links = {it["site"]: it["reachable"] for it in session.status()["links"]}
check("a flush from Arden to Brisk", not refused(outcome), f"{outcome or 'done'}; links: {links}")
verdict("a flush between two healthy sites")
