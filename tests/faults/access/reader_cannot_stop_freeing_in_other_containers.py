"""A user who may only read one small container keeps a view of it open. Another user writes 64 MiB to another
container and deletes it. That room must come back within 150 s, with a retention window of 2 s. The view may
expire or stay. With `control` the view is closed."""

import os
import sys
import time

from rig import CLUSTER, at, check, config, disk_mib, now, plait, run, up, verdict

up("--retention", "2s")
run("plait", "credential", CLUSTER, "arden", "kim", "--read", "small", check=True)
with at(container="small") as s:
    s.put("f", b"x")
view = plait.connect(config("arden.kim"), "small").view()
check("she reads (control)", view.get("f") == b"x", "x")
if "control" in sys.argv:
    view.close()

before = disk_mib()
with at(container="big") as s:
    s.put_many((f"d/{k}", os.urandom(1 << 20)) for k in range(64))
    s.publish()
    full = disk_mib()
    s.delete("d", recursive=True)
check("the data took room (control)", full - before > 100, f"{full - before:.0f} MiB")
began = now()
while now() < began + 150 and disk_mib() > (before + full) / 2:
    time.sleep(2)
left = disk_mib()
check(
    "the other container's room is freed",
    left <= (before + full) / 2,
    f"{left - before:.0f} of {full - before:.0f} MiB left after {now() - began:.0f} s",
)
verdict("a reader of one container holds back no freeing in another")
