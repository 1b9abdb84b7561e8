# timed
"""Arden is cut off, and one of its three nodes is paused. A session at a sound node writes in one thread, while another thread
waits in `flush`. No write may wait for a second. With `control`, nobody flushes."""

import threading
import time

from rig import attempt, check, dev, now, refused, timed, up, verdict
from triggers import CONTROL, at_node, pause, resume

up("--rtt", "40", sites="arden,brisk", nodes=3)
session = at_node("arden-0")
session.put("first", b"x")
dev("partition", "arden")
pause("arden-2")
time.sleep(3)
session.put("second", b"x")
if not CONTROL:
    threading.Thread(target=lambda: attempt(lambda: session.flush(timeout=60)), daemon=True).start()
began, slow, count = now(), [], 0
while now() < began + 50 and not any(seconds > 3 for _, seconds in slow):
    seconds, outcome = timed(lambda: session.append("log", b"line\n"))
    assert not refused(outcome), outcome
    count += 1
    if seconds > 0.3:
        slow.append((round(now() - began - seconds), round(seconds, 1)))
    time.sleep(0.02)
resume("arden-2")
waits = ", ".join(f"{seconds} s at second {when}" for when, seconds in slow) or "none"
check(f"slow writes among {count}", all(seconds <= 1 for _, seconds in slow), waits)
verdict("no write that waits for over a second")
