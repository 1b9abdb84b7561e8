"""In a partition Brisk empties a log. Arden then renames it, appends more lines than a rename lists, and renames it again.
All those lines follow the truncation, so the log must have them after the heal. Control: it has fewer lines."""

import os
import sys
import time

from rig import TMP, at, check, dev, mount, now, threads, up, verdict

WRITERS, LINES = 32, 100 if "control" in sys.argv else 140
up(sites="arden,brisk")
session = at()
session.put("log", b"old\n")
far = mount("c", TMP / "brisk", "brisk")
os.getxattr(far, f"user.plait.after.{session.token()}")
dev("partition", "brisk")
os.truncate(far / "log", 0)
time.sleep(2)
session.rename("log", "log.1")
threads(lambda _: [session.append("log.1", b"line\n") for _ in range(LINES)], WRITERS)
session.rename("log.1", "log.2")
dev("heal")
session.wait_for(os.getxattr(far, "user.plait.token").decode(), timeout=60)
deadline = now() + 30
while now() < deadline and any(".late-" in it.path for it in session.list()):
    time.sleep(0.2)
found = session.get("log.2").count(b"line\n")
check("the lines", found == WRITERS * LINES, found)
verdict(f"{WRITERS * LINES} lines")
