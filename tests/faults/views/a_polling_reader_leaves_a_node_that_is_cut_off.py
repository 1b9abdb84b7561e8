"""Jobs at Brisk poll status files with `get`. One of Brisk's three nodes loses its links to all other nodes,
while clients still reach all three. A job at Arden then rewrites the files and flushes. Brisk's majority goes
on and shows them, and remote readers see new data within seconds. So within 20 s each poller must get the new
bytes, or an error. With `control` no link is cut."""

import sys
import time

from rig import at, attempt, check, dev, now, threads, up, verdict

POLLERS = 36
up("--node-links", sites="arden,brisk", nodes=3)
with at("arden") as s:
    s.put_many((f"status/{k}", b"running") for k in range(POLLERS))
    token = s.token()
pollers = [at("brisk", after=token) for _ in range(POLLERS)]
assert all(it.get(f"status/{k}") == b"running" for k, it in enumerate(pollers))
if "control" not in sys.argv:
    dev("partition", "brisk-0")
time.sleep(3)
with at("arden") as s:
    s.put_many((f"status/{k}", b"done") for k in range(POLLERS))
    s.flush()
    token = s.token()
with at("brisk", after=token) as s:
    check("a new session at Brisk (control)", s.get("status/0") == b"done", "sees it")
began, stuck = now(), []


def poll(k):
    while attempt(lambda: pollers[k].get(f"status/{k}")) == b"running":
        if now() > began + 20:
            return stuck.append(k)
        time.sleep(0.1)


threads(poll, POLLERS)
check("pollers", not stuck, f"{len(stuck)} of {POLLERS} still got the old bytes after 20 s")

verdict("each poller to see the new bytes within seconds")
