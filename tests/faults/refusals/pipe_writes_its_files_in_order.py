"""A step writes its result and then a marker with one `fs.pipe({...})`, which fsspec's local file system
does in that order. The result replaces a file of mode 0664, as a mount makes under umask 002. A reader
that sees the marker must see the new result, and a result that a quota refuses must leave no marker. In
the control the old result has mode 0644."""

import os
import sys
import time

import fsspec
from rig import CLUSTER, at, attempt, check, forks, refused, run, up, verdict

up(nodes=3)
mode = 0o644 if "control" in sys.argv else 0o664
with at() as session:
    session.put("result", b"old", mode=mode)


def read(pipe):
    session = at()
    pipe.send(None)
    while True:
        marker, result = session.get_many(["_SUCCESS", "result"], 0, 3)  # One cut.
        if marker is not None:
            return pipe.send(result)
        time.sleep(0.002)


ours, theirs = forks.Pipe()
forks.Process(target=read, args=[theirs], daemon=True).start()
ours.recv()
fs = fsspec.filesystem("plait")
fs.pipe({"c/result": b"new" + os.urandom(20 << 20), "c/_SUCCESS": b""})
seen = ours.recv()
check("the result in the first cut that has the marker", seen == b"new", seen)

with at(container="q") as session:
    session.put("result", b"old", mode=mode)
run("plait", "admin", "quota", CLUSTER, "q", "--bytes", "1MiB", check=True)
time.sleep(2)
outcome = attempt(lambda: fs.pipe({"q/result": os.urandom(4 << 20), "q/_SUCCESS": b""}))
check("the quota refuses the result (control)", refused(outcome), repr(outcome))
time.sleep(1)
check("a marker behind the refused result", not fs.exists("q/_SUCCESS"), fs.ls("q", detail=False))
verdict("no marker before its data")
