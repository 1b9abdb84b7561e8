# also: exist_ok
# also: symlink
"""fsspec's `mkdir` finds a name free once a mount's `rmdir` of it has returned, as when they pass a lock directory on.
So do `makedirs` with `exist_ok`, and a session's `symlink`.

The control waits for the removal's publication first.
"""

import os
import sys

import fsspec
from rig import attempt, check, mount, refused, up, verdict

up(nodes=3)
fs, place = fsspec.filesystem("plait"), mount("c")


def make(name):
    if "symlink" in sys.argv:
        return fs.session("c").symlink("owner", name.removeprefix("c/"))
    return fs.makedirs(name, exist_ok=True) if "exist_ok" in sys.argv else fs.mkdir(name)


for number in range(60):
    fs.mkdir(name := f"c/lock{number}")
    os.getxattr(place, f"user.plait.after.{fs.session('c').token()}")
    os.rmdir(place / f"lock{number}")
    if "control" in sys.argv:
        fs.session("c").wait_for(fs.session("c").token())
    if refused(outcome := attempt(lambda: make(name))):
        break
assert outcome is None or isinstance(outcome, FileExistsError | IsADirectoryError), outcome
check("mkdir after rmdir", outcome is None, f"{outcome!r} in round {number}")
fs.session("c").wait_for(fs.session("c").token())
check("names that exist", (count := len(fs.ls("c"))) == 60, count)
verdict("a free name")
