"""A job watches a folder, and is shown a new file. Arden's disks go back to a backup before the slow link has
carried it, and the operator declares what `plait status` lists lost, so the file is gone. A watch misses no
change: it must report that, or end with an error, before it reports a later file. In the control the file is
flushed first, and stays."""

import os
import sys
import time

from _rollback import roll_back, set_up
from rig import at, attempt, check, refused, verdict

set_up("out/readme", b"x")
watch, shown = at().watch("out", timeout=20), set()


def follow_until(path):
    for event in watch:
        (shown.discard if event.stat is None else shown.add)(event.path)
        if event.path == path:
            return True


with at() as s:
    s.put("out/result", os.urandom(5 << 20))
    s.flush(timeout=90) if "control" in sys.argv else None
check("the watch shows the file (control)", follow_until("out/result"), shown)
time.sleep(2)
roll_back(declares="control" not in sys.argv)
with at() as s:
    s.put("out/later", b"x")
outcome, there = attempt(lambda: follow_until("out/later")), {it.path for it in at().list("out")}
check(
    "what the watch has shown",
    refused(outcome) or shown == there,
    outcome if refused(outcome) else f"{sorted(shown)}, of {sorted(there)}",
)

verdict("a watch to miss no change, or fail")
