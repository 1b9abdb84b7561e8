"""The authority is replaced by the manual's steps, as after a leak. After `switch`, which the nodes have taken up, a client file from before
`add` must have stopped working: also for a job that has it open. The control goes on to `drop`."""

import sys
import time

from rig import CLUSTER, TMP, at, attempt, check, plait, refused, run, up, verdict

up(nodes=2)
old = TMP / "kim.toml"
run("plait", "credential", CLUSTER, "arden", "kim", "--write", "c", "--output", old, check=True)
s = plait.connect(str(old), "c", timeout=5)
s.put("before", b"x")
for step in ("add", "switch", "drop") if "control" in sys.argv else ("add", "switch"):
    run("plait", "admin", "authority", CLUSTER, step, check=True)
    time.sleep(2)
run("plait", "admin", "rotate", CLUSTER, "--finish", check=True)  # All nodes use their newest files.
with at() as other:
    other.put("secret", b"written after the switch")
time.sleep(10)
new = attempt(lambda: plait.connect(str(old), "c", timeout=5).get("secret"))
check("a new session on the old file", refused(new), repr(new))
read, wrote = attempt(lambda: s.get("secret")), attempt(lambda: s.put("after", b"x"))
check("the running session's read", refused(read), repr(read))
check("the running session's write", refused(wrote), repr(wrote))
verdict("older client files to stop working at `switch`")
