"""A log is truncated and gets a line, twice. Its follower takes one item of two bytes, and is then not read. Data that is deleted
in another container must still be freed. In the control the log is truncated once."""

import os
import sys
import time

from rig import at, check, disk_mib, now, up, verdict

up("--retention", "1s")
writer = at()
writer.append("log", b"1\n")
writer.publish()
follower = at().follow("log", timeout=5)
next(follower)
for line in [b"2\n"] if "control" in sys.argv else [b"2\n", b"3\n"]:
    writer.truncate("log", 0)
    writer.append("log", line)
writer.publish()
time.sleep(0.2)
print(next(follower))

before = disk_mib()
with at(container="other") as other:
    for k in range(64):
        other.put(f"{k}", os.urandom(1 << 20))
    full = disk_mib()
    other.delete_many([f"{k}" for k in range(64)])
began = now()
while (left := disk_mib() - before) > (full - before) / 2 and now() < began + 75:
    time.sleep(1)
check(
    "deleted data",
    left <= (full - before) / 2,
    f"{left:.0f} of {full - before:.0f} MiB left after {now() - began:.0f} s",
)
verdict("it to be freed")
