"""A consumer follows a small log, takes its first chunk, and is then busy. In another container 48 MiB are
written and deleted. With a window of one second their space must come back within 150 s. In the control the
consumer has also taken one later append."""

import os
import sys
import time

from rig import at, check, disk_mib, now, run, up, verdict

up("--retention", "1s")
logs = at(container="logs")
logs.append("log", b"started\n")
logs.publish()
follower = at(container="logs").follow("log")
next(follower)
if "control" in sys.argv:
    logs.append("log", b"running\n")
    next(follower)
with at(container="scratch") as other:
    names = [f"temporary{k}" for k in range(768)]
    other.put_many((name, os.urandom(65536)) for name in names)
    other.delete_many(names)
full, began = disk_mib(), now()
while (is_held := disk_mib() > full - 48) and now() < began + 150:
    time.sleep(1)
print(run("plait", "status").stdout.rpartition("\n\n")[2])
check(
    "the deleted data",
    not is_held,
    f"{full:.0f} MiB at first, {disk_mib():.0f} MiB after {now() - began:.0f} s",
)
verdict("a follow that nobody reads holds nothing back")
