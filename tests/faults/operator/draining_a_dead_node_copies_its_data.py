"""The nodes have `repair_after = "1h"`, so that a reboot copies nothing. The machine that is the cutter dies, and the operator follows the
manual: add a node, `apply`, `drain --wait`. The drain must copy the dead node's 6 MB, and end. In the control another machine dies."""

import random
import sys
import time

from rig import CLUSTER, A, at, check, dev, kill, run, up, verdict

up("--repair-after", "1h", "--rtt", "20", sites="arden,brisk", nodes=3)
for session in range(24):
    with at() as s:
        s.put_many({f"{session}/{k}": random.randbytes(1 << 14) for k in range(16)})
time.sleep(2)
cutter = at().status()["cutter"]
dead = next(node for node in A if (node == cutter) != ("control" in sys.argv))
kill(dead)
time.sleep(3)
dev("add", "arden", "--nodes", "1", "--repair-after", "1h")
run("plait", "admin", "apply", CLUSTER, check=True)
before = at().status()["short_of_copies_bytes"]
drain = run("plait", "admin", "drain", CLUSTER, dead, "--wait", "--timeout", "75")
status = at().status()
print(
    f"the cutter was {cutter} and is {status['cutter']}; short of copies: {before}, then {status['short_of_copies_bytes']}"
)
check(
    "drain --wait", drain.returncode == 0 and not status["short_of_copies_bytes"], drain.stdout + drain.stderr
)
verdict("the manual's steps to replace a dead machine")
