"""Arden has misplaced files, which no other site has. Each of its disks is replaced in turn, and `health --strict` passes
before the next. While the first new disk fills, the files' other holder is down. `plait lost` must have all the files through
every node after each step. In the control that holder stays up."""

import shutil
import time

from _placed import CONTROL, cli, holders, lost, misplace, only, until
from rig import CLUSTER, A, check, kill, start, up, verdict

FILES = {"result": b"the only copy"}
up("--rtt", "10", "--repair-after", "2s", sites="arden,brisk", nodes=3)
misplace(FILES, A)
assert until(lambda: len(holders(FILES["result"], A)) == 2, 60), "the file is not on two disks"
first, second = holders(FILES["result"], A)


def is_healthy():
    return cli("arden", "health", "--strict", "--wait", "60").returncode == 0


for node in (first, second):
    if not is_healthy():
        check("health --strict", True, "holds the operator back")
        break
    kill(node)
    shutil.rmtree(CLUSTER / node / "data")
    shutil.copy(CLUSTER / "topology.toml", CLUSTER / node)
    if node == first and not CONTROL:
        kill(second)
        start(first)
        time.sleep(12)  # For the repair. No status tells an emptied copy from a whole one.
        start(second)
    else:
        start(node)
    if is_healthy():
        lacking = [it for it in A if not until(lambda: lost(only(it)) == FILES, 3)]
        got = f"not listed through {lacking}, and on the disks of {holders(FILES['result'], A)}"
        check(f"the file once {node} has a new disk", not lacking, got)
verdict("the file in plait lost")
