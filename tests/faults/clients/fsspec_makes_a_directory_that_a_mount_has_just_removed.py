# xfail sometimes
"""fsspec's `mkdir` finds a name free once a mount's `rmdir` of it has returned, as when they pass a lock directory on.

The control waits for the removal's publication first.
"""

import os
import sys

import fsspec
from rig import attempt, check, mount, refused, up, verdict

up(nodes=3)
fs, place = fsspec.filesystem("plait"), mount("c")
for number in range(60):
    fs.mkdir(name := f"c/lock{number}")
    os.getxattr(place, f"user.plait.after.{fs.session('c').token()}")
    os.rmdir(place / f"lock{number}")
    if "control" in sys.argv:
        fs.session("c").wait_for(fs.session("c").token())
    if refused(outcome := attempt(lambda name=name: fs.mkdir(name))):
        break
assert outcome is None or isinstance(outcome, FileExistsError), outcome
check("mkdir after rmdir", outcome is None, f"{outcome!r} in round {number}")
verdict("a free name")
