# timed
"""A user who may write to one container puts 1,000 files of one byte, whose paths have just under 4,096 bytes
and 2,046 levels. The puts may be refused or slowed, but a user of another container must be served within a
second meanwhile, and no node may pass 1 GiB. With `control` the paths are as long, and have 17 levels."""

import sys
import time

from rig import CLUSTER, attempt, bystander, config, disk_mib, plait, run, timed, up, verdict

up(nodes=3)
run("plait", "credential", CLUSTER, "arden", "kim", "--write", "c", check=True)
below = "/".join(["a" * 254] * 16 if "control" in sys.argv else ["a"] * 2045)
s = plait.connect(config("arden.kim"), "c", timeout=60)
with bystander():
    seconds, outcome = timed(lambda: s.put_many((f"{k:04}/{below}", b"x") for k in range(1000)))
    attempt(s.publish)
    time.sleep(5)
print(f"the puts took {seconds:.1f} s and gave {outcome!r}; the nodes hold {disk_mib():.0f} MiB")
verdict("a bystander is served within a second")
