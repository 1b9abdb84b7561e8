"""A step saves twelve parts and then an empty `_SUCCESS` marker with one `put_many`, which keeps order. The
container's quota has room for ten parts. The call may fail, but no reader may see the marker without all the
parts before it. With `control` there is room for all."""

import os
import sys
import time

from rig import CLUSTER, at, attempt, check, run, up, verdict

up()
run(
    "plait",
    "admin",
    "quota",
    CLUSTER,
    "c",
    "--bytes",
    "10MiB" if "control" in sys.argv else "1MiB",
    check=True,
)
files = [(f"out/part-{k:02}", os.urandom(100_000)) for k in range(12)] + [("out/_SUCCESS", b"")]
s = at()
outcome = attempt(lambda: s.put_many(files))
attempt(s.close)
time.sleep(1)
shown = [stat is not None for stat in at().stat_many([path for path, _ in files])]
check(
    "what shows is a prefix",
    shown == sorted(shown, reverse=True),
    f"{sum(shown[:-1])} of 12 parts, marker {shown[-1]}, after {outcome!r}",
)
verdict("no marker without its parts")
