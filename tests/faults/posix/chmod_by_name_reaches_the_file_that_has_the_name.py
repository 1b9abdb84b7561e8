"""A program in one mount keeps a log open for appending. Another mount renames a new file over the log. After that has returned, the
first mount calls `chmod 600` on the name. It must change the new file, or fail. In the control nobody has the old log open."""

import os
import sys
import time

from rig import TMP, at, attempt, check, mount, refused, up, verdict

up(nodes=3)
one, two = mount("c", TMP / "one"), mount("c", TMP / "two")
void = 0
for n in range(10):
    (one / f"log{n}").write_text("old")
    (one / f"new{n}").write_text("new")
    held = None if "control" in sys.argv else os.open(two / f"log{n}", os.O_WRONLY | os.O_APPEND)
    # The container is quiet for a while, so the second mount keeps what it learns.
    for _ in range(8):
        time.sleep(0.05)
        os.stat(two / f"log{n}")
    os.rename(one / f"new{n}", one / f"log{n}")
    outcome = attempt(lambda: os.chmod(two / f"log{n}", 0o600))
    if held:
        attempt(lambda: os.close(held))
    time.sleep(0.5)
    void += not refused(outcome) and at().stat(f"log{n}").mode != 0o600
check("chmod", not void, f"{void} of 10 succeeded without effect")

verdict("mode 600")
