"""Two of a site's three nodes are stopped, copied to other machines, and given those addresses by `apply`. Their old machines then
start again, with no partition. Jobs still have the first client file, which also lists the node that stayed. No job may miss a
published file, and each put that succeeds must show at the site. In the control only one old machine starts."""

import sys
import time

from _moves import move, start_from
from rig import TMP, A, at, attempt, check, config, now, refused, run, up, verdict

up(nodes=3)
with at() as session:
    session.put("first", b"x")
move(A[:2])
with at() as session:
    session.put("published", b"x")
old = [start_from(TMP / node) for node in A[: 1 if "control" in sys.argv else 2]]


def put(path):
    with at(timeout=3) as session:
        session.put(path, b"x")


seen, saved, deadline = [], [], now() + 25
while now() < deadline:
    seen.append(attempt(lambda: at(timeout=3).exists("published")))
    if not refused(attempt(lambda: put(f"f{len(seen)}"))):
        saved.append(f"f{len(seen)}")
    time.sleep(0.2)
check("new sessions that miss the published file", False not in seen, f"{seen.count(False)} of {len(seen)}")
for process in old:
    process.kill()
health = run("plait", "--config", config("arden.new"), "health", "--wait", "45")
check("health once the old machines have stopped", health.returncode == 0, health.stdout + health.stderr)
got = attempt(lambda: at("arden.new", timeout=15).get_many(["first", "published", *saved]).count(None))
check("saved files that the site lacks", got == 0, f"{got!r} of {len(saved) + 2}")
verdict("the old machines to serve no job")
