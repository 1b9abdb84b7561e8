"""An append whose `close` succeeded is below its directory's new name, also while its mount is writing a large file.

Nothing fails here. Programs in one mount append to their logs, and another mount renames the directory. The control
has no large file.
"""

import os
import time

from _mounts import CONTROL, site_with_mounts
from rig import at, attempt, check, now, refused, threads, verdict

LOGS, BLOCK = 24, os.urandom(1 << 20)

writer, renamer = site_with_mounts(2)
session, count, end = at(), 0, now() + 60
(writer / "second").touch()  # A new site delays the first `close`.


def append(k):
    with files[k] as file:
        file.write(b"line\n")


def work(k):
    if k < LOGS:
        time.sleep(k * step)
        if not refused(attempt(lambda: append(k))):
            closed.append(f"old{number}/log{k}")
    elif k == LOGS:
        time.sleep(4 * step)
        os.rename(renamer / f"d{number}", renamer / f"old{number}")
    elif not CONTROL:
        with open(writer / "large", "wb", buffering=0) as file:
            file.writelines([BLOCK] * 16)


for number in range(20):
    session.put_many({f"d{number}/log{k}": b"" for k in range(LOGS)})
    for place in writer, renamer:
        os.getxattr(place, f"user.plait.after.{session.token()}")
    files = [(writer / f"d{number}/log{k}").open("ab", buffering=0) for k in range(LOGS)]
    closed, step = [], 0.001 * 2 ** (number % 3)
    threads(work, LOGS + 2)
    session.wait_for(session.site_token())
    count += len(closed)
    if (left := [name for name in closed if session.get(name) != b"line\n"]) or now() > end:
        break
check("renamed logs that lack a closed line", not left, f"{left} of {count}")
verdict("each closed line at the new name")
