"""A file is deleted, and an administrator clears its history. After the window no site can read it. Then Arden is
restored from a backup that was taken before the clearing, with Brisk in reach. A reader at Arden asks for the old
version again and again while the site starts. No read may give it. With `control`, Arden only restarts."""

import sys
import threading
import time

from rig import CLUSTER, A, at, attempt, back_up, check, dev, kill, now, refused, restore, run, up, verdict

SECRET = b"a patient's name" * 1000
up("--rtt", "150", "--retention", "2s", "--history", "1day", "--threads", "1", sites="arden,brisk", nodes=3)
with at() as session:
    session.put("secret", SECRET)
    made = session.last_change("secret")
    session.delete("secret")
    session.flush(30)
kill(*A)
back_up(*A)
dev("up")


def earlier(site="arden"):
    session = at(site, timeout=5)
    try:
        with session.at(made) as past:
            return past.get("secret")
    finally:
        session.abort()


check("before the clearing (control)", earlier() == SECRET, "readable")
run("plait", "admin", "clear-history", CLUSTER, "c/secret", "--yes", check=True)
began = now()
while not all(isinstance(attempt(lambda: earlier(site)), Exception) for site in ("arden", "brisk")):
    assert now() < began + 80, "the history was not cleared"
    time.sleep(1)
print(f"after {now() - began:.0f} s: {attempt(earlier)!r}")

kill(*A)
if "control" not in sys.argv:
    restore(*A)
# The window was short only to save time. This is the default.
starting = threading.Thread(target=dev, args=("up", "--retention", "10m", "--history", "1day"))
starting.start()
began, leaks = now(), []
while now() < began + 25:
    if attempt(earlier) == SECRET:
        leaks.append(now() - began)
    time.sleep(0.05)
starting.join()
check("the site reads (control)", not refused(attempt(lambda: at().exists("secret"))), "yes")
check(
    "reads of the cleared version",
    not leaks,
    leaks and f"{len(leaks)} gave its bytes, from {leaks[0]:.1f} s to {leaks[-1]:.1f} s after the start",
)
verdict("no read of a cleared version")
