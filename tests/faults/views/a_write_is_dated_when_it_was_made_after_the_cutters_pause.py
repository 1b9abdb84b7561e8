"""The cutter of a quiet site is paused for 6 s. Just after it goes on, a job at another node overwrites a file. The state of 3 s earlier
must still have the old bytes, since all clocks are right. With `control`, a node that is not the cutter is paused."""

import time

from rig import A, at, attempt, check, up, verdict
from triggers import CONTROL, at_node, pause, resume

up("--threads", "1", nodes=3)
for attempt_number, delay in enumerate([0.05, 0.15, 0.02, 0.1]):
    path = f"f{attempt_number}"
    with at(timeout=90) as session:
        session.put(path, b"good")
        cutter = session.status()["cutter"]
    home, third = (node for node in A if node != cutter)
    paused = third if CONTROL else cutter
    pause(paused)
    time.sleep(3)
    before = time.time()
    time.sleep(3)
    resume(paused)
    time.sleep(delay)
    with at_node(home, timeout=90) as job:
        began = time.time()
        job.put(path, b"bad")
        early = began - job.stat(path).mtime
    got = attempt(lambda: at(timeout=90).at(before).get(path))
    check(
        "the file 3 s before it was overwritten",
        got != b"bad",
        f"{got!r}; the put is dated {early:.2f} s early",
    )
    if got == b"bad":
        break
    time.sleep(2)
verdict("the old bytes")
