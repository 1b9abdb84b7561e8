"""A job's `put_many` in `fs.session("c")` raises, since its generator fails. The job cleans up with `fs.rm("c/out/*")`, which
succeeds. A write that raised may take effect only before the session's later writes, so no file may be left. The control
removes the directory by its name."""

import os
import sys

import fsspec
from rig import attempt, check, refused, up, verdict

CONTROL = "control" in sys.argv
up(nodes=3)
fs, left, data = fsspec.filesystem("plait"), [], os.urandom(60_000)


def files(folder):
    yield from ((f"{folder}/{k}", data) for k in range(400))
    raise ValueError("a bad input record")


for folder in map("out-{}".format, range(10)):
    assert refused(attempt(lambda: fs.session("c").put_many(files(folder))))
    outcome = attempt(lambda: fs.rm(f"c/{folder}", recursive=True) if CONTROL else fs.rm(f"c/{folder}/*"))
    fs.session("c").publish()
    left.append(0 if refused(outcome) else len(fs.find(f"c/{folder}")))
check("files left after each rm that succeeded", not any(left), left)

verdict("no file")
