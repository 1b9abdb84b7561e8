"""A writer replaces `table`, and then makes a marker for that version. A reader polls both with one
`fs.cat([...], on_error="omit")`. A read comes from one cut: an answer with the marker must have that version
of the table, or a later one. A local disk gives that too, since the marker is read first. The control polls
with `Session.get_many`."""

import sys
import time

import fsspec
from rig import at, check, forks, now, up, verdict

CONTROL = "control" in sys.argv
up(nodes=3)
VERSIONS = 150


def write():
    with at() as s:
        for k in range(1, VERSIONS + 1):
            time.sleep(0.05)
            s.put("table", b"%d" % k)
            s.put(f"_done{k}", b"done")


with at() as s:
    s.put("table", b"0")
fs, s, wrong, end = fsspec.filesystem("plait"), at(), [], now() + 90
forks.Process(target=write, daemon=True).start()
for k in range(1, VERSIONS + 1):
    marker = None
    while marker is None:
        assert now() < end, "the marker did not come"
        if CONTROL:
            marker, table = s.get_many([f"_done{k}", "table"])
        else:
            marker, table = map(
                fs.cat([f"c/_done{k}", "c/table"], on_error="omit").get, [f"c/_done{k}", "c/table"]
            )
    if int(table) < k:
        wrong.append(k)
check("markers that came with an older table", not wrong, f"{len(wrong)} of {VERSIONS}")

verdict("no marker without its data")
