# timed
"""A job rewrites a status file 20 times a second, by a put of its heading and an append. A follower takes 0.2 s for each item,
so it is never unread for the window. It must stay within seconds of the file, and not fail. In the control one put writes all."""

import sys
import threading
import time

from rig import at, attempt, check, now, refused, up, verdict

up("--retention", "2s")
writer = at()


def job():
    while True:
        line = f"{now()}\n".encode()
        if "control" in sys.argv:
            writer.put("status", b"status\n" + line)
        else:
            writer.put("status", b"status\n")
            writer.append("status", line)
        time.sleep(0.05)


threading.Thread(target=job, daemon=True).start()
follower, end, lag, errors = at().follow("status", timeout=5), now() + 25, 0, []
while now() < end:
    if refused(item := attempt(lambda: next(follower))):
        errors.append(item)
    elif stamps := item.replace(b"status", b"").split():
        lag = max(lag, now() - float(stamps[-1]))
    time.sleep(0.2)
check("the follower", lag < 5 and not errors, f"{lag:.1f} s behind, errors {errors}")
verdict("it to keep up")
