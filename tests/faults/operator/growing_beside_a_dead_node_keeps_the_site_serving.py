# also: two
"""One machine of three is dead, and the site serves. The operator adds two machines. No old node restarts.
The site must go on serving, or `apply` must refuse. With `two`, a site of two has lost one and gets one more, as in
"Replace a node", and `drain --wait` must end. The control leaves the old machine running."""

import sys
import time

from rig import CLUSTER, at, attempt, check, dev, kill, run, verdict

OLD, NEW = (2, 1) if "two" in sys.argv else (3, 2)
DEAD = f"arden-{OLD - 1}"
dev("up", "--sites", "arden,brisk", "--nodes", str(OLD), "--rtt", "20", "--repair-after", "3s")
with at() as session:
    session.put("f", b"flushed")
    session.flush()
time.sleep(2)
if "control" not in sys.argv:
    kill(DEAD)
time.sleep(5)
if OLD == 3:
    check("a read before growing (control)", at().get("f") == b"flushed", "works")

run("plait", "dev", "add", CLUSTER, "arden", "--nodes", str(NEW))
applied = run("plait", "admin", "apply", CLUSTER)
if applied.returncode == 0:
    done = run("plait", "admin", "drain", CLUSTER, DEAD, "--wait", "--timeout", "40")
    check("drain --wait", done.returncode == 0, done.stderr or done.stdout)
if applied.returncode == 0 or OLD == 3:
    seen = attempt(lambda: at(timeout=10).get("f"))
    check("a read after growing", seen == b"flushed", seen)
else:
    check("apply", True, applied.stderr)

verdict("a site to serve after it has grown beside a dead machine")
