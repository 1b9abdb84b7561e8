"""One mount is stopped until its claim of a log has run out. After each of its later claims, the next holder stamps its write ahead of
the site's clock. That one truncates the log. The line that a third mount appends and syncs afterwards must be kept."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from _mounts import send_signal, site_with_mounts
from rig import attempt, check, timed, verdict

stopped, cutter, appender = site_with_mounts(3)
(stopped / "log").touch()


def claim():
    os.setxattr(stopped / "log", "user.key", b"value")


def outwait_a_claim():
    waited = 0
    while waited < 8:
        time.sleep(0.05)
        send_signal(stopped, signal.SIGSTOP)
        waited, _ = timed(lambda: os.chmod(cutter / "log", 0o644))
        send_signal(stopped, signal.SIGCONT)


with ThreadPoolExecutor() as pool:
    waiting = pool.submit(outwait_a_claim)
    while not waiting.done():
        attempt(claim)
waiting.result()
log, missing = os.open(appender / "log", os.O_WRONLY | os.O_APPEND), 0
for _ in range(20):
    claim()
    os.truncate(cutter / "log", 0)
    os.write(log, b"line\n")
    os.fsync(log)
    missing += (cutter / "log").read_bytes() != b"line\n"
os.close(log)
check("the synced line", not missing, f"missing {missing} times of 20")
verdict("the line each time")
