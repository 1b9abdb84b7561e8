"""A Python producer puts a file into the implicit directory `queue` and deletes it again, over and over. A
program in a mount polls by the full path, and keeps nothing open between polls. It must get a listing or
`ENOENT`. A rare `ESTALE` (under 1%) passes, since the kernel retries only once.
Control: another file keeps the directory."""

import collections
import errno
import os
import sys
import time

from rig import at, attempt, check, mount, now, refused, threads, up, verdict

up(nodes=3)
top, session = mount("c"), at()
session.put("queue/keep" if "control" in sys.argv else "keep", b"")
session.publish()
seen, end = collections.Counter(), now() + 8


def work(role):
    number = 0
    while now() < end:
        if role == 0:
            number += 1
            session.put(f"queue/{number}", b"x")
            session.publish()
            time.sleep(0.01)
            session.delete(f"queue/{number}")
        else:
            outcome = attempt(lambda: os.listdir(top / "queue"))
            seen[errno.errorcode[outcome.errno] if refused(outcome) else "listed"] += 1


threads(work, 2)
check("polls (control)", seen["listed"] > 20, seen["listed"])
check("polls by path", seen["ESTALE"] < seen.total() / 100, dict(seen))
verdict("listings or ENOENT")
