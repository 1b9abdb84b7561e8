# also: mkdir
"""fsspec saves a file once a mount's `rmdir` of that name has returned, and a session's `mkdir` works after `unlink`.

The control waits for the removal's publication first.
"""

import os
import sys

import fsspec
from rig import attempt, check, mount, up, verdict

up(nodes=3)
fs, place = fsspec.filesystem("plait"), mount("c")
session = fs.session("c")


def save(name):
    with fs.open(f"c/{name}", "wb") as file:
        file.write(b"new")


make, remove, write = (
    (save, os.unlink, session.mkdir) if "mkdir" in sys.argv else (session.mkdir, os.rmdir, save)
)
for number in range(40):
    make(name := f"out{number}")
    os.getxattr(place, f"user.plait.after.{session.token()}")
    os.lstat(place / name)
    remove(place / name)
    if "control" in sys.argv:
        session.wait_for(session.token())
    if outcome := attempt(lambda: write(name)):
        break
assert outcome is None or isinstance(outcome, FileExistsError | IsADirectoryError), outcome
check("the write after the removal", outcome is None, f"{outcome!r} in round {number}")
verdict("a free name")
