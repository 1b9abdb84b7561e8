"""A program writes a file through a mount, and then sets its final length, as copiers of sparse files do. The
write passes the container's quota of bytes. Calls may fail, but the file must have no hole: what readers see
of it is the start of what was written. With `control`, the quota is large enough."""

import os
import sys
import time

from rig import CLUSTER, at, attempt, check, mount, refused, run, up, verdict

up()
session = at()
session.put("input", b"x")
run(
    "plait",
    "admin",
    "quota",
    CLUSTER,
    "c",
    "--bytes",
    "1GiB" if "control" in sys.argv else "1MiB",
    check=True,
)
top, data, holes = mount("c"), b"A" * (2 << 20), []
for k in range(20):
    file = os.open(top / f"out-{k}", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
    attempt(lambda: (os.write(file, data), os.ftruncate(file, len(data))))
    attempt(lambda: os.close(file))
    time.sleep(0.3)
    if not refused(got := attempt(lambda: session.get(f"out-{k}"))) and not data.startswith(got):
        holes.append(f"{len(got)} bytes, of which {got.count(0)} are zeros")
    session.delete(f"out-{k}")
    time.sleep(1.2)
check("files with a hole", not holes, f"{len(holes)} of 20 {holes[:1]}")
verdict("no hole")
