"""One of a site's three nodes has been drained for maintenance, and still runs. The operator restarts the
others as the manual says: "It is safe to stop the next when `health --strict` returns". If that passes and a
node is stopped, jobs must still write: two machines with room are up. The control drains nothing."""

import sys
import time

from rig import CLUSTER, at, attempt, check, dev, refused, run, up, verdict

up(nodes=3)
with at() as s:
    s.put("before", b"x")
if "control" not in sys.argv:
    run("plait", "admin", "drain", CLUSTER, "arden-0", "--wait", check=True)
health = run("plait", "health", "--strict", "--wait", "10s")
if health.returncode == 0:
    dev("stop", "arden-1")
time.sleep(12)
got = attempt(lambda: at(timeout=20).put("after", b"x"))
check(
    f"a put after {health.stdout.strip() or health.stderr.strip()!r}", not refused(got), got or "acknowledged"
)

verdict("`health --strict` to pass only if the next node may stop")
