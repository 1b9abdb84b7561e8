"""One bit flips in the file `identity` of a node's data directory, and the node restarts. Flipped bits are
mended without an operator, so the site must become healthy again. In the control the bit flips in `cut.0`."""

import sys

from rig import CLUSTER, A, at, check, dev, run, up, verdict

up(nodes=3)
with at() as s:
    s.put("f", b"data")
dev("stop", A[0])
path = CLUSTER / A[0] / "data" / ("cut.0" if "control" in sys.argv else "identity")
damaged = bytearray(path.read_bytes())
damaged[2] ^= 2
path.write_bytes(damaged)
started = run("plait", "dev", "start", CLUSTER, A[0])
health = run("plait", "health", "--strict", "--wait", "20s")
check("the site is healthy", health.returncode == 0, health.stdout + health.stderr + started.stderr)

verdict("a flipped bit to need no operator")
