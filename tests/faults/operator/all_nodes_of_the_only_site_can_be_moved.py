# xfail
# also: control
"""All nodes of a cluster's only site get other addresses. `apply --move` must stop them, as docs/deployment.md says.
In the control one node stays."""

import sys

from _moves import edit_the_topology
from rig import CLUSTER, A, check, run, up, verdict

up(nodes=3)
moved = A[:2] if "control" in sys.argv else A
edit_the_topology(moved)
said = run("plait", "admin", "apply", CLUSTER, "--yes", "--move")
stored = [node for node in A if (CLUSTER / node / "data" / "moved-to").exists()]
check("the nodes that have stored their move", stored == moved, f"{stored} {said.stderr}")
verdict("all that were moved")
