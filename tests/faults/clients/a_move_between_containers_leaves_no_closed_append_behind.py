"""A line whose `close` succeeded is in the log or in a moved copy, also if fsspec's `mv` takes the log to another container.

All happens at one sound site. The control moves the log within its container.
"""

import itertools
import random
import sys
import time

import fsspec
from rig import at, attempt, check, leave, mount, now, refused, threads, up, verdict

ARCHIVE = "c" if "control" in sys.argv else "archive"

up(nodes=3)
fs = fsspec.filesystem("plait")
fs.pipe({"c/logs/first": b"", f"{ARCHIVE}/logs/first": b""})
log, numbers, closed, moves = mount("c") / "logs/log", itertools.count(), set(), []
log.with_name("second").touch()  # A new site delays the first `close`.


def append():
    line = b"%d" % next(numbers)
    with open(log, "ab", buffering=0) as file:
        file.write(line + b"\n")
    closed.add(line)


def work(k):
    while now() < end:
        if k:
            attempt(append)
        elif not refused(attempt(lambda: fs.mv("c/logs/log", f"{ARCHIVE}/logs/{next(numbers)}"))):
            moves.append(now())
        time.sleep(random.random() * (0.1 if k else 0.01))


def lines_in(container):
    with at(container=container) as session:
        session.wait_for(session.site_token())
        return {line for file in session.list("logs") for line in session.get(file.path).split()}


for _ in range(6):
    end = now() + 3
    threads(work, 3)
    if missing := closed - lines_in("c") - lines_in(ARCHIVE):
        break
if not (closed and moves) and ARCHIVE != "c":
    leave(3, "expected appends and moves; got none")
late = [file.path for file in at().list() if ".late-" in file.path]
check("lines in no log", not missing, f"{len(missing)} of {len(closed)}, with {len(late)} late files")
verdict("each closed line in the log or in a moved copy")
