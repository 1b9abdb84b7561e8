"""A thread of a program waits in a `watch`, while the program forks. In the child, the iterator must raise
`ClosedError`, as the manual says, or at least end somehow: its time-out is 5 s. Control: no thread is inside
the iterator at the fork."""

import sys
import threading
import time

from rig import at, attempt, check, forks, up, verdict

up()
session = at()
session.put("other", b"x")
events = session.watch("results", timeout=5)
if "control" not in sys.argv:
    threading.Thread(target=lambda: list(events), daemon=True).start()
time.sleep(1)
child = forks.Process(
    target=lambda: print(repr(attempt(lambda: next(events, None))), flush=True), daemon=True
)
child.start()
child.join(45)
check("the child's call", not child.is_alive(), "still waits after 45 s" if child.is_alive() else "ended")
verdict("an error or an end")
