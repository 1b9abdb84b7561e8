"""docs/cli.md: "Whatever removes, retires or loses anything asks first, unless `--yes` is given." A node is down for a reboot, and the operator
runs `plait admin remove` for it with no answer to give. The node must still be a member. The control tries `retire` in the same way."""

import subprocess
import sys
import time

from rig import CLUSTER, at, check, dev, run, up, verdict

up("--rtt", "20", sites="arden,brisk", nodes=3)
dev("stop", "arden-0")
time.sleep(3)
before = at().status()["topology_version"]
words = ["retire", CLUSTER, "brisk"] if "control" in sys.argv else ["remove", CLUSTER, "arden-0"]
got = run("plait", "admin", *words, stdin=subprocess.DEVNULL)
check(
    "without a yes",
    got.returncode and at().status()["topology_version"] == before,
    f"exit {got.returncode}: {got.stdout} {got.stderr}",
)
verdict("a question before a change that cannot be undone")
