"""A job renames empty logs, and its machine is cut off for longer than the retention window, with some of
those renames on its node's disk only. Meanwhile the logs get data, and are deleted and freed. The node
comes back, the renames are dropped, and all is well. Within one more window (an open view stretches it
here) Arden is lost, and retired. At the two survivors one cut must list the same files, all must be
readable, and flushes must work. Control: Arden is lost, but not retired. With `old` no view is open."""

import sys
import time

from rig import (
    CLUSTER,
    A,
    at,
    dev,
    kill,
    run,
    up,
    verdict,
)
from rotating import cut_off_and_free, look, start_rotating

LOGS = 128
up("--retention", "1s", "--rtt", "10", "--threads", "1", "--node-links", sites="arden,brisk,corvel", nodes=3)
job, node, _ = start_rotating(LOGS)
cut_off_and_free(job, node, 60)
held = "old" in sys.argv or at("brisk").view()
dev("heal")
time.sleep(3)

look("once the node is back (control)", "corvel")
kill(*A)
if "control" not in sys.argv:
    run("plait", "admin", "retire", CLUSTER, "arden", "--yes", check=True)
if held is not True:
    held.close()
time.sleep(6)
look("afterwards", "corvel")
verdict("one listing, readable files, and flushes that work")
