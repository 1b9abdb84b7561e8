"""A follower gives each append exactly once. One site rotates a shared log while the other appends to it, so the rename leaves
the newest lines at the old path. `tail -f` at the appender's site must print each line once. There is no fault. In the control
the appender's site rotates the log."""

import collections
import subprocess
import sys
import time

from rig import at, check, config, spawn, up, verdict

up("--rtt", "150", sites="arden,brisk")
writer = at("brisk")
rotator = writer if "control" in sys.argv else at("arden")
writer.append("log", b"0\n")
rotator.wait_for(writer.token())
tail = spawn(
    ["plait", "--config", config("brisk"), "tail", "-f", "c/log", "--idle", "3"], stdout=subprocess.PIPE
)
for k in range(1, 200):
    writer.append("log", b"%d\n" % k)
    time.sleep(0.01)
    if k == 100:
        rotator.rename("log", "log.1")
given = collections.Counter(map(int, tail.communicate()[0].split()))
stored = sorted(map(int, (writer.get("log.1") + writer.get("log")).split()))
check("the two logs have each line once (control)", stored == list(range(200)), len(stored))
wrong = [k for k in range(200) if given[k] != 1]
check(
    "lines that tail -f did not print once",
    not wrong,
    f"{len(wrong)}, such as {[(k, given[k]) for k in wrong[:3]]}",
)

verdict("each line once")
