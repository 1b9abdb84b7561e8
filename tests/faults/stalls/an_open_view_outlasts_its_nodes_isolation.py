"""A running job holds an open view of a file that is then replaced. One node of three loses its links to the
other two for 45 s, and the job can still reach all nodes. It is neither stopped nor cut off, and a view's
data is kept until it is closed: so after the heal it must still read its view. Each node is tried in turn.
The control kills the node instead."""

import os
import sys
import time

from rig import A, at, attempt, check, dev, kill, run, up, verdict

up("--node-links", "--retention", "2s", nodes=3)
for node in A:
    old = os.urandom(1 << 20)
    with at() as s:
        s.put("input", old)
    view = at().view()
    with at() as s:
        s.put("input", b"new")
    time.sleep(12 if node == A[0] else 3)
    check("the view outlasts the window (control)", view.get("input") == old, "yes")
    kill(node) if "control" in sys.argv else dev("partition", node)
    time.sleep(45)
    dev("heal")
    dev("up")
    run("plait", "health", "--strict", "--wait", "30s", check=True)
    time.sleep(2)
    got = attempt(lambda: view.get("input"))
    check(f"the view after the fault of {node}", got == old, "is read" if got == old else repr(got)[:200])
    view.close()
    if got != old:
        break

verdict("a running process to keep its open view")
