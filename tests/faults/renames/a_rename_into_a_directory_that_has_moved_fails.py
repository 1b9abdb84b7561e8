"""One mount renames a directory. After that has returned, another mount renames a file over one that was in it, by the old path. That
must fail with ENOENT, and not bring the old directory back. In the control the second mount waits for half a second."""

import os
import sys
import time

from rig import TMP, attempt, check, mount, now, refused, up, verdict

up(nodes=3)
one, two = mount("c", TMP / "one"), mount("c", TMP / "two")
rounds, wrong, end = 0, 0, now() + 40
while now() < end:
    rounds += 1
    (one / f"{rounds}").mkdir()
    run, new = f"{rounds}/run", two / f"{rounds}/new"
    (one / run).mkdir()
    (one / run / "state").write_text("old")
    new.write_text("new")
    # The container is quiet for a while, so the second mount keeps what it learns.
    for _ in range(8):
        time.sleep(0.05)
        os.stat(two / run / "state"), os.stat(new)
    os.rename(one / run, one / f"{run}.done")
    if "control" in sys.argv:
        time.sleep(0.5)
    wrong += not refused(attempt(lambda: os.rename(new, two / run / "state")))
check("renames into the old name", not wrong, f"{wrong} of {rounds} succeeded")

verdict("none succeeds")
