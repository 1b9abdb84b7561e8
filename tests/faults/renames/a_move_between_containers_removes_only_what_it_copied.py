"""A job logs through fsspec's mode "ab" in a directory that another process moves to another container. `mv`
between containers removes only what it copied: each line whose `flush()` returned must be at the new place or
at the old one. In the control the job appends by path, with `Session.append`."""

import os
import sys
import time

import fsspec
from rig import at, attempt, check, refused, spawn, up, verdict

CONTROL = "control" in sys.argv
up(nodes=3)
fs, s, confirmed = fsspec.filesystem("plait"), at(), []
fs.pipe({"c/run/large": os.urandom(100 << 20), "c/run/log": b""})
file = fs.open("c/run/log", "ab")


def log(line):
    return s.append("run/log", line) if CONTROL else (file.write(line), file.flush())


mover = spawn([sys.executable, "-c", "import fsspec; fsspec.filesystem('plait').mv('c/run', 'archive/run')"])
for number in range(20000):
    if mover.poll() is not None or refused(attempt(lambda: log(b"%d\n" % number))):
        break
    confirmed.append(b"%d" % number)
    time.sleep(0.005)
attempt(file.close)
mover.wait(120)
time.sleep(2)
kept = b"".join(fs.cat(["c/run/log", "archive/run/log"], on_error="omit").values()).split()
lost = set(confirmed) - set(kept)
check("confirmed lines", confirmed and not lost, f"{len(lost)} of {len(confirmed)} lost")

verdict("every confirmed line at the old or the new place")
