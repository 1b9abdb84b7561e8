"""Arden, with five nodes, has a misplaced file that only `plait lost` there gives. The two nodes that hold it are stopped for longer than
`repair_after`, and come back with their disks. They are later drained and removed, one at a time and without `--force`. Those commands may refuse.
`plait lost` must still give the file. In the control the two nodes are not stopped."""

import shutil
import time

from _placed import CONTROL, admin, cli, holders, lost, misplace, said, until
from rig import CLUSTER, check, dev, run, start, up, verdict

MARK = "the-only-copy-5f0c3a91d27be460"
FILES, nodes = {"result": MARK.encode()}, [f"arden-{k}" for k in range(5)]
settle = lambda: print(said(cli("arden", "health", "--strict", "--wait", "20")))
up("--rtt", "10", "--repair-after", "3s", "--threads", "1", sites="arden,brisk", nodes=5)
misplace(FILES, nodes)
settle()
time.sleep(5)
old = holders(MARK, nodes)
assert len(old) == 2, old
if not CONTROL:
    for node in old:
        dev("stop", node)
    time.sleep(12)
    start(*old)
    settle()
print("before the drains, plait lost gives", lost("arden"))

for node in old:
    if not (
        admin("drain", node, "--wait", "--timeout", "30s")
        and until(lambda: admin("remove", node, "--yes"), 10)
    ):
        break
    run("plait", "dev", "stop", CLUSTER, node)
    shutil.rmtree(CLUSTER / node / "data")
    nodes.remove(node)
check("disks that have the file", holders(MARK, nodes), holders(MARK, nodes))
check("plait lost", until(lambda: lost("arden") == FILES, 10), lost("arden"))
verdict("a refusal, or the file")
